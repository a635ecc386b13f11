//! A request's head, parsed once. Authorisation, metrics and execution all use this one parse, so
//! they cannot disagree about what the request means.

pub(crate) mod aliases;
pub(crate) mod date;
pub(crate) mod head;
pub(crate) mod hoisted;
pub(crate) mod id;
pub(crate) mod operation;
pub(crate) mod query;
pub(crate) mod redact;
pub(crate) mod virtual_hosts;
pub(crate) mod xml;

use hyper::HeaderMap;
use hyper::http::request::Parts;
use s3s::dto::CopySource;
use s3s::{S3Result, s3_error};
use shardwright_api::{Key, VersionId};

use self::head::{header, reads, split};
use self::query::Query;
use crate::object::version;

pub const COPY_SOURCE: &str = "x-amz-copy-source";

pub struct Request<'a> {
    pub head: &'a Parts,
    /// The decoded path. It starts with the bucket, even if that came from the host.
    pub path: &'a str,
    /// The bucket's name, which has not been validated. It is empty for ListBuckets.
    pub bucket: &'a str,
    /// The object's key. It is empty for a request about the bucket itself.
    pub key: &'a str,
    pub query: Query<'a>,
}

impl<'a> Request<'a> {
    pub fn new(head: &'a Parts, path: &'a str) -> S3Result<Request<'a>> {
        let (bucket, key) = split(path);
        Ok(Request { head, path, bucket, key, query: Query::parse(head, (bucket, key))? })
    }

    pub fn reads(&self) -> bool {
        reads(self.head)
    }
}

/// The object that a request copies, if it is a copy. Authorisation and the copy itself both call
/// this, so they cannot differ.
pub fn copy_source(request: &HeaderMap) -> S3Result<Option<(Key, Option<VersionId>)>> {
    // S3 reads a plus here as a space, and some clients write spaces that way.
    let parse = |source: &str| CopySource::parse(&source.replace('+', "%20"));
    match header(request, COPY_SOURCE)?.map(parse) {
        None => Ok(None),
        Some(Ok(CopySource::Bucket { bucket, key, version_id })) => {
            let id = version::parse(version_id.as_deref())?;
            Ok(Some((Key { bucket: bucket.into(), key: key.into() }, id)))
        }
        Some(Ok(_)) => Err(s3_error!(NotImplemented, "{COPY_SOURCE} cannot be an ARN")),
        Some(Err(_)) => Err(s3_error!(InvalidArgument, "{COPY_SOURCE} must be BUCKET/KEY")),
    }
}
