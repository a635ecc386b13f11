//! The task that owns Raft's state machine. It takes events from one queue, and turns what Raft
//! asks for into messages to the peers, jobs for the writer and entries for the applier.
//!
//! The modules below it all run on this task, and each keeps the state of one concern.

mod catch_up;
mod confirmation;
mod contents;
mod election;
mod full_disk;
mod handoff;
mod history;
mod inbound;
mod leading;
mod overruling;
mod persistence;
mod polling;
mod quorum;
mod race;
mod rationing;
mod recovery;
mod retention;
mod spacing;
mod staging;
mod tails;
mod takeover;
mod unpersisted;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use raft::Ready;
use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Room;
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::restart::{self, Action, Recovery};
use shardwright_core::recovery::startup::should_retire;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::backpressure::Backpressure;
use shardwright_core::voting::headway::Headway;
use shardwright_core::voting::pacing::Pacing;
use shardwright_core::voting::poll::Polls;
use shardwright_core::voting::raft::RaftView;
use shardwright_core::voting::renewal::Renewal;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Commit, Notice, RaftMessage, Reply};
use shardwright_runtime::stop::Stop;
use shardwright_store::archive::ArchiveFile;
use shardwright_store::{Base, Recovered};
use tokio::sync::{mpsc, oneshot};

use self::catch_up::{Feeder, Throttle};
use self::confirmation::Confirmation;
use self::election::{Election, TICK};
use self::full_disk::promises_nothing;
use self::handoff::Handoff;
use self::history::History;
use self::leading::Leading;
use self::persistence::Persistence;
use self::rationing::Rationing;
use self::retention::Retention;
use self::takeover::Oversight;
use self::unpersisted::Held;
use self::votes::Votes;
use super::apply::Apply;
use super::apply::lookahead::Lookahead;
use super::backlog::Backlog;
use super::event::{Event, Fetched};
use super::library::RaftNode;
use super::log::Log;
use super::shared::{Leadership, Shared};
use super::wire::{self, Compressor};
use super::writer::Job;

/// The most events that are handled before their messages and writes go out.
const EVENTS_PER_ROUND: usize = 1024;
/// Slow housekeeping is done every this many ticks.
const HOUSEKEEPING_TICKS: u64 = 10;
/// Unanswered messages about a restart are repeated every this many ticks.
const RECOVERY_TICKS: u64 = 5;

pub(super) struct Driver {
    shared: Arc<Shared>,
    raft: RaftNode,
    election: Election,
    oversight: Oversight,
    recovery: Recovery,
    restart: overruling::Restart,
    /// How many of this run's doubts about its memory have been acted on.
    doubts: u64,
    /// A log that was restored from a copy has caught up once this entry is durable.
    caught_up_at: Option<u64>,
    /// Answers to restarted voters' inquiries, which must wait until Raft's pending writes are
    /// durable.
    answers: BTreeMap<ServerId, restart::Message>,
    tails: tails::Tails,
    votes: Votes,
    pledge: quorum::Pledge,
    history: History,
    leading: Leading,
    confirmation: Confirmation,
    polls: Polls<oneshot::Sender<u64>>,
    pacing: Pacing,
    retention: Retention,
    feeder: Feeder,
    rationing: Rationing,
    throttle: Throttle,
    handoff: Handoff,
    persistence: Persistence,
    backpressure: Backpressure,
    headway: Headway,
    renewal: Renewal,
    compressor: Compressor,
    lookahead: Arc<Lookahead>,
    ticks: u64,
    /// A tick is waiting in the queue of events.
    is_tick_pending: Arc<AtomicBool>,
}

impl Driver {
    pub(super) fn new(
        shared: &Arc<Shared>,
        id: RaftId,
        (recovered, archived, backlog): (Recovered, Vec<ArchiveFile>, Backlog),
        writes: mpsc::UnboundedSender<Job>,
        applies: mpsc::UnboundedSender<Apply>,
        lookahead: &Arc<Lookahead>,
    ) -> Driver {
        let context = &shared.context;
        let meta = shared.state().meta;
        let election_ticks =
            (context.settings.election_timeout_ms / TICK.as_millis() as u64) as usize;
        let persistence = Persistence::new(writes, recovered.hard_state.commit);
        let log = Log::new(recovered, archived, &meta.membership, context.env.now());
        let identity = context.identity;
        let doubts = context.peers.doubts();
        let run = context.peers.voting_run();
        let mut raft = RaftNode::new(id, log, backlog.end.index, election_ticks);
        let handoff = Handoff::new(applies, &mut raft, meta.applied, &backlog);
        let least_term = context.startup_status.least_term.get();
        if raft.term() < least_term {
            raft.enter_term(least_term, None);
        }
        context.peers.start_in(raft.term());

        Driver {
            raft,
            election: Election::new(context.clone()),
            oversight: Oversight::default(),
            recovery: Recovery::new(
                identity.span(),
                identity.me,
                run,
                context.settings.silence_limit(),
            ),
            restart: Default::default(),
            doubts,
            caught_up_at: None,
            answers: BTreeMap::new(),
            tails: Default::default(),
            votes: Votes::new(run),
            pledge: Default::default(),
            history: History::new(context.clone(), backlog.lineage),
            leading: Leading::new(&context.settings),
            confirmation: Confirmation::new(identity.shape),
            polls: Polls::new(identity.shape, context.settings.read_spares as usize),
            pacing: Pacing::default(),
            retention: Retention::new(meta.applied),
            feeder: Feeder::default(),
            rationing: Rationing::default(),
            throttle: Throttle::default(),
            handoff,
            persistence,
            backpressure: Backpressure::new(context.settings.log_tail_bytes(), meta.applied),
            headway: Headway::new(context.settings.resign_after_ms / TICK.as_millis() as u64),
            renewal: Renewal::default(),
            compressor: Compressor::default(),
            lookahead: lookahead.clone(),
            ticks: 0,
            is_tick_pending: Arc::default(),
            shared: shared.clone(),
        }
    }

    pub(super) async fn run(mut self, mut inbox: mpsc::Receiver<Event>) -> Result<(), Stop> {
        let ticker = self.shared.clone();
        let is_tick_pending = self.is_tick_pending.clone();
        self.shared.crew.spawn_urgent(async move {
            let (env, mut pause) = (&ticker.context.env, TICK);
            loop {
                let due = env.now() + pause;
                env.sleep(pause).await;
                // On a busy machine every wake is a little late, and a failover would add up sixty.
                pause = TICK - env.since(due).min(TICK / 2);
                // At most one tick is queued. If ticks piled up behind a stalled thread, its peers
                // would seem to have been silent.
                if !is_tick_pending.swap(true, Ordering::Relaxed) {
                    ticker.tell(Event::Tick(due)).await;
                }
            }
        });
        let env = self.shared.context.env.clone();
        let mut events = Vec::new();
        loop {
            let arrival = inbox.recv_many(&mut events, EVENTS_PER_ROUND);
            let count = match self.leading.due(&self.confirmation).or_else(|| self.takeover_due()) {
                Some(due) => env.timeout(due.saturating_sub(env.now()), arrival).await,
                None => Some(arrival.await),
            };
            if count == Some(0) {
                return Ok(());
            }
            for event in events.drain(..) {
                self.handle(event)?;
            }
            self.append_fetched_tail();
            self.watch_leader();
            self.continue_canvass(Duration::ZERO);
            self.check_votes();
            self.advance(None)?;
            self.finish_polls();
            self.hold_answers();
            self.persistence.save_commit_if_idle(&self.raft);
            self.feeder.read_pages(&self.shared, &self.raft, &self.rationing);
            self.keep_taking_entries();
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), Stop> {
        self.recover_if_in_doubt();
        match event {
            Event::Tick(due) => {
                self.tick_oversight(due);
                self.tick()?
            }
            Event::Message(received) => self.receive(*received)?,
            Event::Recovery { from, message, history } => {
                self.admit_recovery(from, *message, history)
            }
            Event::History { from, history, is_own } => {
                self.history.follow(&self.raft);
                self.history.shown(from, &history, is_own);
            }
            Event::Propose(proposal) => {
                proposal.waiter.inspect(|&server| self.rationing.note_client(&self.shared, server));
                self.leading.propose(&self.raft, proposal)
            }
            Event::Committed(commit) => self.learn_commit(commit),
            // Any voter may be the one with the wrong state, so no read is confirmed.
            Event::BeginPoll(_) if self.shared.context.peers.is_undecided() => {}
            Event::ReadIndex(responder) if self.shared.context.peers.is_undecided() => {
                responder.reply(Reply::Refused)
            }
            Event::BeginPoll(reader) => self.begin_poll(reader),
            Event::Poll { from, number } => self.answer_poll(from, number),
            Event::Polled { from, number, standing } => self.take_standing(from, number, standing),
            Event::WantCommits(follower) => {
                self.leading.send_commits_to(follower, self.shared.context.env.now())
            }
            Event::ReadIndex(responder) => {
                self.rationing.note_client(&self.shared, responder.asker);
                if let Err(responder) = self.confirmation.request(responder) {
                    responder.reply(Reply::Refused);
                }
            }
            Event::Takeover { from, term, message } => self.receive_takeover(from, term, message),
            Event::Lost(peer) => self.election.lost(&mut self.raft, peer),
            Event::Persisted(jobs) => {
                self.backpressure.note_write();
                self.persistence.note_write();
                self.election.expect_syncs_of(self.persistence.sync_ticks());
                for _ in 0..jobs {
                    let done = self.persistence.unpersisted.finish_oldest();
                    self.persisted(done);
                }
            }
            Event::Checkpointed(index) => {
                self.backpressure.note_checkpoint(index);
                self.retention.note_checkpoint(index);
                if self.shared.disk_budget.is_low_on_disk() {
                    self.compact_log();
                }
            }
            Event::Archived(job) => {
                if let Some(base) = self.retention.finish_job(self.raft.log_mut(), *job) {
                    self.persistence.save_base(
                        base,
                        self.raft.log(),
                        self.backpressure.checkpointed(),
                    );
                }
            }
            Event::Page(page) if page.to == self.raft.id() => self.handoff.take_page(*page)?,
            Event::Page(page) => {
                let now = self.shared.context.env.now();
                if let Some(lost) = self.feeder.send(&mut self.raft, *page, now) {
                    self.retention.forget_through(self.raft.log_mut(), lost)?;
                }
            }
            Event::Landed(flight) => self.rationing.note_landed(&self.shared, &self.raft, flight),
            Event::Fetched(fetched, done) => {
                self.shared.offered.set(None);
                let is_outdated = fetched.message.term < self.raft.term();
                self.install(*fetched)?;
                let _ = done.send(is_outdated);
            }
        }
        Ok(())
    }

    fn learn_commit(&mut self, Commit { index, term }: Commit) {
        if self.raft.is_follower() && self.recovery.is_recovered() && term > 0 {
            self.raft.commit(LogEnd { term, index });
        }
    }

    /// Gives Raft a snapshot that has been copied. If Raft still needs it, it is in the very next
    /// `Ready`.
    fn install(&mut self, fetched: Fetched) -> Result<(), Stop> {
        self.history.follow(&self.raft);
        if !self.history.admits(fetched.source, &fetched.history) {
            return Ok(());
        }
        self.raft.step(fetched.message.clone());
        if self.raft.has_pending_snapshot() {
            self.history.jump_to(fetched.history.clone());
        }
        // The copy may have begun before a doubt. Raft now believes in its sender, and a voter that
        // has a leader would never ask to recover.
        if !self.recovery.is_recovered() {
            self.raft.step_down();
        }
        self.advance(Some(fetched))
    }

    fn tick(&mut self) -> Result<(), Stop> {
        self.is_tick_pending.store(false, Ordering::Relaxed);
        self.ticks += 1;
        if self.recovery.is_recovered() {
            let state = self.raft.recovery_state();
            let awaits_election = self.recovery.awaits_election(state);
            if awaits_election {
                self.election.keep_turn(&mut self.raft);
            }
            let may_stand = self.recovery.may_stand(state)
                && !awaits_election
                && !self.history.is_abandoned(&self.raft);
            self.election.tick(&mut self.raft, may_stand, self.persistence.present_write_ticks());
        }
        if self.ticks % RECOVERY_TICKS == 1 {
            self.follow_choice();
        }
        self.collect_pieces();
        self.tick_recovery();
        self.tick_canvass();
        if self.raft.is_leader() {
            self.ask_for_receipts();
            self.tick_renewal();
        }
        self.leading.tick();
        self.persistence.tick();
        if let Some(followers) = self.confirmation.tick(&self.raft) {
            tracing::debug!("a round is late, so voters are asked again");
            followers.into_iter().for_each(|follower| self.raft.send_heartbeat(follower));
        }
        self.judge_room();
        self.tick_backpressure();
        let is_housekeeping_due = self.ticks.is_multiple_of(HOUSEKEEPING_TICKS);
        if is_housekeeping_due {
            self.leading.housekeeping(&mut self.raft, &self.shared.state().meta);
            self.compact_log();
            self.judge_tenure();
        }
        // A leader that has stalled may soon do so again.
        if is_housekeeping_due || self.shared.context.peers.has_declared_itself_slow() {
            let (tenure, is_feeding) = (self.oversight.tenure(), self.rationing.has_parts());
            self.election.hand_over_if_slow_or_leaving(&mut self.raft, tenure, is_feeding);
        }
        let context = &self.shared.context;
        let is_superseded = self.shared.is_superseded.load(Ordering::Relaxed);
        let is_due =
            || TICK.mul_f64(self.ticks as f64) >= context.startup_status.retirement_delay.get();
        if is_superseded
            && is_due()
            && should_retire(
                context.identity.shape,
                context.peers.settled_voters(|stage| stage == Stage::Running),
            )
        {
            return Err(Stop::Superseded);
        }
        Ok(())
    }

    /// Keeps a voter that is catching up from waiting for its applier.
    fn keep_taking_entries(&mut self) {
        let log = self.raft.log();
        if self.throttle.is_holding() || self.handoff.has_backlog(&self.shared, log) {
            self.retention.spill(&self.shared, log, self.raft.applied());
        }
        let is_behind = || self.handoff.is_applier_behind(&self.shared, log);
        if let Some(acknowledgement) = self.throttle.release(is_behind) {
            self.send(vec![acknowledgement]);
        }
    }

    /// Resigns if this leader's disk has held it up for too long, or if it commits nothing.
    fn tick_backpressure(&mut self) {
        let disk_budget = &self.shared.disk_budget;
        let is_writer_idle = self.persistence.unpersisted.is_empty();
        let is_majority_full = || disk_budget.is_majority_waiting_for_room();
        let Context { identity, peers, .. } = &*self.shared.context;
        let could_be_replaced = || {
            let is_alive = |&peer: &ServerId| {
                peers.stage_of(peer).is_some() || peers.is_heard_only_by_others(peer)
            };
            identity.peers().filter(is_alive).count() >= identity.shape.threshold()
                && !is_majority_full()
        };
        if self.backpressure.tick(&self.raft, &disk_budget.now(), is_writer_idle, is_majority_full)
            && !self.shared.context.settings.slow_leader_stays
        {
            tracing::warn!("this server's disk is not keeping up, so it resigns as leader");
        } else if self.headway.tick(&self.raft, self.leading.has_proposals(), could_be_replaced) {
            let limit_s = self.shared.context.settings.resign_after_ms / 1000;
            tracing::warn!(
                "this server has committed nothing for {limit_s} s, so it resigns as leader"
            );
        } else {
            return;
        }
        self.election.resign(&mut self.raft);
    }

    /// Enters the new era, if an operator has chosen this voter's side of a fork.
    fn follow_choice(&mut self) {
        self.history.follow(&self.raft);
        self.history.share_choice();
        let pending = self.history.pending_choice();
        self.shared.has_pending_choice.store(pending.is_some(), Ordering::Relaxed);
        if let Some(choice) = pending.filter(|choice| self.raft.term() < choice.least_term) {
            self.raft.enter_term(choice.least_term, None);
        }
    }

    /// Leaves Raft as a restart would, if this run may have been resumed from a snapshot.
    fn recover_if_in_doubt(&mut self) {
        let peers = &self.shared.context.peers;
        let doubts = peers.doubts();
        if std::mem::replace(&mut self.doubts, doubts) == doubts {
            return;
        }
        if self.recovery.is_recovered() {
            tracing::info!("this voter has been out of contact, and recovers as after a restart");
        }
        self.recovery.doubt(peers.voting_run());
        self.votes = Votes::new(self.recovery.run());
        self.raft.step_down();
    }

    fn tick_recovery(&mut self) {
        let shared = self.shared.clone();
        let state = self.raft.recovery_state();
        let (identity, peers) = (shared.context.identity, &shared.context.peers);
        peers.set_stage(self.recovery.stage(state));
        if self.ticks % RECOVERY_TICKS != 1 {
            return;
        }
        self.note_catching_up();
        let elapsed = TICK * RECOVERY_TICKS as u32;
        let stage_of =
            |voter| peers.stage_for_inquiry(voter, shared.context.settings.silence_limit());
        let silence_of = |voter| peers.silence_of(voter, state.committed.term);
        let actions = self.recovery.tick(state, elapsed, stage_of, silence_of);
        self.carry_out(actions);
        let mut awaited = self.recovery.awaited(state);
        awaited.retain(|&voter| voter != identity.me);
        if awaited.is_empty() && state.leader.is_none() {
            let can_vote =
                |peer| matches!(peers.stage_of(peer), Some(Stage::Electing | Stage::Running));
            awaited.extend(identity.peers().filter(|&peer| !can_vote(peer)));
        }
        shared.awaited.set(awaited);
    }

    /// Ends any suspicion of the log, once it durably has all that its voter may have
    /// acknowledged.
    fn note_catching_up(&mut self) {
        let state = self.raft.recovery_state();
        let has_all = self.recovery.is_recovered()
            && state.leader.is_some()
            && self.raft.has_committed_in_term()
            && self.recovery.tail(state).is_none();
        self.caught_up_at = has_all.then(|| self.caught_up_at.unwrap_or(state.end.index));
        if self.caught_up_at.is_some_and(|index| index <= self.raft.persisted()) {
            self.shared.trust_log();
            self.shared.is_novice.store(false, Ordering::Relaxed);
        }
    }

    fn receive_recovery(&mut self, from: ServerId, message: restart::Message) {
        match message {
            restart::Message::Canvass(bid) if self.is_naming_overdue(bid) => return,
            restart::Message::VoteStands(check) => {
                return self.votes.confirm(&mut self.raft, check);
            }
            restart::Message::Agrees(bid, Some(voter)) if server_of(voter) == from => {
                self.votes.witness(&self.raft, voter, bid)
            }
            _ => {}
        }
        self.note_answer(from, &message);
        let was_recovered = self.recovery.is_recovered();
        self.recovery.set_needs_everyone(self.shared.needs_everyone());
        self.recovery.set_needs_spare(self.shared.needs_spare());
        self.recovery.set_origin(self.shared.origin());
        let is_by_leader = matches!(message, restart::Message::FromLeader(..));
        let held = if let restart::Message::Fetch(held) = message { Some(held) } else { None };
        let mut actions = self.recovery.receive(self.raft.recovery_state(), from, message);
        held.into_iter().for_each(|held| self.shorten_tails(&mut actions, held));
        self.carry_out(actions);
        if self.recovery.is_recovered() && !was_recovered {
            tracing::info!(term = self.raft.term(), "this voter takes part in Raft again");
            self.election.begin(&mut self.raft);
            self.confirmation.acknowledge(self.recovery.held(self.raft.recovery_state()));
            let overruled = self.recovery.overruled();
            if !is_by_leader && !overruled.is_empty() {
                tracing::warn!(
                    event = "voters_overruled",
                    "going on without an answer from {}; if any voter's disk is an old snapshot, \
                     writes that only they have may be lost",
                    overruled.iter().map(|voter| format!("server {voter}")).join(", ")
                );
            }
        }
    }

    fn carry_out(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Send(to, restart::Message::Fetch(held)) => self.fetch_tail(to, held),
                Action::Send(to, message) => self.send_recovery(to, message),
                Action::SendWhenDurable(to, answer) => _ = self.answers.insert(to, answer),
                Action::SendOwnTail(to) => {
                    let tail = recovery::own_tail(&self.raft);
                    self.send_recovery(to, restart::Message::Tail(tail));
                }
                Action::EnterTerm(term, vote) => recovery::enter_term(&mut self.raft, term, vote),
                Action::Warn(term, quorum) => self.shared.context.peers.warn(term, quorum),
                Action::ConfirmLead(asker, run) => {
                    self.confirmation.request_for_restart(asker, run)
                }
            }
        }
    }

    fn answer_restarted(&mut self) {
        for (voter, run) in self.confirmation.take_confirmed_restarts() {
            let answer = self.recovery.lead_confirmed(self.raft.recovery_state(), run);
            answer.into_iter().for_each(|answer| self.send_recovery(voter, answer));
        }
    }

    fn append_fetched_tail(&mut self) {
        let state = self.raft.recovery_state();
        if let Some(tail) = self.recovery.tail(state).filter(|_| state.leader.is_none()) {
            let was_candidate = self.raft.is_candidate();
            recovery::append_tail(&mut self.raft, tail);
            if was_candidate && !self.raft.is_candidate() {
                self.election.stand_again(&mut self.raft);
            }
        }
    }

    /// Makes the answers to restarted voters wait until all of Raft's pending writes are durable.
    fn hold_answers(&mut self) {
        if !self.answers.is_empty() {
            let held = Held { answers: std::mem::take(&mut self.answers), ..Held::default() };
            self.persistence
                .unpersisted
                .push(None, held)
                .into_iter()
                .for_each(|free| self.persisted(free));
        }
    }

    fn send_recovery(&mut self, to: ServerId, message: restart::Message) {
        self.history.follow(&self.raft);
        self.shared.context.peers.send_recovery(to, message, self.history.summary_to(to));
    }

    fn judge_room(&mut self) {
        let before = self.shared.disk_budget.room();
        self.shared
            .disk_budget
            .judge_room(self.raft.log().bytes_after(self.backpressure.checkpointed()));
        if before != Room::None && self.shared.disk_budget.room() == Room::None {
            self.leading.drop_proposals();
        }
    }

    /// How many bytes a leader may add to its log now.
    fn allowance_bytes(&mut self) -> u64 {
        let Context { identity, peers, .. } = &*self.shared.context;
        if peers.is_undecided() {
            return 0;
        }
        let disks = self.shared.disk_budget.now();
        let pausing = identity.peers().filter(|&peer| peers.wants_pause(peer));
        self.pacing.update(&self.raft, &disks, self.ticks, pausing, |peer| {
            peers.can_do(peer, Work::Necessary)
        });
        self.pacing.allowance_bytes(&self.raft, &disks, self.backpressure.checkpointed())
    }

    /// Carries out everything that Raft wants done.
    fn advance(&mut self, mut fetched: Option<Fetched>) -> Result<(), Stop> {
        loop {
            // The little space that is left could be gone before the next tick, so it is checked in
            // every round.
            if self.shared.disk_budget.is_low_on_disk() {
                self.judge_room();
            }
            let allowance_bytes = self.allowance_bytes();
            self.leading.flush(
                &mut self.raft,
                &mut self.confirmation,
                &self.shared,
                allowance_bytes,
            );
            self.answer_restarted();
            if !self.raft.has_ready() {
                self.rationing.feed(&self.shared, &mut self.raft);
            }
            if !self.raft.has_ready() {
                break;
            }
            self.history.follow(&self.raft);
            let mut ready = self.raft.ready();
            let may_send = ready.messages().is_empty() || self.raft.is_leader();
            assert!(may_send, "only a leader sends before its own write is durable");
            self.send(ready.take_messages());
            let committed = ready.take_committed_entries();
            let number = ready.number();
            let may_hurry = !self.persistence.is_write_overdue();
            let (prompt, messages) = ready
                .take_persisted_messages()
                .into_iter()
                .partition(|it| promises_nothing(it) || may_hurry && self.election.is_urgent(it));
            self.send(prompt);
            let job = self.store(&mut ready, fetched.take());
            self.raft.note_queued(ready);
            if let Some(free) = self
                .persistence
                .unpersisted
                .push(job, Held { ready: number, messages, ..Held::default() })
            {
                self.persisted(free);
            }
            let offered = committed.last().map(|entry| entry.index);
            self.handoff.commit(&mut self.raft, committed)?;
            offered.into_iter().for_each(|index| self.raft.note_applied(index));
        }
        self.handoff.feed(&self.shared, &self.raft);
        self.lookahead.enqueue(|index| self.handoff.after(self.raft.log(), index));
        let raft = &self.raft;
        // A learner never stands for election, so Raft would let it believe in a silent leader for
        // ever.
        let is_silent = raft.election_elapsed() > 2 * raft.election_timeout() && !raft.is_voter();
        let leader = raft.leader().filter(|_| !is_silent);
        // A follower whose log is stuck cannot stand either, so its leader may be long gone too.
        let is_overdue = raft.is_election_overdue();
        let is_unsettled = leader.is_none() || !raft.has_committed_in_term();
        let is_electing = is_overdue || is_unsettled && !self.recovery.is_left_out(raft.term());
        self.shared.is_electing.store(is_electing, Ordering::Relaxed);
        let is_being_named =
            leader.is_none() && self.recovery.is_being_named(raft.recovery_state());
        self.shared.is_being_named.store(is_being_named, Ordering::Relaxed);
        let leadership = Leadership { leader, term: raft.term() };
        if leadership != self.shared.leadership.get() {
            if raft.is_leader() {
                tracing::info!(term = raft.term(), "this server leads");
            }
            self.shared.context.counters.elections.inc_by(leader.is_some().into());
            self.shared.leadership.set(leadership);
            leader.into_iter().for_each(|leader| self.name_the_overruled(leader));
        }
        Ok(())
    }

    /// Takes a `Ready`'s snapshot and entries into the log, and makes the job that will put them on
    /// disk. A commit index alone is not worth a write.
    fn store(&mut self, ready: &mut Ready, fetched: Option<Fetched>) -> Option<Job> {
        if !ready.must_sync() {
            return None;
        }
        self.pass_on_replaced(ready);
        let mut installed = None;
        if !ready.snapshot().is_empty() {
            let metadata = ready.snapshot().get_metadata();
            let base = Base { index: metadata.index, term: metadata.term };
            let staged = fetched.expect("Raft is only given snapshots that are here").staged;
            installed = Some(self.handoff.install(staged, base));
            self.retention.forget_archive(self.raft.log_mut());
            self.raft.log_mut().reset(base);
        }
        let is_new = ready.entries().first().is_none_or(|first| first.index > self.handoff.due());
        assert!(is_new, "a committed entry is never replaced");
        let now = self.shared.context.env.now();
        Some(self.persistence.store(&mut self.raft, ready, installed, now))
    }

    fn persisted(&mut self, Held { ready, messages, answers }: Held) {
        self.raft.note_persisted(ready);
        // A snapshot counts as applied once it is durable, even if no entry ever follows it.
        let base = self.raft.log().tail_base().index;
        if self.raft.applied() < base && base <= self.raft.persisted() {
            self.raft.note_applied(base);
        }
        self.send(messages);
        answers.into_iter().for_each(|(to, answer)| self.send_recovery(to, answer));
    }

    fn send(&mut self, messages: Vec<Message>) {
        if self.doubts != self.shared.context.peers.doubts() || !self.recovery.is_recovered() {
            return;
        }
        for message in messages {
            let is_behind = || self.handoff.is_applier_behind(&self.shared, self.raft.log());
            let Some(mut message) = self.throttle.pass(message, is_behind) else { continue };
            if self.leading.is_needless(&self.raft, &message)
                || self.votes.is_needless(&message)
                || self.rationing.is_needless(&message)
            {
                continue;
            }
            self.election.sending(&self.raft, &message);
            if message.msg_type == MessageType::MsgHeartbeat {
                recovery::name_commit_term(&self.raft, &mut message);
            }
            let to = message.to;
            let [rationed_bytes, page_bytes] =
                Rationing::bytes_of(&self.shared, &self.raft, &message);
            let history = self.history.summary_for(&message);
            let is_vote = message.msg_type == MessageType::MsgRequestVoteResponse;
            let run = is_vote.then(|| self.recovery.run());
            let round = confirmation::round_for(&mut self.confirmation, &self.raft, &message);
            let preceding = contents::preceding(&self.raft, &message);
            let message = RaftMessage { preceding, ..wire::encode(message, round, history, run) };
            if rationed_bytes > 0 {
                self.excuse_bulk();
            }
            let last_index = message.index + message.entries.len() as u64;
            let message = self.compressor.compress(message);
            if self.rationing.must_split(&self.shared, to, rationed_bytes) {
                self.rationing.split(&message, last_index);
                continue;
            }
            if takeover::is_bulk(&message) {
                self.excuse_bulk();
            }
            if !self.shared.context.peers.notify(server_of(to), Notice::Raft(message)) {
                self.raft.report_unreachable(to);
            }
            let may_yield = self.raft.has_committed_in_term();
            self.rationing.note_sent(
                &self.shared,
                server_of(to),
                rationed_bytes + page_bytes,
                may_yield,
            );
        }
    }

    fn compact_log(&mut self) {
        // Shortening the tail costs a write, which could take the ballast that an election needs.
        let is_saving = self.shared.is_electing.load(Ordering::Relaxed)
            && self.shared.disk_budget.own_room() >= Room::Reserve;
        let expendable = if is_saving { 0 } else { self.backpressure.expendable(&self.raft) };
        if let Some(base) = self.retention.trim(&self.shared, self.raft.log_mut(), expendable) {
            self.persistence.save_base(base, self.raft.log(), self.backpressure.checkpointed());
        }
    }
}
