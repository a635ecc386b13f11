//! The index, in memory, with its checkpoint in one file on the simulated disk.
//!
//! The real index writes its own files, out of the simulator's reach. Keeping this one's checkpoint
//! on the server's disk has it share that disk's fate: crashes, rot, rollbacks and lack of room.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::ids::Owner;
use shardwright_core::index::{Change, Index, IndexError, Result, Row, Staged, View};
use shardwright_host::MemoryDisk;
use shardwright_node::IndexDir;
use shardwright_store::{StoreError, note};

use crate::check::Oracle;

const FILE: &str = "index";

/// Every row of an index, at one moment.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Rows(pub BTreeMap<Bytes, Bytes>);

impl View for Rows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let rows = self.0.range::<[u8], _>((Included(from), Excluded(to.max(from))));
        Box::new(rows.map(|(key, value)| Ok((key.clone(), value.clone()))))
    }
}

/// Where a server keeps its index.
#[derive(Clone)]
pub struct Shelf {
    pub disk: MemoryDisk,
    pub owner: Owner,
    /// Is shown every change.
    pub oracle: Arc<Mutex<Oracle>>,
}

impl Shelf {
    fn save(&self, rows: &Rows) -> Result<bool> {
        match note::save(&self.disk, self.owner, FILE, &rows.0) {
            Err(StoreError::Full) => Ok(false),
            result => result.map(|()| true).map_err(index_error),
        }
    }

    fn replace(&self, rows: &Rows) -> Result<()> {
        self.save(rows)?.then_some(()).ok_or_else(|| IndexError::Failed("the disk is full".into()))
    }

    fn index(&self, rows: Rows) -> Arc<dyn Index> {
        let state = State { current: Arc::new(rows), sealed: None };
        Arc::new(MemoryIndex { shelf: self.clone(), state: Arc::new(Mutex::new(state)) })
    }
}

/// The checkpoint on a disk.
pub fn load(disk: &MemoryDisk, owner: Owner) -> Result<Rows> {
    let rows = note::load(disk, owner, FILE).map_err(index_error)?;
    rows.map(Rows).ok_or_else(|| IndexError::Damaged("its file is missing".into()))
}

fn index_error(error: StoreError) -> IndexError {
    match error {
        StoreError::Damaged(why) => IndexError::Damaged(why),
        other => IndexError::Failed(other.to_string()),
    }
}

impl IndexDir for Shelf {
    fn create(&self) -> Result<Arc<dyn Index>> {
        self.replace(&Rows::default()).map(|()| self.index(Rows::default()))
    }

    fn open(&self) -> Result<Arc<dyn Index>> {
        load(&self.disk, self.owner).map(|rows| self.index(rows))
    }
}

struct State {
    current: Arc<Rows>,
    sealed: Option<Arc<Rows>>,
}

#[derive(Clone)]
struct MemoryIndex {
    shelf: Shelf,
    state: Arc<Mutex<State>>,
}

impl Index for MemoryIndex {
    fn view(&self) -> Arc<dyn View> {
        self.state.lock().current.clone()
    }

    fn write(&self, changes: Vec<Change>) {
        let current = &mut self.state.lock().current;
        let rows = &mut Arc::make_mut(current).0;
        self.shelf.oracle.lock().observe(&changes);
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(key.into(), value.into()),
                None => rows.remove(&key[..]),
            };
        }
    }

    fn seal(&self) {
        let mut state = self.state.lock();
        self.shelf.oracle.lock().compare_checkpoint(&state.current);
        state.sealed = Some(state.current.clone());
    }

    fn flush(&self) -> Result<bool> {
        let mut state = self.state.lock();
        let saved = state.sealed.as_ref().map_or(Ok(true), |rows| self.shelf.save(rows))?;
        state.sealed.take_if(|_| saved);
        Ok(saved)
    }

    fn stage(&self) -> Result<Box<dyn Staged>> {
        Ok(Box::new(Replacement { index: self.clone(), rows: Rows::default() }))
    }

    fn scrub(&self, _bytes: u64) -> Result<()> {
        load(&self.shelf.disk, self.shelf.owner).map(drop)
    }

    fn disk_bytes(&self) -> u64 {
        self.shelf.disk.files().iter().filter(|file| file.0 == FILE).map(|file| file.1).sum()
    }
}

struct Replacement {
    index: MemoryIndex,
    rows: Rows,
}

impl Staged for Replacement {
    fn extend(&mut self, rows: Vec<Row>) -> Result<()> {
        for (key, value) in rows {
            let last = self.rows.0.keys().next_back();
            assert!(last < Some(&key), "the keys of a snapshot must ascend");
            self.rows.0.insert(key, value);
        }
        Ok(())
    }

    fn install(self: Box<Self>) -> Result<()> {
        let Replacement { index, rows } = *self;
        index.shelf.replace(&rows)?;
        let current = Arc::new(rows);
        index.shelf.oracle.lock().observe_snapshot(&current);
        *index.state.lock() = State { current, sealed: None };
        Ok(())
    }
}
