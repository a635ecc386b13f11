//! Which tables make up the index.
//!
//! Each flush adds a *fresh* run on top, like a file of level 0 in LevelDB. Beneath the fresh runs
//! lie a few levels of one run each, larger and older on the way down. A key's newest entry is the
//! first one met from the top.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::files::{MANIFEST, Numbered, table_path};
use super::manifest::Manifest;
use super::run::{Run, Totals};
use super::scrub::Cursor;
use super::table::Table;
use super::table_dir::TableDir;
use crate::{Result, StoreError};

/// Nine levels are enough for 280 TB of rows. The upper ones stay empty until they are needed.
pub const LEVELS: usize = 9;

#[derive(Clone, Default)]
pub struct Tree {
    /// Newest first.
    pub fresh: Vec<Run>,
    /// From the top down.
    pub levels: [Run; LEVELS],
    /// The tables that list those of the levels. See [`super::manifest`].
    pub inventory: Run,
    /// Files with lower ids belong to the indexes that this one has replaced.
    pub first_id: u64,
    /// Where the scrub resumes after a restart.
    pub scrubbed: Cursor,
    /// The manifest with which this tree was saved.
    pub manifest: Arc<Manifest>,
}

impl Tree {
    /// Replaces all runs with these, which are given from the bottom up, and may be empty.
    pub fn replace(&mut self, runs: Vec<Run>) {
        let mut runs = runs.into_iter();
        self.levels.iter_mut().rev().for_each(|level| *level = runs.next().unwrap_or_default());
        self.fresh = runs.rev().collect();
    }

    /// Saves an empty tree. Returns it, and the files of the index that it replaces, which all stay.
    pub fn create(table_dir: &TableDir) -> Result<(Tree, Vec<Numbered>)> {
        let directory = &table_dir.directory;
        directory.create()?;
        match Manifest::load(table_dir) {
            Ok(_) | Err(StoreError::Damaged(_) | StoreError::Unreadable(_)) => {}
            Err(error) => return Err(error),
        }
        let old = directory.list()?;
        old.iter().try_for_each(|file| directory.refuse_foreign(file))?;
        if let Some(last) = old.iter().map(|file| file.id).max() {
            table_dir.skip_to(last + 1);
            directory.set_manifest_aside(table_dir.new_id())?;
        }
        let mut tree = Tree { first_id: table_dir.next_id(), ..Tree::default() };
        Manifest::save(table_dir, &Tree::default(), &mut tree)?;
        Ok((tree, directory.list()?))
    }

    /// Loads the tree, and changes nothing. Returns it, and the files that it does not name.
    pub fn open(table_dir: &TableDir) -> Result<(Tree, Vec<Numbered>)> {
        let directory = &table_dir.directory;
        let mut unnamed = directory.list()?;
        let tree = Manifest::load(table_dir).and_then(|manifest| manifest.open(table_dir));
        let tree = tree.and_then(|tree| tree.check_found(&unnamed).map(|()| tree));
        match &tree {
            Ok(tree) => {
                let named = tree.ids();
                unnamed.retain(|file| !named.contains(&file.id));
            }
            Err(StoreError::Damaged(_) | StoreError::Unreadable(_)) => {}
            Err(error) => return Err(error.clone()),
        }
        // Look for another server's files before reporting damage. Damage leads to a rejoin, which
        // is the wrong remedy if the wrong file system is mounted.
        unnamed.iter().try_for_each(|file| directory.refuse_foreign(file))?;
        let tree = tree?;
        // A killed process may have left this manifest in place but not yet durable.
        directory.sync_names()?;
        table_dir
            .skip_to(unnamed.iter().map(|file| file.id + 1).fold(tree.manifest.next_id, u64::max));
        Ok((tree, unnamed))
    }

    /// Checks that the directory still holds this tree's manifest.
    pub fn check_manifest(&self, table_dir: &TableDir) -> Result<()> {
        if Manifest::load(table_dir)? != *self.manifest {
            return Err(StoreError::Damaged(format!("{MANIFEST} is not the last one written")));
        }
        Ok(())
    }

    /// Checks that every table is among these files.
    pub fn check_found(&self, files: &[Numbered]) -> Result<()> {
        let found = files.iter().map(|file| file.id).collect();
        match self.ids().difference(&found).next() {
            Some(&id) => Err(StoreError::Damaged(format!("{} is missing", table_path(id)))),
            None => Ok(()),
        }
    }

    /// Every run of rows, newest first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.fresh.iter().chain(&self.levels)
    }

    /// Every table, those of the inventory too.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs().chain([&self.inventory]).flat_map(|run| run.iter())
    }

    pub fn ids(&self) -> BTreeSet<u64> {
        self.tables().map(|table| table.id()).collect()
    }

    /// The totals of [`Tree::tables`].
    pub fn totals(&self) -> Totals {
        Totals::of_runs(self.runs().chain([&self.inventory]))
    }

    /// Its tables that `other` lacks.
    pub fn without(&self, other: &Tree) -> Vec<Arc<Table>> {
        let levels =
            self.levels.iter().zip(&other.levels).flat_map(|(own, theirs)| own.without(theirs));
        let rows = levels.chain(self.fresh.iter().flat_map(|run| run.iter()));
        let rows = rows.filter(|table| !other.runs().any(|run| run.has(table)));
        rows.chain(self.inventory.without(&other.inventory)).cloned().collect()
    }
}
