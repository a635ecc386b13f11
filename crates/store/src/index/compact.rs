//! Compaction: merging tables downwards.
//!
//! A compaction takes two steps. The first writes the merged tables, and the second commits them.
//! Flushes and installs go on meanwhile, and since the simulator never interrupts a step, it needs
//! that break to put them in between.
//!
//! The old tables are freed only after the new ones are committed, and a full disk has no room for
//! both. So a compaction that would take much of the free space goes in slices, from one end of the
//! level to the other, and commits each. A table that it merges from hides its own copy below until
//! it goes, so the tree has the same rows throughout, and a crash merely begins another compaction.

use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::Entry;
use super::builder::RunBuilder;
use super::merge::Merge;
use super::plan::{self, Job};
use super::shared::Shared;
use super::table::{Reading, Shelf, Table};
use super::tree::{self, Run, Tree};
use crate::{Result, StoreError};

/// A slice writes about this part of the free space, and takes in no more than that from above.
const SLICE_DIVISOR: u64 = 4;

/// Where compaction stands between two steps.
#[derive(Default)]
pub struct Compactor {
    /// The compaction that is under way.
    pass: Option<Pass>,
    /// Its slice whose tables have been written, and are not in the tree yet.
    merged: Option<Slice>,
    /// The last tree that needed no compaction, so that an idle index is not planned for again.
    settled: Weak<Tree>,
}

struct Pass {
    epoch: u64,
    job: Job,
    /// The keys before this have been merged.
    from: Bytes,
}

struct Slice {
    /// The whole of the level, with the slice rewritten.
    builder: RunBuilder,
    /// Where the next slice begins, unless this is the last.
    next: Option<Bytes>,
}

impl Compactor {
    /// Takes the next step. Returns `false` if there is none, or no room for it.
    pub fn step(&mut self, shared: &Shared) -> Result<bool> {
        shared.free_retired();
        let stepped = match self.merged.take() {
            Some(slice) => self.commit(shared, slice).map(|()| true),
            None => self.write_slice(shared),
        };
        let mut state = shared.state.lock();
        // Tables that views have pinned will soon give their room back.
        let may_find_room = stepped == Err(StoreError::Full) && !state.retired.is_empty();
        state.is_compacting = stepped == Ok(true) || may_find_room;
        drop(state);
        shared.free_retired();
        match stepped {
            Err(StoreError::Full) => Ok(false),
            stepped => stepped,
        }
    }

    fn write_slice(&mut self, shared: &Shared) -> Result<bool> {
        let (epoch, tree) = shared.basis().map(|basis| (basis.epoch, basis.tree))?;
        let free_bytes = shared.shelf.free_bytes()?;
        self.pass.take_if(|pass| pass.epoch != epoch);
        if self.pass.is_none() && self.settled.as_ptr() != Arc::as_ptr(&tree) {
            let job = plan::next(&tree, &shared.shelf.sizes, free_bytes);
            self.pass = job.map(|job| Pass { epoch, job, from: Bytes::new() });
        }
        let Some(pass) = &mut self.pass else {
            self.settled = Arc::downgrade(&tree);
            return Ok(false);
        };
        let slice_bytes = free_bytes / SLICE_DIVISOR;
        pass.job.narrow(slice_bytes);
        self.merged = Some(merge(&shared.shelf, &tree, pass, slice_bytes)?);
        Ok(true)
    }

    fn commit(&mut self, shared: &Shared, Slice { mut builder, next }: Slice) -> Result<()> {
        let Pass { epoch, job, from } = self.pass.as_mut().expect("a slice is part of a pass");
        let merged = job.merged_before(next.as_deref());
        let place = |tree: &mut Tree, run| {
            for run in tree.fresh.iter_mut().chain(&mut tree.levels) {
                run.remove(&merged);
            }
            tree.levels[job.level] = run;
            if next.is_some() {
                return tracing::debug!("compacted a slice of the index, for lack of room");
            }
            let levels = tree.levels.iter().filter(|run| !run.0.is_empty()).count();
            tracing::debug!(levels, "compacted the index");
            if levels >= 3 {
                tracing::debug!("the index has three levels or more");
            }
        };
        shared.commit(Some(*epoch), &mut builder, place, |_| ())?;
        job.upper.iter_mut().for_each(|run| run.remove(&merged));
        match next {
            Some(next) => *from = next,
            None => self.pass = None,
        }
        Ok(())
    }
}

/// Writes the run that will replace the job's level, stopping after about `slice_bytes` of new tables.
fn merge(shelf: &Shelf, tree: &Tree, pass: &Pass, slice_bytes: u64) -> Result<Slice> {
    let Pass { job, from, .. } = pass;
    let scan = |run| tree::scan(run, from.clone(), Reading::Once);
    let mut rewrite = Rewrite {
        upper: Merge::new(job.upper.iter().map(|run| scan(&run.0))),
        builder: RunBuilder::new(shelf),
        older: &tree.levels[job.level + 1..],
        slice_bytes,
        has_begun: false,
        stopped_at: None,
    };
    let lower = &tree.levels[job.level].0;
    for (at, table) in lower.iter().enumerate() {
        rewrite.copy_upper(|key| key < table.first_key())?;
        let is_ahead = table.last_key() >= &from[..] && !rewrite.has_stopped()?;
        let small = rewrite.builder.is_small(table);
        if is_ahead && (rewrite.touches(table)? || (small && rewrite.adjoins(lower.get(at + 1))?)) {
            rewrite.merge(table)?;
        } else {
            rewrite.builder.keep(table)?;
        }
    }
    rewrite.copy_upper(|_| true)?;
    Ok(Slice { builder: rewrite.builder, next: rewrite.stopped_at })
}

/// One pass along a level. A table that no new entry falls in is kept as it is, so rows that are
/// appended in order are not written again and again.
struct Rewrite<'a> {
    upper: Merge<'a>,
    builder: RunBuilder,
    older: &'a [Run],
    slice_bytes: u64,
    /// Whether it has taken an entry from above. Every slice takes one at least, so the pass ends.
    has_begun: bool,
    /// The first entry from above that is left to the next slice.
    stopped_at: Option<Bytes>,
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

    /// Whether the slice has written enough. It then takes no more entries from above.
    fn has_stopped(&mut self) -> Result<bool> {
        if self.stopped_at.is_none()
            && self.has_begun
            && self.builder.written_bytes() >= self.slice_bytes
        {
            self.stopped_at = self.upper.peek()?.cloned();
        }
        Ok(self.stopped_at.is_some())
    }

    fn next_upper_if(&mut self, wanted: impl Fn(&[u8]) -> bool) -> Result<Option<Entry>> {
        let entry = if self.has_stopped()? { None } else { self.upper.next_if(wanted)? };
        self.has_begun |= entry.is_some();
        Ok(entry)
    }

    fn copy_upper(&mut self, wanted: impl Fn(&[u8]) -> bool) -> Result<()> {
        while let Some(entry) = self.next_upper_if(&wanted)? {
            self.builder.add_above(entry, self.older)?;
        }
        Ok(())
    }

    fn merge(&mut self, table: &Table) -> Result<()> {
        for entry in table.scan(Bytes::new(), Reading::Once) {
            let entry = entry?;
            self.copy_upper(|key| key < &entry.0[..])?;
            let newer = self.next_upper_if(|key| key == &entry.0[..])?;
            self.builder.add_above(newer.unwrap_or(entry), self.older)?;
        }
        Ok(())
    }
}
