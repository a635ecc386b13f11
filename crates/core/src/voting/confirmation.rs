//! The leader's side of a linearizable read: confirming that it still leads.
//!
//! **Invariant: a request is answered only after a majority has acknowledged this leader in a round
//! that began after the request arrived.** No later leader can then have been elected before that
//! round began. So the commit index at the round's start covers every write that was acknowledged
//! before the request, and is its *read index*. No clock is involved. A
//! [restarted voter](crate::recovery::restart) that asks what it may have forgotten waits for a
//! round in the same way.
//!
//! The leader numbers its rounds, and every append and heartbeat carries the latest number. In its
//! answers, a follower *echoes* the highest number that it received while it was in that leader's
//! term. A round that begins together with an append therefore needs no messages of its own.
//!
//! Any other round sends heartbeats to the followers that were quickest last time: enough for a
//! majority, and a few spares, which by default makes 14 of 24. If the round is still unconfirmed
//! at its second tick, all the others are asked too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use shardwright_erasure::Shape;

use super::raft::RaftView;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::membership::{Membership, RaftId};
use crate::recovery::Run;
use crate::recovery::tail::LogEnd;

/// While this many rounds are unconfirmed, no other begins, and new requests share the next one.
const ROUNDS_IN_FLIGHT: usize = 2;
/// A round is late at this tick of its life. A tick is 20 ms, so that is after 20 to 40 ms.
const LATE_TICKS: u32 = 2;
/// At most this many requests wait for a round. Each server has only one, plus its retries.
pub const MAX_WAITING: usize = 4096;

/// One voter's part in confirming leadership, as a leader and as a follower. `R` is whatever
/// answers a request for a read index.
pub struct Confirmation<R> {
    shape: Shape,
    /// How many followers a round asks beyond a bare majority.
    spares: usize,
    /// The number of the latest round. It is never reused, so a late echo confirms nothing newer.
    round: u64,
    /// The requests that arrived after the latest round began.
    waiting: Vec<R>,
    /// The restarted voters that asked after the latest round began.
    restarted: BTreeMap<ServerId, Run>,
    /// The restarted voters whose rounds have been confirmed, until the caller takes them.
    confirmed_restarts: BTreeMap<ServerId, Run>,
    /// The rounds that a majority has yet to echo, oldest first.
    unconfirmed: VecDeque<Round<R>>,
    /// Each follower's highest echo in this term.
    echoes: BTreeMap<RaftId, Echo>,
    echo_count: u64,
    /// As a follower: the latest round that any leader has sent.
    heard: Stamp,
}

/// A round's number, and the term of the message that carries it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// The message's term.
    pub term: u64,
    /// The round's number, or 0 for none.
    pub round: u64,
}

struct Round<R> {
    number: u64,
    /// The commit index when it began.
    read_index: LogEnd,
    reads: Vec<R>,
    restarted: BTreeMap<ServerId, Run>,
    ticks: u32,
}

/// A follower's highest echo. Echoes sort by the latest round first, and then by the quickest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Echo {
    round: Reverse<u64>,
    /// How many echoes had arrived up to this one.
    arrival: u64,
}

impl<R> Confirmation<R> {
    /// The state of a voter that has just started.
    pub fn new(shape: Shape, spares: usize) -> Confirmation<R> {
        Confirmation {
            shape,
            spares,
            round: 0,
            waiting: Vec::new(),
            restarted: BTreeMap::new(),
            confirmed_restarts: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            echoes: BTreeMap::new(),
            echo_count: 0,
            heard: Stamp::default(),
        }
    }

    /// Queues a request for a read index. If too many are waiting, it is returned to be refused.
    pub fn request(&mut self, read: R) -> Result<(), R> {
        if self.waiting.len() >= MAX_WAITING {
            return Err(read);
        }
        self.waiting.push(read);
        Ok(())
    }

    /// Queues the request of a voter that has restarted.
    pub fn request_for_restart(&mut self, voter: ServerId, run: Run) {
        self.restarted.insert(voter, run);
    }

    /// Whether any request for a read index is waiting for a round to begin.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many requests for a read index are in rounds that are not yet confirmed.
    pub fn unconfirmed_reads(&self) -> usize {
        self.unconfirmed.iter().map(|round| round.reads.len()).sum()
    }

    /// Begins a round for the waiting requests, if one may begin. Returns the followers to send
    /// heartbeats to. There are none if `is_appending`, since entries are about to go to them all.
    pub fn begin(&mut self, raft: &impl RaftView, is_appending: bool) -> Option<Vec<RaftId>> {
        // Until a new leader has committed an entry, its commit index may lack acknowledged writes.
        // A restarted voter need not wait for that: it is not told the commit index, and the leader
        // may need its acknowledgement to commit the entry.
        let has_reads = !self.waiting.is_empty() && raft.has_committed_in_term();
        if !has_reads && self.restarted.is_empty() || self.unconfirmed.len() >= ROUNDS_IN_FLIGHT {
            return None;
        }
        self.round += 1;
        self.unconfirmed.push_back(Round {
            number: self.round,
            read_index: LogEnd { index: raft.committed(), term: raft.term() },
            reads: if has_reads { std::mem::take(&mut self.waiting) } else { Vec::new() },
            restarted: std::mem::take(&mut self.restarted),
            ticks: 0,
        });
        if is_appending {
            return Some(Vec::new());
        }
        let mut followers = self.quickest_first(raft);
        followers.truncate(followers.len().div_ceil(2) + self.spares);
        Some(followers)
    }

    /// The round that a leader's appends and heartbeats carry.
    pub fn latest_round(&self) -> u64 {
        self.round
    }

    /// As a follower, notes the round in an append or a heartbeat, before Raft is given the
    /// message.
    pub fn receive_round(&mut self, raft: &impl RaftView, stamp: Stamp) {
        // An answer from an earlier term may still be waiting for the disk. It must not echo a
        // round that arrived after this voter had left that term.
        if stamp.term >= raft.term() {
            self.heard = self.heard.max(stamp);
        }
    }

    /// The round that a follower's answer in this term echoes, or 0 for none.
    pub fn echo(&self, term: u64) -> u64 {
        if term == self.heard.term { self.heard.round } else { 0 }
    }

    /// As a leader, notes the echo in a follower's answer, before Raft is given the message.
    pub fn receive_echo(&mut self, raft: &impl RaftView, follower: RaftId, stamp: Stamp) {
        let is_new = (self.echoed(follower) + 1..=self.round).contains(&stamp.round);
        if is_new && stamp.term == raft.term() && raft.replica(follower).is_some() {
            self.echo_count += 1;
            let echo = Echo { round: Reverse(stamp.round), arrival: self.echo_count };
            self.echoes.insert(follower, echo);
        }
    }

    /// Advances time by one tick. If that makes a round late, returns all the followers that have
    /// yet to echo it, which need heartbeats. Those that were asked may be paused or dead, and the
    /// answer to an append waits for a disk, which may be stuck.
    pub fn tick(&mut self, raft: &impl RaftView) -> Option<Vec<RaftId>> {
        self.unconfirmed.iter_mut().for_each(|round| round.ticks = round.ticks.saturating_add(1));
        let late = self.unconfirmed.iter().rfind(|round| round.ticks == LATE_TICKS);
        let late = late.filter(|_| raft.is_leader())?;
        let mut followers = self.quickest_first(raft);
        followers.retain(|&id| self.echoed(id) < late.number);
        Some(followers)
    }

    /// Takes the oldest round's read index and its requests, if a majority has echoed that round.
    pub fn take_confirmed(&mut self, raft: &impl RaftView) -> Option<(LogEnd, Vec<R>)> {
        let oldest = self.unconfirmed.front()?.number;
        let least = if Flaw::TrustOldEchoes.is_planted() { oldest - 1 } else { oldest };
        let is_recent = |echo: &Echo| echo.round.0 >= least;
        let confirms = |id| id == raft.id() || self.echoes.get(&id).is_some_and(is_recent);
        // Counting first is much cheaper, and no smaller number can be a majority of the voters.
        let count = 1 + self.echoes.values().filter(|echo| is_recent(echo)).count();
        if count < self.shape.threshold() || !raft.membership().is_majority(confirms) {
            return None;
        }
        let round = self.unconfirmed.pop_front()?;
        self.confirmed_restarts.extend(round.restarted);
        Some((round.read_index, round.reads))
    }

    /// Takes the restarted voters of the rounds that [`Confirmation::take_confirmed`] has taken.
    pub fn take_confirmed_restarts(&mut self) -> BTreeMap<ServerId, Run> {
        std::mem::take(&mut self.confirmed_restarts)
    }

    /// Forgets all rounds and echoes, and returns every request, to be refused. The caller must do
    /// this whenever its term has changed or it does not lead, before it takes or begins any round.
    #[must_use]
    pub fn abandon(&mut self) -> Vec<R> {
        self.restarted.clear();
        self.echoes.clear();
        let unconfirmed = self.unconfirmed.drain(..).flat_map(|round| round.reads);
        unconfirmed.chain(self.waiting.drain(..)).collect()
    }

    fn echoed(&self, follower: RaftId) -> u64 {
        self.echoes.get(&follower).map_or(0, |echo| echo.round.0)
    }

    /// The other voters. One that is paused or dead falls to the end after a single round.
    fn quickest_first(&self, raft: &impl RaftView) -> Vec<RaftId> {
        let Membership { voters: mut followers, outgoing, .. } = raft.membership();
        followers.extend(outgoing);
        followers.retain(|&id| id != raft.id());
        followers
            .sort_unstable_by_key(|id| (self.echoes.get(id).copied().unwrap_or_default(), *id));
        followers.dedup();
        followers
    }
}
