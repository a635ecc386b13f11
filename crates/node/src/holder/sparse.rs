//! What the compactor needs to know of the packs, and what it reports in return.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_core::compaction::Sparse;
use shardwright_core::ids::PackId;
use shardwright_core::rows::Pack;
use shardwright_host::Moment;

use super::Holder;
use crate::order::Changes;

/// Some of the set's sparse packs, at one Raft index.
pub(crate) struct Census {
    pub(crate) applied: u64,
    /// Of the whole set.
    pub(crate) live_bytes: u64,
    /// Those that have lost no value lately, and so are not about to die by themselves.
    pub(crate) calm: Vec<Sparse>,
    pub(crate) changing: Vec<Sparse>,
}

#[derive(Default)]
pub(super) struct Compaction {
    /// When each pack that has lost a value lately did so.
    shrunk: BTreeMap<PackId, Moment>,
    pub(super) progress: Progress,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The Raft index of the last census, and the dead bytes that it found worth compacting.
    pub(super) census_at: u64,
    pub(super) due_bytes: u64,
    pub(super) compacted_bytes: u64,
}

impl Holder {
    pub(crate) fn census(&self, includes: impl Fn(&Sparse) -> bool) -> Census {
        let ledger = self.ledger.lock();
        let (applied, live_bytes) =
            (ledger.excerpt().applied, ledger.excerpt().set.size.live_bytes);
        let sparse: Vec<_> = ledger.sparse().filter(includes).collect();
        drop(ledger);

        let calm_after = Duration::from_millis(self.context.settings.compaction_calm_ms);
        let (shrunk, now) = (&mut self.compaction.lock().shrunk, self.host().now());
        shrunk.retain(|_, at| now < *at + calm_after);
        let (changing, calm) = sparse.into_iter().partition(|pack| shrunk.contains_key(&pack.id));
        Census { applied, live_bytes, calm, changing }
    }

    /// The oldest of the set's packs that pass a test.
    pub(crate) fn oldest(
        &self,
        includes: impl Fn(&Pack) -> bool,
        limit: usize,
    ) -> Vec<(PackId, Pack)> {
        self.ledger.lock().packs().filter(|(_, pack)| includes(pack)).take(limit).collect()
    }

    /// Keeps this server from calling itself settled while there is compacting to do.
    pub(crate) fn set_compaction_due(&self, applied: u64, dead_bytes: u64) {
        let progress = &mut self.compaction.lock().progress;
        (progress.census_at, progress.due_bytes) = (applied, dead_bytes);
    }

    pub(crate) fn compaction_due_bytes(&self) -> u64 {
        self.compaction.lock().progress.due_bytes
    }

    pub(crate) fn count_compacted(&self, bytes: u64) {
        self.compaction.lock().progress.compacted_bytes += bytes;
    }

    pub(super) fn note_shrunk(&self, changes: &Changes) {
        let (shrunk, now) = (&mut self.compaction.lock().shrunk, self.host().now());
        for &(id, pack) in changes {
            match pack {
                Some(pack) if pack.dead_bytes() > 0 => shrunk.insert(id, now),
                _ => shrunk.remove(&id),
            };
        }
    }
}
