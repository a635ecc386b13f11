//! The index on disk: a log-structured merge tree with no write-ahead log of its own, since the
//! Raft log serves as one.
//!
//! Writes go to a [`memtable`]. A checkpoint seals it, and a flush turns the sealed ones into
//! immutable [`table`]s. The [`tree`] says which tables there are, and replacing its [`manifest`]
//! is the only step that changes what a crash leaves. Tables are [`compact`]ed as [`plan`] directs,
//! a step at a time, on the caller's thread. Large jobs are shared with other [`threads`].
//! Reads, writes and seals never wait for a lock that is
//! held across I/O.
//!
//! Memory holds a summary of each table, of about 250 bytes, and [`cache`]s of a fixed size. A
//! flush, a read and a step of the [`scrub`] never go through all the tables.
//!
//! Every pointer carries the checksum of what it points to, from the manifest down to each block,
//! so no stored byte is parsed before it has been verified, and a table from another copy of the
//! index is detected even if it has the right name. Each of the [`files`] names the server that
//! owns it.

mod block;
mod builder;
mod cache;
mod compact;
mod files;
mod filter;
mod flush;
mod import;
mod manifest;
mod memtable;
mod merge;
mod plan;
mod reads;
mod run;
mod scrub;
mod shared;
mod sieve;
mod stretch;
mod table;
mod table_dir;
#[cfg(test)]
mod tests;
mod threads;
mod transfer;
mod tree;
mod view;

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::lanes::Lanes;
use shardwright_core::model::ids::Owner;
use shardwright_core::model::index::{self, Exported, Index, IndexError, Staged, View};
use shardwright_core::model::row_map::HashedRow;
use shardwright_env::Disk;

use self::compact::Compactor;
use self::files::{Directory, Numbered};
pub use self::import::{ImportedLevel, RowRange};
use self::run::{PAGE_BYTES, Totals};
use self::scrub::Scrubber;
use self::shared::Shared;
use self::table_dir::TableDir;
pub use self::transfer::COPY_OVERHEAD_BYTES;
use self::transfer::{Copies, Export, Replacement};
use self::tree::Tree;
use crate::{Result, StoreError};

/// A flush of up to 1/8 of the free space leaves compaction the room that it needs.
const FLUSH_DIVISOR: u64 = 8;

/// A key and its value, or a tombstone: `None`, which hides the key's older values.
type Entry = (Bytes, Option<Bytes>);

/// Entries in the order of their keys.
type Entries<'a> = Box<dyn Iterator<Item = Result<Entry>> + 'a>;

/// The sizes that shape an index. Bytes are counted before compression. They are no part of the
/// format, so an index may be opened with other sizes than it was written with.
#[derive(Clone, Copy, Debug)]
pub struct IndexSizes {
    /// The unit of reading and caching.
    pub block_bytes: usize,
    /// How many blocks form a group, which shares one Bloom filter and one directory.
    pub group_blocks: usize,
    /// The size at which a table ends.
    pub table_bytes: u64,
    /// In a large level, `table_bytes` and `table_tombstones` are multiplied by up to this.
    pub table_growth: u64,
    /// A table also ends at this many tombstones, so that a range of deletes can be compacted by
    /// itself.
    pub table_tombstones: u64,
    /// A level stays empty if its target size would be below this.
    pub level_bytes: u64,
    /// Each level is kept this many times smaller than the one below it.
    pub level_ratio: u64,
    /// This much garbage is not worth a compaction.
    pub slack_bytes: u64,
    /// With this many fresh runs, a flush compacts them first. Otherwise reads would grow ever
    /// slower.
    pub max_fresh_runs: usize,
    /// How many tables the manifest may list itself. Beyond that they are listed in an inventory.
    /// In an index of very many tables, the limit grows with the square root of their number.
    pub manifest_edits: usize,
    /// How many tables are kept open.
    pub open_files: usize,
    /// The size of the cache for sections and roots, which say where a table's block groups are.
    pub section_cache_bytes: u64,
    /// The size of the cache for blocks.
    pub block_cache_bytes: u64,
    /// The size of the cache for Bloom filters.
    pub filter_cache_bytes: u64,
    /// Among how many threads a large round of writes is shared.
    pub lanes: usize,
    /// The same for a large flush, and for a large compaction.
    pub merge_lanes: usize,
    /// See [`Lanes::job_bytes`].
    pub job_bytes: usize,
    /// Whether the lanes are real threads. The simulator's are not.
    pub has_threads: bool,
}

impl Default for IndexSizes {
    fn default() -> IndexSizes {
        IndexSizes {
            block_bytes: 4 << 10,
            group_blocks: 32,
            table_bytes: 16 << 20,
            table_growth: 16,
            table_tombstones: 32 << 10,
            level_bytes: 16 << 20,
            level_ratio: 8,
            slack_bytes: 512 << 10,
            max_fresh_runs: 24,
            manifest_edits: 512,
            open_files: 64,
            section_cache_bytes: 32 << 20,
            block_cache_bytes: 48 << 20,
            filter_cache_bytes: 40 << 20,
            lanes: threads::usual_lanes(),
            merge_lanes: threads::usual_lanes(),
            job_bytes: 32 << 10,
            has_threads: true,
        }
    }
}

impl IndexSizes {
    /// The sizes for a server that may use this much memory. The defaults suit 1 GiB.
    pub fn for_memory(memory_bytes: u64) -> IndexSizes {
        let usual = IndexSizes::default();
        let scaled = |bytes: u64| (bytes >> 10) * (memory_bytes >> 20);
        IndexSizes {
            open_files: usual.open_files * (memory_bytes >> 30).clamp(1, 4) as usize,
            section_cache_bytes: scaled(usual.section_cache_bytes),
            block_cache_bytes: scaled(usual.block_cache_bytes),
            filter_cache_bytes: scaled(usual.filter_cache_bytes),
            ..usual
        }
    }
}

/// The shape of an index, and what has been written to it since it was opened.
#[derive(Clone, Copy, Debug)]
pub struct IndexStats {
    /// How many tables it has.
    pub tables: usize,
    /// How many levels hold any.
    pub levels: usize,
    /// The size of the tables that flushes have written.
    pub flushed_bytes: u64,
    /// The size of those that compactions have written.
    pub compacted_bytes: u64,
}

/// The index, in the directory `index/` of a disk.
pub struct LsmIndex {
    shared: Arc<Shared>,
    /// Tables that a crash left unfinished, or that it kept from being removed. The first step of
    /// compaction removes them, since by then the server has accepted this manifest.
    orphans: Mutex<Vec<Numbered>>,
    /// The files of the indexes that this one has replaced.
    replaced: Mutex<Vec<Numbered>>,
    /// The tables copied so far by an interrupted snapshot transfer, which the next attempt can
    /// reuse.
    copies: Arc<Copies>,
    writing: Lanes,
    flushing: Mutex<Lanes>,
    compactor: Mutex<Compactor>,
    scrubber: Mutex<Scrubber>,
}

impl LsmIndex {
    /// Makes an empty, durable index, in place of any that is there. The old one's files stay until
    /// [`Index::remove_replaced`]. If any of them is another server's, nothing is changed.
    pub fn create(disk: Arc<dyn Disk>, owner: Owner, sizes: IndexSizes) -> index::Result<LsmIndex> {
        let table_dir = TableDir::new(Directory { disk, owner }, sizes);
        let (tree, unnamed) = Tree::create(&table_dir)?;
        Ok(LsmIndex::new(table_dir, tree, unnamed))
    }

    /// Opens the index at its last flushed checkpoint. A missing one is damaged. Whatever the
    /// outcome, no file is changed.
    pub fn open(disk: Arc<dyn Disk>, owner: Owner, sizes: IndexSizes) -> index::Result<LsmIndex> {
        let table_dir = TableDir::new(Directory { disk, owner }, sizes);
        let (tree, unnamed) = Tree::open(&table_dir)?;
        Ok(LsmIndex::new(table_dir, tree, unnamed))
    }

    /// Its shape, and its write amplification.
    pub fn stats(&self) -> IndexStats {
        let state = self.shared.state.lock();
        IndexStats {
            tables: state.tree.totals().tables,
            levels: state.tree.levels.iter().filter(|run| !run.is_empty()).count(),
            flushed_bytes: state.flushed_bytes,
            compacted_bytes: state.compacted_bytes,
        }
    }

    /// The part of [`Index::stored_bytes`] that only lists the other tables.
    pub fn inventory_bytes(&self) -> u64 {
        self.shared.state.lock().tree.inventory.totals().file_bytes
    }

    fn new(table_dir: TableDir, tree: Tree, unnamed: Vec<Numbered>) -> LsmIndex {
        let (replaced, orphans) = unnamed.into_iter().partition(|file| file.id < tree.first_id);
        LsmIndex {
            orphans: Mutex::new(orphans),
            replaced: Mutex::new(replaced),
            scrubber: Mutex::new(Scrubber::resume(&tree)),
            writing: threads::lanes("lane", table_dir.sizes.lanes, &table_dir.sizes),
            flushing: Mutex::new(threads::lanes(
                "flush",
                table_dir.sizes.merge_lanes,
                &table_dir.sizes,
            )),
            compactor: Mutex::new(Compactor::new(threads::lanes(
                "compact",
                table_dir.sizes.merge_lanes,
                &table_dir.sizes,
            ))),
            shared: Arc::new(Shared::new(table_dir, tree)),
            copies: Arc::default(),
        }
    }

    /// Moves the orphans that are finished copies of a snapshot's tables to `copies`.
    fn recover_copies(&self) {
        self.copies.recover(&self.shared.table_dir, &self.orphans);
    }

    /// Backpressure: compacts for as long as there are too many fresh runs. It gives up when the
    /// disk is full, since the flush may be what lets the Raft log make room.
    fn catch_up_on_compaction(&self) -> Result<()> {
        let max_runs = self.shared.table_dir.sizes.max_fresh_runs;
        let is_behind = || self.shared.state.lock().tree.fresh.len() >= max_runs;
        if is_behind() {
            tracing::debug!("a flush of the index waits for compaction");
            let mut compactor = self.compactor.lock();
            while is_behind() && compactor.step(&self.shared)? {}
        }
        Ok(())
    }

    /// Flushes the oldest sealed memtable, and later ones up to a total of `most_bytes`.
    fn flush_sealed(&self, most_bytes: u64) -> Result<()> {
        let lanes = self.flushing.lock();
        // Free old memtables here too, or they would pile up during a long compaction.
        self.shared.free_retired();
        self.catch_up_on_compaction()?;
        let mut basis = self.shared.basis()?;
        while basis.sealed.len() > 1
            && basis.sealed.iter().map(|sealed| sealed.bytes()).sum::<u64>() > most_bytes
        {
            basis.sealed.remove(0);
        }
        if basis.sealed.is_empty() {
            return Ok(());
        }
        let mut builder = flush::write_sealed(&basis, &self.shared.table_dir, &lanes)?;
        let flushed = basis.sealed.len();
        let flushed_bytes = builder.written_bytes();
        self.shared.commit(
            Some(basis.epoch),
            &mut builder,
            |tree, run| tree.fresh.insert(0, run),
            |state| {
                state.release_sealed(flushed);
                state.flushed_bytes += flushed_bytes;
                state.is_compacting = true;
            },
        )
    }
}

impl Index for LsmIndex {
    fn view(&self) -> Arc<dyn View> {
        Arc::new(self.shared.view())
    }

    fn write_rows(&self, changes: &[HashedRow]) {
        let active = self.shared.state.lock().active.clone();
        active.write(changes, &self.writing);
    }

    fn lanes(&self) -> Lanes {
        self.writing.clone()
    }

    fn allow_dense_blocks(&self, keys: index::KeyTest) {
        self.shared.table_dir.dense_keys.get_or_init(|| keys);
    }

    fn seal(&self) {
        self.shared.state.lock().seal();
    }

    fn flush(&self) -> index::Result<bool> {
        found_room(self.flush_sealed(u64::MAX))
    }

    fn flush_oldest(&self) -> index::Result<bool> {
        found_room(self.flush_sealed(self.shared.table_dir.free_bytes()? / FLUSH_DIVISOR))
    }

    fn must_compact_first(&self) -> index::Result<bool> {
        let state = self.shared.state.lock();
        if !state.is_compacting {
            return Ok(false);
        }
        let (tree, sealed_bytes) = (state.tree.clone(), state.sealed_bytes());
        drop(state);
        let free_bytes = self.shared.table_dir.free_bytes()?;
        Ok(Totals::of_runs(&tree.fresh).file_bytes > free_bytes / 4
            || sealed_bytes > free_bytes / FLUSH_DIVISOR
            || plan::garbage_bytes(&tree) > free_bytes)
    }

    fn compact(&self) -> index::Result<bool> {
        self.recover_copies();
        let orphans = mem::take(&mut *self.orphans.lock());
        self.shared.remove_found(&orphans)?;
        Ok(self.compactor.lock().step(&self.shared)?)
    }

    fn compact_thoroughly(&self) -> index::Result<bool> {
        self.compactor.lock().be_thorough(&self.shared)?;
        self.compact()
    }

    fn remove_replaced(&self) -> index::Result<()> {
        let replaced = mem::take(&mut *self.replaced.lock());
        Ok(self.shared.remove_found(&replaced)?)
    }

    fn export(&self) -> index::Result<Arc<dyn Exported>> {
        Ok(Arc::new(Export::new(&self.shared)?))
    }

    fn stage(&self) -> Arc<dyn Staged> {
        self.recover_copies();
        Arc::new(Replacement::new(&self.shared, &self.copies))
    }

    fn discard_copies(&self) {
        self.recover_copies();
        self.copies.discard(&self.shared.table_dir);
    }

    fn scrub(&self, bytes: u64) -> index::Result<()> {
        Ok(self.scrubber.lock().step(&self.shared, bytes)?)
    }

    fn oldest_read(&self) -> Option<u64> {
        self.shared.table_dir.oldest_read()
    }

    fn disk_bytes(&self) -> u64 {
        self.shared.state.lock().tree.totals().allocated_bytes + PAGE_BYTES
    }

    fn stored_bytes(&self) -> u64 {
        self.shared.state.lock().tree.totals().file_bytes
    }
}

fn found_room(flushed: Result<()>) -> index::Result<bool> {
    match flushed {
        Err(StoreError::Full) => Ok(false),
        outcome => Ok(outcome.map(|()| true)?),
    }
}

impl From<StoreError> for IndexError {
    fn from(error: StoreError) -> IndexError {
        match error {
            StoreError::Damaged(why) => IndexError::Damaged(why),
            StoreError::Unreadable(why) => IndexError::Unreadable(why),
            StoreError::Failed(why) => IndexError::Failed(why),
            StoreError::Unsupported(why) => IndexError::Unsupported(why),
            foreign @ StoreError::Foreign { .. } => IndexError::Foreign(foreign.to_string()),
            StoreError::Full => IndexError::Full,
        }
    }
}
