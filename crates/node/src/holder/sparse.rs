//! What the compactor needs to know of the packs, and what it reports in return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardwright_core::maintenance::candidates::Partition;
use shardwright_core::maintenance::compaction::{Emptiest, Scan};
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::model::rows::Pack;
use shardwright_env::{Class, Moment};
use shardwright_erasure::Level;
use shardwright_runtime::rpc::message::Changes;

use super::Holder;

/// A compactor that has work but moves nothing for this long leaves its part to the other servers.
const STALLED_AFTER: Duration = Duration::from_secs(60);
/// That time passes this many times more slowly while background work queues for the server's link.
const QUEUED_DIVISOR: u32 = 16;
/// It then has no work by which to show that it is well again, so it tries anew after this long.
const RETRY_AFTER: Duration = Duration::from_secs(600);

/// The emptiest packs of some partitions, at one Raft index.
pub(crate) struct SparsePacks {
    pub(crate) changed_at: u64,
    pub(crate) emptiest: Emptiest,
    /// Those of them that have lost a value lately, and so may be about to die by themselves.
    pub(crate) changing: BTreeSet<PackId>,
}

#[derive(Default)]
pub(super) struct Compaction {
    /// When each pack last lost a value, for those that have done so recently.
    shrunk: BTreeMap<PackId, Moment>,
    pub(super) progress: Progress,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The Raft index at which the last scan began, or `None` if some server's free space was still
    /// changing.
    pub(super) scanned_at: Option<u64>,
    /// The dead bytes that the scan found worth compacting.
    pub(super) due_bytes: u64,
    pub(super) compacted_bytes: u64,
    /// Since when the compactor has had work, and has moved nothing.
    fruitless_since: Option<Moment>,
    looked_at: Moment,
}

impl Progress {
    pub(super) fn is_stalled(&self, now: Moment) -> bool {
        self.fruitless_since.is_some_and(|since| now >= since + STALLED_AFTER)
    }
}

impl Holder {
    /// The next `limit` sparse packs of a scan. There are none if the dead bytes, apart from those
    /// that the scan has skipped, are within `tolerated_bytes`.
    pub(crate) fn sparse_packs(
        &self,
        partitions: &[Partition],
        scan: Scan,
        tolerated_bytes: u64,
        limit: usize,
    ) -> SparsePacks {
        let planner = self.planner.lock();
        let changed_at = planner.set_view().changed_at;
        let dead_bytes =
            planner.candidates().dead_bytes(partitions).saturating_sub(scan.passed_bytes);
        let limit = if dead_bytes > tolerated_bytes { limit } else { 0 };
        let packs: Vec<_> = planner.emptiest(partitions, scan.from).take(limit).collect();
        drop(planner);

        let idle_after = Duration::from_millis(self.context.settings.compaction_idle_ms);
        let shrunk = &mut self.compaction.lock().shrunk;
        let now = self.env().now();
        shrunk.retain(|_, at| now < *at + idle_after);
        let changing = packs.iter().map(|pack| pack.id).filter(|id| shrunk.contains_key(id));
        SparsePacks {
            changed_at,
            changing: changing.collect(),
            emptiest: Emptiest { packs, dead_bytes },
        }
    }

    /// Up to `limit` packs that are due to be merged, with their floors; and whether younger ones will follow.
    pub(crate) fn aged(
        &self,
        partitions: &[Partition],
        (now_s, age_s): (u32, u32),
        limit: usize,
    ) -> (Vec<(PackId, Pack, Level)>, bool) {
        let planner = self.planner.lock();
        let due = planner.aged(partitions, now_s, age_s).take(limit).collect();
        (due, planner.candidates().has_younger(partitions, now_s, age_s))
    }

    pub(crate) fn postpone_merging(&self, packs: &[(PackId, Pack)], now_s: u32) {
        let mut planner = self.planner.lock();
        packs.iter().for_each(|(_, pack)| planner.postpone_merging(pack.serial, now_s));
    }

    pub(crate) fn packs_from(&self, first: Serial, limit: usize) -> Vec<(PackId, Pack)> {
        self.planner.lock().packs_from(first).take(limit).collect()
    }

    /// How many of the first `limit` packs need more shares than there are servers that answer.
    pub(crate) fn count_out_of_reach(&self, limit: usize) -> u64 {
        let answering = 1 + self.context.peers.of_serving_peers(|_| ()).len();
        let lacking = self.context.identity.shape.threshold().saturating_sub(answering);
        let planner = self.planner.lock();
        let floors = &planner.set_view().set.floors;
        let packs = planner.packs_from(Serial(0)).take(if lacking > 0 { limit } else { 0 });
        packs.filter(|(_, it)| usize::from(floors.floor(it.serial, it.level)) < lacking).count()
            as u64
    }

    pub(crate) fn gone_from(&self, first: Serial, limit: usize) -> Vec<(PackId, Pack)> {
        self.planner.lock().gone_from(first, limit)
    }

    pub(crate) fn is_live(&self, id: PackId) -> bool {
        self.planner.lock().is_live(id)
    }

    /// Keeps this server from calling itself settled while there is compacting to do.
    pub(crate) fn set_compaction_due(&self, scanned_at: Option<u64>, dead_bytes: u64) {
        let progress = &mut self.compaction.lock().progress;
        (progress.scanned_at, progress.due_bytes) = (scanned_at, dead_bytes);
    }

    pub(crate) fn compaction_due_bytes(&self) -> u64 {
        self.compaction.lock().progress.due_bytes
    }

    /// The compactor's progress. One volume may take minutes on a slow link, and to give its packs
    /// to others would only send them twice. So most of the time spent queueing is forgiven here.
    pub(super) fn compactor_progress(&self) -> Progress {
        let (peers, now) = (&self.context.peers, self.env().now());
        let is_queued =
            [&peers.outbound, &peers.inbound].iter().any(|it| it.waiting_bytes(Class::Bulk) > 0);
        let progress = &mut self.compaction.lock().progress;
        let passed = now.saturating_sub(std::mem::replace(&mut progress.looked_at, now));
        if is_queued && !progress.is_stalled(now) {
            let forgiven = passed - passed / QUEUED_DIVISOR;
            progress.fruitless_since = progress.fruitless_since.map(|at| now.min(at + forgiven));
        }
        *progress
    }

    /// The compactor begins a round that has packs.
    pub(crate) fn note_compactor_busy(&self) {
        self.compaction.lock().progress.fruitless_since.get_or_insert(self.env().now());
    }

    /// The compactor has moved some values, and `has_more` to move in this round.
    pub(crate) fn note_compactor_moved(&self, has_more: bool) {
        self.compaction.lock().progress.fruitless_since = has_more.then(|| self.env().now());
    }

    /// The compactor has found nothing to do.
    pub(crate) fn note_compactor_idle(&self) {
        let (progress, now) = (&mut self.compaction.lock().progress, self.env().now());
        let is_stalled = progress.is_stalled(now);
        progress.fruitless_since.take_if(|since| !is_stalled || now >= *since + RETRY_AFTER);
    }

    pub(crate) fn count_compacted(&self, bytes: u64) {
        self.compaction.lock().progress.compacted_bytes += bytes;
    }

    pub(super) fn note_shrunk(&self, changes: &Changes) {
        let shrunk = &mut self.compaction.lock().shrunk;
        let now = self.env().now();
        for &(id, pack) in changes {
            match pack {
                Some(pack) if pack.dead_bytes() > 0 => shrunk.insert(id, now),
                _ => shrunk.remove(&id),
            };
        }
    }
}
