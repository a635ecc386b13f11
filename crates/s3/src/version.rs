//! The ids of versions, in requests and in answers.

use std::sync::Arc;

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    BucketConfig, Error, Info, Key, Name, Position, Refusal, Service, VersionId, Versioning,
};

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

/// A bucket's configuration before a write. An outcome is only a position, so the write's id follows from
/// the configuration, unless that has changed meanwhile.
pub struct Before(Option<Arc<BucketConfig>>);

impl Before {
    pub fn write_to(service: &dyn Service, bucket: &str) -> Before {
        Before(service.bucket(bucket))
    }

    /// The id of the value or the marker that the write at this position has added.
    pub async fn id_at(
        &self,
        service: &dyn Service,
        (key, position): (&Key, Position),
        is_delete: bool,
    ) -> S3Result<Option<VersionId>> {
        let now = service.bucket(&key.bucket).filter(|it| it.versioning != Versioning::Off);
        let Some(now) = now else { return Ok(None) };
        if self.0.as_ref().is_some_and(|before| Arc::ptr_eq(before, &now)) {
            return Ok(now.versioning.id_at(position, is_delete));
        }
        let id = Versioning::Enabled.id_at(position, is_delete);
        match service.head(&Name::Versioned { key: key.clone(), id }).await {
            Ok(info) => Ok(Some(info.state().id)),
            Err(Error::Refused(Refusal::DeleteMarker { id })) => Ok(Some(id)),
            // Nothing has that id: the write had none, or has been removed already.
            Err(Error::Refused(_)) => {
                let before = self.0.as_ref().map_or(Versioning::Off, |it| it.versioning);
                Ok((before != Versioning::Off).then_some(VersionId::Null))
            }
            Err(error) => Err(s3_error!(ServiceUnavailable, "the write's id is unknown: {error}")),
        }
    }

    /// Tells which position and which id a new object has been given.
    pub async fn written(
        &self,
        service: &dyn Service,
        (key, position): (&Key, Position),
        mut reply: Reply,
    ) -> S3Result<Reply> {
        if let Some(id @ VersionId::Value(_)) = self.id_at(service, (key, position), false).await? {
            reply.headers_mut().insert(ID, reply::text(id.to_string()));
        }
        Ok(reply::at(position, reply))
    }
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
