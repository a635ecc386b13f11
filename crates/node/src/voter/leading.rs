//! What only the leader does: batch proposals, confirm reads, and seat new incarnations.
//!
//! A round of Raft costs a message to and from every voter, however little it carries. So a round
//! starts at once only when few are under way; otherwise whatever arrives shares the next one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{
    ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, Message, MessageType,
};
use raft::{ProgressState, Raft, RawNode, ReadState, SnapshotStatus, StateRole};
use shardwright_core::head::Head;
use shardwright_core::ids::ServerId;
use shardwright_core::membership::{RaftId, Step, server_of};
use shardwright_core::record::Record;
use shardwright_host::Moment;

use super::log::{Log, cost};
use super::rest::Rest;
use super::{Voter, wire};
use crate::message::{Commit, Notice, Reply, Room};
use crate::peers::Responder;

/// Rounds of proposals that may be uncommitted before the next waits for one of them, or a tick.
const ROUNDS_IN_FLIGHT: usize = 2;
/// The units of a [`Rest`]: with 25 voters, at most 7.5 ms between proposals and 3 between reads.
const PROPOSAL_REST: Duration = Duration::from_micros(60);
const READ_REST: Duration = Duration::from_micros(24);
/// Read requests beyond this many are refused. Each server has one outstanding, plus its retries.
const MAX_READS: usize = 4096;
/// A proposal is dropped while this much is uncommitted, or waiting to enter the log. Its proposer
/// sends it again, as if the network had lost it.
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct Leading {
    /// The term that all this belongs to.
    term: u64,
    /// The last term in which this server has proposed a [`Record::Lead`].
    led_in: u64,
    /// The records that are not in the log yet, and the server that waits for each.
    proposals: VecDeque<(Bytes, Option<ServerId>)>,
    proposal_bytes: u64,
    /// The last index of each uncommitted round, and the servers that wait for it.
    rounds: VecDeque<(u64, BTreeSet<ServerId>)>,
    proposal_rest: Rest,
    /// The commit index that everyone has been told.
    announced: u64,
    /// Whether a round has begun since the last tick.
    is_busy: bool,
    /// The followers that have been sent entries since the last housekeeping.
    fed: BTreeSet<RaftId>,
    /// The followers that have been probed since the last tick.
    probed: BTreeSet<RaftId>,
    ticked: bool,
    reads: Vec<Responder>,
    /// The reads that a round of heartbeats is under way for.
    confirming: Vec<Responder>,
    /// Names that round. It is never reused, so a late answer confirms nothing newer.
    read_round: u64,
    read_rest: Rest,
    /// The commit index at the last housekeeping. A learner that has reached it is keeping up.
    recent_commit: u64,
}

impl Leading {
    pub(super) fn propose(&mut self, raft: &Raft<Log>, record: Bytes, waiter: Option<ServerId>) {
        let uncommitted_bytes = raft.store().bytes_after(raft.raft_log.committed);
        if uncommitted_bytes + self.proposal_bytes >= MAX_UNCOMMITTED_BYTES {
            tracing::debug!("dropped a proposal, since too much is uncommitted");
            return;
        }
        self.proposal_bytes += cost(&record);
        self.proposals.push_back((record, waiter));
    }

    pub(super) fn drop_proposals(&mut self) {
        self.proposals.clear();
        self.proposal_bytes = 0;
    }

    /// Takes the oldest proposals, until they amount to `bytes`, and the servers that wait for them.
    fn take_proposals(&mut self, bytes: u64) -> (Vec<Entry>, BTreeSet<ServerId>) {
        let (mut entries, mut waiters) = (Vec::new(), BTreeSet::new());
        let left_bytes = self.proposal_bytes.saturating_sub(bytes);
        while self.proposal_bytes > left_bytes
            && let Some((data, waiter)) = self.proposals.pop_front()
        {
            self.proposal_bytes -= cost(&data);
            entries.push(Entry { data, ..Entry::default() });
            waiters.extend(waiter);
        }
        (entries, waiters)
    }

    pub(super) fn read(&mut self, responder: Responder) {
        if self.reads.len() < MAX_READS {
            self.reads.push(responder);
        } else {
            responder.reply(Reply::Refused);
        }
    }

    pub(super) fn tick(&mut self) {
        self.ticked = true;
        self.probed.clear();
    }

    /// When [`Leading::flush`] is due, if a round waits for a rest to end.
    pub(super) fn due(&self) -> Option<Moment> {
        let proposals = self.proposal_rest.end().filter(|_| !self.proposals.is_empty());
        let reads = self.read_rest.end().filter(|_| !self.reads.is_empty());
        proposals.into_iter().chain(reads).min()
    }

    /// Starts the rounds that are due. The log may grow by about `allowance_bytes`.
    pub(super) fn flush(&mut self, node: &mut RawNode<Log>, voter: &Voter, allowance_bytes: u64) {
        let context = &voter.context;
        if node.raft.state == StateRole::Leader && self.led_in < node.raft.term {
            self.led_in = node.raft.term;
            let first = Record::Lead(context.host.random()).encode();
            node.propose(Vec::new(), first).expect("a new leader takes proposals");
        }
        let raft = &node.raft;
        if raft.state != StateRole::Leader || raft.term != self.term {
            self.term = raft.term;
            self.rounds.clear();
            self.reads.append(&mut self.confirming);
        }
        if raft.state != StateRole::Leader {
            self.drop_proposals();
            self.reads.drain(..).for_each(|responder| responder.reply(Reply::Refused));
            return;
        }
        let commit = Commit { index: raft.raft_log.committed, term: raft.term };
        let mut owed = BTreeSet::new();
        while let Some((_, mut waiters)) =
            self.rounds.pop_front_if(|(last, _)| *last <= commit.index)
        {
            owed.append(&mut waiters);
        }
        let ticked = std::mem::take(&mut self.ticked);
        if ticked && !std::mem::take(&mut self.is_busy) && self.announced < commit.index {
            owed.extend(context.seat.peers());
            self.announced = commit.index;
        }
        let (now, voters) = (context.host.now(), raft.prs().iter().len());
        if self.proposal_rest.is_over(now, self.proposals.len(), voters)
            && (ticked || self.rounds.len() < ROUNDS_IN_FLIGHT)
            && !self.proposals.is_empty()
            && allowance_bytes > 0
            && raft.lead_transferee.is_none()
        {
            self.proposal_rest.begin(now, PROPOSAL_REST, self.proposals.len(), voters);
            // The new entries carry the commit index to everyone.
            let (mut entries, waiters) = self.take_proposals(allowance_bytes);
            if voter.room() >= Room::Reserve {
                entries.iter_mut().for_each(refuse_new_rows);
            }
            let (msg_type, from) = (MessageType::MsgPropose, raft.id);
            let _ = node.step(Message {
                msg_type,
                from,
                entries: entries.into(),
                ..Message::default()
            });
            self.rounds.push_back((node.raft.raft_log.last_index(), waiters));
            (self.announced, self.is_busy) = (commit.index, true);
        } else {
            for server in owed.into_iter().filter(|&server| server != context.seat.me) {
                context.peers.notify(server, Notice::Committed(commit));
            }
        }
        if self.read_rest.is_over(now, self.reads.len(), voters)
            && self.confirming.is_empty()
            && !self.reads.is_empty()
            && node.raft.commit_to_current_term()
        {
            self.read_rest.begin(now, READ_REST, self.reads.len(), voters);
            self.confirming = std::mem::take(&mut self.reads);
            self.read_round += 1;
            node.read_index(self.read_round.to_le_bytes().into());
        }
    }

    /// Answers the reads for which a majority has confirmed that this server still leads.
    pub(super) fn confirmed(&mut self, states: Vec<ReadState>) {
        let round = self.read_round.to_le_bytes();
        if let Some(state) = states.iter().find(|state| state.request_ctx == round) {
            let commit = Commit { index: state.index, term: self.term };
            self.confirming.drain(..).for_each(|read| read.reply(Reply::ReadIndex(commit)));
        }
    }

    /// Raft follows every heartbeat that finds entries in flight with an empty append, in case they
    /// were lost. With a heartbeat for each round of reads that is mostly waste, as the next entries
    /// would show a loss too.
    pub(super) fn is_needless(&mut self, raft: &Raft<Log>, message: &Message) -> bool {
        let is_streaming = || {
            raft.prs().get(message.to).is_some_and(|peer| peer.state == ProgressState::Replicate)
        };
        message.msg_type == MessageType::MsgAppend
            && !self.fed.insert(message.to)
            && message.entries.is_empty()
            && is_streaming()
    }

    /// Until Raft knows how far a follower's log goes, it sends it a megabyte of entries for every
    /// answer to a heartbeat. One that wakes from a pause answers thousands at once, which would
    /// keep the leader busy until it was deposed.
    pub(super) fn is_excess(&mut self, raft: &Raft<Log>, message: &Message) -> bool {
        let is_probed =
            || raft.prs().get(message.from).is_some_and(|peer| peer.state == ProgressState::Probe);
        message.msg_type == MessageType::MsgHeartbeatResponse
            && raft.state == StateRole::Leader
            && message.term == raft.term
            && is_probed()
            && !self.probed.insert(message.from)
    }

    pub(super) fn keep_house(&mut self, node: &mut RawNode<Log>, head: &Head) {
        self.fed.clear();
        let recent_commit =
            std::mem::replace(&mut self.recent_commit, node.raft.raft_log.committed);
        if node.raft.state != StateRole::Leader {
            return;
        }
        // An offer of a snapshot may be lost, and repeating it costs nothing.
        let offered =
            node.raft.prs().iter().filter(|(_, peer)| peer.state == ProgressState::Snapshot);
        for id in offered.map(|(&id, _)| id).collect::<Vec<_>>() {
            node.report_snapshot(id, SnapshotStatus::Failure);
        }
        let (newest, progress) = (head.newest_voters(), node.raft.prs());
        if node.raft.has_pending_conf() {
            return;
        }
        // A leader whose own seat has passed on seats the others, but never removes itself.
        let caught_up = |id| {
            server_of(id) != server_of(node.raft.id)
                && progress.get(id).is_some_and(|peer| peer.matched >= recent_commit.max(1))
        };
        let membership = wire::membership(progress.conf().to_conf_state());
        if let Some(step) = membership.next_step(&newest, caught_up) {
            tracing::info!(?step, "changing Raft's membership");
            let _ = node.propose_conf_change(Vec::new(), conf_change(step));
        }
    }
}

/// Gateways refuse such writes sooner, but they hear of the shortage late, and have others under way.
fn refuse_new_rows(entry: &mut Entry) {
    if let Some(mut record) = Record::decode(&entry.data) {
        record.refuse_new_rows();
        entry.data = record.encode().into();
    }
}

fn conf_change(step: Step) -> ConfChangeV2 {
    let mut change = ConfChangeV2::default();
    let mut add = |kind: ConfChangeType, id: RaftId| {
        let single = change.changes.push_default();
        (single.change_type, single.node_id) = (kind, id);
    };
    match step {
        Step::AddLearner(id) => add(ConfChangeType::AddLearnerNode, id),
        Step::RemoveLearner(id) => add(ConfChangeType::RemoveNode, id),
        Step::Swap(pairs) => {
            for (old, new) in pairs {
                add(ConfChangeType::RemoveNode, old);
                add(ConfChangeType::AddNode, new);
            }
            change.transition = ConfChangeTransition::Explicit;
        }
        Step::Finish => {}
    }
    change
}
