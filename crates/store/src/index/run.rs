//! Runs: tables that do not overlap, in the order of their keys.
//!
//! A run never changes, and carries its totals. So a tree is copied and measured in a time that
//! depends on the number of its runs, not of its tables.

use std::collections::BTreeSet;
use std::iter::Sum;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;

use super::Entries;
use super::table::{CachePolicy, Table};

/// The unit in which a file system allocates space.
pub const PAGE_BYTES: u64 = 4096;
/// How many of a run's tables are candidates for a compaction of their deletes.
const MAX_CANDIDATES: usize = 64;

/// Sums over some tables.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub tables: usize,
    pub file_bytes: u64,
    pub allocated_bytes: u64,
    pub raw_bytes: u64,
    pub hidden_bytes: u64,
    pub tombstones: u64,
}

impl Totals {
    pub fn of_runs<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Totals {
        runs.into_iter().map(Run::totals).sum()
    }

    pub fn of_tables(tables: &[Arc<Table>]) -> Totals {
        let totals = |table: &Arc<Table>| Totals {
            tables: 1,
            file_bytes: table.file_bytes(),
            allocated_bytes: table.file_bytes().next_multiple_of(PAGE_BYTES),
            raw_bytes: table.contents.raw_bytes,
            hidden_bytes: table.contents.hidden_bytes,
            tombstones: table.contents.tombstones,
        };
        tables.iter().map(totals).sum()
    }

    /// See [`Table::weight_bytes`].
    pub fn weight_bytes(&self) -> u64 {
        self.raw_bytes + self.hidden_bytes
    }
}

impl Sum for Totals {
    fn sum<I: Iterator<Item = Totals>>(parts: I) -> Totals {
        parts.fold(Totals::default(), |a, b| Totals {
            tables: a.tables + b.tables,
            file_bytes: a.file_bytes + b.file_bytes,
            allocated_bytes: a.allocated_bytes + b.allocated_bytes,
            raw_bytes: a.raw_bytes + b.raw_bytes,
            hidden_bytes: a.hidden_bytes + b.hidden_bytes,
            tombstones: a.tombstones + b.tombstones,
        })
    }
}

#[derive(Clone, Default)]
pub struct Run(Arc<Inner>);

#[derive(Default)]
struct Inner {
    tables: Vec<Arc<Table>>,
    totals: Totals,
    most_deleting: Vec<Arc<Table>>,
}

impl Run {
    pub fn new(tables: Vec<Arc<Table>>) -> Run {
        let deletes = |table: &&Arc<Table>| table.contents.hidden_bytes > 0;
        let mut most_deleting: Vec<_> = tables.iter().filter(deletes).cloned().collect();
        if most_deleting.len() > MAX_CANDIDATES {
            let share =
                |table: &Table| table.contents.hidden_bytes as f64 / table.weight_bytes() as f64;
            most_deleting
                .select_nth_unstable_by(MAX_CANDIDATES, |a, b| share(b).total_cmp(&share(a)));
            most_deleting.truncate(MAX_CANDIDATES);
            most_deleting.shrink_to_fit();
        }
        Run(Arc::new(Inner { totals: Totals::of_tables(&tables), tables, most_deleting }))
    }

    pub fn totals(&self) -> Totals {
        self.0.totals
    }

    /// A few of its tables: those whose tombstones hide the most for their size.
    pub fn most_deleting(&self) -> &[Arc<Table>] {
        &self.0.most_deleting
    }

    /// Whether one run is a clone of the other.
    pub fn is(&self, other: &Run) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn has(&self, table: &Table) -> bool {
        self.table_for(table.last_key()).is_some_and(|found| found.id() == table.id())
    }

    /// Its tables that `other` lacks. A compaction changes one range of a run, so the prefix and
    /// the suffix that both runs share are skipped without a search.
    pub fn without<'a>(&'a self, other: &'a Run) -> impl Iterator<Item = &'a Arc<Table>> {
        let same = |(a, b): &(&Arc<Table>, &Arc<Table>)| Arc::ptr_eq(a, b);
        let own = if self.is(other) { &[] } else { &self[..] };
        let own = &own[own.iter().zip(other.iter()).take_while(same).count()..];
        let common_end = own.iter().rev().zip(other.iter().rev()).take_while(same).count();
        own[..own.len() - common_end].iter().filter(|table| !other.has(table))
    }

    /// Becomes a run without these tables. It stays the same run if it has none of them.
    pub fn remove(&mut self, tables: &[Arc<Table>]) {
        let own = tables.iter().filter(|table| self.has(table));
        let ids: BTreeSet<_> = own.map(|table| table.id()).collect();
        if !ids.is_empty() {
            *self =
                Run::new(self.iter().filter(|table| !ids.contains(&table.id())).cloned().collect());
        }
    }

    /// The tables that end at `key` or after it.
    pub fn tables_from(&self, key: &[u8]) -> &[Arc<Table>] {
        &self[self.partition_point(|table| table.last_key() < key)..]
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

impl Deref for Run {
    type Target = [Arc<Table>];

    fn deref(&self) -> &[Arc<Table>] {
        &self.0.tables
    }
}

/// The entries of some consecutive tables of a run, from `from` on.
pub fn scan(tables: &[Arc<Table>], from: Bytes, policy: CachePolicy) -> Entries<'_> {
    Box::new(tables.iter().flat_map(move |table| table.scan(from.clone(), policy)))
}
