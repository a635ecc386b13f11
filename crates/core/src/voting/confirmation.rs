//! Confirming that a leader still leads, before it answers a read or adds to its log.
//!
//! **Invariant: a request is answered only after the term's [quorum](crate::model::quorum) has
//! acknowledged this leader in a round
//! that began after the request arrived.** No later leader can then have been elected before that
//! round began. So the commit index at the round's start covers every write that was acknowledged
//! before the request, and is its *read index*. No clock is involved. A
//! [restarted voter](crate::recovery::restart) that asks what it may have forgotten waits for a
//! round in the same way.
//!
//! **Invariant: an entry enters the log only after a quorum has acknowledged a round that began
//! with it.** Raft takes two entries with one term and index for the same. A leader that is
//! [resumed from a snapshot](crate::recovery::continuity) would break that, by making others than
//! its later self did. But every quorum has a follower that has heard that self, so it can append
//! only what was settled before the snapshot, as its later self did too.
//!
//! **Invariant: a read index covers every entry that a quorum may have acknowledged.** The later self
//! may have committed such an entry, and answered its writer, without beginning a round. So each echo
//! says how much its follower has acknowledged, and the reads wait until that is settled. The later
//! self's own disk may have had anything, so reads could wait for ever if this one's is stuck. It may
//! also have lacked what this one goes on to write. A leader therefore counts its own disk only as far
//! as a confirmed round has *claimed*.
//!
//! The leader numbers its rounds, and *marks* each with a hash of its entries, its time and the mark
//! before. Every append and heartbeat carries the latest [`Stamp`]. In its answers, a follower
//! *echoes* the latest that it received while it was in that leader's term. A follower that has heard
//! a later self goes on echoing that, and so shows the leader that it has gone back.
//!
//! A round asks all followers, so it waits only for the quickest that make a quorum.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use super::raft::RaftView;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::membership::{Membership, RaftId, server_of};
use crate::model::seal::{checksum, checksum_of};
use crate::recovery::Run;
use crate::recovery::tail::LogEnd;

/// While this many rounds are unconfirmed, no other begins, and new requests share the next one.
/// So a resumed leader gets no further than this past its snapshot, and a stamp has as many marks.
const ROUNDS_IN_FLIGHT: usize = 2;
/// A round is late at this tick of its life. A tick is 20 ms, so that is after 20 to 40 ms.
const LATE_TICKS: u32 = 2;
/// At most this many requests wait for a round. Each server has only a few, plus its retries.
pub const MAX_WAITING: usize = 4096;

/// One voter's part in confirming leadership, as a leader and as a follower. `R` is whatever
/// answers a request for a read index.
#[derive(Clone)]
pub struct Confirmation<R> {
    shape: Shape,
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
    /// The rounds that a quorum has yet to echo, oldest first.
    unconfirmed: VecDeque<Round<R>>,
    /// The confirmed rounds whose reads wait for entries that a quorum may have acknowledged.
    unsettled: VecDeque<Round<R>>,
    /// The claim of the next round, of the latest, and of the last that was confirmed.
    next_claim: u64,
    latest_claim: u64,
    claim: u64,
    /// Each follower's highest echo in this term.
    echoes: BTreeMap<RaftId, Echo>,
    /// As a follower: the latest round that any leader has sent, and that leader's term.
    heard: (u64, Stamp),
    /// As a follower: the last index that it has acknowledged, and the term in which it did so.
    acknowledged: LogEnd,
    /// As a follower: the last entry that it has received.
    received: LogEnd,
}

/// What a message says of a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The round's number, or 0 for none.
    pub round: u64,
    /// Its mark, and that of the round before it.
    marks: [[u8; 4]; ROUNDS_IN_FLIGHT],
    /// In an echo, how much of this term's log the follower has.
    receipt: Receipt,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Receipt {
    /// The last entry that it has in memory.
    received: u64,
    /// The last that it has acknowledged as durable.
    acknowledged: u64,
}

impl Stamp {
    /// In an echo, the last entry of this term that the follower has, if only in memory.
    pub fn received(self) -> u64 {
        self.receipt.received
    }

    /// In an echo, the last entry of this term that the follower may have acknowledged as durable.
    pub fn acknowledged(self) -> u64 {
        self.receipt.acknowledged
    }

    fn next(self, now: Duration, entries: &[Bytes]) -> Stamp {
        let entries = checksum_of(entries).to_le_bytes();
        let mark =
            checksum(&[&self.marks[0], &entries[..], &now.as_nanos().to_le_bytes()].concat());
        Stamp {
            round: self.round + 1,
            marks: [mark.to_le_bytes(), self.marks[0]],
            receipt: Receipt::default(),
        }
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
    /// No later entry can have been committed by then, even by a later self of this leader.
    ceiling: u64,
    /// The last entry for which the leader's own disk counts, until a later round is confirmed.
    claim: u64,
    reads: Vec<R>,
    restarted: BTreeMap<ServerId, Run>,
    ticks: u32,
}

/// A follower's first echo of its highest round. That left after the round's reads began, so they need not
/// wait for what the follower has acknowledged since.
#[derive(Clone, Copy, Default)]
struct Echo {
    round: u64,
    receipt: Receipt,
}

impl<R> Confirmation<R> {
    /// The state of a voter that has just started.
    pub fn new(shape: Shape) -> Confirmation<R> {
        Confirmation {
            shape,
            latest: Stamp::default(),
            confirmed: 0,
            last_read: 0,
            waiting: Vec::new(),
            restarted: BTreeMap::new(),
            confirmed_restarts: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            unsettled: VecDeque::new(),
            next_claim: u64::MAX,
            latest_claim: u64::MAX,
            claim: u64::MAX,
            echoes: BTreeMap::new(),
            heard: Default::default(),
            acknowledged: LogEnd::default(),
            received: LogEnd::default(),
        }
    }

    /// Queues a request for a read index. If too many are waiting, it is returned to be refused.
    pub fn request(&mut self, read: R) -> Result<(), R> {
        if self.waiting.len() + self.unsettled.len() >= MAX_WAITING {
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

    /// Makes a new leader count nothing of its own disk until a round has claimed it.
    pub fn claim_nothing(&mut self) {
        [self.next_claim, self.latest_claim, self.claim] = [0; 3];
    }

    /// Sets the claim of the next round. A leader that has followers gives the last entry on its
    /// disk. `settled` is the last that it has appended or staged, which no claim may take back.
    pub fn prepare_claim(&mut self, durable: Option<u64>, settled: u64) {
        self.next_claim = durable.map_or(u64::MAX, |it| it.max(self.latest_claim.min(settled)));
    }

    /// The last entry for which the leader may count its own disk.
    pub fn claim(&self) -> u64 {
        self.claim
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
        let claims_more = self.next_claim > self.latest_claim.max(raft.committed());
        let has_work =
            has_reads || claims_more || !self.restarted.is_empty() || !entries.is_empty();
        if !has_work || !self.has_room() {
            return None;
        }
        self.latest_claim = self.next_claim;
        self.latest = self.latest.next(now, entries);
        self.unconfirmed.push_back(Round {
            number: self.latest.round,
            read_index: LogEnd { index: raft.committed(), term: raft.term() },
            ceiling: u64::MAX,
            claim: self.next_claim,
            reads: if has_reads { std::mem::take(&mut self.waiting) } else { Vec::new() },
            restarted: std::mem::take(&mut self.restarted),
            ticks: 0,
        });
        let mut followers = followers(raft);
        followers.retain(|&id| !raft.quorum().leaves_out(server_of(id)));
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

    /// As a follower, notes that it is about to acknowledge the log up to this index to the leader of
    /// this term, or that it may have done so before it recovered.
    pub fn acknowledge(&mut self, end: LogEnd) {
        self.acknowledged = self.acknowledged.max(end);
        self.note_received(end);
    }

    /// As a follower, notes where its log ends, whether or not that is durable yet.
    pub fn note_received(&mut self, end: LogEnd) {
        self.received = self.received.max(end);
    }

    /// The round that a follower's answer in this term echoes.
    pub fn echo(&self, term: u64) -> Stamp {
        let index = |end: LogEnd| if end.term == term { end.index } else { 0 };
        let receipt =
            Receipt { received: index(self.received), acknowledged: index(self.acknowledged) };
        Stamp { receipt, ..if term == self.heard.0 { self.heard.1 } else { Stamp::default() } }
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
        if raft.replica(follower).is_some() {
            let echo = self.echoes.entry(follower).or_default();
            if stamp.round > echo.round {
                *echo = Echo { round: stamp.round, receipt: stamp.receipt };
            }
        }
        Ok(())
    }

    /// Advances time by one tick. If that makes a round late, returns all the followers that have
    /// yet to echo it, which need heartbeats, since the first may have been lost.
    pub fn tick(&mut self, raft: &impl RaftView) -> Option<Vec<RaftId>> {
        self.unconfirmed.iter_mut().for_each(|round| round.ticks = round.ticks.saturating_add(1));
        let late = self.unconfirmed.iter().rfind(|round| round.ticks == LATE_TICKS);
        let late = late.filter(|_| raft.is_leader())?;
        let mut followers = followers(raft);
        followers.retain(|&id| self.echoed(id) < late.number);
        Some(followers)
    }

    /// Takes a read index and the requests that may use it, if a round has got that far. There may be
    /// none, so call this until it returns `None`.
    pub fn take_confirmed(&mut self, raft: &impl RaftView) -> Option<(LogEnd, Vec<R>)> {
        loop {
            if let Some(settled) = self.take_settled(raft) {
                return Some(settled);
            }
            let round = self.confirm_oldest(raft)?;
            if round.reads.is_empty() || Flaw::TrustOwnCommits.is_planted() {
                return Some((round.read_index, round.reads));
            }
            self.unsettled.push_back(round);
        }
    }

    /// Takes the oldest confirmed reads, once all that may have been committed before them is known
    /// to be. A follower that has not echoed their round may have acknowledged anything.
    fn take_settled(&mut self, raft: &impl RaftView) -> Option<(LogEnd, Vec<R>)> {
        let round = self.unsettled.front_mut()?;
        let is_recent =
            |echo: &&Echo| echo.round >= round.number || Flaw::TrustOldEchoes.is_planted();
        let receipt = |id| self.echoes.get(&id).filter(is_recent).map(|echo| echo.receipt);
        let voters = raft.membership();
        let received =
            raft.quorum().reach(&voters, |id| receipt(id).map_or(u64::MAX, |it| it.received));
        let unheard = |id| if id == raft.id() { round.claim } else { u64::MAX };
        let durable =
            voters.majority_reach(|id| receipt(id).map_or(unheard(id), |it| it.acknowledged));
        let ceiling = match received.min(durable) {
            // A lone voter has nobody to ask, and tolerates no fault.
            _ if self.shape.faults() == 0 => 0,
            u64::MAX => raft.last_index(),
            ceiling => ceiling,
        };
        round.ceiling = round.ceiling.min(ceiling);
        let round = self.unsettled.pop_front_if(|round| round.ceiling <= raft.committed())?;
        let index = round.read_index.index.max(round.ceiling);
        Some((LogEnd { index, ..round.read_index }, round.reads))
    }

    /// Takes the oldest round, if a quorum has echoed it.
    fn confirm_oldest(&mut self, raft: &impl RaftView) -> Option<Round<R>> {
        let oldest = self.unconfirmed.front()?.number;
        let least = if Flaw::TrustOldEchoes.is_planted() { self.last_read } else { oldest };
        let is_recent = |echo: &Echo| echo.round >= least;
        let confirms = |id| id == raft.id() || self.echoes.get(&id).is_some_and(is_recent);
        // Counting first is much cheaper, and no smaller number can be a majority of the voters.
        let count = 1 + self.echoes.values().filter(|echo| is_recent(echo)).count();
        if count < self.shape.threshold() || !raft.quorum().is_met(&raft.membership(), confirms) {
            return None;
        }
        let mut round = self.unconfirmed.pop_front()?;
        self.confirmed = round.number;
        self.claim = round.claim;
        self.last_read = if round.reads.is_empty() { self.last_read } else { round.number };
        self.confirmed_restarts.append(&mut round.restarted);
        Some(round)
    }

    /// The followers that have yet to echo a late round, which a majority has echoed.
    pub fn stragglers(&self, raft: &impl RaftView) -> Vec<RaftId> {
        let late = self.unconfirmed.front().filter(|round| round.ticks > LATE_TICKS);
        let Some(late) = late else { return Vec::new() };
        let has_echoed = |id| id == raft.id() || self.echoed(id) >= late.number;
        let has_majority = raft.membership().is_majority(has_echoed);
        let mut followers = followers(raft);
        followers.retain(|&id| has_majority && !has_echoed(id));
        followers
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
        [self.next_claim, self.latest_claim, self.claim] = [u64::MAX; 3];
        let rounds = self.unsettled.drain(..).chain(self.unconfirmed.drain(..));
        rounds.flat_map(|round| round.reads).chain(self.waiting.drain(..)).collect()
    }

    fn echoed(&self, follower: RaftId) -> u64 {
        self.echoes.get(&follower).map_or(0, |echo| echo.round)
    }
}

/// The other voters.
fn followers(raft: &impl RaftView) -> Vec<RaftId> {
    let Membership { voters: mut followers, outgoing, .. } = raft.membership();
    followers.extend(outgoing);
    followers.retain(|&id| id != raft.id());
    followers.sort_unstable();
    followers.dedup();
    followers
}
