//! Applying committed entries to the index.
//!
//! One task applies entries in rounds, and publishes the state after each round. A second makes
//! checkpoints of the index durable, and a third compacts the index.

pub(super) mod lookahead;
mod table_loader;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_api::RoomFor;
use shardwright_core::model::ids::Incarnation;
use shardwright_core::model::index::{IndexError, Staged};
use shardwright_core::model::membership::raft_id;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::state::audit;
pub(super) use shardwright_core::state::machine::Committed;
use shardwright_core::state::machine::{Machine, RoundError};
use shardwright_core::state::read::State;
use shardwright_env::Moment;
use shardwright_runtime::stop::Stop;
use tokio::sync::{mpsc, oneshot};

use self::lookahead::{Lookahead, ROUND_BYTES};
use self::table_loader::PackTableLoader;
use super::event::Event;
use super::log::{ENTRY_OVERHEAD_BYTES, cost};
use super::shared::Shared;
use super::watches::Watches;
use crate::pack_table::PackTableObserver;
use crate::superseded::is_superseded;
use shardwright_runtime::rpc::message::KeyHash;

/// The longest that applied entries wait for a checkpoint.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
/// A checkpoint is also due once applying its entries has taken this long. A restart may have to replay
/// those of three.
const REPLAY_TIME: Duration = Duration::from_secs(2);
/// While the disk is low on space, each task runs at least this often. Even a round with no entries
/// can begin a checkpoint that the leader is waiting for.
const LOW_DISK_INTERVAL: Duration = Duration::from_millis(100);
/// While the disk is low on space, this many checkpoints may wait to be flushed, so that each stays small
/// enough to fit however far the flushes lag. Otherwise one may.
const QUEUED_CHECKPOINTS: usize = 32;
const COMPACTION_POLL: Duration = Duration::from_millis(10);
/// On a nearly full disk, compaction may take a flush's space for a moment. So a flush is reported
/// as waiting for space only after this long.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Compaction that has nothing to do runs again after this long, to free the tables that readers
/// had pinned.
const COMPACTION_PAUSE: Duration = Duration::from_secs(1);

pub(super) enum Apply {
    Entries(VecDeque<Committed>),
    Snapshot { staged: Arc<dyn Staged>, done: oneshot::Sender<()> },
}

struct Applier {
    shared: Arc<Shared>,
    incarnation: Incarnation,
    /// The last change of membership that it has applied brings this voter in.
    is_joining: bool,
    machine: Machine,
    table_loader: PackTableLoader,
    watches: Arc<Watches>,
    work: VecDeque<Apply>,
    /// How many bytes have been applied since the last checkpoint, and when the first of them were.
    dirty: Option<(u64, Moment)>,
    /// How long applying them took.
    replay_time: Duration,
    /// The last entry of the last checkpoint, which may not be durable yet.
    sealed: u64,
    checkpoints: mpsc::Sender<Arc<ClusterMeta>>,
}

/// Starts the three tasks, and returns the applier's queue. The driver bounds that.
pub(super) fn start(
    shared: &Arc<Shared>,
    incarnation: Incarnation,
    machine: Machine,
    observer: Arc<dyn PackTableObserver>,
    watches: &Arc<Watches>,
    lookahead: &Arc<Lookahead>,
) -> mpsc::UnboundedSender<Apply> {
    let (applies, queue) = mpsc::unbounded_channel();
    let (checkpoints, metas) = mpsc::channel(QUEUED_CHECKPOINTS);
    let sealed = shared.state().meta.applied;
    let applier = Applier {
        shared: shared.clone(),
        incarnation,
        is_joining: false,
        machine,
        table_loader: PackTableLoader::new(
            observer,
            shared.context.identity.span(),
            shared.context.settings.upkeep_packs as usize,
        ),
        watches: watches.clone(),
        work: VecDeque::new(),
        dirty: None,
        replay_time: Duration::ZERO,
        sealed,
        checkpoints,
    };
    shared.crew.spawn_urgent(shared.context.vital(run(Box::new(applier), queue)));
    shared.crew.spawn_vital(flush(shared.clone(), metas, lookahead.clone()));
    shared.crew.spawn_vital(compact(shared.clone(), applies.clone()));
    shared.crew.spawn_vital(remove_replaced(shared.clone(), incarnation));
    applies
}

async fn run(
    mut applier: Box<Applier>,
    mut queue: mpsc::UnboundedReceiver<Apply>,
) -> Result<(), Stop> {
    let shared = applier.shared.clone();
    let env = &shared.context.env;
    loop {
        let mut work = Vec::new();
        let idle = if shared.disk_budget.is_low_on_disk() {
            LOW_DISK_INTERVAL
        } else {
            CHECKPOINT_INTERVAL
        };
        let is_due = applier.table_loader.is_loading() && queue.is_empty();
        if !is_due && env.timeout(idle, queue.recv_many(&mut work, 64)).await == Some(0) {
            return Ok(());
        }
        applier.work.extend(work);
        let mut wait = None;
        loop {
            let lacks_room;
            (lacks_room, applier) =
                env.blocking(move || applier.round().map(|lacks| (lacks, applier))).await?;
            if lacks_room {
                wait.get_or_insert_with(|| shared.context.room_waits.begin(RoomFor::Snapshot));
                env.sleep(LOW_DISK_INTERVAL).await;
            } else if applier.work.is_empty() {
                break;
            } else {
                wait = None;
            }
        }
    }
}

impl Applier {
    /// Applies a round of entries, and publishes the state. Returns whether it stopped at a
    /// snapshot for which there is no space.
    fn round(&mut self) -> Result<bool, Stop> {
        let (mut bytes, mut round_bytes) = (0, self.round_bytes());
        let compared_at = self.shared.comparing.wanted_index();
        let mut lacks_room = false;
        let (mut round, mut puts) = (Vec::new(), Vec::new());
        while let Some(apply) = self.work.pop_front_if(|_| bytes < round_bytes) {
            match apply {
                Apply::Entries(mut entries) => {
                    while let Some(entry) = entries.pop_front_if(|_| bytes < round_bytes) {
                        bytes += cost(&entry.data);
                        if compared_at == Some(entry.index) {
                            round_bytes = bytes;
                        }
                        round.push(entry);
                    }
                    if !entries.is_empty() {
                        self.work.push_front(Apply::Entries(entries));
                    }
                }
                Apply::Snapshot { staged, done } => {
                    self.apply(&std::mem::take(&mut round), &mut puts)?;
                    match staged.install() {
                        Err(IndexError::Full) => {
                            self.work.push_front(Apply::Snapshot { staged, done });
                            lacks_room = true;
                            break;
                        }
                        installed => installed?,
                    }
                    self.resume_from_snapshot()?;
                    let _ = done.send(());
                }
            }
        }
        self.apply(&round, &mut puts)?;
        self.shared.comparing.count(round.iter().map(|entry| entry.data.len() as u64).sum());
        let (state, changes) = self.machine.publish();
        self.shared.context.peers.learn_sizes(&state.meta.numbering);
        let mut ours = Vec::new();
        let mut change_log = self.shared.change_log.lock();
        for ((set, id), pack) in changes {
            match set == self.shared.context.identity.set() {
                true => ours.push((id, pack)),
                false => change_log.push(state.meta.applied, set, id, pack),
            }
        }
        change_log.retain(|set| state.meta.sets.contains_key(&set));
        drop(change_log);
        self.table_loader.tell(&state, ours)?;
        self.publish(state)?;
        self.watches.announce(puts);
        self.checkpoint_if_due();
        Ok(lacks_room)
    }

    fn apply(&mut self, entries: &[Committed], puts: &mut Vec<KeyHash>) -> Result<(), Stop> {
        let began = self.shared.context.env.now();
        let id = raft_id(self.shared.context.identity.me, self.incarnation);
        for Committed { index, data, membership, .. } in entries {
            self.dirty.get_or_insert((0, began)).0 += data.len() as u64;
            if let Some(membership) = membership
                && std::mem::replace(
                    &mut self.is_joining,
                    membership.newcomers().any(|it| it == id),
                )
            {
                self.shared.joined_at.store(*index, Ordering::SeqCst);
            }
        }
        let applied = self.shared.estate.apply(&mut self.machine, entries, |machine, entries| {
            machine.apply_round(entries, |writes| self.watches.collect(writes, puts))
        });
        self.replay_time += self.shared.context.env.since(began);
        for audit::Event { index, author, description } in self.machine.take_audit_events() {
            tracing::info!(target: "shardwright::audit", index, author = %author.id(), "{description}");
        }
        applied.map_err(stop_for)
    }

    fn round_bytes(&self) -> u64 {
        match self.shared.disk_budget.is_low_on_disk() {
            true => ROUND_BYTES.min(self.shared.disk_budget.limits().checkpoint_log_bytes),
            false => ROUND_BYTES * (2 * self.shared.index.lanes().count as u64 - 1),
        }
    }

    fn resume_from_snapshot(&mut self) -> Result<(), Stop> {
        self.machine =
            Machine::open(self.shared.index.clone(), self.shared.context.identity.shape)?;
        let (state, _) = self.machine.publish();
        tracing::info!(index = state.meta.applied, "installed a snapshot");
        self.dirty = Some((0, self.shared.context.env.now()));
        self.shared.change_log.lock().restart(state.meta.applied);
        self.table_loader.restart();
        self.watches.drop_all();
        Ok(())
    }

    fn publish(&self, state: State) -> Result<(), Stop> {
        let context = &self.shared.context;
        let set_view = state.meta.own_set_view(context.identity.span());
        let cert_version = context.network.cert_version();
        if is_superseded(&set_view, context.identity.me, self.incarnation, cert_version)? {
            self.shared.is_superseded.store(true, Ordering::Relaxed);
        }
        let is_later = state.meta.applied >= self.shared.state.peek(|last| last.meta.applied);
        assert!(is_later, "the state that readers see never goes back");
        let seat = state.meta.seat();
        self.shared.state.set(state.clone());
        self.shared.comparing.offer(&state);
        if seat > context.peers.seat() {
            context.note_seat(seat, &set_view.numbering, &set_view.catalog);
        }
        Ok(())
    }

    fn checkpoint_if_due(&mut self) {
        let (context, Some((bytes, since))) = (&self.shared.context, self.dirty) else { return };
        let meta = self.shared.state().meta;
        // The log must keep every entry after the last checkpoint, and a follower refuses entries
        // once its log is too large. So the log's size can make a checkpoint due too.
        let log_bytes = bytes + meta.applied.saturating_sub(self.sealed) * ENTRY_OVERHEAD_BYTES;
        let limits = self.shared.disk_budget.limits();
        let max_log_bytes = if self.shared.disk_budget.is_low_on_disk() {
            limits.checkpoint_log_bytes
        } else {
            limits.log_bytes
        };
        let due = bytes >= context.settings.checkpoint_bytes
            || log_bytes >= max_log_bytes
            || self.replay_time >= REPLAY_TIME
            || meta.membership != self.shared.checkpoint.get().membership
            || context.env.since(since) >= CHECKPOINT_INTERVAL;
        let may_queue = self.checkpoints.capacity() == QUEUED_CHECKPOINTS
            || self.shared.disk_budget.is_low_on_disk() && log_bytes >= max_log_bytes;
        if due
            && may_queue
            && let Ok(slot) = self.checkpoints.try_reserve()
        {
            self.machine.checkpoint();
            self.sealed = meta.applied;
            slot.send(meta);
            (self.dirty, self.replay_time) = (None, Duration::ZERO);
        }
    }
}

pub(super) fn stop_for(error: RoundError) -> Stop {
    match error {
        RoundError::Index(error) => error.into(),
        RoundError::Unknown(_) => Stop::Fatal(error.to_string()),
    }
}

async fn flush(
    shared: Arc<Shared>,
    mut sealed: mpsc::Receiver<Arc<ClusterMeta>>,
    lookahead: Arc<Lookahead>,
) -> Result<(), Stop> {
    let env = &shared.context.env;
    while let Some(meta) = sealed.recv().await {
        while shared.disk_budget.is_low_on_disk() {
            let index = shared.index.clone();
            if !env.blocking(move || index.must_compact_first()).await? {
                break;
            }
            shared.disk_budget.want_pause(true);
            env.sleep(COMPACTION_POLL).await;
        }
        shared.disk_budget.want_pause(false);
        let began = env.now();
        let mut wait = None;
        loop {
            let cloned = shared.clone();
            let flush =
                move || cloned.index.flush_oldest().inspect(|_| cloned.disk_budget.measure_room());
            if env.blocking(flush).await? {
                break;
            }
            if env.since(began) >= FLUSH_TIMEOUT {
                wait.get_or_insert_with(|| shared.context.room_waits.begin(RoomFor::Checkpoint));
            }
            env.sleep(LOW_DISK_INTERVAL).await;
        }
        drop(wait);
        assert!(meta.applied >= shared.checkpoint.get().applied, "checkpoints never go back");
        shared.checkpoint.set(meta.clone());
        lookahead.review();
        shared.tell(Event::Checkpointed(meta.applied)).await;
    }
    Ok(())
}

async fn compact(shared: Arc<Shared>, applies: mpsc::UnboundedSender<Apply>) -> Result<(), Stop> {
    let env = &shared.context.env;
    let mut idle_at = None;
    loop {
        let flushed = shared.checkpoint.get().applied;
        let index = shared.index.clone();
        let is_thorough = (shared.disk_budget.is_tight() || shared.disk_budget.has_stranded_peer())
            && flushed >= shared.state().meta.changed_at
            && !shared.disk_budget.is_low_on_disk();
        let step = move || {
            Ok::<_, IndexError>(index.compact()? || is_thorough && index.compact_thoroughly()?)
        };
        if !env.blocking(step).await? {
            let next_flush = shared.checkpoint.wait(|meta| (meta.applied != flushed).then_some(()));
            let pause = if shared.disk_budget.is_low_on_disk() {
                LOW_DISK_INTERVAL
            } else {
                COMPACTION_PAUSE
            };
            // The tables that were still pinned at the first idle turn have been freed by the second.
            if idle_at.replace(flushed) == Some(flushed) {
                shared.index_rests_at.store(flushed, Ordering::Relaxed);
            }
            env.timeout(pause, next_flush).await;
        } else {
            idle_at = None;
            shared.index_rests_at.store(0, Ordering::Relaxed);
            // The state that was last published pins the tables that compaction has replaced.
            let _ = applies.send(Apply::Entries(VecDeque::new()));
        }
    }
}

/// Removes the index files of this server's earlier incarnations, once a checkpoint shows this
/// incarnation as a voter. That checkpoint holds all that was committed before the rejoin, and so
/// all that those files held.
async fn remove_replaced(shared: Arc<Shared>, incarnation: Incarnation) -> Result<(), Stop> {
    let id = raft_id(shared.context.identity.me, incarnation);
    shared.checkpoint.wait(|meta| meta.membership.voters.contains(&id).then_some(())).await;
    let index = shared.index.clone();
    Ok(shared.context.env.blocking(move || index.remove_replaced()).await?)
}
