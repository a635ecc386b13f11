//! Which tables make up the index, and the manifest that records it.
//!
//! Each flush adds a fresh run on top. Beneath the fresh runs lie a few levels of one run each,
//! larger and older on the way down. A key's newest entry is the first one met from the top.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Entries;
use super::files::{MANIFEST, Numbered, table_path};
use super::table::{Label, Reading, Shelf, Table};
use crate::{Result, StoreError, note};

/// Enough for hundreds of gigabytes. The upper ones stay empty until they are needed.
pub const LEVELS: usize = 5;

/// A [`Tree`], as it is stored.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Manifest {
    fresh: Vec<Vec<Label>>,
    levels: [Vec<Label>; LEVELS],
    first_id: u64,
    next_id: u64,
}

/// Tables that do not overlap, in the order of their keys.
#[derive(Clone, Default)]
pub struct Run(pub Vec<Arc<Table>>);

impl Run {
    fn open(shelf: &Shelf, labels: &[Label]) -> Result<Run> {
        labels.iter().map(|&label| shelf.open(label)).collect::<Result<_>>().map(Run)
    }

    fn labels(&self) -> Vec<Label> {
        self.0.iter().map(|table| table.label).collect()
    }

    pub fn remove(&mut self, ids: &[u64]) {
        self.0.retain(|table| !ids.contains(&table.id()));
    }

    pub fn sum(&self, measure: impl Fn(&Table) -> u64) -> u64 {
        self.0.iter().map(|table| measure(table)).sum()
    }

    fn tables_from(&self, key: &[u8]) -> &[Arc<Table>] {
        &self.0[self.0.partition_point(|table| table.last_key() < key)..]
    }

    /// The only table that could hold `key`.
    pub fn table_for(&self, key: &[u8]) -> Option<&Arc<Table>> {
        self.tables_from(key).first()
    }

    /// The tables that reach into `first..=last`.
    pub fn overlapping(&self, first: &[u8], last: &[u8]) -> &[Arc<Table>] {
        let tables = self.tables_from(first);
        &tables[..tables.partition_point(|table| table.first_key() <= last)]
    }
}

/// The entries of some consecutive tables of a run, from `from` on.
pub fn scan(tables: &[Arc<Table>], from: Bytes, reading: Reading) -> Entries<'_> {
    Box::new(tables.iter().flat_map(move |table| table.scan(from.clone(), reading)))
}

#[derive(Clone, Default)]
pub struct Tree {
    /// Newest first.
    pub fresh: Vec<Run>,
    /// From the top down.
    pub levels: [Run; LEVELS],
    /// Files with lower ids belong to the indexes that this one has replaced.
    pub first_id: u64,
    /// No file had this id, or a higher one, when the tree was saved.
    next_id: u64,
}

impl Tree {
    /// Puts these runs in the place of all. They come from the bottom up, and may be empty.
    pub fn replace(&mut self, runs: Vec<Run>) {
        let mut runs = runs.into_iter();
        self.levels.iter_mut().rev().for_each(|level| *level = runs.next().unwrap_or_default());
        self.fresh = runs.rev().collect();
    }

    /// Saves an empty tree. Returns it, and the files of the index that it replaces, which all stay.
    pub fn create(shelf: &Shelf) -> Result<(Tree, Vec<Numbered>)> {
        let directory = &shelf.directory;
        directory.create()?;
        match load(shelf) {
            Ok(_) | Err(StoreError::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
        let old = directory.list()?;
        old.iter().try_for_each(|file| directory.refuse_foreign(file))?;
        if let Some(last) = old.iter().map(|file| file.id).max() {
            shelf.skip_to(last + 1);
            directory.set_manifest_aside(shelf.new_id())?;
        }
        let mut tree = Tree { first_id: shelf.next_id(), ..Tree::default() };
        tree.save(shelf)?;
        Ok((tree, directory.list()?))
    }

    /// Loads the tree, and changes nothing. Returns it, and the files that it does not name.
    pub fn open(shelf: &Shelf) -> Result<(Tree, Vec<Numbered>)> {
        let directory = &shelf.directory;
        let mut unnamed = directory.list()?;
        let tree = load(shelf).and_then(|manifest| Tree::from_manifest(shelf, &manifest));
        match &tree {
            Ok(tree) => {
                let named = tree.ids();
                unnamed.retain(|file| !named.contains(&file.id));
            }
            Err(StoreError::Damaged(_)) => {}
            Err(error) => return Err(error.clone()),
        }
        // Damage is cured by a rejoin, which would be the wrong cure for the wrong volume.
        unnamed.iter().try_for_each(|file| directory.refuse_foreign(file))?;
        let tree = tree?;
        // A killed process may have left this manifest in place but not yet durable.
        directory.sync_names()?;
        shelf.skip_to(unnamed.iter().map(|file| file.id + 1).fold(tree.next_id, u64::max));
        Ok((tree, unnamed))
    }

    fn from_manifest(shelf: &Shelf, manifest: &Manifest) -> Result<Tree> {
        let Manifest { first_id, next_id, .. } = *manifest;
        let mut tree = Tree { first_id, next_id, ..Tree::default() };
        for labels in &manifest.fresh {
            tree.fresh.push(Run::open(shelf, labels)?);
        }
        for (level, labels) in tree.levels.iter_mut().zip(&manifest.levels) {
            *level = Run::open(shelf, labels)?;
        }
        Ok(tree)
    }

    pub fn save(&mut self, shelf: &Shelf) -> Result<()> {
        self.next_id = shelf.next_id();
        note::save(&*shelf.directory.disk, shelf.directory.owner, MANIFEST, &self.manifest())
    }

    /// Checks that the directory still holds this tree's manifest.
    pub fn check_manifest(&self, shelf: &Shelf) -> Result<()> {
        if load(shelf)? != self.manifest() {
            return Err(StoreError::Damaged(format!("{MANIFEST} is not the last one written")));
        }
        Ok(())
    }

    /// Checks that it holds every table too.
    pub fn check_files(&self, shelf: &Shelf) -> Result<()> {
        self.check_manifest(shelf)?;
        let found = shelf.directory.list()?.iter().map(|file| file.id).collect();
        match self.ids().difference(&found).next() {
            Some(&id) => Err(StoreError::Damaged(format!("{} is missing", table_path(id)))),
            None => Ok(()),
        }
    }

    /// Every run, newest first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.fresh.iter().chain(&self.levels)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs().flat_map(|run| &run.0)
    }

    pub fn ids(&self) -> BTreeSet<u64> {
        self.tables().map(|table| table.id()).collect()
    }

    fn manifest(&self) -> Manifest {
        Manifest {
            fresh: self.fresh.iter().map(Run::labels).collect(),
            levels: self.levels.each_ref().map(Run::labels),
            first_id: self.first_id,
            next_id: self.next_id,
        }
    }
}

fn load(shelf: &Shelf) -> Result<Manifest> {
    let manifest = note::load(&*shelf.directory.disk, shelf.directory.owner, MANIFEST)?;
    manifest.ok_or_else(|| StoreError::Damaged(format!("{MANIFEST} is missing")))
}
