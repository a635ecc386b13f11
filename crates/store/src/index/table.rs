//! Tables: immutable files of sorted entries.
//!
//! ```text
//! table   = header | chapter... | contents
//! chapter = block... | directory | filter
//! ```
//!
//! A directory is a block that maps the last key of each of its chapter's blocks to a [`Pointer`].
//! Only the [`Contents`] stay in memory, at about a thousandth of the table's size. The rest comes
//! and goes through caches of a fixed size.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::DefaultLifecycle;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use shardwright_core::index::RowCheck;
use shardwright_core::seal::checksum;
use shardwright_host::File;

use super::block::Block;
use super::files::{Directory, Numbered, table_path};
use super::filter::{self, KeyHash};
use super::{Entries, Entry, IndexSizes};
use crate::{Result, StoreError};

/// Compaction needs room for a few tables at least, so a small file system gets small ones.
const TABLES_IN_DISK: u64 = 256;
const LEAST_TABLE_BYTES: u64 = 1024;

/// Some bytes of a table, and what they must add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    pub offset: u64,
    pub len: u32,
    pub sum: u32,
}

/// How the manifest names a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: u64,
    pub contents: Pointer,
}

/// What a table holds.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    pub first_key: Bytes,
    pub raw_bytes: u64,
    pub tombstones: u64,
    /// An estimate of the bytes in older tables that its tombstones hide.
    pub hidden_bytes: u64,
    pub chapters: Vec<Chapter>,
}

#[derive(Serialize, Deserialize)]
pub struct Chapter {
    pub last_key: Bytes,
    pub mean_entry_bytes: u64,
    pub directory: Pointer,
    pub filter: Pointer,
}

/// Parts of tables, by the table's id and their offset. The hash has no random seed, so that a
/// simulation evicts the same parts each time that it is run.
type Cache<T> = quick_cache::sync::Cache<(u64, u64), Arc<T>, ByMemory, FxBuildHasher>;

fn new_cache<T: ?Sized>(bytes: u64, usual_part_bytes: u64) -> Arc<Cache<T>>
where
    ByMemory: Weighter<(u64, u64), Arc<T>>,
{
    let parts = (bytes / usual_part_bytes) as usize;
    Arc::new(Cache::with(parts, bytes, ByMemory, FxBuildHasher, DefaultLifecycle::default()))
}

/// What it costs to keep anything in a cache.
const CACHE_OVERHEAD_BYTES: usize = 192;

#[derive(Clone)]
struct ByMemory;

impl Weighter<(u64, u64), Arc<Block>> for ByMemory {
    fn weight(&self, _: &(u64, u64), block: &Arc<Block>) -> u64 {
        (block.memory_bytes() + CACHE_OVERHEAD_BYTES) as u64
    }
}

impl Weighter<(u64, u64), Arc<[u8]>> for ByMemory {
    fn weight(&self, _: &(u64, u64), filter: &Arc<[u8]>) -> u64 {
        (filter.len() + CACHE_OVERHEAD_BYTES) as u64
    }
}

/// Where tables are kept: a directory, and the caches in front of it.
#[derive(Clone)]
pub struct Shelf {
    pub directory: Directory,
    pub sizes: IndexSizes,
    next_id: Arc<AtomicU64>,
    blocks: Arc<Cache<Block>>,
    /// Apart from the blocks, so that a long listing cannot push them out.
    filters: Arc<Cache<[u8]>>,
}

impl Shelf {
    pub fn new(directory: Directory, sizes: IndexSizes) -> Shelf {
        let blocks = new_cache(sizes.block_cache_bytes, 4096);
        let filters = new_cache(sizes.filter_cache_bytes, 2048);
        Shelf { directory, sizes, next_id: Arc::default(), blocks, filters }
    }

    /// The length at which a table's file ends, if [`IndexSizes::table_bytes`] has not ended it.
    pub fn most_file_bytes(&self) -> u64 {
        let total_bytes = self.directory.space().map_or(u64::MAX, |space| space.total_bytes);
        (total_bytes / TABLES_IN_DISK).max(LEAST_TABLE_BYTES)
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

    pub fn open(&self, label: Label) -> Result<Arc<Table>> {
        let file = self.directory.open_table(label.id)?;
        let (blocks, filters) = (self.blocks.clone(), self.filters.clone());
        let mut table = Table { label, file, contents: Contents::default(), blocks, filters };
        let contents = postcard::from_bytes(&table.read(label.contents)?);
        table.contents = contents.map_err(|_| table.damaged(label.contents))?;
        Ok(Arc::new(table))
    }

    /// Removes tables that no manifest names. Views that have them open can still read them.
    pub fn remove(&self, ids: &[u64]) {
        if ids.is_empty() {
            return;
        }
        ids.iter().for_each(|&id| self.directory.remove(&Numbered::table(id)));
        self.blocks.retain(|(id, _), _| !ids.contains(id));
        self.filters.retain(|(id, _), _| !ids.contains(id));
    }
}

/// Whether a read goes through the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    Cached,
    /// For blocks that will not be wanted again.
    Once,
}

/// An open table. It is never empty.
pub struct Table {
    pub label: Label,
    pub contents: Contents,
    file: Arc<dyn File>,
    blocks: Arc<Cache<Block>>,
    filters: Arc<Cache<[u8]>>,
}

impl Table {
    pub fn id(&self) -> u64 {
        self.label.id
    }

    pub fn file_bytes(&self) -> u64 {
        self.label.contents.offset + u64::from(self.label.contents.len)
    }

    /// Its bytes and those that it hides: the most garbage that compacting it could free.
    pub fn weight_bytes(&self) -> u64 {
        self.contents.raw_bytes + self.contents.hidden_bytes
    }

    pub fn chapter_count(&self) -> usize {
        self.contents.chapters.len()
    }

    pub fn first_key(&self) -> &[u8] {
        &self.contents.first_key
    }

    pub fn last_key(&self) -> &[u8] {
        &self.contents.chapters[self.chapter_count() - 1].last_key
    }

    fn chapters_from(&self, key: &[u8]) -> &[Chapter] {
        let chapters = &self.contents.chapters;
        &chapters[chapters.partition_point(|chapter| &chapter.last_key[..] < key)..]
    }

    /// The chapter that may hold `key`, unless the table surely does not.
    pub fn probe(&self, key: &[u8], hash: KeyHash) -> Result<Option<&Chapter>> {
        if key < self.first_key() {
            return Ok(None);
        }
        let Some(chapter) = self.chapters_from(key).first() else { return Ok(None) };
        let load = || self.read(chapter.filter).map(Arc::from);
        let filter = cached(&self.filters, (self.id(), chapter.filter.offset), load)?;
        Ok(filter::may_hold(&filter, hash).then_some(chapter))
    }

    /// The key's value or tombstone, if it has one here.
    pub fn get(&self, key: &[u8], hash: KeyHash) -> Result<Option<Option<Bytes>>> {
        let Some(chapter) = self.probe(key, hash)? else { return Ok(None) };
        let directory = self.block(chapter.directory, Reading::Cached)?;
        let block = self.block(self.listed(&directory, directory.seek(key))?, Reading::Cached)?;
        let at = block.seek(key);
        Ok((block.key(at) == Some(key)).then(|| block.value(at)))
    }

    /// The entries from `from` on.
    pub fn scan(&self, from: Bytes, reading: Reading) -> Entries<'_> {
        let chapters = self.chapters_from(&from).iter();
        let directories = chapters.map(move |chapter| self.block(chapter.directory, reading));
        let blocks = each_from(directories, from.clone(), move |directory, at| {
            self.block(self.listed(directory, at)?, reading)
        });
        Box::new(each_from(blocks, from, |block, at| Ok::<Entry, _>(block.entry(at))))
    }

    /// Checks the stored bytes of a chapter, and with the first those of the header and the
    /// contents. Returns about how many there were.
    pub fn scrub(&self, shelf: &Shelf, chapter: usize) -> Result<u64> {
        if chapter == 0 {
            shelf.directory.check_header(&*self.file, self.id())?;
        }
        let Chapter { directory, filter, .. } = self.contents.chapters[chapter];
        let listing = self.block(directory, Reading::Once)?;
        let blocks = (0..listing.len()).map(|at| self.listed(&listing, at));
        let others = iter::once(filter).chain((chapter == 0).then_some(self.label.contents));
        blocks.chain(others.map(Ok)).map(|pointer| Ok(self.read(pointer?)?.len() as u64)).sum()
    }

    /// Checks every byte of a table that another server built, and all that a read takes for
    /// granted of its form. Returns whether every entry `is_sound`.
    pub fn verify(&self, is_sound: RowCheck) -> Result<bool> {
        let require = |holds| if holds { Ok(()) } else { Err(self.damaged(self.label.contents)) };
        let inside = |pointer: Pointer| {
            let end = pointer.offset.saturating_add(pointer.len.into());
            require(pointer.len > 0 && end <= self.file_bytes()).map(|()| pointer)
        };
        let mut last_key = None::<Bytes>;
        for chapter in &self.contents.chapters {
            self.read(inside(chapter.filter)?)?;
            let directory = self.block(inside(chapter.directory)?, Reading::Once)?;
            for at in 0..directory.len() {
                let block = self.block(inside(self.listed(&directory, at)?)?, Reading::Once)?;
                for (key, value) in (0..block.len()).map(|at| block.entry(at)) {
                    require(last_key.map_or(key == self.first_key(), |last| last < key))?;
                    if !is_sound(&key, value.as_deref()) {
                        return Ok(false);
                    }
                    last_key = Some(key);
                }
                require(block.len() > 0 && directory.key(at) == last_key.as_deref())?;
            }
            require(directory.len() > 0 && last_key.as_ref() == Some(&chapter.last_key))?;
        }
        require(last_key.is_some()).map(|()| true)
    }

    /// Some of its stored bytes, for another server to verify.
    pub fn read_unchecked(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let bytes = self.file.read_at(offset, len);
        bytes.map_err(|error| StoreError::io(&table_path(self.id()), error))
    }

    fn listed(&self, directory: &Block, at: usize) -> Result<Pointer> {
        let pointer = directory.value(at).and_then(|value| postcard::from_bytes(&value).ok());
        pointer.ok_or_else(|| self.damaged(self.label.contents))
    }

    fn block(&self, pointer: Pointer, reading: Reading) -> Result<Arc<Block>> {
        let load = || {
            let block = Block::decode(&self.read(pointer)?);
            block.map(Arc::new).ok_or_else(|| self.damaged(pointer))
        };
        match reading {
            Reading::Cached => cached(&self.blocks, (self.id(), pointer.offset), load),
            Reading::Once => load(),
        }
    }

    fn read(&self, pointer: Pointer) -> Result<Vec<u8>> {
        let bytes = self.read_unchecked(pointer.offset, pointer.len as usize)?;
        if checksum(&bytes) == pointer.sum { Ok(bytes) } else { Err(self.damaged(pointer)) }
    }

    fn damaged(&self, pointer: Pointer) -> StoreError {
        StoreError::Damaged(format!("{}: bad bytes at {}", table_path(self.id()), pointer.offset))
    }
}

fn cached<T: ?Sized>(
    cache: &Cache<T>,
    key: (u64, u64),
    load: impl FnOnce() -> Result<Arc<T>>,
) -> Result<Arc<T>>
where
    ByMemory: Weighter<(u64, u64), Arc<T>>,
{
    match cache.get(&key) {
        Some(found) => Ok(found),
        None => load().inspect(|loaded| cache.insert(key, loaded.clone())),
    }
}

/// What `pick` makes of each entry of `blocks`, from the key `from` on.
fn each_from<T>(
    mut blocks: impl Iterator<Item = Result<Arc<Block>>>,
    from: Bytes,
    pick: impl Fn(&Block, usize) -> Result<T>,
) -> impl Iterator<Item = Result<T>> {
    let mut from = Some(from);
    let mut current: Option<(Arc<Block>, std::ops::Range<usize>)> = None;
    iter::from_fn(move || {
        loop {
            if let Some((block, places)) = &mut current
                && let Some(at) = places.next()
            {
                return Some(pick(block, at));
            }
            let block = match blocks.next()? {
                Ok(block) => block,
                Err(error) => return Some(Err(error)),
            };
            let places = from.take().map_or(0, |from| block.seek(&from))..block.len();
            current = Some((block, places));
        }
    })
}
