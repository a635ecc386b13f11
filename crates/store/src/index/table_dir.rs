//! What all the tables of an index share: their directory, their numbers and their caches.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use shardwright_core::model::index::KeyTest;

use super::IndexSizes;
use super::cache::Caches;
use super::files::{Directory, Numbered};
use super::table::{Summary, Table, TableRef};
use crate::Result;

/// Compaction needs space for several tables, so a table takes at most 1/256 of the file system.
const TABLES_IN_DISK: u64 = 256;
const MIN_TABLE_BYTES: u64 = 1024;

/// Where tables are kept: a directory, and the caches in front of it.
#[derive(Clone)]
pub struct TableDir {
    pub directory: Directory,
    pub sizes: IndexSizes,
    /// Which keys' blocks may be [dense](super::block), once any may.
    pub dense_keys: Arc<OnceLock<KeyTest>>,
    next_id: Arc<AtomicU64>,
    caches: Arc<Caches>,
}

impl TableDir {
    pub fn new(directory: Directory, sizes: IndexSizes) -> TableDir {
        let caches = Arc::new(Caches::new(directory.clone(), &sizes));
        TableDir { directory, sizes, dense_keys: Arc::default(), next_id: Arc::default(), caches }
    }

    /// The length at which a table's file ends, if [`IndexSizes::table_bytes`] has not ended it.
    pub fn max_file_bytes(&self) -> u64 {
        let total_bytes = self.directory.space().map_or(u64::MAX, |space| space.total_bytes);
        (total_bytes / TABLES_IN_DISK).max(MIN_TABLE_BYTES)
    }

    pub fn oldest_read(&self) -> Option<u64> {
        self.caches.reads.oldest()
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.directory.space()?.free_bytes)
    }

    pub fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// The id that the next table will have.
    pub fn next_id(&self) -> u64 {
        self.next_id.load(Ordering::Relaxed)
    }

    /// Gives out no id below `id` from now on.
    pub fn skip_to(&self, id: u64) {
        self.next_id.fetch_max(id, Ordering::Relaxed);
    }

    /// Opens a table, and reads its summary from its file.
    pub fn open(&self, table_ref: TableRef) -> Result<Arc<Table>> {
        Table::open(table_ref, self.caches.clone()).map(Arc::new)
    }

    /// A table whose summary is known. Its file is not touched until it is read.
    pub fn recall(&self, summary: Summary) -> Arc<Table> {
        Arc::new(Table::new(summary, self.caches.clone()))
    }

    /// Removes tables that no manifest names, and that nothing will read again.
    pub fn remove(&self, ids: &[u64]) {
        if !ids.is_empty() {
            ids.iter().for_each(|&id| self.directory.remove(&Numbered::table(id)));
            self.caches.evict(ids);
        }
    }
}
