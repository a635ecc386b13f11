//! What the writer, the flusher and the compactor share, and the one way in which it changes on
//! disk: [`Shared::commit`].

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

use super::builder::RunBuilder;
use super::files::Numbered;
use super::manifest::Manifest;
use super::memtable::Memtable;
use super::run::Run;
use super::table::Table;
use super::table_dir::TableDir;
use super::tree::Tree;
use super::view::LsmView;
use crate::{Result, StoreError};

pub struct Shared {
    pub table_dir: TableDir,
    /// This lock is never held across I/O.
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
    /// Counts the snapshots installed. A flush or compaction that began before an install is
    /// discarded.
    epoch: u64,
    /// Memtables that only views still need. Freeing them can take a while, so it is left to the
    /// compactor and the flusher, not to whoever drops the last view.
    pub retired: Vec<Arc<Memtable>>,
    /// Tables that only views still need. Their files are not unlinked yet, since a view may have
    /// to open them again.
    pub retired_tables: Vec<Arc<Table>>,
    /// The size of the tables that flushes have added since the start.
    pub flushed_bytes: u64,
    /// The size of the tables that compactions have added since the start.
    pub compacted_bytes: u64,
    /// Whether compaction may have work, and has or will soon have the space for it. That is
    /// assumed after a flush, since the step that finds out can take a long time.
    pub is_compacting: bool,
    /// The error of a failed write of the manifest. After one, it is unknown which manifest is on
    /// disk, so nothing more is committed.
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

    /// The size of what the next flush will write.
    pub fn sealed_bytes(&self) -> u64 {
        self.sealed.iter().map(|sealed| sealed.bytes()).sum()
    }

    /// Retires the oldest `count` sealed memtables.
    pub fn release_sealed(&mut self, count: usize) {
        let released = self.sealed.drain(self.sealed.len() - count..);
        self.retired.extend(released);
    }

    pub fn begin_epoch(&mut self) {
        self.seal();
        self.release_sealed(self.sealed.len());
        self.epoch += 1;
    }
}

impl Shared {
    pub fn new(table_dir: TableDir, tree: Tree) -> Shared {
        Shared {
            table_dir,
            state: Mutex::new(State { tree: Arc::new(tree), ..State::default() }),
            committing: Mutex::default(),
        }
    }

    pub fn view(&self) -> LsmView {
        let state = self.state.lock();
        let active = state.active.clone();
        let sealed = state.sealed.clone();
        let tree = state.tree.clone();
        drop(state);
        LsmView { version: active.version(), active, sealed, tree }
    }

    pub fn basis(&self) -> Result<Basis> {
        let state = self.state.lock();
        state.fault.clone().map_or(Ok(()), Err)?;
        Ok(Basis { epoch: state.epoch, sealed: state.sealed.clone(), tree: state.tree.clone() })
    }

    /// Makes a new run durable and has `place` put it in the tree, unless a snapshot has been
    /// installed since `epoch`. `then` runs as the new tree becomes visible. After
    /// [`StoreError::Full`] nothing has changed.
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
        // Check that the right directory is still mounted. A manifest saved in another would be
        // lost when the right one returned, and by then the Raft log would have dropped the entries
        // that it covers.
        old.tree.check_manifest(&self.table_dir)?;
        let mut tree = Tree::clone(&old.tree);
        place(&mut tree, run);
        tree.fresh.retain(|run| !run.is_empty());
        match Manifest::save(&self.table_dir, &old.tree, &mut tree) {
            Err(StoreError::Full) => return Err(StoreError::Full),
            saved => {
                builder.adopt();
                saved.inspect_err(|fault| self.state.lock().fault = Some(fault.clone()))?;
            }
        }

        let unused = old.tree.without(&tree);
        let mut state = self.state.lock();
        state.tree = Arc::new(tree);
        state.retired_tables.extend(unused);
        then(&mut state);
        drop((state, committing, old));
        self.remove_retired_tables();
        Ok(())
    }

    /// Frees the retired memtables, and removes the retired tables, that no view needs any more.
    pub fn free_retired(&self) {
        let memtables: Vec<_> = self.state.lock().retired.extract_if(.., is_unpinned).collect();
        drop(memtables);
        self.remove_retired_tables();
    }

    fn remove_retired_tables(&self) {
        let tables: Vec<_> = self.state.lock().retired_tables.extract_if(.., is_unpinned).collect();
        if tables.is_empty() {
            return;
        }
        // If an older copy of the directory has been mounted in its place, that may need these
        // tables. So they stay, and the next commit or scrub reports the wrong manifest.
        match self.check_manifest() {
            Ok(()) => {
                self.table_dir.remove(&tables.iter().map(|table| table.id()).collect::<Vec<_>>())
            }
            Err(_) => self.state.lock().retired_tables.extend(tables),
        }
    }

    /// Removes unused files that were found at start-up, unless another directory has been mounted
    /// since.
    pub fn remove_found(&self, files: &[Numbered]) -> Result<()> {
        if !files.is_empty() {
            self.check_files()?;
            files.iter().for_each(|file| self.table_dir.directory.remove(file));
        }
        Ok(())
    }

    /// Checks the manifest, and that every table is there. It lists the whole directory.
    pub fn check_files(&self) -> Result<()> {
        let _committing = self.committing.lock();
        let tree = self.basis()?.tree;
        tree.check_manifest(&self.table_dir)?;
        tree.check_found(&self.table_dir.directory.list()?)
    }

    pub fn check_manifest(&self) -> Result<()> {
        let _committing = self.committing.lock();
        self.basis()?.tree.check_manifest(&self.table_dir)
    }
}

fn is_unpinned<T>(retired: &mut Arc<T>) -> bool {
    Arc::strong_count(retired) == 1
}
