//! Telling how long a silent voter must be waited for. The core's
//! [`Attendance`](shardwright_core::recovery::attendance::Attendance) decides, and says why.

use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::attendance::Silence;

use super::Peers;

impl Peers {
    /// What to make of a voter's silence, if this one's last commit is of this term.
    pub fn silence_of(&self, voter: ServerId, committed_in: u64) -> Silence {
        self.attendance.lock().silence_of(self.env.now(), voter, committed_in)
    }

    /// A voter's stage, if an inquiry should give it the time to load a disk. New voters do not give that to
    /// one that has had it already, since their wait comes on top of the one that the old voters may have had.
    pub fn stage_for_inquiry(&self, voter: ServerId, deadline: Duration) -> Option<Stage> {
        let seat = self.seat();
        let is_founding = !seat.is_established && seat.set == self.identity.set();
        let has_had_time =
            || self.env.now() >= 2 * deadline && self.silence_of(voter, 0) == Silence::Deaf;
        self.stage_of(voter).filter(|_| !is_founding || !has_had_time())
    }

    /// Says in every ping from now on that this voter's disk had this term when it started.
    pub fn start_in(&self, term: u64) {
        self.attendance.lock().start_in(term);
    }

    /// Warns the voters that a quorum leaves out, in every ping from now on.
    pub fn warn(&self, term: u64, quorum: Quorum) {
        self.attendance.lock().note_quorum(term, quorum);
    }

    /// Nothing listens at a peer's address.
    pub fn refused(&self, peer: ServerId) {
        self.attendance.lock().note_refusal(self.env.now(), peer);
    }
}
