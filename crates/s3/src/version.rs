//! The ids of versions, in requests and in answers.

use std::sync::Arc;

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    BucketConfig, Error, Info, Key, Line, ListRequest, LogRequest, Name, Op, Position, Refusal,
    Service, VersionId, Versioning, VersionsRequest,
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
/// the configuration, unless that has changed meanwhile, or the write repeats an earlier one.
pub struct Before {
    config: Option<Arc<BucketConfig>>,
    /// If that keeps versions: a position after which it was in force.
    position: Position,
}

impl Before {
    pub fn write_to(service: &dyn Service, bucket: &str) -> Before {
        let config = service.bucket(bucket).filter(|it| it.versioning != Versioning::Off);
        let position = config.as_ref().map(|_| service.position()).unwrap_or_default();
        Before { config, position }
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
        let likely = now.versioning.id_at(position, is_delete);
        let is_repeat = position <= self.position;
        if !is_repeat && self.config.as_ref().is_some_and(|before| Arc::ptr_eq(before, &now)) {
            return Ok(likely);
        }
        match Box::pin(look_up(service, key, position, is_delete)).await.map_err(unknown)? {
            Some(id) => Ok(Some(id)),
            // The version is gone already, and `null` may be another's id by now.
            None if is_repeat => Ok(likely.filter(|&id| id != VersionId::Null)),
            None => Ok(self.config.as_ref().map(|_| VersionId::Null)),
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

/// The id of the version that was written at this position, if the key still has it.
async fn look_up(
    service: &dyn Service,
    key: &Key,
    position: Position,
    is_delete: bool,
) -> Result<Option<VersionId>, Error> {
    let id = Versioning::Enabled.id_at(position, is_delete);
    let found = match service.head(&Name::Versioned { key: key.clone(), id }).await {
        Err(Error::Refused(Refusal::DeleteMarker { id })) => Ok(Some(id)),
        // Only a listing tells the position of a null marker.
        Err(Error::Refused(_)) if is_delete => {
            let (bucket, prefix, after) = (key.bucket.clone(), key.key.clone(), key.key.clone());
            let keys = ListRequest { bucket, prefix, after, limit: 1, ..ListRequest::default() };
            let after_version = Some(VersionId::Value(position + 1));
            service.versions(VersionsRequest { keys, after_version }).await.map(|page| {
                let found = page.versions.iter().find(|(_, it)| it.position == position);
                found.map(|(_, it)| it.state().id)
            })
        }
        info => info.map(|it| Some(it.state().id)),
    };
    if let Err(Error::Refused(_)) = found { Ok(None) } else { found }
}

/// The id of the version whose tags were changed at this position, if its bucket has versions. Only the
/// log tells which was current then.
pub async fn changed_at(
    service: &dyn Service,
    bucket: &str,
    position: Position,
) -> S3Result<Option<String>> {
    if of_bucket(service, bucket) == Versioning::Off {
        return Ok(None);
    }
    match service.log(LogRequest { from: position, limit: 1, appends_only: false }).await {
        Ok(lines) if let [Line { op: Op::ChangeVersion { id, .. }, .. }] = lines[..] => {
            Ok(Some(id.to_string()))
        }
        Ok(_) | Err(Error::Refused(_)) => Ok(None),
        Err(error) => Err(unknown(error)),
    }
}

fn unknown(error: Error) -> S3Error {
    s3_error!(ServiceUnavailable, "the write's id is unknown: {error}")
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
