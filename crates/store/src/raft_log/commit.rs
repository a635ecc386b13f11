//! A group commit as it is stored: the net effect of its writes, in Postcard.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::Incarnation;

use super::segment::Segment;
use super::{Base, Entry, HardState, LogWrite};

/// Everything about the log but its entries.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct State {
    pub incarnation: Incarnation,
    pub progress: u64,
    pub hard_state: HardState,
    pub base: Base,
    pub last_index: u64,
    /// The first segment that is still needed. A crash may bring back older ones that were removed.
    pub first_segment: u64,
    /// The length of the segment's file before this commit. A file never shrinks, so a shorter one
    /// is damaged.
    pub file_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    /// The state afterwards.
    pub state: State,
    /// The term, kind and data of each new entry. The last has the index `state.last_index`.
    entries: VecDeque<(u64, u8, Bytes)>,
}

impl Commit {
    /// A commit that changes nothing.
    pub fn after(state: State) -> Commit {
        Commit { state, entries: VecDeque::new() }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a commit can be encoded")
    }

    pub fn decode(body: &[u8]) -> Option<Commit> {
        let commit: Commit = postcard::from_bytes(body).ok()?;
        let retained = commit.state.last_index.checked_sub(commit.state.base.index)?;
        (commit.entries.len() as u64 <= retained).then_some(commit)
    }

    pub fn add(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Entries(entries) => self.add_entries(entries),
            LogWrite::HardState(hard_state) => self.state.hard_state = *hard_state,
            LogWrite::Compact(base) if base.index <= self.state.base.index => {}
            LogWrite::Compact(base) if base.index < self.state.last_index => {
                self.entries.drain(..base.index.saturating_sub(self.kept_index()) as usize);
                self.state.base = *base;
            }
            LogWrite::Compact(base) | LogWrite::Reset(base) => {
                self.entries.clear();
                (self.state.base, self.state.last_index) = (*base, base.index);
            }
        }
    }

    fn add_entries(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        let allowed = self.state.base.index + 1..=self.state.last_index + 1;
        assert!(allowed.contains(&first), "entry {first} is not in {allowed:?}");
        self.entries.truncate((first - 1).saturating_sub(self.kept_index()) as usize);
        for (entry, index) in entries.iter().zip(first..) {
            assert_eq!(entry.index, index, "entries must be consecutive");
            self.entries.push_back((entry.term, entry.kind, entry.data.clone()));
            self.state.last_index = index;
        }
    }

    /// The last index that this commit keeps from earlier commits. Their later entries are
    /// replaced.
    fn kept_index(&self) -> u64 {
        self.state.last_index - self.entries.len() as u64
    }

    /// Whether any earlier entry, of index `top_index` or lower, is still retained afterwards.
    pub fn needs_entries_up_to(&self, top_index: u64) -> bool {
        top_index.min(self.kept_index()) > self.state.base.index
    }

    /// Updates each segment's `top_index` for this commit, which is stored in the segment `home`.
    pub fn update_tops<'a>(
        &self,
        older: impl Iterator<Item = &'a mut Segment>,
        home: &mut Segment,
    ) {
        older.for_each(|segment| segment.top_index = segment.top_index.min(self.kept_index()));
        home.top_index = self.state.last_index;
    }

    /// Applies the commit to the entries that earlier ones left.
    pub fn replay(self, log: &mut VecDeque<Entry>) {
        let kept_index = self.kept_index();
        while log.pop_back_if(|entry| entry.index > kept_index).is_some() {}
        while log.pop_front_if(|entry| entry.index <= self.state.base.index).is_some() {}
        for (before, (term, kind, data)) in (kept_index..self.state.last_index).zip(self.entries) {
            log.push_back(Entry { index: before + 1, term, kind, data });
        }
    }
}
