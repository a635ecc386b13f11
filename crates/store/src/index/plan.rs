//! Which tables to compact next.
//!
//! Whatever lies above the bottom level may be hiding garbage in it, so each level is kept to a
//! fraction of the one below, with a tombstone weighing as much as the entry that it hides. The
//! choice depends on the tree and the free space alone: garbage shrinks with no timer, and a settled tree is left be.

use std::sync::Arc;

use super::IndexSizes;
use super::table::Table;
use super::tree::{LEVELS, Run, Tree};

const BOTTOM: usize = LEVELS - 1;
/// How many fresh runs are worth merging, however small.
const FRESH_RUNS: usize = 4;
/// How many bytes are worth rewriting to free one that is hidden. Tombstones slow listings, too.
const REWRITE_PER_HIDDEN_BYTE: u64 = 8;

/// Some tables, to be merged into a level below them.
pub struct Job {
    /// Newest first.
    pub upper: Vec<Run>,
    pub level: usize,
}

impl Job {
    /// Leaves out the newest runs until the rest take no more than `bytes`, or only one is left.
    /// They stay above the level, so their turn can come later.
    pub fn narrow(&mut self, bytes: u64) {
        while self.upper.len() > 1 && file_bytes(&self.upper) > bytes {
            self.upper.remove(0);
        }
    }

    /// The ids of the tables that can go once the keys before `next`, or all, have been merged. Part
    /// way through, those are only the oldest run's: a newer one may still hide a row in it.
    pub fn merged_before(&self, next: Option<&[u8]>) -> Vec<u64> {
        let first_run = if next.is_some() { self.upper.len() - 1 } else { 0 };
        let tables = self.upper[first_run..].iter().flat_map(|run| &run.0);
        let merged = tables.filter(|table| next.is_none_or(|next| table.last_key() < next));
        merged.map(|table| table.id()).collect()
    }
}

pub fn file_bytes(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.sum(Table::file_bytes)).sum()
}

/// The most pressing compaction, if any is called for.
pub fn next(tree: &Tree, sizes: &IndexSizes, free_bytes: u64) -> Option<Job> {
    let index_bytes = file_bytes(&tree.fresh) + file_bytes(&tree.levels);
    let most_garbage_bytes = (index_bytes / 3 + sizes.slack_bytes).min(free_bytes / 2);
    let fresh = (fresh_pressure(tree, sizes), None);
    let levels = (0..BOTTOM).map(|level| (level_pressure(tree, level, sizes), Some(level)));
    match levels.chain([fresh]).max_by(|a, b| a.0.total_cmp(&b.0))? {
        (..1.0, _) if garbage_bytes(tree) > most_garbage_bytes => any_deletes(tree, sizes),
        (..1.0, _) => deletes(tree, sizes),
        (_, None) => Some(Job { upper: tree.fresh.clone(), level: top_level(tree, sizes) }),
        (_, Some(level)) => {
            let cost = |table: &Table| {
                overlap_bytes(tree, level, table) as f64 / table.weight_bytes() as f64
            };
            let tables = tree.levels[level].0.iter();
            tables.min_by(|a, b| cost(a).total_cmp(&cost(b))).map(|table| sink(level, table))
        }
    }
}

/// The weight that a level above the bottom may have: none, if it would be too small to help.
fn allowance_bytes(tree: &Tree, level: usize, sizes: &IndexSizes) -> u64 {
    let bottom_bytes = tree.levels[BOTTOM].sum(Table::weight_bytes);
    let bytes = bottom_bytes / sizes.level_ratio.pow((BOTTOM - level) as u32);
    if bytes < sizes.level_bytes { 0 } else { bytes }
}

/// The level that fresh runs go to. They must not pass one that holds anything.
fn top_level(tree: &Tree, sizes: &IndexSizes) -> usize {
    let in_use = |&level: &usize| {
        !tree.levels[level].0.is_empty() || allowance_bytes(tree, level, sizes) > 0
    };
    (0..BOTTOM).find(in_use).unwrap_or(BOTTOM)
}

fn level_pressure(tree: &Tree, level: usize, sizes: &IndexSizes) -> f64 {
    let weight_bytes = tree.levels[level].sum(Table::weight_bytes);
    weight_bytes as f64 / allowance_bytes(tree, level, sizes).max(1) as f64
}

fn fresh_pressure(tree: &Tree, sizes: &IndexSizes) -> f64 {
    let total = |runs: &[Run], measure: fn(&Table) -> u64| {
        runs.iter().map(|run| run.sum(measure)).sum::<u64>() as f64
    };
    let allowance_bytes = total(&tree.levels, Table::weight_bytes) / 4.0 + sizes.slack_bytes as f64;
    let by_weight = total(&tree.fresh, Table::weight_bytes) / allowance_bytes;
    let tombstones = total(&tree.fresh, |table| table.contents.tombstones);
    let by_tombstones = tombstones / (2 * sizes.table_tombstones) as f64;
    (tree.fresh.len() as f64 / FRESH_RUNS as f64).max(by_weight).max(by_tombstones)
}

/// A table of dense deletes, which pays for its own way down.
fn deletes(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    (0..BOTTOM).find_map(|level| {
        let pays = |table: &&Arc<Table>| {
            let hidden_bytes = table.contents.hidden_bytes;
            let cost_bytes = table.contents.raw_bytes + overlap_bytes(tree, level, table);
            hidden_bytes > sizes.slack_bytes && hidden_bytes * REWRITE_PER_HIDDEN_BYTE > cost_bytes
        };
        tree.levels[level].0.iter().find(pays).map(|table| sink(level, table))
    })
}

/// At most about this much of the disk would be freed if every tombstone reached what it hides.
pub fn garbage_bytes(tree: &Tree) -> u64 {
    let total = |measure: fn(&Table) -> u64| tree.runs().map(|run| run.sum(measure)).sum::<u64>();
    let file_per_raw_byte =
        total(Table::file_bytes) as f64 / total(|table| table.contents.raw_bytes).max(1) as f64;
    // A tombstone goes with the entry that it hides, and is nearly as large if that is mostly key.
    (2.0 * total(|table| table.contents.hidden_bytes) as f64 * file_per_raw_byte) as u64
}

/// The deletes that are cheapest to carry down, whether or not they pay their way. Until they reach
/// the bottom they only take room, and the levels' allowances are more than a full disk has.
fn any_deletes(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    let in_level = |level: usize| tree.levels[level].0.iter().map(move |table| (level, table));
    let worth = |&(level, table): &(usize, &Arc<Table>)| {
        let cost_bytes = table.contents.raw_bytes + overlap_bytes(tree, level, table);
        table.contents.hidden_bytes as f64 / cost_bytes as f64
    };
    let tables =
        (0..BOTTOM).flat_map(in_level).filter(|(_, table)| table.contents.hidden_bytes > 0);
    match tables.max_by(|a, b| worth(a).total_cmp(&worth(b))) {
        Some((level, table)) => Some(sink(level, table)),
        None if tree.fresh.is_empty() => None,
        None => Some(Job { upper: tree.fresh.clone(), level: top_level(tree, sizes) }),
    }
}

fn overlap_bytes(tree: &Tree, level: usize, table: &Table) -> u64 {
    let below = tree.levels[level + 1].overlapping(table.first_key(), table.last_key());
    below.iter().map(|table| table.contents.raw_bytes).sum()
}

fn sink(level: usize, table: &Arc<Table>) -> Job {
    Job { upper: vec![Run(vec![table.clone()])], level: level + 1 }
}
