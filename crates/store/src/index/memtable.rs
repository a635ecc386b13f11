//! The writes since a checkpoint, in memory.
//!
//! Each write makes a new version, and a key keeps every value that it has had. So a view needs
//! only a version number.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;

use bytes::Bytes;
use parking_lot::RwLock;
use shardwright_core::index::Change;

use super::filter::{self, KeyHash};
use super::{Entries, Entry};

/// How many keys a scan visits before it lets the writer in.
const SCAN_STEP_KEYS: usize = 32;

/// Enough for the keys of a usual checkpoint. With more, lookups are only slower.
const FILTER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Memtable(RwLock<Inner>);

struct Inner {
    version: u64,
    keys: BTreeMap<Bytes, History>,
    /// Most lookups miss, and a walk down the map costs a trip to memory at every comparison.
    filter: Vec<u8>,
}

impl Default for Inner {
    fn default() -> Inner {
        Inner { version: 0, keys: BTreeMap::new(), filter: vec![0; FILTER_BYTES] }
    }
}

/// A key's values, with the versions that wrote them. Most keys have one.
struct History {
    latest: (u64, Option<Bytes>),
    earlier: Vec<(u64, Option<Bytes>)>,
}

impl History {
    fn at(&self, version: u64) -> Option<Option<Bytes>> {
        if self.latest.0 <= version {
            return Some(self.latest.1.clone());
        }
        let visible = self.earlier.partition_point(|(written, _)| *written <= version);
        self.earlier[..visible].last().map(|(_, value)| value.clone())
    }
}

impl Memtable {
    /// The number of writes so far.
    pub fn version(&self) -> u64 {
        self.0.read().version
    }

    pub fn write(&self, changes: Vec<Change>) {
        // Spare capacity would be kept until the flush, and cost an allocation to keep track of.
        let exact = |bytes: Vec<u8>| Bytes::from(bytes.into_boxed_slice());
        let inner = &mut *self.0.write();
        inner.version += 1;
        for (key, value) in changes {
            let latest = (inner.version, value.map(exact));
            match inner.keys.entry(exact(key)) {
                btree_map::Entry::Vacant(slot) => {
                    filter::add(&mut inner.filter, KeyHash::of(slot.key()));
                    slot.insert(History { latest, earlier: Vec::new() });
                }
                btree_map::Entry::Occupied(slot) => {
                    let history = slot.into_mut();
                    history.earlier.push(std::mem::replace(&mut history.latest, latest));
                }
            }
        }
    }

    /// The key's value or tombstone at `version`, if it had been written by then.
    pub fn get(&self, key: &[u8], hash: KeyHash, version: u64) -> Option<Option<Bytes>> {
        let inner = self.0.read();
        filter::may_hold(&inner.filter, hash).then(|| inner.keys.get(key)?.at(version))?
    }

    /// The entries at `version`, starting at `from`.
    pub fn scan(&self, from: &[u8], version: u64) -> Entries<'_> {
        let mut start = Bound::Included(Bytes::copy_from_slice(from));
        let steps = std::iter::from_fn(move || {
            let inner = self.0.read();
            let mut entries: Vec<Entry> = Vec::with_capacity(SCAN_STEP_KEYS);
            let mut last = None;
            let rest = inner.keys.range((start.clone(), Bound::Unbounded));
            for (key, history) in rest.take(SCAN_STEP_KEYS) {
                entries.extend(history.at(version).map(|value| (key.clone(), value)));
                last = Some(key);
            }
            start = Bound::Excluded(last?.clone());
            Some(entries)
        });
        Box::new(steps.flatten().map(Ok))
    }
}
