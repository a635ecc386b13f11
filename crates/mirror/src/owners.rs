//! Keeping a bucket out of the copy of an earlier bucket of its name.
//!
//! A name may pass to another owner, and the earlier one's readers may still have access to the copy. So a
//! copy has a *reach*: it is of the bucket that had the name at that position. Nothing is copied from a
//! bucket that was created beyond it, until the copy has been deleted, as its bucket was.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Client, Error, Position};
use tracing::warn;

use crate::copier::Copier;
use crate::schedule::{Key, Schedule};
use crate::state::{Known, Progress};
use crate::stores::Doubt;
use crate::{Mirror, listing};

const DELETES_AT_ONCE: usize = 32;

/// There is none until the bucket's copy has been begun. The feed goes past a new bucket of that name only
/// when it has a new copy, or else holds the schedule.
pub fn reach(known: &Known, schedule: &Schedule<Progress>, bucket: &str) -> Option<Position> {
    let progress = if schedule.is_held() { schedule.done() } else { schedule.latest() };
    known.begun_at.get(bucket).map(|&at| at.max(progress.complete.unwrap_or(0)))
}

/// Fails if a value that has been read, and was written at `position`, is of a later bucket than its copy.
pub async fn check_value(
    source: &Client,
    bucket: &str,
    position: Option<Position>,
    reach: Option<Position>,
) -> Result<()> {
    if reach.is_some() && position > reach {
        let is_same = match source.bucket_created_at(bucket).await? {
            // It is gone, or the server is of an earlier release.
            None => source.has_bucket(bucket).await?,
            created_at => created_at <= reach,
        };
        ensure!(is_same, "its copy is still that of an earlier bucket of this name");
    }
    Ok(())
}

/// Fails with a [`Doubt`] if any copy is that of an earlier bucket.
pub async fn check_all(mirror: &Mirror, source: &Client, known: &Known) -> Result<()> {
    for bucket in known.begun_at.keys() {
        let reach = reach(known, &mirror.schedule.lock(), bucket);
        if source.bucket_created_at(bucket).await? > reach {
            return Err(Doubt(format!("{bucket} is another bucket than before")).into());
        }
    }
    Ok(())
}

/// Empties the copy `name` of a bucket that has been deleted, and returns whether it is gone. It deletes
/// that only from a cluster, which then ends its readers' access, and lets it be made again.
pub async fn retire(mirror: &Mirror, copier: &Copier, bucket: &str, name: &str) -> Result<bool> {
    let (store, client) = (&copier.destination, &copier.destination.client);
    let is_own = mirror.state.known.lock().buckets.get(bucket).is_some_and(|it| !it.keeps_extra);
    let retire = async {
        if !store.ask(|| client.has_bucket(name)).await? {
            return Ok(true);
        }
        let mut next = is_own.then_some(None);
        while let Some(page) = next {
            let listed = store.ask(|| listing::walk(client, name, page.clone())).await?;
            let delete = async |key| {
                copier.delete(&Key { bucket: bucket.into(), key }, name, store.is_cluster).await
            };
            let deletes = stream::iter(listed.objects).map(|it| delete(it.key));
            let count = async |copied| {
                mirror.totals.lock().count(&copied);
                Ok(())
            };
            deletes.buffer_unordered(DELETES_AT_ONCE).try_for_each(count).await?;
            next = listed.next.map(Some);
        }
        if store.is_cluster {
            store.ask(|| client.delete_bucket(name)).await?;
            warn!("{bucket} is a new bucket, so its copy {name} is made anew, with no settings");
        }
        anyhow::Ok(store.is_cluster)
    };
    let is_gone = match retire.await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => {
            warn!("cannot delete the copy {name}: {error:#}");
            false
        }
        is_gone => is_gone.with_context(|| format!("deleting the copy {name}"))?,
    };
    mirror.shared.witness.get().inspect(|witness| witness.forget(name));
    if !is_gone {
        warn!(
            "{bucket} is a new bucket, and is not copied, since the earlier one's readers may have access \
             to {name}. Delete that in the destination; or end their access, and run once with --start-over"
        );
    }
    Ok(is_gone)
}
