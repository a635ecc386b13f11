//! Sending a leader's older entries no faster than the links carry them.
//!
//! Raft would send megabytes at once to every follower that lacks them. On a slow link the heartbeats
//! would wait behind those, the leader would be deposed, and its successor would do the same. So each follower
//! has a *window* of its own: only as much is in flight to it as has just reached it in half an election timeout.
//! On a fast link that is no limit after a few round trips.
//!
//! A quorum is had soonest by finishing its followers first. So the others are allowed a shorter queue. They give
//! way if that queue is on the leader's link, which all share, and lose nothing to a follower whose own link is slow.
//!
//! Once the leader commits, its clients' writes would wait behind those entries too, as when several
//! voters return together. So from then on it keeps the queues far shorter, and on a paced link
//! a flight is followed by the next only when no client's bytes wait. Followers that have requests of their
//! own, as any has that has just started, come first, and still get a third of the link.
//!
//! From level 13, an entry that is larger than the window goes in [parts](crate::voter::parts). At level 12
//! such entries leave one after another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::timers::ELECTION_TIMEOUT;
use shardwright_core::voting::raft::{RaftView, Replica};
use shardwright_env::{Class, Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Notice, RaftMessage};

use crate::voter::event::{Event, Flight};
use crate::voter::library::{APPEND_BYTES, RaftNode};
use crate::voter::log::{Ration, cost};
use crate::voter::parts::Split;
use crate::voter::shared::Shared;

/// The least of all windows together, as when nothing is known of the links.
const LEAST_BYTES: u64 = 128 << 10;
/// A follower that does not come first is allowed this part of the queue, and of the least window.
const LATER_PART: u32 = 4;
/// The followers that catch up are together spared their windows for this much of the newest committed entries,
/// or for what a paced link carries in [`SERVING_DELAY`], if that is less.
const RECENT_BYTES: u64 = 1 << 20;
/// How long older entries may make new ones wait for the link.
const SERVING_DELAY: Duration = Duration::from_millis(20);
/// While clients' bytes wait, followers that have requests of their own get one part in this many of the link.
const AWAITED_PART: u32 = 3;
/// One flight raises a window by at most this factor.
const MOST_GROWTH: u64 = 2;
/// An append that takes longer is presumed lost.
const LONGEST_FLIGHT: Duration = Duration::from_secs(1);

/// What the link carries in [`SERVING_DELAY`]. That has no bound unless it is paced.
fn serving_bytes(shared: &Shared) -> u64 {
    let rate = shared.context.peers.outbound.bytes_per_s().unwrap_or(u64::MAX);
    (rate as f64 * SERVING_DELAY.as_secs_f64()) as u64
}

/// A new entry is rationed too if it is larger than this, since heartbeats could not wait for all its copies.
fn large_bytes(shared: &Shared) -> u64 {
    let Context { identity, peers, .. } = &*shared.context;
    let in_time = |rate| (rate as f64 * (ELECTION_TIMEOUT / 2).as_secs_f64()) as u64;
    let for_each = |rate| in_time(rate) / identity.shape.servers() as u64;
    peers.outbound.bytes_per_s().map_or(LEAST_BYTES, for_each)
}

fn can_split(shared: &Shared) -> bool {
    shared.context.peers.level() >= Format::V13
}

/// What may be in flight to one follower, and what is.
#[derive(Default)]
struct Window {
    /// What its flights have shown that it may have, and what it may have whatever they show.
    measured_bytes: u64,
    least_bytes: u64,
    comes_first: bool,
    /// When each flight was sent, and its size, in order.
    flights: Vec<(Moment, u64)>,
    /// How long the last one took.
    took: Duration,
}

impl Window {
    fn limit_bytes(&self) -> u64 {
        self.measured_bytes.max(self.least_bytes).max(1)
    }

    fn flying_bytes(&self) -> u64 {
        self.flights.iter().map(|(_, bytes)| bytes).sum()
    }

    fn room_bytes(&self) -> u64 {
        self.limit_bytes().saturating_sub(self.flying_bytes())
    }
}

#[derive(Default)]
pub(super) struct Rationing {
    /// The last term that this voter has led, and the end of its log as it took office.
    term: u64,
    inherited: u64,
    windows: BTreeMap<ServerId, Window>,
    /// How many followers lack older entries.
    waiting: u64,
    /// When each follower last answered.
    answered_at: BTreeMap<ServerId, Moment>,
    /// When each last passed on a client's read or write, unless an append to it has been lost since.
    asked_at: BTreeMap<ServerId, Moment>,
    /// The appends that are being sent in parts.
    splits: BTreeMap<RaftId, Split>,
    /// The last entry that has been sent so, and whether writes commit without waiting for any rationed one.
    last_split: u64,
    is_serving: bool,
}

impl Rationing {
    pub(super) fn receive(&mut self, shared: &Shared, message: &Message) {
        use MessageType::{MsgAppendResponse, MsgHeartbeatResponse};
        if matches!(message.msg_type, MsgAppendResponse | MsgHeartbeatResponse) {
            self.answered_at.insert(server_of(message.from), shared.context.env.now());
        }
    }

    /// The end of this leader's log as it took office.
    pub(super) fn inherited(&self) -> u64 {
        self.inherited
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.windows.values().any(|window| !window.flights.is_empty())
    }

    /// Notes that a server has a client, which will wait until it has caught up.
    pub(super) fn note_client(&mut self, shared: &Shared, server: ServerId) {
        self.asked_at.insert(server, shared.context.env.now());
    }

    fn has_client(&self, shared: &Shared, server: ServerId) -> bool {
        let Context { env, settings, .. } = &*shared.context;
        self.asked_at.get(&server).is_some_and(|&at| env.since(at) < settings.request_timeout())
    }

    /// A voter that has just returned may answer Raft, and so be sent entries, before its first ping.
    fn is_alive(&self, shared: &Shared, peer: ServerId) -> bool {
        let is_recent = |&at| shared.context.env.since(at) < ELECTION_TIMEOUT / 2;
        shared.context.peers.stage_of(peer).is_some()
            || self.answered_at.get(&peer).is_some_and(is_recent)
    }

    /// Has a leader send what there is room for. Call this when all of Raft's messages have left.
    pub(super) fn feed(&mut self, shared: &Arc<Shared>, raft: &mut RaftNode) {
        let is_wanted = |id, split: &Split| {
            raft.is_leader()
                && raft.term() == self.term
                && raft.replica(id).is_some_and(|it| it.matched < split.last_index)
                && self.is_alive(shared, server_of(id))
        };
        let unwanted = self.splits.iter().filter(|&(&id, split)| !is_wanted(id, split));
        for id in Vec::from_iter(unwanted.map(|(&id, _)| id)) {
            self.splits.remove(&id);
        }
        if !raft.is_leader() {
            return;
        }
        if std::mem::replace(&mut self.term, raft.term()) != raft.term() {
            (self.inherited, self.last_split) = (raft.last_index(), 0);
            self.windows
                .values_mut()
                .for_each(|it| (it.measured_bytes, it.took) = Default::default());
        }
        self.is_serving = raft.has_committed_in_term() && self.last_split <= raft.committed();
        let spared_bytes = RECENT_BYTES.min(serving_bytes(shared)) / self.waiting.max(1);
        let recent_bytes = raft.log().bytes_after(raft.committed()) + spared_bytes;
        let older = raft.log().last_of_oldest(|_, _, bytes| bytes > recent_bytes);
        let through = self.inherited.max(older.map_or(0, |last| last.index));
        // Raft does not say for whom it asks, so it has room only while one follower is being fed.
        let closed = Ration { through, ..Ration::default() };
        raft.log().ration.set(closed);
        for Replica { id, is_paused, .. } in self.rank(shared, raft) {
            let window = &self.windows[&server_of(id)];
            if self.splits.contains_key(&id) {
                self.send_parts(shared, id);
            } else if !is_paused {
                let may_exceed = window.flights.is_empty() && self.may_exceed_windows(shared);
                let room_bytes = window.room_bytes();
                raft.log().ration.set(Ration { through, room_bytes, may_exceed, taken_bytes: 0 });
                raft.send_append(id);
                // The next follower is fed once this append has left, and is counted.
                if raft.log().ration.replace(closed).taken_bytes > 0 {
                    return;
                }
            }
        }
    }

    /// The followers that lack older entries, in the order in which they are fed. It sizes their windows.
    fn rank(&mut self, shared: &Shared, raft: &RaftNode) -> Vec<Replica> {
        let lacks =
            |it: &Replica| self.splits.contains_key(&it.id) || raft.log().is_rationed(it.next);
        let is_follower =
            |it: &Replica| it.id != raft.id() && self.is_alive(shared, server_of(it.id));
        let mut waiting = Vec::from_iter(raft.replicas().filter(lacks).filter(is_follower));
        // This runs in every round, and nearly always none waits.
        let followers =
            if waiting.is_empty() { 0 } else { raft.replicas().filter(is_follower).count() };
        self.waiting = waiting.len() as u64;
        if waiting.is_empty() {
            return waiting;
        }
        let lacking_bytes = |it: &Replica| {
            raft.log().bytes_after(it.next - 1)
                + self.splits.get(&it.id).map_or(0, Split::rest_bytes)
        };
        let is_serving = self.is_serving;
        let is_awaited = |it: &Replica| is_serving && self.has_client(shared, server_of(it.id));
        waiting.sort_by_key(|it| (!is_awaited(it), lacking_bytes(it)));
        let quorum = usize::from(shared.context.identity.shape.faults())
            + usize::from(raft.quorum() == Quorum::Wide);
        let (first, least_bytes) = match waiting.iter().filter(|it| is_awaited(it)).count() {
            _ if !is_serving => (quorum.saturating_sub(followers - waiting.len()), LEAST_BYTES),
            0 => (waiting.len(), LEAST_BYTES.min(serving_bytes(shared))),
            awaited => (awaited, LEAST_BYTES.min(serving_bytes(shared))),
        };
        for (place, replica) in waiting.iter().enumerate() {
            let window = self.windows.entry(server_of(replica.id)).or_default();
            window.comes_first = place < first.max(1);
            let part = if window.comes_first { 1 } else { LATER_PART };
            window.least_bytes = least_bytes / self.waiting / u64::from(part);
        }
        if !can_split(shared) {
            waiting.sort_by_key(|it| self.windows[&server_of(it.id)].took);
        }
        waiting
    }

    /// Whether an entry may leave that is larger than its follower's window.
    fn may_exceed_windows(&self, shared: &Shared) -> bool {
        let excess = |it: &Window| it.flying_bytes().saturating_sub(it.limit_bytes());
        can_split(shared) || self.windows.values().map(excess).sum::<u64>() < LEAST_BYTES
    }

    /// Whether to drop an outgoing message. The follower would refuse any other append before it has the
    /// last part, and Raft would then begin again.
    pub(super) fn is_needless(&self, message: &Message) -> bool {
        message.msg_type == MessageType::MsgAppend && self.splits.contains_key(&message.to)
    }

    /// Whether an append of so many rationed bytes must go in parts.
    pub(super) fn must_split(&self, shared: &Shared, to: RaftId, bytes: u64) -> bool {
        can_split(shared) && bytes > self.windows.get(&server_of(to)).map_or(0, Window::limit_bytes)
    }

    /// Its parts leave when the follower is next fed.
    pub(super) fn split(&mut self, append: &RaftMessage, last_index: u64) {
        self.splits.insert(append.to, Split::new(append, last_index));
        self.last_split = self.last_split.max(last_index);
    }

    pub(super) fn has_parts(&self) -> bool {
        !self.splits.is_empty()
    }

    /// Fills a follower's window with parts of half its size.
    fn send_parts(&mut self, shared: &Arc<Shared>, to: RaftId) {
        let part_bytes = self.windows[&server_of(to)].limit_bytes().div_ceil(2);
        for _ in 0..self.windows[&server_of(to)].room_bytes() / part_bytes {
            let Some(split) = self.splits.get_mut(&to) else { return };
            let part = split.next(part_bytes.min(APPEND_BYTES));
            if split.rest_bytes() == 0 {
                self.splits.remove(&to);
            }
            let bytes = part.bytes.len() as u64;
            shared.context.peers.notify(server_of(to), Notice::RaftPart(part));
            self.note_sent(shared, server_of(to), bytes, false);
        }
    }

    /// How much of an outgoing message is rationed, and how much is a page of the archive.
    pub(super) fn bytes_of(shared: &Shared, raft: &RaftNode, message: &Message) -> [u64; 2] {
        let Some(first) = message.entries.first().map(|entry| entry.index) else { return [0; 2] };
        let bytes = || message.entries.iter().map(|entry| cost(&entry.data)).sum();
        let has_large = message.entries.iter().any(|it| cost(&it.data) > large_bytes(shared));
        [
            raft.log().is_rationed(first) || has_large && can_split(shared),
            first <= raft.last_evicted(),
        ]
        .map(|is| if is { bytes() } else { 0 })
    }

    /// How many appends and parts the link has yet to carry to a follower.
    pub(super) fn flights_to(&self, follower: RaftId) -> usize {
        self.windows.get(&server_of(follower)).map_or(0, |window| window.flights.len())
    }

    /// Counts bytes that have just been sent, until the link has carried them. Raft's own answer would
    /// wait for the follower's disk, and might never come.
    pub(super) fn note_sent(
        &mut self,
        shared: &Arc<Shared>,
        to: ServerId,
        bytes: u64,
        may_yield: bool,
    ) {
        let may_yield = may_yield && self.is_serving;
        if bytes == 0 || !self.is_alive(shared, to) {
            return;
        }
        let (task, sent_at) = (shared.clone(), shared.context.env.now());
        let window = self.windows.entry(to).or_default();
        window.flights.push((sent_at, bytes));
        let (queued_at, queued_bytes) = (window.flights[0].0, window.flying_bytes());
        let has_client = self.has_client(shared, to);
        shared.crew.spawn_urgent(async move {
            let (env, peers) = (&task.context.env, &task.context.peers);
            let has_arrived =
                env.timeout(LONGEST_FLIGHT, peers.flush(to, Lane::Order)).await == Some(true);
            let flight = Flight {
                to,
                bytes,
                queued_bytes,
                queued_at,
                sent_at,
                took: env.since(sent_at),
                has_arrived,
            };
            let longest = if has_client { flight.took * AWAITED_PART } else { LONGEST_FLIGHT };
            while may_yield
                && peers.outbound.waiting_bytes(Class::Live) > 0
                && env.since(sent_at) < longest.min(LONGEST_FLIGHT)
            {
                env.sleep(SERVING_DELAY / 4).await;
            }
            task.tell(Event::Landed(flight)).await;
        });
    }

    pub(super) fn note_landed(&mut self, shared: &Shared, raft: &RaftNode, flight: Flight) {
        let window = self.windows.get_mut(&flight.to).expect("a window is never removed");
        let place = window.flights.iter().position(|&it| it == (flight.sent_at, flight.bytes));
        window.flights.remove(place.expect("each flight lands once"));
        window.took = flight.took;
        if !flight.has_arrived {
            self.asked_at.remove(&flight.to);
        }
        // If the follower was away for part of that time, the flight has not measured the link.
        if shared.context.peers.heard_for(flight.to, |_| true) < Some(flight.took) {
            return;
        }
        let delay = if self.is_serving { SERVING_DELAY } else { ELECTION_TIMEOUT / 2 };
        let delay = if window.comes_first { delay } else { delay / LATER_PART };
        let allowed = delay + 2 * shared.context.peers.least_round_trip();
        let queue_time = flight.sent_at - flight.queued_at + flight.took;
        let bytes = flight.queued_bytes as f64 * allowed.div_duration_f64(queue_time);
        // The entries may have been dropped, and only the echo have crossed. So one flight proves little.
        let growth = if flight.has_arrived { MOST_GROWTH } else { 1 };
        let bytes = window.limit_bytes().saturating_mul(growth).min(bytes as u64);
        // However slow the flights are, a follower must gain on the log.
        let before = raft.log().last_of_oldest(|_, arrived, _| arrived < flight.sent_at);
        let before = self.inherited.max(self.last_split).max(before.map_or(0, |last| last.index));
        window.measured_bytes = bytes.max(3 * raft.log().bytes_after(before));
    }
}
