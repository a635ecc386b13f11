//! A sorted map for the tables that have an entry for every pack, which dominate a server's memory.
//!
//! Packs arrive in ascending runs, which leave a `BTreeMap`'s nodes half empty. This map keeps its
//! entries in sorted vectors of up to 64, each with at most 8 unused slots.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

const CHUNK_ENTRIES: usize = 64;
/// The most unused slots that a chunk keeps.
const SPARE_ENTRIES: usize = 8;

/// A sorted map that wastes little memory.
pub struct DenseMap<K, V> {
    /// The chunks, by their first keys. An empty chunk is removed.
    chunks: BTreeMap<K, Vec<(K, V)>>,
}

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        DenseMap { chunks: BTreeMap::new() }
    }
}

impl<K: Ord + Copy, V: Copy> DenseMap<K, V> {
    /// Builds a map from entries whose keys ascend, without a temporary copy of them.
    pub fn from_sorted(mut entries: impl Iterator<Item = (K, V)>) -> Self {
        let chunks = std::iter::from_fn(|| {
            let chunk: Vec<_> = entries.by_ref().take(CHUNK_ENTRIES).collect();
            Some((chunk.first()?.0, chunk))
        });
        DenseMap { chunks: chunks.collect() }
    }

    /// Whether it has no entries.
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// The value of a key.
    pub fn get(&self, key: K) -> Option<V> {
        self.last_up_to(key).filter(|&(found, _)| found == key).map(|(_, value)| value)
    }

    /// The last entry whose key is not above this one.
    pub fn last_up_to(&self, key: K) -> Option<(K, V)> {
        visits::count();
        let (_, chunk) = self.chunks.range(..=key).next_back()?;
        // A scan misses the cache less than a binary search does, and new keys are at the end.
        chunk.iter().rfind(|&&(other, _)| other <= key).copied()
    }

    /// The entries in a range of keys, in order.
    pub fn range(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = (K, V)> {
        let (start, end) = (range.start_bound().cloned(), range.end_bound().cloned());
        let first = match start {
            Bound::Included(key) | Bound::Excluded(key) => self.chunks.range(..=key).next_back(),
            Bound::Unbounded => None,
        };
        let from = first.map_or(Bound::Unbounded, |(&first, _)| Bound::Included(first));
        let entries = self.chunks.range((from, Bound::Unbounded)).flat_map(|(_, chunk)| chunk);
        entries
            .copied()
            .inspect(|_| visits::count())
            .skip_while(move |(key, _)| !(start, Bound::Unbounded).contains(key))
            .take_while(move |(key, _)| (Bound::Unbounded, end).contains(key))
    }

    /// Sets the value of a key, and returns the one that it had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let Some((_, chunk)) = self.chunks.range_mut(..=key).next_back() else {
            let mut chunk = self.chunks.pop_first().map_or(Vec::new(), |(_, chunk)| chunk);
            if chunk.len() == CHUNK_ENTRIES {
                self.chunks.insert(chunk[0].0, std::mem::take(&mut chunk));
            }
            insert_at(&mut chunk, 0, (key, value));
            self.chunks.insert(key, chunk);
            return None;
        };
        match chunk.binary_search_by_key(&key, |&(key, _)| key) {
            Ok(at) => return Some(std::mem::replace(&mut chunk[at].1, value)),
            Err(at) => insert_at(chunk, at, (key, value)),
        }
        if chunk.len() > CHUNK_ENTRIES {
            let rest = chunk.split_off(CHUNK_ENTRIES / 2);
            chunk.shrink_to_fit();
            self.chunks.insert(rest[0].0, rest);
        }
        None
    }

    /// Removes a key, and returns the value that it had.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let (_, chunk) = self.chunks.range_mut(..=key).next_back()?;
        let at = chunk.binary_search_by_key(&key, |&(key, _)| key).ok()?;
        let (_, value) = chunk.remove(at);
        if chunk.capacity() > chunk.len() + SPARE_ENTRIES {
            chunk.shrink_to_fit();
        }
        if at == 0
            && let Some(chunk) = self.chunks.remove(&key)
            && let Some(&(first, _)) = chunk.first()
        {
            self.chunks.insert(first, chunk);
        }
        Some(value)
    }
}

/// Tests count the entries that are looked at, to show that some work does not grow with a map.
pub(crate) mod visits {
    #[cfg(test)]
    thread_local!(static VISITS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

    pub(crate) fn count() {
        #[cfg(test)]
        VISITS.set(VISITS.get() + 1);
    }

    #[cfg(test)]
    pub(crate) fn take() -> u64 {
        VISITS.take()
    }
}

fn insert_at<T>(chunk: &mut Vec<T>, at: usize, entry: T) {
    if chunk.len() == chunk.capacity() {
        chunk.reserve_exact(SPARE_ENTRIES);
    }
    chunk.insert(at, entry);
}

/// The keys must be distinct.
impl<K: Ord + Copy, V: Copy> FromIterator<(K, V)> for DenseMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut entries: Vec<_> = entries.into_iter().collect();
        entries.sort_unstable_by_key(|&(key, _)| key);
        DenseMap::from_sorted(entries.into_iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_btree_map_does() {
        let mut state = 1u64;
        let mut below = |limit: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % limit
        };
        let mut model: BTreeMap<u64, u64> = (300..500).map(|key| (key, key)).collect();
        let mut map: DenseMap<_, _> = model.clone().into_iter().rev().collect();
        for turn in 0..50_000 {
            // The map alternately fills and empties, every 5,000 operations.
            let key = below(600);
            let inserts = below(100) < [90, 1][turn as usize / 5000 % 2];
            match inserts {
                true => assert_eq!(map.insert(key, turn), model.insert(key, turn)),
                false => assert_eq!(map.remove(key), model.remove(&key)),
            }
            let (key, copied) = (below(600), |(&key, &value): (&u64, &u64)| (key, value));
            assert_eq!(map.get(key), model.get(&key).copied());
            assert_eq!(map.last_up_to(key), model.range(..=key).next_back().map(copied));
            let range = (Bound::Excluded(key), Bound::Included(key + below(150)));
            assert!(map.range(range).eq(model.range(range).map(copied)));
        }
    }

    #[test]
    fn ascending_runs_leave_little_room_unused() {
        let mut map = DenseMap::default();
        (0..50_000).for_each(|at| _ = map.insert((at % 5, at), ()));
        assert!(map.chunks.values().map(Vec::capacity).sum::<usize>() < 51_000);
    }
}
