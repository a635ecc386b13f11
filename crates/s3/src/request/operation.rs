//! Which operation a request names, and whether all that it asks for will be honoured.
//!
//! S3 selects features by parameters and `x-amz-*` headers: `DELETE /bucket?cors` is not
//! `DELETE /bucket`, and a PUT may ask for encryption. A request for a feature that we lack gets
//! NotImplemented. Anything that means nothing to S3, such as a CDN's token, is ignored.

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use s3s::path::{ParseS3PathError, S3Path, parse_path_style};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Change, Key, LEASE_HEADER, Name, Position, TAGS_HEADER, VersionId};

use super::head::{RESERVED, SESSION_TOKEN, SESSION_TOKEN_PREFIX, is_form};
use super::query::Query;
use super::{COPY_SOURCE, Request, copy_source};
use crate::auth::keys::KeyOperation;
use crate::body::checksum;
use crate::encoder::agent;
use crate::multipart::Verb;
use crate::object::copy::Copy;
use crate::object::{lock, version};
use crate::reply::error::custom;
use crate::routing::backup;

/// The prefixes of the headers that request an S3 feature. A request with one is refused unless its
/// operation supports that feature. Any other `x-amz-*` header is ignored, as it is by S3.
const FEATURE_HEADERS: &[&str] = &[
    "x-amz-bucket-",
    "x-amz-checksum-",
    "x-amz-copy-source",
    "x-amz-expected-bucket-owner",
    "x-amz-grant-",
    "x-amz-if-",
    "x-amz-mfa",
    "x-amz-object-",
    "x-amz-rename-source",
    SESSION_TOKEN,
    "x-amz-server-side-encryption",
    "x-amz-source-expected-bucket-owner",
    "x-amz-tagging",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
];
/// The parameters of a GET or HEAD. A read by position takes all but `partNumber`.
const READ: &[&str] = &[
    "partNumber",
    "versionId",
    "response-content-type",
    "response-cache-control",
    "response-content-disposition",
    "response-content-encoding",
    "response-content-language",
    "response-expires",
];

pub enum Operation {
    Put(Key),
    /// A GET or a HEAD.
    Read(Name),
    Delete(Key),
    Attributes(Key),
    /// A GET or a HEAD of one of the parts that an object was uploaded in.
    ReadPart(Key),
    PutPart(Key),
    /// Any other step of an upload.
    Multipart(Verb, Key),
    ListUploads(String),
    ListVersions(String),
    Copy(Box<Copy>),
    Append,
    ReadLog,
    Trim,
    History,
    PinHistory,
    AskForBackup,
    ChangeForBackup,
    /// The headers of many values, for a restore's check.
    HeadersForBackup,
    /// A restore's append at its old position.
    Place(Position),
    /// The bytes of a version that has lost them.
    Mend(Key, Position),
    Status,
    /// One page of the values that cannot be rebuilt.
    ListLost,
    Keys(KeyOperation),
    AssumeRole,
    Change(Change),
    /// Gets or sets the settings of a bucket that S3 lacks.
    GetModes(String),
    PutMode(String),
    GetQuota(String),
    PutQuota(String),
    /// An operation on a bucket's configuration, in `bucket::config`.
    Config,
    /// Any other operation that `s3s` parses, in `bucket`.
    Xml,
}

impl Operation {
    pub fn of(request: &Request) -> S3Result<Operation> {
        let Parts { method, headers, .. } = request.head;
        let query = &request.query;
        let (operation, parameters) = route(method, parse_path(request.path)?, query)?;
        if method == Method::POST && matches!(operation, Operation::Put(_)) {
            check_posted_value(request)?;
        }
        let operation = operation.with_source(copy_source(headers)?);
        if let Some(name) = query.beyond(parameters) {
            return Err(s3_error!(NotImplemented, "the parameter {name:?} is not supported here"));
        }
        check_named_operation(request)?;
        version::asked_by(query)?;
        if !request.reads() && !operation.takes_lease() && headers.contains_key(LEASE_HEADER) {
            return Err(s3_error!(NotImplemented, "this write cannot have a lease"));
        }
        let sets_rules = !request.reads() && parameters == ["lifecycle"];
        match headers
            .iter()
            .filter(|(name, _)| {
                !(sets_rules && matches!(name.as_str(), "if-match" | "if-none-match"))
            })
            .find(|(name, value)| !operation.supports(name.as_str(), value.as_ref()))
        {
            Some((name, _)) if name == "content-range" => {
                Err(s3_error!(NotImplemented, "{}", agent::PIECES))
            }
            Some((name, _)) => {
                Err(s3_error!(NotImplemented, "this {name} header is not supported"))
            }
            None => Ok(operation),
        }
    }

    /// The value that it is about, if its path names only a position.
    pub fn name_by_position(&self) -> Option<Name> {
        match self {
            Operation::Read(name @ (Name::Position(_) | Name::Version { .. })) => {
                Some(name.clone())
            }
            &Operation::Mend(ref key, position) => {
                Some(Name::Version { key: Some(key.clone()), position })
            }
            _ => None,
        }
    }

    /// A put that names a source is a copy.
    fn with_source(self, source: Option<(Key, Option<VersionId>)>) -> Operation {
        let ((source, version), target, is_part) = match (source, self) {
            (Some(source), Operation::Put(key)) => (source, key, false),
            (Some(source), Operation::PutPart(key)) => (source, key, true),
            (_, other) => return other,
        };
        Operation::Copy(Box::new(Copy { source, version, target, is_part }))
    }

    fn takes_lease(&self) -> bool {
        match self {
            Operation::Put(_) | Operation::Delete(_) | Operation::Multipart(Verb::Complete, _) => {
                true
            }
            Operation::Copy(copy) => !copy.is_part,
            _ => false,
        }
    }

    fn supports(&self, header: &str, value: &[u8]) -> bool {
        use Operation::{Append, Attributes, Delete, Multipart, Put, Read, ReadPart};
        if matches!(self, Operation::Copy(copy) if copy.supports(header)) {
            return true;
        }
        let completes_upload = matches!(self, Multipart(Verb::Complete, _));
        match header {
            "if-match" | "if-none-match" => {
                completes_upload || matches!(self, Put(_) | Read(_) | ReadPart(_) | Delete(_))
            }
            "x-amz-mp-object-size" => completes_upload,
            "x-amz-if-match-size" | "x-amz-if-match-last-modified-time" => {
                matches!(self, Delete(_))
            }
            "x-amz-object-attributes" => matches!(self, Attributes(_)),
            "if-unmodified-since" => matches!(self, Read(_) | ReadPart(_)),
            "content-range" => false,
            // `http1` decodes `chunked`. Any other encoding would end up in the stored value.
            "transfer-encoding" => value.eq_ignore_ascii_case(b"chunked"),
            // For an object, `object_acl` also checks that its bucket makes it public.
            "x-amz-acl" if value == b"public-read" => !matches!(self, Append),
            // These values ask for what the server does anyway.
            "x-amz-acl" => matches!(value, b"private" | b"bucket-owner-full-control"),
            "x-amz-storage-class" => value == b"STANDARD",
            "x-amz-object-ownership" => value == b"BucketOwnerEnforced",
            "x-amz-bucket-object-lock-enabled" => {
                matches!(self, Operation::Xml) || value.eq_ignore_ascii_case(b"false")
            }
            TAGS_HEADER | SESSION_TOKEN if value.is_empty() => true,
            SESSION_TOKEN => value.starts_with(SESSION_TOKEN_PREFIX.as_bytes()),
            _ if lock::HEADERS.contains(&header) || header == TAGS_HEADER => match self {
                Operation::Copy(copy) => !copy.is_part,
                _ => matches!(self, Put(_) | Multipart(Verb::Begin, _)),
            },
            // The operations that use these headers check their values. MinIO's SDK also sends the
            // first two with a body, where they only describe the accompanying checksum.
            "x-amz-checksum-algorithm" | "x-amz-checksum-type" | "x-amz-checksum-mode" => true,
            "x-amz-tagging-directive" => true,
            _ if !header.starts_with("x-amz-") || checksum::is_verified(header) => true,
            _ => !FEATURE_HEADERS.iter().any(|prefix| header.starts_with(prefix)),
        }
    }
}

/// Refuses a POST that is not meant as a put. No SDK posts a value, but one may leave out the `uploadId`
/// of a completion, whose list of parts would then replace the object.
fn check_posted_value(Request { head, query, .. }: &Request) -> S3Result<()> {
    // A form wraps its file in other fields, which must not be stored as the value.
    if is_form(&head.headers) {
        return Err(s3_error!(NotImplemented, "a form is posted to its bucket, and not to a key"));
    }
    if head.headers.contains_key("amz-sdk-invocation-id")
        || query.as_sent().any(|(name, _)| name == "x-id")
    {
        return Err(s3_error!(
            InvalidRequest,
            "an SDK's POST needs a subresource, such as uploadId"
        ));
    }
    Ok(())
}

/// Whether a request is S3's PostObject, whose key and signature are in its body.
pub fn posts_form(Request { head, bucket, key, query, .. }: &Request) -> bool {
    let posts_to_bucket = head.method == Method::POST && !bucket.is_empty() && key.is_empty();
    posts_to_bucket && *bucket != RESERVED && query.beyond(&[]).is_none() && is_form(&head.headers)
}

/// Some SDKs name the operation in `x-id`, and send it even if its caller has left out an argument. It
/// would then be routed to another: an abort with no `uploadId` would delete the object.
fn check_named_operation(Request { head, key, query, .. }: &Request) -> S3Result<()> {
    let Some((_, name)) = query.as_sent().find(|(name, _)| *name == "x-id") else { return Ok(()) };
    let (needs_upload, needs_source) = match name {
        "GetObject" | "PutObject" | "DeleteObject" => (false, false),
        "UploadPart" | "ListParts" | "AbortMultipartUpload" => (true, false),
        "CopyObject" => (false, true),
        "UploadPartCopy" => (true, true),
        _ => return Ok(()),
    };
    let missing = if key.is_empty() {
        "a key"
    } else if needs_upload && !query.has("uploadId") {
        "an uploadId"
    } else if needs_source && !head.headers.contains_key(COPY_SOURCE) {
        COPY_SOURCE
    } else {
        return Ok(());
    };
    Err(s3_error!(InvalidRequest, "{name} needs {missing}"))
}

/// An operation and the subresources that it understands.
type Route = (Operation, &'static [&'static str]);

fn route(method: &Method, path: S3Path, query: &Query) -> S3Result<Route> {
    match (path, method.as_str()) {
        (S3Path::Object { bucket, key }, method) if &*bucket == RESERVED => {
            own_route(method, &key, query)
        }
        (S3Path::Bucket { bucket }, _) if &*bucket == RESERVED => Err(reserved()),
        (S3Path::Object { bucket, key }, method) => {
            object_route(method, Key { bucket: bucket.into(), key: key.into() }, query)
        }
        (S3Path::Bucket { bucket }, method) => bucket_route(method, bucket.into(), query),
        (S3Path::Root, "GET") => Ok((Operation::Xml, &[])),
        (S3Path::Root, "POST") => Ok((Operation::AssumeRole, &[])),
        (S3Path::Root, _) => Err(unknown()),
    }
}

fn object_route(method: &str, key: Key, query: &Query) -> S3Result<Route> {
    let has = |name| query.has(name);
    Ok(match method {
        "POST" if has("uploads") => (Operation::Multipart(Verb::Begin, key), &["uploads"]),
        "PUT" if has("uploadId") => (Operation::PutPart(key), &["uploadId", "partNumber"]),
        "POST" if has("uploadId") => (Operation::Multipart(Verb::Complete, key), &["uploadId"]),
        "DELETE" if has("uploadId") => (Operation::Multipart(Verb::Abort, key), &["uploadId"]),
        "GET" if has("uploadId") => (Operation::Multipart(Verb::ListParts, key), &["uploadId"]),
        "GET" | "HEAD" if has("partNumber") => (Operation::ReadPart(key), READ),
        "GET" | "PUT" if has("acl") => (Operation::Xml, &["acl", "versionId"]),
        "GET" | "PUT" | "DELETE" if has("tagging") => (Operation::Xml, &["tagging", "versionId"]),
        "GET" | "PUT" if has("retention") => (Operation::Xml, &["retention", "versionId"]),
        "GET" | "PUT" if has("legal-hold") => (Operation::Xml, &["legal-hold", "versionId"]),
        "GET" if has("attributes") => (Operation::Attributes(key), &["attributes", "versionId"]),
        // S3 has no such POST. DASH-IF ingest allows it, and several encoders use it by default.
        "PUT" | "POST" => (Operation::Put(key), &[]),
        "GET" | "HEAD" => (Operation::Read(Name::of(key, version::asked_by(query)?)), READ),
        "DELETE" => (Operation::Delete(key), &["versionId"]),
        _ => return Err(unknown()),
    })
}

fn bucket_route(method: &str, bucket: String, query: &Query) -> S3Result<Route> {
    let has = |name| query.has(name);
    Ok(match method {
        "POST" if has("delete") => (Operation::Xml, &["delete"]),
        "GET" | "PUT" | "DELETE" if has("cors") => (Operation::Config, &["cors"]),
        "GET" | "PUT" | "DELETE" if has("lifecycle") => (Operation::Config, &["lifecycle"]),
        "GET" | "PUT" | "DELETE" if has("policy") => (Operation::Config, &["policy"]),
        "GET" | "PUT" if has("acl") => (Operation::Config, &["acl"]),
        "GET" | "PUT" if has("notification") => (Operation::Config, &["notification"]),
        "GET" | "PUT" if has("versioning") => (Operation::Config, &["versioning"]),
        "GET" | "PUT" if has("object-lock") => (Operation::Config, &["object-lock"]),
        "GET" | "PUT" | "DELETE" if has("tagging") => (Operation::Config, &["tagging"]),
        "GET" if has("quota") => (Operation::GetQuota(bucket), &["quota"]),
        "PUT" if has("quota") => (Operation::PutQuota(bucket), &["quota", "bytes", "objects"]),
        "GET" if has("wait") => (Operation::GetModes(bucket), &["wait"]),
        "GET" if has("modes") => (Operation::GetModes(bucket), &["modes"]),
        "PUT" if has("wait") => (Operation::PutMode(bucket), &["wait"]),
        "PUT" if has("stream") => (Operation::PutMode(bucket), &["stream"]),
        "PUT" if has("redundant") => (Operation::PutMode(bucket), &["redundant"]),
        "PUT" | "HEAD" | "DELETE" => (Operation::Xml, &[]),
        "GET" if has("uploads") => (Operation::ListUploads(bucket), &["uploads"]),
        "GET" if has("location") => (Operation::Xml, &["location"]),
        "GET" if has("versions") => (Operation::ListVersions(bucket), &["versions"]),
        "GET" if query.get("list-type") == Some("2") => (Operation::Xml, &["list-type"]),
        "GET" => (Operation::Xml, &[]),
        _ => return Err(unknown()),
    })
}

fn position_in(text: &str) -> S3Result<Position> {
    text.parse().map_err(|_| s3_error!(InvalidArgument, "{text:?} is not a position"))
}

fn own_route(method: &str, path: &str, query: &Query) -> S3Result<Route> {
    match (method, path.strip_prefix("backup/value/").map(str::parse)) {
        ("PUT", Some(Ok(position))) => {
            return Ok(match backup::key(query)? {
                Some(key) => (Operation::Mend(key, position), &["bucket", "key", "part"]),
                None => (Operation::Place(position), &[]),
            });
        }
        ("GET" | "HEAD", Some(Ok(position))) => {
            let name = Name::Version { key: backup::key(query)?, position };
            return Ok((Operation::Read(name), &["bucket", "key"]));
        }
        _ => {}
    }
    if let Some(set) = path.strip_prefix("sets/").and_then(|rest| rest.strip_suffix("/drain")) {
        return Ok((Operation::Change(drain_route(method, set)?), &[]));
    }
    if let Some(set) = path.strip_prefix("sets/").and_then(|rest| rest.strip_suffix("/reopen"))
        && method == "POST"
    {
        return Ok((Operation::Change(Change::Reopen { set: set_id(set)? }), &[]));
    }
    if let Some(set) = path.strip_prefix("sets/").and_then(|rest| rest.strip_suffix("/voters"))
        && method == "PUT"
    {
        return Ok((Operation::Change(Change::MoveVoters { set: set_id(set)? }), &[]));
    }
    if let Some(set) = path.strip_prefix("sets/").and_then(|rest| rest.strip_suffix("/reserve"))
        && method == "POST"
    {
        return Ok((Operation::Change(Change::ReserveSet { set: set_id(set)? }), &[]));
    }
    if let Some(set) = path.strip_prefix("sets/").and_then(|rest| rest.strip_suffix("/shrink"))
        && method == "PUT"
    {
        return Ok((Operation::Change(Change::Shrink { set: set_id(set)? }), &[]));
    }
    if let Some(sizes) = path.strip_prefix("set-sizes/")
        && method == "POST"
    {
        let parsed = sizes.split('-').map(str::parse).collect::<Result<_, _>>();
        let sizes =
            parsed.map_err(|_| s3_error!(InvalidArgument, "{sizes:?} is no list of sizes"))?;
        return Ok((Operation::Change(Change::ReserveLastSet { sizes }), &[]));
    }
    Ok(match (method, path, path.strip_prefix("log/")) {
        ("POST", "log", _) => (Operation::Append, &[]),
        ("GET", "log", _) => (
            Operation::ReadLog,
            &["from", "limit", "follow", "bucket", "prefix", "heartbeat", "op"],
        ),
        ("DELETE", "log", _) => (Operation::Trim, &["before"]),
        ("GET", "history", _) => (Operation::History, &["from"]),
        ("POST", "history", _) => (Operation::PinHistory, &["from", "to"]),
        ("POST", "backup/query", _) => (Operation::AskForBackup, &[]),
        ("POST", "backup/headers", _) => (Operation::HeadersForBackup, &[]),
        ("POST", "backup/change", _) => (Operation::ChangeForBackup, &[]),
        ("GET", "status", _) => (Operation::Status, &["links", "disks"]),
        ("GET", "lost", _) => (Operation::ListLost, &["after"]),
        ("POST", "lost/give-up", _) => (Operation::Change(Change::GiveUpLostWrites), &[]),
        ("POST", ..) if let Some(was) = path.strip_prefix("lost/give-up/") => {
            (Operation::Change(Change::GiveUpAppend(position_in(was)?)), &[])
        }
        ("POST", ..) if let Some(rest) = path.strip_prefix("level/") => {
            (Operation::Change(raise_route(rest)?), &[])
        }
        ("POST", "keys", _) => (Operation::Keys(KeyOperation::Create), &[]),
        ("POST", "keys/confirm", _) => (Operation::Keys(KeyOperation::Confirm), &[]),
        ("GET", "keys/suspended-buckets", _) => (Operation::Keys(KeyOperation::ListSuspended), &[]),
        ("GET", "keys", _) => (Operation::Keys(KeyOperation::List), &["after"]),
        ("DELETE", ..) if let Some(id) = path.strip_prefix("keys/") => {
            (Operation::Keys(KeyOperation::Revoke(id.into())), &[])
        }
        ("GET" | "HEAD", _, Some(position)) => {
            (Operation::Read(Name::Position(position_in(position)?)), &READ[1..])
        }
        (_, "log" | "history" | "keys" | "lost" | "status" | "health" | "metrics", _)
        | (_, _, Some(_)) => {
            return Err(s3_error!(MethodNotAllowed, "this route does not take {method}"));
        }
        ("GET" | "HEAD", ..) => {
            return Err(custom(StatusCode::NOT_FOUND, "NoSuchRoute", "there is no such route"));
        }
        _ => return Err(reserved()),
    })
}

fn set_id(text: &str) -> S3Result<u16> {
    text.parse().map_err(|_| s3_error!(InvalidArgument, "{text:?} is not a set's id"))
}

fn raise_route(path: &str) -> S3Result<Change> {
    let number = path.strip_suffix("/ignore-down").unwrap_or(path);
    let level =
        number.parse().map_err(|_| s3_error!(InvalidArgument, "{number:?} is not a level"))?;
    Ok(Change::Raise { level, ignores_down: number != path })
}

fn drain_route(method: &str, set: &str) -> S3Result<Change> {
    let set = set_id(set)?;
    match method {
        "PUT" => Ok(Change::Drain { set }),
        "DELETE" => Ok(Change::Keep { set }),
        _ => Err(s3_error!(MethodNotAllowed, "this route does not take {method}")),
    }
}

fn parse_path(path: &str) -> S3Result<S3Path> {
    parse_path_style(path).map_err(|error| match error {
        ParseS3PathError::InvalidPath => s3_error!(InvalidURI, "the path must be /BUCKET/KEY"),
        ParseS3PathError::KeyTooLong => s3_error!(KeyTooLongError, "the limit is 1024 bytes"),
        ParseS3PathError::InvalidBucketName => s3_error!(
            InvalidBucketName,
            "a bucket's name has 3 to 63 lower-case letters, digits, dots and hyphens"
        ),
    })
}

fn reserved() -> S3Error {
    s3_error!(InvalidBucketName, "the bucket name {RESERVED} is reserved")
}

fn unknown() -> S3Error {
    s3_error!(NotImplemented, "this operation is not supported")
}
