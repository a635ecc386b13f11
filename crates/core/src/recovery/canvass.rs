//! Asking all the voters before a vote counts, since one of the majority may have gone back in time.
//!
//! A voter that is resumed from a snapshot of a moment before shows no
//! [break](super::continuity). It may have forgotten an entry or a vote, and two majorities may have
//! no other member in common.
//!
//! So a voter *canvasses* all the others before it tells a candidate that its vote
//! [stands](super::election), and the candidate does so for its own vote. Each of them enters the
//! candidate's term, which fences any earlier leader, and agrees unless it has a fuller log, or
//! knows of a rival that has a majority too. A fuller [tail](super::tail) is fetched, and ends the
//! candidacy only once it is here, so a voter that is too sick to hand it over has no veto. An answer
//! needs no disk: a voter that forgets it in a crash recovers before it takes part again.
//!
//! How long the silent are waited for depends on the [`Quorum`] that the candidate bids for.
//!
//! - A wide one is safe as soon as F+2 have agreed. The rest get a moment's [`GRACE`], which helps
//!   if several voters have gone back at once. A large set
//!   [does without the last](Canvass::spare_the_last), which may be a leader that has stalled.
//! - **A named one shares two voters with every earlier quorum that matters, or else has been agreed
//!   to by every sound voter.** If it shares only one, all its other members were left out of that
//!   quorum. One of them is sound, and [knows](super::attendance) that it must wait until the silence
//!   limit. Any other voter only gives [`NOTICE`], so that those whom it leaves out will know it in
//!   their turn. A voter that the pings already show to be faulty is not given the silence limit
//!   again, even if it is a fellow member.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::attendance::Silence;
use super::election::VoteCheck;
use super::tail::LogEnd;
use super::timers::{ELECTION_TIMEOUT, GRACE, NOTICE};
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::quorum::Quorum;

/// Those who know of a canvass do not stand for this long.
const RESPITE: Duration = ELECTION_TIMEOUT;
/// In a smaller set, a wide quorum has too few voters to spare.
const LEAST_FAULTS_TO_SPARE: usize = 4;

/// The longest that a sound voter's canvass waits for anybody: for one whose pieces are coming.
pub fn longest_wait(deadline: Duration) -> Duration {
    deadline * 3 / 2
}

/// A candidacy for which a majority has voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bid {
    /// The term of the election.
    pub term: u64,
    /// The candidate.
    pub candidate: ServerId,
    /// The end of its log.
    pub end: LogEnd,
    /// The quorum with which it would lead. It may go on from a wide one to a named one, once.
    pub quorum: Quorum,
}

impl Bid {
    /// Whether one candidate may have made both bids without going back in time.
    pub fn goes_with(self, other: Bid) -> bool {
        let is_either_wide = [self.quorum, other.quorum].contains(&Quorum::Wide);
        self == other || is_either_wide && self == Bid { quorum: self.quorum, ..other }
    }

    /// Whether this takes the place of a bid that was heard before it.
    pub fn supersedes(self, other: Bid) -> bool {
        self.term > other.term
            || self.goes_with(other) && self != other && other.quorum == Quorum::Wide
    }
}

/// One voter's part in canvassing for the latest term of which it knows a bid.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Canvass {
    /// The first bid of that term that it has heard of. It agrees to no other.
    pub bid: Bid,
    /// There is another bid in that term, so somebody has gone back in time.
    is_contested: bool,
    /// The end of this voter's log when it heard of the bid.
    own_end: LogEnd,
    /// The time since then, or since a fellow member was last seen to canvass, up to [`RESPITE`].
    age: Duration,
    /// The candidate's latest check, until it is answered. Nobody is asked without one.
    check: Option<VoteCheck>,
    /// The voters that have neither agreed, nor been waited for long enough.
    awaited: BTreeSet<ServerId>,
    /// Whether it may [do without the last](Canvass::spare_the_last) of them.
    may_spare: bool,
    waited: Duration,
    /// For how long every named voter has known of the bid, and so has been warning the others.
    notice: Duration,
}

impl Canvass {
    /// The state of a voter whose log ends at `own_end`, and which has asked none of its `peers`.
    pub fn new(bid: Bid, own_end: LogEnd, peers: impl Iterator<Item = ServerId>) -> Canvass {
        let awaited = BTreeSet::from_iter(peers.filter(|_| !is_switched_off()));
        Canvass {
            bid,
            is_contested: false,
            own_end,
            age: Duration::ZERO,
            check: None,
            may_spare: bid.quorum == Quorum::Wide && awaited.len() >= 2 * LEAST_FAULTS_TO_SPARE,
            awaited,
            waited: Duration::ZERO,
            notice: Duration::ZERO,
        }
    }

    /// Notes a bid of this term or an earlier one.
    pub fn compare(&mut self, bid: Bid) {
        self.is_contested |= bid.term == self.bid.term && !bid.goes_with(self.bid);
    }

    /// Takes a check from the candidate. Returns the voters to ask, unless that has been done.
    pub fn begin(&mut self, check: VoteCheck) -> Vec<ServerId> {
        let earlier = self.check.replace(check.or_later(self.check));
        self.awaited.iter().copied().filter(|_| earlier.is_none()).collect()
    }

    /// Notes that a voter has agreed to a bid.
    pub fn record(&mut self, voter: ServerId, bid: Bid, is_recovered: bool) {
        if bid == self.bid {
            self.awaited.remove(&voter);
            self.may_spare &= is_recovered || Flaw::SpareBesideRestart.is_planted();
        }
    }

    /// Notes that a member of the same named quorum is still waiting.
    pub fn prolong(&mut self) {
        self.age = Duration::ZERO;
    }

    /// Notes that time has passed. Nobody is waited for beyond the `deadline`.
    pub fn tick(
        &mut self,
        elapsed: Duration,
        deadline: Duration,
        silence_of: impl Fn(ServerId) -> Silence,
    ) {
        if self.check.is_none() {
            self.age = RESPITE.min(self.age + elapsed);
            return;
        }
        let quorum = self.bid.quorum;
        self.waited += elapsed;
        if !self.awaited.iter().any(|&voter| quorum.names(voter)) {
            self.notice += elapsed;
        }
        let is_over = |&voter: &ServerId| match silence_of(voter) {
            Silence::Absent => true,
            _ if quorum == Quorum::Wide => self.waited >= GRACE,
            Silence::Deaf if self.waited >= NOTICE => true,
            Silence::Harmless if self.notice >= NOTICE => true,
            Silence::Sending if !Flaw::RushPieces.is_planted() => {
                self.waited >= longest_wait(deadline)
            }
            _ => self.waited >= deadline,
        };
        // Only voters that are absent at one and the same moment add up to F faults.
        if self.awaited.iter().all(is_over) {
            self.awaited.clear();
            (self.waited, self.notice) = Default::default();
        }
    }

    /// Stops waiting for the last running voter of a wide bid, unless it has objected.
    ///
    /// Its silence is harmless only if the quorums that matter were wide. Each had F+2 members, and those
    /// beside this voter are more than can be faulty. But a sound member may have had an entry only in
    /// memory, so none that has agreed may still be recovering from a restart. With many absent, the bid
    /// may need the last to stay wide.
    pub fn spare_the_last(&mut self, faults: usize, silence_of: impl Fn(ServerId) -> Silence) {
        if self.is_open() && self.may_spare && self.awaited.len() <= faults / 2 {
            let silences = self.awaited.iter().map(|&voter| silence_of(voter));
            if let [] | [Silence::Harmless] =
                Vec::from_iter(silences.filter(|&it| it != Silence::Absent))[..]
            {
                self.awaited.clear();
            }
        }
    }

    /// Whether to ask a voter again. A named one is asked even if it has agreed, so that it
    /// [goes on waiting](Canvass::prolong).
    pub fn must_ask(&self, voter: ServerId) -> bool {
        self.is_open() && (self.awaited.contains(&voter) || self.bid.quorum.names(voter))
    }

    /// Returns the check once nobody is awaited. It is dropped unless this voter still `supports` the
    /// candidate.
    pub fn conclude(&mut self, supports: bool) -> Option<VoteCheck> {
        self.check.take_if(|_| self.is_contested || !supports);
        self.check.take_if(|_| self.awaited.is_empty())
    }

    /// Whether the candidate has yet to be told if this voter's vote stands.
    pub fn is_open(&self) -> bool {
        self.check.is_some()
    }

    /// Whether a voter in this term, whose log ends here, should let the candidate finish. A log that
    /// has grown shows that it has won, or that it lacked something.
    pub fn deserves_respite(&self, term: u64, end: LogEnd) -> bool {
        (term, end) == (self.bid.term, self.own_end) && (self.age < RESPITE || self.is_open())
    }
}

/// A canvass also stops most deposed leaders, and would hide a flaw in the confirmation of reads.
fn is_switched_off() -> bool {
    Flaw::SkipCanvass.is_planted() || Flaw::TrustOldEchoes.is_planted()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::membership::Membership;
    use crate::recovery::Run;
    use crate::recovery::election::Tally;

    /// Whether a voter of 25 ends its canvass at once, while peers with these silences have not answered.
    fn goes_on_without(silences: &[Silence]) -> bool {
        let end = LogEnd::default();
        let bid = Bid { term: 1, candidate: ServerId(24), end, quorum: Quorum::Wide };
        let alone = Membership { voters: vec![24], ..Membership::default() };
        let (_, check) = Tally::new(24, Run(0), 1, Quorum::Wide).check(&alone, end)[0];
        let mut canvass = Canvass::new(bid, end, (0..24).map(ServerId));
        (silences.len() as u16..24).for_each(|voter| canvass.record(ServerId(voter), bid, true));
        canvass.begin(check);
        canvass.spare_the_last(12, |voter| silences[usize::from(voter.0)]);
        canvass.conclude(true).is_some()
    }

    #[test]
    fn only_one_running_voter_is_passed_over_and_only_if_nobody_may_have_been_left_out() {
        use Silence::{Absent, Harmless, Suspect};
        assert!(goes_on_without(&[Harmless]) && goes_on_without(&[Absent, Harmless, Absent]));
        assert!(!goes_on_without(&[Harmless, Harmless]) && !goes_on_without(&[Suspect]));
        assert!(!goes_on_without(&[[Absent; 10].as_slice(), &[Harmless]].concat()));
    }
}
