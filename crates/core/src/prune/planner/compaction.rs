//! The planner's copy of the pack table also serves compaction and merging, through these lookups.

use shardwright_erasure::Level;

use super::{LocalShares, PrunePlanner};
use crate::maintenance::candidates::{Candidates, Partition, Rank};
use crate::maintenance::compaction::SparsePack;
use crate::model::ids::{PackId, Serial};
use crate::model::rows::Pack;

impl<S: LocalShares> PrunePlanner<S> {
    /// The packs that may have to be rewritten.
    pub fn candidates(&self) -> &Candidates {
        &self.candidates
    }

    /// Whether a pack is in the table.
    pub fn is_live(&self, id: PackId) -> bool {
        self.packs.get(id).is_some()
    }

    /// A pack's row, if it is in the table.
    pub fn pack(&self, id: PackId) -> Option<Pack> {
        self.packs.get(id)
    }

    /// The live packs from a serial on, oldest first.
    pub fn packs_from(&self, first: Serial) -> impl Iterator<Item = (PackId, Pack)> {
        self.ids.range(first..).map(|(_, id)| (id, self.packs.get(id).expect("it is live")))
    }

    /// The first `limit` packs from a serial on that repair has found to be gone.
    pub fn gone_from(&self, first: Serial, limit: usize) -> Vec<(PackId, Pack)> {
        self.short.gone_from(first, limit).into_iter().map(|serial| self.row(serial)).collect()
    }

    /// The sparse packs of some partitions, emptiest first, starting at the rank `from`.
    pub fn emptiest(
        &self,
        partitions: &[Partition],
        from: Rank,
    ) -> impl Iterator<Item = SparsePack> {
        self.candidates.emptiest(partitions, from).map(|serial| {
            let (id, pack) = self.row(serial);
            SparsePack { id, pack, floor: self.floor(&pack) }
        })
    }

    /// The packs of some partitions that are due to be merged, oldest first, with their floors.
    pub fn aged(
        &self,
        partitions: &[Partition],
        now_s: u32,
        age_s: u32,
    ) -> impl Iterator<Item = (PackId, Pack, Level)> {
        let rows = self.candidates.aged(partitions, now_s, age_s).map(|serial| self.row(serial));
        rows.map(|(id, pack)| (id, pack, self.floor(&pack)))
    }

    /// Restarts a pack's wait to be merged, as if it had been written now.
    pub fn postpone_merging(&mut self, serial: Serial, now_s: u32) {
        if let Some(pack) = self.ids.get(serial).and_then(|id| self.packs.get(id)) {
            self.candidates.postpone(&pack, now_s);
        }
    }
}
