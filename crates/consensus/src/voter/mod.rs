//! Order: Raft, and the state that comes of it.
//!
//! Raft itself is the `raft` crate, a state machine with no I/O. The [`driver`] task feeds it and
//! never waits for a disk: the [`writer`] task makes its log durable, and the [`applier`] task
//! applies what is committed. The rest of the server needs three things from here: to propose a
//! record, to get a state that is current, and to follow the pack table.

mod applier;
mod backpressure;
mod catch_up;
mod change_log;
mod confirmation;
mod driver;
mod election;
mod event;
mod handoff;
mod history;
mod leading;
mod log;
mod lookahead;
mod pacing;
mod persistence;
mod reads;
mod recovery;
mod retention;
mod room;
mod snapshot;
mod spacing;
mod table_loader;
mod unpersisted;
mod votes;
mod watches;
mod wire;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::{Error, Name, SnapshotProgress};
use shardwright_core::catalog::Catalog;
use shardwright_core::flaws::Flaw;
use shardwright_core::head::Head;
use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::index::{self, Index, IndexError};
use shardwright_core::machine::Machine;
use shardwright_core::membership::{RaftId, raft_id};
use shardwright_core::query::State;
use shardwright_core::question::{Question, Reach};
use shardwright_core::record::Record;
use shardwright_core::recovery::lineage::Lineage;
use shardwright_core::recovery::restart;
use shardwright_core::room::Room;
use shardwright_core::rows::Value;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Commit, Notice, RaftMessage};
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;
use shardwright_store::archive::{self, ArchiveFile};
use shardwright_store::{Base, LogWrite, RaftLog, Recovered};
use tokio::sync::mpsc;

use self::change_log::ChangeLog;
use self::driver::Driver;
use self::event::Event;
use self::leading::Proposal;
use self::lookahead::Lookahead;
use self::reads::Reads;
use self::room::Gauge;
pub use self::room::Limits;
use self::snapshot::source::Exports;
use self::watches::Watches;
pub use self::wire::record_bytes;
use crate::pack_table::PackTableObserver;

/// Messages beyond this many are dropped, as if the network had lost them.
const EVENT_QUEUE: usize = 16_384;

/// A proposal is sent again after this long, in case it was lost, and then ever less often.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LAST_RETRY: Duration = Duration::from_secs(4);

/// A voter's part of the data directory.
pub struct VoterStorage {
    log: RaftLog,
    recovered: Recovered,
    archived: Vec<ArchiveFile>,
    /// What must be written to `log` for it to match `recovered`.
    owed: Vec<LogWrite>,
    index: Arc<dyn Index>,
    machine: Machine,
    state: State,
    limits: Limits,
}

impl VoterStorage {
    pub fn load(context: &Context) -> Result<VoterStorage, Stop> {
        let (mut log, mut recovered) =
            RaftLog::open(context.disk.clone(), context.identity.owner())?;
        let limits = Limits::new(&context.settings, context.disk.space()?.total_bytes);
        log.limit_segment_bytes(limits.log_bytes / 4);
        let index = context.index_dir.open()?;
        let mut machine = Machine::open(index.clone(), context.identity.shape)?;
        let (state, _) = machine.publish();
        let applied = Base { index: state.head.applied, term: state.head.term };
        let Some(offset) = applied.index.checked_sub(recovered.base.index) else {
            return Err(Stop::Restart("the index is older than the start of the Raft log".into()));
        };
        let logged_term = match offset.checked_sub(1) {
            Some(at) => recovered.entries.get(at as usize).map(|entry| entry.term),
            None => Some(recovered.base.term),
        };
        let ballot = &mut recovered.ballot;
        ballot.commit = ballot.commit.max(applied.index);
        let mut owed = Vec::new();
        if logged_term != Some(applied.term) {
            // The last run ended with a snapshot or a checkpoint ahead of the log, or the log is a new
            // incarnation's. The reset goes to disk with the next write.
            if ballot.term < applied.term {
                (ballot.term, ballot.vote) = (applied.term, 0);
            }
            owed = vec![LogWrite::Reset(applied), LogWrite::Ballot(*ballot)];
            (recovered.base, recovered.entries) = (applied, Vec::new());
        }
        let archived = archive::open(&*context.disk, context.identity.owner(), recovered.base)?;
        Ok(VoterStorage { log, recovered, archived, owed, index, machine, state, limits })
    }

    /// The incarnation whose votes and entries are in the Raft log.
    pub fn incarnation(&self) -> Incarnation {
        self.log.incarnation()
    }

    /// Reads the whole index. Loading has read the Raft log already.
    pub fn verify(&self) -> Result<(), Stop> {
        self.index.scrub(u64::MAX)?;
        // The index is sound, so the damage may be in a table that was copied for a snapshot. Those are
        // verified only as they arrive, and every later run would try to install it again.
        self.index.discard_copies();
        Ok(())
    }
}

/// Who leads, as far as this server knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Leadership {
    leader: Option<ServerId>,
    term: u64,
}

pub struct Voter {
    context: Arc<Context>,
    events: mpsc::Sender<Event>,
    index: Arc<dyn Index>,
    state: Watch<State>,
    /// The state that a restart would begin from.
    checkpoint: Watch<Arc<Head>>,
    leadership: Watch<Leadership>,
    /// While there is no leader, the voters that an election is waiting for.
    awaited: Watch<Vec<ServerId>>,
    lookahead: Lookahead,
    reads: Reads,
    watches: Watches,
    pub(crate) change_log: Mutex<ChangeLog>,
    exports: Exports,
    /// A leader's latest offer of a snapshot, until the driver has been given one.
    offered: Watch<Option<raft::eraftpb::Message>>,
    copying: Watch<Option<SnapshotProgress>>,
    log_disk_bytes: AtomicU64,
    archive_bytes: AtomicU64,
    /// Its seat has passed to a later incarnation.
    is_superseded: AtomicBool,
    /// It knows of no leader that has committed an entry of its own.
    is_electing: AtomicBool,
    /// A tick waits among the driver's events.
    is_tick_pending: AtomicBool,
    gauge: Gauge,
}

impl Voter {
    pub fn start(
        context: &Arc<Context>,
        incarnation: Incarnation,
        durable: VoterStorage,
        observer: Arc<dyn PackTableObserver>,
    ) -> Arc<Voter> {
        let VoterStorage { log, recovered, archived, owed, index, machine, state, limits } =
            durable;
        let (events, inbox) = mpsc::channel(EVENT_QUEUE);
        let voter = Arc::new(Voter {
            context: context.clone(),
            events,
            index,
            change_log: Mutex::new(ChangeLog::new(
                state.head.applied,
                context.settings.feed_rows as usize,
            )),
            checkpoint: Watch::new(state.head.clone()),
            state: Watch::new(state),
            leadership: Watch::new(Leadership::default()),
            awaited: Watch::new(Vec::new()),
            lookahead: Lookahead::default(),
            reads: Reads::default(),
            watches: Watches::default(),
            exports: Exports::default(),
            offered: Watch::new(None),
            copying: Watch::new(None),
            log_disk_bytes: AtomicU64::new(log.disk_bytes()),
            archive_bytes: AtomicU64::new(archived.iter().map(|file| file.bytes).sum()),
            is_superseded: AtomicBool::new(false),
            is_electing: AtomicBool::new(true),
            is_tick_pending: AtomicBool::new(false),
            gauge: Gauge::new(limits),
        });
        let writes = writer::start(&voter, log, owed);
        let applies = applier::start(&voter, incarnation, machine, observer);
        let id = raft_id(context.identity.me, incarnation);
        let driver = Driver::new(voter.clone(), id, recovered, archived, writes, applies);
        // Even a cached lookup can wait for a lock, so none shares Raft's thread.
        context.env.spawn_alone("raft", Box::pin(context.vital(driver.run(inbox))));
        context.spawn_vital(snapshot::run(voter.clone()));
        context.spawn_vital(snapshot::source::run(voter.clone()));
        context.env.spawn(room::run(voter.clone()));
        context.env.spawn(lookahead::run(voter.clone()));
        context.env.spawn(reads::run(voter.clone()));
        context.env.spawn(watches::run(voter.clone()));
        voter
    }

    /// What this server has applied. It may be stale; see [`Voter::current`].
    pub fn state(&self) -> State {
        self.state.get()
    }

    pub(crate) fn peek_catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        self.state.peek(|state| look(&state.head.catalog))
    }

    /// Waits until `find` finds something in what this server has applied.
    pub async fn wait<T>(&self, mut find: impl FnMut(&Head) -> Option<T>) -> T {
        self.state.wait(|state| find(&state.head)).await
    }

    /// Answers a question from a state that is current.
    pub async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Found, Error> {
        let state = self.state_for(Q::REACH).await;
        Ok(self.query(Q::REACH, state, move |state| question.answer(state)).await??)
    }

    /// What a name stands for in what this server has applied, and how far that is; unless
    /// finding out would take the disk.
    pub fn guess(&self, name: &Name) -> Option<(u64, Value)> {
        let state = self.state();
        Some((state.head.applied, state.cached().value(name).ok()?.ok()?))
    }

    /// What it stands for in a state that is current, unless that is the one it was guessed from.
    pub async fn check_guess(&self, name: &Name, applied: u64) -> Result<Option<Value>, Error> {
        let state = self.state_for(Reach::Row).await;
        if state.head.applied == applied {
            return Ok(None);
        }
        let name = name.clone();
        Ok(Some(self.query(Reach::Row, state, move |state| state.value(&name)).await??))
    }

    async fn state_for(&self, reach: Reach) -> State {
        let is_hasty = reach == Reach::Row && Flaw::SkipReadIndex.is_planted();
        if is_hasty { self.state() } else { self.current().await }
    }

    /// Like [`Voter::read`], but a row or two that are cached are not worth a thread.
    pub async fn query<T: Send + 'static>(
        &self,
        reach: Reach,
        state: State,
        query: impl Fn(&State) -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        match (reach == Reach::Row).then(|| query(&state.cached())) {
            None | Some(Err(IndexError::Uncached)) => self.read(move || query(&state)).await,
            Some(found) => found.map_err(|error| self.fail(error)),
        }
    }

    /// Reads the index, on a thread that may wait for the disk. A failure stops the server.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> index::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        self.context.env.blocking(read).await.map_err(|error| self.fail(error))
    }

    fn fail(&self, error: IndexError) -> Error {
        self.context.stop(error.clone().into());
        Error::Unavailable(error.to_string())
    }

    /// Sends a record to one leader after another, until `outcome` finds its effect.
    pub async fn propose<T>(&self, record: &Record, outcome: impl FnMut(&Head) -> Option<T>) -> T {
        tokio::select! {
            biased;
            outcome = self.wait(outcome) => outcome,
            never = self.keep_proposing(record) => match never {},
        }
    }

    /// Sends a record to the leader once, for those who will notice by themselves if it is lost.
    pub fn propose_once(&self, record: Record) {
        if let Some(leader) = self.leader() {
            self.context.peers.notify(leader, Notice::Propose(record));
        }
    }

    async fn keep_proposing(&self, record: &Record) -> std::convert::Infallible {
        let mut retry = FIRST_RETRY;
        loop {
            let (leader, deposed) = self.await_leader().await;
            self.context.peers.notify(leader, Notice::Propose(record.clone()));
            retry = match self.context.env.timeout(retry, deposed).await {
                Some(()) => FIRST_RETRY,
                None => LAST_RETRY.min(retry * 2),
            };
        }
    }

    /// Waits for a leader. Returns it, and a future that completes when it is one no more.
    pub async fn await_leader(&self) -> (ServerId, impl Future<Output = ()>) {
        let (leader, was) = self.leadership.wait(|now| Some((now.leader?, *now))).await;
        (leader, self.leadership.wait(move |now| (*now != was).then_some(())))
    }

    pub fn leader(&self) -> Option<ServerId> {
        self.leadership.get().leader
    }

    /// While there is no leader, the voters that an election is waiting for.
    pub fn awaited(&self) -> Vec<ServerId> {
        self.awaited.get()
    }

    pub fn term(&self) -> u64 {
        self.leadership.get().term
    }

    pub fn is_leader(&self) -> bool {
        self.leader() == Some(self.context.identity.me)
    }

    /// Whether an incarnation votes, and would know so after a restart. Until then the voters could
    /// all forget that its swap is over, and go on needing the vote of the disk that it replaced.
    pub fn is_settled_voter(&self, id: RaftId) -> bool {
        !self.is_superseded.load(Ordering::Relaxed)
            && self.checkpoint.get().membership.is_settled_voter(id)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.log_disk_bytes.load(Ordering::Relaxed) + self.archive_bytes() + self.index.disk_bytes()
    }

    /// What the Raft entries that are kept for other voters take on disk.
    pub fn archive_bytes(&self) -> u64 {
        self.archive_bytes.load(Ordering::Relaxed)
    }

    /// The last Raft entry that a restart would not need.
    pub fn checkpointed(&self) -> u64 {
        self.checkpoint.peek(|head| head.applied)
    }

    /// Puts a record in the log, if this server leads.
    pub fn take_proposal(&self, proposer: ServerId, record: Record) {
        // The last of the room is for elections, and for the records that a server needs after a start.
        // A server that cannot see their effect keeps asking, which must not use that room up.
        let is_needed_to_start = || {
            matches!(record, Record::OpenSession { .. } | Record::Retract { .. })
                && record.effect(&self.state().head).is_none()
        };
        if self.room() == Room::None && !is_needed_to_start() {
            return;
        }
        // Nobody waits for marks, and they are most of an idle cluster's records.
        let waiter = (!matches!(record, Record::Marks(..))).then_some(proposer);
        let writes = if let Record::Batch(batch) = &record { batch.writes.len() } else { 0 };
        self.offer(Event::Propose(Proposal { data: Bytes::from(record.encode()), waiter, writes }));
    }

    pub fn learn_commit(&self, commit: Commit) {
        self.offer(Event::Committed(commit));
    }

    /// Tells a follower of each commit at once for a while, if this server leads.
    pub fn send_commits_to(&self, follower: ServerId) {
        self.offer(Event::WantCommits(follower));
    }

    /// Answers with a read index, if this server leads.
    pub fn confirm_read(&self, responder: Responder) {
        self.offer(Event::ReadIndex(responder));
    }

    pub fn step(&self, from: ServerId, message: RaftMessage) {
        if let Some(received) = wire::decode(message, from) {
            self.offer(Event::Message(Box::new(received)));
        }
    }

    pub fn take_recovery(&self, from: ServerId, message: restart::Message, history: Lineage) {
        if message.is_well_formed() {
            self.offer(Event::Recovery { from, message: Box::new(message), history });
        }
    }

    /// Compares a history that a peer has sent with this voter's.
    pub fn compare_history(&self, from: ServerId, history: Lineage, is_own: bool) {
        self.offer(Event::History { from, history, is_own });
    }

    /// The connection to a peer has broken.
    pub fn connection_broken(&self, peer: ServerId) {
        self.offer(Event::Lost(peer));
    }

    /// For events that may be lost.
    fn offer(&self, event: Event) {
        let _ = self.events.try_send(event);
    }

    /// For events that may not. It fails only if the server is stopping.
    async fn tell(&self, event: Event) {
        let _ = self.events.send(event).await;
    }
}
