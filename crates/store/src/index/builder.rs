//! Writing sorted entries out as a run of [tables](super::table).

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use shardwright_core::model::index::KeyTest;
use shardwright_core::model::seal::checksum;
use shardwright_env::File;

use super::IndexSizes;
use super::block::BlockBuilder;
use super::files::table_path;
use super::filter::{self, KeyHash};
use super::run::Run;
use super::table::{BlockGroup, Contents, Pointer, Table, TableRef};
use super::table_dir::TableDir;
use crate::{Result, StoreError};

/// A larger level has larger tables, so that it has about this many, up to the limit of
/// [`IndexSizes::table_growth`].
const TABLES_IN_LEVEL: u64 = 256;
/// A level gets sieves while it is at most this many times the size of the cache for filters. With
/// rows of the usual size, they then take a tenth of that.
const SIEVED_LEVEL_FACTOR: u64 = 8;
/// A section lists twice as many block groups as a group has blocks.
const SECTION_FACTOR: usize = 2;

/// Builds one run. Dropping it removes the files that it made, unless [`RunBuilder::adopt`] was
/// called.
pub struct RunBuilder {
    table_dir: TableDir,
    open: Option<TableBuilder>,
    tables: Vec<Arc<Table>>,
    made: Vec<u64>,
    last_key: Option<Vec<u8>>,
    /// The total size of the tables that it has finished.
    ended_bytes: u64,
    max_file_bytes: u64,
    /// The keys of the open table, if its tables get sieves.
    sieved: Option<Vec<KeyHash>>,
}

impl RunBuilder {
    pub fn new(table_dir: &TableDir) -> RunBuilder {
        let max_file_bytes = table_dir.max_file_bytes();
        let table_dir = table_dir.clone();
        RunBuilder {
            table_dir,
            open: None,
            tables: Vec::new(),
            made: Vec::new(),
            last_key: None,
            ended_bytes: 0,
            max_file_bytes,
            sieved: Some(Vec::new()),
        }
    }

    /// A builder for a level that has about this many bytes of entries.
    pub fn for_level(table_dir: &TableDir, level_bytes: u64) -> RunBuilder {
        let mut builder = RunBuilder::new(table_dir);
        let sizes = &mut builder.table_dir.sizes;
        let growth =
            (level_bytes / TABLES_IN_LEVEL / sizes.table_bytes).clamp(1, sizes.table_growth);
        sizes.table_bytes *= growth;
        sizes.table_tombstones *= growth;
        builder.sieved.take_if(|_| level_bytes / SIEVED_LEVEL_FACTOR > sizes.filter_cache_bytes);
        builder
    }

    /// Adds an entry that will lie above the runs `older`. A tombstone is left out if their filters
    /// show that they lack its key, so a short-lived key is never compacted down the tree.
    pub fn add_above<'a>(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        older: impl IntoIterator<Item = &'a Run>,
    ) -> Result<()> {
        if value.is_some() {
            return self.add(key, value, 0);
        }
        let hash = KeyHash::of(key);
        for run in older {
            if let Some(table) = run.table_for(key)
                && let Some(group) = table.probe(key, hash)?
            {
                return self.add(key, value, group.mean_entry_bytes);
            }
        }
        Ok(())
    }

    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>, hidden_bytes: u64) -> Result<()> {
        let ascends = self.last_key.as_deref().is_none_or(|last| last < key);
        assert!(ascends, "the keys of a run must ascend");
        let table = match &mut self.open {
            Some(table) => table,
            None => {
                let table = TableBuilder::create(&self.table_dir, key)?;
                self.made.push(table.id);
                self.open.insert(table)
            }
        };
        let hash = KeyHash::of(key);
        self.sieved.iter_mut().for_each(|keys| keys.push(hash));
        table.add(key, hash, value, hidden_bytes)?;
        key.clone_into(self.last_key.get_or_insert_default());
        let is_full = table.is_full() || table.file_bytes() >= self.max_file_bytes;
        if is_full { self.end_table() } else { Ok(()) }
    }

    /// Adds an entry without checking its order, to build the malformed tables that tests need.
    #[cfg(test)]
    pub fn add_in_any_order(&mut self, (key, value): super::Entry) -> Result<()> {
        self.last_key = None;
        self.add(&key, value.as_deref(), 0)
    }

    /// Whether a table is under a quarter of the size that this builder makes. The file's length
    /// alone may not show that, since even a table of one entry repeats the key three times.
    pub fn is_small(&self, table: &Table) -> bool {
        let IndexSizes { table_bytes, block_bytes, group_blocks, .. } = self.table_dir.sizes;
        // `table_bytes` ends a table only where a block group ends.
        let full_bytes = table_bytes.max((block_bytes * group_blocks) as u64);
        table.weight_bytes() < full_bytes / 4
            && table.file_bytes().min(table.contents.raw_bytes) < self.max_file_bytes / 4
    }

    /// The size at which its tables end.
    pub fn table_bytes(&self) -> u64 {
        self.table_dir.sizes.table_bytes
    }

    /// Whether a table has been begun and not yet ended.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// About how much it has written.
    pub fn written_bytes(&self) -> u64 {
        self.ended_bytes + self.open.as_ref().map_or(0, TableBuilder::file_bytes)
    }

    /// Adds an existing table to the run, without rewriting it.
    pub fn keep(&mut self, table: &Arc<Table>) -> Result<()> {
        self.end_table()?;
        self.tables.push(table.clone());
        Ok(())
    }

    /// Takes over the tables of a builder whose keys all follow those of this one.
    pub fn append(&mut self, mut later: RunBuilder) -> Result<()> {
        self.end_table()?;
        later.end_table()?;
        if let Some((last, next)) = self.tables.last().zip(later.tables.first()) {
            assert!(last.last_key() < next.first_key(), "the keys of a run must ascend");
        }
        self.tables.append(&mut later.tables);
        self.made.append(&mut later.made);
        self.ended_bytes += later.ended_bytes;
        self.last_key = later.last_key.take().or(self.last_key.take());
        Ok(())
    }

    pub fn end_table(&mut self) -> Result<()> {
        if let (Some(table), Some(last_key)) = (self.open.take(), &self.last_key) {
            let table = self.table_dir.open(table.finish(last_key)?)?;
            if let Some(keys) = &mut self.sieved {
                table.add_sieve(keys)?;
                keys.clear();
            }
            self.ended_bytes += table.file_bytes();
            self.tables.push(table);
        }
        Ok(())
    }

    /// Makes the run's files and their names durable. Once that has succeeded, it may be repeated.
    pub fn finish(&mut self) -> Result<Run> {
        self.end_table()?;
        if !self.made.is_empty() {
            self.table_dir.directory.sync_names()?;
        }
        // Check that every table is there, in case `index/` was remounted while they were written.
        self.made.iter().try_for_each(|&id| self.table_dir.directory.open_table(id).map(drop))?;
        Ok(Run::new(self.tables.clone()))
    }

    /// Leaves the files in place, because a manifest may name them.
    pub fn adopt(&mut self) {
        self.made.clear();
    }
}

impl Drop for RunBuilder {
    fn drop(&mut self) {
        self.table_dir.remove(&self.made);
    }
}

struct TableBuilder {
    id: u64,
    sizes: IndexSizes,
    dense_keys: Option<KeyTest>,
    file: Arc<dyn File>,
    written_bytes: u64,
    /// The finished blocks of the current group, which is written in one call.
    pending: Vec<u8>,
    contents: Contents,
    block: BlockBuilder,
    group: GroupBuilder,
    /// The block groups since the last section.
    section: BlockBuilder,
    /// The sections so far.
    root: BlockBuilder,
}

/// Beyond this length, a key makes its block larger: by one usual block for every few bytes.
const SHORT_KEY_BYTES: usize = 64;
const KEY_BYTES_PER_BLOCK: usize = 5;

#[derive(Default)]
struct GroupBuilder {
    directory: BlockBuilder,
    /// Its size so far, in blocks of the usual size.
    blocks: usize,
    raw_bytes: u64,
    keys: Vec<KeyHash>,
}

impl TableBuilder {
    fn create(table_dir: &TableDir, first_key: &[u8]) -> Result<TableBuilder> {
        let id = table_dir.new_id();
        Ok(TableBuilder {
            id,
            sizes: table_dir.sizes,
            dense_keys: table_dir.dense_keys.get().copied(),
            file: table_dir.directory.create_table(id)?,
            written_bytes: 0,
            pending: table_dir.directory.table_header(id),
            contents: Contents {
                first_key: Bytes::copy_from_slice(first_key),
                ..Contents::default()
            },
            block: BlockBuilder::default(),
            group: GroupBuilder::default(),
            section: BlockBuilder::default(),
            root: BlockBuilder::default(),
        })
    }

    fn file_bytes(&self) -> u64 {
        self.written_bytes + self.pending.len() as u64
    }

    fn is_full(&self) -> bool {
        self.contents.raw_bytes >= self.sizes.table_bytes
            || self.contents.tombstones >= self.sizes.table_tombstones
    }

    fn add(
        &mut self,
        key: &[u8],
        hash: KeyHash,
        value: Option<&[u8]>,
        hidden_bytes: u64,
    ) -> Result<()> {
        self.block.add(key, value);
        self.group.keys.push(hash);
        self.contents.tombstones += u64::from(value.is_none());
        self.contents.hidden_bytes += hidden_bytes;
        // The directory repeats each block's last key, so blocks of long keys are several times as large.
        let longer_bytes = key.len().saturating_sub(SHORT_KEY_BYTES);
        let blocks = (longer_bytes / KEY_BYTES_PER_BLOCK).min(self.sizes.group_blocks / 4).max(1);
        if self.block.raw_bytes() >= blocks * self.sizes.block_bytes {
            self.end_block(key);
            self.group.blocks += blocks;
        }
        if self.group.blocks >= self.sizes.group_blocks {
            self.end_group(key)?;
        }
        Ok(())
    }

    fn end_block(&mut self, last_key: &[u8]) {
        self.group.raw_bytes += self.block.raw_bytes() as u64;
        let stored = match self.dense_keys.is_some_and(|may_be_dense| may_be_dense(last_key)) {
            true => self.block.finish_densely(),
            false => self.block.finish(),
        };
        let pointer = self.push(&stored);
        self.group.directory.list(last_key, &pointer);
    }

    fn end_group(&mut self, last_key: &[u8]) -> Result<()> {
        let mut built = mem::take(&mut self.group);
        let group = BlockGroup {
            mean_entry_bytes: built.raw_bytes / built.keys.len() as u64,
            directory: self.push(&built.directory.finish()),
            filter: self.push(&filter::build(&built.keys)),
        };
        self.contents.raw_bytes += built.raw_bytes;
        self.section.list(last_key, &group);
        if self.section.len() == SECTION_FACTOR * self.sizes.group_blocks {
            self.end_section(last_key);
        }
        self.write_pending()
    }

    fn end_section(&mut self, last_key: &[u8]) {
        let stored = self.section.finish();
        let pointer = self.push(&stored);
        self.root.list(last_key, &pointer);
        self.contents.has_sections = true;
    }

    fn finish(mut self, last_key: &[u8]) -> Result<TableRef> {
        if self.block.raw_bytes() > 0 {
            self.end_block(last_key);
        }
        if self.group.directory.len() > 0 {
            self.end_group(last_key)?;
        }
        if self.contents.has_sections && self.section.len() > 0 {
            self.end_section(last_key);
        }
        let root =
            if self.contents.has_sections { self.root.finish() } else { self.section.finish() };
        let contents = postcard::to_stdvec(&self.contents).expect("contents can be encoded");
        let contents = self.push(&[contents, root].concat());
        self.write_pending()?;
        self.file.sync().map_err(|error| StoreError::sync(&table_path(self.id), error))?;
        Ok(TableRef { id: self.id, contents })
    }

    fn push(&mut self, bytes: &[u8]) -> Pointer {
        let offset = self.file_bytes();
        let len = u32::try_from(bytes.len()).expect("an entry is far smaller than 4 GiB");
        self.pending.extend_from_slice(bytes);
        Pointer { offset, len, sum: checksum(bytes) }
    }

    fn write_pending(&mut self) -> Result<()> {
        let written = self.file.write_at(self.written_bytes, &[&self.pending]);
        written.map_err(|error| StoreError::io(&table_path(self.id), error))?;
        self.written_bytes += self.pending.len() as u64;
        self.pending.clear();
        Ok(())
    }
}
