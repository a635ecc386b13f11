//! When a leader that gets nothing done gives way.
//!
//! **Invariant: a leader that has work and commits none of it for ten seconds resigns, whatever the
//! reason, if the others could elect another.** Raft keeps a leader for as long as a majority
//! answers its heartbeats, and a server can do that while it is of no other use.

use super::raft::RaftView;

/// For how long a leader has been waiting to commit.
pub struct Headway {
    limit_ticks: u64,
    committed: u64,
    stalled_ticks: u64,
}

impl Headway {
    /// For a voter that resigns after so many ticks.
    pub fn new(limit_ticks: u64) -> Headway {
        Headway { limit_ticks, committed: 0, stalled_ticks: 0 }
    }

    /// Advances time by one tick, and returns whether this voter must resign as leader.
    /// `has_proposals` says that records are waiting to enter its log.
    ///
    /// It stays unless it `could_be_replaced`, since it can still answer reads, and a new leader
    /// that commits nothing could not.
    #[must_use]
    pub fn tick(
        &mut self,
        raft: &impl RaftView,
        has_proposals: bool,
        could_be_replaced: impl FnOnce() -> bool,
    ) -> bool {
        let has_work = raft.is_leader() && (has_proposals || raft.committed() < raft.last_index());
        let has_committed =
            std::mem::replace(&mut self.committed, raft.committed()) < self.committed;
        // Voters that have just come back are given the full time, to catch up with this leader.
        let is_stalled = has_work && !has_committed && could_be_replaced();
        self.stalled_ticks = if is_stalled { self.stalled_ticks + 1 } else { 0 };
        self.stalled_ticks >= self.limit_ticks
    }
}
