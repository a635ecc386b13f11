//! Sending a leader's older entries no faster than its link carries them.
//!
//! Raft would send megabytes at once to every follower that lacks them. On a slow link the heartbeats
//! would wait behind those, the leader would be deposed, and its successor would do the same. So only
//! as much is in flight as the link has just carried in half an election timeout. On a fast link that
//! is no limit after a few round trips.
//!
//! Once the leader commits, its clients' writes would wait behind those entries too, as when several
//! voters return together. So from then on it keeps the link's queue far shorter, and on a paced link
//! a flight is followed by the next only when no client's bytes wait. A follower that has requests of its
//! own, as any has that has just started, still gets a third of the link.
//!
//! From level 13, an entry that is larger than the whole ration goes in [parts](crate::voter::parts).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::timers::ELECTION_TIMEOUT;
use shardwright_core::voting::raft::{RaftView, Replica};
use shardwright_env::{Class, Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Notice, RaftMessage};

use crate::voter::event::{Event, Flight};
use crate::voter::library::RaftNode;
use crate::voter::log::{Ration, cost};
use crate::voter::parts::Split;
use crate::voter::shared::Shared;

/// The limit while nothing is known of the link. One entry may always be in flight, however large.
const LEAST_BYTES: u64 = 256 << 10;
/// A follower is spared the ration for this much of the newest committed entries, or for what a paced
/// link carries in [`SERVING_DELAY`], if that is less.
const RECENT_BYTES: u64 = 1 << 20;
/// How long older entries may make new ones wait for the link.
const SERVING_DELAY: Duration = Duration::from_millis(20);
/// While clients' bytes wait, followers that have requests of their own get one part in this many of the link.
const AWAITED_PART: u32 = 3;
/// One flight raises the limit by at most this factor.
const MOST_GROWTH: u64 = 2;
/// An append that takes longer is presumed lost.
const LONGEST_FLIGHT: Duration = Duration::from_secs(1);

/// What the link carries in [`SERVING_DELAY`]. That has no bound unless it is paced.
fn serving_bytes(shared: &Shared) -> u64 {
    let rate = shared.context.peers.outbound.bytes_per_s().unwrap_or(u64::MAX);
    (rate as f64 * SERVING_DELAY.as_secs_f64()) as u64
}

#[derive(Default)]
pub(super) struct Rationing {
    /// The last term that this voter has led, and the end of its log as it took office.
    term: u64,
    inherited: u64,
    limit_bytes: u64,
    flying_bytes: u64,
    /// When each of those flights was sent, in order.
    departures: Vec<Moment>,
    /// How long the last append to each follower took.
    took: BTreeMap<ServerId, Duration>,
    /// When each follower last answered.
    answered_at: BTreeMap<ServerId, Moment>,
    /// When each last passed on a client's read or write, unless an append to it has been lost since.
    asked_at: BTreeMap<ServerId, Moment>,
    /// The appends that are being sent in parts.
    splits: BTreeMap<RaftId, Split>,
}

impl Rationing {
    pub(super) fn receive(&mut self, shared: &Shared, message: &Message) {
        use MessageType::{MsgAppendResponse, MsgHeartbeatResponse};
        if matches!(message.msg_type, MsgAppendResponse | MsgHeartbeatResponse) {
            self.answered_at.insert(server_of(message.from), shared.context.env.now());
        }
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.flying_bytes > 0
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
            (self.inherited, self.limit_bytes) = (raft.last_index(), LEAST_BYTES);
            self.took.clear();
        }
        let room_bytes = self.limit_bytes.saturating_sub(self.flying_bytes);
        let spared_bytes = RECENT_BYTES.min(serving_bytes(shared));
        let recent_bytes = raft.log().bytes_after(raft.committed()) + spared_bytes;
        let older = raft.log().last_of_oldest(|_, _, bytes| bytes > recent_bytes);
        let through = self.inherited.max(older.map_or(0, |last| last.index));
        raft.log().ration.set(Ration { through, room_bytes, is_whole: self.flying_bytes == 0 });
        let is_split = |it: &Replica| self.splits.contains_key(&it.id);
        let waits = |it: &Replica| {
            it.id != raft.id()
                && (is_split(it) || !it.is_paused && raft.log().is_rationed(it.next))
                && self.is_alive(shared, server_of(it.id))
        };
        let mut waiting = Vec::from_iter(raft.replicas().filter(waits));
        // A quorum is had soonest by finishing one follower after another, unless its own link is slow.
        let took = |it: &Replica| self.took.get(&server_of(it.id)).copied().unwrap_or_default();
        let quickest = waiting.iter().map(took).min().unwrap_or_default();
        // Once there is one, a client should not wait for followers that have none.
        let is_awaited = |it: &Replica| {
            raft.has_committed_in_term() && self.has_client(shared, server_of(it.id))
        };
        let is_slow = |it: &Replica| took(it) > 2 * quickest;
        waiting.sort_by_key(|it| (!is_awaited(it), is_slow(it), !is_split(it), Reverse(it.next)));
        for Replica { id, .. } in waiting {
            let ration = raft.log().ration.get();
            if !self.splits.contains_key(&id) {
                raft.send_append(id);
            } else if ration.is_whole {
                let room_bytes = ration.room_bytes.saturating_sub(self.send_part(shared, id));
                raft.log().ration.set(Ration { room_bytes, is_whole: false, ..ration });
            }
        }
    }

    /// Whether to drop an outgoing message. The follower would refuse any other append before it has the
    /// last part, and Raft would then begin again.
    pub(super) fn is_needless(&self, message: &Message) -> bool {
        message.msg_type == MessageType::MsgAppend && self.splits.contains_key(&message.to)
    }

    /// Whether an append of so many rationed bytes must go in parts.
    pub(super) fn must_split(&self, shared: &Shared, bytes: u64) -> bool {
        bytes > self.limit_bytes && shared.context.peers.level() >= Format::V13
    }

    pub(super) fn split(&mut self, shared: &Arc<Shared>, append: &RaftMessage, last_index: u64) {
        self.splits.insert(append.to, Split::new(append, last_index));
        self.send_part(shared, append.to);
    }

    pub(super) fn has_parts(&self) -> bool {
        !self.splits.is_empty()
    }

    /// Returns the part's size.
    fn send_part(&mut self, shared: &Arc<Shared>, to: RaftId) -> u64 {
        let split = self.splits.get_mut(&to).expect("the follower has parts to come");
        let part = split.next(self.limit_bytes.max(LEAST_BYTES) / 2);
        if split.is_sent() {
            self.splits.remove(&to);
        }
        let bytes = part.bytes.len() as u64;
        shared.context.peers.notify(server_of(to), Notice::RaftPart(part));
        self.note_sent(shared, server_of(to), bytes, false);
        bytes
    }

    /// How much of an outgoing message is rationed.
    pub(super) fn bytes_of(raft: &RaftNode, message: &Message) -> u64 {
        let is_rationed =
            message.entries.first().is_some_and(|it| raft.log().is_rationed(it.index));
        if is_rationed { message.entries.iter().map(|entry| cost(&entry.data)).sum() } else { 0 }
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
        if bytes == 0 || !self.is_alive(shared, to) {
            return;
        }
        self.flying_bytes += bytes;
        let (task, queued_bytes, sent_at) =
            (shared.clone(), self.flying_bytes, shared.context.env.now());
        self.departures.push(sent_at);
        let queued_at = self.departures[0];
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
        self.flying_bytes -= flight.bytes;
        let departure = self.departures.iter().position(|&at| at == flight.sent_at);
        self.departures.remove(departure.expect("each flight lands once"));
        self.took.insert(flight.to, flight.took);
        if !flight.has_arrived {
            self.asked_at.remove(&flight.to);
        }
        // If the follower was away for part of that time, the flight has not measured the link.
        if shared.context.peers.heard_for(flight.to, |_| true) < Some(flight.took) {
            return;
        }
        let delay = if raft.has_committed_in_term() { SERVING_DELAY } else { ELECTION_TIMEOUT / 2 };
        let allowed = delay + 2 * shared.context.peers.least_round_trip();
        let queue_time = flight.sent_at - flight.queued_at + flight.took;
        let bytes = flight.queued_bytes as f64 * allowed.div_duration_f64(queue_time);
        // The entries may have been dropped, and only the echo have crossed. So one flight proves little.
        let growth = if flight.has_arrived { MOST_GROWTH } else { 1 };
        let bytes = self.limit_bytes.saturating_mul(growth).min(bytes as u64);
        // However slow the flights are, a follower must gain on the log.
        let before = raft.log().last_of_oldest(|_, arrived, _| arrived < flight.sent_at);
        let before = self.inherited.max(before.map_or(0, |last| last.index));
        let least_bytes = match raft.has_committed_in_term() {
            true => LEAST_BYTES.min(serving_bytes(shared)),
            false => LEAST_BYTES,
        };
        self.limit_bytes = least_bytes.max(bytes).max(3 * raft.log().bytes_after(before));
    }
}
