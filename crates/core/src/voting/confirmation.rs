//! Confirming that a leader still leads, before it answers a read or adds to its log.
//!
//! **Invariant: a request is answered only after a majority has acknowledged this leader in a round
//! that began after the request arrived.** No later leader can then have been elected before that
//! round began. So the commit index at the round's start covers every write that was acknowledged
//! before the request, and is its *read index*. No clock is involved. A
//! [restarted voter](crate::recovery::restart) that asks what it may have forgotten waits for a
//! round in the same way.
//!
//! **Invariant: an entry enters the log only after a majority has acknowledged a round that began
//! with it.** Raft takes two entries with one term and index for the same. A leader that is
//! [resumed from a snapshot](crate::recovery::continuity) would break that, by making others than
//! its later self did. But no majority acknowledges it any more, so it can append only what was
//! settled before the snapshot, as its later self did too.
//!
//! The leader numbers its rounds, and *marks* each with a hash of its entries, its time and the mark
//! before. Every append and heartbeat carries the latest [`Stamp`]. In its answers, a follower
//! *echoes* the latest that it received while it was in that leader's term. A follower that has heard
//! a later self goes on echoing that, and so shows the leader that it has gone back.
//!
//! A round sends heartbeats to the followers that were quickest last time: enough for a majority,
//! and a few spares, which by default makes 14 of 24. If the round is still unconfirmed at its
//! second tick, all the others are asked too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use super::raft::RaftView;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::membership::{Membership, RaftId};
use crate::model::seal::{checksum, checksum_of};
use crate::recovery::Run;
use crate::recovery::tail::LogEnd;

/// While this many rounds are unconfirmed, no other begins, and new requests share the next one.
/// So a resumed leader gets no further than this past its snapshot, and a stamp has as many marks.
const ROUNDS_IN_FLIGHT: usize = 2;
/// A round is late at this tick of its life. A tick is 20 ms, so that is after 20 to 40 ms.
const LATE_TICKS: u32 = 2;
/// At most this many requests wait for a round. Each server has only one, plus its retries.
pub const MAX_WAITING: usize = 4096;

/// One voter's part in confirming leadership, as a leader and as a follower. `R` is whatever
/// answers a request for a read index.
#[derive(Clone)]
pub struct Confirmation<R> {
    shape: Shape,
    /// How many followers a round asks beyond a bare majority.
    spares: usize,
    /// The latest round. Its number is never reused, so a late echo confirms nothing newer.
    latest: Stamp,
    /// The number of the last round that has been confirmed.
    confirmed: u64,
    /// The last of those that had reads. Only [`Flaw::TrustOldEchoes`] looks at it.
    last_read: u64,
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
    /// As a follower: the latest round that any leader has sent, and that leader's term.
    heard: (u64, Stamp),
}

/// What a message says of a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The round's number, or 0 for none.
    pub round: u64,
    /// Its mark, and that of the round before it.
    marks: [[u8; 4]; ROUNDS_IN_FLIGHT],
}

impl Stamp {
    fn next(self, now: Duration, entries: &[Bytes]) -> Stamp {
        let entries = checksum_of(entries).to_le_bytes();
        let mark =
            checksum(&[&self.marks[0], &entries[..], &now.as_nanos().to_le_bytes()].concat());
        Stamp { round: self.round + 1, marks: [mark.to_le_bytes(), self.marks[0]] }
    }

    /// Whether this may be the `other` round, or follow from it.
    fn may_follow(self, other: Stamp) -> bool {
        let Some(age) = self.round.checked_sub(other.round) else { return false };
        self.marks.get(age as usize).is_none_or(|&mark| mark == other.marks[0])
            || Flaw::TrustUnmarkedEchoes.is_planted()
    }
}

/// A follower has echoed a round of this leader's term that this leader has not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WentBack;

#[derive(Clone)]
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
            latest: Stamp::default(),
            confirmed: 0,
            last_read: 0,
            waiting: Vec::new(),
            restarted: BTreeMap::new(),
            confirmed_restarts: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            echoes: BTreeMap::new(),
            echo_count: 0,
            heard: Default::default(),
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

    /// Whether a round may begin.
    pub fn has_room(&self) -> bool {
        self.unconfirmed.len() < ROUNDS_IN_FLIGHT
    }

    /// Begins a round for these entries and the waiting requests, if there are any and it
    /// [may](Confirmation::has_room). Returns the followers to send heartbeats to.
    ///
    /// The entries must be the next that this leader appends after those of earlier rounds, and it
    /// must wait until the round [is confirmed](Confirmation::is_confirmed).
    pub fn begin(
        &mut self,
        raft: &impl RaftView,
        now: Duration,
        entries: &[Bytes],
    ) -> Option<Vec<RaftId>> {
        // Until a new leader has committed an entry, its commit index may lack acknowledged writes.
        // A restarted voter need not wait for that: it is not told the commit index, and the leader
        // may need its acknowledgement to commit the entry.
        let has_reads = !self.waiting.is_empty() && raft.has_committed_in_term();
        if !has_reads && self.restarted.is_empty() && entries.is_empty() || !self.has_room() {
            return None;
        }
        self.latest = self.latest.next(now, entries);
        self.unconfirmed.push_back(Round {
            number: self.latest.round,
            read_index: LogEnd { index: raft.committed(), term: raft.term() },
            reads: if has_reads { std::mem::take(&mut self.waiting) } else { Vec::new() },
            restarted: std::mem::take(&mut self.restarted),
            ticks: 0,
        });
        let mut followers = self.quickest_first(raft);
        followers.truncate(followers.len().div_ceil(2) + self.spares);
        Some(followers)
    }

    /// The round that a leader's appends and heartbeats carry.
    pub fn latest(&self) -> Stamp {
        self.latest
    }

    /// Whether [`Confirmation::take_confirmed`] has taken the round with this number.
    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.confirmed || Flaw::AppendUnconfirmed.is_planted()
    }

    /// As a follower, notes the round in an append or a heartbeat of this term, before Raft is given
    /// the message.
    pub fn receive_round(&mut self, raft: &impl RaftView, term: u64, stamp: Stamp) {
        let (heard_in, heard) = self.heard;
        // An answer from an earlier term may still be waiting for the disk. It must not echo a
        // round that arrived after this voter had left that term.
        if term >= raft.term() && (term > heard_in || term == heard_in && stamp.may_follow(heard)) {
            self.heard = (term, stamp);
        }
    }

    /// The round that a follower's answer in this term echoes.
    pub fn echo(&self, term: u64) -> Stamp {
        if term == self.heard.0 { self.heard.1 } else { Stamp::default() }
    }

    /// Notes the echo in a follower's answer of this term, before Raft is given the message. After
    /// an error the server must restart.
    pub fn receive_echo(
        &mut self,
        raft: &impl RaftView,
        follower: RaftId,
        term: u64,
        stamp: Stamp,
    ) -> Result<(), WentBack> {
        if term != raft.term() || !raft.is_leader() {
            return Ok(());
        }
        if !self.latest.may_follow(stamp) {
            return Err(WentBack);
        }
        if stamp.round > self.echoed(follower) && raft.replica(follower).is_some() {
            self.echo_count += 1;
            let echo = Echo { round: Reverse(stamp.round), arrival: self.echo_count };
            self.echoes.insert(follower, echo);
        }
        Ok(())
    }

    /// Advances time by one tick. If that makes a round late, returns all the followers that have
    /// yet to echo it, which need heartbeats. Those that were asked may be paused or dead.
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
        let least = if Flaw::TrustOldEchoes.is_planted() { self.last_read } else { oldest };
        let is_recent = |echo: &Echo| echo.round.0 >= least;
        let confirms = |id| id == raft.id() || self.echoes.get(&id).is_some_and(is_recent);
        // Counting first is much cheaper, and no smaller number can be a majority of the voters.
        let count = 1 + self.echoes.values().filter(|echo| is_recent(echo)).count();
        if count < self.shape.threshold() || !raft.membership().is_majority(confirms) {
            return None;
        }
        let round = self.unconfirmed.pop_front()?;
        self.confirmed = round.number;
        self.last_read = if round.reads.is_empty() { self.last_read } else { round.number };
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
