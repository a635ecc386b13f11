//! The ids of versions, in requests and in answers.

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Error, Info, Key, Name, Position, Refusal, Service, VersionId, Versioning};

use crate::query::Query;
use crate::reply::error::from_service;
use crate::reply::{self, Reply};

pub const ID: HeaderName = HeaderName::from_static("x-amz-version-id");
pub const SOURCE_ID: HeaderName = HeaderName::from_static("x-amz-copy-source-version-id");
pub const IS_MARKER: HeaderName = HeaderName::from_static("x-amz-delete-marker");

pub fn parse(id: Option<&str>) -> S3Result<Option<VersionId>> {
    id.map(str::parse).transpose().map_err(|why| s3_error!(InvalidArgument, "{why}"))
}

/// The version that a request names.
pub fn asked_by(query: &Query) -> S3Result<Option<VersionId>> {
    parse(query.get("versionId"))
}

/// A bucket's versioning by this server's copy, which is no older than any write that it has answered.
pub fn of_bucket(service: &dyn Service, bucket: &str) -> Versioning {
    service.bucket(bucket).map_or(Versioning::Off, |config| config.versioning)
}

/// Tells which position and which id a new object has been given.
pub fn written(service: &dyn Service, bucket: &str, position: Position, mut reply: Reply) -> Reply {
    if of_bucket(service, bucket).is_enabled() {
        reply.headers_mut().insert(ID, reply::text(VersionId::Value(position).to_string()));
    }
    reply::at(position, reply)
}

/// Gives a value's id in this header, if its bucket has versions.
pub fn announce(info: &Info, header: HeaderName, answer: &mut HeaderMap) {
    if let Some(version) = &info.version {
        answer.insert(header, reply::text(version.id.to_string()));
    }
}

pub fn announce_marker(id: VersionId, answer: &mut HeaderMap) {
    answer.insert(ID, reply::text(id.to_string()));
    answer.insert(IS_MARKER, HeaderValue::from_static("true"));
}

/// The id of a version, or else of the latest, if that is a marker now.
pub async fn marker(service: &dyn Service, key: &Key, id: Option<VersionId>) -> Option<VersionId> {
    if of_bucket(service, &key.bucket) == Versioning::Off {
        return None;
    }
    match service.head(&Name::Versioned { key: key.clone(), id }).await {
        Err(Error::Refused(Refusal::DeleteMarker { id })) => Some(id),
        _ => None,
    }
}

/// The failure of a read of a key that has no current value. It tells whether a marker hides one.
pub async fn missing(service: &dyn Service, key: &Key) -> S3Error {
    let mut error = from_service(Refusal::NoSuchKey.into());
    if let Some(id) = marker(service, key, None).await {
        error.set_source(Box::new(Refusal::DeleteMarker { id }));
    }
    error
}
