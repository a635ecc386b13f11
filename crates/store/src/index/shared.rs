//! What the writer, the flusher and the compactor share, and the one way in which it changes on
//! disk: [`Shared::commit`].

use std::any::Any;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Condvar, Mutex};

use super::builder::RunBuilder;
use super::memtable::Memtable;
use super::table::Shelf;
use super::tree::{Run, Tree};
use super::view::LsmView;
use crate::{Result, StoreError};

/// With this many fresh runs, a flush waits for the compactor, lest reads grow ever slower.
const MAX_FRESH_RUNS: usize = 24;

pub struct Shared {
    pub shelf: Shelf,
    /// Never held across a call to the disk.
    pub state: Mutex<State>,
    /// Signalled when there is news for the compactor, or from it.
    pub changed: Condvar,
    /// Held while the manifest and the tree in memory may differ.
    committing: Mutex<()>,
    closed: AtomicBool,
}

#[derive(Default)]
pub struct State {
    pub active: Arc<Memtable>,
    /// Newest first.
    sealed: Vec<Arc<Memtable>>,
    pub tree: Arc<Tree>,
    /// Counts installs. Work that was begun before one is void after it.
    epoch: u64,
    /// Tables and memtables that only views still need. Freeing them can take a while, so it is
    /// left to the compactor and the flusher, not to whoever drops the last view.
    pub retired: Vec<Arc<dyn Any + Send + Sync>>,
    /// Whether the last compaction found no room.
    pub cramped: bool,
    /// What stopped the compactor, or left the manifest in doubt.
    pub fault: Option<StoreError>,
}

/// What a flush or a compaction starts from.
pub struct Basis {
    pub epoch: u64,
    pub sealed: Vec<Arc<Memtable>>,
    pub tree: Arc<Tree>,
}

impl State {
    pub fn seal(&mut self) {
        if self.active.version() > 0 {
            self.sealed.insert(0, mem::take(&mut self.active));
        }
    }

    /// Lets go of the oldest `count` sealed memtables.
    pub fn release_sealed(&mut self, count: usize) {
        let released = self.sealed.drain(self.sealed.len() - count..);
        self.retired.extend(released.map(|memtable| memtable as _));
    }

    pub fn begin_epoch(&mut self) {
        self.seal();
        self.release_sealed(self.sealed.len());
        self.epoch += 1;
    }
}

impl Shared {
    pub fn new(shelf: Shelf, tree: Tree) -> Shared {
        Shared {
            shelf,
            state: Mutex::new(State { tree: Arc::new(tree), ..State::default() }),
            changed: Condvar::new(),
            committing: Mutex::default(),
            closed: AtomicBool::new(false),
        }
    }

    pub fn view(&self) -> LsmView {
        let state = self.state.lock();
        let (active, sealed, tree) =
            (state.active.clone(), state.sealed.clone(), state.tree.clone());
        drop(state);
        LsmView { version: active.version(), active, sealed, tree }
    }

    pub fn basis(&self) -> Result<Basis> {
        let state = self.state.lock();
        state.fault.clone().map_or(Ok(()), Err)?;
        Ok(Basis { epoch: state.epoch, sealed: state.sealed.clone(), tree: state.tree.clone() })
    }

    /// The basis for a flush, once the compactor is not far behind. A compactor that has no room
    /// is not waited for: the flush may be what lets the Raft log make some.
    pub fn await_compactor(&self) -> Result<Basis> {
        self.changed.wait_while(&mut self.state.lock(), |state| {
            state.tree.fresh.len() >= MAX_FRESH_RUNS && !state.cramped && state.fault.is_none()
        });
        self.basis()
    }

    /// Makes a new run durable and has `place` put it in the tree, unless `epoch` has passed.
    /// `then` runs as the new tree becomes visible. After [`StoreError::Full`] nothing has changed.
    pub fn commit(
        &self,
        epoch: Option<u64>,
        mut builder: RunBuilder,
        place: impl FnOnce(&mut Tree, Run),
        then: impl FnOnce(&mut State),
    ) -> Result<()> {
        let run = builder.finish()?;
        let committing = self.committing.lock();
        let old = self.basis()?;
        if epoch.is_some_and(|epoch| epoch != old.epoch) {
            return Ok(());
        }
        let mut tree = Tree::clone(&old.tree);
        place(&mut tree, run);
        tree.fresh.retain(|run| !run.0.is_empty());
        match tree.save(&self.shelf) {
            Err(StoreError::Full) => return Err(StoreError::Full),
            saved => {
                builder.adopt();
                saved.inspect_err(|fault| self.fail(fault.clone()))?;
            }
        }

        let live = tree.ids();
        let unused = old.tree.tables().filter(|table| !live.contains(&table.id()));
        let unused: Vec<_> = unused.cloned().collect();
        let unused_ids: Vec<_> = unused.iter().map(|table| table.id()).collect();
        let mut state = self.state.lock();
        state.tree = Arc::new(tree);
        state.retired.extend(unused.into_iter().map(|table| table as _));
        then(&mut state);
        drop((state, committing));
        self.changed.notify_all();
        self.shelf.remove(&unused_ids);
        Ok(())
    }

    /// Frees the retired tables and memtables that no view needs any more.
    pub fn free_retired(&self) {
        let mut state = self.state.lock();
        let unpinned = state.retired.extract_if(.., |retired| Arc::strong_count(retired) == 1);
        let unpinned: Vec<_> = unpinned.collect();
        drop(state);
        drop(unpinned);
    }

    pub fn check_files(&self) -> Result<()> {
        let _committing = self.committing.lock();
        self.basis()?.tree.check_files(&self.shelf)
    }

    pub fn fail(&self, fault: StoreError) {
        self.state.lock().fault.get_or_insert(fault);
        self.changed.notify_all();
    }

    pub fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
        self.fail(StoreError::Failed("the index is closed".into()));
    }

    /// Cheap enough for a compaction to ask as it goes.
    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Relaxed)
    }
}
