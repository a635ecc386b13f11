//! Which tables to compact next.
//!
//! An entry above the bottom level may shadow an older one, which is then garbage. So each level is
//! kept to a fraction of the one below, and a tombstone counts as much as the entry that it
//! deletes. The choice depends only on the tree and the free space. So garbage is collected without
//! a timer, and an idle tree is not rewritten.

use std::sync::Arc;

use super::IndexSizes;
use super::run::{Run, Totals};
use super::table::Table;
use super::tree::{LEVELS, Tree};

const BOTTOM: usize = LEVELS - 1;
/// This many fresh runs are merged, however small they are.
const FRESH_RUNS: usize = 4;
/// Up to 8 bytes are rewritten to free 1 deleted byte. That is generous because tombstones also
/// slow listings.
const REWRITE_PER_HIDDEN_BYTE: u64 = 8;
/// A thorough compaction leaves fresh runs of up to this fraction of the levels.
const THOROUGH_DIVISOR: u64 = 128;
/// The most neighbouring tables that are compacted together with a chosen one.
const MAX_NEIGHBOURS: usize = 64;

/// Some tables, to be merged into a level below them.
pub struct Job {
    /// The runs to merge, newest first.
    pub upper: Vec<Run>,
    pub level: usize,
    /// The level that the tables come from, unless they are fresh.
    source: Option<usize>,
}

impl Job {
    /// Leaves out the newest runs until the rest take no more than `bytes`, or only one is left.
    /// Those left out stay above the level, and a later compaction takes them.
    pub fn narrow(&mut self, bytes: u64) {
        while self.upper.len() > 1 && Totals::of_runs(&self.upper).file_bytes > bytes {
            self.upper.remove(0);
        }
    }

    /// The upper tables that can be removed once the keys before `next`, or all keys, have been
    /// merged. Part way through, only the oldest run's tables can go, because removing a newer
    /// table could expose an old row in that run.
    pub fn merged_before(&self, next: Option<&[u8]>) -> Vec<Arc<Table>> {
        let first_run = if next.is_some() { self.upper.len() - 1 } else { 0 };
        let tables = self.upper[first_run..].iter().flat_map(|run| run.iter());
        let merged = tables.filter(|table| next.is_none_or(|next| table.last_key() < next));
        merged.cloned().collect()
    }
}

/// The most pressing compaction, if any is called for.
pub fn next(tree: &Tree, sizes: &IndexSizes, free_bytes: u64) -> Option<Job> {
    let index_bytes = Totals::of_runs(tree.runs()).file_bytes;
    let max_garbage_bytes = (index_bytes / 3 + sizes.slack_bytes).min(free_bytes / 2);
    let fresh = (fresh_pressure(tree, sizes), None);
    let levels = (0..BOTTOM).map(|level| (level_pressure(tree, level, sizes), Some(level)));
    match levels.chain([fresh]).max_by(|a, b| a.0.total_cmp(&b.0))? {
        (..1.0, _) if garbage_bytes(tree) > max_garbage_bytes => any_deletes(tree, sizes),
        (..1.0, _) => deletes(tree, sizes),
        (_, None) => Some(push_down_fresh(tree, sizes)),
        (_, Some(level)) => {
            let costs = tree.levels[level].iter().map(|table| {
                let below = Totals::of_tables(below(tree, level, table));
                (below.raw_bytes as f64 / table.weight_bytes() as f64, table)
            });
            costs.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, table)| push_down(tree, level, table))
        }
    }
}

/// A compaction of the fresh runs, unless they are too small to hide much.
pub fn thorough(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    let (fresh, levels) = (Totals::of_runs(&tree.fresh), Totals::of_runs(&tree.levels));
    (fresh.weight_bytes() > levels.weight_bytes() / THOROUGH_DIVISOR)
        .then(|| push_down_fresh(tree, sizes))
}

/// A compaction of the fresh runs, if one is due and would touch neither of the levels of `long`.
pub fn meanwhile(tree: &Tree, sizes: &IndexSizes, long: &Job) -> Option<Job> {
    let is_apart = long.source.is_some_and(|source| top_level(tree, sizes) < source);
    (is_apart && fresh_pressure(tree, sizes) >= 1.0).then(|| push_down_fresh(tree, sizes))
}

/// The target size of a level above the bottom, or 0 if the level would be too small to be useful.
fn allowance_bytes(tree: &Tree, level: usize, sizes: &IndexSizes) -> u64 {
    let bottom_bytes = tree.levels[BOTTOM].totals().weight_bytes();
    let bytes = bottom_bytes / sizes.level_ratio.pow((BOTTOM - level) as u32);
    if bytes < sizes.level_bytes { 0 } else { bytes }
}

/// The level that fresh runs are merged into. They must not skip a level that has any tables.
fn top_level(tree: &Tree, sizes: &IndexSizes) -> usize {
    let in_use =
        |&level: &usize| !tree.levels[level].is_empty() || allowance_bytes(tree, level, sizes) > 0;
    (0..BOTTOM).find(in_use).unwrap_or(BOTTOM)
}

fn level_pressure(tree: &Tree, level: usize, sizes: &IndexSizes) -> f64 {
    let weight_bytes = tree.levels[level].totals().weight_bytes();
    weight_bytes as f64 / allowance_bytes(tree, level, sizes).max(1) as f64
}

fn fresh_pressure(tree: &Tree, sizes: &IndexSizes) -> f64 {
    let (fresh, levels) = (Totals::of_runs(&tree.fresh), Totals::of_runs(&tree.levels));
    let allowance_bytes = levels.weight_bytes() as f64 / 4.0 + sizes.slack_bytes as f64;
    let by_weight = fresh.weight_bytes() as f64 / allowance_bytes;
    let by_tombstones = fresh.tombstones as f64 / (2 * sizes.table_tombstones) as f64;
    (tree.fresh.len() as f64 / FRESH_RUNS as f64).max(by_weight).max(by_tombstones)
}

/// A compaction that would move tombstones one level down, with the bytes that they delete and the
/// bytes that it would rewrite.
struct Deletes {
    job: Job,
    hidden_bytes: u64,
    cost_bytes: u64,
}

/// A few such compactions for each level, from the top down.
fn candidates(tree: &Tree) -> impl Iterator<Item = Deletes> {
    let weigh = |level: usize, table| {
        let job = push_down(tree, level, table);
        let (upper, lower) = (job.upper[0].totals(), Totals::of_tables(below(tree, level, table)));
        Deletes {
            job,
            hidden_bytes: upper.hidden_bytes,
            cost_bytes: upper.raw_bytes + lower.raw_bytes,
        }
    };
    (0..BOTTOM).flat_map(move |level| {
        tree.levels[level].most_deleting().iter().map(move |table| weigh(level, table))
    })
}

/// A compaction of tombstones that are dense enough to be worth its cost, if there is one.
fn deletes(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    let pays = |&Deletes { hidden_bytes, cost_bytes, .. }: &Deletes| {
        hidden_bytes > sizes.slack_bytes && hidden_bytes * REWRITE_PER_HIDDEN_BYTE > cost_bytes
    };
    candidates(tree).find(pays).map(|deletes| deletes.job)
}

/// At most about this much of the disk would be freed if every tombstone reached what it hides.
pub fn garbage_bytes(tree: &Tree) -> u64 {
    let totals = Totals::of_runs(tree.runs());
    let file_per_raw_byte = totals.file_bytes as f64 / totals.raw_bytes.max(1) as f64;
    // A tombstone goes with the entry that it hides, and is nearly as large if that is mostly key.
    (2.0 * totals.hidden_bytes as f64 * file_per_raw_byte) as u64
}

/// The compaction that moves tombstones down most cheaply, even if it is not normally worth its
/// cost. This is for when there is too much garbage: deletes free no space until they reach the
/// bottom, and a full disk cannot wait for the levels to reach their target sizes.
fn any_deletes(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    let worth = |deletes: &Deletes| deletes.hidden_bytes as f64 / deletes.cost_bytes as f64;
    match candidates(tree).max_by(|a, b| worth(a).total_cmp(&worth(b))) {
        Some(deletes) => Some(deletes.job),
        None if tree.fresh.is_empty() => None,
        None => Some(push_down_fresh(tree, sizes)),
    }
}

/// The tables of the next level that overlap this one.
fn below<'a>(tree: &'a Tree, level: usize, table: &Table) -> &'a [Arc<Table>] {
    tree.levels[level + 1].overlapping(table.first_key(), table.last_key())
}

/// A compaction of a table into the next level, together with the neighbours that overlap the same
/// tables there. Those tables may be many times larger, and would otherwise be rewritten once for
/// each neighbour.
fn push_down(tree: &Tree, level: usize, table: &Arc<Table>) -> Job {
    let mut tables = vec![table.clone()];
    let below = below(tree, level, table);
    if let Some((first, last)) = below.first().zip(below.last()) {
        let (first, last) = (first.first_key(), last.last_key());
        let neighbours = tree.levels[level].overlapping(first, last).iter().filter(|other| {
            other.id() != table.id() && first <= other.first_key() && other.last_key() <= last
        });
        tables.extend(neighbours.take(MAX_NEIGHBOURS).cloned());
        tables.sort_by(|a, b| a.first_key().cmp(b.first_key()));
    }
    Job { upper: vec![Run::new(tables)], level: level + 1, source: Some(level) }
}

fn push_down_fresh(tree: &Tree, sizes: &IndexSizes) -> Job {
    Job { upper: tree.fresh.clone(), level: top_level(tree, sizes), source: None }
}
