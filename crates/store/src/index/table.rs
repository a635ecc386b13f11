//! Tables: immutable files of sorted entries.
//!
//! ```text
//! table = header | group... | contents | root
//! group = block... | directory | filter | section, after every so many groups
//! ```
//!
//! Directories, sections and the root form a three-level index within the file. Each is a block
//! that maps the last key of a part to where that part is. A directory lists the blocks of its
//! group, a section lists [`BlockGroup`]s, and the root lists the sections. A table with few groups
//! has no sections, and its root lists the groups.
//!
//! Only the [`Contents`] and the last key stay in memory, however large the table is, unless it is
//! [`Young`]. Everything else, including the open file, goes through the [`Caches`].

use std::iter;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardwright_core::model::index::RowCheck;
use shardwright_core::model::seal::checksum;

use super::block::Block;
use super::cache::{Cache, Caches, Part};
use super::files::table_path;
use super::filter::{self, KeyHash};
use super::sieve::Sieve;
use super::{Entries, Entry};
use crate::{Result, StoreError};

/// The position and the checksum of a part of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    pub offset: u64,
    pub len: u32,
    pub sum: u32,
}

/// How the manifest names a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRef {
    pub id: u64,
    /// Where its [`Contents`] and its root are. They are the last bytes of the file.
    pub contents: Pointer,
}

/// A table's first key, and its statistics.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    pub first_key: Bytes,
    pub raw_bytes: u64,
    pub tombstones: u64,
    /// An estimate of the bytes in older tables that its tombstones hide.
    pub hidden_bytes: u64,
    pub has_sections: bool,
}

/// All that is kept in memory of a table. The last field is its last key.
pub type Summary = (TableRef, Contents, Bytes);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BlockGroup {
    pub mean_entry_bytes: u64,
    pub directory: Pointer,
    pub filter: Pointer,
}

/// Whether a read goes through the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CachePolicy {
    Cached,
    /// For blocks that will not be wanted again.
    Bypass,
}

/// A table. It is never empty.
pub struct Table {
    pub table_ref: TableRef,
    pub contents: Contents,
    last_key: Bytes,
    caches: Arc<Caches>,
    young: OnceLock<Young>,
}

/// What a young table keeps in memory. Most lookups end in such tables, and all lanes would contend for
/// their few sections in the cache. Those take about a tenth of what the sieve does.
struct Young {
    sieve: Sieve,
    sections: Vec<Arc<Block>>,
}

impl Young {
    fn group_for(&self, key: &[u8]) -> Option<BlockGroup> {
        let is_before = |it: &Arc<Block>| it.key(it.len().saturating_sub(1)) < Some(key);
        let section = self.sections.get(self.sections.partition_point(is_before))?;
        section.listed(section.seek(key))
    }
}

impl Table {
    pub fn new((table_ref, contents, last_key): Summary, caches: Arc<Caches>) -> Table {
        Table { table_ref, contents, last_key, caches, young: OnceLock::new() }
    }

    pub fn open(table_ref: TableRef, caches: Arc<Caches>) -> Result<Table> {
        caches.reopen(table_ref.id)?;
        let table = Table::new((table_ref, Contents::default(), Bytes::new()), caches);
        let (contents, root) = table.read_contents()?;
        let last_key = root.len().checked_sub(1).and_then(|last| root.key(last));
        let last_key = Bytes::copy_from_slice(last_key.ok_or_else(|| table.malformed())?);
        Ok(Table { contents, last_key, ..table })
    }

    /// Gives it a sieve of these keys, which are all that it has, if there is memory for one.
    pub fn add_sieve(&self, keys: &[KeyHash]) -> Result<()> {
        if let Some(sieve) = Sieve::new(keys, &self.caches.sieve_budget) {
            let sections =
                self.sections(&Bytes::new(), CachePolicy::Bypass).collect::<Result<_>>()?;
            self.young.get_or_init(|| Young { sieve, sections });
        }
        Ok(())
    }

    /// Whether what is in memory shows that it lacks a key.
    fn rules_out(&self, key: &[u8], hash: KeyHash) -> bool {
        self.young.get().is_some_and(|young| !young.sieve.may_hold(hash))
            || key < self.first_key()
            || key > self.last_key()
    }

    pub fn id(&self) -> u64 {
        self.table_ref.id
    }

    pub fn summary(&self) -> Summary {
        (self.table_ref, self.contents.clone(), self.last_key.clone())
    }

    pub fn file_bytes(&self) -> u64 {
        self.table_ref.contents.offset + u64::from(self.table_ref.contents.len)
    }

    /// Its own bytes, plus those that its tombstones delete. That bounds the garbage that
    /// compacting it could free.
    pub fn weight_bytes(&self) -> u64 {
        self.contents.raw_bytes + self.contents.hidden_bytes
    }

    pub fn first_key(&self) -> &[u8] {
        &self.contents.first_key
    }

    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// The block group that may hold `key`. Returns `None` if the key range or the Bloom filter
    /// rules it out.
    pub fn probe(&self, key: &[u8], hash: KeyHash) -> Result<Option<BlockGroup>> {
        if self.rules_out(key, hash) {
            return Ok(None);
        }
        if let Some(young) = self.young.get() {
            return young.group_for(key).map(Some).ok_or_else(|| self.malformed());
        }
        let mut section = self.root(CachePolicy::Cached)?;
        if self.contents.has_sections {
            section =
                self.section(self.listed(&section, section.seek(key))?, CachePolicy::Cached)?;
        }
        let group: BlockGroup = self.listed(&section, section.seek(key))?;
        let load = || self.read(group.filter).map(Arc::from);
        let filter = self.fetch(&self.caches.filters, group.filter, CachePolicy::Cached, load)?;
        Ok(filter::may_hold(&filter, hash).then_some(group))
    }

    /// The key's value or tombstone, if it has one here.
    pub fn get(&self, key: &[u8], hash: KeyHash) -> Result<Option<Option<Bytes>>> {
        let Some(group) = self.probe(key, hash)? else { return Ok(None) };
        let directory = self.block(group.directory, CachePolicy::Cached)?;
        let block =
            self.block(self.listed(&directory, directory.seek(key))?, CachePolicy::Cached)?;
        Ok(block.get(key))
    }

    /// What [`Table::get`] would find, or `None` if that needs a part that is not cached.
    pub fn get_cached(&self, key: &[u8], hash: KeyHash) -> Option<Option<Option<Bytes>>> {
        if self.rules_out(key, hash) {
            return Some(None);
        }
        let Caches { sections, filters, blocks, .. } = &*self.caches;
        let place = |pointer: Pointer| (self.id(), pointer.offset);
        let below = |listing: &Block| listing.listed(listing.seek(key)).map(place);
        let group = match self.young.get() {
            Some(young) => young.group_for(key)?,
            None => {
                let mut section = sections.get(&place(self.table_ref.contents))?;
                if self.contents.has_sections {
                    section = sections.get(&below(&section)?)?;
                }
                let group: BlockGroup = section.listed(section.seek(key))?;
                if !filter::may_hold(&filters.get(&place(group.filter))?, hash) {
                    return Some(None);
                }
                group
            }
        };
        let intact = |place| blocks.get(&place).filter(|block| block.is_intact());
        let directory = intact(place(group.directory))?;
        Some(intact(below(&directory)?)?.get(key))
    }

    /// The entries from `from` on.
    pub fn scan(&self, from: Bytes, policy: CachePolicy) -> Entries<'_> {
        let directories =
            each_from(self.sections(&from, policy), from.clone(), move |section, at| {
                self.block(self.listed::<BlockGroup>(section, at)?.directory, policy)
            });
        let blocks = each_from(directories, from.clone(), move |directory, at| {
            self.block(self.listed(directory, at)?, policy)
        });
        Box::new(each_from(blocks, from, |block, at| Ok::<Entry, _>(block.entry(at))))
    }

    /// Checks the stored bytes of the block groups from the key `from` on, one at each step, after checking
    /// that the file still has its name. Yields each block group's last key and about its size.
    pub fn scrub(&self, from: Bytes) -> Result<impl Iterator<Item = Result<(Bytes, u64)>>> {
        self.caches.reopen(self.id())?;
        Ok(each_from(self.sections(&from, CachePolicy::Bypass), from, |section, at| {
            let BlockGroup { directory, filter, .. } = self.listed(section, at)?;
            let listing = self.block(directory, CachePolicy::Bypass)?;
            let parts = (0..listing.len()).map(|at| self.listed(&listing, at)).chain([Ok(filter)]);
            let sizes = parts.map(|pointer| Ok(self.read(pointer?)?.len() as u64));
            Ok((section.entry(at).0, sizes.sum::<Result<u64>>()?))
        }))
    }

    /// Verifies a table that another server built: every checksum, and the order and structure that
    /// reads rely on. Returns whether every entry passes `is_sound`.
    pub fn verify(&self, is_sound: RowCheck) -> Result<bool> {
        let height = if self.contents.has_sections { 3 } else { 2 };
        self.verify_below(&*self.root(CachePolicy::Bypass)?, height, &mut None, is_sound)
    }

    /// Verifies a part and all that it lists. Its height is 0 if it is a block of entries, 1 if it is a
    /// directory, and 2 if it lists block groups. `last_key` is that of the last entry before it.
    fn verify_below(
        &self,
        part: &Block,
        height: u8,
        last_key: &mut Option<Bytes>,
        is_sound: RowCheck,
    ) -> Result<bool> {
        let require = |holds| if holds { Ok(()) } else { Err(self.malformed()) };
        let inside = |pointer: Pointer| {
            let end = pointer.offset.saturating_add(pointer.len.into());
            require(pointer.len > 0 && end <= self.file_bytes()).map(|()| pointer)
        };
        require(part.len() > 0)?;
        for at in 0..part.len() {
            let (key, value) = part.entry(at);
            if height == 0 {
                require(last_key.as_ref().map_or(key == self.first_key(), |last| *last < key))?;
                if !is_sound(&key, value.as_deref()) {
                    return Ok(false);
                }
                *last_key = Some(key);
                continue;
            }
            let pointer = if height == 2 {
                let group: BlockGroup = self.listed(part, at)?;
                self.read(inside(group.filter)?)?;
                group.directory
            } else {
                self.listed(part, at)?
            };
            if !self.verify_below(
                &*self.read_block(inside(pointer)?)?,
                height - 1,
                last_key,
                is_sound,
            )? {
                return Ok(false);
            }
            require(*last_key == Some(key))?;
        }
        Ok(true)
    }

    /// Some of its stored bytes, for another server to verify.
    pub fn read_unchecked(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        self.caches.reads.during(|| {
            let bytes = self.caches.file(self.id())?.read_at(offset, len);
            bytes.map_err(|error| StoreError::read(&table_path(self.id()), error))
        })
    }

    /// The blocks that list its block groups, from the one that lists the key `from` on.
    fn sections(
        &self,
        from: &Bytes,
        policy: CachePolicy,
    ) -> Box<dyn Iterator<Item = Result<Arc<Block>>> + '_> {
        let root = iter::once_with(move || self.root(policy));
        if !self.contents.has_sections {
            return Box::new(root);
        }
        let section = move |root: &Block, at| self.section(self.listed(root, at)?, policy);
        Box::new(each_from(root, from.clone(), section))
    }

    fn listed<T: DeserializeOwned>(&self, listing: &Block, at: usize) -> Result<T> {
        listing.listed(at).ok_or_else(|| self.malformed())
    }

    fn root(&self, policy: CachePolicy) -> Result<Arc<Block>> {
        let load = || self.read_contents().map(|(_, root)| Arc::new(root));
        self.fetch(&self.caches.sections, self.table_ref.contents, policy, load)
    }

    fn section(&self, pointer: Pointer, policy: CachePolicy) -> Result<Arc<Block>> {
        self.fetch(&self.caches.sections, pointer, policy, || self.read_block(pointer))
    }

    fn block(&self, pointer: Pointer, policy: CachePolicy) -> Result<Arc<Block>> {
        let block =
            self.fetch(&self.caches.blocks, pointer, policy, || self.read_block(pointer))?;
        // A bit may have flipped while it was cached.
        if block.is_intact() { Ok(block) } else { self.read_block(pointer) }
    }

    fn fetch<T: Part + ?Sized>(
        &self,
        cache: &Cache<T>,
        pointer: Pointer,
        policy: CachePolicy,
        load: impl FnOnce() -> Result<Arc<T>>,
    ) -> Result<Arc<T>> {
        if policy == CachePolicy::Bypass {
            return load();
        }
        let place = (self.id(), pointer.offset);
        match cache.get(&place) {
            Some(found) => Ok(found),
            None => load().inspect(|loaded| cache.insert(place, loaded.clone())),
        }
    }

    fn read_contents(&self) -> Result<(Contents, Block)> {
        let bytes = self.read(self.table_ref.contents)?;
        let (contents, root) = postcard::take_from_bytes(&bytes).map_err(|_| self.malformed())?;
        Ok((contents, Block::decode(root).ok_or_else(|| self.malformed())?))
    }

    fn read_block(&self, pointer: Pointer) -> Result<Arc<Block>> {
        Block::decode(&self.read(pointer)?).map(Arc::new).ok_or_else(|| self.damaged(pointer))
    }

    fn read(&self, pointer: Pointer) -> Result<Vec<u8>> {
        let error = match self.read_unchecked(pointer.offset, pointer.len as usize) {
            Ok(bytes) if checksum(&bytes) == pointer.sum => return Ok(bytes),
            Ok(_) => self.damaged(pointer),
            Err(error) => error,
        };
        // Another server's file must be reported as that and not as damage, and only its header
        // shows which it is.
        match self.caches.reopen(self.id()) {
            Err(foreign @ (StoreError::Foreign { .. } | StoreError::Unsupported(_))) => {
                Err(foreign)
            }
            _ => Err(error),
        }
    }

    fn malformed(&self) -> StoreError {
        self.damaged(self.table_ref.contents)
    }

    fn damaged(&self, pointer: Pointer) -> StoreError {
        StoreError::Damaged(format!("{}: bad bytes at {}", table_path(self.id()), pointer.offset))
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
