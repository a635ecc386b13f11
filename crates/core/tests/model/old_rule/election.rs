//! Counting votes when some voters may have old disks.
//!
//! Raft elects a leader with any majority, because that majority shares a voter with every earlier
//! one. If the shared voter has an old disk, it votes for a candidate that lacks committed entries,
//! or votes twice in a term. So a vote says whether its voter has *caught up* since it last started,
//! by completing a linearizable read. A candidate wins in either of two ways:
//!
//! - a majority of voters that have caught up grant their votes, as in plain Raft; or
//! - a majority of any voters grant theirs, and so does every other voter that can be reached.
//!
//! In the second case the voters that have not granted theirs all count as failed. Together with the
//! old disks they are at most F, so they cannot have committed an entry or elected a rival alone.
//! And whoever has answered has entered the candidate's term, and will help no earlier leader.
//!
//! A voter may also restart on an old disk *after* it has voted, and then help an earlier leader. It
//! asks F+1 peers for their terms first, and one of those is in the candidate's majority. Either that
//! peer tells it the term, or it has heard the new run by the time that it votes. So a vote names the
//! run in which its voter knows each server, and the first case counts a vote only if all agree on it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Flaw;
use super::attendance::{Attendance, Stage};
use shardwright_core::ids::ServerId;
use shardwright_core::membership::{Membership, RaftId, server_of};

/// How long a round of voting stays open for a peer that is overdue, so that a refusal which is on
/// its way is not outrun. It is half of the shortest election timeout.
const LAST_CALL: Duration = Duration::from_millis(100);

/// The run of each server that one voter has last heard from, its own included.
pub type Runs = BTreeMap<ServerId, u64>;

/// One voter's answer to a candidate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Vote {
    /// Yes, from a voter that has caught up since it started.
    Granted(Runs),
    /// Yes, from a voter that may have an old disk.
    GrantedAfterRestart,
    /// No: the voter has a more complete log, or has voted for another.
    Refused,
}

/// Where a round of voting stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The candidate has won.
    Won,
    /// Fewer than a majority have granted their votes.
    NoMajority,
    /// The majority needs a restarted voter, and this server has refused.
    RefusedBy(ServerId),
    /// The majority needs a restarted voter, and this server has yet to answer.
    WaitsFor(ServerId),
    /// The round is so old that a voter may have given up on this candidate, and forgotten its vote.
    Expired,
}

/// The answers to one round of requests for votes or pre-votes, the candidate's own included.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    votes: BTreeMap<RaftId, Vote>,
}

impl Tally {
    /// Records an answer.
    pub fn record(&mut self, voter: RaftId, vote: Vote) {
        self.votes.insert(voter, vote);
    }

    /// Judges a round that began `age` ago.
    pub fn verdict(&self, voters: &Membership, peers: &Attendance, age: Duration) -> Verdict {
        let granted = |id| self.votes.get(&id).is_some_and(|vote| *vote != Vote::Refused);
        if !voters.is_majority(granted) {
            return Verdict::NoMajority;
        }
        if age >= peers.silence_limit() {
            return Verdict::Expired;
        }
        if voters.is_majority(|id| self.is_reliable(id))
            || Flaw::TrustRestartedVoters.is_planted()
            || Flaw::SkipStartupCheck.is_planted()
        {
            return Verdict::Won;
        }
        if let Some((&id, _)) = self.votes.iter().find(|&(_, vote)| *vote == Vote::Refused) {
            return Verdict::RefusedBy(server_of(id));
        }
        let is_awaited = |&(peer, stage): &(ServerId, Option<Stage>)| {
            let has_answered = self.votes.keys().any(|&id| server_of(id) == peer);
            let is_given_up = peers.is_overdue(peer) && age >= LAST_CALL;
            !has_answered && stage != Some(Stage::Following) && !is_given_up
        };
        peers.expected().find(is_awaited).map_or(Verdict::Won, |(peer, _)| Verdict::WaitsFor(peer))
    }

    /// Whether a voter had caught up when it granted its vote, and has not restarted since as far as
    /// the other such voters know.
    fn is_reliable(&self, voter: RaftId) -> bool {
        let Some(Vote::Granted(own)) = self.votes.get(&voter) else { return false };
        let server = server_of(voter);
        self.votes.values().all(|vote| match vote {
            Vote::Granted(runs) => runs.get(&server) == own.get(&server),
            Vote::GrantedAfterRestart | Vote::Refused => true,
        })
    }
}
