//! Which operation a request names, and whether all that it asks for will be honoured.
//!
//! S3 says much through parameters and `x-amz-*` headers: `DELETE /bucket?cors` is not
//! `DELETE /bucket`, and a PUT may ask for encryption. So these are lists of what is understood,
//! and anything else gets NotImplemented instead of being ignored.

use hyper::{HeaderMap, Method, StatusCode};
use s3s::path::{ParseS3PathError, S3Path, parse_path_style};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Change, Key, Name};

use crate::copy::{self, Copy};
use crate::error::custom;
use crate::keys::KeyOperation;
use crate::multipart::Verb;
use crate::query::Query;
use crate::{checksum, config, sigv4, stored};

/// The bucket name under which our own routes live.
pub const RESERVED: &str = "shardwright";
/// What S3 calls the one version of an object in a bucket without versioning.
pub const ONLY_VERSION: &str = "null";

pub const LIST_OBJECTS: &[&str] = &[
    "list-type",
    "prefix",
    "delimiter",
    "max-keys",
    "continuation-token",
    "start-after",
    "encoding-type",
    "fetch-owner",
];
const LIST_OBJECTS_V1: &[&str] = &["prefix", "delimiter", "max-keys", "marker", "encoding-type"];
const LIST_VERSIONS: &[&str] = &[
    "versions",
    "prefix",
    "delimiter",
    "max-keys",
    "key-marker",
    "version-id-marker",
    "encoding-type",
];
const LIST_UPLOADS: &[&str] = &[
    "uploads",
    "prefix",
    "delimiter",
    "max-uploads",
    "key-marker",
    "upload-id-marker",
    "encoding-type",
];
/// A value in the log takes all but the first.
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
    Multipart(Verb, Key),
    ListUploads(String),
    Copy(Box<Copy>),
    Append,
    ReadLog,
    Trim,
    Status,
    Keys(KeyOperation),
    Change(Change),
    /// One of those in `config`.
    Config,
    CreateBucket,
    /// One of those in `bucket`.
    Xml,
}

impl Operation {
    pub fn of(method: &Method, path: &str, query: &Query, headers: &HeaderMap) -> S3Result<Self> {
        let (operation, parameters) = route(method, parse_path(path)?, query)?;
        let operation = operation.with_source(copy::source(headers)?);
        // Some SDKs repeat the operation's name in `x-id`.
        let known = |name| {
            name == "x-id" || parameters.contains(&name) || sigv4::PARAMETERS.contains(&name)
        };
        if let Some((name, _)) = query.iter().find(|(name, _)| !known(name)) {
            return Err(s3_error!(NotImplemented, "the parameter {name:?} is not supported here"));
        }
        check_version(query.get("versionId"))?;
        match headers.iter().find(|(name, value)| !operation.honours(name.as_str(), value.as_ref()))
        {
            Some((name, _)) => {
                Err(s3_error!(NotImplemented, "this {name} header is not supported"))
            }
            None => Ok(operation),
        }
    }

    /// A put that names a source is a copy.
    fn with_source(self, source: Option<Key>) -> Operation {
        let (source, target, is_part) = match (source, self) {
            (Some(source), Operation::Put(key)) => (source, key, false),
            (Some(source), Operation::Multipart(Verb::PutPart, key)) => (source, key, true),
            (_, other) => return other,
        };
        Operation::Copy(Box::new(Copy { source, target, is_part }))
    }

    fn honours(&self, header: &str, value: &[u8]) -> bool {
        use Operation::{Append, Attributes, Delete, Put, Read, ReadPart};
        match self {
            Operation::Multipart(verb, _) if verb.honours(header) => return true,
            Operation::Copy(copy) if copy.honours(header) => return true,
            _ => {}
        }
        match header {
            "if-match" | "if-none-match" => {
                matches!(self, Put(_) | Read(_) | ReadPart(_) | Delete(_))
            }
            "x-amz-if-match-size" | "x-amz-if-match-last-modified-time" => {
                matches!(self, Delete(_))
            }
            "x-amz-object-attributes" | "x-amz-max-parts" | "x-amz-part-number-marker" => {
                matches!(self, Attributes(_))
            }
            "if-unmodified-since" => matches!(self, Read(_) | ReadPart(_)),
            "content-range" => false,
            // For an object, `acl` judges it further.
            "x-amz-acl" if value == b"public-read" => !matches!(self, Append),
            // These ask for what is so anyway.
            "x-amz-acl" => matches!(value, b"private" | b"bucket-owner-full-control"),
            "x-amz-storage-class" => value == b"STANDARD",
            "x-amz-object-ownership" => value == b"BucketOwnerEnforced",
            "x-amz-bucket-object-lock-enabled" => value.eq_ignore_ascii_case(b"false"),
            "x-amz-checksum-type" => value == b"FULL_OBJECT",
            "x-amz-bypass-governance-retention" => true,
            // These describe the request or its sender, or offer something that we may decline.
            "x-amz-date" | "x-amz-content-sha256" | "x-amz-decoded-content-length" => true,
            "x-amz-trailer" | "x-amz-sdk-checksum-algorithm" | "x-amz-checksum-mode" => true,
            "x-amz-user-agent" | "x-amz-api-version" | "x-amz-te" | "x-amz-request-payer" => true,
            _ if header.starts_with(stored::METADATA_PREFIX) => matches!(self, Put(_) | Append),
            _ => !header.starts_with("x-amz-") || checksum::is_verified(header),
        }
    }
}

/// An operation and the parameters that it understands.
type Route = (Operation, &'static [&'static str]);

fn route(method: &Method, path: S3Path, query: &Query) -> S3Result<Route> {
    let has = |name| query.get(name).is_some();
    Ok(match (path, method.as_str()) {
        (S3Path::Object { bucket, key }, method) if &*bucket == RESERVED => {
            own_route(method, &key)?
        }
        (S3Path::Bucket { bucket }, _) if &*bucket == RESERVED => return Err(reserved()),
        (S3Path::Object { bucket, key }, method) => {
            let key = Key { bucket: bucket.into(), key: key.into() };
            if let Some((verb, parameters)) = Verb::of(method, query) {
                return Ok((Operation::Multipart(verb, key), parameters));
            }
            match method {
                "GET" | "HEAD" if has("partNumber") => (Operation::ReadPart(key), READ),
                "GET" | "PUT" if has("acl") => (Operation::Xml, &["acl", "versionId"]),
                "GET" if has("tagging") => (Operation::Xml, &["tagging", "versionId"]),
                "GET" if has("attributes") => {
                    (Operation::Attributes(key), &["attributes", "versionId"])
                }
                "PUT" => (Operation::Put(key), &[]),
                "GET" | "HEAD" => (Operation::Read(Name::Key(key)), READ),
                "DELETE" => (Operation::Delete(key), &["versionId"]),
                _ => return Err(unknown()),
            }
        }
        (S3Path::Bucket { .. }, "POST") if has("delete") => (Operation::Xml, &["delete"]),
        (S3Path::Bucket { .. }, method)
            if let Some(named) = config::PARAMETERS.chunks(1).find(|name| has(name[0])) =>
        {
            match (method, named) {
                ("DELETE", ["acl"]) => return Err(unknown()),
                ("GET" | "PUT" | "DELETE", _) => (Operation::Config, named),
                _ => return Err(unknown()),
            }
        }
        (S3Path::Bucket { .. }, "PUT") => (Operation::CreateBucket, &[]),
        (S3Path::Bucket { .. }, "HEAD" | "DELETE") => (Operation::Xml, &[]),
        (S3Path::Bucket { bucket }, "GET") if has("uploads") => {
            (Operation::ListUploads(bucket.into()), LIST_UPLOADS)
        }
        (S3Path::Bucket { .. }, "GET") if has("location") => (Operation::Xml, &["location"]),
        (S3Path::Bucket { .. }, "GET") if has("versioning") => (Operation::Xml, &["versioning"]),
        (S3Path::Bucket { .. }, "GET") if has("versions") => (Operation::Xml, LIST_VERSIONS),
        (S3Path::Bucket { .. }, "GET") if query.get("list-type") == Some("2") => {
            (Operation::Xml, LIST_OBJECTS)
        }
        (S3Path::Bucket { .. }, "GET") => (Operation::Xml, LIST_OBJECTS_V1),
        (S3Path::Root, "GET") => (Operation::Xml, &["prefix", "max-buckets", "continuation-token"]),
        _ => return Err(unknown()),
    })
}

fn own_route(method: &str, path: &str) -> S3Result<Route> {
    if let Some(set) = path.strip_prefix("sets/").and_then(|rest| rest.strip_suffix("/drain")) {
        return Ok((Operation::Change(drain_route(method, set)?), &[]));
    }
    Ok(match (method, path, path.strip_prefix("log/")) {
        ("POST", "log", _) => (Operation::Append, &[]),
        ("GET", "log", _) => (Operation::ReadLog, &["from", "limit", "follow", "op"]),
        ("DELETE", "log", _) => (Operation::Trim, &["before"]),
        ("GET", "status", _) => (Operation::Status, &[]),
        ("POST", "keys", _) => (Operation::Keys(KeyOperation::Create), &[]),
        ("GET", "keys", _) => (Operation::Keys(KeyOperation::List), &[]),
        ("DELETE", ..) if let Some(id) = path.strip_prefix("keys/") => {
            (Operation::Keys(KeyOperation::Revoke(id.into())), &[])
        }
        ("GET" | "HEAD", _, Some(position)) => {
            let invalid = |_| s3_error!(InvalidArgument, "{position:?} is not a position");
            (Operation::Read(Name::Position(position.parse().map_err(invalid)?)), &READ[1..])
        }
        (_, "log" | "keys" | "status" | "health" | "metrics", _) | (_, _, Some(_)) => {
            return Err(s3_error!(MethodNotAllowed, "this route does not take {method}"));
        }
        ("GET" | "HEAD", ..) => {
            return Err(custom(StatusCode::NOT_FOUND, "NoSuchRoute", "there is no such route"));
        }
        _ => return Err(reserved()),
    })
}

fn drain_route(method: &str, set: &str) -> S3Result<Change> {
    let set = set.parse().map_err(|_| s3_error!(InvalidArgument, "{set:?} is not a set's id"))?;
    match method {
        "PUT" => Ok(Change::Drain { set }),
        "DELETE" => Ok(Change::Keep { set }),
        _ => Err(s3_error!(MethodNotAllowed, "this route does not take {method}")),
    }
}

pub fn check_version(id: Option<&str>) -> S3Result<()> {
    match id {
        None | Some(ONLY_VERSION) => Ok(()),
        Some(_) => Err(s3_error!(InvalidArgument, "an object's only version is {ONLY_VERSION}")),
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
