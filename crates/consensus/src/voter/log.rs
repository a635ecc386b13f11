//! The Raft log as Raft sees it: a tail in memory, and before that the names of the archive's
//! files. Raft never waits for a disk to read it; see `driver/catch_up.rs`.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb;
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use shardwright_core::model::membership::Membership;
use shardwright_env::Moment;
use shardwright_store::archive::ArchiveFile;
use shardwright_store::{Base, Entry, HardState, Recovered};

use super::wire;

/// What an entry costs in memory beyond its data, roughly.
pub(super) const ENTRY_OVERHEAD_BYTES: u64 = 96;
/// A follower that lacks no more than this is sent it at once.
const UNRATIONED_BYTES: u64 = 16 << 10;

pub(super) struct Log {
    initial: RaftState,
    /// The older entries, on disk. They end where the tail begins.
    pub(super) archive: Archive,
    /// Archived entries that have been read for the append that Raft is making.
    pub(super) page: Vec<Entry>,
    pub(super) ration: Cell<Ration>,
    /// The last entry before the tail.
    base: Base,
    /// The entries after `base`.
    entries: VecDeque<Kept>,
    /// A running total of the entries' cost, up to the last of them.
    end_bytes: u64,
}

/// How much Raft may send one follower of the entries up to an index; see `driver/rationing.rs`.
#[derive(Clone, Copy, Default)]
pub(super) struct Ration {
    pub(super) through: u64,
    pub(super) room_bytes: u64,
    /// Any one entry may be sent, however large.
    pub(super) may_exceed: bool,
    /// How much Raft has taken.
    pub(super) taken_bytes: u64,
}

/// An entry in the tail.
struct Kept {
    entry: Entry,
    arrived: Moment,
    /// The running total before this entry.
    start_bytes: u64,
}

/// The archive's files, oldest first.
#[derive(Default)]
pub(super) struct Archive {
    files: VecDeque<ArchiveFile>,
    bytes: u64,
}

impl Archive {
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds a file at the end, or notes that the last one has grown.
    pub(super) fn put(&mut self, file: ArchiveFile) {
        let shorter = self.files.pop_back_if(|last| last.after == file.after);
        self.bytes = self.bytes + file.bytes - shorter.map_or(0, |last| last.bytes);
        self.files.push_back(file);
    }

    pub(super) fn pop_oldest(&mut self) -> Option<ArchiveFile> {
        let file = self.files.pop_front()?;
        self.bytes -= file.bytes;
        Some(file)
    }

    /// The last index of the oldest file.
    pub(super) fn end_of_oldest(&self, end: Base) -> Option<u64> {
        (!self.files.is_empty()).then(|| self.last_index(0, end))
    }

    /// The file that should hold an entry, and that file's last index.
    pub(super) fn find(&self, index: u64, end: Base) -> Option<(ArchiveFile, u64)> {
        let at = self.files.partition_point(|file| file.after.index < index).checked_sub(1)?;
        Some((self.files[at], self.last_index(at, end)))
    }

    pub(super) fn ends_with(&self, file: &ArchiveFile) -> bool {
        self.files.back().is_some_and(|last| last.after == file.after)
    }

    fn last_index(&self, at: usize, end: Base) -> u64 {
        self.files.get(at + 1).map_or(end, |next| next.after).index
    }
}

impl Log {
    pub(super) fn new(
        recovered: Recovered,
        archived: Vec<ArchiveFile>,
        membership: &Membership,
        now: Moment,
    ) -> Log {
        let HardState { term, vote, commit } = recovered.hard_state;
        let hard_state = eraftpb::HardState { term, vote, commit, ..eraftpb::HardState::default() };
        let initial = RaftState::new(hard_state, wire::conf_state(membership));
        let mut log = Log {
            initial,
            archive: Archive::default(),
            page: Vec::new(),
            ration: Cell::default(),
            base: recovered.base,
            entries: VecDeque::new(),
            end_bytes: 0,
        };
        archived.into_iter().for_each(|file| log.archive.put(file));
        log.append(&recovered.entries, now);
        log
    }

    /// The last entry that is in neither the tail nor the archive.
    pub(super) fn base(&self) -> Base {
        self.archive.files.front().map_or(self.base, |file| file.after)
    }

    /// The last entry that is not in memory.
    pub(super) fn tail_base(&self) -> Base {
        self.base
    }

    /// The size of the tail.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes_after(self.base.index)
    }

    /// The size of the entries in the tail after `index`.
    pub(super) fn bytes_after(&self, index: u64) -> u64 {
        let next = self.entries.get(index.saturating_sub(self.base.index) as usize);
        next.map_or(0, |next| self.end_bytes - next.start_bytes)
    }

    /// Whether an append that begins with this entry counts against the [`Ration`].
    pub(super) fn is_rationed(&self, first: u64) -> bool {
        let through = self.ration.get().through;
        (self.base.index + 1..=through).contains(&first)
            && self.bytes_after(first - 1) - self.bytes_after(through) > UNRATIONED_BYTES
    }

    /// The entries after `after`, up to and including `last`.
    pub(super) fn between(&self, after: u64, last: u64) -> impl Iterator<Item = &Entry> {
        let entries = self.entries.range(self.offset(after + 1)..);
        entries.map(|kept| &kept.entry).take_while(move |entry| entry.index <= last)
    }

    /// The entries in memory that come after an index.
    pub(super) fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let first = self.entries.partition_point(|kept| kept.entry.index <= index);
        self.entries.range(first..).map(|kept| &kept.entry)
    }

    /// Adds entries, in place of any from the first one's index on.
    pub(super) fn append(&mut self, entries: &[Entry], now: Moment) {
        let Some(first) = entries.first() else { return };
        let is_next = self.offset(first.index) <= self.entries.len();
        assert!(
            is_next && entries.is_sorted_by(|a, b| a.index + 1 == b.index),
            "the log has no gaps"
        );
        self.drop_after(first.index - 1);
        for entry in entries {
            let start_bytes = self.end_bytes;
            self.entries.push_back(Kept { entry: entry.clone(), arrived: now, start_bytes });
            self.end_bytes += cost(&entry.data);
        }
    }

    /// Forgets the entries after this one.
    fn drop_after(&mut self, index: u64) {
        self.end_bytes -= self.bytes_after(index);
        self.entries.truncate(self.offset(index + 1));
    }

    pub(super) fn reset(&mut self, base: Base) {
        assert!(self.archive.files.is_empty(), "the archive ends where the tail begins");
        self.base = base;
        self.entries.clear();
    }

    /// The last entry of the longest prefix of the tail that passes a test. The test is given an
    /// entry's index, its time of arrival, and the size of the tail from that entry on.
    pub(super) fn last_of_oldest(&self, passes: impl Fn(u64, Moment, u64) -> bool) -> Option<Base> {
        let count = self.entries.partition_point(|kept| {
            passes(kept.entry.index, kept.arrived, self.end_bytes - kept.start_bytes)
        });
        let Entry { index, term, .. } = self.entries[count.checked_sub(1)?].entry;
        Some(Base { index, term })
    }

    /// Forgets the tail up to a new base.
    pub(super) fn drop_through(&mut self, base: Base) {
        self.entries.drain(..=self.offset(base.index));
        self.base = base;
    }

    fn offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

/// What an entry with this data costs in memory.
pub(super) fn cost(data: &[u8]) -> u64 {
    data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base().index {
            return Err(StorageError::Compacted.into());
        }
        if low <= self.base.index {
            if self.page.first().is_none_or(|first| first.index != low) {
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
            return Ok(self.page.iter().cloned().map(wire::raft_entry).collect());
        }
        let mut room = max_bytes.into().unwrap_or(u64::MAX);
        let ration = (context.can_async() && self.is_rationed(low)).then(|| self.ration.get());
        if let Some(Ration { room_bytes, may_exceed, .. }) = ration {
            if !may_exceed && self.bytes_after(low - 1) - self.bytes_after(low) > room_bytes {
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
            room = room.min(room_bytes);
        }
        let mut entries = Vec::new();
        for Kept { entry, .. } in self.entries.range(self.offset(low)..self.offset(high)) {
            match room.checked_sub(cost(&entry.data)) {
                None if !entries.is_empty() => break,
                left => room = left.unwrap_or(0),
            }
            entries.push(wire::raft_entry(entry.clone()));
        }
        if let Some(ration) = ration {
            let taken_bytes = entries.iter().map(|entry| cost(&entry.data)).sum();
            self.ration.set(Ration { taken_bytes, ..ration });
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.base.index {
            // The term comes from the name of the next entry's file. It is checked when that entry
            // is read.
            let (file, _) =
                self.archive.find(index + 1, self.base).ok_or(StorageError::Compacted)?;
            return Ok(if index == file.after.index { file.after.term } else { file.term });
        }
        if index == self.base.index {
            return Ok(self.base.term);
        }
        Ok(self.entries.get(self.offset(index)).ok_or(StorageError::Unavailable)?.entry.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// Only an offer, with no data. The follower then copies a real snapshot, which is at least as
    /// new.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(wire::snapshot(self.base(), &Membership::default()))
    }
}
