//! Writing sorted entries out as a run of [tables](super::table).

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use shardwright_core::model::seal::checksum;
use shardwright_env::File;

use super::block::BlockBuilder;
use super::files::table_path;
use super::filter::{self, KeyHash};
use super::run::Run;
use super::shelf::Shelf;
use super::table::{Chapter, Contents, Label, Pointer, Table};
use super::{Entry, IndexSizes};
use crate::{Result, StoreError};

/// A level's tables grow with it, so that it has about this many, until they are as large as is allowed.
const TABLES_IN_LEVEL: u64 = 256;
/// A section lists this many times more chapters than a directory lists blocks.
const SECTION_FACTOR: usize = 2;

/// A run in the making. Dropping it removes the files that it made, unless they were adopted.
pub struct RunBuilder {
    shelf: Shelf,
    open: Option<TableBuilder>,
    tables: Vec<Arc<Table>>,
    made: Vec<u64>,
    last_key: Option<Bytes>,
    /// The size of the tables that it has made and ended.
    ended_bytes: u64,
    most_file_bytes: u64,
}

impl RunBuilder {
    pub fn new(shelf: &Shelf) -> RunBuilder {
        let most_file_bytes = shelf.most_file_bytes();
        let shelf = shelf.clone();
        RunBuilder {
            shelf,
            open: None,
            tables: Vec::new(),
            made: Vec::new(),
            last_key: None,
            ended_bytes: 0,
            most_file_bytes,
        }
    }

    /// A builder for a level that has about this many bytes of entries.
    pub fn for_level(shelf: &Shelf, level_bytes: u64) -> RunBuilder {
        let mut builder = RunBuilder::new(shelf);
        let sizes = &mut builder.shelf.sizes;
        let growth =
            (level_bytes / TABLES_IN_LEVEL / sizes.table_bytes).clamp(1, sizes.table_growth);
        sizes.table_bytes *= growth;
        sizes.table_tombstones *= growth;
        builder
    }

    /// Adds an entry that will lie above the runs `older`. A tombstone that has nothing to hide
    /// there is left out, so a key that lives briefly never travels down the tree.
    pub fn add_above<'a>(
        &mut self,
        entry: Entry,
        older: impl IntoIterator<Item = &'a Run>,
    ) -> Result<()> {
        if entry.1.is_some() {
            return self.add(entry, 0);
        }
        let hash = KeyHash::of(&entry.0);
        for run in older {
            if let Some(table) = run.table_for(&entry.0)
                && let Some(chapter) = table.probe(&entry.0, hash)?
            {
                return self.add(entry, chapter.mean_entry_bytes);
            }
        }
        Ok(())
    }

    pub fn add(&mut self, entry: Entry, hidden_bytes: u64) -> Result<()> {
        let ascends = self.last_key.as_ref().is_none_or(|last| *last < entry.0);
        assert!(ascends, "the keys of a run must ascend");
        let table = match &mut self.open {
            Some(table) => table,
            None => {
                let table = TableBuilder::create(&self.shelf, &entry.0)?;
                self.made.push(table.id);
                self.open.insert(table)
            }
        };
        table.add(&entry, hidden_bytes)?;
        self.last_key = Some(entry.0);
        let is_full = table.is_full() || table.file_bytes() >= self.most_file_bytes;
        if is_full { self.end_table() } else { Ok(()) }
    }

    /// Adds an entry wherever its key belongs, as only a faulty server would.
    #[cfg(test)]
    pub fn add_in_any_order(&mut self, entry: Entry) -> Result<()> {
        self.last_key = None;
        self.add(entry, 0)
    }

    /// Whether a table holds far less than those that this makes. Its file may not show that, since
    /// even a table of one entry repeats the key three times.
    pub fn is_small(&self, table: &Table) -> bool {
        let IndexSizes { table_bytes, block_bytes, chapter_blocks, .. } = self.shelf.sizes;
        // `table_bytes` ends a table only where a chapter ends.
        let full_bytes = table_bytes.max((block_bytes * chapter_blocks) as u64);
        table.weight_bytes() < full_bytes / 4
            && table.file_bytes().min(table.contents.raw_bytes) < self.most_file_bytes / 4
    }

    /// Whether a table has been begun and not yet ended.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// About how much it has written.
    pub fn written_bytes(&self) -> u64 {
        self.ended_bytes + self.open.as_ref().map_or(0, TableBuilder::file_bytes)
    }

    /// Adds a table that exists, as it is.
    pub fn keep(&mut self, table: &Arc<Table>) -> Result<()> {
        self.end_table()?;
        self.tables.push(table.clone());
        Ok(())
    }

    pub fn end_table(&mut self) -> Result<()> {
        if let (Some(table), Some(last_key)) = (self.open.take(), &self.last_key) {
            let table = self.shelf.open(table.finish(last_key)?)?;
            self.ended_bytes += table.file_bytes();
            self.tables.push(table);
        }
        Ok(())
    }

    /// Makes the run durable, names and all. Once that has succeeded, it may be repeated.
    pub fn finish(&mut self) -> Result<Run> {
        self.end_table()?;
        if !self.made.is_empty() {
            self.shelf.directory.sync_names()?;
        }
        // The directory may have been another one when some of them were written.
        self.made.iter().try_for_each(|&id| self.shelf.directory.open_table(id).map(drop))?;
        Ok(Run::new(self.tables.clone()))
    }

    /// Leaves the files in place, because a manifest may name them.
    pub fn adopt(&mut self) {
        self.made.clear();
    }
}

impl Drop for RunBuilder {
    fn drop(&mut self) {
        self.shelf.remove(&self.made);
    }
}

struct TableBuilder {
    id: u64,
    sizes: IndexSizes,
    file: Arc<dyn File>,
    written_bytes: u64,
    /// The finished blocks of this chapter, which goes out in one write.
    pending: Vec<u8>,
    contents: Contents,
    block: BlockBuilder,
    chapter: ChapterBuilder,
    /// The chapters since the last section.
    section: BlockBuilder,
    /// The sections so far.
    root: BlockBuilder,
}

#[derive(Default)]
struct ChapterBuilder {
    directory: BlockBuilder,
    raw_bytes: u64,
    keys: Vec<KeyHash>,
}

impl TableBuilder {
    fn create(shelf: &Shelf, first_key: &Bytes) -> Result<TableBuilder> {
        let id = shelf.new_id();
        Ok(TableBuilder {
            id,
            sizes: shelf.sizes,
            file: shelf.directory.create_table(id)?,
            written_bytes: 0,
            pending: shelf.directory.table_header(id),
            contents: Contents { first_key: first_key.clone(), ..Contents::default() },
            block: BlockBuilder::default(),
            chapter: ChapterBuilder::default(),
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

    fn add(&mut self, entry: &Entry, hidden_bytes: u64) -> Result<()> {
        self.block.add(&entry.0, entry.1.as_deref());
        self.chapter.keys.push(KeyHash::of(&entry.0));
        self.contents.tombstones += u64::from(entry.1.is_none());
        self.contents.hidden_bytes += hidden_bytes;
        if self.block.raw_bytes() >= self.sizes.block_bytes {
            self.end_block(&entry.0);
        }
        if self.chapter.directory.len() == self.sizes.chapter_blocks {
            self.end_chapter(&entry.0)?;
        }
        Ok(())
    }

    fn end_block(&mut self, last_key: &Bytes) {
        self.chapter.raw_bytes += self.block.raw_bytes() as u64;
        let stored = self.block.finish();
        let pointer = self.push(&stored);
        self.chapter.directory.list(last_key, &pointer);
    }

    fn end_chapter(&mut self, last_key: &[u8]) -> Result<()> {
        let mut built = mem::take(&mut self.chapter);
        let chapter = Chapter {
            mean_entry_bytes: built.raw_bytes / built.keys.len() as u64,
            directory: self.push(&built.directory.finish()),
            filter: self.push(&filter::build(&built.keys)),
        };
        self.contents.raw_bytes += built.raw_bytes;
        self.section.list(last_key, &chapter);
        if self.section.len() == SECTION_FACTOR * self.sizes.chapter_blocks {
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

    fn finish(mut self, last_key: &Bytes) -> Result<Label> {
        if self.block.raw_bytes() > 0 {
            self.end_block(last_key);
        }
        if self.chapter.directory.len() > 0 {
            self.end_chapter(last_key)?;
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
        Ok(Label { id: self.id, contents })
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
