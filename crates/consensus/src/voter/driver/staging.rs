//! The entries that a leader has settled on, while a round of [`Confirmation`] asks whether it may
//! append them.
//!
//! A snapshot of this machine may be taken at any moment, and both of its futures must append the
//! same. So nothing here is dropped, changed or overtaken for as long as this server leads.

use std::collections::{BTreeSet, VecDeque};

use raft::eraftpb::{Entry, EntryType};
use shardwright_core::model::ids::ServerId;

use super::confirmation::Confirmation;
use crate::voter::log::cost;

/// The entries of one round.
#[derive(Default)]
pub(super) struct Staged {
    pub(super) entries: Vec<Entry>,
    /// The servers that wait for them to commit.
    pub(super) waiters: BTreeSet<ServerId>,
}

/// The staged entries, oldest first, with the numbers of their rounds.
#[derive(Default)]
pub(super) struct Staging {
    rounds: VecDeque<(u64, Staged)>,
    bytes: u64,
}

impl Staging {
    pub(super) fn rounds(&self) -> usize {
        self.rounds.len()
    }

    pub(super) fn entries(&self) -> u64 {
        self.rounds.iter().map(|(_, staged)| staged.entries.len() as u64).sum()
    }

    /// What the entries will add to the size of the log.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn changes_membership(&self) -> bool {
        let mut entries = self.rounds.iter().flat_map(|(_, staged)| &staged.entries);
        entries.any(|entry| entry.entry_type == EntryType::EntryConfChangeV2)
    }

    /// Adds the entries with which the latest round has begun, if it has any.
    pub(super) fn push(&mut self, confirmation: &Confirmation, staged: Staged) {
        if !staged.entries.is_empty() {
            self.bytes += staged.bytes();
            self.rounds.push_back((confirmation.latest().round, staged));
        }
    }

    /// Takes the oldest entries, if their round has been confirmed.
    pub(super) fn pop(&mut self, confirmation: &Confirmation) -> Option<Staged> {
        let (_, staged) =
            self.rounds.pop_front_if(|(round, _)| confirmation.is_confirmed(*round))?;
        self.bytes -= staged.bytes();
        Some(staged)
    }
}

impl Staged {
    pub(super) fn bytes(&self) -> u64 {
        self.entries.iter().map(|entry| cost(&entry.data)).sum()
    }
}
