//! The caches of open table files, and of the parts read from them. Each has a fixed size, whatever
//! the size of the index.
//!
//! The hash has no random seed, so that a simulation evicts the same things each time that it is
//! run.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use quick_cache::sync::DefaultLifecycle;
use quick_cache::{UnitWeighter, Weighter};
use rustc_hash::FxBuildHasher;
use shardwright_env::File;

use super::IndexSizes;
use super::block::Block;
use super::files::Directory;
use super::reads::Reads;
use crate::Result;

/// The memory that a cache spends on each item, in addition to the item's bytes.
const OVERHEAD_BYTES: usize = 192;

/// Parts of tables, by the table's id and their offset.
pub type Cache<T> = quick_cache::sync::Cache<(u64, u64), Arc<T>, ByMemory, FxBuildHasher>;

/// A part of a table, as it is cached.
pub trait Part {
    fn memory_bytes(&self) -> usize;
}

impl Part for Block {
    fn memory_bytes(&self) -> usize {
        Block::memory_bytes(self)
    }
}

impl Part for [u8] {
    fn memory_bytes(&self) -> usize {
        self.len()
    }
}

#[derive(Clone)]
pub struct ByMemory;

impl<T: Part + ?Sized> Weighter<(u64, u64), Arc<T>> for ByMemory {
    fn weight(&self, _: &(u64, u64), part: &Arc<T>) -> u64 {
        (part.memory_bytes() + OVERHEAD_BYTES) as u64
    }
}

/// Filters and sections have caches of their own, so that the blocks of a long listing cannot evict
/// them.
pub struct Caches {
    directory: Directory,
    files: quick_cache::sync::Cache<u64, Arc<dyn File>, UnitWeighter, FxBuildHasher>,
    /// Blocks and directories.
    pub blocks: Cache<Block>,
    /// Sections and roots.
    pub sections: Cache<Block>,
    pub filters: Cache<[u8]>,
    /// The memory that is left for [sieves](super::sieve).
    pub sieve_budget: Arc<AtomicU64>,
    /// The reads that have missed them.
    pub reads: Reads,
}

impl Caches {
    pub fn new(directory: Directory, sizes: &IndexSizes) -> Caches {
        let files = sizes.open_files;
        let lifecycle = DefaultLifecycle::default();
        Caches {
            directory,
            files: quick_cache::sync::Cache::with(
                files,
                files as u64,
                UnitWeighter,
                FxBuildHasher,
                lifecycle,
            ),
            blocks: new_cache(sizes.block_cache_bytes, 4096),
            sections: new_cache(sizes.section_cache_bytes, 4096),
            filters: new_cache(sizes.filter_cache_bytes / 4 * 3, 2048),
            sieve_budget: Arc::new(AtomicU64::new(sizes.filter_cache_bytes / 4)),
            reads: Reads::default(),
        }
    }

    /// Opens a table's file through the cache. Its header is not read, since every later read is
    /// verified anyway.
    pub fn file(&self, id: u64) -> Result<Arc<dyn File>> {
        match self.files.get(&id) {
            Some(file) => Ok(file),
            None => {
                self.directory.find_table(id).inspect(|file| self.files.insert(id, file.clone()))
            }
        }
    }

    /// Opens a table's file afresh by its name, and checks its header.
    pub fn reopen(&self, id: u64) -> Result<()> {
        self.directory.open_table(id).map(|file| self.files.insert(id, file))
    }

    /// Closes and forgets these tables.
    pub fn evict(&self, ids: &[u64]) {
        let mut ids = ids.to_vec();
        ids.sort_unstable();
        let stays = |id: &u64| ids.binary_search(id).is_err();
        ids.iter().for_each(|id| drop(self.files.remove(id)));
        self.blocks.retain(|(id, _), _| stays(id));
        self.sections.retain(|(id, _), _| stays(id));
        self.filters.retain(|(id, _), _| stays(id));
    }
}

fn new_cache<T: Part + ?Sized>(bytes: u64, usual_part_bytes: u64) -> Cache<T> {
    let parts = (bytes / usual_part_bytes) as usize;
    Cache::with(parts, bytes, ByMemory, FxBuildHasher, DefaultLifecycle::default())
}
