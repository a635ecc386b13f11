//! Filling an index from rows that are already sorted, on all cores. Benchmarks make their large
//! states with this. A server never does, so it is the one place in this crate that starts threads.

use std::num::NonZero;
use std::thread;

use parking_lot::Mutex;
use shardwright_core::model::index::{self, Row};

use super::LsmIndex;
use super::builder::RunBuilder;
use super::run::Run;
use super::shared::State;
use super::tree::{LEVELS, Tree};
use crate::Result;

/// A range of rows, sorted by key, which one thread writes.
pub type RowRange<'a> = Box<dyn Iterator<Item = Row> + Send + 'a>;

/// The rows of one level.
pub struct ImportedLevel<'a> {
    /// About the size of all their keys and values, which decides the size of the tables.
    pub raw_bytes: u64,
    /// The level's rows, in ranges that do not overlap.
    pub ranges: Vec<RowRange<'a>>,
}

impl LsmIndex {
    /// Replaces all rows with those of `levels`, which are given from the bottom up.
    pub fn import(&self, levels: Vec<ImportedLevel<'_>>) -> index::Result<()> {
        assert!(levels.len() <= LEVELS, "an index has {LEVELS} levels");
        let runs = levels.into_iter().map(|level| self.write_run(level));
        let runs = runs.collect::<Result<Vec<_>>>()?;
        let place = |tree: &mut Tree, _| tree.replace(runs);
        let mut builder = RunBuilder::new(&self.shared.table_dir);
        Ok(self.shared.commit(None, &mut builder, place, State::begin_epoch)?)
    }

    fn write_run(&self, ImportedLevel { raw_bytes, ranges }: ImportedLevel<'_>) -> Result<Run> {
        let queue = Mutex::new(ranges.into_iter());
        let tables = Mutex::new(Vec::new());
        let next = || queue.lock().next();
        let work = || -> Result<()> {
            while let Some(mut range) = next() {
                let mut builder = RunBuilder::for_level(&self.shared.table_dir, raw_bytes);
                range.try_for_each(|(key, value)| builder.add(&key, Some(&value), 0))?;
                let run = builder.finish()?;
                builder.adopt();
                tables.lock().extend_from_slice(&run);
            }
            Ok(())
        };
        thread::scope(|scope| {
            let cores = thread::available_parallelism().map_or(1, NonZero::get);
            let workers: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
        })?;
        let mut tables = tables.into_inner();
        tables.sort_by(|a, b| a.first_key().cmp(b.first_key()));
        let are_apart = tables.is_sorted_by(|a, b| a.last_key() < b.first_key());
        assert!(are_apart, "the ranges of a level do not overlap");
        Ok(Run::new(tables))
    }
}
