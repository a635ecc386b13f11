//! `?quota`, which S3 lacks: a bucket's limits, and what it holds.

use hyper::StatusCode;
use s3s::{S3Result, s3_error};
use shardwright_api::{BucketSetting, Change, Quota, Service};

use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::query::Query;
use crate::write::writer::Admin;

pub async fn get(service: &dyn Service, bucket: &str) -> S3Result<Reply> {
    Ok(reply::json(&service.usage(bucket).await.map_err(from_service)?))
}

/// Changes the limits that the query names, and leaves the other.
pub async fn put(
    service: &dyn Service,
    admin: Admin,
    bucket: String,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let limit = |name| match query.get(name) {
        None => Ok(None),
        Some("none") => Ok(Some(None)),
        Some(text) => match text.parse() {
            Ok(most) => Ok(Some(Some(most))),
            Err(_) => Err(s3_error!(InvalidArgument, "{name} must be a whole number, or none")),
        },
    };
    let setting = match (limit("bytes")?, limit("objects")?) {
        (None, None) => return Err(s3_error!(InvalidArgument, "give bytes, objects or both")),
        (Some(bytes), None) => BucketSetting::QuotaOfBytes(bytes),
        (None, Some(objects)) => BucketSetting::QuotaOfObjects(objects),
        (Some(bytes), Some(objects)) => BucketSetting::Quota(Quota { bytes, objects }),
    };
    admin.change(service, Change::Configure { bucket, setting }).await.map_err(from_service)?;
    Ok(reply::empty(StatusCode::NO_CONTENT))
}
