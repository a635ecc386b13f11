//! The one place where requests are authorised.
//!
//! The right that a request needs follows from its method and its target, not from its operation.
//! So an operation that is added later is guarded from the start, and a request that matches no
//! rule here needs an admin of the whole cluster. The list of buckets and the lines of the log are
//! filtered by [`tenure`]. A temporary key needs its parent's right, and [`delegates`] besides.

use std::collections::BTreeSet;
use std::sync::Arc;

use hyper::Method;
use hyper::header::AUTHORIZATION;
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    BucketConfig, CredentialKind, Error, Grant, Info, Key, Keyring, LogRequest, Name,
    NewCredential, Position, PrefixPattern, Refusal, Right, Service, Versioning, WriteClass,
    token_serial,
};

use super::caller::{Authenticated, Caller};
use super::scope::Action;
use super::sigv4::UrlExpiry;
use super::temporary::{DELEGATION_LEVEL, Temporary};
use super::tenure;
use crate::object::lock;
use crate::reply::error::from_service;
use crate::reply::{Finding, Reply};
use crate::request::head::{RESERVED, is_sts};
use crate::request::query::Query;
use crate::request::{Request, aliases, copy_source};

/// The right that a request requires of its caller.
#[derive(Clone, Copy)]
enum Need<'a> {
    Object(Right, &'a str, &'a str),
    /// A right over a whole bucket. The log's appended values count as the bucket [`RESERVED`].
    Bucket(Right, &'a str),
    /// The right to read at least one bucket. The answer omits whatever the caller may not read.
    Filtered,
    /// The right to read whatever was written at this position.
    ValueAt(Position),
    /// The right to read all buckets.
    ReadAll,
    /// The right to see status and metrics, which cover all buckets.
    Watch,
    /// The same right as `Cluster`. The key routes check for revocation themselves, so that is
    /// skipped here.
    Keys,
    /// The right to administer some bucket. The routes keep its holder to that bucket's tokens.
    Tokens,
    /// Any access key, and not its presigned URL, whose holder would choose the terms.
    OwnKey,
    Cluster,
}

impl<'a> Need<'a> {
    fn of(request: &Request<'a>) -> Need<'a> {
        let Request { head, bucket, key, .. } = *request;
        let reads = request.reads();
        let posts = head.method == Method::POST;
        match (bucket, key) {
            ("", "") if reads => Need::Filtered,
            _ if is_sts(head, request.path) && head.headers.contains_key(AUTHORIZATION) => {
                Need::OwnKey
            }
            ("", _) => Need::Cluster,
            (RESERVED, "status" | "metrics" | "") if reads => Need::Watch,
            (RESERVED, "log" | "history") if reads => Need::Filtered,
            (RESERVED, "history") if posts => Need::ReadAll,
            (RESERVED, "log") if posts => Need::Bucket(Right::Put, RESERVED),
            (RESERVED, "keys") => Need::Tokens,
            (RESERVED, route) if let Some(id) = route.strip_prefix("keys/") => {
                token_serial(id).map_or(Need::Keys, |_| Need::Tokens)
            }
            (RESERVED, route) => match route.strip_prefix("log/").map(str::parse) {
                Some(Ok(position)) if reads => Need::ValueAt(position),
                _ => Need::Cluster,
            },
            (_, "") if reads => Need::Bucket(Right::Read, bucket),
            (_, "") if posts && request.query.has("delete") => Need::Bucket(Right::Write, bucket),
            // A quota binds the bucket's own admins.
            (_, "") if request.query.has("quota") => Need::Cluster,
            (_, "") => Need::Bucket(Right::Admin, bucket),
            _ if reads => Need::Object(Right::Read, bucket, key),
            _ if only_adds(request) => Need::Object(Right::Put, bucket, key),
            _ => Need::Object(Right::Write, bucket, key),
        }
    }

    /// Whether the bucket's policy or ACL lets anyone make this request. Only the listed query
    /// parameters are allowed: most others turn a GET into another operation, and `response-*`
    /// would let an anonymous client change an object's media type. [`check_versions`] judges a `versionId`.
    fn is_public(self, service: &dyn Service, query: &Query) -> bool {
        let has_only = |known: &[&str]| query.beyond(known).is_none();
        match self {
            Need::Object(Right::Read, bucket, key) if has_only(&["partNumber", "versionId"]) => {
                service.bucket(bucket).is_some_and(|config| config.is_open(key))
            }
            Need::Bucket(Right::Read, bucket) if has_only(&["list-type"]) => {
                let prefix = query.get("prefix").unwrap_or_default();
                service.bucket(bucket).is_some_and(|config| config.is_listable(prefix))
            }
            Need::Bucket(Right::Read, bucket) if has_only(&["location"]) => {
                let config = service.bucket(bucket);
                config.is_some_and(|config| config.policy.iter().any(|p| p.shows_location))
            }
            _ => false,
        }
    }

    async fn is_met(
        self,
        service: &dyn Service,
        caller: &Caller,
        request: &Request<'_>,
    ) -> S3Result<bool> {
        let grant = match (caller, caller.grant()) {
            (Caller::Temporary(key), _) if delegates(service, key, request) => &key.ceiling,
            (Caller::Temporary(_), _) | (_, None) => return Ok(false),
            (_, Some(grant)) => grant,
        };
        Ok(match self {
            Need::Object(right, bucket, key) => grant.allows_object(right, bucket, key),
            Need::Bucket(right, bucket) => grant.allows_bucket(right, bucket),
            Need::Filtered => reads_buckets(grant),
            Need::ValueAt(_) if caller.may_read_all() && !caller.has_no_versions() => true,
            Need::ValueAt(position) => {
                reads_buckets(grant) && Box::pin(may_read_at(service, caller, position)).await?
            }
            Need::ReadAll => caller.may_read_all(),
            Need::Watch => grant.allows_everywhere(Right::Watch),
            Need::Tokens
                if grant.right == Right::Admin && !grant.allows_everywhere(Right::Admin) =>
            {
                service.has_level(DELEGATION_LEVEL).await.map_err(from_service)?
            }
            Need::OwnKey => matches!(caller, Caller::FoundingKey(_) | Caller::Key(_)),
            Need::Keys | Need::Tokens | Need::Cluster => grant.allows_everywhere(Right::Admin),
        })
    }
}

/// Whether a temporary key may make a request that its parent may.
fn delegates(service: &dyn Service, key: &Temporary, request: &Request) -> bool {
    let Request { head, query, .. } = request;
    let locks = !request.reads() && (query.has("retention") || query.has("legal-hold"))
        || lock::HEADERS.iter().any(|name| head.headers.contains_key(*name));
    // This server may not have heard of the key's own bucket yet. `tenure` and the voters judge exactly.
    !locks
        && !query.has("versions")
        && key.terms.scope.as_ref().is_none_or(|it| it.allows(request) && !it.is_replaced(service))
}

/// Whether a caller's credential allows this to an object that the request's path need not name.
fn may(caller: &Caller, (right, action): (Right, Action), bucket: &str, key: &str) -> bool {
    let is_in_scope = match caller {
        Caller::Temporary(it) if let Some(scope) = &it.terms.scope => {
            scope.allows_object(action, bucket, key)
        }
        _ => true,
    };
    is_in_scope && caller.grant().is_some_and(|grant| grant.allows_object(right, bucket, key))
}

pub fn may_get(caller: &Caller, bucket: &str, key: &str) -> bool {
    may(caller, (Right::Read, Action::GetObject), bucket, key)
}

/// Judges one key of DeleteObjects. The voters judge its version.
pub fn authorise_delete(caller: &Caller, bucket: &str, key: &str, has_tag: bool) -> S3Result<()> {
    let is_allowed = may(caller, (Right::Write, Action::DeleteObject), bucket, key)
        && (!has_tag || may_get(caller, bucket, key));
    is_allowed.then_some(()).ok_or_else(|| denied(caller))
}

/// Judges a request for a credential. A bucket's admin issues only that bucket's tokens, and their writes
/// yield to others if its own do. The voters check the bucket again.
pub fn authorise_issue(caller: &Caller, asked: &mut NewCredential) -> S3Result<()> {
    let grant = caller.grant().ok_or_else(|| denied(caller))?;
    if grant.allows_everywhere(Right::Admin) {
        return Ok(());
    }
    let is_own = |buckets: &BTreeSet<String>| buckets.iter().all(|it| grant.names(it));
    if asked.kind != CredentialKind::Token || !asked.grant.buckets.as_ref().is_some_and(is_own) {
        return Err(s3_error!(AccessDenied, "a bucket's admin issues only tokens for that bucket"));
    }
    if caller.class() == Some(WriteClass::Bulk)
        && asked.grant.right >= Right::Put
        && *asked.class.get_or_insert(WriteClass::Bulk) != WriteClass::Bulk
    {
        return Err(s3_error!(AccessDenied, "this key's writes are bulk, and so are its tokens'"));
    }
    Ok(())
}

/// Whether a write to a key is a put, a copy, a step of an upload, or a lock. The state machine sees to
/// it that a key with [`Right::Put`] overwrites nothing.
fn only_adds(Request { head, query, .. }: &Request) -> bool {
    let known = ["uploads", "uploadId", "partNumber", "retention", "legal-hold", "versionId"];
    (head.method != Method::DELETE || query.has("uploadId")) && query.beyond(&known).is_none()
}

/// Ids are easy to guess. A viewer must not read what has been deleted or overwritten, nor an encoder
/// destroy it. So tokens, temporary keys and the public may name only the current version, and only to read it, as `mc` does.
/// That can change at any moment, so a read is checked again afterwards, and a write in the log.
pub async fn check_versions(
    service: &dyn Service,
    (caller, basis): (&Caller, Basis),
    request: &Request<'_>,
) -> S3Result<()> {
    let refusal = || match basis {
        Basis::Credential => from_service(Refusal::TokenNamesVersion.into()),
        Basis::OpenBucket => denied(caller),
    };
    if basis == Basis::Credential && !caller.has_no_versions() {
        return Ok(());
    }
    let has_versions = async |bucket| {
        let config = service.current_bucket(bucket).await.map_err(from_service)?;
        Ok::<_, S3Error>(config.is_some_and(|config| config.versioning != Versioning::Off))
    };
    let source = copy_source(&request.head.headers)?;
    if let Some((source, Some(_))) = &source
        && has_versions(&source.bucket).await?
    {
        return Err(refusal());
    }
    let Some(id) = request.query.get("versionId") else { return Ok(()) };
    if !has_versions(request.bucket).await? {
        return Ok(());
    }
    if !request.reads() {
        return Err(refusal());
    }
    match Box::pin(current_value(service, request)).await? {
        Ok(info) if info.state().id.to_string() == id => Ok(()),
        _ => Err(refusal()),
    }
}

async fn current_value(
    service: &dyn Service,
    &Request { bucket, key, .. }: &Request<'_>,
) -> S3Result<Result<Info, Refusal>> {
    match service.head(&Name::Key(Key { bucket: bucket.into(), key: key.into() })).await {
        Ok(info) => Ok(Ok(info)),
        Err(Error::Refused(refusal)) => Ok(Err(refusal)),
        Err(error) => Err(from_service(error)),
    }
}

/// Whether a read is of a missing key that anyone could see to be missing in a listing. S3 then answers
/// 404, even to a caller who may not read the key.
async fn is_visibly_missing(service: &dyn Service, request: &Request<'_>) -> S3Result<bool> {
    let is_listable = |config: Arc<BucketConfig>| {
        // A listing of exactly one prefix shows every key under that too.
        let mut patterns = config.policy.iter().flat_map(|policy| &policy.listings);
        config.is_listable(request.key)
            || patterns
                .any(|it| matches!(it, PrefixPattern::Equals(it) if request.key.starts_with(it)))
    };
    Ok(request.query.beyond(&["partNumber"]).is_none()
        && service.bucket(request.bucket).is_some_and(is_listable)
        && current_value(service, request).await? == Err(Refusal::NoSuchKey)
        // The bucket may have been closed before the lookup.
        && service.current_bucket(request.bucket).await.map_err(from_service)?.is_some_and(is_listable))
}

/// Why a request is allowed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Basis {
    Credential,
    /// This server's copy of the configuration opens the bucket. See [`confirm_open`].
    OpenBucket,
}

/// Succeeds if the caller may make this request, and otherwise returns the error to send.
pub async fn authorise(
    service: &dyn Service,
    Authenticated { caller, is_confirmed, .. }: &Authenticated,
    request: &Request<'_>,
) -> S3Result<Basis> {
    let Request { head, query, .. } = request;
    let need = Need::of(request);
    if !need.is_met(service, caller, request).await? {
        // The keyring and the bucket configurations are replicated together. So confirming the
        // keyring also reveals a bucket that has been closed, or one that a starting server has yet to hear of.
        if matches!(need, Need::Object(Right::Read, ..) | Need::Bucket(Right::Read, _)) {
            caller.confirm(service).await?;
            // A setting is answered without a server that stalls, whose copy may yet count as recent.
            if !need.is_public(service, query) {
                caller.confirm_now(service).await?;
            }
            if need.is_public(service, query) {
                check_versions(service, (caller, Basis::OpenBucket), request).await?;
                return Ok(Basis::OpenBucket);
            }
            if matches!(need, Need::Object(..))
                && Box::pin(is_visibly_missing(service, request)).await?
            {
                return Err(from_service(Refusal::NoSuchKey.into()));
            }
        }
        return Err(denied(caller));
    }
    // Such a key may still be read and deleted, since an older release let tokens write it.
    if let Some(prefix) = caller.grant().and_then(|grant| grant.prefix.as_ref())
        && matches!(head.method, Method::PUT | Method::POST)
        && !request.key.is_empty()
        && !aliases::stays_under(request.key, prefix)
    {
        return Err(s3_error!(
            AccessDenied,
            "a cache could take this key for one outside the token's prefix"
        ));
    }
    let source = copy_source(&head.headers)?;
    check_versions(service, (caller, Basis::Credential), request).await?;
    if let Some((source, _)) = &source
        && !may_get(caller, &source.bucket, &source.key)
    {
        return Err(denied(caller));
    }
    match need {
        // Operators need the status most when there is no majority, so it skips the revocation
        // check. The answer then names no bucket.
        Need::Watch => {}
        // Refuse a revoked key before reading the body. The voters check the key again when they
        // apply the change.
        Need::Cluster => caller.confirm_admin(service).await?,
        _ if *is_confirmed => {}
        _ => caller.confirm(service).await?,
    }
    Ok(Basis::Credential)
}

/// Succeeds if a bucket is still open by a configuration that is as new as what a read has found.
///
/// The read is linearizable, and the copy that allowed it is not. So it may have found what was put
/// after the bucket was closed, or in a private bucket that has since taken its name.
pub async fn confirm_open(
    service: &dyn Service,
    caller: &Caller,
    request: &Request<'_>,
    outcome: &S3Result<Reply>,
) -> S3Result<()> {
    match Finding::of(outcome) {
        Finding::Nothing => return Ok(()),
        Finding::Version(position) => service.keyring_at(position).await.map(drop),
        Finding::Absence | Finding::Other => service.current_bucket(request.bucket).await.map(drop),
    }
    .map_err(from_service)?;
    Need::of(request).is_public(service, &request.query).then_some(()).ok_or_else(|| denied(caller))
}

/// Succeeds if a read of an object, which was authorised before its lookup, may still be answered.
pub fn authorise_read_again(
    service: &dyn Service,
    caller: &Caller,
    request: &Request<'_>,
    keyring: &Keyring,
) -> S3Result<()> {
    caller.check_in(keyring, service.time())?;
    UrlExpiry::of(request).check(service.time())?;
    let is_allowed = may_get(caller, request.bucket, request.key)
        || Need::of(request).is_public(service, &request.query);
    is_allowed.then_some(()).ok_or_else(|| denied(caller))
}

fn reads_buckets(grant: &Grant) -> bool {
    grant.right >= Right::Read && grant.prefix.is_none()
}

async fn may_read_at(service: &dyn Service, caller: &Caller, shown: Position) -> S3Result<bool> {
    let from = service.stored_position(shown).await.map_err(from_service)?;
    match service.log(LogRequest { from, limit: 1, appends_only: false }).await.as_deref() {
        // A put's position would name a version.
        Ok([line]) if line.position == from && caller.has_no_versions() => {
            Ok(line.op.bucket() == Some(RESERVED) && caller.may_read(RESERVED))
        }
        Ok([line]) if line.position == from => {
            let mut lines = vec![line.clone()];
            tenure::hide_lines(service, caller, &mut lines).await?;
            Ok(!lines.is_empty())
        }
        // A recovery has skipped the position, so it will never have a value.
        Ok([_]) => Ok(true),
        // The position has not been written yet. Allowing the read would reveal whatever is written
        // there a moment later.
        Ok(_) => Err(from_service(Refusal::NoSuchPosition.into())),
        // Only appended values can be read by position once their lines are gone.
        Err(Error::Refused(Refusal::Trimmed { .. })) if caller.may_read(RESERVED) => Ok(true),
        Err(Error::Refused(Refusal::Trimmed { .. })) => Err(from_service(Refusal::Gone.into())),
        Err(error) => Err(from_service((*error).clone())),
    }
}

fn denied(caller: &Caller) -> S3Error {
    match caller {
        Caller::Anonymous => s3_error!(AccessDenied, "the request must be signed"),
        _ => s3_error!(AccessDenied, "this key or token does not allow that"),
    }
}
