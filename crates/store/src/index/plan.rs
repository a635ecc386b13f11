//! Which tables to compact next.
//!
//! Whatever lies above the bottom level may be hiding garbage in it, so each level is kept to a
//! fraction of the one below, with a tombstone weighing as much as the entry that it hides. The
//! choice depends on the tree alone: garbage shrinks with no timer, and a settled tree is left be.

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

/// The most pressing compaction, if any is called for.
pub fn next(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    let fresh = (fresh_pressure(tree, sizes), None);
    let levels = (0..BOTTOM).map(|level| (level_pressure(tree, level, sizes), Some(level)));
    match levels.chain([fresh]).max_by(|a, b| a.0.total_cmp(&b.0))? {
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

fn overlap_bytes(tree: &Tree, level: usize, table: &Table) -> u64 {
    let below = tree.levels[level + 1].overlapping(table.first_key(), table.last_key());
    below.iter().map(|table| table.contents.raw_bytes).sum()
}

fn sink(level: usize, table: &Arc<Table>) -> Job {
    Job { upper: vec![Run(vec![table.clone()])], level: level + 1 }
}
