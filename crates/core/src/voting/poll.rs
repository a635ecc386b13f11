//! Getting a read index in one round trip: a follower *polls* a wide quorum itself.
//!
//! Asking the leader takes two, since it must [confirm](super::confirmation) that it leads. A poll is
//! the same round, with the reader in the leader's place. It needs answers from the leader and F+1
//! followers, of which the reader is one. All must be in one term, and have recovered.
//!
//! **Invariant: the highest of those answers covers every entry that was committed before the poll
//! began.** Any later leader was elected by at least F of this one's followers. One of those is in
//! the poll, and would not have answered in the old term. So the leader's commit index covers all,
//! unless it has gone back in time. Then its later self needed at least F followers' disks for each
//! commit, and one of those followers is in the poll, and says how much it has acknowledged. If
//! instead a follower has gone back, the leader has not, and a later leader had F+1 followers' votes.
//!
//! The leader's rounds are shared by all servers, and a poll serves one. So a server polls only while
//! it has few reads.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use super::confirmation::Confirmation;
use super::raft::RaftView;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::membership::{RaftId, server_of};
use crate::model::quorum::Quorum;

/// All the voters together poll about this often at most. The leader's rounds would cost as much.
const INTERVAL: Duration = Duration::from_millis(2);
/// A voter may use its share of this long in one burst.
const BURST: Duration = Duration::from_millis(500);

/// A voter's answer to a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    id: RaftId,
    /// The voter's term.
    pub term: u64,
    /// Whether it leads.
    pub leads: bool,
    /// The leader's commit index, or the last entry of this term that a follower has acknowledged.
    pub index: u64,
}

impl Standing {
    /// That of a voter which has recovered from its last restart. A new leader has none, since its
    /// commit index may lack acknowledged writes.
    pub fn of<R>(raft: &impl RaftView, confirmation: &Confirmation<R>) -> Option<Standing> {
        let (term, leads) = (raft.term(), raft.is_leader());
        let index = if leads { raft.committed() } else { confirmation.echo(term).acknowledged() };
        let standing = Standing { id: raft.id(), term, leads, index };
        (!leads || raft.has_committed_in_term()).then_some(standing)
    }
}

/// The answers to one poll.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Poll {
    term: u64,
    /// In the order of their arrival.
    answers: Vec<Standing>,
}

impl Poll {
    /// A poll that only the reader has answered.
    pub fn new(own: Standing) -> Poll {
        Poll { term: own.term, answers: vec![own] }
    }

    /// Takes an answer that was given after this poll began.
    pub fn record(&mut self, answer: Standing) {
        if answer.term == self.term && self.answers.iter().all(|it| it.id != answer.id) {
            self.answers.push(answer);
        }
    }

    /// The read index, once the reader has committed as far as the leader and enough followers have
    /// said. Its membership is that as of this index, and so no older than the leader's.
    pub fn read_index(&self, raft: &impl RaftView) -> Option<u64> {
        let index = raft.applied();
        let is_excused = |it: &Standing| !it.leads && Flaw::TrustOwnCommits.is_planted();
        let covered = || self.answers.iter().filter(|it| it.index <= index || is_excused(it));
        let is_met =
            || Quorum::Wide.is_met(&raft.membership(), |id| covered().any(|it| it.id == id));
        let has_leader = covered().any(|it| it.leads);
        (has_leader && (is_met() || Flaw::PollLeaderAlone.is_planted())).then_some(index)
    }
}

/// How often one voter has lately needed a read index.
#[derive(Default)]
pub struct Demand {
    /// When its requests so far will have been paid for, at its share of [`INTERVAL`].
    paid_at: Duration,
}

impl Demand {
    /// Counts a request, and returns whether there are few enough for it to be a poll.
    pub fn allows_poll(&mut self, shape: Shape, now: Duration) -> bool {
        let share = INTERVAL * shape.servers() as u32;
        self.paid_at = (self.paid_at.max(now) + share).min(now + 2 * BURST);
        self.paid_at <= now + BURST
    }
}

/// One voter's polls. `R` is whatever takes a read index.
pub struct Polls<R> {
    shape: Shape,
    spares: usize,
    open: BTreeMap<u64, (Poll, R)>,
    last_number: u64,
    /// The peers that have answered in time, with the latest to do so last.
    prompt: Vec<ServerId>,
}

impl<R> Polls<R> {
    /// The state of a voter that asks so many `spares` beyond a wide quorum.
    pub fn new(shape: Shape, spares: usize) -> Polls<R> {
        let (open, last_number, prompt) = Default::default();
        Polls { shape, spares, open, last_number, prompt }
    }

    /// Begins a poll of the leader and the promptest of these other `followers`, unless they are too
    /// few. Returns its number and whom to ask.
    pub fn begin(
        &mut self,
        now: Duration,
        own: Standing,
        leader: ServerId,
        mut followers: Vec<ServerId>,
        reader: R,
    ) -> Option<(u64, Vec<ServerId>)> {
        let needed = usize::from(self.shape.faults());
        if own.leads || followers.len() < needed {
            return None;
        }
        followers.sort_by_cached_key(|id| self.prompt.iter().position(|it| it == id));
        let mut asked = followers.split_off(followers.len().saturating_sub(needed + self.spares));
        self.prompt.retain(|id| !asked.contains(id));
        asked.insert(0, leader);
        // A reader that has gone back in time would repeat a count, and take its later self's answers.
        self.last_number = (self.last_number + 1).max(now.as_nanos() as u64);
        self.open.insert(self.last_number, (Poll::new(own), reader));
        Some((self.last_number, asked))
    }

    /// Takes a peer's answer to the poll with this number.
    pub fn record(&mut self, from: ServerId, number: u64, answer: Standing) {
        if let Some((poll, _)) = self.open.get_mut(&number).filter(|_| server_of(answer.id) == from)
        {
            poll.record(answer);
            self.prompt.retain(|&id| id != from);
            self.prompt.push(from);
        }
    }

    /// Takes the readers that have a read index by now, and forgets those that are no longer wanted.
    pub fn take_finished(
        &mut self,
        raft: &impl RaftView,
        is_wanted: impl Fn(&R) -> bool,
    ) -> Vec<(R, u64)> {
        self.open.retain(|_, (poll, reader)| poll.term == raft.term() && is_wanted(reader));
        let finished = self.open.extract_if(.., |_, (poll, _)| poll.read_index(raft).is_some());
        finished.map(|(_, (_, reader))| (reader, raft.applied())).collect()
    }
}
