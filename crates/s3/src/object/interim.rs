//! The old versions that a restore has added, and has yet to cover. The voters give none of them as its
//! key's value. Only those who may read versions anyway are shown what the bucket holds meanwhile.

use hyper::header::AUTHORIZATION;
use s3s::{S3Error, S3Result};
use shardwright_api::{
    AS_STORED_HEADER, BackupAnswer, BackupQuery, Key, Name, Refusal, Service, Versioning,
};

use super::version;
use crate::auth::caller::Caller;
use crate::reply::error::from_service;
use crate::request::Request;

/// What to read instead, if a read has failed for such a version and its caller may have that. The holder
/// of a presigned URL may not, nor a mirror, whose copy may be public.
pub fn instead(
    failure: &S3Error,
    caller: &Caller,
    &Request { head, bucket, key, .. }: &Request,
) -> Option<Name> {
    let is_shown = failure.source()?.downcast_ref() == Some(&Refusal::Restoring)
        && caller.may_read(bucket)
        && !caller.has_no_versions()
        && head.headers.contains_key(AUTHORIZATION)
        && !head.headers.contains_key(AS_STORED_HEADER);
    is_shown
        .then(|| Name::Versioned { key: Key { bucket: bucket.into(), key: key.into() }, id: None })
}

/// Fails if a listing that has just been made for the public may have such a version.
pub async fn check_listing(service: &dyn Service, bucket: &str) -> S3Result<()> {
    if version::of_bucket(service, bucket) == Versioning::Off {
        return Ok(());
    }
    match service.backup(BackupQuery::Restoring).await.map_err(from_service)? {
        BackupAnswer::Restoring(Some(_)) => Err(from_service(Refusal::Restoring.into())),
        _ => Ok(()),
    }
}
