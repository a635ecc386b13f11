//! Counting only the votes that their voters cannot forget.
//!
//! A restarted voter learns its forgotten term from the others, so they must have reached that
//! term. But a candidate collects its votes one at a time, and may be paused in between. A voter
//! can vote, come back on an old disk, find the others still in the old term, and help the old
//! leader to commit. If the candidate then completes its majority with that vote, it leads without
//! a committed entry.
//!
//! So a candidate that has a majority of votes asks those voters once more. It wins when they
//! answer without having restarted since they voted. There was then a moment at which all of them
//! were in the new term together, and any of them that restarts afterwards learns of it from one of
//! the others. Michael et al. call such a quorum crash-consistent (DISC 2017). The second round
//! writes nothing to disk. Each voter [canvasses](super::canvass) before it answers, so the
//! candidate asks itself too.
//!
//! The election also fixes the term's [`Quorum`]. That is wide if one more voter has agreed than the
//! majority whose votes stand. If none has, the candidate names that majority, and asks it again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Run;
use super::canvass::Bid;
use super::tail::LogEnd;
use crate::flaws::Flaw;
use crate::model::membership::{Membership, RaftId, server_of};
use crate::model::quorum::Quorum;

/// A candidate's check on one voter, which sends it back unchanged if it still remembers its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteCheck {
    /// The term of the election.
    pub term: u64,
    /// The end of the candidate's log. Before a restart, the candidate may have got the vote for a
    /// longer log.
    pub end: LogEnd,
    /// The quorum with which the candidate would lead.
    pub quorum: Quorum,
    /// The voter's run when it voted.
    pub voter_run: Run,
    candidate_run: Run,
    voter: RaftId,
    round: u32,
}

impl VoteCheck {
    /// The later of two checks on one vote. Its answer serves for both.
    pub fn or_later(self, other: Option<VoteCheck>) -> VoteCheck {
        other.filter(|other| other.round > self.round).unwrap_or(self)
    }
}

/// The votes that one candidate has been granted in one term.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally {
    me: RaftId,
    run: Run,
    term: u64,
    /// The number of rounds of checks that have begun.
    rounds: u32,
    grants: BTreeMap<RaftId, Grant>,
    quorum: Quorum,
    /// The voters that have agreed to the candidate's canvass, with or without a vote.
    witnesses: BTreeSet<RaftId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    run: Run,
    /// The first round to begin after the vote arrived.
    first_round: u32,
    /// The last round that the voter has answered, or 0.
    last_round: u32,
}

impl Tally {
    /// The tally of a candidate that has only its own vote, and bids for this quorum.
    pub fn new(me: RaftId, run: Run, term: u64, quorum: Quorum) -> Tally {
        let (grants, witnesses) = Default::default();
        let mut tally = Tally { me, run, term, rounds: 0, grants, quorum, witnesses };
        tally.grant(me, run);
        tally
    }

    /// The quorum that the candidate bids for by now.
    pub fn quorum(&self) -> Quorum {
        self.quorum
    }

    /// The term of the election.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Notes that this run of a voter has durably granted its vote.
    pub fn grant(&mut self, voter: RaftId, run: Run) {
        let is_news = self.grants.get(&voter).is_none_or(|grant| grant.run != run);
        if is_news && !self.quorum.leaves_out(server_of(voter)) {
            self.grants.insert(voter, Grant { run, first_round: self.rounds + 1, last_round: 0 });
        }
    }

    /// Notes that a voter which has recovered from its last restart has agreed to a bid. `end` is the
    /// end of the candidate's log.
    pub fn witness(&mut self, voter: RaftId, bid: Bid, end: LogEnd) {
        let own = Bid { term: self.term, candidate: server_of(self.me), end, quorum: self.quorum };
        self.witnesses.extend((bid == own && self.quorum == Quorum::Wide).then_some(voter));
    }

    /// Begins a round of checks, if enough have voted and some vote has not been checked yet.
    /// Returns the checks to send. `end` is the end of the candidate's log.
    pub fn check(&mut self, voters: &Membership, end: LogEnd) -> Vec<(RaftId, VoteCheck)> {
        let stands = |id| self.grants.get(&id).is_some_and(|grant| grant.last_round > 0);
        if self.quorum == Quorum::Wide
            && stands(self.me)
            && self.has_majority(voters)
            && !self.is_won(voters)
        {
            self.quorum = Quorum::named(voters, stands);
            self.witnesses.clear();
            std::mem::take(&mut self.grants).iter().for_each(|(&id, it)| self.grant(id, it.run));
        }
        let has_news = self.grants.values().any(|grant| grant.first_round > self.rounds);
        if !has_news || !self.are_enough(voters, |_| true) {
            return Vec::new();
        }
        self.rounds += 1;
        self.unanswered(end)
    }

    /// The checks of the latest round that have not come back.
    pub fn unanswered(&self, end: LogEnd) -> Vec<(RaftId, VoteCheck)> {
        let Tally { term, quorum, run: candidate_run, rounds: round, .. } = *self;
        let check = |(&voter, grant): (&RaftId, &Grant)| {
            let voter_run = grant.run;
            (voter, VoteCheck { term, end, quorum, voter_run, candidate_run, voter, round })
        };
        let is_open = |grant: &Grant| grant.first_round <= round && grant.last_round < round;
        self.grants.iter().filter(|(_, grant)| is_open(grant)).map(check).collect()
    }

    /// Notes that a check has come back.
    pub fn confirm(&mut self, check: VoteCheck) {
        if (check.term, check.candidate_run, check.quorum) == (self.term, self.run, self.quorum)
            && let Some(grant) = self.grants.get_mut(&check.voter)
            && grant.run == check.voter_run
        {
            grant.last_round = grant.last_round.max(check.round);
        }
    }

    /// Whether the candidate may lead, with [`Tally::quorum`].
    pub fn is_won(&self, voters: &Membership) -> bool {
        let agrees = |id| {
            self.witnesses.contains(&id)
                || self.grants.get(&id).is_some_and(|grant| grant.last_round > 0)
        };
        self.has_majority(voters) && self.quorum.is_met(voters, agrees)
            || Flaw::CountForgottenVote.is_planted() && self.are_enough(voters, |_| true)
    }

    /// Whether, for some round, a majority voted before it began and answered it without
    /// restarting.
    fn has_majority(&self, voters: &Membership) -> bool {
        let spans = |round, grant: &Grant| (grant.first_round..=grant.last_round).contains(&round);
        (1..=self.rounds).any(|round| self.are_enough(voters, |grant| spans(round, grant)))
    }

    /// The other voters that have granted their votes.
    pub fn granted(&self) -> impl Iterator<Item = RaftId> {
        self.grants.keys().copied().filter(|&voter| voter != self.me)
    }

    /// Whether the votes that pass a test are a majority, with all who are named.
    fn are_enough(&self, voters: &Membership, passes: impl Fn(&Grant) -> bool) -> bool {
        let passes = |id| self.grants.get(&id).is_some_and(&passes);
        match self.quorum {
            Quorum::Wide => voters.is_majority(passes),
            named => named.is_met(voters, passes),
        }
    }
}
