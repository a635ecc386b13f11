//! What a voter's tasks share. Each field is written by one task, which its comment names.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raft::eraftpb::Message;
use shardwright_api::SnapshotProgress;
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::Index;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::rows;
use shardwright_core::recovery::restart::Origin;
use shardwright_core::state::read::State;
use shardwright_runtime::context::Context;
use shardwright_runtime::crew::Crew;
use shardwright_runtime::rpc::message::Commit;
use shardwright_runtime::watch::Watch;
use tokio::sync::mpsc;

use super::appointment::Comparing;
use super::change_log::ChangeLog;
use super::currency::Currency;
use super::disk_budget::DiskBudget;
use super::estate::Estate;
use super::event::Event;
use super::replaced::Replaced;
use super::storage::VoterStorage;

/// Beyond this many events in the driver's queue, messages are dropped, as if the network had lost
/// them.
const EVENT_QUEUE: usize = 16_384;

/// Who leads, as far as this server knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Leadership {
    pub(super) leader: Option<ServerId>,
    pub(super) term: u64,
}

pub(super) struct Shared {
    pub(super) context: Arc<Context>,
    pub(super) crew: Crew,
    pub(super) index: Arc<dyn Index>,
    pub(super) disk_budget: Arc<DiskBudget>,
    pub(super) comparing: Comparing,
    /// The driver's queue, to which every task adds.
    events: mpsc::Sender<Event>,
    /// Each request that waits for a leader holds a copy.
    waiting: Arc<()>,

    /// From the applier: the state after the last entry that it has applied.
    pub(super) state: Arc<Watch<State>>,
    /// From the applier: the state that a restart would begin from.
    pub(super) checkpoint: Watch<Arc<ClusterMeta>>,
    /// From the applier: the latest changes to the other sets' pack tables.
    pub(super) change_log: Mutex<ChangeLog>,
    /// From the applier: the entries that the next voters need.
    pub(super) estate: Arc<Estate>,
    /// From the applier or the driver: a later incarnation has taken over this server's id.
    pub(super) is_superseded: AtomicBool,
    /// From the applier: the entry that has ended the joint change which brought this voter in. The
    /// heartbeat resets it to 0 once the others have checkpointed that.
    pub(super) joined_at: AtomicU64,
    /// The Raft log was restored by copying files. The driver clears this once the log has caught
    /// up, and so does the task in `copied` at an operator's word.
    pub(super) is_copy: AtomicBool,
    /// From the task in `copied`: the disk still says so, whatever `is_copy` does.
    pub(super) would_start_as_copy: AtomicBool,
    /// From the same task: every voter that the copy still waits for has lost its disk.
    pub(super) awaits_only_the_diskless: AtomicBool,
    /// Whether the Raft log is known to be current. It is vouched for when `is_copy` is cleared.
    pub(super) currency: Currency,
    /// Where the disk comes from. That too ceases to matter then.
    origin: Mutex<Origin>,
    /// From the driver: this voter is known to have promised nothing before this run, and has yet to
    /// see its first leader.
    pub(super) is_novice: AtomicBool,
    /// An operator has settled a fork, and this voter's history does not show that yet.
    pub(super) has_pending_choice: AtomicBool,
    /// From the heartbeat: the least time between two rounds.
    pub(super) round_gap: Mutex<Duration>,

    /// From the driver: who leads.
    pub(super) leadership: Watch<Leadership>,
    /// From the driver: while there is no leader, the voters that an election is waiting for.
    pub(super) awaited: Watch<Vec<ServerId>>,
    /// From the driver: this voter knows of no leader that has committed an entry in its own term.
    pub(super) is_electing: AtomicBool,
    /// From the driver: the entries that Raft has removed from the log.
    pub(super) replaced: Arc<Replaced>,
    /// This voter belongs to a quorum that is being named.
    pub(super) is_being_named: AtomicBool,
    /// From the driver: a leader's latest offer of a snapshot, until one has been copied.
    pub(super) offered: Watch<Option<Message>>,

    /// From the task that copies snapshots: how far it has got.
    pub(super) copying: Watch<Option<SnapshotProgress>>,
    /// From the writer: the size of the Raft log on disk.
    pub(super) log_disk_bytes: AtomicU64,
    /// From the writer: the number of the Raft log's durable commits.
    pub(super) log_progress: AtomicU64,
    /// The checkpoint at which the index has nothing to compact and no tables to free, or else 0.
    pub(super) index_rests_at: AtomicU64,
}

impl Shared {
    /// Also returns the driver's end of the queue of events.
    pub(super) fn new(
        context: &Arc<Context>,
        storage: &VoterStorage,
    ) -> (Arc<Shared>, mpsc::Receiver<Event>) {
        let VoterStorage { log, archived, index, state, limits, recovered, .. } = storage;
        index.allow_dense_blocks(rows::is_of_value);
        let estate = Arc::new(Estate::new(context, &state.meta, &recovered.entries));
        let (events, inbox) = mpsc::channel(EVENT_QUEUE);
        let change_log =
            ChangeLog::new(state.meta.applied, context.settings.change_log_rows as usize);
        let checkpoint = Watch::new(state.meta.clone());
        let state = Arc::new(Watch::new(state.clone()));
        let disk_budget = DiskBudget::new(context.clone(), index.clone(), state.clone(), *limits);
        disk_budget.set_archive_bytes(archived.iter().map(|file| file.bytes).sum());
        let currency = Currency::new(context.bookmark.clone(), log);
        let origin = match storage.origin {
            Origin::Plain | Origin::Formatted if currency.is_outdated() => Origin::Outdated,
            origin => origin,
        };
        let shared = Shared {
            is_novice: AtomicBool::new(storage.is_unused && currency.is_known()),
            currency,
            origin: Mutex::new(origin),
            context: context.clone(),
            crew: Crew::new(context),
            estate,
            index: index.clone(),
            disk_budget: Arc::new(disk_budget),
            comparing: Comparing::default(),
            events,
            waiting: Arc::default(),
            state,
            checkpoint,
            change_log: Mutex::new(change_log),
            is_superseded: AtomicBool::new(false),
            joined_at: AtomicU64::new(0),
            is_copy: AtomicBool::new(storage.is_copy),
            would_start_as_copy: AtomicBool::new(storage.is_copy),
            awaits_only_the_diskless: AtomicBool::new(false),
            has_pending_choice: AtomicBool::new(false),
            round_gap: Mutex::default(),
            leadership: Watch::new(Leadership::default()),
            awaited: Watch::new(Vec::new()),
            is_electing: AtomicBool::new(true),
            replaced: storage.replaced.clone(),
            is_being_named: AtomicBool::new(false),
            offered: Watch::new(None),
            copying: Watch::new(None),
            log_disk_bytes: AtomicU64::new(log.disk_bytes()),
            log_progress: AtomicU64::new(log.progress()),
            index_rests_at: AtomicU64::new(0),
        };
        (Arc::new(shared), inbox)
    }

    /// What this server has applied. It may be stale; see `Reads::current`.
    pub(super) fn state(&self) -> State {
        self.state.get()
    }

    pub(super) fn passed_ms(&self) -> u64 {
        self.state.peek(|state| state.meta.passed_ms)
    }

    pub(super) fn peek_catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        self.state.peek(|state| look(&state.meta.catalog))
    }

    /// Waits until `find` finds something in what this server has applied.
    pub(super) async fn wait<T>(&self, mut find: impl FnMut(&ClusterMeta) -> Option<T>) -> T {
        self.state.wait(|state| find(&state.meta)).await
    }

    /// Waits for a leader. Returns it, and a future that completes when it is one no more.
    pub(super) async fn await_leader(&self) -> (ServerId, impl Future<Output = ()>) {
        let (leader, was) = self.leadership.wait(|now| Some((now.leader?, *now))).await;
        (leader, self.leadership.wait(move |now| (*now != was).then_some(())))
    }

    /// Until the result is dropped, a request waits for a leader.
    pub(super) fn count_as_waiting(&self) -> Arc<()> {
        self.waiting.clone()
    }

    pub(super) fn is_leader_awaited(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }

    pub(super) fn leader(&self) -> Option<ServerId> {
        self.leadership.get().leader
    }

    /// Whether no deadline can end this voter's recovery from a restart.
    pub(super) fn needs_everyone(&self) -> bool {
        self.is_set_to_wait()
            || (self.is_copy.load(Ordering::Relaxed) || self.origin() == Origin::Formatted)
                && !self.awaits_only_the_diskless.load(Ordering::Relaxed)
    }

    pub(super) fn origin(&self) -> Origin {
        // A log that an operator has emptied after a fork is there to vote.
        let is_meant = self.has_pending_choice.load(Ordering::Relaxed) || self.is_vouched_for();
        match *self.origin.lock() {
            Origin::Formatted | Origin::Outdated if is_meant => Origin::Plain,
            origin => origin,
        }
    }

    /// Whether this voter would wait for more than a majority, until an operator says to go on.
    pub(super) fn doubts_disk(&self) -> bool {
        self.is_copy.load(Ordering::Relaxed) || self.needs_spare() || self.origin() != Origin::Plain
    }

    pub(super) fn is_set_to_wait(&self) -> bool {
        self.context.settings.wait_for_all_voters && !self.is_novice.load(Ordering::Relaxed)
    }

    /// Whether that recovery takes answers from more than a bare majority.
    pub(super) fn needs_spare(&self) -> bool {
        // A formatted voter needs all that have disks, however few those are.
        !self.is_vouched_for() && self.origin() != Origin::Formatted
    }

    fn is_vouched_for(&self) -> bool {
        self.context.settings.trust_disks_after_boot || self.currency.is_known()
    }

    /// Takes the Raft log for current from now on.
    pub(super) fn trust_log(&self) {
        self.currency.vouch();
        *self.origin.lock() = Origin::Plain;
        self.is_copy.store(false, Ordering::Relaxed);
    }

    pub(super) fn learn_commit(&self, commit: Commit) {
        self.offer(Event::Committed(commit));
    }

    /// Queues an event for the driver, or drops it if the queue is full.
    pub(super) fn offer(&self, event: Event) {
        let _ = self.events.try_send(event);
    }

    /// Queues an event that must not be lost, waiting for space in the queue if need be.
    pub(super) async fn tell(&self, event: Event) {
        let _ = self.events.send(event).await;
    }

    /// The latest offer of a snapshot, unless this voter has got that far without one.
    pub(super) fn unmet_offer(&self) -> Option<Message> {
        let applied = self.state.peek(|state| state.meta.applied);
        self.offered.get().filter(|offer| offer.index > applied)
    }
}
