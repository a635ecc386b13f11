//! Hash tables for the newest packs, in front of the [sorted maps](crate::dense) that hold the rest.
//!
//! A pack is looked up dozens of times in its first seconds, and a live stream's then dies. So it enters
//! a sorted map only when many others have come after it, or when somebody needs the packs in order.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::dense::DenseMap;

/// About ten seconds of the packs of a busy set.
const PLACES: usize = 14_000;

/// The newest entries of a map.
pub struct Nursery<K, V> {
    /// Nothing may depend on the order of this.
    entries: FxHashMap<K, V>,
    /// The keys in the order of their admission. Some have been removed since.
    admitted: VecDeque<K>,
    places: usize,
}

impl<K, V> Default for Nursery<K, V> {
    /// Builds for tests have only a few places, so that their packs grow old.
    fn default() -> Self {
        let places = if cfg!(debug_assertions) { 8 } else { PLACES };
        Nursery { entries: FxHashMap::default(), admitted: VecDeque::new(), places }
    }
}

impl<K: Hash + Eq + Copy, V> Nursery<K, V> {
    /// The value of a key.
    pub fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key)
    }

    /// The value of a key, to change it.
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.entries.get_mut(&key)
    }

    /// Removes a key, and returns the value that it had.
    pub fn remove(&mut self, key: K) -> Option<V> {
        self.entries.remove(&key)
    }

    /// Adds a new key. Returns the entry that has thereby become old, which the caller must keep.
    #[must_use]
    pub fn admit(&mut self, key: K, value: V) -> Option<(K, V)> {
        let is_full = self.admitted.len() == self.places;
        let oldest = self.admitted.pop_front_if(|_| is_full);
        let old = oldest.and_then(|oldest| self.entries.remove_entry(&oldest));
        assert!(self.entries.insert(key, value).is_none(), "only a new key is admitted");
        self.admitted.push_back(key);
        old
    }

    /// Removes all entries, oldest first.
    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> {
        std::iter::from_fn(|| self.admitted.pop_front())
            .filter_map(|key| self.entries.remove_entry(&key))
    }
}

/// A [`DenseMap`] with a [`Nursery`]. No key is in both.
pub struct AgingMap<K, V> {
    young: Nursery<K, V>,
    old: DenseMap<K, V>,
}

impl<K, V> Default for AgingMap<K, V> {
    fn default() -> Self {
        AgingMap { young: Nursery::default(), old: DenseMap::default() }
    }
}

impl<K: Hash + Ord + Copy, V: Copy> AgingMap<K, V> {
    /// The value of a key.
    pub fn get(&self, key: K) -> Option<V> {
        let young = self.young.get(key).inspect(|_| crate::dense::visits::count());
        young.copied().or_else(|| self.old.get(key))
    }

    /// Sets the value of a key, and returns the one that it had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(young) = self.young.get_mut(key) {
            return Some(std::mem::replace(young, value));
        }
        let is_old = self.old.get(key).is_some();
        let (key, value) = if is_old { (key, value) } else { self.young.admit(key, value)? };
        self.old.insert(key, value)
    }

    /// Removes a key, and returns the value that it had.
    pub fn remove(&mut self, key: K) -> Option<V> {
        self.young.remove(key).or_else(|| self.old.remove(key))
    }

    /// Makes all entries old, so that they can be read in order.
    pub fn sorted(&mut self) -> &DenseMap<K, V> {
        self.young.drain().for_each(|(key, value)| _ = self.old.insert(key, value));
        &self.old
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn an_aging_map_behaves_as_a_btree_map_does_and_keeps_few_keys_young() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut map, mut model) = (AgingMap::default(), BTreeMap::new());
        map.young.places = 20;
        for turn in 0..50_000 {
            let key = rng.random_range(0..60);
            match rng.random_range(0..200) {
                0 => assert!(map.sorted().range(..).eq(model.clone())),
                1..80 => assert_eq!(map.insert(key, turn), model.insert(key, turn)),
                80..140 => assert_eq!(map.remove(key), model.remove(&key)),
                _ => assert_eq!(map.get(key), model.get(&key).copied()),
            }
            assert!(map.young.entries.len() <= 20);
        }
    }
}
