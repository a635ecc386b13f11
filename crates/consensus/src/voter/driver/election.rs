//! When to stand for election.
//!
//! With 12 of 25 down, a candidate needs every remaining vote, so two candidates at once waste a
//! term. So instead of drawing timeouts at random, the servers that seem alive take turns, and a
//! server that has just granted a pre-vote holds back for a while. Pre-vote keeps a mistake here
//! from disturbing a leader.

use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::server_of;
use shardwright_core::policy::health::Work;
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::attendance::Silence;
use shardwright_core::recovery::timers::{ELECTION_TIMEOUT, LAG, SILENCE_LIMIT, TURN};
use shardwright_core::voting::lateness::Tenure;
use shardwright_core::voting::raft::{RaftView, Replica, Replication};
use shardwright_core::voting::renewal::ROUND_TRIPS;
use shardwright_runtime::context::Context;

use crate::voter::library::{HEARTBEAT_TICKS, RaftNode};

/// Raft's unit of time. At most half a tick is made up for, so a pause does not look like a timeout.
pub(super) const TICK: Duration = Duration::from_millis(20);

/// The time between one server's turn and the next one's.
const TURN_TICKS: usize = (TURN.as_millis() / TICK.as_millis()) as usize;
/// After granting a pre-vote, a voter does not stand for this long. It is what the candidate needs:
/// two round trips and two syncs.
const HOLD_BACK_TICKS: usize = 15;
/// For this long after its connection has broken, a dead leader's last messages may still arrive.
const LAST_WORDS_TICKS: usize = 10;
/// The candidate syncs its vote and then a voter does, each perhaps behind another write.
const SYNCS_PER_VOTE: usize = 4;
/// The longest that a voter allows for those. A disk that needs more is faulty.
const LONGEST_VOTE_TICKS: usize = (SILENCE_LIMIT.as_millis() / TICK.as_millis()) as usize;
/// A leader that has resigned leaves the next election to the others for this many timeouts. Its
/// log is the longest, so it would otherwise be likely to win.
const RESIGNED_TIMEOUTS: usize = 3;
/// A failed transfer of leadership blocks writes for an election timeout. So a slow leader waits
/// this many timeouts between attempts.
const HAND_OVER_TIMEOUTS: usize = 8;

/// Whether Raft can stand without panicking. It reads its unapplied entries to stand, and has none
/// while a snapshot is on its way to disk. It also needs its whole log on disk to take office,
/// which a lone voter does as soon as it stands.
pub(super) fn is_able(raft: &RaftNode) -> bool {
    raft.applied() >= raft.log().tail_base().index && raft.persisted() == raft.last_index()
}

pub(super) struct Election {
    context: Arc<Context>,
    /// Ticks that must still pass before this server stands.
    hold_back: usize,
    /// Ticks that must still pass before this server hands over again.
    hand_over_delay: usize,
    /// The leader whose connection has just broken, and for how many more ticks that counts.
    broken: Option<(ServerId, usize)>,
    /// How long this voter's syncs have been taking.
    sync_ticks: usize,
    /// While there is one, this server does not stand either, if its disk is slow.
    allowance: Option<Allowance>,
    /// The last term in which one began, and whether it was for a pre-vote.
    allowed_for: (u64, bool),
}

/// The time that an election has had for its syncs.
#[derive(Default)]
struct Allowance {
    ticks: usize,
    /// This voter's longest write in that time. The disks may only just have become slow.
    longest_write_ticks: usize,
}

/// How long a vote takes, if every sync takes this long. It is 0 on quick disks.
fn slow_vote_ticks(sync_ticks: usize) -> usize {
    let is_slow = 2 * sync_ticks > HOLD_BACK_TICKS;
    if is_slow { LONGEST_VOTE_TICKS.min(SYNCS_PER_VOTE * sync_ticks) } else { 0 }
}

impl Election {
    pub(super) fn new(context: Arc<Context>) -> Election {
        Election {
            context,
            hold_back: 0,
            hand_over_delay: 0,
            broken: None,
            sync_ticks: 0,
            allowance: None,
            allowed_for: (0, false),
        }
    }

    /// Notes how long this voter's syncs take at present.
    pub(super) fn expect_syncs_of(&mut self, ticks: usize) {
        self.sync_ticks = ticks;
    }

    /// Whether a message should overtake this voter's slow writes. Pre-votes that waited for those
    /// would leave out of turn, and split the vote. Asking for one, or granting it, promises nothing.
    pub(super) fn is_urgent(&self, message: &Message) -> bool {
        use MessageType::{MsgRequestPreVote, MsgRequestPreVoteResponse};
        let is_pre_vote = matches!(message.msg_type, MsgRequestPreVote | MsgRequestPreVoteResponse);
        slow_vote_ticks(self.sync_ticks) > 0 && is_pre_vote && !message.reject
    }

    /// Leaves an election time for its syncs. If every disk is slow, each candidate would otherwise be
    /// overtaken by the next. That is done once for a term and once for its pre-votes, so a candidate
    /// that cannot win holds nobody back for ever.
    fn allow_for_syncs(&mut self, term: u64, is_pre_vote: bool) {
        if (term, is_pre_vote) > self.allowed_for {
            self.allowed_for = (term, is_pre_vote);
            self.allowance = Some(Allowance::default());
        }
    }

    /// Lets a tick pass, and returns whether an election may still be waiting for syncs.
    fn tick_allowance(&mut self, raft: &RaftNode, write_ticks: usize) -> bool {
        self.allowance.take_if(|_| raft.leader().is_some() && !raft.is_election_overdue());
        let Some(Allowance { ticks, longest_write_ticks }) = &mut self.allowance else {
            return false;
        };
        *ticks += 1;
        *longest_write_ticks = write_ticks.max(*longest_write_ticks);
        *ticks < slow_vote_ticks(self.sync_ticks.max(*longest_write_ticks))
    }

    /// Ticks Raft, with our timeout in place of the one that it drew from ambient randomness. The
    /// log's present write has taken `write_ticks` so far.
    pub(super) fn tick(&mut self, raft: &mut RaftNode, may_stand: bool, write_ticks: usize) {
        self.hold_back = self.hold_back.saturating_sub(1);
        self.hand_over_delay = self.hand_over_delay.saturating_sub(1);
        self.allow_for_syncs(raft.term(), false);
        if let Some(leader) = self.tick_broken().or_else(|| self.frozen_leader_of_three(raft)) {
            self.end_timeout(raft, leader);
        }
        let awaits_syncs = self.tick_allowance(raft, write_ticks);
        // The voters' allowances end together, and all would then stand at once.
        if awaits_syncs {
            self.keep_turn(raft);
        }
        let holds_back = self.hold_back > 0 || awaits_syncs;
        let due = !raft.is_leader() && raft.election_elapsed() + 1 >= raft.election_timeout();

        let wait = if due && may_stand && is_able(raft) && !holds_back {
            // Servers that disagree about who is alive could otherwise collide time after time. It is
            // less than a turn, or those that agree would.
            let jitter = usize::from(!self.context.env.random().is_multiple_of(2));
            self.turn(raft) * TURN_TICKS + jitter
        } else {
            usize::MAX / 2
        };
        raft.tick(wait);
    }

    /// Call this when the server may first take part in Raft. It then stands after two heartbeat
    /// intervals. A leader would be heard within that time, and without one the voters have waited
    /// long enough.
    pub(super) fn begin(&self, raft: &mut RaftNode) {
        raft.set_election_elapsed(raft.election_timeout().saturating_sub(2 * HEARTBEAT_TICKS));
    }

    /// A broken connection to the leader usually means that it has died, so this ends the election
    /// timeout early. If the leader is alive, its next heartbeat restarts the timeout.
    pub(super) fn lost(&mut self, raft: &mut RaftNode, peer: ServerId) {
        if raft.leader() == Some(peer) {
            self.broken = Some((peer, LAST_WORDS_TICKS));
        }
        self.end_timeout(raft, peer);
    }

    /// Lets a tick pass, and returns that leader if its port refuses connections too. Its last messages
    /// may have restarted the timeout, and this voter would then refuse every pre-vote until that ends.
    fn tick_broken(&mut self) -> Option<ServerId> {
        let (peer, ticks) = self.broken?;
        self.broken = ticks.checked_sub(1).map(|left| (peer, left));
        (self.context.peers.silence_of(peer, 0) == Silence::Absent).then_some(peer)
    }

    fn end_timeout(&self, raft: &mut RaftNode, peer: ServerId) {
        if raft.is_follower() && raft.leader() == Some(peer) {
            raft.set_election_elapsed(raft.election_elapsed().max(raft.election_timeout()));
        }
    }

    /// On a set of three, an election must give notice too, so it begins early if not even a ping has
    /// come. By default the leader then has as long after a missed heartbeat as it gives a follower.
    fn frozen_leader_of_three(&self, raft: &RaftNode) -> Option<ServerId> {
        let Context { identity, peers, .. } = &*self.context;
        let leader = raft.leader().filter(|_| identity.shape.faults() == 1)?;
        let time = |ticks: usize| TICK * ticks as u32;
        let added = time(raft.election_timeout()).saturating_sub(ELECTION_TIMEOUT);
        let silence = peers.unheard_for(leader)?.min(time(raft.election_elapsed()));
        let late = silence.checked_sub(time(HEARTBEAT_TICKS) + LAG + added)?;
        (late >= peers.round_trip_to_majority() * ROUND_TRIPS).then_some(leader)
    }

    /// Call this while another's election is awaited. If that fails, the servers then still take turns.
    pub(super) fn keep_turn(&self, raft: &mut RaftNode) {
        raft.set_election_elapsed(raft.election_elapsed().min(raft.election_timeout()));
    }

    /// Call this when a candidate has taken over a fuller log, and so needs new votes.
    pub(super) fn stand_again(&self, raft: &mut RaftNode) {
        raft.set_election_elapsed(raft.election_timeout());
    }

    /// Whether this voter leaves the next election to others.
    pub(super) fn holds_back(&self) -> bool {
        self.hold_back > 0
    }

    /// Gives up the lead, and lets the others stand first.
    pub(super) fn resign(&mut self, raft: &mut RaftNode) {
        raft.step_down();
        self.hold_back = raft.election_timeout() * RESIGNED_TIMEOUTS;
    }

    /// Every request waits for the leader, so a leader that is slow or stopping transfers
    /// leadership to the quickest voter. So does one whose index hangs, or whose state lags. It may
    /// still commit, but expiry, trimming and fencing are the leader's work too.
    ///
    /// One that `has_parts` to send is slow because of those, and its successor would begin them again.
    pub(super) fn hand_over_if_slow_or_leaving(
        &mut self,
        raft: &mut RaftNode,
        tenure: Option<&Tenure>,
        has_parts: bool,
    ) {
        let peers = &self.context.peers;
        let Context { env, identity, disk_watch, .. } = &*self.context;
        let report = peers.report_of(identity.me).0;
        let is_slow = peers.has_declared_itself_slow() && !self.context.settings.slow_leader_stays
            || tenure.is_some_and(Tenure::is_too_late);
        // An election needs a majority's disks. If those hang too, it would only stop the reads.
        let is_stuck = (disk_watch.index_hangs(env) || report.is_lagging)
            && identity.peers().filter(|&peer| peers.can_do(peer, Work::UpToDate)).count()
                >= identity.shape.threshold();
        let is_leaving = peers.is_leaving();
        let is_due = is_leaving || (is_slow && !has_parts || is_stuck) && self.hand_over_delay == 0;
        if !raft.is_leader() || raft.is_transferring_leadership() || !is_due {
            return;
        }
        // A voter's latency does not show whether its Raft log is stuck or far behind, so that is
        // checked separately.
        let is_ready = |peer: &Replica| {
            peer.replication == Replication::Streaming
                && peer.matched >= raft.committed()
                && raft.has_vote(peer.id)
                && peers.can_do(server_of(peer.id), Work::Optional)
                && (is_leaving || peers.can_do(server_of(peer.id), Work::UpToDate))
        };
        let ready = raft.replicas().filter(is_ready).map(|peer| peer.id);
        let lateness_of = |id| tenure.and_then(|it| it.lateness_of(id)).unwrap_or(Duration::MAX);
        let delays_of = |id| (lateness_of(id), peers.report_of(id).0.lag_us);
        if let Some(successor) = ready.min_by_key(|&id| (delays_of(server_of(id)), id)) {
            let why = match (is_leaving, is_stuck) {
                (true, _) => "stopping",
                (_, true) => "held up",
                _ => "slow",
            };
            tracing::info!(successor = %server_of(successor), "this server is {why}, and hands over the lead");
            self.hand_over_delay = raft.election_timeout() * HAND_OVER_TIMEOUTS;
            raft.transfer_leadership(successor);
        }
    }

    /// Call this with each outgoing message, so that this voter holds back after granting a
    /// pre-vote.
    pub(super) fn sending(&mut self, raft: &RaftNode, message: &Message) {
        if message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject {
            // It is less than a timeout, or a candidate that cannot hear this voter could hold it
            // back for ever.
            self.hold_back = self.hold_back.max(HOLD_BACK_TICKS.min(raft.election_timeout() / 2));
            self.allow_for_syncs(raft.term(), true);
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
        let peers = &self.context.peers;
        let may_stand = |&peer: &ServerId| {
            peers.can_do(peer, Work::Necessary) || peers.stage_of(peer) == Some(Stage::Electing)
        };
        ahead.filter(may_stand).count()
    }
}
