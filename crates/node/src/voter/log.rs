//! The retained Raft log, in memory, so that Raft never waits for a disk to read it.

use std::collections::VecDeque;

use raft::eraftpb::{self, HardState};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use shardwright_core::membership::Membership;
use shardwright_host::Moment;
use shardwright_store::{Ballot, Base, Entry, Recovered};

use super::wire;

/// What an entry costs in memory beyond its data, roughly.
pub(super) const ENTRY_OVERHEAD_BYTES: u64 = 96;

pub(super) struct Log {
    initial: RaftState,
    base: Base,
    /// The entries after `base`.
    entries: VecDeque<Kept>,
    /// A running total of the entries' cost, up to the last of them.
    end_bytes: u64,
}

struct Kept {
    entry: Entry,
    arrived: Moment,
    /// The running total before this entry.
    start_bytes: u64,
}

impl Log {
    pub(super) fn new(recovered: Recovered, membership: &Membership, now: Moment) -> Log {
        let Ballot { term, vote, commit } = recovered.ballot;
        let hard_state = HardState { term, vote, commit, ..HardState::default() };
        let initial = RaftState::new(hard_state, wire::conf_state(membership));
        let mut log = Log { initial, base: recovered.base, entries: VecDeque::new(), end_bytes: 0 };
        log.append(&recovered.entries, now);
        log
    }

    pub(super) fn base_index(&self) -> u64 {
        self.base.index
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes_after(self.base.index)
    }

    /// The size of the entries after `index`.
    pub(super) fn bytes_after(&self, index: u64) -> u64 {
        let next = self.entries.get(index.saturating_sub(self.base.index) as usize);
        next.map_or(0, |next| self.end_bytes - next.start_bytes)
    }

    /// The entries after `after`, up to and including `last`.
    pub(super) fn between(&self, after: u64, last: u64) -> impl Iterator<Item = &Entry> {
        let entries = self.entries.range(self.offset(after + 1)..);
        entries.map(|kept| &kept.entry).take_while(move |entry| entry.index <= last)
    }

    /// Adds entries, in place of any from the first one's index on.
    pub(super) fn append(&mut self, entries: &[Entry], now: Moment) {
        let Some(first) = entries.first() else { return };
        let is_next = self.offset(first.index) <= self.entries.len();
        assert!(
            is_next && entries.is_sorted_by(|a, b| a.index + 1 == b.index),
            "the log has no gaps"
        );
        self.end_bytes -= self.bytes_after(first.index - 1);
        self.entries.truncate(self.offset(first.index));
        for entry in entries {
            let start_bytes = self.end_bytes;
            self.entries.push_back(Kept { entry: entry.clone(), arrived: now, start_bytes });
            self.end_bytes += cost(&entry.data);
        }
    }

    pub(super) fn reset(&mut self, base: Base) {
        self.base = base;
        self.entries.clear();
    }

    /// Forgets the oldest entries while `expendable` says so, given an entry's index, its arrival
    /// and the size of the log. Returns the new base, if there is one.
    pub(super) fn compact(
        &mut self,
        expendable: impl Fn(u64, Moment, u64) -> bool,
    ) -> Option<Base> {
        let before = self.base.index;
        let goes = |kept: &mut Kept| {
            expendable(kept.entry.index, kept.arrived, self.end_bytes - kept.start_bytes)
        };
        while let Some(Kept { entry, .. }) = self.entries.pop_front_if(goes) {
            self.base = Base { index: entry.index, term: entry.term };
        }
        (self.base.index > before).then_some(self.base)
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
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (mut room, mut entries) = (max_bytes.into().unwrap_or(u64::MAX), Vec::new());
        for Kept { entry, .. } in self.entries.range(self.offset(low)..self.offset(high)) {
            match room.checked_sub(cost(&entry.data)) {
                None if !entries.is_empty() => break,
                left => room = left.unwrap_or(0),
            }
            entries.push(wire::raft_entry(entry.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index <= self.base.index {
            let known = (index == self.base.index).then_some(self.base.term);
            return Ok(known.ok_or(StorageError::Compacted)?);
        }
        Ok(self.entries.get(self.offset(index)).ok_or(StorageError::Unavailable)?.entry.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// Only an offer. The follower then fetches a real snapshot, which is at least as new.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(wire::snapshot(self.base, &Membership::default()))
    }
}
