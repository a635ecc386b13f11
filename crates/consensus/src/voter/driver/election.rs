//! When to stand for election.
//!
//! With 12 of 25 down a candidate needs every remaining vote, so any two candidates at once waste a
//! term. Instead of drawing timeouts at random, the servers that seem alive take turns, and a
//! server that has just encouraged another gives it time. Pre-vote keeps all this harmless.

use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::server_of;
use shardwright_core::voting::raft::{RaftView, Replica, Replication};
use shardwright_runtime::context::Context;

use crate::voter::library::{HEARTBEAT_TICKS, RaftNode};

/// Raft's unit of time. A late tick is not made up for, so a pause does not look like a timeout.
pub(super) const TICK: Duration = Duration::from_millis(20);

/// The time between one server's turn and the next one's.
const TURN_TICKS: usize = 2;
/// The time that a candidate needs: two round trips and two syncs.
const COURTESY_TICKS: usize = 15;
/// A hand-over that fails holds up writes for an election timeout. The next waits this many.
const HAND_OVER_TIMEOUTS: usize = 8;

/// To stand, Raft reads its unapplied entries, and a snapshot on its way to disk has none. To
/// take office it needs its whole log on disk, and a lone voter takes office as soon as it stands.
pub(super) fn is_able(raft: &RaftNode) -> bool {
    raft.applied() >= raft.log().tail_base().index && raft.persisted() == raft.last_index()
}

pub(super) struct Election {
    context: Arc<Context>,
    /// Ticks that must still pass before this server stands.
    courtesy: usize,
    /// Ticks that must still pass before this server hands over again.
    hand_over_rest: usize,
}

impl Election {
    pub(super) fn new(context: Arc<Context>) -> Election {
        Election { context, courtesy: 0, hand_over_rest: 0 }
    }

    /// Ticks Raft, with our timeout in place of the one that it drew from ambient randomness.
    pub(super) fn tick(&mut self, raft: &mut RaftNode, may_stand: bool) {
        self.courtesy = self.courtesy.saturating_sub(1);
        self.hand_over_rest = self.hand_over_rest.saturating_sub(1);
        let due = !raft.is_leader() && raft.election_elapsed() + 1 >= raft.election_timeout();

        let wait = if due && may_stand && is_able(raft) && self.courtesy == 0 {
            self.turn(raft) * TURN_TICKS
        } else {
            usize::MAX / 2
        };
        raft.tick(wait);
    }

    /// Call this when the server may first take part in Raft. If there is a leader, it is heard within
    /// two heartbeats. If not, the voters have waited long enough already.
    pub(super) fn begin(&self, raft: &mut RaftNode) {
        raft.set_election_elapsed(raft.election_timeout().saturating_sub(2 * HEARTBEAT_TICKS));
    }

    /// A broken connection to the leader usually means that it has died, so there is no need to
    /// sit out the timeout. If it has not, its next heartbeat undoes this.
    pub(super) fn lost(&self, raft: &mut RaftNode, peer: ServerId) {
        if raft.is_follower() && raft.leader() == Some(peer) {
            raft.set_election_elapsed(raft.election_elapsed().max(raft.election_timeout()));
        }
    }

    /// Every request waits for the leader, so one that is slow or leaving hands over to the
    /// quickest voter.
    pub(super) fn hand_over_if_unfit(&mut self, raft: &mut RaftNode) {
        let peers = &self.context.peers;
        let is_slow = peers.report_of(self.context.identity.me).0.status.slow;
        let is_leaving = peers.is_leaving();
        let is_due = is_leaving || is_slow && self.hand_over_rest == 0;
        if !raft.is_leader() || raft.is_transferring_leadership() || !is_due {
            return;
        }
        // Lag does not show a Raft log that is stuck or far behind.
        let is_ready = |peer: &Replica| {
            peer.replication == Replication::Streaming
                && peer.matched >= raft.committed()
                && raft.has_vote(peer.id)
                && peers.is_healthy(server_of(peer.id))
        };
        let ready = raft.replicas().filter(is_ready).map(|peer| peer.id);
        if let Some(heir) = ready.min_by_key(|&id| (peers.report_of(server_of(id)).0.lag_us, id)) {
            let why = if is_leaving { "stopping" } else { "slow" };
            tracing::info!(heir = %server_of(heir), "this server is {why}, and hands over the lead");
            self.hand_over_rest = raft.election_timeout() * HAND_OVER_TIMEOUTS;
            raft.transfer_leadership(heir);
        }
    }

    pub(super) fn sending(&mut self, raft: &RaftNode, message: &Message) {
        if message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject {
            // Never so long that a candidate which cannot hear us could keep us waiting for ever.
            self.courtesy = COURTESY_TICKS.min(raft.election_timeout() / 2);
        }
    }

    /// How many servers go before this one. The order changes with the term.
    fn turn(&self, raft: &RaftNode) -> usize {
        let identity = self.context.identity;
        let rank = |server: ServerId| {
            (u64::from(server.0) + raft.term()) % identity.shape.servers() as u64
        };
        let is_leader = |peer| raft.leader() == Some(peer);
        let ahead =
            identity.peers().filter(|&peer| rank(peer) < rank(identity.me) && !is_leader(peer));
        // Servers that disagree about who is alive could otherwise collide time after time.
        let jitter = usize::from(!self.context.env.random().is_multiple_of(2));
        ahead.filter(|&peer| self.context.peers.is_serving(peer)).count() + jitter
    }
}
