//! A request's head, taken apart once. What is authorised, what is counted and what is carried out
//! are all worked out from this one reading, so they cannot mean different things.

use hyper::HeaderMap;
use hyper::http::request::Parts;
use s3s::dto::CopySource;
use s3s::{S3Result, s3_error};
use shardwright_api::Key;

use crate::head::{header, reads, split};
use crate::query::Query;
use crate::version::check_version;

pub const COPY_SOURCE: &str = "x-amz-copy-source";

pub struct Request<'a> {
    pub head: &'a Parts,
    /// Decoded. It starts with the bucket, even if that came from the host.
    pub path: &'a str,
    /// Empty for the list of buckets. It may not be a valid name.
    pub bucket: &'a str,
    /// Empty for the bucket itself.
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

/// The object that a request copies, if it is a copy. What is authorised and what is read both come
/// from here, so they cannot differ.
pub fn copy_source(request: &HeaderMap) -> S3Result<Option<Key>> {
    match header(request, COPY_SOURCE)?.map(CopySource::parse) {
        None => Ok(None),
        Some(Ok(CopySource::Bucket { bucket, key, version_id })) => {
            check_version(version_id.as_deref())?;
            Ok(Some(Key { bucket: bucket.into(), key: key.into() }))
        }
        Some(Ok(_)) => Err(s3_error!(NotImplemented, "{COPY_SOURCE} cannot be an ARN")),
        Some(Err(_)) => Err(s3_error!(InvalidArgument, "{COPY_SOURCE} must be BUCKET/KEY")),
    }
}
