//! A write buffer over the index, so that a round of entries reads its own writes and reaches the
//! index at once.
//!
//! It also holds the rows that [lanes](super::round) have read ahead, as they were when the round
//! began. **Invariant: while it has such rows, it remembers every change since then,** even those that
//! have reached the index. A change comes first, so no rule ever sees an outdated row.

use std::sync::Arc;

use serde::Serialize;

use crate::model::index::{Index, Result, View};
use crate::model::row_map::{self, RowMap};
use crate::model::stored::{self, Stored};
use crate::model::versions::Rows;
use crate::model::{rows, validate};

pub(super) struct WriteBuffer {
    view: Arc<dyn View>,
    changes: RowMap,
    /// How many of the insertions into `changes` have reached the index.
    written: usize,
    pub(super) read_ahead: Option<RowMap>,
    mark: Option<Mark>,
}

/// The rows as they were at [`WriteBuffer::mark`], and the keys that have been written since.
type Mark = (Arc<dyn View>, Vec<Vec<u8>>);

impl WriteBuffer {
    pub(super) fn new(view: Arc<dyn View>) -> WriteBuffer {
        WriteBuffer { view, changes: RowMap::default(), written: 0, read_ahead: None, mark: None }
    }

    pub(super) fn get<T: Stored>(&self, key: &[u8]) -> Result<Option<T>> {
        match self.in_memory(key) {
            Some(row) => row.map(rows::decode).transpose(),
            None => self.view.get(key)?.as_deref().map(rows::decode).transpose(),
        }
    }

    fn in_memory(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let hash = row_map::hash(key);
        self.changes.get(hash, key).or_else(|| self.read_ahead.as_ref()?.get(hash, key))
    }

    pub(super) fn put(&mut self, key: impl AsRef<[u8]>, value: &(impl Stored + Serialize)) {
        debug_assert!(
            validate::in_current_format(key.as_ref(), &stored::encode(value)).is_some(),
            "a snapshot may have the row {}",
            key.as_ref().escape_ascii()
        );
        let encode = |bytes: &mut Vec<u8>| stored::encode_to(value, bytes);
        self.changes.insert_with(key.as_ref(), Some(encode));
    }

    pub(super) fn put_bytes(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.changes.insert(key.as_ref(), Some(value.as_ref()));
    }

    pub(super) fn remove(&mut self, key: impl AsRef<[u8]>) {
        self.changes.insert(key.as_ref(), None);
    }

    /// Makes room for about this many changes. It must have none yet.
    pub(super) fn reserve(&mut self, rows: usize) {
        assert_eq!(self.changes.insertions(), 0, "only an empty buffer is replaced");
        self.changes = RowMap::with_capacity(rows);
    }

    pub(super) fn into_changes(self) -> RowMap {
        self.changes
    }

    /// The rows without the changes that have yet to reach the index.
    pub(super) fn unchanged(&self) -> Arc<dyn View> {
        self.view.clone()
    }

    /// Makes the changes that a lane has worked out.
    pub(super) fn extend(&mut self, changes: &RowMap) {
        changes.since(0).for_each(|row| self.changes.insert(row.key, row.value));
    }

    /// Remembers the rows as they have been written to the index.
    pub(super) fn mark(&mut self) {
        self.mark = Some((self.view.clone(), Vec::new()));
    }

    /// Changes every row that has been written to the index since then back to what it was.
    pub(super) fn return_to_mark(&mut self) -> Result<()> {
        let Some((marked, keys)) = self.mark.take() else { return Ok(()) };
        for key in keys {
            self.changes.insert(&key, marked.get(&key)?.as_deref());
        }
        Ok(())
    }

    pub(super) fn write_to(&mut self, index: &dyn Index) -> Arc<dyn View> {
        let mut changes = Vec::with_capacity(self.changes.insertions() - self.written);
        changes.extend(self.changes.since(self.written));
        if let Some((_, keys)) = &mut self.mark {
            keys.extend(changes.iter().map(|row| row.key.to_vec()));
        }
        if !changes.is_empty() {
            index.write_rows(&changes);
        }
        if self.read_ahead.is_none() {
            self.changes.clear();
        }
        self.written = self.changes.insertions();
        // Take a new view even with no changes, since an old one pins tables that compaction has
        // replaced.
        self.view = index.view();
        self.view.clone()
    }
}

impl Rows for WriteBuffer {
    fn row<T: Stored>(&self, key: &[u8]) -> Result<Option<T>> {
        self.get(key)
    }
}
