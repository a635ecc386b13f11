//! How much of a head is restored: all, or only some buckets.
//!
//! A restore of some buckets sees a head and a cluster that have no others, and no appends. The cluster knows it
//! under a point of its own, so that no later run or restore takes the cluster to have had the whole head.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use shardwright_api::{Digest, Point, Snapshot};

use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest, Slot};
use crate::store::{json, sound};

/// The buckets that were named. None stands for everything.
pub struct Scope(pub BTreeSet<String>);

impl Scope {
    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_bucket(&self, bucket: &str) -> bool {
        self.is_all() || self.0.contains(bucket)
    }

    pub fn has(&self, slot: &Slot) -> bool {
        slot.key().map_or(self.is_all(), |key| self.has_bucket(&key.bucket))
    }

    /// The point under which the cluster knows a restore of a head.
    pub fn mark(&self, head: Point) -> Point {
        if self.is_all() {
            head
        } else {
            Point { digest: Digest::of(&json(&(head, &self.0))), ..head }
        }
    }

    pub fn of_head(&self, mut head: Arc<Manifest>) -> Result<Arc<Manifest>> {
        if let Some(bucket) = self.0.iter().find(|it| !head.buckets.contains_key(*it)) {
            bail!("nothing was changed, since the head has no bucket {}", bucket.escape_debug());
        }
        let Manifest { point, buckets, lacking, .. } = Arc::make_mut(&mut head);
        *point = self.mark(*point);
        buckets.retain(|bucket, _| self.has_bucket(bucket));
        lacking.retain(|version| self.has(&Slot::of(version)));
        Ok(head)
    }

    /// The head of the cluster's `unfinished` restore, if that is of just these buckets, and all later heads were
    /// made meanwhile. The command that has taken it for the last must take it again.
    pub async fn resumed(
        &self,
        catalog: &mut Catalog,
        unfinished: Option<Point>,
    ) -> Result<Option<HeadName>> {
        let Some(mark) = unfinished.filter(|_| !self.is_all()) else { return Ok(None) };
        let mut is_passed = false;
        for name in Vec::from_iter(catalog.heads().rev()) {
            let Ok(head) = sound(catalog.outline(name).await)? else { break };
            if head.unfinished.as_ref().is_none_or(|it| it.mark != mark) {
                return Ok((is_passed && self.mark(head.point) == mark).then_some(name));
            }
            is_passed = true;
        }
        Ok(None)
    }

    /// Finishing a part must not finish a restore of more, which keeps the cluster from making backups.
    pub fn check_beside(&self, unfinished: Option<Point>, mark: Point) -> Result<()> {
        ensure!(
            self.is_all() || unfinished.is_none_or(|it| it == mark),
            "nothing was changed, since another restore is unfinished: run that again, or one without --only"
        );
        Ok(())
    }

    pub fn of_snapshot(&self, snapshot: &Snapshot, mark: Point) -> Result<Snapshot> {
        self.check_beside(snapshot.restoring, mark)?;
        let mut snapshot = snapshot.clone();
        snapshot.buckets.retain(|bucket, _| self.has_bucket(bucket));
        Ok(snapshot)
    }
}
