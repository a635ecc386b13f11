//! When to stand for election.
//!
//! With 12 of 25 down a candidate needs every remaining vote, so any two candidates at once waste a
//! term. Instead of drawing timeouts at random, the servers that seem alive take turns, and a
//! server that has just encouraged another gives it time. Pre-vote keeps all this harmless.

use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, Raft, RawNode, StateRole};
use shardwright_core::ids::ServerId;
use shardwright_core::membership::server_of;
use shardwright_runtime::context::Context;
use shardwright_runtime::settings::Settings;

use super::log::Log;

/// Raft's unit of time. A late tick is not made up for, so a pause does not look like a timeout.
pub(super) const TICK: Duration = Duration::from_millis(20);

const HEARTBEAT_TICKS: usize = 5;
/// The time between one server's turn and the next one's.
const TURN_TICKS: usize = 2;
/// The time that a candidate needs: two round trips and two syncs.
const COURTESY_TICKS: usize = 15;
/// A hand-over that fails holds up writes for an election timeout. The next waits this many.
const HAND_OVER_TIMEOUTS: usize = 8;

pub(super) fn config(settings: &Settings) -> raft::Config {
    raft::Config {
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: (settings.election_timeout_ms / TICK.as_millis() as u64) as usize,
        max_election_tick: usize::MAX,
        pre_vote: true,
        check_quorum: true,
        ..raft::Config::default()
    }
}

/// To stand, Raft reads its unapplied entries, and a snapshot on its way to disk has none. To
/// take office it needs its whole log on disk, and a lone voter takes office as soon as it stands.
pub(super) fn is_able(raft: &Raft<Log>) -> bool {
    let log = &raft.raft_log;
    log.applied >= log.store.tail_base().index && log.persisted == log.last_index()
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
    pub(super) fn tick(&mut self, node: &mut RawNode<Log>, may_stand: bool) {
        let raft = &mut node.raft;
        self.courtesy = self.courtesy.saturating_sub(1);
        self.hand_over_rest = self.hand_over_rest.saturating_sub(1);
        let due =
            raft.state != StateRole::Leader && raft.election_elapsed + 1 >= raft.election_timeout();

        let wait = if due && may_stand && is_able(raft) && self.courtesy == 0 {
            self.turn(raft) * TURN_TICKS
        } else {
            usize::MAX / 2
        };
        raft.set_randomized_election_timeout(raft.election_timeout() + wait);
        node.tick();
    }

    /// Call this when the server may first take part in Raft. If there is a leader, it is heard within
    /// two heartbeats. If not, the voters have waited long enough already.
    pub(super) fn begin(&self, raft: &mut Raft<Log>) {
        raft.election_elapsed = raft.election_timeout().saturating_sub(2 * HEARTBEAT_TICKS);
    }

    /// A broken connection to the leader usually means that it has died, so there is no need to
    /// sit out the timeout. If it has not, its next heartbeat undoes this.
    pub(super) fn lost(&self, raft: &mut Raft<Log>, peer: ServerId) {
        if raft.state == StateRole::Follower
            && raft.leader_id != raft::INVALID_ID
            && server_of(raft.leader_id) == peer
        {
            raft.election_elapsed = raft.election_elapsed.max(raft.election_timeout());
        }
    }

    /// Every request waits for the leader, so one that is strained or leaving hands over to the
    /// quickest voter.
    pub(super) fn hand_over_if_unfit(&mut self, node: &mut RawNode<Log>) {
        let (raft, peers) = (&node.raft, &self.context.peers);
        let is_strained = peers.report_of(self.context.identity.me).0.status.strained;
        let is_leaving = peers.is_leaving();
        let is_due = is_leaving || is_strained && self.hand_over_rest == 0;
        if raft.state != StateRole::Leader || raft.lead_transferee.is_some() || !is_due {
            return;
        }
        // Lag does not show a Raft log that is stuck or far behind.
        let is_ready = |&(&id, peer): &(&u64, &Progress)| {
            peer.state == ProgressState::Replicate
                && peer.matched >= raft.raft_log.committed
                && raft.prs().conf().voters().contains(id)
                && peers.is_fit(server_of(id))
        };
        let ready = raft.prs().iter().filter(is_ready).map(|(&id, _)| id);
        if let Some(heir) = ready.min_by_key(|&id| (peers.report_of(server_of(id)).0.lag_us, id)) {
            let why = if is_leaving { "stopping" } else { "strained" };
            tracing::info!(heir = %server_of(heir), "this server is {why}, and hands over the lead");
            self.hand_over_rest = raft.election_timeout() * HAND_OVER_TIMEOUTS;
            node.transfer_leader(heir);
        }
    }

    pub(super) fn sending(&mut self, raft: &Raft<Log>, message: &Message) {
        if message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject {
            // Never so long that a candidate which cannot hear us could keep us waiting for ever.
            self.courtesy = COURTESY_TICKS.min(raft.election_timeout() / 2);
        }
    }

    /// How many servers go before this one. The order changes with the term.
    fn turn(&self, raft: &Raft<Log>) -> usize {
        let identity = self.context.identity;
        let rank =
            |server: ServerId| (u64::from(server.0) + raft.term) % identity.shape.servers() as u64;
        let is_leader =
            |peer| raft.leader_id != raft::INVALID_ID && server_of(raft.leader_id) == peer;
        let ahead =
            identity.peers().filter(|&peer| rank(peer) < rank(identity.me) && !is_leader(peer));
        // Servers that disagree about who is alive could otherwise collide time after time.
        let jitter = usize::from(!self.context.env.random().is_multiple_of(2));
        ahead.filter(|&peer| self.context.peers.is_serving(peer)).count() + jitter
    }
}
