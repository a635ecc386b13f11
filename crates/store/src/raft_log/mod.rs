//! The Raft log: a chain of [`segment`] files with one frame for each group [`commit`].
//!
//! A commit is one write and one sync, and the next starts only after that. So only the last frame
//! can be torn, and a bad frame with a good one after it is damage. Each commit repeats the hard
//! state and the other few fields of the log, so old segments are removed without copying anything.
//!
//! Losing synced commits at the end of the log must not be mistaken for a torn write. Three things
//! detect it:
//!
//! - After each sync the log writes an empty frame, so a corrupt last commit has a good frame after
//!   it. That frame is not synced, and a power cut may lose it.
//! - Each commit records how long its file already was, which shows a file that has been truncated.
//! - [`RaftLog::progress`] goes backwards, which this server and its peers notice once they have
//!   saved it.
//!
//! A loss that escapes all three looks like an old copy of the disk, which
//! `shardwright_core::recovery` allows for.

pub mod births;
mod commit;
mod recover;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::{Incarnation, Owner};
use shardwright_env::Disk;

use self::commit::{Commit, State};
use self::segment::{COMMIT, DIR, LINK, Segment, Tip};
use crate::{Result, StoreError};

const SEGMENT_BYTES: u64 = 256 << 10;
/// A long log has longer segments, since starting one takes two more syncs.
const MAX_SEGMENT_GROWTH: u64 = 64;
/// Segments grow to an eighth of the log. That bounds the compacted entries that stay on disk in a
/// partly live segment.
const SEGMENTS_PER_LOG: u64 = 8;

/// An entry of the Raft log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its place in the log.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// A tag that says what its data is. The log does not interpret it.
    pub kind: u8,
    /// Its data.
    pub data: Bytes,
}

/// Raft's hard state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The latest term seen.
    pub term: u64,
    /// Who got this voter's vote in that term, or 0.
    pub vote: u64,
    /// The highest index known to be committed.
    pub commit: u64,
}

/// The last entry before the retained ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// Its index.
    pub index: u64,
    /// Its term.
    pub term: u64,
}

/// What a log held when it was opened. All of it is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// The last hard state.
    pub hard_state: HardState,
    /// Where the entries start.
    pub base: Base,
    /// The entries from `base.index + 1` on.
    pub entries: Vec<Entry>,
}

/// A change to the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogWrite {
    /// Consecutive entries, in place of any from the first one's index on. That index is above the
    /// base, and leaves no gap.
    Entries(Vec<Entry>),
    /// A new hard state.
    HardState(HardState),
    /// Forgets the entries up to a new base. An older base changes nothing.
    Compact(Base),
    /// Forgets all entries, because a snapshot was installed.
    Reset(Base),
}

/// The durable Raft log, under `raft/`. It is read only when it is opened, and to scrub it.
pub struct RaftLog {
    disk: Arc<dyn Disk>,
    state: State,
    /// The closed segments, oldest first. `tip` is the open one that follows them.
    linked: VecDeque<Segment>,
    tip: Tip,
    segment_bytes: u64,
    /// The segment and offset to scrub next.
    scrubbed: (u64, u64),
    /// After a failed write, what is on the disk is unknown, and nothing may be built on it.
    fault: Option<StoreError>,
}

/// Files that the log no longer needs. Any that are not removed go when it is next opened.
#[must_use]
pub struct DeadSegments {
    disk: Arc<dyn Disk>,
    numbers: Vec<u64>,
}

impl DeadSegments {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// Removes them. The log may be written meanwhile.
    pub fn remove(self) {
        for number in self.numbers {
            if let Err(error) = segment::remove(&*self.disk, number) {
                tracing::warn!(%error, "a dead segment stays until the next start");
            }
        }
    }
}

impl RaftLog {
    /// Makes a durable log with no entries, in place of any that is there.
    pub fn create(
        disk: Arc<dyn Disk>,
        owner: Owner,
        incarnation: Incarnation,
        base: Base,
    ) -> Result<RaftLog> {
        disk.create_dir(DIR).map_err(|error| StoreError::io(DIR, error))?;
        births::forget(&*disk)?;
        segment::sync_dir(&*disk, "")?;
        for number in segment::list(&*disk)? {
            segment::remove(&*disk, number)?;
        }
        // This syncs the directory, so the old files are durably gone before the new log has a
        // commit.
        let mut tip = Tip::create(&*disk, owner, 0)?;
        let state = State { incarnation, base, last_index: base.index, ..State::default() };
        tip.append(COMMIT, &Commit::after(state).encode(), 0)?;
        Ok(RaftLog::new(disk, state, VecDeque::new(), tip))
    }

    /// Opens the log, and cuts off a torn commit. A missing log, a missing segment, or a bad commit
    /// with another after it is [`StoreError::Damaged`].
    pub fn open(disk: Arc<dyn Disk>, owner: Owner) -> Result<(RaftLog, Recovered)> {
        recover::open(disk, owner)
    }

    /// What [`RaftLog::open`] would find, and whose log it is. No file is changed, so what is
    /// returned may not be durable.
    pub fn read(disk: &dyn Disk, owner: Owner) -> Result<(Incarnation, Recovered)> {
        recover::read(disk, owner).map(|found| (found.state.incarnation, found.recovered))
    }

    fn new(disk: Arc<dyn Disk>, state: State, linked: VecDeque<Segment>, tip: Tip) -> RaftLog {
        let segment_bytes = SEGMENT_BYTES;
        RaftLog { disk, state, linked, tip, segment_bytes, scrubbed: (0, 0), fault: None }
    }

    /// Makes a short log's segments no larger than this from now on.
    pub fn limit_segment_bytes(&mut self, bytes: u64) {
        self.segment_bytes = bytes.clamp(1, SEGMENT_BYTES);
    }

    /// Makes the writes durable, in order. A crash leaves all of them or none. After
    /// [`StoreError::Full`] the log is as it was.
    ///
    /// # Panics
    /// If entries leave a gap, or reach back to the base.
    pub fn commit(&mut self, writes: &[LogWrite]) -> Result<()> {
        self.commit_without_removing(writes).map(DeadSegments::remove)
    }

    /// Like [`RaftLog::commit`], but leaves it to the caller to remove the files that have become
    /// dead. Freeing blocks can take far longer than a sync, as on a file system that discards them
    /// at once.
    pub fn commit_without_removing(&mut self, writes: &[LogWrite]) -> Result<DeadSegments> {
        self.fault.clone().map_or(Ok(()), Err)?;
        let mut commit = Commit::after(self.state);
        commit.state.progress += 1;
        writes.iter().for_each(|write| commit.add(write));
        let outcome = self.store(commit);
        self.fault = outcome.clone().err().filter(|error| *error != StoreError::Full);
        outcome?;

        let first_live = self.state.first_segment;
        let dead = std::iter::from_fn(|| self.linked.pop_front_if(|old| old.number < first_live));
        let numbers = dead.map(|dead| dead.number).collect();
        Ok(DeadSegments { disk: self.disk.clone(), numbers })
    }

    fn store(&mut self, mut commit: Commit) -> Result<()> {
        let is_dead = |segment: &&Segment| !commit.needs_entries_up_to(segment.top_index);
        let first_live = self.segments().find(|segment| !is_dead(segment)).map(|live| live.number);
        let live_bytes: u64 = self.segments().skip_while(is_dead).map(|live| live.end).sum();
        let limit_bytes = (live_bytes / SEGMENTS_PER_LOG)
            .clamp(self.segment_bytes, self.segment_bytes * MAX_SEGMENT_GROWTH);
        if self.tip.segment.end >= limit_bytes {
            match self.start_segment() {
                // On a full disk the commit may still fit in the old segment, and may be the one
                // that frees space.
                Ok(()) | Err(StoreError::Full) => {}
                Err(error) => return Err(error),
            }
        }

        commit.state.first_segment = first_live.unwrap_or(self.tip.segment.number);
        commit.state.file_bytes = self.tip.segment.file_bytes;
        let zeros_end = limit_bytes.min(self.tip.segment.end + self.segment_bytes / 2);
        self.tip.append(COMMIT, &commit.encode(), zeros_end)?;
        self.tip.mark_synced()?;
        commit.update_tops(self.linked.iter_mut(), &mut self.tip.segment);
        self.state = commit.state;
        Ok(())
    }

    /// Starts the next segment. Its name is durable before the link to it, and the link before any
    /// commit in it. So a link to a missing file, or a commit that no link leads to, can only be
    /// damage.
    fn start_segment(&mut self) -> Result<()> {
        let Segment { owner, number, .. } = self.tip.segment;
        let next = Tip::create(&*self.disk, owner, number + 1)?;
        self.tip.append(LINK, &[], 0)?;
        self.linked.push_back(std::mem::replace(&mut self.tip, next).segment);
        Ok(())
    }

    fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.linked.iter().chain([&self.tip.segment])
    }

    /// The incarnation whose votes and entries these are.
    pub fn incarnation(&self) -> Incarnation {
        self.state.incarnation
    }

    /// The number of durable commits since the log was created.
    pub fn progress(&self) -> u64 {
        self.state.progress
    }

    /// Checks that every segment's file exists, and verifies about `bytes` more of them. Rounds
    /// repeat for ever.
    pub fn scrub(&mut self, mut bytes: u64) -> Result<()> {
        let present = segment::list(&*self.disk)?;
        if let Some(lost) = self.segments().find(|s| present.binary_search(&s.number).is_err()) {
            return Err(segment::damaged(lost.number, "it is missing"));
        }
        let (number, offset) = self.scrubbed;
        let mut next = (0, 0);
        for segment in self.segments().filter(|segment| segment.number >= number) {
            let start = if segment.number == number { offset } else { 0 };
            let reached = segment.scrub(&*self.disk, start, bytes)?;
            bytes = bytes.saturating_sub(reached - start);
            if reached < segment.end {
                next = (segment.number, reached);
                break;
            }
        }
        self.scrubbed = next;
        Ok(())
    }

    /// The bytes that its files take.
    pub fn disk_bytes(&self) -> u64 {
        self.segments().map(|segment| segment.file_bytes).sum()
    }
}
