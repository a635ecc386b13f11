//! The writes since a checkpoint, in memory.
//!
//! Each write makes a new version, and a key keeps every value that it has had. So a view needs
//! only a version number.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;

use bytes::Bytes;
use parking_lot::RwLock;
use shardwright_core::index::Change;

use super::{Entries, Entry};

/// How many keys a scan visits before it lets the writer in.
const SCAN_STEP_KEYS: usize = 32;

#[derive(Default)]
pub struct Memtable(RwLock<Inner>);

#[derive(Default)]
struct Inner {
    version: u64,
    keys: BTreeMap<Bytes, History>,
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
    pub fn get(&self, key: &[u8], version: u64) -> Option<Option<Bytes>> {
        self.0.read().keys.get(key)?.at(version)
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
