//! The one place where requests are authorised.
//!
//! What a request needs is worked out from its method and its target, not from its operation. So
//! an operation that is added later is guarded from the start, and one that fits no rule here is
//! for the cluster's administrators alone. Two answers are also filtered by what is decided here:
//! the list of buckets, and the lines of the log.

use hyper::Method;
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Error, Grant, Line, LogRequest, Op, Position, Refusal, Right, Service};

use crate::auth::caller::{Caller, Identified};

use crate::head::RESERVED;
use crate::query::Query;
use crate::reply::error::from_service;
use crate::request::{Request, copy_source};

/// What a request needs its caller to have.
#[derive(Clone, Copy)]
enum Need<'a> {
    Object(Right, &'a str, &'a str),
    /// Appended values count as a bucket, under the reserved name.
    Bucket(Right, &'a str),
    /// The right to read anything at all. The answer shows only that.
    Filtered,
    /// The right to read whatever was written at this position.
    ValueAt(Position),
    /// Status and metrics, which tell of all buckets together.
    Watch,
    /// As `Cluster`, for the routes that check their author against the current keyring themselves.
    Keys,
    Cluster,
}

impl<'a> Need<'a> {
    fn of(request: &Request<'a>) -> Need<'a> {
        let Request { head, bucket, key, .. } = *request;
        let (reads, posts) = (request.reads(), head.method == Method::POST);
        match (bucket, key) {
            ("", "") if reads => Need::Filtered,
            ("", _) => Need::Cluster,
            (RESERVED, "status" | "metrics" | "") if reads => Need::Watch,
            (RESERVED, "log") if reads => Need::Filtered,
            (RESERVED, "log") if posts => Need::Bucket(Right::Write, RESERVED),
            (RESERVED, route) if route == "keys" || route.starts_with("keys/") => Need::Keys,
            (RESERVED, route) => match route.strip_prefix("log/").map(str::parse) {
                Some(Ok(position)) if reads => Need::ValueAt(position),
                _ => Need::Cluster,
            },
            (_, "") if reads => Need::Bucket(Right::Read, bucket),
            (_, "") if posts && request.query.has("delete") => Need::Bucket(Right::Write, bucket),
            (_, "") => Need::Bucket(Right::Admin, bucket),
            _ => Need::Object(if reads { Right::Read } else { Right::Write }, bucket, key),
        }
    }

    /// Whether the bucket is open to anyone for this. The subresources are listed, since most turn a
    /// GET into another operation, and `response-*` would let a stranger relabel a value.
    fn is_waived(self, service: &dyn Service, query: &Query) -> bool {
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

    async fn is_met(self, service: &dyn Service, caller: &Caller) -> S3Result<bool> {
        let Some(grant) = caller.grant() else { return Ok(false) };
        Ok(match self {
            Need::Object(right, bucket, key) => grant.allows_object(right, bucket, key),
            Need::Bucket(right, bucket) => grant.allows_bucket(right, bucket),
            Need::Filtered => reads_buckets(grant),
            Need::ValueAt(_) if caller.may_read_all() => true,
            Need::ValueAt(position) => {
                reads_buckets(grant) && Box::pin(may_read_at(service, caller, position)).await?
            }
            Need::Watch => grant.allows_everywhere(Right::Watch),
            Need::Keys | Need::Cluster => grant.allows_everywhere(Right::Admin),
        })
    }
}

/// Lets a request through, or says why not.
pub async fn authorise(
    service: &dyn Service,
    Identified { caller, is_confirmed, .. }: &Identified,
    request: &Request<'_>,
) -> S3Result<()> {
    let (need, Request { head, query, .. }) = (Need::of(request), request);
    if !need.is_met(service, caller).await? {
        // A server whose keyring is recent has heard of any closing of a bucket too.
        if need.is_waived(service, query) {
            caller.confirm(service).await?;
            if need.is_waived(service, query) {
                return Ok(());
            }
        }
        return Err(denied(caller));
    }
    if let Some(source) = copy_source(&head.headers)?
        && !Need::Object(Right::Read, &source.bucket, &source.key).is_met(service, caller).await?
    {
        return Err(denied(caller));
    }
    match need {
        // It is wanted most when there is no majority to confirm anything.
        Need::Watch => Ok(()),
        // This refuses a revoked key before its body is read. Changes are checked again in the order.
        Need::Cluster => caller.confirm_now(service).await,
        _ if *is_confirmed => Ok(()),
        _ => caller.confirm(service).await,
    }
}

/// Whether a caller is shown a line of the log.
pub fn shows(caller: &Caller, line: &Line) -> bool {
    match &line.op {
        Op::CreateBucket { bucket } | Op::DeleteBucket { bucket } => caller.may_read(bucket),
        Op::Put { key, .. } | Op::Delete { key } => caller.may_read(&key.bucket),
        Op::Append { .. } => caller.may_read(RESERVED),
        // These take away everybody's history.
        Op::Trim { .. } | Op::Recover { .. } => true,
    }
}

fn reads_buckets(grant: &Grant) -> bool {
    grant.right >= Right::Read && grant.prefix.is_none()
}

async fn may_read_at(service: &dyn Service, caller: &Caller, from: Position) -> S3Result<bool> {
    match service.log(LogRequest { from, limit: 1, appends_only: false }).await.as_deref() {
        Ok([line]) if line.position == from => Ok(shows(caller, line)),
        // Letting it through would show whatever is written there a moment later.
        Ok(_) => Err(from_service(Refusal::NoSuchPosition.into())),
        // Only appended values can be read by position once their lines are gone.
        Err(Error::Refused(Refusal::Trimmed { .. })) if caller.may_read(RESERVED) => Ok(true),
        Err(Error::Refused(Refusal::Trimmed { .. })) => Err(from_service(Refusal::Gone.into())),
        Err(error) => Err(from_service((*error).clone())),
    }
}

fn denied(caller: &Caller) -> S3Error {
    match caller {
        Caller::Anyone => s3_error!(AccessDenied, "the request must be signed"),
        _ => s3_error!(AccessDenied, "this key or token does not allow that"),
    }
}
