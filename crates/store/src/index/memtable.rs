//! The writes since a checkpoint, in memory.
//!
//! Each write makes a new version, and a key keeps every value that it has had. So a view needs
//! only a version number.
//!
//! Every voter applies every write, so this is laid out for few cache misses: the bytes lie end to
//! end in one buffer, a hash table finds a key, and keys are sorted only when a scan needs it.

#![allow(clippy::disallowed_types, reason = "nothing depends on the order of the hash table")]

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use parking_lot::{Mutex, RwLock};
use shardwright_core::model::index::Change;

use super::{Entries, Entry};

/// A scan releases its locks after this many keys, so that it does not hold up the writer.
const SCAN_STEP_KEYS: usize = 32;

/// An index into [`Writes::values`] or [`Writes::keys`].
type Number = u32;

/// The two locks are taken in the order of the fields.
#[derive(Default)]
pub struct Memtable {
    /// The keys that there were at the last scan, in ascending order.
    sorted: Mutex<Vec<Number>>,
    writes: RwLock<Writes>,
}

#[derive(Default)]
struct Writes {
    version: u64,
    bytes: Vec<u8>,
    /// The distinct keys, in the order in which they were first written.
    keys: Vec<Key>,
    values: Vec<Value>,
    by_hash: HashTable<Number>,
    /// Clients choose the keys, so the hash has a secret. With a known one, a client could make all its
    /// keys collide, and every voter would compare each with all the others.
    hasher: RandomState,
}

struct Key {
    bytes: Range<usize>,
    hash: u64,
    latest: Number,
}

struct Value {
    version: u64,
    /// `None` is a tombstone.
    bytes: Option<Range<usize>>,
    /// The key's value before this one.
    earlier: Option<Number>,
}

impl Memtable {
    /// The number of writes so far.
    pub fn version(&self) -> u64 {
        self.writes.read().version
    }

    /// The size of its keys and values.
    pub fn bytes(&self) -> u64 {
        self.writes.read().bytes.len() as u64
    }

    pub fn write(&self, changes: Vec<Change>) {
        let mut writes = self.writes.write();
        writes.version += 1;
        changes.iter().for_each(|(key, value)| writes.put(key, value.as_deref()));
    }

    /// The key's value or tombstone at `version`, if it had been written by then.
    pub fn get(&self, key: &[u8], version: u64) -> Option<Option<Bytes>> {
        let writes = self.writes.read();
        let key = writes.find(key, writes.hasher.hash_one(key))?;
        Some(writes.value(key, version)?.map(Bytes::copy_from_slice))
    }

    /// The entries at `version`, starting at `from`.
    pub fn scan(&self, from: &[u8], version: u64) -> Entries<'_> {
        self.sort();
        let mut start = from.to_vec();
        let steps = std::iter::from_fn(move || {
            let sorted = self.sorted.lock();
            let writes = self.writes.read();
            let rest = &sorted[sorted.partition_point(|&key| writes.key(key) < &start[..])..];
            let step = &rest[..rest.len().min(SCAN_STEP_KEYS)];
            start = [writes.key(*step.last()?), &[0]].concat();
            Some(writes.entries(step, version))
        });
        Box::new(steps.flatten().map(Ok))
    }

    /// Merges the new keys into the sorted ones, from the back, so that each moves only once.
    fn sort(&self) {
        let mut sorted = self.sorted.lock();
        let writes = self.writes.read();
        let mut unmoved = sorted.len();
        let numbers = unmoved as Number..writes.keys.len() as Number;
        let mut new: Vec<_> = numbers.map(|number| (writes.key(number), number)).collect();
        new.sort_unstable();
        sorted.resize(writes.keys.len(), 0);
        for (lower, &(key, number)) in new.iter().enumerate().rev() {
            let at = sorted[..unmoved].partition_point(|&old| writes.key(old) < key);
            sorted.copy_within(at..unmoved, at + lower + 1);
            sorted[at + lower] = number;
            unmoved = at;
        }
    }
}

impl Writes {
    fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        let latest = Number::try_from(self.values.len()).expect("the Raft log is bounded");
        let hash = self.hasher.hash_one(key);
        let earlier = match self.find(key, hash) {
            Some(known) => Some(std::mem::replace(&mut self.keys[known as usize].latest, latest)),
            None => {
                let number = self.keys.len() as Number;
                let bytes = self.keep(key);
                self.keys.push(Key { bytes, hash, latest });
                let rehash = |&number: &Number| self.keys[number as usize].hash;
                self.by_hash.insert_unique(hash, number, rehash);
                None
            }
        };
        let bytes = value.map(|value| self.keep(value));
        self.values.push(Value { version: self.version, bytes, earlier });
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
        let mut value = &self.values[self.keys[key as usize].latest as usize];
        while value.version > version {
            value = &self.values[value.earlier? as usize];
        }
        Some(value.bytes.clone().map(|range| &self.bytes[range]))
    }

    /// Copies of these keys' entries, which share one allocation.
    fn entries(&self, keys: &[Number], version: u64) -> Vec<Entry> {
        let entry = |&key: &Number| Some((self.key(key), self.value(key, version)?));
        let entries: Vec<_> = keys.iter().filter_map(entry).collect();
        let parts = entries.iter().flat_map(|&(key, value)| [key, value.unwrap_or_default()]);
        let mut copy = Bytes::from(parts.collect::<Vec<_>>().concat());
        let mut next = |part: &[u8]| copy.split_to(part.len());
        entries.into_iter().map(|(key, value)| (next(key), value.map(&mut next))).collect()
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn keys_that_collide_in_the_filters_do_not_collide_in_the_memtable() {
        // After these bytes of XXH3's published secret, the next eight are multiplied by zero.
        let start = [0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe];
        let key = |number: u64| [&start[..], &number.to_be_bytes(), &[0; 16]].concat();
        assert_eq!(xxh3_64(&key(1)), xxh3_64(&key(2)));

        let memtable = Memtable::default();
        memtable.write((0..1000).map(|number| (key(number), None)).collect());
        let writes = memtable.writes.read();
        let rivals = writes.keys.iter().map(|key| writes.by_hash.iter_hash(key.hash).count());
        assert!(rivals.max() < Some(50));
    }
}
