//! The entries of the share index, by pack and layer.
//!
//! All the entries of a pack are together, either in a hash table for the newest packs or in a sorted map.

use std::ops::Bound;

use shardwright_core::dense::DenseMap;
use shardwright_core::model::ids::{BatchId, PackId};
use shardwright_core::nursery::Nursery;
use shardwright_erasure::Level;

use super::segment::{LayerEntry, SegmentId};

/// A pack id and a layer. The id's fields are repeated here so that the layer fits in their
/// padding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    batch: BatchId,
    number: u32,
    layer: Level,
}

/// The fields of a [`LayerEntry`] that are not in its key.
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

fn split(&LayerEntry { pack, layer, top, len, offset, segment }: &LayerEntry) -> (Key, Slot) {
    (key(pack, layer), Slot { segment, offset, len, top })
}

fn join((Key { batch, number, layer }, slot): (Key, Slot)) -> LayerEntry {
    let Slot { segment, offset, len, top } = slot;
    LayerEntry { pack: PackId { batch, number }, layer, top, len, offset, segment }
}

/// A young pack's entries, lowest first.
type Layers = Vec<(Level, Slot)>;

#[derive(Default)]
pub struct Slots {
    young: Nursery<PackId, Layers>,
    old: DenseMap<Key, Slot>,
}

impl Slots {
    pub fn from_sorted(entries: &[LayerEntry]) -> Slots {
        Slots { old: DenseMap::from_sorted(entries.iter().map(split)), ..Slots::default() }
    }

    /// A pack's last entry that begins at or below a layer.
    pub fn last_up_to(&self, pack: PackId, layer: Level) -> Option<LayerEntry> {
        match self.young.get(pack) {
            Some(layers) => keyed(pack, layers).map(join).rfind(|entry| entry.layer <= layer),
            None => self.old.last_up_to(key(pack, layer)).map(join).filter(|it| it.pack == pack),
        }
    }

    /// A pack's entries, lowest first.
    pub fn of(&self, pack: PackId) -> impl Iterator<Item = LayerEntry> {
        let young = self.young.get(pack).into_iter().flat_map(move |layers| keyed(pack, layers));
        young.chain(self.old.range(key(pack, 0)..=key(pack, Level::MAX))).map(join)
    }

    /// All entries from a pack and layer on, in order.
    pub fn onwards(&mut self, start: Bound<(PackId, Level)>) -> impl Iterator<Item = LayerEntry> {
        self.young.drain().for_each(|pack| age(&mut self.old, pack));
        self.old.range((start.map(|(pack, layer)| key(pack, layer)), Bound::Unbounded)).map(join)
    }

    /// Adds an entry, in place of any that begins at the same layer.
    pub fn insert(&mut self, entry: LayerEntry) {
        let (key, slot) = split(&entry);
        if let Some(layers) = self.young.get_mut(entry.pack) {
            match layers.binary_search_by_key(&entry.layer, |&(layer, _)| layer) {
                Ok(at) => layers[at].1 = slot,
                Err(at) => layers.insert(at, (entry.layer, slot)),
            }
        } else if self.last_up_to(entry.pack, Level::MAX).is_some() {
            self.old.insert(key, slot);
        } else {
            // A share usually comes with two layers for stragglers.
            let mut layers = Vec::with_capacity(3);
            layers.push((entry.layer, slot));
            if let Some(oldest) = self.young.admit(entry.pack, layers) {
                age(&mut self.old, oldest);
            }
        }
    }

    pub fn remove(&mut self, pack: PackId, layer: Level) {
        let Some(layers) = self.young.get_mut(pack) else {
            self.old.remove(key(pack, layer));
            return;
        };
        layers.retain(|&(other, _)| other != layer);
        if layers.is_empty() {
            self.young.remove(pack);
        }
    }
}

fn keyed(pack: PackId, layers: &Layers) -> impl DoubleEndedIterator<Item = (Key, Slot)> {
    layers.iter().map(move |&(layer, slot)| (key(pack, layer), slot))
}

fn age(old: &mut DenseMap<Key, Slot>, (pack, layers): (PackId, Layers)) {
    keyed(pack, &layers).for_each(|(key, slot)| _ = old.insert(key, slot));
}
