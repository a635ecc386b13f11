//! Refusing a put that is larger than its bucket's whole quota, before its client sends the body.
//!
//! Quotas are decided in the log. This refuses only what the log would have refused at the moment of
//! one linearizable read, whichever value the put replaces.

use hyper::HeaderMap;
use hyper::header::EXPECT;
use s3s::S3Result;
use shardwright_api::{BackupAnswer, BackupQuery, Quota, Refusal, Service};

use crate::body::payload::Payload;
use crate::reply::error::from_service;

pub async fn check(
    service: &dyn Service,
    bucket: &str,
    request: &HeaderMap,
    payload: &mut Payload<'_>,
) -> S3Result<()> {
    // Another copy of a write with an id may have been stored, and all copies get the log's answer.
    let may_refuse = payload.once.is_none() && request.contains_key(EXPECT);
    let Some(size) = payload.declared_bytes.filter(|_| may_refuse) else { return Ok(()) };
    let exceeds = |quota: Quota| quota.bytes.is_some_and(|most| size > most);
    if !service.bucket(bucket).is_some_and(|config| exceeds(config.quota)) {
        return Ok(());
    }
    let usage = service.usage(bucket).await.map_err(from_service)?;
    // A bucket may hold more than its quota, and an overwrite that adds nothing is never refused.
    if !exceeds(usage.quota) || size <= usage.all_bytes() {
        return Ok(());
    }
    match service.backup(BackupQuery::Restoring).await.map_err(from_service)? {
        BackupAnswer::Restoring(None) => Err(from_service(Refusal::QuotaExceeded.into())),
        // An unfinished restore lifts the quota for some keys.
        _ => Ok(()),
    }
}
