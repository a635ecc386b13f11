//! Compaction: merging tables into the level below.
//!
//! A compaction takes two steps. The first writes the merged tables, and the second commits them.
//! Flushes and snapshot installs go on meanwhile. The simulator never interrupts a step, so the
//! break between the two is what lets it test those races.
//!
//! If there is much to merge and room for it, the lanes each write a [`stretch`] of the level.
//!
//! In the lower levels of a large index the first step would take so long that flushes had to wait
//! for it. So it pauses between tables, and the fresh runs are compacted meanwhile.
//!
//! The old tables are freed only after the new ones are committed, and a nearly full disk has no
//! room for both. So a compaction that would take much of the free space goes through the level in
//! *slices* of its key range, and commits each. Until an upper table is removed, it shadows the
//! equal rows that were merged from it. So the tree has the same rows throughout, and after a crash
//! the compaction simply begins again.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use shardwright_core::lanes::Lanes;

use super::builder::RunBuilder;
use super::merge::Merge;
use super::plan::{self, Job};
use super::run::{self, Run};
use super::shared::Shared;
use super::stretch::{self, Stretch};
use super::table::{CachePolicy, Table};
use super::tree::Tree;
use super::{Entries, Entry};
use crate::{Result, StoreError};

/// A slice writes about a quarter of the free space, and reads no more than that from the upper
/// runs.
const SLICE_DIVISOR: u64 = 4;
/// A step pauses once it has rewritten this many times [`super::IndexSizes::table_bytes`].
const TABLES_IN_STEP: u64 = 4;

/// The state of compaction between two steps.
pub struct Compactor {
    lanes: Lanes,
    /// The compaction that is under way.
    pass: Option<Pass>,
    /// A long compaction that has paused, so that `pass` can compact the fresh runs.
    waiting: Option<Pass>,
    /// The last tree that needed no compaction, so that an idle index is not planned for again.
    settled: Weak<Tree>,
}

struct Pass {
    epoch: u64,
    job: Job,
    /// The keys before this have been merged and committed.
    from: Bytes,
    /// The slice that has been written since then, and not yet committed.
    slice: Option<Slice>,
}

struct Slice {
    /// The level's new run: its unchanged tables, and those that the slice has rewritten.
    builder: RunBuilder,
    progress: Progress,
}

enum Progress {
    /// The slice continues at this key of the upper runs, and this table of the level.
    Paused { from: Bytes, table: usize },
    /// It is ready to be committed. The next slice begins at this key, unless this is the last.
    Written { next: Option<Bytes> },
}

impl Pass {
    fn new(epoch: u64, job: Job) -> Pass {
        Pass { epoch, job, from: Bytes::new(), slice: None }
    }
}

impl Compactor {
    pub fn new(lanes: Lanes) -> Compactor {
        Compactor { lanes, pass: None, waiting: None, settled: Weak::new() }
    }

    /// Plans a thorough compaction, unless another is under way or due.
    pub fn be_thorough(&mut self, shared: &Shared) -> Result<()> {
        let basis = shared.basis()?;
        if self.pass.is_none() && self.settled.as_ptr() == Arc::as_ptr(&basis.tree) {
            let job = plan::thorough(&basis.tree, &shared.table_dir.sizes);
            self.pass = job.map(|job| Pass::new(basis.epoch, job));
        }
        Ok(())
    }

    /// Takes the next step. Returns `false` if there is none, or no room for it.
    pub fn step(&mut self, shared: &Shared) -> Result<bool> {
        shared.free_retired();
        let stepped = self.advance(shared);
        // On a full disk, drop the paused compaction to free the space of its tables. It will be
        // planned again.
        let has_made_room = stepped == Err(StoreError::Full) && self.waiting.take().is_some();
        let mut state = shared.state.lock();
        // Replaced tables that views still use will soon be removed, which frees space.
        let is_pinned = !state.retired.is_empty() || !state.retired_tables.is_empty();
        let may_find_room = stepped == Err(StoreError::Full) && (is_pinned || has_made_room);
        state.is_compacting = stepped == Ok(true) || may_find_room;
        drop(state);
        shared.free_retired();
        match stepped {
            Err(StoreError::Full) => Ok(has_made_room),
            stepped => stepped,
        }
    }

    fn advance(&mut self, shared: &Shared) -> Result<bool> {
        let (epoch, tree) = shared.basis().map(|basis| (basis.epoch, basis.tree))?;
        let table_dir = &shared.table_dir;
        let free_bytes = shared.table_dir.free_bytes()?;
        self.pass = self.pass.take().or_else(|| self.waiting.take());
        if self.pass.take_if(|pass| pass.epoch != epoch).is_some() {
            tracing::debug!("a snapshot overtook a flush or a compaction of the index");
            self.waiting = None;
        }
        if self.pass.is_none() && self.settled.as_ptr() != Arc::as_ptr(&tree) {
            self.pass =
                plan::next(&tree, &table_dir.sizes, free_bytes).map(|job| Pass::new(epoch, job));
        }
        let Some(pass) = &mut self.pass else {
            self.settled = Arc::downgrade(&tree);
            return Ok(false);
        };
        let slice_bytes = free_bytes / SLICE_DIVISOR;
        let lower = &tree.levels[pass.job.level];
        let new_builder = || RunBuilder::for_level(table_dir, lower.totals().raw_bytes);
        let Slice { mut builder, progress } = pass.slice.take().unwrap_or_else(|| {
            pass.job.narrow(slice_bytes);
            let progress = Progress::Paused { from: pass.from.clone(), table: 0 };
            Slice { builder: new_builder(), progress }
        });
        let (from, table) = match progress {
            Progress::Written { next } => return self.commit(shared, builder, next).map(|()| true),
            Progress::Paused { from, table } => (from, table),
        };
        let job = &pass.job;
        let room_bytes = slice_bytes.saturating_sub(builder.written_bytes());
        let rest = Stretch { from, to: None, tables: table..lower.len() };
        // A pass that has had to commit a slice is short of room.
        let lanes = if pass.from.is_empty() { self.lanes.count } else { 1 };
        let slice =
            match stretch::divide(&rest, job, lower, lanes, builder.table_bytes(), room_bytes) {
                None => {
                    let step_bytes = TABLES_IN_STEP * table_dir.sizes.table_bytes;
                    let rewrite = Rewrite::new(&tree, job, &rest, builder, slice_bytes);
                    rewrite.run(lower, table, &pass.from, step_bytes)?
                }
                Some(stretches) => {
                    let write = |stretch: &Stretch| {
                        let rewrite = Rewrite::new(&tree, job, stretch, new_builder(), u64::MAX);
                        let Range { start, end } = stretch.tables;
                        let mut builder = rewrite.run(&lower[..end], start, &[], u64::MAX)?.builder;
                        builder.end_table().map(|()| builder)
                    };
                    for written in self.lanes.map(&stretches, write) {
                        builder.append(written?)?;
                    }
                    tracing::debug!("compacted stretches of the index in lanes");
                    let progress = match stretches.into_iter().next_back() {
                        Some(Stretch { to: Some(from), tables, .. }) => {
                            Progress::Paused { from, table: tables.end }
                        }
                        _ => Progress::Written { next: None },
                    };
                    Slice { builder, progress }
                }
            };
        let slice = pass.slice.insert(slice);
        if matches!(slice.progress, Progress::Paused { .. })
            && let Some(job) = plan::meanwhile(&shared.basis()?.tree, &table_dir.sizes, &pass.job)
        {
            tracing::debug!("a long compaction of the index lets the fresh runs go first");
            self.waiting = self.pass.replace(Pass::new(epoch, job));
        }
        Ok(true)
    }

    fn commit(
        &mut self,
        shared: &Shared,
        mut builder: RunBuilder,
        next: Option<Bytes>,
    ) -> Result<()> {
        let Pass { epoch, job, from, .. } = self.pass.as_mut().expect("a slice is part of a pass");
        let merged = job.merged_before(next.as_deref());
        let place = |tree: &mut Tree, run| {
            for run in tree.fresh.iter_mut().chain(&mut tree.levels) {
                run.remove(&merged);
            }
            tree.levels[job.level] = run;
            if next.is_some() {
                return tracing::debug!("compacted a slice of the index, for lack of room");
            }
            let levels = tree.levels.iter().filter(|run| !run.is_empty()).count();
            tracing::debug!(levels, "compacted the index");
            if levels >= 3 {
                tracing::debug!("the index has three levels or more");
            }
        };
        builder.end_table()?;
        let written_bytes = builder.written_bytes();
        shared.commit(Some(*epoch), &mut builder, place, |state| {
            state.compacted_bytes += written_bytes
        })?;
        job.upper.iter_mut().for_each(|run| run.remove(&merged));
        match next {
            Some(next) => *from = next,
            None => self.pass = None,
        }
        Ok(())
    }
}

/// One pass along a level. A table that no new entry falls in is kept as it is, so rows that are
/// appended in order are not written again and again.
struct Rewrite<'a> {
    upper: Merge<'a>,
    builder: RunBuilder,
    older: &'a [Run],
    slice_bytes: u64,
    /// Whether the slice has taken an entry from the upper runs. Each takes at least one, so that
    /// the pass ends.
    has_begun: bool,
    /// The first key of the upper runs that is left to the next slice.
    stopped_at: Option<Bytes>,
}

impl<'a> Rewrite<'a> {
    fn new(
        tree: &'a Tree,
        job: &'a Job,
        Stretch { from, to, .. }: &Stretch,
        builder: RunBuilder,
        slice_bytes: u64,
    ) -> Self {
        let scan = |run: &'a Run| -> Entries<'a> {
            let entries = run::scan(run.tables_from(from), from.clone(), CachePolicy::Bypass);
            let Some(to) = to.clone() else { return entries };
            Box::new(entries.take_while(move |entry| !matches!(entry, Ok((key, _)) if *key >= to)))
        };
        Rewrite {
            upper: Merge::new(job.upper.iter().map(scan)),
            builder,
            older: &tree.levels[job.level + 1..],
            slice_bytes,
            has_begun: false,
            stopped_at: None,
        }
    }

    /// Writes the run that will replace `lower`, from its table `first` on. Earlier slices have merged the
    /// keys before `merged_to`. It pauses after rewriting about `step_bytes` of the level.
    fn run(
        mut self,
        lower: &[Arc<Table>],
        first: usize,
        merged_to: &[u8],
        step_bytes: u64,
    ) -> Result<Slice> {
        let mut rewritten_bytes = 0;
        for (at, table) in lower.iter().enumerate().skip(first) {
            if rewritten_bytes >= step_bytes
                && !self.has_stopped()?
                && let Some(from) = self.upper.peek()?.cloned()
            {
                return Ok(Slice {
                    builder: self.builder,
                    progress: Progress::Paused { from, table: at },
                });
            }
            self.copy_upper(|key| key < table.first_key())?;
            let is_ahead = table.last_key() >= merged_to && !self.has_stopped()?;
            let small = self.builder.is_small(table);
            if is_ahead && (self.touches(table)? || (small && self.adjoins(lower.get(at + 1))?)) {
                self.merge(table)?;
                rewritten_bytes += table.contents.raw_bytes;
            } else {
                self.builder.keep(table)?;
            }
        }
        self.copy_upper(|_| true)?;
        Ok(Slice { builder: self.builder, progress: Progress::Written { next: self.stopped_at } })
    }

    fn touches(&mut self, table: &Table) -> Result<bool> {
        Ok(self.upper.peek()?.is_some_and(|key| &key[..] <= table.last_key()))
    }

    /// Whether a new table is being written just before this point, or will be before `next`. A
    /// small table is then merged into it.
    fn adjoins(&mut self, next: Option<&Arc<Table>>) -> Result<bool> {
        let before_next = |key: &Bytes| next.is_none_or(|next| &key[..] < next.first_key());
        Ok(self.builder.is_open() || self.upper.peek()?.is_some_and(before_next))
    }

    /// Whether the slice has reached its size. It then takes no more entries from the upper runs.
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
        while let Some((key, value)) = self.next_upper_if(&wanted)? {
            self.builder.add_above(&key, value.as_deref(), self.older)?;
        }
        Ok(())
    }

    fn merge(&mut self, table: &Table) -> Result<()> {
        for entry in table.scan(Bytes::new(), CachePolicy::Bypass) {
            let entry = entry?;
            self.copy_upper(|key| key < &entry.0[..])?;
            let newer = self.next_upper_if(|key| key == &entry.0[..])?;
            let (key, value) = newer.unwrap_or(entry);
            self.builder.add_above(&key, value.as_deref(), self.older)?;
        }
        Ok(())
    }
}
