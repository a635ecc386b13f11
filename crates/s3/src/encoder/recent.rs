//! A note on each of the keys that were written last.

use std::collections::HashMap;

/// At least so many are remembered.
pub const REMEMBERED_KEYS: usize = 1 << 16;

/// The notes, by a hash of a credential and a key.
pub struct Recent<T> {
    newer: HashMap<u64, T>,
    older: HashMap<u64, T>,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Recent { newer: HashMap::new(), older: HashMap::new() }
    }
}

impl<T> Recent<T> {
    pub fn get(&self, name: u64) -> Option<&T> {
        self.newer.get(&name).or_else(|| self.older.get(&name))
    }

    /// Returns the notes that are forgotten to make room.
    pub fn insert(&mut self, name: u64, note: T) -> Option<HashMap<u64, T>> {
        let forgotten = (self.newer.len() >= REMEMBERED_KEYS)
            .then(|| std::mem::replace(&mut self.older, std::mem::take(&mut self.newer)));
        self.newer.insert(name, note);
        forgotten
    }
}
