//! The writes since a checkpoint, in memory.
//!
//! Each write makes a new version, and a key keeps every value that it has had. So a view needs
//! only a version number.
//!
//! Every voter applies every write, so this is laid out for few cache misses: the bytes lie end to
//! end, and a hash table finds a key. Keys are divided among *shards* by their hash, so that each lane
//! can fill its own. They are sorted only when a scan needs it, and then only the *family* that it
//! reaches: the keys with one first byte.
//!
//! A bit that flipped here would make this voter differ from the others for good. So each key and value
//! is checked against its hash when it is read, and all are before a flush is committed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use hashbrown::HashTable;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use shardwright_core::lanes::Lanes;
use shardwright_core::model::row_map::{self, HashedRow};

use super::{Entries, Entry};
use crate::{Result, StoreError};

/// A scan releases its locks after this many keys, so that it does not hold up the writer.
const SCAN_STEP_KEYS: usize = 32;
/// What a row counts for, in deciding whether a write is shared among lanes.
const ROW_WEIGHT_BYTES: usize = 64;
const SHARDS: usize = 16;

/// An index into [`Writes::values`] or [`Writes::keys`].
type Number = u32;

/// The locks are taken in the order of the fields, and of the shards.
#[derive(Default)]
pub struct Memtable {
    order: Mutex<Order>,
    shards: [RwLock<Writes>; SHARDS],
    /// The last write that has reached all its shards.
    version: AtomicU64,
}

#[derive(Default)]
struct Order {
    /// How many of each shard's keys are in the families.
    known: [usize; SHARDS],
    families: BTreeMap<u8, Family>,
}

#[derive(Default)]
struct Family {
    sorted: Vec<Place>,
    unsorted: Vec<Place>,
}

/// Where a key is.
#[derive(Clone, Copy)]
struct Place {
    /// See [`start_of`].
    start: u64,
    shard: u8,
    key: Number,
}

/// One shard. It has its cache lines to itself.
#[derive(Default)]
#[repr(align(64))]
struct Writes {
    bytes: Vec<u8>,
    /// The distinct keys, in the order in which they were first written.
    keys: Vec<Key>,
    values: Vec<Value>,
    by_hash: HashTable<Number>,
}

struct Key {
    bytes: Range<usize>,
    hash: u64,
    family: u8,
    start: u64,
    latest: Number,
}

struct Value {
    version: u64,
    /// `None` is a tombstone.
    bytes: Option<Range<usize>>,
    hash: u64,
    /// The key's value before this one.
    earlier: Option<Number>,
}

/// All the shards, locked for reading.
pub struct Shards<'a>([RwLockReadGuard<'a, Writes>; SHARDS]);

fn shard_of(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

/// A key's family, and its next eight bytes, which decide many comparisons.
fn start_of(key: &[u8]) -> (u8, u64) {
    let mut start = [0; 9];
    start.iter_mut().zip(key).for_each(|(to, from)| *to = *from);
    let [family, next @ ..] = start;
    (family, u64::from_be_bytes(next))
}

impl Memtable {
    /// The number of writes so far.
    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    /// The size of its keys and values.
    pub fn bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.read().bytes.len() as u64).sum()
    }

    pub fn write(&self, changes: &[HashedRow], lanes: &Lanes) {
        let version = self.version() + 1;
        let fill = |shard: usize| {
            let mut writes = None;
            for change in changes.iter().filter(|change| shard_of(change.hash) == shard) {
                writes.get_or_insert_with(|| self.shards[shard].write()).put(change, version);
            }
        };
        if lanes.share(changes.len() * ROW_WEIGHT_BYTES) {
            lanes.map(0..SHARDS, fill);
        } else {
            (0..SHARDS).for_each(fill);
        }
        self.version.store(version, Ordering::Release);
    }

    /// The key's value or tombstone at `version`, if it had been written by then.
    pub fn get(&self, key: &[u8], hash: u64, version: u64) -> Result<Option<Option<Bytes>>> {
        let writes = self.shards[shard_of(hash)].read();
        writes.by_hash.iter_hash(hash).try_for_each(|&key| writes.check(key, version))?;
        let found = writes.find(key, hash).and_then(|key| writes.value(key, version));
        Ok(found.map(|value| value.map(Bytes::copy_from_slice)))
    }

    pub fn read(&self) -> Shards<'_> {
        Shards(self.shards.each_ref().map(RwLock::read))
    }

    /// The entries at `version`, starting at `from`. They may go on beyond `to`.
    pub fn scan(&self, from: &Bytes, to: &[u8], version: u64) -> Entries<'_> {
        let wanted = start_of(from).0..=start_of(to).0;
        let (mut families, from) = (self.families(), from.clone());
        families.retain(|family| wanted.contains(family));
        let scan = move |family| self.scan_family(family, from.to_vec(), version);
        Box::new(families.into_iter().flat_map(scan))
    }

    /// Puts the new keys into their families, and lists those.
    fn families(&self) -> Vec<u8> {
        let Order { known, families } = &mut *self.order.lock();
        for ((writes, known), shard) in self.shards.iter().zip(known).zip(0..) {
            let keys = &writes.read().keys;
            for (&Key { family, start, .. }, key) in keys[*known..].iter().zip(*known as Number..) {
                families.entry(family).or_default().unsorted.push(Place { start, shard, key });
            }
            *known = keys.len();
        }
        families.keys().copied().collect()
    }

    fn scan_family(
        &self,
        family: u8,
        mut from: Vec<u8>,
        version: u64,
    ) -> impl Iterator<Item = Result<Entry>> {
        let steps = std::iter::from_fn(move || {
            let (mut order, shards) = (self.order.lock(), self.read());
            let sorted = order.families.get_mut(&family)?.sort(&shards);
            let start = start_of(&from);
            let is_before = |place: &Place| {
                let by_start = (family, place.start).cmp(&start);
                by_start.then_with(|| shards.key(place).cmp(&from)).is_lt()
            };
            let rest = &sorted[sorted.partition_point(is_before)..];
            let step = &rest[..rest.len().min(SCAN_STEP_KEYS)];
            from = [shards.key(step.last()?), &[0]].concat();
            let check =
                |place: &Place| shards.0[usize::from(place.shard)].check(place.key, version);
            let damage = step.iter().try_for_each(check).err().map(Err);
            Some(damage.into_iter().chain(shards.entries(step, version).into_iter().map(Ok)))
        });
        steps.flatten()
    }
}

impl Family {
    /// Merges the new keys into the sorted ones, from the back, so that each moves only once.
    fn sort(&mut self, shards: &Shards) -> &[Place] {
        let compare = |a: &Place, b: &Place| {
            a.start.cmp(&b.start).then_with(|| shards.key(a).cmp(shards.key(b)))
        };
        let (sorted, mut new) = (&mut self.sorted, std::mem::take(&mut self.unsorted));
        let mut unmoved = sorted.len();
        new.sort_unstable_by(compare);
        sorted.extend(&new);
        for (lower, place) in new.iter().enumerate().rev() {
            let at = sorted[..unmoved].partition_point(|old| compare(old, place).is_lt());
            sorted.copy_within(at..unmoved, at + lower + 1);
            sorted[at + lower] = *place;
            unmoved = at;
        }
        sorted
    }
}

impl Shards<'_> {
    /// The number of distinct keys.
    pub fn len(&self) -> usize {
        self.0.iter().map(|writes| writes.keys.len()).sum()
    }

    /// Each key with its last value, in no order.
    pub fn latest(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.0.iter().flat_map(|writes| {
            let entry = |key| (writes.key(key), writes.value(key, u64::MAX).flatten());
            (0..writes.keys.len() as Number).map(entry)
        })
    }

    /// Fails if any of those has changed since it was written.
    pub fn check_latest(&self) -> Result<()> {
        self.0.iter().try_for_each(|writes| {
            (0..writes.keys.len() as Number).try_for_each(|key| writes.check(key, u64::MAX))
        })
    }

    fn key(&self, place: &Place) -> &[u8] {
        self.0[usize::from(place.shard)].key(place.key)
    }

    /// Copies of these keys' entries, which share one allocation.
    fn entries(&self, places: &[Place], version: u64) -> Vec<Entry> {
        let value = |place: &Place| self.0[usize::from(place.shard)].value(place.key, version);
        let entry = |place| Some((self.key(place), value(place)?));
        let entries: Vec<_> = places.iter().filter_map(entry).collect();
        let parts = entries.iter().flat_map(|&(key, value)| [key, value.unwrap_or_default()]);
        let mut copy = Bytes::from(parts.collect::<Vec<_>>().concat());
        let mut next = |part: &[u8]| copy.split_to(part.len());
        entries.into_iter().map(|(key, value)| (next(key), value.map(&mut next))).collect()
    }
}

impl Writes {
    fn put(&mut self, &HashedRow { hash, key, value }: &HashedRow, version: u64) {
        let latest = Number::try_from(self.values.len()).expect("the Raft log is bounded");
        let earlier = match self.find(key, hash) {
            Some(known) => Some(std::mem::replace(&mut self.keys[known as usize].latest, latest)),
            None => {
                let number = self.keys.len() as Number;
                let (bytes, (family, start)) = (self.keep(key), start_of(key));
                self.keys.push(Key { bytes, hash, family, start, latest });
                let rehash = |&number: &Number| self.keys[number as usize].hash;
                self.by_hash.insert_unique(hash, number, rehash);
                None
            }
        };
        let bytes = value.map(|value| self.keep(value));
        let hash = row_map::hash(value.unwrap_or_default());
        self.values.push(Value { version, bytes, hash, earlier });
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    fn find(&self, key: &[u8], hash: u64) -> Option<Number> {
        self.by_hash.find(hash, |&number| self.key(number) == key).copied()
    }

    fn key(&self, key: Number) -> &[u8] {
        &self.bytes[self.keys[key as usize].bytes.clone()]
    }

    fn value(&self, key: Number, version: u64) -> Option<Option<&[u8]>> {
        self.value_at(key, version).map(|value| self.bytes_of(value))
    }

    fn bytes_of(&self, value: &Value) -> Option<&[u8]> {
        value.bytes.clone().map(|range| &self.bytes[range])
    }

    fn check(&self, key: Number, version: u64) -> Result<()> {
        let is_sound = |it: &Value| row_map::hash(self.bytes_of(it).unwrap_or_default()) == it.hash;
        match row_map::hash(self.key(key)) == self.keys[key as usize].hash
            && self.value_at(key, version).is_none_or(is_sound)
        {
            true => Ok(()),
            false => Err(StoreError::Damaged("a row has changed in this server's memory".into())),
        }
    }

    fn value_at(&self, key: Number, version: u64) -> Option<&Value> {
        let mut value = &self.values[self.keys[key as usize].latest as usize];
        while value.version > version {
            value = &self.values[value.earlier? as usize];
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_bit_that_flips_in_a_key_or_a_value_is_caught_by_every_reader() {
        let row = HashedRow { hash: row_map::hash(b"key"), key: b"key", value: Some(b"value") };
        for flipped in (0..8).map(Some).chain([None]) {
            let memtable = Memtable::default();
            memtable.write(&[row], &Lanes::ONE);
            if let Some(at) = flipped {
                memtable.shards[shard_of(row.hash)].write().bytes[at] ^= 2;
            }
            assert_eq!(memtable.get(row.key, row.hash, 1).is_err(), flipped.is_some());
            assert_eq!(memtable.read().check_latest().is_err(), flipped.is_some());
            let first = memtable.scan(&Bytes::new(), b"z", 1).next().unwrap();
            assert_eq!(first.is_err(), flipped.is_some());
        }
    }

    #[test]
    fn keys_that_collide_in_the_filters_do_not_collide_in_the_memtable() {
        // After these bytes of XXH3's published secret, the next eight are multiplied by zero.
        let start = [0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe];
        let key = |number: u64| [&start[..], &number.to_be_bytes(), &[0; 16]].concat();
        assert_eq!(xxh3_64(&key(1)), xxh3_64(&key(2)));

        let mut writes = Writes::default();
        for key in (0..1000).map(key) {
            writes.put(&HashedRow { hash: row_map::hash(&key), key: &key, value: None }, 1);
        }
        let rivals = writes.keys.iter().map(|key| writes.by_hash.iter_hash(key.hash).count());
        assert!(rivals.max() < Some(50));
    }
}
