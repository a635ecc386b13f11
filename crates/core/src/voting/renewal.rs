//! When a leader stands for election again, to change its [`Quorum`].
//!
//! A term keeps the quorum that it was won with. So Raft's terms fence a former quorum, and a leader
//! that goes back in time cannot use it again. A leader *renews* its term in two cases.
//!
//! - Its quorum needs a follower that is gone or lags, and a majority is keeping up.
//! - Its quorum is named, and enough others have caught up for a wide one. That is urgent too: until
//!   then, the next silent failure is [waited for in full](crate::recovery::attendance).
//!
//! Safety does not depend on this choice.

use std::collections::BTreeMap;
use std::time::Duration;

use super::raft::{RaftView, Replica};
use crate::model::membership::{RaftId, server_of};
use crate::model::quorum::Quorum;
use crate::recovery::timers::LAG;

/// On a slow network a follower may lag by this many more round trips.
pub const ROUND_TRIPS: u32 = 4;
/// A follower has caught up once it has been less than this far behind, for longer than this.
const CLOSE: Duration = Duration::from_millis(100);
/// Followers that are left out again within this time must keep up for twice as long as before, up to
/// this long. Otherwise a slow disk would cause two elections for every write.
const PROBATION: Duration = Duration::from_secs(30);

/// What the leader sees of a follower, apart from its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    /// It pings, and takes part in Raft.
    Present,
    /// The same, but a round is waiting for its echo.
    Awaited,
    /// It does not ping, or has yet to recover.
    Missing,
    /// It is known to be faulty, so there is no use in waiting.
    Gone,
}

/// One voter's record of its followers, while it leads.
#[derive(Clone, Debug, Default)]
pub struct Renewal {
    term: u64,
    followers: BTreeMap<RaftId, Follower>,
    /// The last named quorum with which this voter has led, and for how long it has led without it.
    named: Option<(Quorum, Duration)>,
    /// For how long those whom that leaves out must keep up.
    probation: Duration,
}

#[derive(Clone, Debug, Default)]
struct Follower {
    /// An entry that a majority has, and for how long this follower has kept the leader waiting.
    target: u64,
    behind_for: Duration,
    close_for: Duration,
    missing_for: Duration,
    keeps_up: bool,
}

impl Renewal {
    /// Notes that time has passed. Returns the quorum that this voter should stand for at once, if it
    /// leads and needs another. `round_trip` is that to a majority.
    #[must_use]
    pub fn tick(
        &mut self,
        raft: &impl RaftView,
        elapsed: Duration,
        round_trip: Duration,
        sight_of: impl Fn(RaftId) -> Sight,
    ) -> Option<Quorum> {
        if !raft.is_leader() {
            return None;
        }
        let (quorum, membership) = (raft.quorum(), raft.membership());
        if std::mem::replace(&mut self.term, raft.term()) != raft.term() {
            self.take_office(quorum);
        }
        if let Some((_, since)) = self.named.as_mut().filter(|_| quorum == Quorum::Wide) {
            *since += elapsed;
        }
        let pace = membership.majority_reach(|id| raft.replica(id).map_or(0, |it| it.matched));
        let patience = LAG + round_trip * ROUND_TRIPS;
        for replica in raft.replicas() {
            let keeps_up = !quorum.leaves_out(server_of(replica.id));
            let new = || Follower { target: 1, keeps_up, ..Follower::default() };
            let follower = self.followers.entry(replica.id).or_insert_with(new);
            follower.tick(elapsed, patience, sight_of(replica.id), replica, pace);
        }

        let of = |id| &self.followers[&id];
        // One that is behind at this moment may have stalled, and would then miss the election.
        let has_proved = |id| {
            quorum.names(server_of(id))
                || of(id).close_for > self.probation && of(id).behind_for.is_zero()
        };
        // A name covers both incarnations in a swap, and the dead one is presumed to keep up at first.
        let has_answered = |id| raft.replica(id).is_some_and(|it| it.received > 0);
        let is_ready = |id| of(id).keeps_up && has_proved(id) && has_answered(id);
        // An election needs the leader's own disk, so a stuck one stands only if it must.
        if quorum != Quorum::Wide
            && of(raft.id()).keeps_up
            && raft.has_committed_in_term()
            && Quorum::Wide.is_met(&membership, is_ready)
        {
            return Some(Quorum::Wide);
        }
        // If no majority can commit, one that is still catching up can at least confirm reads.
        let can_commit = membership.is_majority(|id| of(id).keeps_up);
        let is_fit =
            |id| id == raft.id() || of(id).keeps_up || !can_commit && of(id).missing_for < LAG;
        let choices = [quorum, Quorum::Wide, Quorum::named(&membership, is_fit)];
        let best = choices.into_iter().find(|choice| choice.is_met(&membership, is_fit));
        best.filter(|&best| best != quorum)
    }

    fn take_office(&mut self, quorum: Quorum) {
        self.followers.clear();
        if quorum != Quorum::Wide {
            let last = self.named.replace((quorum, Duration::ZERO));
            let is_relapse = last.is_some_and(|(last, since)| last == quorum && since < PROBATION);
            let longer = (self.probation * 2).clamp(LAG, PROBATION);
            self.probation = if is_relapse { longer } else { Duration::ZERO };
        }
    }
}

impl Follower {
    /// `pace` is the last entry that a majority has. A follower is judged against that, since no other
    /// quorum would help if they are all slow.
    fn tick(
        &mut self,
        elapsed: Duration,
        patience: Duration,
        sight: Sight,
        replica: Replica,
        pace: u64,
    ) {
        let count = |time: Duration, goes_on| if goes_on { time + elapsed } else { Duration::ZERO };
        let is_level = replica.received >= self.target.min(pace);
        if is_level {
            self.target = pace.max(1);
        }
        self.behind_for = count(self.behind_for, !is_level || sight != Sight::Present);
        self.missing_for = count(self.missing_for, sight == Sight::Missing);
        if sight == Sight::Gone {
            (self.behind_for, self.missing_for) = (patience, LAG);
        }
        // One whose disk has taken nothing in this term would soon be left out again.
        self.close_for = count(self.close_for, self.behind_for < CLOSE && replica.matched > 0);
        self.keeps_up = self.keeps_up && self.behind_for < patience || self.close_for > CLOSE;
    }
}
