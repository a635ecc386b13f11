//! Where each held layer lies.
//!
//! A pack's extents always form a prefix of its layers, without gaps or overlaps, and each of
//! them is durable. Every change here is also booked in the [`Ledger`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use shardwright_code::Level;
use shardwright_core::ids::{BatchId, PackId};

use super::ledger::Ledger;
use super::segment::{Extent, SegmentId};

/// A pack and a layer, flattened so that the layer takes the place of the id's padding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    batch: BatchId,
    part: u32,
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
    Key { batch: pack.batch, part: pack.part, layer }
}

fn join((&Key { batch, part, layer }, slot): (&Key, &Slot)) -> Extent {
    let &Slot { segment, offset, len, top } = slot;
    Extent { pack: PackId { batch, part }, layer, top, len, offset, segment }
}

pub struct Catalog {
    slots: BTreeMap<Key, Slot>,
    damaged: BTreeSet<PackId>,
    pub ledger: Ledger,
}

impl Catalog {
    pub fn new(ledger: Ledger) -> Catalog {
        Catalog { slots: BTreeMap::new(), damaged: BTreeSet::new(), ledger }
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
        let now = self.slots.get_key_value(&key(extent.pack, extent.layer)).map(join)?;
        ((now.segment, now.offset) == (extent.segment, extent.offset)).then_some(now)
    }

    pub fn extents_after(&self, last: Option<Extent>) -> impl Iterator<Item = Extent> {
        let start = last.map_or(Bound::Unbounded, |at| Bound::Excluded(key(at.pack, at.layer)));
        self.slots.range((start, Bound::Unbounded)).map(join)
    }

    /// Holds a durable extent, unless the layers below it were forgotten while it was written.
    pub fn add(&mut self, extent: Extent) {
        if self.level(extent.pack) == extent.layer.checked_sub(1) {
            self.insert(extent);
        }
    }

    /// Holds a durable copy in place of the original, unless that was forgotten meanwhile.
    pub fn relocate(&mut self, original: &Extent, copy: Extent) {
        if let Some(now) = self.current(original) {
            self.ledger.release(&now);
            self.insert(Extent { top: now.top, ..copy });
        }
    }

    pub fn keep(&mut self, pack: PackId, level: Option<Level>) {
        while let Some(last) = self.last_up_to(pack, Level::MAX) {
            let key = key(pack, last.layer);
            if let Some(level) = level.filter(|&level| level >= last.layer) {
                self.slots.entry(key).and_modify(|slot| slot.top = slot.top.min(level));
                return;
            }
            self.slots.remove(&key);
            self.ledger.release(&last);
        }
    }

    /// Forgets a damaged extent and the layers above it. Returns false, and does nothing, if it
    /// had been forgotten or moved already: its file may then be gone for a good reason.
    pub fn condemn(&mut self, extent: &Extent) -> bool {
        let held = self.current(extent).is_some();
        if held {
            self.keep(extent.pack, extent.layer.checked_sub(1));
            self.damaged.insert(extent.pack);
            // Otherwise the bad copy would pass for a good one after the next restart.
            self.ledger.doom(extent.segment);
        }
        held
    }

    pub fn take_damaged(&mut self) -> Vec<PackId> {
        std::mem::take(&mut self.damaged).into_iter().collect()
    }

    fn last_up_to(&self, pack: PackId, layer: Level) -> Option<Extent> {
        let last = self.slots.range(..=key(pack, layer)).next_back();
        last.map(join).filter(|extent| extent.pack == pack)
    }

    fn insert(&mut self, extent: Extent) {
        let Extent { pack, layer, top, len, offset, segment } = extent;
        self.slots.insert(key(pack, layer), Slot { segment, offset, len, top });
        self.ledger.hold(&extent);
    }
}
