//! Which set votes, and how that passes to a later one.
//!
//! Inquiry, canvass and continuity all assume one fixed set of voters. So there is no joint
//! configuration: one Raft group ends, and another continues its history.
//!
//! 1. An operator names the *heir*. Its servers copy the index, and pull committed entries.
//! 2. Once they all keep up, the leader appends the *hand-over*. The old voters never apply that
//!    entry or a later one. Every later read index is at least its index, so they answer nothing more.
//! 3. Each heir applies it, and so becomes a voter in its own copy of the state. It founds an empty
//!    Raft log there, and starts as a restarted voter. So a disk that founds twice is just an old disk.
//! 4. The new group's first commit *establishes* it: a majority of it has the whole history. Only then
//!    do the old voters leave their Raft, and from then on they answer its messages with that news.
//!
//! The role only passes to a set with a higher id. So a server votes in at most one group, and an index
//! from before the hand-over, or an empty one, never names an heir as a voter.
//! `tests/model/succession.rs` checks these rules.

use serde::{Deserialize, Serialize};

use crate::model::ids::{Generation, SetId};

/// What the replicated state says of the voters' role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voting {
    /// The set whose servers vote.
    pub set: SetId,
    /// The set that handed over to it.
    pub former: Option<SetId>,
    /// The Raft index of that hand-over.
    pub since: u64,
    /// The set that is to vote next.
    pub heir: Option<SetId>,
    /// The Raft index at which an heir was last named, or 0 if none ever was.
    pub named_at: u64,
}

impl Voting {
    /// Whether a set votes, or is about to.
    pub fn needs(self, set: SetId) -> bool {
        self.set == set || self.heir == Some(set)
    }

    /// What follows from a hand-over at this Raft index.
    pub fn handed_over(self, index: u64) -> Voting {
        let set = self.heir.expect("only an heir is handed the role");
        Voting { set, former: Some(self.set), since: index, heir: None, ..self }
    }

    /// What a state shows, once it has applied the entry with this index.
    pub fn seat(self, generation: Generation, applied: u64) -> Seat {
        let is_established = self.former.is_none() || applied > self.since;
        Seat { generation, set: self.set, is_established, former: self.former }
    }
}

/// What a server knows of the voters' role. Of two, the greater is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
    /// A recovery overrules all that came before it.
    pub generation: Generation,
    /// The last set to have been given the role.
    pub set: SetId,
    /// Whether that set has committed an entry of its own.
    pub is_established: bool,
    /// The set that it had the role from, if that is known.
    pub former: Option<SetId>,
}

impl Seat {
    /// The seat of a set that an operator has given the role, or that has had it for long.
    pub fn of(generation: Generation, set: SetId) -> Seat {
        Seat { generation, set, is_established: true, former: None }
    }

    /// The set that others should turn to.
    pub fn in_charge(self) -> SetId {
        self.former.filter(|_| !self.is_established).unwrap_or(self.set)
    }

    /// Whether a server of this set takes part in Raft, if it has a log.
    pub fn lets_vote(self, set: SetId) -> bool {
        self.set == set || self.in_charge() == set
    }
}
