//! Making a head while a restore into the cluster is unfinished.
//!
//! A cluster that is getting a whole head has nothing else worth keeping. One that is getting only some buckets
//! serves all the others, so their backups go on. Its heads name the buckets that are half filled, and the head
//! that has the rest, which no prune takes before them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use shardwright_api::{BucketOrigin, Position, Snapshot};
use tracing::warn;

use super::Runner;
use crate::format::{Manifest, Slot, Unfinished};
use crate::restore::{head_of_part, restored_runs};
use crate::snapshot::Content;
use crate::sorter::Sorted;

impl Runner {
    /// The unfinished restore, as far as the cluster's `last` head has seen it. It fails for one of a whole head.
    pub(super) async fn unfinished(
        &mut self,
        snapshot: &Snapshot,
        last: Option<&Manifest>,
    ) -> Result<Option<Unfinished>> {
        let Some(mark) = snapshot.restoring else { return Ok(None) };
        if let Some(known) = last.and_then(|it| it.unfinished.clone()).filter(|it| it.mark == mark)
        {
            return Ok(Some(known));
        }
        let head = head_of_part(&mut self.catalog, mark).await?;
        let head = head.context("a restore into the cluster is unfinished")?;
        Ok(Some(Unfinished { mark, head, buckets: BTreeSet::new() }))
    }

    /// Adds the buckets that it has made, or in which it has written any of these values.
    pub(super) async fn note_filled(
        &self,
        Unfinished { head, buckets, .. }: &mut Unfinished,
        (snapshot, origins): (&Snapshot, &BTreeMap<String, BucketOrigin>),
        listing: &Sorted<Slot, Content>,
    ) -> Result<()> {
        let runs = restored_runs(&self.source).await?;
        let is_restored = |at: Position| {
            let run = runs.get(runs.partition_point(|it| it.positions.end <= at));
            at >= snapshot.skipped.end && run.is_some_and(|it| it.positions.contains(&at))
        };
        let made =
            origins.iter().filter(|(_, it)| it.is_half_configured || is_restored(it.created_at));
        buckets.extend(made.map(|it| it.0.clone()));
        let mut listing = listing.read()?;
        while let Some((_, content)) = listing.next().await? {
            let written = content.filter(|it| is_restored(it.0.position));
            buckets.extend(written.and_then(|it| Some(it.0.key?.bucket)));
        }
        warn!(
            "a restore of some buckets from head {} is unfinished. The new head has them as they are: {buckets:?}",
            head.number
        );
        Ok(())
    }
}
