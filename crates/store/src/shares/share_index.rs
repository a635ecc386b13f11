//! The in-memory index that says where on disk each layer of each share is.
//!
//! A layer is *held* if it is in this index. A pack's entries always form a prefix of its layers,
//! without gaps or overlaps, and each of them is durable. Every change here is also recorded in the
//! [`SpaceAccounting`].

use std::ops::Bound;

use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::PackId;
use shardwright_erasure::Level;

use super::hints::HintTable;
use super::history::Stamps;
use super::quarantine::Quarantine;
use super::segment::{LayerEntry, ReadFailure};
use super::slots::Slots;
use super::space::SpaceAccounting;

pub struct ShareIndex {
    slots: Slots,
    pub quarantine: Quarantine,
    pub space: SpaceAccounting,
    pub hints: HintTable,
    pub stamps: Stamps,
}

impl ShareIndex {
    pub fn new(space: SpaceAccounting) -> ShareIndex {
        ShareIndex {
            slots: Slots::default(),
            quarantine: Quarantine::default(),
            space,
            hints: HintTable::default(),
            stamps: Stamps::default(),
        }
    }

    /// Fills an empty index with sorted entries. They must form a prefix of each pack's layers, and
    /// be accounted as held already. Doing that in bulk is much faster than adding them one by one.
    pub fn fill(&mut self, entries: Vec<LayerEntry>) {
        self.slots = Slots::from_sorted(&entries);
    }

    pub fn level(&self, pack: PackId) -> Option<Level> {
        self.slots.last_up_to(pack, Level::MAX).map(|entry| entry.top)
    }

    /// The entry that contains a layer, if the layer is held.
    pub fn find(&self, pack: PackId, layer: Level) -> Option<LayerEntry> {
        self.slots.last_up_to(pack, layer).filter(|entry| layer <= entry.top)
    }

    /// The current version of this entry, unless it has been pruned or copied elsewhere.
    pub fn current(&self, entry: &LayerEntry) -> Option<LayerEntry> {
        let now =
            self.slots.last_up_to(entry.pack, entry.layer).filter(|it| it.layer == entry.layer)?;
        ((now.segment, now.offset) == (entry.segment, entry.offset)).then_some(now)
    }

    pub fn entries_after(&mut self, last: Option<LayerEntry>) -> impl Iterator<Item = LayerEntry> {
        self.slots.onwards(last.map_or(Bound::Unbounded, |at| Bound::Excluded((at.pack, at.layer))))
    }

    /// A pack's entries, lowest first.
    pub fn entries_of(&self, pack: PackId) -> impl Iterator<Item = LayerEntry> {
        self.slots.of(pack)
    }

    pub fn packs_from(&mut self, first: PackId) -> impl Iterator<Item = PackId> {
        let entries = self.slots.onwards(Bound::Included((first, 0)));
        entries.filter(|entry| entry.layer == 0).map(|entry| entry.pack)
    }

    /// Adds an entry that has just been written or verified, unless the layers below it were pruned
    /// meanwhile.
    pub fn add(&mut self, entry: LayerEntry) {
        if self.level(entry.pack) == entry.layer.checked_sub(1) {
            self.insert(entry);
            self.quarantine.release_replaced(&mut self.space, &[entry]);
        }
    }

    /// Points the index at a durable copy of `original`, unless that was pruned during the copy.
    pub fn relocate(&mut self, original: &LayerEntry, copy: LayerEntry) {
        if let Some(now) = self.current(original) {
            self.space.release(&now);
            self.insert(LayerEntry { top: now.top, ..copy });
        }
    }

    /// Forgets a pack's layers above `level`, whether they are held or quarantined.
    pub fn prune_to(&mut self, pack: PackId, level: Option<Level>) {
        self.quarantine.release_above(&mut self.space, pack, level);
        self.remove_above(pack, level, |index, entry| index.space.note_deleted(&entry));
    }

    /// Removes a pack's layers above `level` from the index, and passes each entry to `dispose`.
    fn remove_above(
        &mut self,
        pack: PackId,
        level: Option<Level>,
        dispose: fn(&mut ShareIndex, LayerEntry),
    ) {
        while let Some(last) = self.slots.last_up_to(pack, Level::MAX) {
            if let Some(level) = level.filter(|&level| level >= last.layer) {
                self.slots.insert(LayerEntry { top: last.top.min(level), ..last });
                return;
            }
            self.slots.remove(pack, last.layer);
            self.space.release(&last);
            dispose(self, last);
        }
    }

    /// Quarantines an entry that failed a read, and the layers above it. Returns false, and does
    /// nothing, if the entry had been pruned or moved already, since its file may then have been
    /// removed on purpose.
    pub fn set_aside(&mut self, entry: &LayerEntry, failure: ReadFailure) -> bool {
        if self.current(entry).is_none() {
            return false;
        }
        self.remove_above(entry.pack, entry.layer.checked_sub(1), |index, entry| {
            if !Flaw::FreeUnreadable.is_planted() {
                index.quarantine.insert(&mut index.space, entry);
            }
        });
        self.quarantine.note_damaged(entry.pack);
        self.quarantine.suspect(&mut self.space, entry.segment, failure);
        true
    }

    /// Whether an entry is quarantined, has a layer that is not held, and all those below it are.
    pub fn could_take_back(&self, entry: &LayerEntry) -> bool {
        let held = self.level(entry.pack);
        let fits = |now: LayerEntry| now.layer.checked_sub(1) <= held && held < Some(now.top);
        self.quarantine.current(entry).is_some_and(fits)
    }

    /// Whether an entry is quarantined, and could be released if the held layers proved intact.
    pub fn could_release(&self, entry: &LayerEntry) -> bool {
        let held: Vec<_> = self.entries_of(entry.pack).collect();
        self.quarantine.current(entry).is_some_and(|now| self.quarantine.is_replaced(&now, &held))
    }

    /// Releases the quarantined copies of entries that have just been verified, if all are still held.
    pub fn release_copies(&mut self, verified: &[LayerEntry]) {
        if verified.iter().all(|entry| self.current(entry) == Some(*entry)) {
            self.quarantine.release_replaced(&mut self.space, verified);
        }
    }

    /// Returns a quarantined entry to the index, after the caller has verified and synced it.
    /// Returns false if it is no longer quarantined, or a layer below it is missing.
    pub fn take_back(&mut self, entry: &LayerEntry) -> bool {
        let Some(now) = self.quarantine.current(entry).filter(|now| self.could_take_back(now))
        else {
            return false;
        };
        // Any layers held from this one up are equal to the entry's, or empty, so dropping them
        // loses nothing.
        self.remove_above(now.pack, now.layer.checked_sub(1), |_, _| {});
        self.add(now);
        true
    }

    fn insert(&mut self, entry: LayerEntry) {
        self.slots.insert(entry);
        self.space.hold(entry.segment, &[entry]);
    }
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::{BatchId, SessionId};

    use super::super::ShareOptions;
    use super::super::segment::Listing;
    use super::*;

    const PACK: PackId =
        PackId { batch: BatchId { session: SessionId(1), sequence: 1 }, number: 0 };

    /// Layers from `layer` to `top`, made durable in a segment of their own.
    fn written(index: &mut ShareIndex, layer: Level, top: Level) -> LayerEntry {
        let segment = index.space.next_id();
        let entry = LayerEntry { pack: PACK, layer, top, len: 10, offset: 0, segment };
        index.space.open(segment, 0);
        index.space.grow(segment, 100, &Listing { entries: vec![entry], ..Listing::default() });
        entry
    }

    #[test]
    fn what_is_forgotten_while_the_disk_works_stays_forgotten() {
        let index = &mut ShareIndex::new(SpaceAccounting::new(ShareOptions::tiny(), 0));
        let [original, copy, second_copy] = [(); 3].map(|()| written(index, 0, 2));
        let upper = written(index, 3, 3);
        index.add(original);
        index.prune_to(PACK, Some(1));
        index.relocate(&original, copy);
        index.add(upper);
        assert_eq!(index.find(PACK, 0), Some(LayerEntry { top: 1, ..copy }));
        assert_eq!(index.level(PACK), Some(1));

        index.prune_to(PACK, None);
        index.relocate(&copy, second_copy);
        assert_eq!((index.level(PACK), index.space.usage().held_bytes), (None, 0));
    }
}
