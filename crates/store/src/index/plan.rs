//! Which tables to compact next.
//!
//! Whatever lies above the bottom level may be hiding garbage in it, so each level is kept to a
//! fraction of the one below, with a tombstone weighing as much as the entry that it hides. The
//! choice depends on the tree and the free space alone: garbage shrinks with no timer, and a settled tree is left be.

use std::sync::Arc;

use super::IndexSizes;
use super::run::{Run, Totals};
use super::table::Table;
use super::tree::{LEVELS, Tree};

const BOTTOM: usize = LEVELS - 1;
/// How many fresh runs are worth merging, however small.
const FRESH_RUNS: usize = 4;
/// How many bytes are worth rewriting to free one that is hidden. Tombstones slow listings, too.
const REWRITE_PER_HIDDEN_BYTE: u64 = 8;
/// How many of its neighbours a table may take down with it.
const MOST_NEIGHBOURS: usize = 64;

/// Some tables, to be merged into a level below them.
pub struct Job {
    /// Newest first.
    pub upper: Vec<Run>,
    pub level: usize,
    /// The level that the tables come from, unless they are fresh.
    source: Option<usize>,
}

impl Job {
    /// Leaves out the newest runs until the rest take no more than `bytes`, or only one is left.
    /// They stay above the level, so their turn can come later.
    pub fn narrow(&mut self, bytes: u64) {
        while self.upper.len() > 1 && Totals::of_runs(&self.upper).file_bytes > bytes {
            self.upper.remove(0);
        }
    }

    /// The tables that can go once the keys before `next`, or all, have been merged. Part
    /// way through, those are only the oldest run's: a newer one may still hide a row in it.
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
    let most_garbage_bytes = (index_bytes / 3 + sizes.slack_bytes).min(free_bytes / 2);
    let fresh = (fresh_pressure(tree, sizes), None);
    let levels = (0..BOTTOM).map(|level| (level_pressure(tree, level, sizes), Some(level)));
    match levels.chain([fresh]).max_by(|a, b| a.0.total_cmp(&b.0))? {
        (..1.0, _) if garbage_bytes(tree) > most_garbage_bytes => any_deletes(tree, sizes),
        (..1.0, _) => deletes(tree, sizes),
        (_, None) => Some(sink_fresh(tree, sizes)),
        (_, Some(level)) => {
            let costs = tree.levels[level].iter().map(|table| {
                let below = Totals::of_tables(below(tree, level, table));
                (below.raw_bytes as f64 / table.weight_bytes() as f64, table)
            });
            costs.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, table)| sink(tree, level, table))
        }
    }
}

/// A compaction of the fresh runs, if one is due and would touch neither of the levels of `long`.
pub fn meanwhile(tree: &Tree, sizes: &IndexSizes, long: &Job) -> Option<Job> {
    let is_apart = long.source.is_some_and(|source| top_level(tree, sizes) < source);
    (is_apart && fresh_pressure(tree, sizes) >= 1.0).then(|| sink_fresh(tree, sizes))
}

/// The weight that a level above the bottom may have: none, if it would be too small to help.
fn allowance_bytes(tree: &Tree, level: usize, sizes: &IndexSizes) -> u64 {
    let bottom_bytes = tree.levels[BOTTOM].totals().weight_bytes();
    let bytes = bottom_bytes / sizes.level_ratio.pow((BOTTOM - level) as u32);
    if bytes < sizes.level_bytes { 0 } else { bytes }
}

/// The level that fresh runs go to. They must not pass one that holds anything.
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

/// A compaction that would carry deletes a level down.
struct Deletes {
    job: Job,
    hidden_bytes: u64,
    cost_bytes: u64,
}

/// A few such compactions for each level, from the top down.
fn candidates(tree: &Tree) -> impl Iterator<Item = Deletes> {
    let weigh = |level: usize, table| {
        let job = sink(tree, level, table);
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

/// Dense deletes, which pay for their own way down.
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

/// The deletes that are cheapest to carry down, whether or not they pay their way. Until they reach
/// the bottom they only take room, and the levels' allowances are more than a full disk has.
fn any_deletes(tree: &Tree, sizes: &IndexSizes) -> Option<Job> {
    let worth = |deletes: &Deletes| deletes.hidden_bytes as f64 / deletes.cost_bytes as f64;
    match candidates(tree).max_by(|a, b| worth(a).total_cmp(&worth(b))) {
        Some(deletes) => Some(deletes.job),
        None if tree.fresh.is_empty() => None,
        None => Some(sink_fresh(tree, sizes)),
    }
}

/// The tables of the next level that sinking this one may rewrite.
fn below<'a>(tree: &'a Tree, level: usize, table: &Table) -> &'a [Arc<Table>] {
    tree.levels[level + 1].overlapping(table.first_key(), table.last_key())
}

/// Sinks a table, and with it the neighbours that lie above the same tables of the next level. Those
/// may be many times larger, and would otherwise be rewritten once for each neighbour.
fn sink(tree: &Tree, level: usize, table: &Arc<Table>) -> Job {
    let mut tables = vec![table.clone()];
    let below = below(tree, level, table);
    if let Some((first, last)) = below.first().zip(below.last()) {
        let (first, last) = (first.first_key(), last.last_key());
        let neighbours = tree.levels[level].overlapping(first, last).iter().filter(|other| {
            other.id() != table.id() && first <= other.first_key() && other.last_key() <= last
        });
        tables.extend(neighbours.take(MOST_NEIGHBOURS).cloned());
        tables.sort_by(|a, b| a.first_key().cmp(b.first_key()));
    }
    Job { upper: vec![Run::new(tables)], level: level + 1, source: Some(level) }
}

fn sink_fresh(tree: &Tree, sizes: &IndexSizes) -> Job {
    Job { upper: tree.fresh.clone(), level: top_level(tree, sizes), source: None }
}
