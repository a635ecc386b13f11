//! A write buffer over the index, so that a round of entries reads its own writes and reaches the
//! index at once.

#![allow(clippy::disallowed_types, reason = "nothing depends on the order of the changes")]

use std::collections::HashMap;
use std::sync::Arc;

use serde::Serialize;

use crate::model::index::{Index, Result, View};
use crate::model::rows;
use crate::model::stored::Stored;

pub(super) struct WriteBuffer {
    view: Arc<dyn View>,
    changes: HashMap<Vec<u8>, Option<Vec<u8>>>,
    mark: Option<Mark>,
}

/// The rows as they were at [`WriteBuffer::mark`], and the keys that have been written since.
type Mark = (Arc<dyn View>, Vec<Vec<u8>>);

impl WriteBuffer {
    pub(super) fn new(view: Arc<dyn View>) -> WriteBuffer {
        WriteBuffer { view, changes: HashMap::new(), mark: None }
    }

    pub(super) fn get<T: Stored>(&self, key: &[u8]) -> Result<Option<T>> {
        match self.changes.get(key) {
            Some(change) => change.as_deref().map(rows::decode).transpose(),
            None => self.view.get(key)?.as_deref().map(rows::decode).transpose(),
        }
    }

    pub(super) fn put(&mut self, key: Vec<u8>, value: &(impl Stored + Serialize)) {
        self.put_bytes(key, rows::encode(value));
    }

    pub(super) fn put_bytes(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.changes.insert(key, Some(value));
    }

    pub(super) fn remove(&mut self, key: Vec<u8>) {
        self.changes.insert(key, None);
    }

    /// Remembers the rows as they have been written to the index.
    pub(super) fn mark(&mut self) {
        self.mark = Some((self.view.clone(), Vec::new()));
    }

    /// Changes every row that has been written to the index since then back to what it was.
    pub(super) fn return_to_mark(&mut self) -> Result<()> {
        let Some((marked, keys)) = self.mark.take() else { return Ok(()) };
        for key in keys {
            let row = marked.get(&key)?.map(|row| row.to_vec());
            self.changes.insert(key, row);
        }
        Ok(())
    }

    pub(super) fn write_to(&mut self, index: &dyn Index) -> Arc<dyn View> {
        if !self.changes.is_empty() {
            let next = HashMap::with_capacity(self.changes.len());
            let mut changes = Vec::from_iter(std::mem::replace(&mut self.changes, next));
            // Sorting once costs less than keeping them sorted, and makes the hash map's order
            // irrelevant.
            changes.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
            if let Some((_, keys)) = &mut self.mark {
                keys.extend(changes.iter().map(|(key, _)| key.clone()));
            }
            index.write(changes);
        }
        // Take a new view even with no changes, since an old one pins tables that compaction has
        // replaced.
        self.view = index.view();
        self.view.clone()
    }
}
