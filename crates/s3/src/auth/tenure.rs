//! Keeping a caller who is limited to some buckets out of other buckets that have had their names.
//!
//! A read is linearizable, and the keyring that authorised it is not. So it may have found something in
//! a later bucket than the caller's. And the log still has the lines of earlier ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use s3s::S3Result;
use shardwright_api::{Bucket, Keyring, Line, Op, Position, Refusal, Service};

use super::caller::Caller;
use crate::reply::Finding;
use crate::reply::error::from_service;
use crate::request::head::RESERVED;

/// Succeeds if what a read has found is in the bucket that its sender has a right to.
pub async fn confirm(
    service: &dyn Service,
    caller: &Caller,
    bucket: &str,
    found: Finding,
) -> S3Result<()> {
    let Some(grantee) = caller.grantee() else { return Ok(()) };
    let position = match found {
        // The caller's own bucket was empty when it was deleted, so a miss reveals nothing.
        Finding::Nothing | Finding::Absence => return Ok(()),
        Finding::Version(position) => position,
        Finding::Other => Position(u64::MAX),
    };
    let keyring = service.keyring_at(position).await.map_err(from_service)?;
    let has_outlived = grantee.has_outlived(|| service.bucket_created_at(bucket))
        || matches!(caller, Caller::Temporary(key) if key.terms.scope.iter().any(|it| it.is_replaced(service)));
    (keyring.still_grants(&grantee, bucket) && !has_outlived)
        .then_some(())
        .ok_or_else(|| from_service(Refusal::Revoked.into()))
}

/// The buckets that a caller may read, by name.
pub async fn readable(service: &dyn Service, caller: &Caller) -> S3Result<Vec<Bucket>> {
    Ok(current(service, caller).await?.0)
}

/// The same, and a keyring that is no older.
async fn current(service: &dyn Service, caller: &Caller) -> S3Result<(Vec<Bucket>, Arc<Keyring>)> {
    let mut buckets = service.buckets().await.map_err(from_service)?;
    let keyring = service.keyring().keyring;
    let grantee = caller.grantee();
    buckets.retain(|Bucket { name, .. }| {
        caller.may_read(name) && grantee.iter().all(|it| keyring.still_grants(it, name))
    });
    Ok((buckets, keyring))
}

/// Removes the lines that a caller is not shown, from some that have been read.
pub async fn hide_lines(
    service: &dyn Service,
    caller: &Caller,
    lines: &mut Vec<Line>,
) -> S3Result<()> {
    let (id, held) = (caller.id().unwrap_or_default(), service.keyring().keyring);
    lines.retain(|line| caller.may_read_all() || !matches!(line.op, Op::Trim { .. }));
    lines.retain(|line| {
        line.op
            .bucket()
            .is_none_or(|name| caller.may_read(name) || held.once_granted(id, name, line.position))
    });
    if caller.may_read_all()
        || lines.iter().filter_map(|line| line.op.bucket()).all(|it| it == RESERVED)
    {
        return Ok(());
    }
    let (buckets, keyring) = current(service, caller).await?;
    // A revoked key must be told so, and not be shown a log with gaps.
    caller.check_in(&keyring, service.time())?;
    lines.retain(|line| {
        line.op.bucket().filter(|&name| name != RESERVED).is_none_or(|name| {
            buckets.iter().any(|it| it.name == name && it.created_at <= line.position)
                || keyring.once_granted(id, name, line.position)
        })
    });
    Ok(())
}

/// The names of the buckets whose lines a caller may be shown, unless it is shown all.
pub fn shown_buckets(caller: &Caller, keyring: &Keyring) -> Option<BTreeSet<String>> {
    let former = keyring.former.get(caller.id()?).into_iter().flat_map(|former| former.keys());
    Some(caller.grant()?.buckets.as_ref()?.iter().chain(former).cloned().collect())
}
