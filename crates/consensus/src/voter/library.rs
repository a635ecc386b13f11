//! The Raft library's state machine, behind the operations that a voter needs.
//!
//! The library exposes nearly all of its fields. A voter must read and change some of them, because
//! the library assumes that disks never lose writes, and draws its timeouts from ambient
//! randomness. All such access is in this file, so it is the one to review when the library is
//! upgraded. Other files use only the library's messages, its `Ready` and its `Storage` trait.

use std::collections::BTreeMap;

use protobuf::Message as _;
use raft::eraftpb::{
    ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, EntryType, HardState, Message,
    MessageType,
};
use raft::{
    Config, GetEntriesContext, INVALID_ID, Progress, ProgressState, RawNode, Ready, SnapshotStatus,
    StateRole,
};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::{Membership, RaftId, Step, server_of};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::restart::RaftState;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::raft::{RaftView, Replica, Replication};

use super::log::Log;
use super::wire;

/// The most bytes of entries that one append carries.
pub(super) const APPEND_BYTES: u64 = 1 << 20;
/// The most appends that a follower may leave unacknowledged.
const APPENDS_IN_FLIGHT: usize = 64;
/// The ticks between two heartbeats.
pub(super) const HEARTBEAT_TICKS: usize = 5;

/// One voter's instance of Raft. It does no I/O.
pub(super) struct RaftNode {
    node: RawNode<Log>,
    /// The quorum with which it has last won an election.
    quorum: Quorum,
    /// What its followers have said since then that they have in memory.
    received: BTreeMap<RaftId, u64>,
    /// As a leader, the last entry for which it counts its own disk.
    claim: u64,
}

// The library's supported interface.
impl RaftNode {
    pub(super) fn new(id: RaftId, log: Log, applied: u64, election_ticks: usize) -> RaftNode {
        let config = Config {
            id,
            applied,
            max_size_per_msg: APPEND_BYTES,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            skip_bcast_commit: true,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: election_ticks,
            max_election_tick: usize::MAX,
            pre_vote: true,
            check_quorum: true,
            ..Config::default()
        };
        let quiet = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &quiet).expect("Raft's configuration is valid");
        RaftNode { node, quorum: Quorum::Wide, received: BTreeMap::new(), claim: u64::MAX }
    }

    /// Gives Raft a message. One that it refuses is dropped, as the network might have dropped it.
    pub(super) fn step(&mut self, message: Message) {
        let refuser = message.reject.then_some(message.from);
        let _ = self.within_quorum(|node| node.step(message));
        // A late refusal can send the library back to entries that have since been acknowledged.
        // This is its authors' change 557, which no release has.
        if let Some(follower) = refuser.and_then(|id| self.replica(id)).filter(|_| self.is_leader())
        {
            self.skip_through(follower.id, follower.matched);
        }
    }

    /// Gives a candidate the votes that elect it, to lead with this quorum.
    pub(super) fn take_office(&mut self, voters: impl Iterator<Item = RaftId>, quorum: Quorum) {
        self.quorum = quorum;
        self.received.clear();
        let msg_type = MessageType::MsgRequestVoteResponse;
        let vote = Message { msg_type, to: self.id(), term: self.term(), ..Message::default() };
        voters.for_each(|from| self.step(Message { from, ..vote.clone() }));
    }

    /// Appends these entries to the log in one step, if this server leads.
    pub(super) fn propose(&mut self, entries: Vec<Entry>) {
        let msg_type = MessageType::MsgPropose;
        let from = self.id();
        self.step(Message { msg_type, from, entries: entries.into(), ..Message::default() });
    }

    /// Appends the first record of this server's term as leader.
    pub(super) fn propose_first(&mut self, record: Vec<u8>) {
        self.node.propose(Vec::new(), record).expect("a new leader takes proposals");
    }

    /// Applies a committed change of membership, and returns the membership after it.
    pub(super) fn apply_membership(&mut self, change: &[u8]) -> raft::Result<Membership> {
        let change = ConfChangeV2::parse_from_bytes(change)?;
        let state = self.within_quorum(|node| node.apply_conf_change(&change))?;
        // The library would let a leader stay in office after its own removal, and then panic.
        if !self.is_voter() && !self.is_follower() {
            self.step_down();
        }
        Ok(wire::membership(state))
    }

    pub(super) fn transfer_leadership(&mut self, successor: RaftId) {
        self.node.transfer_leader(successor);
    }

    pub(super) fn report_unreachable(&mut self, replica: RaftId) {
        self.node.report_unreachable(replica);
    }

    /// Makes the leader repeat its offer of a snapshot, if the replica still needs one.
    pub(super) fn retry_snapshot(&mut self, replica: RaftId) {
        self.node.report_snapshot(replica, SnapshotStatus::Failure);
    }

    pub(super) fn has_ready(&self) -> bool {
        self.node.has_ready()
    }

    /// What Raft wants sent, written and applied. Pass it to [`RaftNode::note_queued`] afterwards.
    pub(super) fn ready(&mut self) -> Ready {
        self.node.ready()
    }

    /// The entries of this `Ready` are in the log in memory, and on their way to the disk.
    pub(super) fn note_queued(&mut self, ready: Ready) {
        self.node.advance_append_async(ready);
    }

    /// The `Ready` with this number is durable, and so are all before it.
    pub(super) fn note_persisted(&mut self, ready: u64) {
        self.within_quorum(|node| node.on_persist_ready(ready));
    }

    /// The entries up to this one have been handed to the applier.
    pub(super) fn note_applied(&mut self, index: u64) {
        self.node.advance_apply_to(index);
    }

    pub(super) fn log(&self) -> &Log {
        self.node.store()
    }

    pub(super) fn log_mut(&mut self) -> &mut Log {
        self.node.mut_store()
    }
}

// Reading the library's internals.
impl RaftNode {
    pub(super) fn hard_state(&self) -> HardState {
        self.node.raft.hard_state()
    }

    /// Whether it is asking for real votes, and not for pre-votes.
    pub(super) fn is_candidate(&self) -> bool {
        self.node.raft.state == StateRole::Candidate
    }

    pub(super) fn is_follower(&self) -> bool {
        self.node.raft.state == StateRole::Follower
    }

    /// Whether it may stand for election. A learner may not.
    pub(super) fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    /// The leader of this term, if it is known, however long it has been silent.
    pub(super) fn leader(&self) -> Option<ServerId> {
        server(self.node.raft.leader_id)
    }

    pub(super) fn is_transferring_leadership(&self) -> bool {
        self.node.raft.lead_transferee.is_some()
    }

    /// Whether Raft has accepted a snapshot that no `Ready` has carried yet.
    pub(super) fn has_pending_snapshot(&self) -> bool {
        self.node.raft.snap().is_some()
    }

    /// Whether the log may have a change of membership that has not been applied.
    pub(super) fn has_pending_membership(&self) -> bool {
        self.node.raft.has_pending_conf()
    }

    /// The election timeout, in ticks.
    pub(super) fn election_timeout(&self) -> usize {
        self.node.raft.election_timeout()
    }

    /// The ticks since the election timer was last reset, as it is by every message from the
    /// leader.
    pub(super) fn election_elapsed(&self) -> usize {
        self.node.raft.election_elapsed
    }

    pub(super) fn is_election_overdue(&self) -> bool {
        self.election_elapsed() >= self.election_timeout()
    }

    /// The last entry that is on this server's disk.
    pub(super) fn persisted(&self) -> u64 {
        self.node.raft.raft_log.persisted
    }

    pub(super) fn log_end(&self) -> LogEnd {
        LogEnd { term: self.node.raft.raft_log.last_term(), index: self.last_index() }
    }

    pub(super) fn last_committed(&self) -> LogEnd {
        let (index, term) = self.node.raft.raft_log.commit_info();
        LogEnd { term, index }
    }

    /// The term of an entry, or 0 if the log lacks it.
    pub(super) fn term_at(&self, index: u64) -> u64 {
        self.node.raft.raft_log.term(index).unwrap_or(0)
    }

    /// The entries after `after`, up to and including `last`. They must be in memory.
    pub(super) fn entries(&self, after: u64, last: u64) -> Vec<Entry> {
        let context = GetEntriesContext::empty(false);
        let entries = self.node.raft.raft_log.slice(after + 1, last + 1, None, context);
        entries.expect("entries stay in memory until they are applied")
    }

    /// An entry, unless the log lacks it or it has left memory.
    pub(super) fn entry_in_memory(&self, index: u64) -> Option<Entry> {
        let first = self.node.raft.raft_log.first_index().max(self.last_evicted() + 1);
        (first..=self.last_index())
            .contains(&index)
            .then(|| self.entries(index - 1, index).pop())?
    }

    /// Whether a replica votes, in either half of a joint configuration.
    pub(super) fn has_vote(&self, replica: RaftId) -> bool {
        self.node.raft.prs().conf().voters().contains(replica)
    }
}

// What the rules in `core` read of the library's internals.
impl RaftView for RaftNode {
    fn id(&self) -> RaftId {
        self.node.raft.id
    }

    fn term(&self) -> u64 {
        self.node.raft.term
    }

    fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    fn committed(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    fn applied(&self) -> u64 {
        self.node.raft.raft_log.applied
    }

    fn has_committed_in_term(&self) -> bool {
        self.node.raft.commit_to_current_term()
    }

    fn contains(&self, entry: LogEnd) -> bool {
        self.node.raft.raft_log.match_term(entry.index, entry.term)
    }

    fn membership(&self) -> Membership {
        wire::membership(self.node.raft.prs().conf().to_conf_state())
    }

    fn quorum(&self) -> Quorum {
        self.quorum
    }

    fn replica(&self, id: RaftId) -> Option<Replica> {
        self.node.raft.prs().get(id).map(|progress| replica(id, progress, self.received_by(id)))
    }

    /// The library hashes the ids without a seed, so a simulation replays their order.
    fn replicas(&self) -> impl Iterator<Item = Replica> {
        self.node
            .raft
            .prs()
            .iter()
            .map(|(&id, progress)| replica(id, progress, self.received_by(id)))
    }

    fn recovery_state(&self) -> RaftState {
        let is_heard = self.is_leader() || !self.is_election_overdue();
        RaftState {
            id: self.id(),
            term: self.term(),
            vote: server(self.node.raft.vote),
            end: self.log_end(),
            committed: self.last_committed(),
            leader: self.leader().filter(|_| is_heard),
        }
    }

    fn last_evicted(&self) -> u64 {
        self.log().tail_base().index
    }

    fn log_bytes(&self) -> u64 {
        self.log().bytes()
    }

    fn log_bytes_after(&self, index: u64) -> u64 {
        self.log().bytes_after(index)
    }
}

// Changing the library's internals.
impl RaftNode {
    /// Does something by which a leader may commit. The library commits whatever a majority has on
    /// disk, so this takes back what the quorum lacks, before anybody has heard of it.
    fn within_quorum<T>(&mut self, act: impl FnOnce(&mut RawNode<Log>) -> T) -> T {
        let committed = self.committed();
        let sent = self.node.raft.msgs.len();
        let outcome = act(&mut self.node);
        if self.is_leader() && self.committed() > committed {
            let end_of = |id| self.replica(id).map_or(0, |replica| replica.received);
            let durable_on = |id| {
                let matched = self.replica(id).map_or(0, |replica| replica.matched);
                if id == self.id() { matched.min(self.claim) } else { matched }
            };
            let voters = self.membership();
            let reach = self.quorum.reach(&voters, end_of).min(voters.majority_reach(durable_on));
            let is_news = reach > committed && self.term_at(reach) == self.term();
            let allowed = if is_news { reach } else { committed };
            self.node.raft.raft_log.committed = allowed;
            for message in &mut self.node.raft.msgs[sent..] {
                message.commit = message.commit.min(allowed);
            }
        }
        outcome
    }

    /// Tells a leader that a follower has its log up to this entry, if only in memory.
    pub(super) fn note_received(&mut self, follower: RaftId, index: u64) {
        if self.replica(follower).is_some_and(|replica| replica.received < index) {
            self.received.insert(follower, index.min(self.last_index()));
            self.within_quorum(|node| node.raft.maybe_commit());
        }
    }

    /// Makes a leader count its own disk only up to this entry.
    pub(super) fn set_claim(&mut self, index: u64) {
        if std::mem::replace(&mut self.claim, index) < index {
            self.within_quorum(|node| node.raft.maybe_commit());
        }
    }

    /// The last entry that a leader knows a majority to have on disk.
    pub(super) fn durable(&self) -> u64 {
        self.membership().majority_reach(|id| self.replica(id).map_or(0, |it| it.matched))
    }

    fn received_by(&self, replica: RaftId) -> u64 {
        let own = (replica == self.id()).then(|| self.last_index());
        own.or(self.received.get(&replica).copied()).unwrap_or(0)
    }

    /// Makes a leader stand for the next term at once, as if it had been handed the lead.
    pub(super) fn stand_again(&mut self) {
        self.step_down();
        let msg_type = MessageType::MsgTimeoutNow;
        self.step(Message { msg_type, from: self.id(), term: self.term(), ..Message::default() });
    }

    /// Advances Raft's timers. It stands for election `extra_ticks` after the election timeout, in
    /// place of the delay that the library drew from ambient randomness.
    pub(super) fn tick(&mut self, extra_ticks: usize) {
        self.node.raft.set_randomized_election_timeout(self.election_timeout() + extra_ticks);
        self.node.tick();
    }

    pub(super) fn set_election_elapsed(&mut self, ticks: usize) {
        self.node.raft.election_elapsed = ticks;
    }

    /// Becomes a follower with no leader, in the same term.
    pub(super) fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), INVALID_ID);
    }

    /// Becomes a follower with no leader in this term, having cast `vote` if there is one. The
    /// election timer is not reset, so a stream of such calls cannot keep this server from
    /// standing.
    pub(super) fn enter_term(&mut self, term: u64, vote: Option<RaftId>) {
        let elapsed = self.election_elapsed();
        self.node.raft.become_follower(term, INVALID_ID);
        self.set_election_elapsed(elapsed);
        if let Some(vote) = vote {
            self.node.raft.vote = vote;
        }
    }

    /// Commits the log up to an entry that is known to be committed, if the log has that entry.
    pub(super) fn commit(&mut self, entry: LogEnd) {
        self.node.raft.raft_log.maybe_commit(entry.index, entry.term);
    }

    /// Appends entries after one that the log has, as a leader's append would, but answers nobody.
    pub(super) fn append_after(&mut self, after: LogEnd, entries: &[Entry]) {
        self.node.raft.raft_log.maybe_append(after.index, after.term, after.index, entries);
    }

    /// Sends one follower its next entries.
    pub(super) fn send_append(&mut self, to: RaftId) {
        self.node.raft.send_append(to);
    }

    /// Sends one follower a heartbeat. The library can only send them to all followers at once.
    pub(super) fn send_heartbeat(&mut self, to: RaftId) {
        let matched = self.replica(to).map_or(0, |replica| replica.matched);
        let heartbeat = Message {
            msg_type: MessageType::MsgHeartbeat,
            from: self.id(),
            to,
            term: self.term(),
            commit: matched.min(self.committed()),
            ..Message::default()
        };
        self.node.raft.msgs.push(heartbeat);
    }

    /// The same for each incarnation of a server.
    pub(super) fn send_heartbeats_to(&mut self, server: ServerId) {
        let ids = self.replicas().map(|it| it.id).filter(|&id| server_of(id) == server);
        Vec::from_iter(ids).into_iter().for_each(|id| self.send_heartbeat(id));
    }

    /// Goes back to probing a follower, from the last entry that it has acknowledged.
    pub(super) fn restart_probe(&mut self, follower: RaftId) {
        self.change_progress(follower, Progress::become_probe);
    }

    /// Makes the next append to a follower begin after this entry, unless it would begin later
    /// anyway.
    pub(super) fn skip_through(&mut self, follower: RaftId, index: u64) {
        self.change_progress(follower, |it| it.next_idx = it.next_idx.max(index + 1));
    }

    /// Forgets all that a follower has acknowledged, so that the leader may send it again.
    pub(super) fn forget_acknowledgements(&mut self, follower: RaftId) {
        self.change_progress(follower, |progress| progress.matched = 0);
    }

    fn change_progress(&mut self, replica: RaftId, change: impl FnOnce(&mut Progress)) {
        if let Some(progress) = self.node.raft.mut_prs().get_mut(replica) {
            change(progress);
        }
    }
}

fn replica(id: RaftId, progress: &Progress, received: u64) -> Replica {
    let replication = match progress.state {
        ProgressState::Probe => Replication::Probing,
        ProgressState::Replicate => Replication::Streaming,
        ProgressState::Snapshot => Replication::Snapshot,
    };
    let is_paused = progress.is_paused();
    Replica {
        id,
        matched: progress.matched,
        received: received.max(progress.matched),
        next: progress.next_idx,
        replication,
        is_paused,
    }
}

fn server(id: RaftId) -> Option<ServerId> {
    (id != INVALID_ID).then(|| server_of(id))
}

/// The entry that takes a step in a change of membership.
pub(super) fn membership_entry(step: Step) -> Entry {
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
    let data = change.write_to_bytes().expect("a change of membership serializes").into();
    Entry { entry_type: EntryType::EntryConfChangeV2, data, ..Entry::default() }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use shardwright_store::Recovered;

    use super::*;

    #[test]
    fn a_late_refusal_does_not_send_the_leader_back_before_an_acknowledged_entry() {
        let ids @ [me, follower, _] = [0, 1, 2].map(|server| 1 << 16 | server);
        let membership = Membership { voters: ids.to_vec(), ..Membership::default() };
        let log = Log::new(Recovered::default(), Vec::new(), &membership, Duration::ZERO);
        let mut raft = RaftNode::new(me, log, 0, 10);
        raft.node.raft.become_candidate();
        raft.node.raft.become_leader();
        raft.propose(vec![Entry::default(); 9]);
        let msg_type = MessageType::MsgAppendResponse;
        let answer = Message { msg_type, from: follower, to: me, term: 1, ..Message::default() };
        raft.step(Message { index: 5, ..answer.clone() });
        raft.restart_probe(follower);
        raft.skip_through(follower, 8);

        raft.step(Message { index: 8, reject: true, reject_hint: 2, ..answer });
        let Replica { matched, next, .. } = raft.replica(follower).unwrap();
        assert_eq!((matched, next), (5, 6));
    }
}
