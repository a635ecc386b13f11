//! Which tables make up the index, and the manifest that records it.
//!
//! Each flush adds a fresh run on top. Beneath the fresh runs lie a few levels of one run each,
//! larger and older on the way down. A key's newest entry is the first one met from the top.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::Entries;
use super::table::{DIR, Label, Reading, Shelf, Table, file_name};
use crate::{Result, StoreError, note};

/// Enough for hundreds of gigabytes. The upper ones stay empty until they are needed.
pub const LEVELS: usize = 5;

const MANIFEST: &str = "index/manifest";

/// The fresh runs, then the levels.
type Manifest = (Vec<Vec<Label>>, [Vec<Label>; LEVELS]);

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
}

impl Tree {
    pub fn of_bottom(run: Run) -> Tree {
        let mut tree = Tree::default();
        tree.levels[LEVELS - 1] = run;
        tree
    }

    pub fn create(shelf: &Shelf) -> Result<Tree> {
        shelf.disk.create_dir(DIR).map_err(|error| StoreError::io(DIR, error))?;
        shelf.disk.sync_dir("").map_err(|error| StoreError::sync(DIR, error))?;
        // The old files go first, in case their room is needed, and for good, since their names
        // will be used again.
        remove_all_but(shelf, &BTreeSet::new())?;
        shelf.sync_names()?;
        let tree = Tree::default();
        tree.save(shelf)?;
        Ok(tree)
    }

    pub fn open(shelf: &Shelf) -> Result<Tree> {
        let (fresh, levels) = load(shelf)?;
        let mut tree = Tree::default();
        for labels in &fresh {
            tree.fresh.push(Run::open(shelf, labels)?);
        }
        for (level, labels) in tree.levels.iter_mut().zip(&levels) {
            *level = Run::open(shelf, labels)?;
        }
        // A killed process may have left this manifest in place but not yet durable.
        shelf.sync_names()?;
        remove_all_but(shelf, &tree.file_names())?;
        Ok(tree)
    }

    pub fn save(&self, shelf: &Shelf) -> Result<()> {
        note::save(&*shelf.disk, shelf.owner, MANIFEST, &self.manifest())
    }

    /// Checks that the directory still holds this tree's manifest, and every file that it names.
    pub fn check_files(&self, shelf: &Shelf) -> Result<()> {
        if load(shelf)? != self.manifest() {
            return Err(StoreError::Damaged("the manifest is not the last one written".into()));
        }
        match self.file_names().difference(&list(shelf)?).next() {
            Some(name) => Err(StoreError::Damaged(format!("{name} is missing"))),
            None => Ok(()),
        }
    }

    /// Every run, newest first.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.fresh.iter().chain(&self.levels)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs().flat_map(|run| &run.0)
    }

    pub fn ids(&self) -> BTreeSet<u64> {
        self.tables().map(|table| table.id()).collect()
    }

    fn file_names(&self) -> BTreeSet<String> {
        self.ids().into_iter().map(file_name).chain([MANIFEST.into()]).collect()
    }

    fn manifest(&self) -> Manifest {
        (self.fresh.iter().map(Run::labels).collect(), self.levels.each_ref().map(Run::labels))
    }
}

fn load(shelf: &Shelf) -> Result<Manifest> {
    let manifest = note::load(&*shelf.disk, shelf.owner, MANIFEST)?;
    manifest.ok_or_else(|| StoreError::Damaged("the manifest is missing".into()))
}

fn list(shelf: &Shelf) -> Result<BTreeSet<String>> {
    let names = shelf.disk.list(DIR).map_err(|error| StoreError::io(DIR, error))?;
    Ok(names.iter().map(|name| format!("{DIR}/{name}")).collect())
}

fn remove_all_but(shelf: &Shelf, kept: &BTreeSet<String>) -> Result<()> {
    let remove = |name: &String| shelf.disk.remove(name).map_err(|e| StoreError::io(name, e));
    list(shelf)?.difference(kept).try_for_each(remove)
}
