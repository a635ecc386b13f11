//! Some rows in memory, found by the hashes of their keys.
//!
//! Every voter handles every row of every write. So the bytes lie end to end in one buffer, and a key is
//! hashed once on its way into the index.

#![allow(clippy::disallowed_types, reason = "nothing depends on the order of the hash table")]

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

/// The hash of a row's key, in this process.
///
/// Clients choose the keys, so it has a secret. With a known one, a client could make all its keys
/// collide, and every voter would compare each with all the others.
pub fn hash(key: &[u8]) -> u64 {
    static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(|| {
        let [a, b, c, d] = [0, 1, 2, 3].map(|part| RandomState::new().hash_one(part));
        ahash::RandomState::with_seeds(a, b, c, d)
    });
    HASHER.hash_one(key)
}

/// A key and what it holds.
#[derive(Clone, Copy)]
pub struct HashedRow<'a> {
    /// The [`hash`] of the key.
    pub hash: u64,
    /// The key.
    pub key: &'a [u8],
    /// Its value, or `None` if it has none.
    pub value: Option<&'a [u8]>,
}

/// Keys, each with a value or with the knowledge that it has none.
#[derive(Default)]
pub(crate) struct RowMap {
    bytes: Vec<u8>,
    /// All that has been inserted, in order.
    spans: Vec<Span>,
    latest: HashTable<u32>,
}

/// Where a key lies in the buffer. Its value follows it.
struct Span {
    hash: u64,
    start: usize,
    key_len: u32,
    value_len: u32,
    has_value: bool,
    is_latest: bool,
}

impl Span {
    fn row<'a>(&self, bytes: &'a [u8]) -> HashedRow<'a> {
        let (key, rest) = bytes[self.start..].split_at(self.key_len as usize);
        let value = self.has_value.then(|| &rest[..self.value_len as usize]);
        HashedRow { hash: self.hash, key, value }
    }
}

impl RowMap {
    /// One with room for about this many rows of the usual size.
    pub(crate) fn with_capacity(rows: usize) -> RowMap {
        RowMap {
            bytes: Vec::with_capacity(rows * 192),
            spans: Vec::with_capacity(rows),
            latest: HashTable::with_capacity(rows),
        }
    }

    pub(crate) fn get(&self, hash: u64, key: &[u8]) -> Option<Option<&[u8]>> {
        let row = |&at: &u32| self.spans[at as usize].row(&self.bytes);
        self.latest.find(hash, |at| row(at).key == key).map(|at| row(at).value)
    }

    pub(crate) fn insert(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.insert_with(
            key,
            value.map(|value| |bytes: &mut Vec<u8>| bytes.extend_from_slice(value)),
        );
    }

    /// `append` adds the value to the bytes that it is given.
    pub(crate) fn insert_with(&mut self, key: &[u8], append: Option<impl FnOnce(&mut Vec<u8>)>) {
        let (start, has_value) = (self.bytes.len(), append.is_some());
        self.bytes.extend_from_slice(key);
        if let Some(append) = append {
            append(&mut self.bytes);
        }
        let narrow = |len| u32::try_from(len).expect("a row is far smaller than 4 GiB");
        let (key_len, value_len) =
            (narrow(key.len()), narrow(self.bytes.len() - start - key.len()));
        self.add(
            key,
            Span { hash: hash(key), start, key_len, value_len, has_value, is_latest: true },
        );
    }

    fn add(&mut self, key: &[u8], span: Span) {
        let RowMap { bytes, spans, latest } = self;
        let number = u32::try_from(spans.len()).expect("a round is bounded");
        let is_same = |&at: &u32| spans[at as usize].row(bytes).key == key;
        match latest.entry(span.hash, is_same, |&at| spans[at as usize].hash) {
            Entry::Occupied(mut known) => {
                spans[std::mem::replace(known.get_mut(), number) as usize].is_latest = false;
            }
            Entry::Vacant(unknown) => _ = unknown.insert(number),
        }
        spans.push(span);
    }

    /// The size of all that has been inserted.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// How many insertions there have been.
    pub(crate) fn insertions(&self) -> usize {
        self.spans.len()
    }

    /// The keys that have been inserted since there were this many insertions, each once.
    pub(crate) fn since(&self, insertions: usize) -> impl Iterator<Item = HashedRow<'_>> {
        let latest = self.spans[insertions..].iter().filter(|span| span.is_latest);
        latest.map(|span| span.row(&self.bytes))
    }

    /// Empties it. It keeps its memory, unless that is far more than it has just needed.
    pub(crate) fn clear(&mut self) {
        if self.bytes.capacity() > (8 * self.bytes.len()).max(128 << 10) {
            *self = RowMap::default();
        }
        self.bytes.clear();
        self.spans.clear();
        self.latest.clear();
    }
}
