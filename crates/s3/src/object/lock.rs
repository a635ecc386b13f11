//! A version's retention and legal hold, as headers and as documents. The state machine enforces them.

use hyper::HeaderMap;
use hyper::header::HeaderValue;
use s3s::dto::{ObjectLockLegalHold, ObjectLockRetention};
use s3s::{S3Result, s3_error};
use shardwright_api::{
    Command, Key, Lock, Name, Position, Receipt, Refusal, Retention, RetentionMode, Right, Service,
    Tags, VersionChange,
};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::version;
use crate::auth::caller::Caller;
use crate::bucket::config;
use crate::reply;
use crate::reply::error::from_service;
use crate::request::head::header;
use crate::write::writer::Writer;

const MODE: &str = "x-amz-object-lock-mode";
const UNTIL: &str = "x-amz-object-lock-retain-until-date";
const LEGAL_HOLD: &str = "x-amz-object-lock-legal-hold";
/// The headers by which a new object asks for a lock.
pub const HEADERS: [&str; 3] = [MODE, UNTIL, LEGAL_HOLD];

/// The lock that a new object is to have from its start.
pub fn asked_by(service: &dyn Service, request: &HeaderMap) -> S3Result<Option<Lock>> {
    let lock = parse(request)?;
    if has_passed(service, lock)? {
        Err(from_service(Refusal::RetentionPassed.into()))
    } else {
        Ok(lock)
    }
}

/// Whether a lock has a retention that has ended already.
pub fn has_passed(service: &dyn Service, lock: Option<Lock>) -> S3Result<bool> {
    let Some(retention) = lock.and_then(|it| it.retention) else { return Ok(false) };
    Ok(retention.until_ms <= service.time().known().map_err(from_service)?.earliest_ms)
}

/// Like [`asked_by`], whenever its retention ends.
pub fn parse(request: &HeaderMap) -> S3Result<Option<Lock>> {
    let invalid = |name| s3_error!(InvalidArgument, "{name} is missing or not valid");
    let retention = match (header(request, MODE)?, header(request, UNTIL)?) {
        (None, None) => None,
        (mode, until) => {
            let mode = mode.and_then(RetentionMode::named).ok_or_else(|| invalid(MODE))?;
            let until = until.and_then(|text| OffsetDateTime::parse(text, &Rfc3339).ok());
            Some(retention(mode, until.ok_or_else(|| invalid(UNTIL))?))
        }
    };
    let parse_hold = |status| is_on(status).ok_or_else(|| invalid(LEGAL_HOLD));
    let legal_hold = header(request, LEGAL_HOLD)?.map(parse_hold).transpose()?;
    Ok(Some(Lock { retention, legal_hold }).filter(|lock| *lock != Lock::default()))
}

fn retention(mode: RetentionMode, until: OffsetDateTime) -> Retention {
    let until_ns = u128::try_from(until.unix_timestamp_nanos()).unwrap_or(0);
    let until_ms = until_ns.div_ceil(1_000_000).try_into().unwrap_or(u64::MAX);
    Retention { mode, until_ms }
}

fn status(is_on: bool) -> &'static str {
    if is_on { "ON" } else { "OFF" }
}

fn is_on(text: &str) -> Option<bool> {
    [true, false].into_iter().find(|&is_on| status(is_on) == text)
}

/// Adds a value's lock to the answer to a read of it.
pub fn announce(lock: Option<Lock>, answer: &mut HeaderMap) {
    let Lock { retention, legal_hold } = lock.unwrap_or_default();
    if let Some(Retention { mode, until_ms }) = retention {
        let until = OffsetDateTime::from(reply::exact_time(until_ms)).format(&Rfc3339);
        answer.insert(MODE, HeaderValue::from_static(mode.name()));
        answer.insert(UNTIL, reply::text(until.expect("its year has four digits")));
    }
    if let Some(is_on) = legal_hold {
        answer.insert(LEGAL_HOLD, HeaderValue::from_static(status(is_on)));
    }
}

/// Whether a request asks to override governance mode, and its sender may.
pub fn may_bypass(caller: &Caller, bucket: &str, request: &HeaderMap) -> bool {
    let wish = request.get("x-amz-bypass-governance-retention");
    wish.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"true")) && is_admin(caller, bucket)
}

fn is_admin(caller: &Caller, bucket: &str) -> bool {
    caller.grant().is_some_and(|grant| grant.allows_bucket(Right::Admin, bucket))
}

/// The version that `?retention`, `?legal-hold` or `?tagging` is about.
pub struct Subject<'a> {
    pub service: &'a dyn Service,
    pub writer: Writer,
    pub key: Key,
    pub version_id: Option<String>,
}

impl Subject<'_> {
    pub async fn retention(self) -> S3Result<ObjectLockRetention> {
        let missing = || s3_error!(NoSuchObjectLockConfiguration, "the version has no retention");
        let Retention { mode, until_ms } = self.lock().await?.retention.ok_or_else(missing)?;
        Ok(ObjectLockRetention {
            mode: Some(mode.name().to_owned().into()),
            retain_until_date: Some(reply::exact_time(until_ms).into()),
        })
    }

    pub async fn legal_hold(self) -> S3Result<ObjectLockLegalHold> {
        let missing = || s3_error!(NoSuchObjectLockConfiguration, "the version has no legal hold");
        let is_on = self.lock().await?.legal_hold.ok_or_else(missing)?;
        Ok(ObjectLockLegalHold { status: Some(status(is_on).to_owned().into()) })
    }

    /// An empty document removes the retention.
    pub async fn retain(
        self,
        caller: &Caller,
        request: &HeaderMap,
        document: Option<ObjectLockRetention>,
    ) -> S3Result<Position> {
        let retention = match document.map(|it| (it.mode, it.retain_until_date)) {
            Some((None, None)) => None,
            Some((Some(mode), Some(until)))
                if let Some(mode) = RetentionMode::named(mode.as_str()) =>
            {
                Some(retention(mode, until.into()))
            }
            _ => return Err(s3_error!(MalformedXML, "give GOVERNANCE or COMPLIANCE, and a date")),
        };
        let may_bypass = may_bypass(caller, &self.key.bucket, request);
        if has_passed(self.service, Some(Lock { retention, legal_hold: None }))? {
            let refusal =
                self.writer.refuse_unless_made(self.service, self.key, Refusal::RetentionPassed);
            return Ok(refusal.await.map_err(from_service)?.position);
        }
        Ok(self.change(VersionChange::Retain { retention, may_bypass }).await?.position)
    }

    /// Only an administrator may lift a hold, or it would stop nobody who may delete.
    pub async fn hold(
        self,
        caller: &Caller,
        document: Option<ObjectLockLegalHold>,
    ) -> S3Result<Position> {
        match document.and_then(|it| is_on(it.status?.as_str())) {
            None => Err(s3_error!(MalformedXML, "a legal hold's Status is ON or OFF")),
            Some(false) if !is_admin(caller, &self.key.bucket) => {
                Err(s3_error!(AccessDenied, "only an admin of the bucket may lift a legal hold"))
            }
            Some(is_on) => Ok(self.change(VersionChange::Hold(is_on)).await?.position),
        }
    }

    async fn lock(self) -> S3Result<Lock> {
        let id = version::parse(self.version_id.as_deref())?;
        check_bucket(self.service, &self.key.bucket).await?;
        let info = self.service.head(&Name::of(self.key, id)).await.map_err(from_service)?;
        Ok(info.attributes.lock.unwrap_or_default())
    }

    /// Replaces its tags. Returns the position of that, and the version's id.
    pub async fn tag(self, tags: Tags) -> S3Result<(Position, Option<String>)> {
        let Receipt { position, version } = self.change(VersionChange::Tag(tags)).await?;
        Ok((position, self.version_id.or(version.map(|id| id.to_string()))))
    }

    async fn change(&self, change: VersionChange) -> S3Result<Receipt> {
        let id = version::parse(self.version_id.as_deref())?;
        let command = Command::Version { key: self.key.clone(), id, change };
        self.writer.commit(self.service, command).await.map_err(from_service)
    }
}

/// Succeeds if a bucket has Object Lock now.
pub async fn check_bucket(service: &dyn Service, bucket: &str) -> S3Result<()> {
    let has_locks = config::current(service, bucket).await?.versioning.has_locks();
    has_locks.then_some(()).ok_or_else(|| from_service(Refusal::NoObjectLock.into()))
}
