//! A server of the set that votes: it runs Raft, and applies the log to its index.
//!
//! A record passes through three tasks:
//!
//! 1. The [`driver`] owns Raft's state machine ([`library`]). It takes [`event`]s from the peers and
//!    from the other tasks, and never waits for a disk.
//! 2. The [`writer`] makes the driver's [`log`] durable.
//! 3. The applier ([`apply`]) applies committed entries to the index, and publishes each new state.
//!
//! Beside them, [`reads`] gets read indexes, [`watches`] reports puts to waiting
//! reads, [`snapshot`] copies the index for a voter that is too far behind, and [`disk_budget`]
//! measures the room for it all. The tasks see each other only through [`shared`].
//!
//! When the role is to move, a voter keeps an [`estate`] of entries, which each [`heir`] follows.

mod apply;
mod appointment;
mod backlog;
mod change_log;
mod comparing;
mod copied;
mod currency;
mod disk_budget;
mod driver;
mod estate;
mod event;
mod go_on;
mod handover;
mod heir;
mod joining;
mod library;
mod log;
mod parts;
mod proposers;
mod reads;
mod replaced;
mod shared;
mod snapshot;
mod storage;
mod watches;
mod wire;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use shardwright_api::{Error, Name, SnapshotProgress, Time};
use shardwright_core::flaws::Flaw;
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::index::{self, IndexError};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::membership::{RaftId, raft_id};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::model::rows::Value;
use shardwright_core::model::set::SetView;
use shardwright_core::policy::room::Room;
use shardwright_core::recovery::{Stage, restart};
use shardwright_core::state::abandon::Interest;
use shardwright_core::state::query::{AnyQuery, Query, Reach};
use shardwright_core::state::read::State;
use shardwright_core::voting::disk_budget::may_use_last_room;
use shardwright_core::voting::poll::Standing;
use shardwright_core::voting::takeover;
use shardwright_env::MovingAverage;
use shardwright_runtime::context::Context;
use shardwright_runtime::crew::Crew;
use shardwright_runtime::rpc::message::{
    Commit, Notice, RaftMessage, RaftPart, Reply, SnapshotRequest, WatchRequest,
};
use shardwright_runtime::rpc::peers::Responder;

use self::apply::lookahead::Lookahead;
use self::change_log::ChangeLog;
pub(crate) use self::copied::explain_peers;
pub use self::currency::{stop_vouching, vouch_for_log};
pub use self::disk_budget::DiskBudget;
use self::driver::Driver;
pub use self::estate::Estate;
use self::event::{Event, Proposal};
pub use self::go_on::{GO_ON, GoOnAnswer};
pub use self::heir::Heir;
use self::parts::Joiner;
use self::proposers::Proposers;
use self::reads::Reads;
pub use self::replaced::{NOTE as REPLACED, Replaced};
use self::shared::Shared;
use self::snapshot::source::SnapshotSource;
pub use self::storage::{VoterStorage, check_fit};
use self::watches::Watches;
pub use self::wire::record_bytes;
use crate::pack_table::PackTableObserver;
use crate::turns::{self, QueryThreads};

/// A smaller index is not worth making `settled` wait for its next checkpoint.
const LARGE_INDEX_BYTES: u64 = 4 << 20;

/// A proposal is sent again after this long, in case it was lost. The delay doubles up to the next
/// constant.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LAST_RETRY: Duration = Duration::from_secs(4);
/// But it first waits this many times as long as proposals have lately taken. If all are late, none is lost,
/// and their copies would enter the log and make them later. See `journal/runs/overload-on-free-cores.md`.
const USUAL_WAITS: u32 = 3;

/// A running voter, as the rest of the server sees it.
pub struct Voter {
    shared: Arc<Shared>,
    proposers: Arc<Proposers>,
    reads: Arc<Reads>,
    watches: Arc<Watches>,
    snapshot_source: Arc<SnapshotSource>,
    threads: QueryThreads,
    joiner: Mutex<Joiner>,
    /// How long its proposals have lately taken to be applied.
    usual_wait: MovingAverage,
}

impl Voter {
    /// Starts the voter's tasks. The `observer` is told of every change to its set's pack
    /// table.
    pub fn start(
        context: &Arc<Context>,
        incarnation: Incarnation,
        storage: VoterStorage,
        observer: Arc<dyn PackTableObserver>,
    ) -> Arc<Voter> {
        let (shared, inbox) = Shared::new(context, &storage);
        let VoterStorage { log, recovered, archived, backlog, owed, machine, .. } = storage;
        let proposers = Proposers::new(&shared);
        let reads = Reads::new(&shared);
        let watches = Watches::new(&shared);
        let lookahead = Lookahead::new(&shared);
        let snapshot_source = SnapshotSource::new(&shared);
        let writes = writer::start(&shared, log, owed);
        let applies = apply::start(&shared, incarnation, machine, observer, &watches, &lookahead);
        let id = raft_id(context.identity.me, incarnation);
        let stored = (recovered, archived, backlog);
        let driver = Driver::new(&shared, id, stored, writes, applies, &lookahead);
        let crew = &shared.crew;
        crew.spawn_urgent(context.vital(driver.run(inbox)));
        crew.spawn_vital(snapshot::run(shared.clone(), reads.clone()));
        crew.spawn_vital(copied::run(shared.clone()));
        crew.spawn_vital(snapshot_source.clone().run());
        crew.spawn(shared.disk_budget.clone().run());
        crew.spawn(lookahead.run());
        crew.spawn_urgent(proposers.clone().run());
        crew.spawn_urgent(reads.clone().run());
        crew.spawn(watches.clone().run());
        let threads = QueryThreads::new(&context.env);
        let voter = Arc::new(Voter {
            shared,
            proposers,
            reads,
            watches,
            snapshot_source,
            threads,
            joiner: Mutex::default(),
            usual_wait: MovingAverage::default(),
        });
        voter.crew().spawn(voter.clone().compare_states());
        voter
    }

    /// The tasks that last for as long as this server votes.
    pub fn crew(&self) -> &Crew {
        &self.shared.crew
    }

    /// Ends them, because another set votes now.
    pub fn retire(&self) {
        self.shared.crew.dismiss();
        self.shared.leadership.set(Default::default());
    }

    /// What it keeps for the servers of that set.
    pub fn estate(&self) -> Arc<Estate> {
        self.shared.estate.clone()
    }

    pub(crate) fn set_view_of(&self, meta: &ClusterMeta) -> SetView {
        meta.own_set_view(self.shared.context.identity.span())
    }

    /// What this server has applied. It may be stale; see [`Voter::current`].
    pub fn state(&self) -> State {
        self.shared.state()
    }

    /// A state that includes every write acknowledged, by any server, before this call.
    pub async fn current(&self) -> State {
        self.reads.current().await
    }

    /// Waits until `find` finds something in what this server has applied.
    pub async fn wait<T>(&self, find: impl FnMut(&ClusterMeta) -> Option<T>) -> T {
        self.shared.wait(find).await
    }

    pub(crate) fn peek_catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        self.shared.peek_catalog(look)
    }

    pub(crate) fn change_log(&self) -> MutexGuard<'_, ChangeLog> {
        self.shared.change_log.lock()
    }

    /// Answers a query linearizably.
    pub async fn ask<Q: Query>(&self, query: Q) -> Result<Q::Found, Error> {
        let state = self.state_for(Q::REACH).await;
        let now = self.shared.context.peers.time();
        if Q::REACH == Reach::Row {
            return Ok(self.look_up(state, move |state| query.answer_at(state, now)).await??);
        }
        let sent: Option<AnyQuery> = (Q::REACH == Reach::Listing).then(|| query.clone().into());
        let bucket = sent.as_ref().and_then(AnyQuery::listed_bucket);
        Ok(self.query(Q::REACH, bucket, state, move |state| query.answer_at(state, now)).await??)
    }

    /// A value as this server has applied it, which may be stale, and the Raft index of that state.
    /// It is `None` if the lookup would need the disk.
    pub fn guess(&self, name: &Name) -> Option<(u64, Value)> {
        let (state, now) = (self.state(), self.shared.context.peers.time());
        Some((state.meta.applied, name.answer_at(&state.cached(), now).ok()?.ok()?))
    }

    /// Looks the name up linearizably. Returns `None` if nothing has been applied since the guess,
    /// which is then correct.
    pub async fn check_guess(&self, name: &Name, applied: u64) -> Result<Option<Value>, Error> {
        let state = self.state_for(Reach::Row).await;
        if state.meta.applied == applied {
            return Ok(None);
        }
        let (name, now) = (name.clone(), self.shared.context.peers.time());
        Ok(Some(self.look_up(state, move |state| name.answer_at(state, now)).await??))
    }

    async fn state_for(&self, reach: Reach) -> State {
        let is_hasty = reach == Reach::Row && Flaw::SkipReadIndex.is_planted();
        if is_hasty { self.state() } else { self.current().await }
    }

    /// Runs a query for a few rows. It is tried on the cache first, since that is not worth a blocking
    /// thread.
    pub(crate) async fn look_up<T: Send + 'static>(
        &self,
        state: State,
        query: impl Fn(&State) -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        match query(&state.cached()) {
            Err(IndexError::Uncached) => self.query(Reach::Row, None, state, query).await,
            found => found.map_err(|error| self.fail(error)),
        }
    }

    /// Runs a query on a blocking thread, in its [turn](turns). Dropping the future ends the query.
    pub(crate) async fn query<T: Send + 'static>(
        &self,
        reach: Reach,
        listed_bucket: Option<&str>,
        state: State,
        query: impl Fn(&State) -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let interest = Interest::default();
        let (state, turn) = (state.while_wanted(&interest), turns::of_bucket(listed_bucket));
        let found = self.threads.of(reach).run_for(turn, move || query(&state)).await;
        found.map_err(|error| self.fail(error))
    }

    /// Reads the index for the cluster's own work, on a thread that may wait for the disk. A failure
    /// stops the server.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.threads.of(Reach::Upkeep).run(read).await.map_err(|error| self.fail(error))
    }

    fn fail(&self, error: IndexError) -> Error {
        self.shared.context.stop(error.clone().into());
        Error::Unavailable(error.to_string())
    }

    /// Sends a record to one leader after another, until `outcome` finds its effect in the applied
    /// state.
    pub async fn propose<T>(
        &self,
        record: &Record,
        outcome: impl FnMut(&ClusterMeta) -> Option<T>,
    ) -> T {
        tokio::select! {
            biased;
            outcome = self.wait(outcome) => outcome,
            never = self.keep_proposing(record) => match never {},
        }
    }

    /// The same for a record that has an [`Effect`]. It stays cheap however many are in flight.
    pub async fn decide(&self, record: Arc<Record>) -> Effect {
        let env = &self.shared.context.env;
        let began = env.now();
        let effect = tokio::select! {
            biased;
            effect = self.proposers.effect_of(&record) => effect,
            never = self.keep_proposing(&record) => match never {},
        };
        self.usual_wait.add(env.since(began).min(LAST_RETRY), 1.0 / 8.0);
        effect
    }

    /// Sends a record to the leader once. The caller must notice by itself if the record is lost.
    pub fn propose_once(&self, record: Record) {
        if let Some(leader) = self.leader() {
            self.shared.context.peers.notify(leader, Notice::Propose(record));
        }
    }

    async fn keep_proposing(&self, record: &Record) -> std::convert::Infallible {
        let _waiting = self.shared.count_as_waiting();
        let mut retry = (self.usual_wait.get() * USUAL_WAITS).clamp(FIRST_RETRY, LAST_RETRY);
        loop {
            let (leader, deposed) = self.await_leader().await;
            self.shared.context.peers.notify(leader, Notice::Propose(record.clone()));
            retry = match self.shared.context.env.timeout(retry, deposed).await {
                Some(()) => FIRST_RETRY,
                None => LAST_RETRY.min(retry * 2),
            };
        }
    }

    /// Waits for a leader. Returns it, and a future that completes when it is deposed.
    pub async fn await_leader(&self) -> (ServerId, impl Future<Output = ()>) {
        self.shared.await_leader().await
    }

    /// The leader, if this voter knows of one.
    pub fn leader(&self) -> Option<ServerId> {
        self.shared.leader()
    }

    /// While there is no leader, the voters that an election is waiting for.
    pub fn awaited(&self) -> Vec<ServerId> {
        self.shared.awaited.get()
    }

    /// Why no deadline will end that wait, if none will.
    pub fn endless_wait(&self) -> Option<String> {
        const CHOICE: &str =
            "after a fork, this voter takes entries only from voters that were kept";
        let has_choice = self.shared.has_pending_choice.load(Ordering::Relaxed);
        match (has_choice, self.endless_recovery()) {
            (true, Some(why)) => Some(format!("{CHOICE}; {why}")),
            (true, None) => Some(CHOICE.into()),
            (false, why) => why,
        }
    }

    /// Why this voter, or a peer, does not get past its restart by any deadline.
    fn endless_recovery(&self) -> Option<String> {
        let context = &self.shared.context;
        if context.peers.stage_of(context.identity.me) != Some(Stage::Restarted) {
            copied::explain_peers(context)
        } else if self.shared.is_set_to_wait() {
            Some("`wait_for_all_voters` is set".into())
        } else if let Some(why) = copied::explain_origin(self.shared.origin()) {
            Some(why)
        } else if self.shared.is_copy.load(Ordering::Relaxed) {
            Some(copied::explain())
        } else {
            self.shared.needs_spare().then(|| copied::explain_spare(context))
        }
    }

    /// The batches that Raft has removed from this voter's log.
    pub fn replaced(&self) -> &Replaced {
        &self.shared.replaced
    }

    /// Whether a restart could not rule out that the Raft log is a copy, and would so need more than a majority.
    pub fn would_start_as_copy(&self) -> bool {
        self.shared.would_start_as_copy.load(Ordering::Relaxed) || self.shared.doubts_disk()
    }

    /// The latest Raft term that this voter knows of.
    pub fn term(&self) -> u64 {
        self.shared.leadership.get().term
    }

    /// Whether this voter believes that it leads.
    pub fn is_leader(&self) -> bool {
        self.leader() == Some(self.shared.context.identity.me)
    }

    /// Makes it leave at least this time between two rounds, while it leads.
    pub fn space_rounds(&self, gap: Duration) {
        *self.shared.round_gap.lock() = gap;
    }

    /// Whether this incarnation is a voter, and has checkpointed that fact. Until then the voters
    /// could all restart into the joint configuration, and again need the vote of the disk that it
    /// replaced.
    pub fn is_settled_voter(&self, id: RaftId) -> bool {
        !self.shared.is_superseded.load(Ordering::Relaxed)
            && self.shared.checkpoint.get().membership.is_settled_voter(id)
    }

    /// Whether a majority with this voter has chosen its leader, and only gives notice to the rest.
    pub fn is_about_to_have_leader(&self) -> bool {
        self.shared.is_being_named.load(Ordering::Relaxed)
    }

    /// The size on disk of the Raft log, its archive and the index.
    pub fn disk_bytes(&self) -> u64 {
        self.shared.log_disk_bytes.load(Ordering::Relaxed)
            + self.disk_budget().archive_bytes()
            + self.shared.index.disk_bytes()
    }

    /// The number of the index's oldest read from the disk that is under way.
    pub fn oldest_index_read(&self) -> Option<u64> {
        self.shared.index.oldest_read()
    }

    /// Whether the index has yet to be flushed or compacted through this Raft index, during which
    /// its files can take twice their final size. A small index does not matter.
    pub fn has_index_work(&self, through: u64) -> bool {
        let Shared { index, index_rests_at, .. } = &*self.shared;
        let large_bytes = LARGE_INDEX_BYTES / if self.disk_budget().is_tight() { 16 } else { 1 };
        index.disk_bytes() >= large_bytes && index_rests_at.load(Ordering::Relaxed) < through
    }

    /// The room that this voter and the others have for the Raft log and the index.
    pub fn disk_budget(&self) -> &DiskBudget {
        &self.shared.disk_budget
    }

    /// How far this voter has got with copying a snapshot, if it is copying one.
    pub fn snapshot_progress(&self) -> Option<SnapshotProgress> {
        self.shared.copying.get()
    }

    /// The last Raft entry that the index holds durably.
    pub fn checkpointed(&self) -> u64 {
        self.shared.checkpoint.peek(|meta| meta.applied)
    }
}

// Messages from the peers.
impl Voter {
    /// Takes the leader's notice that an entry is committed.
    pub fn learn_commit(&self, commit: Commit) {
        self.shared.learn_commit(commit);
    }

    /// Answers a voter or an heir that is copying a snapshot from this one.
    pub fn serve_snapshot(&self, pass: u64, request: SnapshotRequest, responder: Responder) {
        let Context { identity, peers, .. } = &*self.shared.context;
        let set = peers.set_of(responder.asker);
        match set == identity.set() || self.peek_catalog(|catalog| catalog.voting.heir == Some(set))
        {
            true => self.snapshot_source.serve(pass, request, responder),
            false => responder.reply(Reply::Refused),
        }
    }

    /// Answers a server whose reads wait for keys to be put.
    pub fn serve_watch(&self, request: WatchRequest, responder: Responder) {
        self.watches.serve(request, responder);
    }

    /// The time with which this server would date a batch, unless it must hear more clocks first.
    pub fn time_for_log(&self) -> Option<Time> {
        self.shared.context.peers.time_for_log(self.shared.passed_ms())
    }

    /// Puts a record in the log, if this server leads.
    pub fn take_proposal(&self, proposer: ServerId, record: Record) {
        if self.shared.estate.has_handed_over()
            || self.disk_budget().room() == Room::None
                && !may_use_last_room(&record, &self.state().meta)
        {
            return;
        }
        // Nobody waits for watermarks to commit, and they are most of an idle cluster's records.
        let waiter = (!matches!(record, Record::Watermarks(..))).then_some(proposer);
        let mut data = record.encode();
        let undated_bytes = data.len();
        if matches!(record, Record::Batch(_) | Record::Expire(_)) {
            let Some(time) = self.time_for_log() else {
                return tracing::debug!("dropped a proposal, since the time is not known yet");
            };
            data = Record::date(data, time);
        }
        // Its proposer sends it again, from its own copy.
        if record.has_changed_in(&data[..undated_bytes]) {
            return self.shared.context.report_memory_error("a batch, here or on its way here");
        }
        self.shared.offer(Event::Propose(Proposal {
            data: Bytes::from(data),
            undated_bytes,
            waiter,
        }));
    }

    /// Tells a follower of each commit at once for a while, if this server leads.
    pub fn send_commits_to(&self, follower: ServerId) {
        self.shared.offer(Event::WantCommits(follower));
    }

    /// Answers with a read index, if this server leads.
    pub fn confirm_read(&self, responder: Responder) {
        self.shared.offer(Event::ReadIndex(responder));
    }

    /// Answers a follower's poll.
    pub fn answer_poll(&self, from: ServerId, number: u64) {
        self.shared.offer(Event::Poll { from, number });
    }

    /// Takes a voter's answer to a poll.
    pub fn take_standing(&self, from: ServerId, number: u64, standing: Standing) {
        self.shared.offer(Event::Polled { from, number, standing });
    }

    /// Takes a message about the leader's delays.
    pub fn take_over(&self, from: ServerId, term: u64, message: takeover::Message) {
        self.shared.offer(Event::Takeover { from, term, message });
    }

    /// Takes a Raft message. It is dropped if it is malformed.
    pub fn step(&self, from: ServerId, message: RaftMessage) {
        if let Some(received) = wire::decode(message, from) {
            self.shared.offer(Event::Message(Box::new(received)));
        }
    }

    /// Takes a part of one.
    pub fn take_part(&self, from: ServerId, part: RaftPart) {
        let whole = self.joiner.lock().take(from, part);
        whole.into_iter().for_each(|message| self.step(from, message));
    }

    /// Takes a message by which voters recover from a restart. It is dropped if it is malformed.
    pub fn take_recovery(&self, from: ServerId, message: restart::Message, history: Lineage) {
        if message.is_well_formed() {
            self.shared.offer(Event::Recovery { from, message: Box::new(message), history });
        }
    }

    /// Compares a history that a peer has sent with this voter's.
    pub fn compare_history(&self, from: ServerId, history: Lineage, is_own: bool) {
        self.shared.offer(Event::History { from, history, is_own });
    }

    /// The connection to a peer has broken.
    pub fn connection_broken(&self, peer: ServerId) {
        self.shared.offer(Event::Lost(peer));
    }
}
