//! `?quota`, which S3 lacks: a bucket's limits, and what it holds.

use hyper::StatusCode;
use s3s::{S3Result, s3_error};
use shardwright_api::{BucketSetting, Change, Quota, Service};

use crate::query::Query;
use crate::reply::error::{by_half, from_service};
use crate::reply::{self, Reply};
use crate::write_id;
use crate::writer::Admin;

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
    let configure = async |admin: Admin, setting| {
        let change = Change::Configure { bucket: bucket.clone(), setting };
        admin.change(service, change).await.map_err(from_service)
    };
    let setting = match (limit("bytes")?, limit("objects")?) {
        (None, None) => return Err(s3_error!(InvalidArgument, "give bytes, objects or both")),
        (Some(bytes), None) => BucketSetting::QuotaOfBytes(bytes),
        (None, Some(objects)) => BucketSetting::QuotaOfObjects(objects),
        (Some(bytes), Some(objects)) if write_id::settles(service) => {
            BucketSetting::Quota(Quota { bytes, objects })
        }
        // No record of an earlier level has both.
        (Some(bytes), Some(objects)) => {
            configure(admin.nth(0), BucketSetting::QuotaOfBytes(bytes)).await?;
            let setting = BucketSetting::QuotaOfObjects(objects);
            let rest = admin.change(service, Change::Configure { bucket, setting }).await;
            rest.map_err(by_half("the limit on bytes was set, but perhaps not that on objects"))?;
            return Ok(reply::empty(StatusCode::NO_CONTENT));
        }
    };
    configure(admin, setting).await?;
    Ok(reply::empty(StatusCode::NO_CONTENT))
}
