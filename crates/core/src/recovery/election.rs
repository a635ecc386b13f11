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

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Run;
use super::tail::LogEnd;
use crate::flaws::Flaw;
use crate::model::membership::{Membership, RaftId};

/// A candidate's check on one voter, which sends it back unchanged if it still remembers its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteCheck {
    /// The term of the election.
    pub term: u64,
    /// The end of the candidate's log. Before a restart, the candidate may have got the vote for a
    /// longer log.
    pub end: LogEnd,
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
    /// The tally of a candidate that has only its own vote.
    pub fn new(me: RaftId, run: Run, term: u64) -> Tally {
        let mut tally = Tally { me, run, term, rounds: 0, grants: BTreeMap::new() };
        tally.grant(me, run);
        tally
    }

    /// The term of the election.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Notes that this run of a voter has durably granted its vote.
    pub fn grant(&mut self, voter: RaftId, run: Run) {
        if self.grants.get(&voter).is_none_or(|grant| grant.run != run) {
            self.grants.insert(voter, Grant { run, first_round: self.rounds + 1, last_round: 0 });
        }
    }

    /// Begins a round of checks, if a majority has voted and some vote has not been checked yet.
    /// Returns the checks to send. `end` is the end of the candidate's log.
    pub fn check(&mut self, voters: &Membership, end: LogEnd) -> Vec<(RaftId, VoteCheck)> {
        let has_news = self.grants.values().any(|grant| grant.first_round > self.rounds);
        if !has_news || !self.is_majority(voters, |_| true) {
            return Vec::new();
        }
        self.rounds += 1;
        let term = self.term;
        let candidate_run = self.run;
        let round = self.rounds;
        let check = |(&voter, grant): (&RaftId, &Grant)| {
            (voter, VoteCheck { term, end, voter_run: grant.run, candidate_run, voter, round })
        };
        self.grants.iter().map(check).collect()
    }

    /// Notes that a check has come back.
    pub fn confirm(&mut self, check: VoteCheck) {
        if (check.term, check.candidate_run) == (self.term, self.run)
            && let Some(grant) = self.grants.get_mut(&check.voter)
            && grant.run == check.voter_run
        {
            grant.last_round = grant.last_round.max(check.round);
        }
    }

    /// Whether, for some round, a majority voted before it began and answered it without
    /// restarting.
    pub fn is_won(&self, voters: &Membership) -> bool {
        let spans = |round, grant: &Grant| (grant.first_round..=grant.last_round).contains(&round);
        (1..=self.rounds).any(|round| self.is_majority(voters, |grant| spans(round, grant)))
            || Flaw::CountForgottenVote.is_planted() && self.is_majority(voters, |_| true)
    }

    /// The other voters that have granted their votes.
    pub fn granted(&self) -> impl Iterator<Item = RaftId> {
        self.grants.keys().copied().filter(|&voter| voter != self.me)
    }

    fn is_majority(&self, voters: &Membership, passes: impl Fn(&Grant) -> bool) -> bool {
        voters.is_majority(|id| self.grants.get(&id).is_some_and(&passes))
    }
}
