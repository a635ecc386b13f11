//! Refusing a put or a part that its bucket's quota has no room for, before its client sends the body.
//!
//! Quotas are decided in the log. This refuses only what the log would have refused at the moment of
//! one linearizable read. That tells how large the replaced value is, so a sender who may not read that is refused
//! early only for a body that is larger than the whole quota.

use hyper::HeaderMap;
use hyper::header::EXPECT;
use s3s::S3Result;
use shardwright_api::{
    BackupAnswer, BackupQuery, BucketUsage, Error, Name, Quota, Refusal, Result, Service,
};

use crate::body::payload::Payload;
use crate::reply::error::from_service;

/// A smaller body costs less than the lookup, so it gets one only if it exceeds the whole quota.
const LEAST_BYTES: u64 = 1 << 20;

/// `replaced` names the value whose room the write would take over: a part, or a key's null version.
pub async fn check(
    service: &dyn Service,
    bucket: &str,
    replaced: impl FnOnce() -> Name,
    request: &HeaderMap,
    payload: &mut Payload<'_>,
) -> S3Result<()> {
    // Another copy of a write with an id may have been stored, and all copies get the log's answer.
    let may_refuse = payload.once.is_none() && request.contains_key(EXPECT);
    let Some(size) = payload.declared_bytes.filter(|_| may_refuse) else { return Ok(()) };
    let is_worth_it = |quota: Quota| {
        quota.bytes.is_some_and(|most| size > most)
            || size >= LEAST_BYTES && quota != Quota::default()
    };
    if !service.bucket(bucket).is_some_and(|config| is_worth_it(config.quota)) {
        return Ok(());
    }
    let replaced = payload.may_read.then(replaced);
    match Box::pin(lacks_room(service, bucket, replaced, size)).await.map_err(from_service)? {
        true => Err(from_service(Refusal::QuotaExceeded.into())),
        false => Ok(()),
    }
}

async fn lacks_room(
    service: &dyn Service,
    bucket: &str,
    replaced: Option<Name>,
    size: u64,
) -> Result<bool> {
    // An unfinished restore lifts the quota for some keys.
    let binds = async || {
        Ok(matches!(service.backup(BackupQuery::Restoring).await?, BackupAnswer::Restoring(None)))
    };
    let Some(name) = &replaced else {
        let usage = service.usage(bucket).await?;
        let never_fits =
            usage.quota.bytes.is_some_and(|most| (usage.all_bytes()..size).contains(&most));
        return if never_fits { binds().await } else { Ok(false) };
    };
    let is_part = matches!(name, Name::Part { .. });
    let exceeds = |usage: BucketUsage, freed_bytes: Option<u64>| {
        let is_over = |most: Option<u64>, held: u64, more: u64| {
            more > 0 && most.is_some_and(|most| held.saturating_add(more) > most)
        };
        let (objects, bytes) = (
            u64::from(freed_bytes.is_none() && !is_part),
            size.saturating_sub(freed_bytes.unwrap_or(0)),
        );
        is_over(usage.quota.objects, usage.all_objects(), objects)
            || is_over(usage.quota.bytes, usage.all_bytes(), bytes)
    };
    if !exceeds(service.usage(bucket).await?, None) {
        return Ok(false);
    }
    let freed = async || {
        let config = service.current_bucket(bucket).await?;
        let is_kept = !is_part && config.is_some_and(|config| config.versioning.is_enabled());
        match service.head(name).await {
            _ if is_kept => Ok(None),
            Ok(info) => Ok(Some(info.size)),
            Err(Error::Refused(Refusal::DeleteMarker { .. })) => Ok(Some(0)),
            Err(Error::Refused(_)) => Ok(None),
            Err(error) => Err(error),
        }
    };
    // The usage and the replaced value must be of one moment.
    let (before, usage, after) = (freed().await?, service.usage(bucket).await?, freed().await?);
    if before == after && exceeds(usage, after) { binds().await } else { Ok(false) }
}
