//! Where each held layer lies.
//!
//! A pack's extents always form a prefix of its layers, without gaps or overlaps, and each of
//! them is durable. Every change here is also booked in the [`Ledger`].

use std::ops::Bound;

use shardwright_core::dense::DenseMap;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{BatchId, PackId};
use shardwright_erasure::Level;

use super::hints::HintTable;
use super::ledger::Ledger;
use super::quarantine::Quarantine;
use super::segment::{Doubt, Extent, SegmentId};

/// A pack and a layer, flattened so that the layer takes the place of the id's padding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    batch: BatchId,
    number: u32,
    layer: Level,
}

/// The rest of an [`Extent`].
#[derive(Clone, Copy)]
struct Slot {
    segment: SegmentId,
    offset: u32,
    len: u32,
    top: Level,
}

const _: () = assert!(size_of::<Key>() + size_of::<Slot>() == 40);

fn key(pack: PackId, layer: Level) -> Key {
    Key { batch: pack.batch, number: pack.number, layer }
}

fn split(&Extent { pack, layer, top, len, offset, segment }: &Extent) -> (Key, Slot) {
    (key(pack, layer), Slot { segment, offset, len, top })
}

fn join((Key { batch, number, layer }, slot): (Key, Slot)) -> Extent {
    let Slot { segment, offset, len, top } = slot;
    Extent { pack: PackId { batch, number }, layer, top, len, offset, segment }
}

pub struct Catalog {
    slots: DenseMap<Key, Slot>,
    pub quarantine: Quarantine,
    pub ledger: Ledger,
    pub hints: HintTable,
}

impl Catalog {
    pub fn new(ledger: Ledger) -> Catalog {
        Catalog {
            slots: DenseMap::default(),
            quarantine: Quarantine::default(),
            ledger,
            hints: HintTable::default(),
        }
    }

    /// Fills an empty catalog with sorted extents that form a prefix for each pack, and that the
    /// ledger counts as held. Doing that in bulk is much faster than adding them one by one.
    pub fn fill(&mut self, extents: Vec<Extent>) {
        self.slots = DenseMap::from_sorted(extents.iter().map(split));
    }

    pub fn level(&self, pack: PackId) -> Option<Level> {
        self.last_up_to(pack, Level::MAX).map(|extent| extent.top)
    }

    /// The extent that stands for a layer.
    pub fn find(&self, pack: PackId, layer: Level) -> Option<Extent> {
        self.last_up_to(pack, layer).filter(|extent| layer <= extent.top)
    }

    /// This extent as it is now, unless it has been forgotten or moved.
    pub fn current(&self, extent: &Extent) -> Option<Extent> {
        let key = key(extent.pack, extent.layer);
        let now = join((key, self.slots.get(key)?));
        ((now.segment, now.offset) == (extent.segment, extent.offset)).then_some(now)
    }

    pub fn extents_after(&self, last: Option<Extent>) -> impl Iterator<Item = Extent> {
        let start = last.map_or(Bound::Unbounded, |at| Bound::Excluded(key(at.pack, at.layer)));
        self.slots.range((start, Bound::Unbounded)).map(join)
    }

    pub fn packs_from(&self, first: PackId) -> impl Iterator<Item = PackId> {
        let extents = self.slots.range(key(first, 0)..).map(join);
        extents.filter(|extent| extent.layer == 0).map(|extent| extent.pack)
    }

    /// Holds a durable extent, unless the layers below it were forgotten while it was written.
    pub fn add(&mut self, extent: Extent) {
        if self.level(extent.pack) == extent.layer.checked_sub(1) {
            self.insert(extent);
            self.quarantine.release_replaced(&mut self.ledger, extent.pack, extent.top);
        }
    }

    /// Holds a durable copy in place of the original, unless that was forgotten meanwhile.
    pub fn relocate(&mut self, original: &Extent, copy: Extent) {
        if let Some(now) = self.current(original) {
            self.ledger.release(&now);
            self.insert(Extent { top: now.top, ..copy });
        }
    }

    /// Forgets a pack's layers above `level`, whether they are held or set aside.
    pub fn keep(&mut self, pack: PackId, level: Option<Level>) {
        self.quarantine.release_above(&mut self.ledger, pack, level);
        self.cut(pack, level, |catalog, extent| catalog.ledger.died(&extent));
        if let Some(held) = level.and_then(|_| self.level(pack)) {
            self.quarantine.release_replaced(&mut self.ledger, pack, held);
        }
    }

    /// Stops holding a pack's layers above `level`, and hands each of their extents to `dispose`.
    fn cut(&mut self, pack: PackId, level: Option<Level>, dispose: fn(&mut Catalog, Extent)) {
        while let Some(last) = self.last_up_to(pack, Level::MAX) {
            let key = key(pack, last.layer);
            if let Some(level) = level.filter(|&level| level >= last.layer) {
                self.slots.insert(key, split(&Extent { top: last.top.min(level), ..last }).1);
                return;
            }
            self.slots.remove(key);
            self.ledger.release(&last);
            dispose(self, last);
        }
    }

    /// Sets aside an extent that failed a read, and the layers above it. Returns false, and does
    /// nothing, if it had been forgotten or moved already: its file may then be gone for a good reason.
    pub fn set_aside(&mut self, extent: &Extent, doubt: Doubt) -> bool {
        if self.current(extent).is_none() {
            return false;
        }
        self.cut(extent.pack, extent.layer.checked_sub(1), |catalog, extent| {
            if !Flaw::FreeUnreadable.is_planted() {
                catalog.quarantine.insert(&mut catalog.ledger, extent);
            }
        });
        self.quarantine.note_damaged(extent.pack);
        self.quarantine.suspect(&mut self.ledger, extent.segment, doubt);
        true
    }

    /// Whether an extent is set aside, and has no gap below it.
    pub fn could_take_back(&self, extent: &Extent) -> bool {
        self.quarantine.current(extent).is_some()
            && extent.layer.checked_sub(1) <= self.level(extent.pack)
    }

    /// Holds an extent that was set aside and has proved sound and durable, if it still can.
    pub fn take_back(&mut self, extent: &Extent) -> bool {
        let Some(now) = self.quarantine.current(extent).filter(|now| self.could_take_back(now))
        else {
            return false;
        };
        assert!(Some(now.top) > self.level(now.pack), "an extent that adds nothing is released");
        // Whatever is held from this layer on is an equal copy of it, or empty.
        self.cut(now.pack, now.layer.checked_sub(1), |_, _| {});
        self.add(now);
        true
    }

    fn last_up_to(&self, pack: PackId, layer: Level) -> Option<Extent> {
        let last = self.slots.last_up_to(key(pack, layer));
        last.map(join).filter(|extent| extent.pack == pack)
    }

    fn insert(&mut self, extent: Extent) {
        let (key, slot) = split(&extent);
        self.slots.insert(key, slot);
        self.ledger.hold(extent.segment, &[extent]);
    }
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::SessionId;

    use super::super::ShareOptions;
    use super::super::segment::Listing;
    use super::*;

    const PACK: PackId =
        PackId { batch: BatchId { session: SessionId(1), sequence: 1 }, number: 0 };

    /// Layers from `layer` to `top`, made durable in a segment of their own.
    fn written(catalog: &mut Catalog, layer: Level, top: Level) -> Extent {
        let segment = catalog.ledger.next_id();
        let extent = Extent { pack: PACK, layer, top, len: 10, offset: 0, segment };
        catalog.ledger.open(segment, 0);
        catalog.ledger.grow(segment, 100, &Listing { progress: 0, extents: vec![extent] });
        extent
    }

    #[test]
    fn what_is_forgotten_while_the_disk_works_stays_forgotten() {
        let catalog = &mut Catalog::new(Ledger::new(ShareOptions::tiny(), 0));
        let [original, copy, second_copy] = [(); 3].map(|()| written(catalog, 0, 2));
        let upper = written(catalog, 3, 3);
        catalog.add(original);
        catalog.keep(PACK, Some(1));
        catalog.relocate(&original, copy);
        catalog.add(upper);
        assert_eq!(catalog.find(PACK, 0), Some(Extent { top: 1, ..copy }));
        assert_eq!(catalog.level(PACK), Some(1));

        catalog.keep(PACK, None);
        catalog.relocate(&copy, second_copy);
        assert_eq!((catalog.level(PACK), catalog.ledger.usage().held_bytes), (None, 0));
    }
}
