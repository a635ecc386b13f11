//! What is neither trusted nor destroyed. No I/O.
//!
//! A failed read says nothing about the bytes, and the same fault may strike every server at once.
//! So a layer that cannot be read, or that fails its checksum, is *set aside*. It is no longer held,
//! so the server stops vouching for it and has it repaired. But it pins its segment until it has
//! been taken back, a replacement is durable, or the layer is no longer wanted.
//!
//! A segment whose listing is incomplete is pinned too, since nobody knows what else is in it. If it
//! is damaged, that lasts until the server lacks nothing. If it is unreadable, it lasts until it has
//! been read: it may have sound shares of packs that have yet to commit.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use shardwright_core::model::ids::PackId;
use shardwright_erasure::Level;

use super::ledger::Ledger;
use super::segment::{Doubt, Extent, SegmentId};

/// Lower layers come first, and of several copies the newest.
type Key = (PackId, Level, Reverse<(SegmentId, u32)>);

fn key(extent: &Extent) -> Key {
    (extent.pack, extent.layer, Reverse((extent.segment, extent.offset)))
}

/// A segment whose listing is incomplete.
pub struct Incomplete {
    pub doubt: Doubt,
    /// The extents that have been found in it so far. An offset alone would not tell them apart,
    /// since an empty extent has the offset of the next.
    pub found: BTreeSet<(PackId, Level, u32)>,
}

#[derive(Default)]
pub struct Quarantine {
    extents: BTreeMap<Key, Extent>,
    incomplete: BTreeMap<SegmentId, Incomplete>,
    /// The segments that have given I/O errors. Each counts for as long as it is pinned.
    failing: BTreeSet<SegmentId>,
    /// The segments that have failed a read, and have no marker on the disk yet.
    unmarked: BTreeSet<SegmentId>,
    /// The packs that have lost layers since the holder last asked.
    damaged: BTreeSet<PackId>,
}

/// Layers.
impl Quarantine {
    pub fn insert(&mut self, ledger: &mut Ledger, extent: Extent) {
        if self.extents.insert(key(&extent), extent).is_none() {
            ledger.pin(extent.segment);
        }
    }

    /// This extent as it is now, if it is still set aside.
    pub fn current(&self, extent: &Extent) -> Option<Extent> {
        self.extents.get(&key(extent)).copied()
    }

    pub fn extents_after(&self, last: Option<Extent>) -> impl Iterator<Item = Extent> {
        let start = last.map_or(Unbounded, |last| Excluded(key(&last)));
        self.extents.range((start, Unbounded)).map(|(_, &extent)| extent)
    }

    pub fn extents_of(&self, pack: PackId) -> impl Iterator<Item = Extent> {
        let first = (pack, 0, Reverse((SegmentId(u32::MAX), u32::MAX)));
        self.extents.range(first..).map(|(_, &extent)| extent).take_while(move |it| it.pack == pack)
    }

    /// Lets go of a pack's extents that add nothing to the `level` that is held.
    pub fn release_replaced(&mut self, ledger: &mut Ledger, pack: PackId, level: Level) {
        let replaced: Vec<_> = self.extents_of(pack).filter(|it| it.top <= level).collect();
        replaced.iter().for_each(|extent| self.release(ledger, extent));
    }

    /// Lets go of a pack's layers above `level`, which are no longer wanted.
    pub fn release_above(&mut self, ledger: &mut Ledger, pack: PackId, level: Option<Level>) {
        for extent in self.extents_of(pack).collect::<Vec<_>>() {
            match level.filter(|&level| level >= extent.layer) {
                Some(level) => self.insert(ledger, Extent { top: extent.top.min(level), ..extent }),
                None => self.release(ledger, &extent),
            }
        }
    }

    fn release(&mut self, ledger: &mut Ledger, extent: &Extent) {
        self.extents.remove(&key(extent));
        ledger.unpin(extent.segment);
    }

    pub fn note_damaged(&mut self, pack: PackId) {
        self.damaged.insert(pack);
    }

    pub fn take_damaged(&mut self) -> Vec<PackId> {
        std::mem::take(&mut self.damaged).into_iter().collect()
    }
}

/// Segments.
impl Quarantine {
    /// Notes that a read of a segment has failed. What is sound in it will be moved out.
    pub fn suspect(&mut self, ledger: &mut Ledger, id: SegmentId, doubt: Doubt) {
        ledger.doom(id);
        if ledger.mark_suspect(id) {
            self.unmarked.insert(id);
        }
        if doubt == Doubt::Unreadable {
            self.failing.insert(id);
        }
    }

    pub fn next_unmarked(&mut self) -> Option<SegmentId> {
        self.unmarked.pop_first()
    }

    /// How many segments have given I/O errors that nothing has made up for yet.
    pub fn count_failing(&mut self, ledger: &Ledger) -> usize {
        self.failing.retain(|&id| ledger.is_pinned(id));
        self.failing.len()
    }

    /// Pins a segment of which nothing has been read yet.
    pub fn begin_listing(&mut self, ledger: &mut Ledger, id: SegmentId) {
        self.incomplete.insert(id, Incomplete { doubt: Doubt::Unreadable, found: BTreeSet::new() });
        ledger.pin(id);
    }

    /// Notes that a segment's listing is complete, or that the rest of it is not needed.
    pub fn end_listing(&mut self, ledger: &mut Ledger, id: SegmentId) {
        if self.incomplete.remove(&id).is_some() {
            ledger.unpin(id);
        }
    }

    pub fn incomplete_mut(&mut self, id: SegmentId) -> Option<&mut Incomplete> {
        self.incomplete.get_mut(&id)
    }

    pub fn incomplete_after(&self, last: SegmentId) -> Option<SegmentId> {
        self.incomplete.range((Excluded(last), Unbounded)).map(|(&id, _)| id).next()
    }

    /// The segments whose listings are incomplete because they are damaged.
    pub fn damaged_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.incomplete.iter().filter(|(_, it)| it.doubt == Doubt::Damaged).map(|(&id, _)| id)
    }
}
