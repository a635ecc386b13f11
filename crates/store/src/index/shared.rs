//! What the writer, the flusher and the compactor share, and the one way in which it changes on
//! disk: [`Shared::commit`].

use std::any::Any;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

use super::builder::RunBuilder;
use super::files::Numbered;
use super::memtable::Memtable;
use super::table::Shelf;
use super::tree::{Run, Tree};
use super::view::LsmView;
use crate::{Result, StoreError};

pub struct Shared {
    pub shelf: Shelf,
    /// Never held across a call to the disk.
    pub state: Mutex<State>,
    /// Held while the manifest and the tree in memory may differ.
    committing: Mutex<()>,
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
    /// Whether compaction may have work, and room to do it in now or soon. That is assumed after a
    /// flush, since the step that finds out can take a long time.
    pub is_compacting: bool,
    /// What left the manifest in doubt.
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
            committing: Mutex::default(),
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

    /// Makes a new run durable and has `place` put it in the tree, unless `epoch` has passed.
    /// `then` runs as the new tree becomes visible. After [`StoreError::Full`] nothing has changed.
    pub fn commit(
        &self,
        epoch: Option<u64>,
        builder: &mut RunBuilder,
        place: impl FnOnce(&mut Tree, Run),
        then: impl FnOnce(&mut State),
    ) -> Result<()> {
        let run = builder.finish()?;
        let committing = self.committing.lock();
        let old = self.basis()?;
        if epoch.is_some_and(|epoch| epoch != old.epoch) {
            tracing::debug!("a snapshot overtook a flush or a compaction of the index");
            return Ok(());
        }
        // A manifest in the wrong directory would be lost when the right one returns, and by then
        // the Raft log would have forgotten the entries behind it.
        old.tree.check_manifest(&self.shelf)?;
        let mut tree = Tree::clone(&old.tree);
        place(&mut tree, run);
        tree.fresh.retain(|run| !run.0.is_empty());
        match tree.save(&self.shelf) {
            Err(StoreError::Full) => return Err(StoreError::Full),
            saved => {
                builder.adopt();
                saved.inspect_err(|fault| self.state.lock().fault = Some(fault.clone()))?;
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

    /// Removes files that were found at the start, unless the directory is another one by now.
    pub fn remove_found(&self, files: &[Numbered]) -> Result<()> {
        if !files.is_empty() {
            self.check_files()?;
            files.iter().for_each(|file| self.shelf.directory.remove(file));
        }
        Ok(())
    }

    pub fn check_files(&self) -> Result<()> {
        let _committing = self.committing.lock();
        self.basis()?.tree.check_files(&self.shelf)
    }
}
