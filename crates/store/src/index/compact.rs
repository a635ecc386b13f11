//! The compactor: the thread that merges tables downwards, and frees what views have let go of.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::builder::RunBuilder;
use super::merge::Merge;
use super::plan::{self, Job};
use super::shared::Shared;
use super::table::{Reading, Table};
use super::tree::{self, Run, Tree};
use crate::{Result, StoreError};

/// How soon to look again for room on a full disk, or at what a view has pinned.
const PAUSE: Duration = Duration::from_secs(1);

/// Works until the index is closed or fails.
pub fn run(shared: &Shared) {
    if panic::catch_unwind(AssertUnwindSafe(|| work(shared))).is_err() {
        shared.fail(StoreError::Failed("the index's compactor panicked".into()));
    }
}

fn work(shared: &Shared) {
    while let Ok((epoch, tree)) = shared.basis().map(|basis| (basis.epoch, basis.tree)) {
        let seen = Arc::downgrade(&tree);
        let job = plan::next(&tree, &shared.shelf.sizes);
        let outcome = job.map(|job| compact(shared, epoch, &tree, &job));
        drop(tree);

        let cramped = outcome == Some(Err(StoreError::Full));
        if let Some(Err(fault)) = outcome.filter(|_| !cramped) {
            return shared.fail(fault);
        }
        shared.free_retired();
        let mut state = shared.state.lock();
        state.cramped = cramped;
        shared.changed.notify_all();
        if state.fault.is_some() || seen.as_ptr() != Arc::as_ptr(&state.tree) {
            continue;
        }
        if cramped || !state.retired.is_empty() {
            shared.changed.wait_for(&mut state, PAUSE);
        } else {
            shared.changed.wait(&mut state);
        }
    }
}

fn compact(shared: &Shared, epoch: u64, tree: &Tree, job: &Job) -> Result<()> {
    let scan = |run| tree::scan(run, Bytes::new(), Reading::Once);
    let mut rewrite = Rewrite {
        upper: Merge::new(job.upper.iter().map(|run| scan(&run.0))),
        builder: RunBuilder::new(&shared.shelf),
        older: &tree.levels[job.level + 1..],
    };
    let lower = &tree.levels[job.level].0;
    for (at, table) in lower.iter().enumerate() {
        if shared.is_closed() {
            return Ok(());
        }
        rewrite.copy_upper(|key| key < table.first_key())?;
        let small = table.weight_bytes() < shared.shelf.sizes.table_bytes / 4;
        if rewrite.touches(table)? || (small && rewrite.adjoins(lower.get(at + 1))?) {
            rewrite.merge(table)?;
        } else {
            rewrite.builder.keep(table)?;
        }
    }
    rewrite.copy_upper(|_| true)?;

    let place = |tree: &mut Tree, run| {
        let merged: Vec<_> = job.upper.iter().flat_map(|run| &run.0).map(|t| t.id()).collect();
        for run in tree.fresh.iter_mut().chain(&mut tree.levels) {
            run.0.retain(|table| !merged.contains(&table.id()));
        }
        tree.levels[job.level] = run;
    };
    shared.commit(Some(epoch), rewrite.builder, place, |_| ())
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
