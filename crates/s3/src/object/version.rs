//! The ids of versions, in requests and in answers.

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    Error, Info, Key, ListRequest, Name, Position, Receipt, Refusal, Service, VersionId,
    Versioning, VersionsRequest,
};

use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::query::Query;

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

/// The id of the value or the marker that a write has added. A receipt that an earlier format has
/// stored is only a position, and the version must then be looked up.
pub async fn id_in(
    service: &dyn Service,
    (key, receipt): (&Key, Receipt),
    is_delete: bool,
) -> S3Result<Option<VersionId>> {
    if receipt.version.is_some() || of_bucket(service, &key.bucket) == Versioning::Off {
        return Ok(receipt.version);
    }
    Box::pin(look_up(service, key, receipt.position, is_delete)).await.map_err(unknown)
}

/// Tells which position and which id a new object has been given.
pub async fn written(
    service: &dyn Service,
    (key, receipt): (&Key, Receipt),
    mut reply: Reply,
) -> S3Result<Reply> {
    if let Some(id @ VersionId::Value(_)) = id_in(service, (key, receipt), false).await? {
        reply.headers_mut().insert(ID, reply::text(id.to_string()));
    }
    Ok(reply::at(receipt.position, reply))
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

/// The failure of a read of a key. If that has no current value, it tells whether a marker hides one.
pub async fn failed_read(service: &dyn Service, name: &Name, error: Error) -> S3Error {
    let is_missing = error == Error::Refused(Refusal::NoSuchKey);
    let mut error = from_service(error);
    if let (true, Name::Key(key)) = (is_missing, name)
        && let Some(id) = Box::pin(marker(service, key, None)).await
    {
        error.set_source(Box::new(Refusal::DeleteMarker { id }));
    }
    error
}
