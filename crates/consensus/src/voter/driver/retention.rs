//! How long the Raft log is kept, and where.
//!
//! Memory holds the tail: what is not checkpointed, and the last half minute if that is small. An
//! entry that leaves it goes to the [archive](shardwright_store::archive) if some voter still needs
//! it, and is dropped otherwise. So with every voter up the archive is empty.
//! [`shardwright_core::recovery::retention`] has the rule for what is needed.
//!
//! A [backlog](crate::voter::backlog) leaves memory before it is checkpointed. This voter then needs those
//! entries itself, and they stay until it no longer does, whatever the budget says.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::health::Work;
use shardwright_core::recovery::retention::{Budget, Need};
use shardwright_core::voting::disk_budget::{ArchiveRoom, TAIL_OVERDRAFT};
use shardwright_env::{Disk, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::settings::Settings;
use shardwright_store::archive::{self, ArchiveFile};
use shardwright_store::{Base, Entry, StoreError};

use crate::voter::event::{Archived, Event};
use crate::voter::log::Log;
use crate::voter::shared::Shared;

// A tail that is kept for a snapshot may use all but one part of the overdraft, and must still
// exceed its limit.
const _: () = assert!(TAIL_OVERDRAFT > 2);
/// How long an entry stays in memory, if there is room.
const TAIL_AGE: Duration = Duration::from_secs(30);
/// Files are removed whole, so each is limited to an eighth of what the archive may hold.
const FILES_PER_ARCHIVE: u64 = 8;
/// Files are also limited to this size, since a reader may have to scan one to find its first
/// entry.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// A job removes at most this many files, so that entries which are due for the archive do not wait
/// long.
const REMOVALS_PER_JOB: usize = 8;

/// What the other voters need of this voter's log, and how much it can afford to keep.
struct Demand {
    needs: Vec<Need>,
    /// The oldest checkpoint among the voters that are running or restarting, and that the log
    /// still reaches.
    of_live: u64,
    budget: Budget,
}

impl Demand {
    /// Whether to keep the entries up to `last`, in an archive of this size.
    fn wants(&self, log: &Log, last: u64, archive_bytes: u64) -> bool {
        let base = log.base().index;
        self.needs.iter().any(|&need| self.budget.keeps(need, base, last, archive_bytes))
    }
}

#[derive(Default)]
pub(super) struct Retention {
    /// For each voter that is down or has no space to catch up, since when this run has seen it so.
    down_since: BTreeMap<ServerId, Moment>,
    /// Files that the log has given up, and that are still on the disk.
    unwanted: VecDeque<ArchiveFile>,
    /// The size of the unwanted files that a job is removing.
    removing_bytes: u64,
    /// The file that this run last wrote. No other is appended to, since a crash may have torn its
    /// end.
    open: Option<ArchiveFile>,
    /// Whether a job is working on the archive. Only one may at a time.
    is_busy: bool,
    /// Whether that job is storing the start of the tail, which must not change meanwhile.
    is_storing: bool,
    /// The index is durable up to here.
    checkpointed: u64,
    /// No file is removed before the checkpoint has got this far. Until a snapshot is in the index, a restart needs
    /// the backlog that it replaces.
    removes_from: u64,
    /// Nor is a backlog begun before this, where the archive has failed to take one.
    spills_from: u64,
}

impl Retention {
    pub(super) fn new(checkpointed: u64) -> Retention {
        Retention { checkpointed, ..Retention::default() }
    }

    pub(super) fn note_checkpoint(&mut self, index: u64) {
        self.checkpointed = self.checkpointed.max(index);
    }

    /// Begins to archive the tail up to a committed and durable entry, if that is worth a job and there is room.
    pub(super) fn spill(&mut self, shared: &Arc<Shared>, log: &Log, through: u64) {
        let Context { env, peers, settings, .. } = &*shared.context;
        let bytes = log.bytes() - log.bytes_after(through);
        if self.is_busy
            || bytes <= settings.checkpoint_bytes / 2
            || !self.unwanted.is_empty()
            || self.checkpointed < self.spills_from.max(log.base().index)
            || peers.level() < Format::V14
            || shared.disk_budget.is_low_on_disk()
            || log.archive.bytes() + bytes >= shared.disk_budget.archive_room().room_bytes
        {
            return;
        }
        tracing::debug!("archiving entries that have yet to be applied");
        let budget = self.demand(shared, log, env.now()).budget;
        self.begin_job(shared, log, log.last_of_oldest(|index, _, _| index <= through), budget);
    }

    /// Drops the entries that no voter needs, and begins to archive those that are due to leave
    /// memory. All entries after `expendable` stay in the tail. Returns the tail's new base, if
    /// that has moved.
    pub(super) fn trim(
        &mut self,
        shared: &Arc<Shared>,
        log: &mut Log,
        expendable: u64,
    ) -> Option<Base> {
        let now = shared.context.env.now();
        let demand = self.demand(shared, log, now);
        while let Some(last) = log.archive.end_of_oldest(log.tail_base())
            && last <= self.checkpointed
            && !demand.wants(log, last, log.archive.bytes())
        {
            if demand.needs.iter().any(|need| need.checkpointed < last) {
                tracing::debug!("gave up archived entries that a voter may still need");
            }
            self.unwanted.extend(log.archive.pop_oldest());
        }
        let due = self.due(shared, log, &demand, expendable, now);
        let mut dropped = None;
        let mut stored = None;
        match due {
            Some(due) if demand.wants(log, due.index, 0) => stored = Some(due),
            Some(due) => {
                self.forget_archive(log);
                log.drop_through(due);
                dropped = Some(due);
            }
            None => {}
        }
        if !self.is_busy && (stored.is_some() || self.removable() > 0) {
            self.begin_job(shared, log, stored, demand.budget);
        }
        self.report(shared, log);
        dropped
    }

    fn demand(&mut self, shared: &Shared, log: &Log, now: Moment) -> Demand {
        let Context { identity, peers, settings, .. } = &*shared.context;
        let base = log.base().index;
        let mut of_live = u64::MAX;
        let need = |peer| {
            // One that has not been heard since this server started may need all that there is.
            let (checkpointed, is_running) = peers.checkpoint_of(peer).unwrap_or((base, false));
            if is_running {
                self.down_since.remove(&peer);
            }
            let down_for = (!is_running).then(|| now - *self.down_since.entry(peer).or_insert(now));
            let is_live =
                peers.can_do(peer, Work::Necessary) || down_for < Some(settings.silence_limit());
            if is_running || is_live && checkpointed >= base {
                of_live = of_live.min(checkpointed);
            }
            Need { checkpointed, down_for }
        };
        let needs = identity.peers().map(need).collect();
        let ArchiveRoom { room_bytes, cheap_bytes, is_tight } = shared.disk_budget.archive_room();
        let grace = Duration::from_millis(settings.log_grace_ms);
        // An operator who has raised the grace period wants the log more than the room.
        let is_tight = is_tight && settings.log_grace_ms <= Settings::default().log_grace_ms;
        let budget = Budget {
            room_bytes,
            keep_bytes: settings.log_keep_bytes - settings.log_tail_bytes(),
            cheap_bytes,
            grace: if is_tight { grace.min(TAIL_AGE) } else { grace },
            keep: Duration::from_millis(settings.log_keep_ms),
        };
        Demand { needs, of_live, budget }
    }

    /// The last entry that should leave the tail now.
    fn due(
        &self,
        shared: &Shared,
        log: &Log,
        demand: &Demand,
        expendable: u64,
        now: Moment,
    ) -> Option<Base> {
        if self.is_storing {
            return None;
        }
        let limits = shared.disk_budget.limits();
        // While space is low, the next leader must have in memory every entry that a follower which
        // kept pace may lack.
        let least_bytes =
            if shared.disk_budget.is_low_on_disk() { limits.kept_tail_bytes() } else { 0 };
        // Without space for an archive, a longer tail is the only way to spare a voter a snapshot,
        // or to keep the entries that follow one.
        let most_bytes = limits.log_bytes * (TAIL_OVERDRAFT - 1);
        let is_held = |index, bytes| {
            demand.budget.room_bytes < most_bytes && index > demand.of_live && bytes <= most_bytes
        };
        let age = TAIL_AGE.min(demand.budget.keep);
        log.last_of_oldest(|index, arrived, bytes| {
            index <= expendable
                && (now >= arrived + age || bytes > limits.log_bytes)
                && bytes > least_bytes
                && !is_held(index, bytes)
        })
    }

    /// How many unwanted files the next job removes.
    fn removable(&self) -> usize {
        let most = if self.checkpointed >= self.removes_from { REMOVALS_PER_JOB } else { 0 };
        self.unwanted.len().min(most)
    }

    fn begin_job(&mut self, shared: &Arc<Shared>, log: &Log, last: Option<Base>, budget: Budget) {
        let unwanted: Vec<_> = self.unwanted.drain(..self.removable()).collect();
        self.removing_bytes = unwanted.iter().map(|file| file.bytes).sum();
        let after = log.tail_base();
        let last = last.unwrap_or(after);
        let entries: Vec<_> = log.between(after.index, last.index).cloned().collect();
        let most_bytes =
            budget.room_bytes.min(budget.keep_bytes.max(shared.disk_budget.limits().log_bytes));
        let file_bytes = (most_bytes / FILES_PER_ARCHIVE).min(MAX_FILE_BYTES);
        let open = self.open.filter(|open| open.bytes < file_bytes && log.archive.ends_with(open));
        (self.is_busy, self.is_storing) = (true, !entries.is_empty());

        let (shared, context) = (shared.clone(), shared.context.clone());
        let work = move || {
            let disk = &*context.disk;
            if let Err(error) = archive::remove(disk, &unwanted) {
                tracing::warn!(%error, "a file of the archive stays until the next start");
            }
            let new_file = |after, term| ArchiveFile::new(context.identity.owner(), after, term);
            let mut files = Vec::from_iter(open);
            let outcome = store(disk, &mut files, after, &entries, new_file);
            Archived { after, last, files, outcome }
        };
        shared.context.env.clone().spawn(async move {
            let archived = shared.context.env.blocking(work).await;
            shared.tell(Event::Archived(Box::new(archived))).await;
        });
    }

    /// Takes the outcome of a job. Returns the tail's new base, if it has one.
    pub(super) fn finish_job(&mut self, log: &mut Log, job: Archived) -> Option<Base> {
        (self.is_busy, self.removing_bytes) = (false, 0);
        if !std::mem::take(&mut self.is_storing) {
            return None;
        }
        // A snapshot may have replaced the log meanwhile, or the open file have been given up.
        let is_current = job.after == log.tail_base();
        let is_attached = job.files[0].after == job.after || log.archive.ends_with(&job.files[0]);
        if is_current && job.last.index > self.checkpointed && !(is_attached && job.outcome.is_ok())
        {
            if let Err(error) = &job.outcome {
                tracing::warn!(%error, "entries wait in memory, so this voter catches up more slowly");
            }
            (self.open, self.spills_from) = (None, job.last.index);
            self.unwanted.extend(job.files.into_iter().filter(|it| !log.archive.ends_with(it)));
            return None;
        }
        if let Err(error) = &job.outcome {
            tracing::warn!(%error, "the archive is given up, so a voter may need a snapshot");
        }
        if is_current && is_attached && job.outcome.is_ok() {
            tracing::debug!("archived entries for a voter that lacks them");
            self.open = job.files.last().copied();
            job.files.into_iter().for_each(|file| log.archive.put(file));
        } else {
            self.forget_archive(log);
            self.unwanted.extend(job.files);
        }
        if is_current {
            log.drop_through(job.last);
        }
        is_current.then_some(job.last)
    }

    /// Gives up the whole archive, because the log will no longer follow on from it.
    pub(super) fn forget_archive(&mut self, log: &mut Log) {
        while let Some(file) = log.archive.pop_oldest() {
            self.removes_from = log.tail_base().index;
            self.unwanted.push_back(file);
        }
    }

    /// Gives up the file that should hold this entry, and those before it. If this voter needs one of them
    /// itself, its log is damaged.
    pub(super) fn forget_through(&mut self, log: &mut Log, index: u64) -> Result<(), StoreError> {
        while log.base().index < index
            && let Some(last) = log.archive.end_of_oldest(log.tail_base())
        {
            if last > self.checkpointed {
                return Err(StoreError::Damaged(format!("archived entry {index} cannot be read")));
            }
            self.unwanted.extend(log.archive.pop_oldest());
        }
        Ok(())
    }

    fn report(&self, shared: &Shared, log: &Log) {
        let unwanted_bytes: u64 = self.unwanted.iter().map(|file| file.bytes).sum();
        shared
            .disk_budget
            .set_archive_bytes(log.archive.bytes() + unwanted_bytes + self.removing_bytes);
        shared.disk_budget.set_tail_bytes(log.bytes());
    }
}

/// Adds entries to the last of `files`, or to new ones, so that each has one term.
fn store(
    disk: &dyn Disk,
    files: &mut Vec<ArchiveFile>,
    mut after: Base,
    entries: &[Entry],
    new_file: impl Fn(Base, u64) -> ArchiveFile,
) -> Result<(), StoreError> {
    for run in entries.chunk_by(|a, b| a.term == b.term) {
        let term = run[0].term;
        if files.last().is_none_or(|file| file.term != term) {
            files.push(new_file(after, term));
        }
        files.last_mut().expect("there is a file").append(disk, run)?;
        after = Base { index: after.index + run.len() as u64, term };
    }
    Ok(())
}
