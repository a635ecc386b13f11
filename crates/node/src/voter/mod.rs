//! Order: Raft, and the state that comes of it.
//!
//! Raft itself is the `raft` crate, a state machine with no I/O. The [`driver`] task feeds it and
//! never waits for a disk: the [`writer`] task makes its log durable, and the [`applier`] task
//! applies what is committed. The rest of the server needs three things from here: to propose a
//! record, to get a state that is current, and to follow the pack table.

mod applier;
mod driver;
mod election;
mod leading;
mod log;
mod reads;
mod rest;
mod snapshot;
mod wire;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use shardwright_core::head::Head;
use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::index::Index;
use shardwright_core::machine::{Machine, PackChanges};
use shardwright_core::membership::{RaftId, raft_id};
use shardwright_core::query::State;
use shardwright_core::record::Record;
use shardwright_core::strain;
use shardwright_store::{Base, LogWrite, RaftLog, Recovered};
use tokio::sync::mpsc;

use self::driver::{Driver, Event};
use self::reads::Reads;
use self::snapshot::Transfers;
pub(crate) use self::wire::RaftMessage;
use crate::context::{Context, Stop};
use crate::message::{Commit, Notice};
use crate::peers::Responder;
use crate::watch::Watch;

/// Messages beyond this many are dropped, as if the network had lost them.
const EVENT_QUEUE: usize = 16_384;

/// A proposal is sent again after this long, in case it was lost, and then ever less often.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LAST_RETRY: Duration = Duration::from_secs(4);

/// Under this, a message costs more than its bytes.
const BULK_BYTES: usize = 128 << 10;

/// Whoever follows the pack table. It is told of each state before anyone can read that state.
pub(crate) trait Follower: Send + Sync {
    fn follow(&self, head: Arc<Head>, changes: PackChanges);
    /// A snapshot has replaced the state. This may wait for the disk.
    fn reload(&self, state: &State) -> Result<(), Stop>;
}

/// A voter's part of the data directory.
pub(crate) struct Durable {
    log: RaftLog,
    recovered: Recovered,
    /// What must be written to `log` for it to match `recovered`.
    owed: Vec<LogWrite>,
    index: Arc<dyn Index>,
    machine: Machine,
    state: State,
}

impl Durable {
    pub(crate) fn load(context: &Context) -> Result<Durable, Stop> {
        let (mut log, mut recovered) = RaftLog::open(context.disk.clone())?;
        log.limit_segment_bytes(context.settings.log_keep_bytes / 4);
        let index = context.index_dir.open()?;
        let mut machine = Machine::open(index.clone(), context.seat.shape)?;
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
            // The last run ended with a snapshot or a checkpoint ahead of the log. The reset is not
            // written yet: if instead the log has lost its end, the witnesses must see that.
            if ballot.term < applied.term {
                (ballot.term, ballot.vote) = (applied.term, 0);
            }
            owed = vec![LogWrite::Reset(applied), LogWrite::Ballot(*ballot)];
            (recovered.base, recovered.entries) = (applied, Vec::new());
        }
        Ok(Durable { log, recovered, owed, index, machine, state })
    }

    pub(crate) fn progress(&self) -> u64 {
        self.log.progress()
    }

    pub(crate) fn state(&self) -> State {
        self.state.clone()
    }
}

/// Who leads, as far as this server knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Leadership {
    leader: Option<ServerId>,
    term: u64,
}

pub(crate) struct Voter {
    context: Arc<Context>,
    events: mpsc::Sender<Event>,
    index: Arc<dyn Index>,
    state: Watch<State>,
    /// The state that a restart would begin from.
    checkpoint: Watch<Arc<Head>>,
    leadership: Watch<Leadership>,
    reads: Reads,
    transfers: Transfers,
    log_disk_bytes: AtomicU64,
}

impl Voter {
    pub(crate) fn start(
        context: &Arc<Context>,
        incarnation: Incarnation,
        durable: Durable,
        follower: Arc<dyn Follower>,
    ) -> Arc<Voter> {
        let Durable { log, recovered, owed, index, machine, state } = durable;
        let (events, inbox) = mpsc::channel(EVENT_QUEUE);
        let voter = Arc::new(Voter {
            context: context.clone(),
            events,
            index,
            checkpoint: Watch::new(state.head.clone()),
            state: Watch::new(state),
            leadership: Watch::new(Leadership::default()),
            reads: Reads::default(),
            transfers: Transfers::default(),
            log_disk_bytes: AtomicU64::new(log.disk_bytes()),
        });
        let writes = writer::start(&voter, log, owed);
        let applies = applier::start(&voter, incarnation, machine, follower);
        let id = raft_id(context.seat.me, incarnation);
        context.spawn_vital(Driver::new(voter.clone(), id, recovered, writes, applies).run(inbox));
        context.host.spawn(reads::run(voter.clone()));
        voter
    }

    /// What this server has applied. It may be stale; see [`Voter::current`].
    pub(crate) fn state(&self) -> State {
        self.state.get()
    }

    /// Waits until `find` finds something in what this server has applied.
    pub(crate) async fn wait<T>(&self, mut find: impl FnMut(&Head) -> Option<T>) -> T {
        self.state.wait(|state| find(&state.head)).await
    }

    /// Sends a record to one leader after another, until `outcome` finds its effect.
    pub(crate) async fn propose<T>(
        &self,
        record: Record,
        outcome: impl FnMut(&Head) -> Option<T>,
    ) -> T {
        tokio::select! {
            biased;
            outcome = self.wait(outcome) => outcome,
            never = self.keep_proposing(record) => match never {},
        }
    }

    /// Sends a record to the leader once, for those who will notice by themselves if it is lost.
    pub(crate) fn suggest(&self, record: Record) {
        if let Some(leader) = self.leader() {
            self.context.peers.notify(leader, Notice::Propose(record));
        }
    }

    async fn keep_proposing(&self, record: Record) -> std::convert::Infallible {
        let mut retry = FIRST_RETRY;
        loop {
            let (leader, deposed) = self.await_leader().await;
            self.context.peers.notify(leader, Notice::Propose(record.clone()));
            retry = match self.context.host.timeout(retry, deposed).await {
                Some(()) => FIRST_RETRY,
                None => LAST_RETRY.min(retry * 2),
            };
        }
    }

    /// Waits for a leader. Returns it, and a future that completes when it is one no more.
    pub(crate) async fn await_leader(&self) -> (ServerId, impl Future<Output = ()>) {
        let (leader, was) = self.leadership.wait(|now| Some((now.leader?, *now))).await;
        (leader, self.leadership.wait(move |now| (*now != was).then_some(())))
    }

    pub(crate) fn leader(&self) -> Option<ServerId> {
        self.leadership.get().leader
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.leader() == Some(self.context.seat.me)
    }

    /// Whether an incarnation votes, and would know so after a restart. Until then the voters could
    /// all forget that its swap is over, and go on needing the vote of the disk that it replaced.
    pub(crate) fn is_seated(&self, id: RaftId) -> bool {
        self.checkpoint.get().membership.is_settled_voter(id)
    }

    /// Whether to keep optional work on this many bytes away from a server. That goes for one that
    /// is strained, and in a large set for the leader: every request waits for its messages, and
    /// those would queue behind the bytes.
    pub(crate) fn is_spared(&self, server: ServerId, bytes: usize) -> bool {
        let is_large_set = strain::most_strained(self.context.seat.shape) > 0;
        !self.context.peers.is_fit(server)
            || is_large_set && bytes >= BULK_BYTES && self.leader() == Some(server)
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        self.log_disk_bytes.load(Ordering::Relaxed) + self.index.disk_bytes()
    }

    /// Puts a record in the log, if this server leads.
    pub(crate) fn order(&self, proposer: ServerId, record: Record) {
        // Nobody waits for marks, and they are most of an idle cluster's records.
        let waiter = (!matches!(record, Record::Marks(..))).then_some(proposer);
        self.offer(Event::Propose(Bytes::from(record.encode()), waiter));
    }

    pub(crate) fn learn(&self, commit: Commit) {
        self.offer(Event::Committed(commit));
    }

    /// Answers with a read index, if this server leads.
    pub(crate) fn confirm_read(&self, responder: Responder) {
        self.offer(Event::ReadIndex(responder));
    }

    pub(crate) fn step(&self, from: ServerId, message: RaftMessage) {
        if let Some(message) = message.into_raft(from) {
            self.offer(Event::Message(Box::new(message)));
        }
    }

    /// The connection to a peer has broken.
    pub(crate) fn lost(&self, peer: ServerId) {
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
