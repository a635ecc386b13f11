//! What only the leader does: batch proposals, answer reads, and change the membership when a
//! server rejoins.
//!
//! A round costs a message to and from every voter, and a sync on each, however little it carries. So they are
//! [spaced](super::spacing), only a few are out at once, and whatever arrives meanwhile shares the next.
//! See `journal/decisions/rounds-in-flight.md`.
//!
//! A round's entries are [staged](super::staging) first, for one round trip that needs no disk, and which the
//! reads share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::{RaftId, Step, server_of};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::model::record::Record;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::room::Room;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::raft::{RaftView, Replication};
use shardwright_core::voting::window::Window;
use shardwright_env::Moment;
use shardwright_runtime::rpc::message::{Commit, Notice, Reply};
use shardwright_runtime::settings::Settings;

use super::confirmation::Confirmation;
use super::spacing::{Spacing, Waits};
use super::staging::{Staged, Staging};
use crate::voter::event::Proposal;
use crate::voter::library::{RaftNode, membership_entry};
use crate::voter::log::cost;
use crate::voter::shared::Shared;
use crate::voter::watches::COMMIT_LEASE;

/// While this many rounds of proposals are uncommitted, the next waits for one of them or for a
/// tick.
const ROUNDS_IN_FLIGHT: usize = 4;
/// A proposal is dropped while this much is uncommitted, or waiting to enter the log. Its proposer
/// sends it again, as if the network had lost it.
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;

pub(super) struct Leading {
    /// The term that the rounds below belong to.
    term: u64,
    /// The last term in which this server has proposed a [`Record::Lead`].
    led_in: u64,
    /// The nonce for that record. It is drawn before the votes that confirm the lead are asked for.
    nonce: u64,
    proposals: VecDeque<Proposal>,
    proposal_bytes: u64,
    /// While the log may not grow for lack of space, the proposals that have arrived since. Their
    /// proposers keep resending them, and this keeps the copies out of the log.
    held_back: Option<BTreeSet<Bytes>>,
    /// A change of membership that has yet to be staged.
    step: Option<Step>,
    staging: Staging,
    /// Whether proposals have waited for a tick, and so go with the next round.
    is_overdue: bool,
    /// Whether a tick has found a commit waiting, so that the next round claims this leader's disk.
    is_claim_due: bool,
    rounds: VecDeque<Uncommitted>,
    window: Window,
    spacing: Spacing,
    /// What the last flush has found that the next round must wait for.
    waits: Waits,
    /// The commit index that everyone has been told.
    announced: u64,
    /// The followers that have reads waiting for puts, and until when each is told of every commit.
    eager: BTreeMap<ServerId, Moment>,
    /// The commit index that those followers have been told.
    announced_to_eager: u64,
    /// Whether a round has begun since the last tick.
    is_busy: bool,
    /// The followers that have been sent entries since the last housekeeping.
    fed: BTreeSet<RaftId>,
    /// The followers that have been probed since the last tick.
    probed: BTreeSet<RaftId>,
    /// Whether there has been a tick since the last flush.
    ticked: bool,
    /// The commit index at the last housekeeping. A learner that has reached it is keeping up.
    recent_commit: u64,
}

/// A round whose entries are in the log.
struct Uncommitted {
    last_index: u64,
    bytes: u64,
    waiters: BTreeSet<ServerId>,
}

impl Leading {
    pub(super) fn new(settings: &Settings) -> Leading {
        Leading {
            term: 0,
            led_in: 0,
            nonce: 0,
            proposals: VecDeque::new(),
            proposal_bytes: 0,
            held_back: None,
            step: None,
            staging: Staging::default(),
            is_overdue: false,
            is_claim_due: false,
            rounds: VecDeque::new(),
            window: Window::new(settings.uncommitted_bytes),
            spacing: Spacing::default(),
            waits: Waits::default(),
            announced: 0,
            eager: BTreeMap::new(),
            announced_to_eager: 0,
            is_busy: false,
            fed: BTreeSet::new(),
            probed: BTreeSet::new(),
            ticked: false,
            recent_commit: 0,
        }
    }

    pub(super) fn propose(&mut self, raft: &RaftNode, proposal: Proposal) {
        let uncommitted_bytes = raft.log().bytes_after(raft.committed()) + self.staging.bytes();
        if uncommitted_bytes + self.proposal_bytes >= MAX_UNCOMMITTED_BYTES {
            tracing::debug!("dropped a proposal, since too much is uncommitted");
            return;
        }
        let undated = || proposal.data.slice(..proposal.undated_bytes);
        if self.held_back.as_mut().is_some_and(|held| !held.insert(undated())) {
            tracing::debug!("dropped a proposal, since a copy of it is waiting for room");
            return;
        }
        self.proposal_bytes += cost(&proposal.data);
        self.proposals.push_back(proposal);
    }

    pub(super) fn has_proposals(&self) -> bool {
        !self.proposals.is_empty() || self.staging.rounds() > 0
    }

    pub(super) fn drop_proposals(&mut self) {
        self.proposals.clear();
        self.held_back = None;
        self.proposal_bytes = 0;
    }

    pub(super) fn send_commits_to(&mut self, follower: ServerId, now: Moment) {
        self.eager.retain(|_, until| now < *until);
        if self.eager.insert(follower, now + COMMIT_LEASE).is_none() {
            self.announced_to_eager = 0;
        }
    }

    /// Has a server told at once when the rounds that are in the log commit.
    pub(super) fn add_waiter(&mut self, server: ServerId) {
        self.rounds.iter_mut().for_each(|round| _ = round.waiters.insert(server));
    }

    pub(super) fn tick(&mut self) {
        self.window.tick();
        self.ticked = true;
        self.probed.clear();
    }

    /// When [`Leading::flush`] must be called again, if anything is waiting for a round to begin.
    pub(super) fn due(&self, confirmation: &Confirmation) -> Option<Moment> {
        // Entries may need a round that claims the leader's disk.
        let is_wanted = confirmation.has_waiting() || !self.rounds.is_empty();
        let reads = self.waits.reads.filter(|_| is_wanted);
        let writes = self.waits.writes.filter(|_| !self.proposals.is_empty());
        reads.into_iter().chain(writes).min()
    }

    /// Starts the rounds that are due, and answers those who waited for earlier ones. The log may
    /// grow by about `allowance_bytes`.
    pub(super) fn flush(
        &mut self,
        raft: &mut RaftNode,
        confirmation: &mut Confirmation,
        shared: &Shared,
        allowance_bytes: u64,
    ) {
        let context = &shared.context;
        let is_leader = raft.is_leader();
        if raft.term() != self.term {
            self.nonce = context.env.random();
        }
        if is_leader && self.led_in < raft.term() {
            self.led_in = raft.term();
            raft.propose_first(Record::Lead(self.nonce).encode());
            if is_new_cluster(raft) {
                raft.propose_first(Record::Found(context.peers.highest_level()).encode());
            } else if shared.state.peek(|state| state.meta.format < Format::BASE) {
                // The end of the migration. No server serves until it has applied this.
                raft.propose_first(Record::Found(Format::BASE).encode());
            }
        }
        if !is_leader || raft.term() != self.term {
            self.term = raft.term();
            self.rounds.clear();
            (self.step, self.staging) = Default::default();
            confirmation.abandon().into_iter().for_each(|read| read.reply(Reply::Refused));
            if has_followers(shared) {
                confirmation.claim_nothing();
            }
        }
        if !is_leader {
            return self.drop_proposals();
        }
        let allowance_bytes = allowance_bytes.saturating_sub(self.staging.bytes());
        self.held_back = (allowance_bytes == 0).then(|| self.held_back.take().unwrap_or_default());
        let now = context.env.now();
        let ticked = std::mem::take(&mut self.ticked);
        let commit = Commit { index: raft.committed(), term: raft.term() };
        let for_link = self.spacing.for_link(now);
        let may_append = for_link.writes.is_none();
        let mut owed = self.take_owed(commit, ticked && may_append, shared);
        self.finish_rounds(raft, confirmation, commit, &mut owed);

        // Records that nobody waits for go with the next round, or at the next tick.
        let is_awaited = || self.proposals.iter().any(|proposal| proposal.waiter.is_some());
        self.is_overdue = (self.is_overdue || ticked && may_append) && !self.proposals.is_empty();
        let for_last = self.spacing.for_last_round(shared, confirmation, now);
        self.waits =
            Waits { reads: for_link.reads.max(for_last), writes: for_link.writes.max(for_last) };
        let may_stage = self.waits.writes.is_none()
            && confirmation.has_room()
            && !raft.is_transferring_leadership();
        let has_room = self.rounds.len() + self.staging.rounds() < ROUNDS_IN_FLIGHT;
        let mut staged = Staged::default();
        let appended_bytes: u64 = self.rounds.iter().map(|round| round.bytes).sum();
        let room_bytes = self.window.room_bytes(appended_bytes + self.staging.bytes());
        let allowance_bytes = allowance_bytes.min(room_bytes);
        if may_stage && allowance_bytes > 0 && (self.is_overdue || has_room && is_awaited()) {
            staged = self.take_proposals(shared, allowance_bytes);
        }
        staged.entries.extend(self.step.take_if(|_| may_stage).map(membership_entry));
        let entries: Vec<_> = staged.entries.iter().map(|entry| entry.data.clone()).collect();
        self.is_claim_due = (self.is_claim_due || ticked) && raft.durable() > commit.index;
        let durable = claim(raft, shared, !entries.is_empty() || self.is_claim_due);
        confirmation.prepare_claim(durable, raft.last_index() + self.staging.entries());
        if (self.waits.reads.is_none() || !entries.is_empty())
            && let Some(followers) = confirmation.begin(raft, now, &entries)
        {
            self.staging.push(confirmation, staged);
            followers.into_iter().for_each(|follower| raft.send_heartbeat(follower));
            self.is_claim_due = false;
            self.spacing.begin(shared, now, !entries.is_empty());
        }
        // A lone voter confirms a round as soon as it begins.
        self.finish_rounds(raft, confirmation, commit, &mut owed);
        for server in owed.into_iter().filter(|&server| server != context.identity.me) {
            context.peers.notify(server, Notice::Committed(commit));
        }
    }

    /// Answers the reads and appends the entries of the rounds that have been confirmed.
    fn finish_rounds(
        &mut self,
        raft: &mut RaftNode,
        confirmation: &mut Confirmation,
        commit: Commit,
        owed: &mut BTreeSet<ServerId>,
    ) {
        while let Some((LogEnd { index, term }, reads)) = confirmation.take_confirmed(raft) {
            reads.into_iter().for_each(|read| read.reply(Reply::ReadIndex(Commit { index, term })));
        }
        raft.set_claim(confirmation.claim());
        // Raft would drop the entries while it hands over, and the hand-over may yet fail.
        while !raft.is_transferring_leadership()
            && let Some(staged) = self.staging.pop(confirmation)
        {
            let (bytes, Staged { entries, waiters }) = (staged.bytes(), staged);
            raft.propose(entries);
            self.rounds.push_back(Uncommitted { last_index: raft.last_index(), bytes, waiters });
            // The new entries carry the commit index to everyone.
            (self.announced, self.is_busy) = (commit.index, true);
            owed.clear();
        }
    }

    /// The servers that should be told the commit index now: those that wait for a round which has
    /// committed, and those that want every commit. If a whole tick has passed in which entries
    /// could have carried it and none did, all servers are told.
    fn take_owed(&mut self, commit: Commit, ticked: bool, shared: &Shared) -> BTreeSet<ServerId> {
        let mut owed = BTreeSet::new();
        while let Some(mut round) = self.rounds.pop_front_if(|it| it.last_index <= commit.index) {
            self.window.note_commit(round.bytes);
            owed.append(&mut round.waiters);
        }
        if !self.eager.is_empty() && self.announced_to_eager < commit.index {
            self.announced_to_eager = commit.index;
            let now = shared.context.env.now();
            self.eager.retain(|_, until| now < *until);
            owed.extend(self.eager.keys());
        }
        if ticked && !std::mem::take(&mut self.is_busy) && self.announced < commit.index {
            owed.extend(shared.context.identity.peers());
            self.announced = commit.index;
        }
        owed
    }

    /// Takes the oldest proposals for a round, until they amount to `bytes`.
    fn take_proposals(&mut self, shared: &Shared, bytes: u64) -> Staged {
        let mut staged = Staged::default();
        let left_bytes = self.proposal_bytes.saturating_sub(bytes);
        while self.proposal_bytes > left_bytes
            && let Some(proposal) = self.proposals.pop_front()
        {
            self.proposal_bytes -= cost(&proposal.data);
            staged.entries.push(Entry { data: proposal.data, ..Entry::default() });
            staged.waiters.extend(proposal.waiter);
        }
        if shared.disk_budget.room() >= Room::Reserve {
            staged.entries.iter_mut().for_each(refuse_new_rows);
        }
        self.is_overdue = false;
        staged
    }

    /// Whether to drop an outgoing message. Raft follows every heartbeat that finds entries in
    /// flight with an empty append, in case they were lost. With a heartbeat for each round of
    /// reads that is mostly waste, since the next entries would reveal a loss too.
    pub(super) fn is_needless(&mut self, raft: &RaftNode, message: &Message) -> bool {
        let is_streaming = || {
            raft.replica(message.to).is_some_and(|peer| peer.replication == Replication::Streaming)
        };
        message.msg_type == MessageType::MsgAppend
            && !self.fed.insert(message.to)
            && message.entries.is_empty()
            && is_streaming()
    }

    /// Whether to drop an incoming answer to a heartbeat. Until Raft knows where a follower's log
    /// ends, it sends a megabyte of entries for every such answer. A follower that wakes from a
    /// pause sends thousands at once, which would keep the leader busy until it was deposed.
    pub(super) fn is_excess(&mut self, raft: &RaftNode, message: &Message) -> bool {
        let is_probed = || {
            raft.replica(message.from).is_some_and(|peer| peer.replication == Replication::Probing)
        };
        message.msg_type == MessageType::MsgHeartbeatResponse
            && raft.is_leader()
            && message.term == raft.term()
            && is_probed()
            && !self.probed.insert(message.from)
    }

    /// Repeats offers of snapshots, and takes the next step in replacing a rejoined voter's old
    /// incarnation.
    pub(super) fn housekeeping(&mut self, raft: &mut RaftNode, meta: &ClusterMeta) {
        self.fed.clear();
        let recent_commit = std::mem::replace(&mut self.recent_commit, raft.committed());
        if !raft.is_leader() {
            return;
        }
        // An offer of a snapshot may be lost, and repeating it costs nothing.
        let offered = raft.replicas().filter(|peer| peer.replication == Replication::Snapshot);
        for id in offered.map(|peer| peer.id).collect::<Vec<_>>() {
            raft.retry_snapshot(id);
        }

        if raft.has_pending_membership() || self.step.is_some() || self.staging.changes_membership()
        {
            return;
        }
        // A leader that has itself been superseded still promotes other servers' new incarnations,
        // but never removes itself.
        let caught_up = |id| {
            server_of(id) != server_of(raft.id())
                && raft.replica(id).is_some_and(|peer| peer.matched >= recent_commit.max(1))
        };

        if let Some(step) = raft.membership().next_step(&meta.newest_voters(), caught_up) {
            tracing::info!(?step, "changing Raft's membership");
            self.step = Some(step);
        }
    }
}

/// How much of its own disk the leader claims in its next round. A lone voter counts all of it at once.
///
/// The followers of a wide quorum are a majority by themselves, so its leader need claim more only when
/// that `is_timely`. The leader of a named one pays a round for every write.
fn claim(raft: &RaftNode, shared: &Shared, is_timely: bool) -> Option<u64> {
    let is_needed = raft.quorum() != Quorum::Wide || is_timely;
    has_followers(shared).then(|| if is_needed { raft.persisted() } else { 0 })
}

fn has_followers(shared: &Shared) -> bool {
    shared.context.identity.shape.faults() > 0
}

/// Makes a record's writes fail if they would add rows to the index. Gateways refuse such writes
/// too, but they learn late that the voters are low on space.
fn refuse_new_rows(entry: &mut Entry) {
    if let Some(mut record) = Record::decode(&entry.data) {
        record.refuse_new_rows();
        entry.data = record.encode().into();
    }
}

/// Whether the log has only ever had leaders' first entries.
fn is_new_cluster(raft: &RaftNode) -> bool {
    let is_first =
        |entry: Entry| entry.data.is_empty() || Record::leader_nonce(&entry.data).is_some();
    (1..=raft.last_index()).all(|index| raft.entry_in_memory(index).is_some_and(is_first))
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::membership::Membership;
    use shardwright_store::{Entry, Recovered};

    use super::*;
    use crate::voter::log::Log;

    #[test]
    fn waiting_proposals_and_uncommitted_entries_together_stop_at_16_mib() {
        let data = Bytes::from(vec![0; 1 << 20]);
        let kept_beside = |(logged_mib, committed_mib)| {
            let entry = |index| Entry { index, term: 1, kind: 0, data: data.clone() };
            let mut disk = Recovered::default();
            disk.entries.extend((1..=logged_mib).map(entry));
            (disk.hard_state.term, disk.hard_state.commit) = (1, committed_mib);
            let membership = Membership { voters: vec![1, 2, 3], ..Membership::default() };
            let log = Log::new(disk, Vec::new(), &membership, Moment::ZERO);
            let raft = RaftNode::new(1, log, 0, 100);
            let mut leading = Leading::new(&Settings::default());
            for data in std::iter::repeat_n(data.clone(), 40) {
                leading.propose(&raft, Proposal { data, undated_bytes: 0, waiter: None });
            }
            leading.proposals.len()
        };
        assert_eq!([(0, 0), (10, 0), (10, 4), (20, 0)].map(kept_beside), [16, 6, 10, 0]);
    }
}
