//! Compaction: merging tables downwards.
//!
//! A compaction takes two steps. The first writes the merged tables, and the second commits them.
//! Flushes and installs go on meanwhile, and since the simulator never interrupts a step, it needs
//! that break to put them in between.

use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::builder::RunBuilder;
use super::merge::Merge;
use super::plan::{self, Job};
use super::shared::Shared;
use super::table::{Reading, Shelf, Table};
use super::tree::{self, Run, Tree};
use crate::{Result, StoreError};

/// Where compaction stands between two steps.
#[derive(Default)]
pub struct Compactor {
    merged: Option<Merged>,
    /// The last tree that needed no compaction, so that an idle index is not planned for again.
    settled: Weak<Tree>,
}

/// A compaction whose tables have been written, and are not in the tree yet.
struct Merged {
    epoch: u64,
    job: Job,
    builder: RunBuilder,
}

impl Compactor {
    /// Takes the next step. Returns `false` if there is none, or no room for it.
    pub fn step(&mut self, shared: &Shared) -> Result<bool> {
        let stepped = match self.merged.take() {
            Some(merged) => merged.commit(shared).map(|()| true),
            None => self.begin(shared),
        };
        shared.free_retired();
        match stepped {
            Err(StoreError::Full) => Ok(false),
            stepped => stepped,
        }
    }

    fn begin(&mut self, shared: &Shared) -> Result<bool> {
        let (epoch, tree) = shared.basis().map(|basis| (basis.epoch, basis.tree))?;
        if self.settled.as_ptr() == Arc::as_ptr(&tree) {
            return Ok(false);
        }
        let Some(job) = plan::next(&tree, &shared.shelf.sizes) else {
            self.settled = Arc::downgrade(&tree);
            return Ok(false);
        };
        let builder = merge(&shared.shelf, &tree, &job)?;
        self.merged = Some(Merged { epoch, job, builder });
        Ok(true)
    }
}

impl Merged {
    fn commit(self, shared: &Shared) -> Result<()> {
        let Merged { epoch, job, builder } = self;
        let place = |tree: &mut Tree, run| {
            let merged: Vec<_> = job.upper.iter().flat_map(|run| &run.0).map(|t| t.id()).collect();
            for run in tree.fresh.iter_mut().chain(&mut tree.levels) {
                run.0.retain(|table| !merged.contains(&table.id()));
            }
            tree.levels[job.level] = run;
            let levels = tree.levels.iter().filter(|run| !run.0.is_empty()).count();
            tracing::debug!(levels, "compacted the index");
            if levels >= 3 {
                tracing::debug!("the index has three levels or more");
            }
        };
        shared.commit(Some(epoch), builder, place, |_| ())
    }
}

/// Writes the run that will replace the job's level.
fn merge(shelf: &Shelf, tree: &Tree, job: &Job) -> Result<RunBuilder> {
    let scan = |run| tree::scan(run, Bytes::new(), Reading::Once);
    let mut rewrite = Rewrite {
        upper: Merge::new(job.upper.iter().map(|run| scan(&run.0))),
        builder: RunBuilder::new(shelf),
        older: &tree.levels[job.level + 1..],
    };
    let lower = &tree.levels[job.level].0;
    for (at, table) in lower.iter().enumerate() {
        rewrite.copy_upper(|key| key < table.first_key())?;
        let small = table.weight_bytes() < shelf.sizes.table_bytes / 4;
        if rewrite.touches(table)? || (small && rewrite.adjoins(lower.get(at + 1))?) {
            rewrite.merge(table)?;
        } else {
            rewrite.builder.keep(table)?;
        }
    }
    rewrite.copy_upper(|_| true)?;
    Ok(rewrite.builder)
}

/// One pass along a level. A table that no new entry falls in is kept as it is, so rows that are
/// appended in order are not written again and again.
struct Rewrite<'a> {
    upper: Merge<'a>,
    builder: RunBuilder,
    older: &'a [Run],
}

impl Rewrite<'_> {
    fn touches(&mut self, table: &Table) -> Result<bool> {
        Ok(self.upper.peek()?.is_some_and(|key| &key[..] <= table.last_key()))
    }

    /// Whether a new table is being written just before this point, or will be before `next`.
    fn adjoins(&mut self, next: Option<&Arc<Table>>) -> Result<bool> {
        let before_next = |key: &Bytes| next.is_none_or(|next| &key[..] < next.first_key());
        Ok(self.builder.is_open() || self.upper.peek()?.is_some_and(before_next))
    }

    fn copy_upper(&mut self, wanted: impl Fn(&[u8]) -> bool) -> Result<()> {
        while let Some(entry) = self.upper.next_if(&wanted)? {
            self.builder.add_above(entry, self.older)?;
        }
        Ok(())
    }

    fn merge(&mut self, table: &Table) -> Result<()> {
        for entry in table.scan(Bytes::new(), Reading::Once) {
            let entry = entry?;
            self.copy_upper(|key| key < &entry.0[..])?;
            let newer = self.upper.next_if(|key| key == &entry.0[..])?;
            self.builder.add_above(newer.unwrap_or(entry), self.older)?;
        }
        Ok(())
    }
}
