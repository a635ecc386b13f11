//! The task that owns Raft's state machine: events in, and out go messages, writes and entries.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use protobuf::Message as _;
use raft::eraftpb::{self, ConfChangeV2, EntryType, Message, MessageType};
use raft::{RawNode, Ready, StateRole};
use shardwright_core::ids::ServerId;
use shardwright_core::membership::{RaftId, server_of};
use shardwright_core::recovery::attendance::{Attendance, Stage};
use shardwright_core::recovery::lineage::Lineage;
use shardwright_core::recovery::startup::should_retire;
use shardwright_store::archive::ArchiveFile;
use shardwright_store::{Ballot, Base, Entry, LogWrite, Recovered};
use tokio::sync::{mpsc, oneshot};

use super::applier::{Apply, Committed};
use super::catch_up::{APPEND_BYTES, Feeder, Page, Throttle};
use super::confirmation::Confirmation;
use super::election::{self, Election, TICK};
use super::history::History;
use super::leading::{Leading, Proposal};
use super::log::Log;
use super::pacing::Pacing;
use super::retention::{Archived, Retention, TAIL_OVERDRAFT};
use super::snapshot::Fetched;
use super::unpersisted::{Held, Unpersisted};
use super::votes::Votes;
use super::wire::{Compressor, Received};
use super::writer::Job;
use super::{Leadership, RaftMessage, Voter, wire};
use crate::context::Stop;
use crate::message::{Commit, Notice, Room};
use crate::order;
use crate::peers::Responder;

/// The most events taken in before their effects go out.
const EVENTS_PER_ROUND: usize = 1024;
/// Slow housekeeping is done every this many ticks.
const HOUSEKEEPING_TICKS: u64 = 10;
/// A commit index gets a write of its own when the log has had none for this many ticks.
const IDLE_TICKS: u64 = 3;
/// A leader resigns when its disk has held it up for this many ticks on end: ten seconds.
const STALL_TICKS: u64 = 500;

pub(super) enum Event {
    Tick,
    Message(Box<Received>),
    /// A history that a peer has sent, and whether it is that peer's own.
    History {
        from: ServerId,
        history: Lineage,
        is_own: bool,
    },
    Propose(Proposal),
    Committed(Commit),
    ReadIndex(Responder),
    Lost(ServerId),
    /// This many more of the writer's jobs are durable.
    Persisted(usize),
    /// The index is durable up to here.
    Checkpointed(u64),
    /// A job on the archive is over.
    Archived(Box<Archived>),
    /// Archived entries have been read for a follower.
    Page(Box<Page>),
    /// A snapshot has arrived. The sender is told when Raft has taken it or declined it.
    Fetched(Box<Fetched>, oneshot::Sender<()>),
}

pub(super) struct Driver {
    voter: Arc<Voter>,
    raft: RawNode<Log>,
    election: Election,
    votes: Votes,
    history: History,
    leading: Leading,
    confirmation: Confirmation,
    pacing: Pacing,
    retention: Retention,
    feeder: Feeder,
    throttle: Throttle,
    applies: mpsc::UnboundedSender<Apply>,
    unpersisted: Unpersisted,
    compressor: Compressor,
    /// The last entry given to the applier.
    handed: u64,
    checkpointed: u64,
    ticks: u64,
    /// The last tick at which the writer was idle or finished something.
    wrote_at: u64,
    /// The last tick at which the log was not overdrawn.
    fitted_at: u64,
    /// The last commit index given to the writer, and the tick at which it was.
    saved_commit: (u64, u64),
}

impl Driver {
    pub(super) fn new(
        voter: Arc<Voter>,
        id: RaftId,
        recovered: Recovered,
        archived: Vec<ArchiveFile>,
        attendance: Attendance,
        writes: mpsc::UnboundedSender<Job>,
        applies: mpsc::UnboundedSender<Apply>,
    ) -> Driver {
        let (context, head) = (&voter.context, voter.state().head);
        let config = raft::Config {
            id,
            applied: head.applied,
            max_size_per_msg: APPEND_BYTES,
            max_inflight_msgs: 64,
            skip_bcast_commit: true,
            ..election::config(&context.settings)
        };
        let saved_commit = (recovered.ballot.commit, 0);
        let log = Log::new(recovered, archived, &head.membership, context.host.now());
        let quiet = slog::Logger::root(slog::Discard, slog::o!());
        Driver {
            raft: RawNode::new(&config, log, &quiet).expect("Raft's configuration is valid"),
            election: Election::new(context.clone()),
            votes: Votes::new(context.clone(), attendance),
            history: History::new(context.clone(), head.lineage.clone()),
            leading: Leading::new(context),
            confirmation: Confirmation::new(context),
            pacing: Pacing::default(),
            retention: Retention::default(),
            feeder: Feeder::default(),
            throttle: Throttle::default(),
            applies,
            unpersisted: Unpersisted::new(writes),
            compressor: Compressor::default(),
            handed: head.applied,
            checkpointed: head.applied,
            ticks: 0,
            wrote_at: 0,
            fitted_at: 0,
            saved_commit,
            voter,
        }
    }

    pub(super) async fn run(mut self, mut inbox: mpsc::Receiver<Event>) -> Result<(), Stop> {
        let ticker = self.voter.clone();
        self.voter.context.host.spawn(async move {
            loop {
                ticker.context.host.sleep(TICK).await;
                ticker.tell(Event::Tick).await;
            }
        });
        let (host, mut events) = (self.voter.context.host.clone(), Vec::new());
        loop {
            let arrival = inbox.recv_many(&mut events, EVENTS_PER_ROUND);
            let count = match self.leading.due(&self.confirmation) {
                Some(due) => host.timeout(due.saturating_sub(host.now()), arrival).await,
                None => Some(arrival.await),
            };
            if count == Some(0) {
                return Ok(());
            }
            for event in events.drain(..) {
                self.handle(event)?;
            }
            self.advance(None)?;
            self.save_commit_if_idle();
            self.feeder.read_pages(&self.voter, &self.raft.raft);
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), Stop> {
        match event {
            Event::Tick => self.tick()?,
            Event::Message(received) => self.receive(*received),
            Event::History { from, history, is_own } => {
                self.history.follow(&self.raft.raft.raft_log);
                self.history.shown(from, &history, is_own);
            }
            Event::Propose(proposal) => self.leading.propose(&self.raft.raft, proposal),
            Event::Committed(Commit { index, term }) => {
                if self.raft.raft.state == StateRole::Follower && term > 0 {
                    self.raft.raft.raft_log.maybe_commit(index, term);
                }
            }
            Event::ReadIndex(responder) => self.confirmation.read(responder),
            Event::Lost(peer) => self.election.lost(&mut self.raft.raft, peer),
            Event::Persisted(jobs) => {
                self.wrote_at = self.ticks;
                for _ in 0..jobs {
                    let done = self.unpersisted.finish_oldest();
                    self.persisted(done);
                }
            }
            Event::Checkpointed(index) => {
                self.checkpointed = self.checkpointed.max(index);
                if self.voter.is_cramped() {
                    self.compact_log();
                }
            }
            Event::Archived(job) => {
                let base = self.retention.finish_job(self.raft.mut_store(), *job);
                self.save_base(base);
            }
            Event::Page(page) => {
                let now = self.voter.context.host.now();
                if let Some(lost) = self.feeder.send(&mut self.raft.raft, *page, now) {
                    self.retention.forget_through(self.raft.mut_store(), lost);
                }
            }
            Event::Fetched(fetched, done) => {
                self.voter.offered.set(None);
                self.install(*fetched)?;
                let _ = done.send(());
            }
        }
        Ok(())
    }

    /// Raft decides whether a snapshot is still of use. If so it shows up in the very next `Ready`.
    fn install(&mut self, fetched: Fetched) -> Result<(), Stop> {
        self.history.follow(&self.raft.raft.raft_log);
        if !self.history.admits(fetched.source, &fetched.history) {
            return Ok(());
        }
        let _ = self.raft.step(fetched.message.clone());
        if self.raft.raft.snap().is_some() {
            self.history.jump_to(fetched.history.clone());
        }
        self.advance(Some(fetched))
    }

    fn tick(&mut self) -> Result<(), Stop> {
        self.ticks += 1;
        self.election.tick(&mut self.raft);
        self.votes.tick(&self.raft.raft);
        self.release_votes();
        self.leading.tick();
        self.confirmation.tick(&mut self.raft.raft);
        let is_behind = || is_applier_behind(&self.voter, self.raft.store(), self.handed);
        if let Some(acknowledgement) = self.throttle.release(is_behind) {
            self.send(vec![acknowledgement]);
        }
        self.judge_room();
        self.resign_if_stalled();
        if self.ticks.is_multiple_of(HOUSEKEEPING_TICKS) {
            self.leading.keep_house(&mut self.raft, &self.voter.state().head);
            self.compact_log();
            self.election.hand_over_if_unfit(&mut self.raft);
        }
        let (context, raft) = (&self.voter.context, &self.raft.raft);
        let is_stuck =
            TICK * (self.ticks - self.wrote_at) as u32 >= context.settings.silence_limit();
        let answers_candidates = raft.promotable() && !is_stuck;
        context.peers.set_stage(if answers_candidates { Stage::Voting } else { Stage::Following });
        let is_superseded = self.voter.is_superseded.load(Ordering::Relaxed);
        if is_superseded && should_retire(context.seat.shape, context.peers.seated_peers()) {
            return Err(order::superseded());
        }
        Ok(())
    }

    /// The commit index is saved with the next entries, if they come soon. Otherwise it gets a write
    /// of its own: after a crash it is what tells a committed history from one that may be replaced.
    fn save_commit_if_idle(&mut self) {
        let (saved, saved_at) = self.saved_commit;
        if self.raft.raft.raft_log.committed > saved
            && self.ticks >= saved_at + IDLE_TICKS
            && self.unpersisted.is_empty()
        {
            let job = Job { after: None, writes: vec![self.ballot()] };
            self.after_persisting(Some(job), Held::default());
        }
    }

    fn ballot(&mut self) -> LogWrite {
        let eraftpb::HardState { term, vote, commit, .. } = self.raft.raft.hard_state();
        self.saved_commit = (commit, self.ticks);
        LogWrite::Ballot(Ballot { term, vote, commit })
    }

    /// Gives Raft the votes that it has been granted, if they may elect this server.
    fn release_votes(&mut self) {
        let has_caught_up = self.voter.context.has_caught_up.load(Ordering::SeqCst);
        for grant in self.votes.release(&self.raft.raft, has_caught_up) {
            let _ = self.raft.step(grant);
        }
    }

    fn judge_room(&mut self) {
        let before = self.voter.room();
        self.voter.judge_room(self.raft.store().bytes_after(self.checkpointed));
        if before != Room::None && self.voter.room() == Room::None {
            self.leading.drop_proposals();
        }
    }

    /// The followers can commit without the leader's disk, so Raft would keep it in office. But it
    /// would apply nothing, and so seat no new incarnation, and its log would fill its memory.
    /// If most disks are full, though, there may be no room to elect another, and reads need a leader.
    fn resign_if_stalled(&mut self) {
        if self.unpersisted.is_empty() {
            self.wrote_at = self.ticks;
        }
        if !self.is_overdrawn() && self.voter.own_room() != Room::None {
            self.fitted_at = self.ticks;
        }
        let raft = &mut self.raft.raft;
        let stalled_ticks = self.ticks - self.wrote_at.min(self.fitted_at);
        if raft.state == StateRole::Leader
            && stalled_ticks >= STALL_TICKS
            && !self.voter.is_majority_waiting_for_room()
        {
            tracing::warn!("this server's disk is not keeping up, so it resigns as leader");
            raft.become_follower(raft.term, raft::INVALID_ID);
            // If nobody does better, it may be elected again, and must then be given time.
            self.fitted_at = self.ticks;
        }
    }

    fn receive(&mut self, Received { mut message, round, history, runs }: Received) {
        let raft = &self.raft.raft;
        let sender = server_of(message.from);
        self.history.follow(&raft.raft_log);
        if !self.history.admits(sender, &history) {
            return;
        }
        if message.to != raft.id {
            // It is for an incarnation whose votes and log this one does not have.
            self.voter.is_superseded.fetch_or(message.to > raft.id, Ordering::Relaxed);
            // A candidate that has missed this one's seating must hear from it all the same.
            let asks_for_vote = [MessageType::MsgRequestPreVote, MessageType::MsgRequestVote];
            if !asks_for_vote.contains(&message.msg_type) || !raft.promotable() {
                return;
            }
            message.to = raft.id;
        }
        self.confirmation.receive(raft, &message, round);
        self.throttle.receive(&message);
        match message.msg_type {
            MessageType::MsgHeartbeat
                if message.term >= raft.term && message.commit > raft.raft_log.last_index() =>
            {
                // The leader commits only what this voter has acknowledged.
                self.voter.context.peers.accused_by(sender);
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                if let Some(refusal) = self.votes.count(raft, message, runs) {
                    let _ = self.raft.step(refusal);
                }
                self.release_votes();
            }
            // No follower can have more of this leader's log than there is.
            MessageType::MsgAppendResponse
                if message.term == raft.term && message.index > raft.raft_log.last_index() => {}
            _ if self.leading.is_excess(raft, &message) => {}
            MessageType::MsgTimeoutNow if !election::is_able(raft) => {}
            MessageType::MsgAppend if !message.entries.is_empty() && self.is_swamped() => {}
            MessageType::MsgAppend if message.index < raft.raft_log.committed => {
                skip_entries_through(raft.raft_log.committed, &mut message);
                let _ = self.raft.step(message);
            }
            MessageType::MsgSnapshot if message.index > raft.raft_log.committed => {
                if message.term >= raft.term {
                    self.voter.offered.set(Some(message));
                }
            }
            // An offer that is not needed has no membership, so Raft only says how far it has got.
            _ => drop(self.raft.step(message)),
        }
    }

    /// Carries out everything that Raft wants done.
    fn advance(&mut self, mut fetched: Option<Fetched>) -> Result<(), Stop> {
        loop {
            // What little room is left could be gone before the next tick.
            if self.voter.is_cramped() {
                self.judge_room();
            }
            self.pacing.update(&self.voter, &self.raft.raft, self.ticks);
            let allowance_bytes = self.allowance_bytes();
            self.leading.flush(
                &mut self.raft,
                &mut self.confirmation,
                &self.voter,
                allowance_bytes,
            );
            if !self.raft.has_ready() {
                break;
            }
            self.history.follow(&self.raft.raft.raft_log);
            self.voter.context.peers.raise_term(self.raft.raft.term);
            let mut ready = self.raft.ready();
            let may_send = ready.messages().is_empty() || self.raft.raft.state == StateRole::Leader;
            assert!(may_send, "only a leader sends before its own write is durable");
            self.send(ready.take_messages());
            let (committed, number) = (ready.take_committed_entries(), ready.number());
            let (prompt, messages) =
                ready.take_persisted_messages().into_iter().partition(promises_nothing);
            self.send(prompt);
            let job = self.store(&mut ready, fetched.take());
            self.raft.advance_append_async(ready);
            self.after_persisting(job, Held { ready: number, messages });
            let offered = committed.last().map(|entry| entry.index);
            self.commit(committed)?;
            offered.into_iter().for_each(|index| self.raft.advance_apply_to(index));
        }
        self.voter.look_ahead(self.raft.store());
        let raft = &self.raft.raft;
        // A learner never stands for election, so Raft has it believe in a silent leader for ever.
        let is_silent = raft.election_elapsed > 2 * raft.election_timeout() && !raft.promotable();
        let leader =
            (raft.leader_id != raft::INVALID_ID && !is_silent).then(|| server_of(raft.leader_id));
        let leadership = Leadership { leader, term: raft.term };
        if leadership != self.voter.leadership.get() {
            if raft.state == StateRole::Leader {
                tracing::info!(term = raft.term, "this server leads");
            }
            self.voter.context.counters.elections.inc_by(leader.is_some().into());
            self.voter.leadership.set(leadership);
        }
        Ok(())
    }

    /// Puts a `Ready`'s snapshot and entries in the log in memory, and makes the job that will put
    /// them on disk. A commit index alone is not worth a write.
    fn store(&mut self, ready: &mut Ready, fetched: Option<Fetched>) -> Option<Job> {
        if !ready.must_sync() {
            return None;
        }
        let mut job = Job::default();
        if !ready.snapshot().is_empty() {
            let metadata = ready.snapshot().get_metadata();
            let base = Base { index: metadata.index, term: metadata.term };
            let staged = fetched.expect("Raft is only given snapshots that are here").staged;
            let (done, installed) = oneshot::channel();
            let _ = self.applies.send(Apply::Snapshot { staged, done });
            self.retention.forget_archive(self.raft.mut_store());
            self.raft.mut_store().reset(base);
            self.handed = base.index;
            job = Job { after: Some(installed), writes: vec![LogWrite::Reset(base)] };
        }
        let entries: Vec<_> = ready.take_entries().into_iter().map(wire::stored_entry).collect();
        if let Some(first) = entries.first() {
            assert!(first.index > self.handed, "a committed entry is never replaced");
            self.raft.mut_store().append(&entries, self.voter.context.host.now());
            job.writes.push(LogWrite::Entries(entries));
        }
        job.writes.push(self.ballot());
        Some(job)
    }

    /// Holds messages back until `job`, and every job before it, is durable.
    fn after_persisting(&mut self, job: Option<Job>, held: Held) {
        if let Some(free) = self.unpersisted.push(job, held) {
            self.persisted(free);
        }
    }

    fn persisted(&mut self, Held { ready, messages }: Held) {
        self.raft.on_persist_ready(ready);
        // A snapshot counts as applied once it is durable, even if no entry ever follows it.
        let log = &self.raft.raft.raft_log;
        let base = log.store.tail_base().index;
        if log.applied < base && base <= log.persisted {
            self.raft.advance_apply_to(base);
        }
        self.send(messages);
    }

    /// Hands committed entries to the applier. Raft offers them, as `entries`, only once they are on
    /// this server's disk, and its configuration changes then. But they are on a majority's disks
    /// already, so ordinary entries go at once: a slow disk here need not slow this server's clients.
    fn commit(&mut self, entries: Vec<eraftpb::Entry>) -> Result<(), Stop> {
        let mut committed = Vec::new();
        for eraftpb::Entry { entry_type, index, term, data, .. } in entries {
            if index <= self.handed {
                continue;
            }
            assert_eq!(index, self.handed + 1, "the applier is handed every entry, in order");
            self.handed = index;
            let mut membership = None;
            if entry_type == EntryType::EntryConfChangeV2 {
                let change = ConfChangeV2::parse_from_bytes(&data).map_err(raft::Error::from);
                let state = change.and_then(|change| self.raft.apply_conf_change(&change));
                let state =
                    state.map_err(|error| Stop::Fatal(format!("Raft entry {index}: {error}")))?;
                membership = Some(wire::membership(state));
                self.retire_if_unseated();
            }
            committed.push(Committed { index, term, data, membership });
        }
        let ahead = self.raft.store().between(self.handed, self.raft.raft.raft_log.committed);
        for entry in ahead.take_while(|entry| entry.kind == EntryType::EntryNormal as u8) {
            let Entry { index, term, data, .. } = entry.clone();
            committed.push(Committed { index, term, data, membership: None });
            self.handed = index;
        }
        if !committed.is_empty() {
            let _ = self.applies.send(Apply::Entries(committed.into()));
        }
        Ok(())
    }

    /// The library lets a leader stay in office after its own removal, and then panics.
    fn retire_if_unseated(&mut self) {
        let raft = &mut self.raft.raft;
        if !raft.promotable() && raft.state != StateRole::Follower {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    fn send(&mut self, messages: Vec<Message>) {
        for message in messages {
            let is_behind = || is_applier_behind(&self.voter, self.raft.store(), self.handed);
            let Some(message) = self.throttle.pass(message, is_behind) else { continue };
            if self.leading.is_needless(&self.raft.raft, &message) {
                continue;
            }
            self.election.sending(&self.raft.raft, &message);
            self.votes.sending(&self.raft.raft, &message);
            let to = message.to;
            let history = self.history.summary_for(&message);
            let has_caught_up = self.voter.context.has_caught_up.load(Ordering::SeqCst);
            let runs = self.votes.runs_for(&message, has_caught_up);
            let round = self.confirmation.round_for(&message);
            let message = RaftMessage::new(message, round, history, runs);
            let notice = Notice::Raft(self.compressor.compress(message));
            if !self.voter.context.peers.notify(server_of(to), notice) {
                self.raft.report_unreachable(to);
            }
        }
    }

    fn compact_log(&mut self) {
        let expendable = self.expendable();
        let base = self.retention.trim(&self.voter, self.raft.mut_store(), expendable);
        self.save_base(base);
    }

    /// Has the log on disk let go of what the tail has let go of.
    fn save_base(&mut self, base: Option<Base>) {
        if let Some(base) = base {
            assert!(base.index <= self.checkpointed, "an entry stays until a checkpoint holds it");
            let job = Job { after: None, writes: vec![LogWrite::Compact(base)] };
            self.after_persisting(Some(job), Held::default());
        }
    }

    /// The last entry that the log could let go of. A checkpoint can be ahead of the log's disk.
    fn expendable(&self) -> u64 {
        self.checkpointed.min(self.raft.raft.raft_log.applied)
    }

    fn allowance_bytes(&self) -> u64 {
        self.pacing.allowance_bytes(&self.voter, self.raft.store(), self.checkpointed)
    }

    /// Whether this follower must drop entries, for lack of memory or of room on disk. A new leader
    /// answers no reads until it has committed an entry, so its first ones are always taken.
    fn is_swamped(&self) -> bool {
        self.unpersisted.is_full() || self.is_overdrawn() && self.raft.raft.commit_to_current_term()
    }

    /// Whether this follower must stop taking entries until it has checkpointed the ones it has.
    fn is_overdrawn(&self) -> bool {
        let log = self.raft.store();
        let lacks_memory =
            log.bytes() > self.voter.context.settings.log_tail_bytes() * TAIL_OVERDRAFT;
        let lacks_room =
            || log.bytes_after(self.checkpointed) > 2 * self.voter.limits().backlog_bytes();
        let is_over = match self.voter.own_room() {
            Room::Plenty => lacks_memory,
            Room::Tight | Room::Reserve => lacks_room(),
            // There is no room left to save, and entries in memory let it go on serving reads.
            Room::None => lacks_memory && lacks_room(),
        };
        is_over && self.expendable() < self.raft.raft.raft_log.committed
    }
}

/// Whether the applier has been handed more than a checkpoint's worth that it has yet to apply.
fn is_applier_behind(voter: &Voter, log: &Log, handed: u64) -> bool {
    let applied = voter.state.peek(|state| state.head.applied);
    log.bytes_after(applied) > log.bytes_after(handed) + voter.context.settings.checkpoint_bytes
}

/// Whether a follower's message says nothing about its disk, and so need not wait for it. Reads wait
/// for the answers to heartbeats. A refusal of entries makes the leader send those that the follower
/// lacks, and one whose disk is full serves reads by applying them from memory.
fn promises_nothing(message: &Message) -> bool {
    match message.msg_type {
        MessageType::MsgHeartbeatResponse => true,
        MessageType::MsgAppendResponse => message.reject,
        _ => false,
    }
}

/// Raft ignores an append that begins before the follower's commit index. But a leader that has had
/// no acknowledgement begins each at the same place, so a follower whose disk is full would get no more.
fn skip_entries_through(index: u64, append: &mut Message) {
    if let Some(at) = append.entries.iter().position(|entry| entry.index == index) {
        append.index = index;
        append.log_term = append.entries[at].term;
        append.entries = append.entries.as_slice()[at + 1..].into();
    }
}
