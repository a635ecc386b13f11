//! Finding, by the cluster's log, where what a run has read is not of its snapshot.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shardwright_api::{Access, Key, Position, Snapshot, VersionId, Versioning};
use shardwright_client::{Client, Error, LogLine, LogOp};

use crate::format::{Manifest, Slot};
use crate::snapshot::{self, Content};
use crate::sorter::{Cursor, Sorted};
use crate::{access, lines};

/// Why a head must be begun again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Again {
    #[error("the writes since the last head do not say what the cluster holds")]
    AsBase,
    #[error("the cluster or the backup has changed under the run")]
    Afresh,
}

impl Again {
    /// An older value is not in a snapshot of the latest writes, and so can be `Gone` although a change
    /// to its lock has listed it.
    pub fn after(error: &anyhow::Error) -> Option<Again> {
        let is_gone = |it: &Error| it.has_code("Trimmed") || it.has_code("Gone");
        let gone = error.downcast_ref().is_some_and(is_gone).then_some(Again::AsBase);
        error.downcast_ref().copied().or(gone)
    }
}

/// Whether a bucket has gained or lost versioning since a head, so that its values are in other slots.
/// A snapshot lists the removals from a deleted bucket as if it had had no versions.
pub fn has_other_slots(head: &Manifest, snapshot: &Snapshot) -> bool {
    let mut buckets = head.buckets.iter();
    buckets.any(|(name, was)| has_versions(snapshot, name) != (was.versioning != Versioning::Off))
}

/// What a listing of the writes since the last head must have in a slot, to account for one of their lines.
#[derive(Serialize, Deserialize)]
pub enum Demand {
    /// An older value is not kept for the snapshot, and may have died before it was listed.
    Listed,
    /// A delete may have come before a new bucket's versioning, and another snapshot may have kept its victim.
    NoneBefore(Position),
}

impl Demand {
    pub fn of(snapshot: &Snapshot, line: LogLine) -> Option<(Slot, Demand)> {
        let (bucket, key) = line.bucket.zip(line.key)?;
        let (has_versions, key) = (has_versions(snapshot, &bucket), Key { bucket, key });
        match line.op {
            LogOp::ChangeVersion if has_versions => {
                let id = line.version_id.and_then(|it| it.parse().ok()).unwrap_or_default();
                Some((Slot::Version(key, id), Demand::Listed))
            }
            LogOp::ChangeVersion => Some((Slot::Object(key), Demand::Listed)),
            // Only a bucket with versions has such slots.
            LogOp::Delete if has_versions => {
                let at = Position(line.position);
                Some((Slot::Version(key, VersionId::Null), Demand::NoneBefore(at)))
            }
            _ => None,
        }
    }
}

/// Whether a listing of the writes `since` a position meets all these demands.
pub async fn accounts_for(
    (listing, since): (&Sorted<Slot, Content>, Position),
    mut demands: Cursor<Slot, Demand>,
) -> Result<bool> {
    let mut listing = listing.read()?;
    while let Some(slot) = demands.peek().cloned() {
        let listed = if listing.has(&slot).await? { listing.next_latest().await? } else { None };
        while let Some((_, demand)) = demands.next_if(|it| *it == slot).await? {
            let is_met = match (demand, &listed) {
                (Demand::Listed, _) => listed.is_some(),
                (Demand::NoneBefore(at), Some((_, Some((null, _))))) => {
                    null.position <= since || null.position >= at
                }
                (Demand::NoneBefore(_), _) => true,
            };
            if !is_met {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

fn has_versions(snapshot: &Snapshot, bucket: &str) -> bool {
    snapshot.buckets.get(bucket).is_some_and(|it| it.versioning != Versioning::Off)
}

/// The cluster's credentials, of which none is for a later bucket that has the name of one in the snapshot.
/// `earlier` has the buckets from before the snapshot. One that still has its date has not passed on, and
/// only for the others is the log needed, which a consumer may trim at any time.
pub async fn credentials(
    client: &Client,
    snapshot: &Snapshot,
    earlier: &BTreeSet<(String, Option<String>)>,
) -> Result<Access> {
    let access = access::read(client, false).await?;
    let lasting = client.dated_buckets().await?.into_iter().filter(|it| earlier.contains(it));
    let lasting = BTreeSet::from_iter(lasting.map(|(name, _)| name));
    let is_named = |bucket: &String| {
        let mut grants = (access.keys.iter().map(|it| &it.grant))
            .chain(access.tokens.iter().map(|(_, it)| &it.terms.grant));
        snapshot.buckets.contains_key(bucket)
            && !lasting.contains(bucket)
            && grants.any(|it| it.names(bucket))
    };
    if snapshot.buckets.keys().any(is_named) {
        let now = snapshot::ancestry(client).await?.point.unwrap_or_default();
        let since = (snapshot.point.position + 1, now.position);
        let mut has_passed_on = false;
        let note = async |line: LogLine| {
            has_passed_on |= line.op == LogOp::DeleteBucket && line.bucket.iter().any(is_named);
            Ok(())
        };
        ensure!(lines::read(client, since, note).await? && !has_passed_on, Again::Afresh);
    }
    Ok(access)
}
