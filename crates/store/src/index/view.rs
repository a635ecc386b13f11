//! The index at one moment: a version of the active memtable, and the immutable parts beneath it.
//!
//! A view pins only what it reads from, however long it is kept and whatever is written meanwhile.

use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use shardwright_core::model::index::{IndexError, Result, Row, View};
use shardwright_core::model::row_map;

use super::filter::KeyHash;
use super::memtable::Memtable;
use super::merge::Merge;
use super::run;
use super::table::{CachePolicy, Table};
use super::tree::Tree;

pub struct LsmView {
    pub active: Arc<Memtable>,
    pub version: u64,
    /// Newest first.
    pub sealed: Vec<Arc<Memtable>>,
    pub tree: Arc<Tree>,
}

impl LsmView {
    /// Each memtable and the version to read it at, newest first.
    fn memtables(&self) -> impl Iterator<Item = (&Arc<Memtable>, u64)> {
        let sealed = self.sealed.iter().map(|sealed| (sealed, u64::MAX));
        iter::once((&self.active, self.version)).chain(sealed)
    }

    /// The key's newest value. `search` looks for it in one table.
    fn find(
        &self,
        key: &[u8],
        search: impl Fn(&Table, KeyHash) -> Result<Option<Option<Bytes>>>,
    ) -> Result<Option<Bytes>> {
        let hash = row_map::hash(key);
        for (table, version) in self.memtables() {
            if let Some(found) = table.get(key, hash, version)? {
                return Ok(found);
            }
        }
        let hash = KeyHash::of(key);
        for table in self.tree.runs().filter_map(|run| run.table_for(key)) {
            if let Some(found) = search(table, hash)? {
                return Ok(found);
            }
        }
        Ok(None)
    }
}

impl View for LsmView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.find(key, |table, hash| Ok(table.get(key, hash)?))
    }

    fn get_cached(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.find(key, |table, hash| table.get_cached(key, hash).ok_or(IndexError::Uncached))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        Box::new(self.scan_with_gaps(from, to).filter_map(Result::transpose))
    }

    fn scan_with_gaps(
        &self,
        from: &[u8],
        to: &[u8],
    ) -> Box<dyn Iterator<Item = Result<Option<Row>>> + '_> {
        let (from, to) = (Bytes::copy_from_slice(from), Bytes::copy_from_slice(to));
        let in_memory = self.memtables().map(|(table, version)| table.scan(&from, &to, version));
        let tables = self.tree.runs().map(|run| run.overlapping(&from, &to));
        let tables = tables.filter(|tables| !tables.is_empty());
        let on_disk = tables.map(|tables| run::scan(tables, from.clone(), CachePolicy::Cached));
        let mut merge = Merge::new(in_memory.chain(on_disk));
        let entries = iter::from_fn(move || merge.next_if(|key| key < &to[..]).transpose());
        Box::new(entries.map(|entry| match entry {
            Ok((key, value)) => Ok(value.map(|value| (key, value))),
            Err(error) => Err(error.into()),
        }))
    }
}
