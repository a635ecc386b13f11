//! Asking all the voters before a vote counts, since some of the majority may have gone back in time.
//!
//! A voter that is resumed from a snapshot of a moment before shows no
//! [break](super::continuity). It may have forgotten an entry or a vote that only a dead leader
//! knew it to have given, and two majorities may have no other member in common.
//!
//! So a voter *canvasses* all the others before it tells a candidate that its vote
//! [stands](super::election), and the candidate does so for its own vote. Each of them enters the
//! candidate's term, which fences any earlier leader, and agrees unless it has a fuller log, or
//! knows of a rival that has a majority too. A fuller [tail](super::tail) is fetched, and ends the
//! candidacy only once it is here, so a voter that is too sick to hand it over has no veto.
//!
//! **Invariant: a leader has been agreed to by every sound voter.** Its majority has a sound member,
//! which has heard them all. Every entry that is committed is with one of them.
//!
//! That rests on time, as an [inquiry](super::inquiry) does. But every failover pays for this wait,
//! and F of them must fit into the 20 s of promise 4, so it is much shorter. An answer needs no
//! disk: a voter that forgets it in a crash recovers before it takes part again.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Stage;
use super::election::VoteCheck;
use super::tail::LogEnd;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;

/// How long a voter is waited for. The first tick counts in full, so it may get one tick less.
const PATIENCE: Duration = Duration::from_millis(600);
/// The same for one that seems to be down. Its connection may only have been reset.
const PATIENCE_IF_DOWN: Duration = Duration::from_millis(200);
/// Those who know of a canvass do not stand for this long. Otherwise a voter that pings and never
/// answers would make each election outlast the election timeout.
const RESPITE: Duration = Duration::from_millis(900);

/// A candidacy for which a majority has voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bid {
    /// The term of the election.
    pub term: u64,
    /// The candidate.
    pub candidate: ServerId,
    /// The end of its log.
    pub end: LogEnd,
}

/// One voter's part in canvassing for the latest term of which it knows a bid.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Canvass {
    /// The first bid of that term that it has heard of. It agrees to no other.
    pub bid: Bid,
    /// There is another bid in that term, so somebody has voted twice.
    is_contested: bool,
    /// The end of this voter's log when it heard of the bid.
    own_end: LogEnd,
    /// The time since then, up to [`RESPITE`].
    age: Duration,
    /// The candidate's latest check, until it is answered. Nobody is asked without one.
    check: Option<VoteCheck>,
    /// The voters that have neither agreed, nor been waited for long enough.
    awaited: BTreeSet<ServerId>,
    waited: Duration,
}

impl Canvass {
    /// The state of a voter whose log ends at `own_end`, and which has asked none of its `peers`.
    pub fn new(bid: Bid, own_end: LogEnd, peers: impl Iterator<Item = ServerId>) -> Canvass {
        Canvass {
            bid,
            is_contested: false,
            own_end,
            age: Duration::ZERO,
            check: None,
            awaited: peers.filter(|_| !is_switched_off()).collect(),
            waited: Duration::ZERO,
        }
    }

    /// Notes a bid of this term or an earlier one.
    pub fn compare(&mut self, bid: Bid) {
        self.is_contested |= bid.term == self.bid.term && bid != self.bid;
    }

    /// Takes a check from the candidate. Returns the voters to ask, unless that has been done.
    pub fn begin(&mut self, check: VoteCheck) -> Vec<ServerId> {
        let earlier = self.check.replace(check.or_later(self.check));
        self.awaited.iter().copied().filter(|_| earlier.is_none()).collect()
    }

    /// Notes that a voter has agreed to a bid.
    pub fn record(&mut self, voter: ServerId, bid: Bid) {
        if bid == self.bid {
            self.awaited.remove(&voter);
        }
    }

    /// Notes that time has passed. Returns the voters to ask again.
    pub fn tick(
        &mut self,
        elapsed: Duration,
        stage_of: impl Fn(ServerId) -> Option<Stage>,
    ) -> Vec<ServerId> {
        self.age = RESPITE.min(self.age + elapsed);
        if self.check.is_none() {
            return Vec::new();
        }
        self.waited += elapsed;
        let is_up = |voter| stage_of(voter).is_some_and(Stage::has_disk);
        let patience = |voter| if is_up(voter) { PATIENCE } else { PATIENCE_IF_DOWN };
        self.awaited.retain(|&voter| self.waited < patience(voter));
        self.awaited.iter().copied().collect()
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
        (term, end) == (self.bid.term, self.own_end) && self.age < RESPITE
    }
}

/// A canvass also stops most deposed leaders, and would hide a flaw in the confirmation of reads.
fn is_switched_off() -> bool {
    Flaw::SkipCanvass.is_planted() || Flaw::TrustOldEchoes.is_planted()
}
