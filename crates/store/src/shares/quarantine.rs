//! Layers and segments that cannot be trusted, but must not be destroyed. No I/O.
//!
//! A failed read may be temporary, and the same fault may strike every server at once. So a layer
//! that cannot be read, or that fails its checksum, is *quarantined*. It is no longer
//! held, so the server stops reporting it and has it repaired. But it pins its segment until it can
//! be read again, a replacement is durable, or the layer is no longer wanted.
//!
//! A segment that could not be listed completely is pinned too, since it may contain other layers.
//! If it is damaged, the pin lasts until the server lacks nothing. If it is unreadable, the pin
//! lasts until it has been read, because it may have intact shares of packs that have yet to
//! commit.
//!
//! A second copy of a held layer waits here too, until the held one has been read from the device.
//! If the two are in *twins*, which are files of one name in two directories, somebody has copied
//! one of them, and both stay. If the held one is in a *stranger*, which is a file that this store may
//! not have written, it is first copied out of there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use shardwright_core::model::ids::PackId;
use shardwright_env::Stamp;
use shardwright_erasure::Level;

use super::names::Name;
use super::segment::{LayerEntry, ReadFailure, SegmentId};
use super::space::SpaceAccounting;

/// Sorts a pack's lower layers first, and the newest of several copies first.
type Key = (PackId, Level, Reverse<(SegmentId, u32)>);

fn key(entry: &LayerEntry) -> Key {
    (entry.pack, entry.layer, Reverse((entry.segment, entry.offset)))
}

/// A segment that could not be listed completely.
pub struct Incomplete {
    pub failure: ReadFailure,
    /// The pack, layer and offset of each entry found so far. An offset alone would not tell them
    /// apart, since an empty entry has the same offset as the next.
    pub found: BTreeSet<(PackId, Level, u32)>,
    /// The file was put there by somebody, and ends in the middle of a batch. The rest of it may yet
    /// be copied, so it stays even if the server lacks nothing.
    pub is_arriving: bool,
}

#[derive(Default)]
pub struct Quarantine {
    entries: BTreeMap<Key, LayerEntry>,
    incomplete: BTreeMap<SegmentId, Incomplete>,
    /// The segments that have given I/O errors. Each counts for as long as it is pinned.
    failing: BTreeSet<SegmentId>,
    /// The segments that have failed a read, and have no `.suspect` marker on the disk yet.
    unmarked: BTreeSet<SegmentId>,
    /// The packs that have lost layers since the holder last asked.
    damaged: BTreeSet<PackId>,
    /// The packs of which a layer has failed a read since the holder last asked.
    failed: BTreeSet<PackId>,
    /// The entries that are here only because their file has changed, and have failed no read.
    unchecked: BTreeSet<Key>,
    /// Each twin, with the number and the tag that it shares with the others.
    twins: BTreeMap<SegmentId, (u64, u64)>,
    strangers: BTreeSet<SegmentId>,
    /// The segments of which the account's size does not say what was read, as they were then.
    stamps: BTreeMap<SegmentId, Stamp>,
    /// The disk is being emptied, so [`Incomplete::is_arriving`] counts for nothing.
    pub expects_no_files: bool,
}

/// Quarantined layers.
impl Quarantine {
    pub fn insert(&mut self, space: &mut SpaceAccounting, entry: LayerEntry) {
        if self.entries.insert(key(&entry), entry).is_none() {
            space.pin(entry.segment);
        }
    }

    /// The current version of this entry, if it is still quarantined.
    pub fn current(&self, entry: &LayerEntry) -> Option<LayerEntry> {
        self.entries.get(&key(entry)).copied()
    }

    pub fn entries_after(&self, last: Option<LayerEntry>) -> impl Iterator<Item = LayerEntry> {
        let start = last.map_or(Unbounded, |last| Excluded(key(&last)));
        self.entries.range((start, Unbounded)).map(|(_, &entry)| entry)
    }

    pub fn entries_of(&self, pack: PackId) -> impl Iterator<Item = LayerEntry> {
        self.entries_from(pack).take_while(move |it| it.pack == pack)
    }

    pub fn entries_from(&self, pack: PackId) -> impl Iterator<Item = LayerEntry> {
        let first = (pack, 0, Reverse((SegmentId(u32::MAX), u32::MAX)));
        self.entries.range(first..).map(|(_, &entry)| entry)
    }

    /// Releases the quarantined copies of `good`, which are consecutive entries of one pack that
    /// have just been written or verified.
    pub fn release_replaced(&mut self, space: &mut SpaceAccounting, good: &[LayerEntry]) {
        let copies = good.first().into_iter().flat_map(|first| self.entries_of(first.pack));
        let replaced: Vec<_> = copies.filter(|copy| self.is_replaced(copy, good)).collect();
        for copy in replaced {
            // Whoever put a file here may take it away again.
            let mut others =
                good.iter().map(|entry| entry.segment).filter(|&id| id != copy.segment);
            match others.find(|id| self.strangers.contains(id)) {
                Some(stranger) => space.evacuate(stranger),
                None => self.release(space, &copy),
            }
        }
    }

    /// Whether these consecutive entries have all the layers of `copy`, and not in its twin.
    pub fn is_replaced(&self, copy: &LayerEntry, good: &[LayerEntry]) -> bool {
        let name = |entry: &LayerEntry| self.twins.get(&entry.segment);
        let is_twin = |entry: &LayerEntry| {
            entry.segment != copy.segment && name(copy).is_some() && name(entry) == name(copy)
        };
        good.first().is_some_and(|first| first.layer <= copy.layer)
            && good.last().is_some_and(|last| copy.top <= last.top)
            && !good.iter().any(is_twin)
    }

    /// Releases a pack's quarantined layers above `level`, which are no longer wanted.
    pub fn release_above(
        &mut self,
        space: &mut SpaceAccounting,
        pack: PackId,
        level: Option<Level>,
    ) {
        for entry in self.entries_of(pack).collect::<Vec<_>>() {
            match level.filter(|&level| level >= entry.layer) {
                Some(level) => {
                    self.insert(space, LayerEntry { top: entry.top.min(level), ..entry })
                }
                None => self.release(space, &entry),
            }
        }
    }

    fn release(&mut self, space: &mut SpaceAccounting, entry: &LayerEntry) {
        self.entries.remove(&key(entry));
        self.unchecked.remove(&key(entry));
        space.unpin(entry.segment);
    }

    pub fn note_damaged(&mut self, pack: PackId) {
        self.damaged.insert(pack);
    }

    pub fn note_failed(&mut self, pack: PackId) {
        self.failed.insert(pack);
    }

    pub fn note_unchecked(&mut self, entry: &LayerEntry) {
        if self.current(entry).is_some() {
            self.unchecked.insert(key(entry));
        }
    }

    /// Notes that a quarantined entry has failed its check, which is news if it is the first.
    pub fn note_failed_check(&mut self, entry: &LayerEntry) {
        if self.unchecked.remove(&key(entry)) {
            self.note_failed(entry.pack);
        }
    }

    pub fn take_failed_count(&mut self) -> u64 {
        std::mem::take(&mut self.failed).len() as u64
    }

    pub fn take_damaged(&mut self) -> Vec<PackId> {
        std::mem::take(&mut self.damaged).into_iter().collect()
    }
}

/// Suspect and incompletely listed segments.
impl Quarantine {
    /// Notes that a read of a segment has failed, and has its intact layers copied out.
    pub fn suspect(&mut self, space: &mut SpaceAccounting, id: SegmentId, failure: ReadFailure) {
        space.evacuate(id);
        if space.mark_suspect(id) {
            self.unmarked.insert(id);
        }
        if failure == ReadFailure::Unreadable {
            self.failing.insert(id);
        }
    }

    pub fn next_unmarked(&mut self) -> Option<SegmentId> {
        self.unmarked.pop_first()
    }

    /// The segments that have given I/O errors, and are still pinned by layers that await repair.
    pub fn failing(&mut self, space: &SpaceAccounting) -> &BTreeSet<SegmentId> {
        self.failing.retain(|&id| space.is_pinned(id));
        &self.failing
    }

    /// Pins a segment of which nothing has been read yet.
    pub fn begin_listing(&mut self, space: &mut SpaceAccounting, id: SegmentId) {
        let failure = ReadFailure::Unreadable;
        let unread = Incomplete { failure, found: BTreeSet::new(), is_arriving: false };
        if self.incomplete.insert(id, unread).is_none() {
            space.pin(id);
        }
    }

    /// Notes that a segment's listing is complete, or that the rest of it is not needed.
    pub fn end_listing(&mut self, space: &mut SpaceAccounting, id: SegmentId) {
        if self.incomplete.remove(&id).is_some() {
            space.unpin(id);
        }
    }

    pub fn incomplete(&self, id: SegmentId) -> Option<&Incomplete> {
        self.incomplete.get(&id)
    }

    pub fn incomplete_mut(&mut self, id: SegmentId) -> Option<&mut Incomplete> {
        self.incomplete.get_mut(&id)
    }

    pub fn incomplete_after(&self, last: SegmentId) -> Option<SegmentId> {
        self.incomplete.range((Excluded(last), Unbounded)).map(|(&id, _)| id).next()
    }

    /// The segments whose listings are incomplete because they are damaged.
    pub fn damaged_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.incomplete
            .iter()
            .filter(|(_, it)| it.failure == ReadFailure::Damaged)
            .filter(|(_, it)| self.expects_no_files || !it.is_arriving)
            .map(|(&id, _)| id)
    }

    pub fn note_twin(&mut self, id: SegmentId, name: Name) {
        self.twins.insert(id, (name.number, name.tag));
    }

    pub fn note_stranger(&mut self, id: SegmentId) {
        self.strangers.insert(id);
    }

    pub fn is_twin(&self, id: SegmentId) -> bool {
        self.twins.contains_key(&id)
    }

    pub fn stamp(&self, id: SegmentId) -> Option<Stamp> {
        self.stamps.get(&id).copied()
    }

    pub fn set_stamp(&mut self, id: SegmentId, stamp: Option<Stamp>) {
        match stamp {
            Some(stamp) => self.stamps.insert(id, stamp),
            None => self.stamps.remove(&id),
        };
    }

    /// Forgets a segment that is being removed. Returns whether its account gave its true size.
    pub fn forget_segment(&mut self, id: SegmentId) -> bool {
        self.twins.remove(&id);
        self.strangers.remove(&id);
        self.stamps.remove(&id).is_none()
    }
}
