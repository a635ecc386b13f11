//! The manifest: the small file that says which tables make up the index.
//!
//! It is replaced whole at every commit, so it must stay small however many tables there are. A
//! large index therefore keeps the summaries of its levels' tables in an *inventory*, which is
//! itself a run of tables, and the manifest holds only the edits since that was written. A table
//! that comes and goes leaves no edit, so only long-lived tables lead to a new inventory. A start
//! reads the inventory, and opens no table that it lists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::builder::RunBuilder;
use super::files::MANIFEST;
use super::run::{self, Run};
use super::scrub::Cursor;
use super::table::{CachePolicy, Pointer, Summary, Table, TableRef};
use super::table_dir::TableDir;
use super::tree::{LEVELS, Tree};
use crate::{Result, StoreError, note};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    fresh: Vec<Vec<TableRef>>,
    /// The tables of the inventory. Its rows map a level, and a place in that level, to a
    /// [`Summary`].
    inventory: Vec<TableRef>,
    /// The ids of the tables in the inventory that have been removed since it was written.
    removed: BTreeSet<u64>,
    /// The level and the contents of each table that is not in the inventory, by its id.
    added: BTreeMap<u64, (u8, Pointer)>,
    first_id: u64,
    /// Every file had a lower id than this when the manifest was saved.
    pub next_id: u64,
    scrubbed: Cursor,
}

impl Manifest {
    pub fn load(table_dir: &TableDir) -> Result<Manifest> {
        let manifest = note::read(&*table_dir.directory.disk, table_dir.directory.owner, MANIFEST)?;
        manifest.ok_or_else(|| StoreError::Damaged(format!("{MANIFEST} is missing")))
    }

    /// The tree that it describes.
    pub fn open(self, table_dir: &TableDir) -> Result<Tree> {
        let open_run = |table_refs: &Vec<TableRef>| {
            table_refs
                .iter()
                .map(|&table_ref| table_dir.open(table_ref))
                .collect::<Result<_>>()
                .map(Run::new)
        };
        let malformed = || StoreError::Damaged(format!("{MANIFEST} lists a table wrongly"));
        let inventory = open_run(&self.inventory)?;
        let mut levels: [Vec<Arc<Table>>; LEVELS] = Default::default();
        let mut place = |level: u8, table| {
            levels.get_mut(usize::from(level)).map(|run| run.push(table)).ok_or_else(malformed)
        };
        for row in run::scan(&inventory, Bytes::new(), CachePolicy::Bypass) {
            let (key, value) = row?;
            let summary = value.and_then(|value| postcard::from_bytes::<Summary>(&value).ok());
            let (&level, summary) = key.first().zip(summary).ok_or_else(malformed)?;
            if !self.removed.contains(&summary.0.id) {
                place(level, table_dir.recall(summary))?;
            }
        }
        for (&id, &(level, contents)) in &self.added {
            place(level, table_dir.open(TableRef { id, contents })?)?;
        }
        levels.iter_mut().for_each(|run| run.sort_by(|a, b| a.first_key().cmp(b.first_key())));
        Ok(Tree {
            fresh: self.fresh.iter().map(open_run).collect::<Result<_>>()?,
            levels: levels.map(Run::new),
            inventory,
            first_id: self.first_id,
            scrubbed: self.scrubbed.clone(),
            manifest: Arc::new(self),
        })
    }

    /// Durably replaces the manifest of `old` with one of `tree`. After [`StoreError::Full`] nothing
    /// has changed.
    pub fn save(table_dir: &TableDir, old: &Tree, tree: &mut Tree) -> Result<()> {
        let mut manifest = Manifest::clone(&old.manifest);
        manifest.record_edits(old, tree);
        let mut builder = manifest.shorten(table_dir, old.manifest.edits(), tree)?;
        let table_refs = |run: &Run| run.iter().map(|table| table.table_ref).collect();
        manifest.fresh = tree.fresh.iter().map(table_refs).collect();
        manifest.inventory = table_refs(&tree.inventory);
        manifest.first_id = tree.first_id;
        manifest.next_id = table_dir.next_id();
        manifest.scrubbed = tree.scrubbed.clone();
        let saved =
            note::save(&*table_dir.directory.disk, table_dir.directory.owner, MANIFEST, &manifest);
        if saved != Err(StoreError::Full) {
            builder.iter_mut().for_each(RunBuilder::adopt);
        }
        tree.manifest = Arc::new(manifest);
        saved
    }

    fn edits(&self) -> usize {
        self.added.len() + self.removed.len()
    }

    /// Records the tables that were added and removed. Unchanged levels cost nothing.
    fn record_edits(&mut self, old: &Tree, new: &Tree) {
        let levels = || old.levels.iter().zip(&new.levels).zip(0..);
        for table in levels().flat_map(|((old, new), _)| old.without(new)) {
            if self.added.remove(&table.id()).is_none() {
                self.removed.insert(table.id());
            }
        }
        for ((old, new), level) in levels() {
            self.add(level, new.without(old));
        }
    }

    fn add<'a>(&mut self, level: u8, tables: impl Iterator<Item = &'a Arc<Table>>) {
        self.added.extend(tables.map(|table| (table.id(), (level, table.table_ref.contents))));
    }

    /// Writes a new inventory if there are too many edits, or drops the inventory of a tree that
    /// has become small. Returns the builder of the new inventory, if any.
    ///
    /// If the disk has no room for an inventory the edits stay, since this commit may be the one
    /// that frees space. The next attempt waits for as many edits again, because a failed one has
    /// written a lot for nothing.
    fn shorten(
        &mut self,
        table_dir: &TableDir,
        old_edits: usize,
        tree: &mut Tree,
    ) -> Result<Option<RunBuilder>> {
        let tables = tree.levels.iter().map(|run| run.len()).sum::<usize>();
        // Every commit writes all the edits, and every inventory lists all the tables. The total
        // cost is least when the limit on edits grows with the square root of the number of tables.
        let max_edits = table_dir.sizes.manifest_edits.max(2 * tables.isqrt());
        if tables <= table_dir.sizes.manifest_edits {
            if !tree.inventory.is_empty() {
                self.forget_edits(tree, Run::default());
                tree.levels.iter().zip(0..).for_each(|(run, level)| self.add(level, run.iter()));
            }
        } else if self.edits() / max_edits > old_edits / max_edits {
            match write_inventory(table_dir, tree) {
                Ok((builder, inventory)) => {
                    tracing::debug!("wrote an inventory of the index's tables");
                    self.forget_edits(tree, inventory);
                    return Ok(Some(builder));
                }
                Err(StoreError::Full) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    fn forget_edits(&mut self, tree: &mut Tree, inventory: Run) {
        tree.inventory = inventory;
        self.added.clear();
        self.removed.clear();
    }
}

fn write_inventory(table_dir: &TableDir, tree: &Tree) -> Result<(RunBuilder, Run)> {
    // An inventory may take an eighth of the free space, which leaves the rest for compaction and
    // the Raft log.
    let max_bytes = table_dir.free_bytes()? / 8;
    // It is read whole, and every manifest lists its tables, so they are made as large as is
    // allowed.
    let mut builder = RunBuilder::for_level(table_dir, u64::MAX);
    for (run, level) in tree.levels.iter().zip(0u8..) {
        for (table, place) in run.iter().zip(0u32..) {
            let key = [&[level], &place.to_be_bytes()[..]].concat();
            let value = postcard::to_stdvec(&table.summary()).expect("a summary can be encoded");
            builder.add(&key, Some(&value), 0)?;
            if builder.written_bytes() > max_bytes {
                return Err(StoreError::Full);
            }
        }
    }
    let inventory = builder.finish()?;
    Ok((builder, inventory))
}
