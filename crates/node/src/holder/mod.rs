//! The holder: the part of a server that keeps shares.
//!
//! It holds its share of every live pack at exactly the pack's floor. The core's `PrunePlanner`
//! decides what to prune and what to repair, and the modules here carry that out:
//!
//! - [`intake`] syncs the shares that gateways send, and [`Holder::serve_fragment`] reads them
//!   back. Under heavy load it finds the newest in [`young`].
//! - [`announce`] tells the other servers, through the log, what this one holds.
//! - [`prune`] drops the layers above each pack's floor, and the shares of dead packs on which
//!   no download has [`leases`].
//! - [`needs`] lists the shares that are missing, and [`scrub`] finds those that are damaged.
//! - [`miscoded`] keeps track of the shares that pass their checksums but are wrong.
//! - [`inventory`] and [`lost`] find the packs and the values that cannot be rebuilt.
//! - [`stores`] makes flash and drives look like one store. [`drives`] keeps the drives in use,
//!   [`migrate`] moves shares between them, and [`copies`] drops the copies that this leaves.
//! - [`label`] keeps a set from writing beneath the mount points of disks that are late, and
//!   [`history`] keeps old data directories from emptying any disk.
//! - [`sparse`] tells the compactor which packs to rewrite.

mod announce;
pub(crate) mod confirm;
mod copies;
mod drive;
mod drives;
mod history;
mod intake;
mod inventory;
pub(crate) mod label;
mod leases;
mod lost;
mod migrate;
mod miscoded;
mod needs;
mod opening;
mod prune;
mod prune_ahead;
mod queue;
mod rivals;
mod scrub;
mod sparse;
mod stores;
pub(crate) mod written_off;
mod young;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{DriveState, Loss, NodeState, NodeStatus};
use shardwright_consensus::order::Order;
use shardwright_consensus::pack_table::PackTableObserver;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{Incarnation, PackId, Serial};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::rows::PackPage;
use shardwright_core::model::set::SetView;
use shardwright_core::policy::room::{Limit, Purpose};
use shardwright_core::prune::patience::Patience;
use shardwright_core::prune::planner::{Backlog, Contradiction, PrunePlanner};
use shardwright_env::{Env, Moment};
use shardwright_erasure::Level;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Changes, Reply, Report};
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::stop::Stop;
use shardwright_store::{ShareStore, StoreError};
use tokio::sync::{Semaphore, SemaphorePermit};

use self::drives::Mounts;
use self::intake::Intake;
use self::label::Label;
pub(crate) use self::lost::LossSearch;
pub(crate) use self::needs::{ROUND_PACKS, ROUND_TIME, bytes_wanted, weight_of};
pub(crate) use self::sparse::SparsePacks;
use self::stores::{Store, Stores};
use crate::written::Recent;

/// Reads for other servers that may wait for the disk at once. Further ones are refused.
const READS_IN_FLIGHT: usize = 4096;
/// How many of them get a thread. Syncs and Raft need threads too, and must never queue for one.
const READ_THREADS: usize = 32;

/// The cluster counts as quiet after this long without a write.
const QUIET: Duration = Duration::from_secs(2);
const LOADING_POLL: Duration = Duration::from_millis(20);

pub(crate) struct Holder {
    /// The values that this server's gateway keeps in memory. The holder learns when their packs die.
    pub(crate) recent: Arc<Recent>,
    context: Arc<Context>,
    incarnation: Incarnation,
    shares: Stores,
    mounts: Mounts,
    planner: Mutex<PrunePlanner<Stores>>,
    intake: Intake,
    young: Mutex<young::Young>,
    accused: miscoded::Accused,
    reads: Arc<Semaphore>,
    read_threads: Arc<Semaphore>,
    /// Whether the planner has been current at least once since the start.
    caught_up: AtomicBool,
    /// This is set at the start, which comes after the drives have been opened.
    order: OnceLock<Order>,
    /// The history of the last state by which this voter has [pruned ahead](prune_ahead).
    ahead: Mutex<Option<Lineage>>,
    /// How many of this run's doubts about its memory the planner has been told of.
    doubts: AtomicU64,
    /// How many of those its last retraction covered. It is the most possible before this run's first.
    retracted_doubts: AtomicU64,
    label: Label,
    compaction: Mutex<sparse::Compaction>,
    /// When the log last grew by a write or a pack.
    last_write: Mutex<Moment>,
    pace: Mutex<needs::RepairRate>,
    patience: Mutex<Patience>,
    rounds: scrub::Rounds,
    /// The bytes of all the shares that have been queued for a disk.
    taken_bytes: AtomicU64,
    repaired_bytes: AtomicU64,
    damaged_shares: AtomicU64,
    listing: confirm::Listing,
    written_off: Mutex<BTreeSet<Serial>>,
}

impl Holder {
    /// Makes a holder, which stores and serves shares at once. Its planner is empty until the pack
    /// table has been loaded.
    pub(crate) fn new(
        context: &Arc<Context>,
        incarnation: Incarnation,
        shares: ShareStore,
        label: Label,
    ) -> Arc<Holder> {
        let shares = Stores::new(shares);
        let step_packs = context.settings.upkeep_packs as usize;
        let mut planner = PrunePlanner::new(shares.clone(), context.identity.shape, step_packs);
        shares.flash.packs_set_aside().into_iter().for_each(|pack| planner.review(pack));
        if context.peers.is_voter() || !Flaw::TrustOldShares.is_planted() {
            planner.doubt_acknowledgements();
        }
        Arc::new(Holder {
            context: context.clone(),
            incarnation,
            shares,
            mounts: Mounts::default(),
            planner: Mutex::new(planner),
            intake: Intake::new(context),
            young: Mutex::default(),
            accused: miscoded::Accused::default(),
            reads: Arc::new(Semaphore::new(READS_IN_FLIGHT)),
            read_threads: Arc::new(Semaphore::new(READ_THREADS)),
            caught_up: AtomicBool::new(false),
            order: OnceLock::new(),
            ahead: Mutex::default(),
            doubts: AtomicU64::new(context.peers.doubts()),
            retracted_doubts: AtomicU64::new(u64::MAX),
            label,
            last_write: Mutex::new(context.env.now()),
            pace: Mutex::default(),
            patience: Mutex::default(),
            rounds: Default::default(),
            compaction: Mutex::default(),
            taken_bytes: AtomicU64::new(0),
            repaired_bytes: AtomicU64::new(0),
            damaged_shares: AtomicU64::new(0),
            listing: Default::default(),
            written_off: Mutex::default(),
            recent: Arc::new(Recent::new(context.settings.recent_bytes)),
        })
    }

    /// Call this before [`Holder::start`], if the state that it is given may be an old one.
    pub(crate) fn doubt_label(&self) {
        self.label.await_check();
    }

    pub(crate) fn start(self: &Arc<Self>, order: &Order) {
        let context = &self.context;
        self.order.get_or_init(|| order.clone());
        context.spawn_vital(intake::run(self.clone()));
        context.env.spawn(prune::run(self.clone(), order.clone()));
        context.spawn_vital(intake::run_volumes(self.clone()));
        self.spawn_on_flash(|holder, flash| async move { prune::reclaim(&holder, &flash).await });
        self.spawn_on_flash(|holder, flash| async move { scrub::scrub(&holder, &flash).await });
        self.spawn_on_flash(|holder, flash| async move { scrub::recheck(&holder, &flash).await });
        if context.drives.is_some() {
            context.env.spawn(migrate::volumes_to_drives(self.clone()));
            context.env.spawn(copies::run(self.clone()));
        }
        context.spawn_vital(announce::retract(self.clone(), order.clone()));
        self.spawn_on_flash(|holder, flash| async move { history::run(&holder, &flash).await });
        label::start(self, order);
        let (holder, order) = (self.clone(), order.clone());
        context.env.spawn(async move {
            // New values may be waiting for this check, and the pack table may be slow to load.
            let current = order.current().await;
            holder.label.check(current.labels.of(holder.context.identity.me));
            // An old checkpoint lists packs that have since died and floors that have since
            // fallen. Repairing by it would be safe, but wasted.
            holder.await_table(current.applied).await;
            holder.planner.lock().caught_up();
            holder.caught_up.store(true, Ordering::Relaxed);
            announce::run(holder, order).await;
        });
    }

    /// Runs a task that looks after the store on flash. If that fails, the server stops.
    fn spawn_on_flash<F: Future<Output = StoreError> + Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(Arc<Holder>, Store) -> F,
    ) {
        let task = task(self.clone(), self.shares.on_flash());
        self.context.spawn_vital(async move { Err(Stop::Fatal(task.await.to_string())) });
    }

    /// Has the planner decide again about packs whose shares have been stored or found.
    fn review(&self, packs: &[PackId]) {
        let mut planner = self.planner.lock();
        for &pack in packs {
            planner.review(pack);
            self.shares.note_copies(pack);
        }
    }

    /// Waits for a store's turn at work that takes memory. The store on flash never waits.
    async fn upkeep_turn(&self, store: &Store) -> Option<SemaphorePermit<'_>> {
        match store {
            Store::Flash(_) => None,
            Store::Drive(_) => self.mounts.upkeep.acquire().await.ok(),
        }
    }

    /// Waits until the planner has the whole pack table of this Raft index, or of a later one.
    pub(crate) async fn await_table(&self, applied: u64) {
        while self.planner.lock().set_view().applied < applied {
            self.env().sleep(LOADING_POLL).await;
        }
    }

    /// Serves a reader a range of this server's layer 0 of a pack.
    pub(crate) fn serve_fragment(&self, pack: PackId, range: Range<usize>, responder: Responder) {
        // What was written lately is still in memory, and not worth waking a thread for.
        let cached = || self.shares.flash.read_cached(pack, 0, range.clone()).ok()?;
        if let Some(blocks) = self.read_young(pack, range.clone()).or_else(cached) {
            return answer(&self.context, responder, Some(Reply::Fragment(blocks)));
        }
        match self.shares.holding(pack) {
            Some(store) => self.serve(store, responder, move |shares| {
                shares.read(pack, 0, range).map(Reply::Fragment)
            }),
            None => answer(&self.context, responder, None),
        }
    }

    /// Serves a reader the parts of all its layers that these columns depend on.
    pub(crate) fn serve_share(
        &self,
        pack: PackId,
        pack_len: u32,
        columns: Range<usize>,
        responder: Responder,
    ) {
        let code = &self.context.code;
        if columns.is_empty() || columns.end > code.layer_len(pack_len as usize, 0) {
            return responder.reply(Reply::Refused);
        }
        let by_layer = code.columns_by_layer(pack_len as usize, columns);
        let store = self.shares.holding(pack).unwrap_or_else(|| self.shares.on_flash());
        self.serve(store, responder, move |shares| {
            let layers = (0..=shares.level(pack)?).zip(by_layer);
            let layers = layers.map_while(|(layer, columns)| shares.read(pack, layer, columns));
            Some(Reply::Share(layers.collect()))
        });
    }

    fn serve(
        &self,
        store: Store,
        responder: Responder,
        read: impl FnOnce(&ShareStore) -> Option<Reply> + Send + 'static,
    ) {
        let Ok(permit) = self.reads.clone().try_acquire_owned() else {
            return responder.reply(Reply::Refused);
        };
        let context = self.context.clone();
        let thread = self.read_threads.clone().acquire_owned();
        self.env().spawn(async move {
            let _permit = permit;
            let reply = match store {
                Store::Flash(shares) => {
                    let _thread = thread.await;
                    let read = context.env.blocking(move || read(&shares));
                    context.disk_watch.during(&context.env, read).await
                }
                Store::Drive(drive) => drive.read(read).await,
            };
            answer(&context, responder, reply);
        });
    }

    /// The holder's part of the status that this server sends its peers.
    pub(crate) fn report(&self) -> Report {
        let repair_level = self.repair_level();
        let compaction = self.compactor_progress();
        // Read the store's usage under this lock, so that a share which has just been pruned shows
        // as space to reclaim.
        let mut planner = self.planner.lock();
        let doubts = self.pass_on_doubts(&mut planner);
        let usage = self.shares.usage();
        let is_measured = self.is_measured();
        let drives = self.drive_statuses();
        let headroom = self.headroom();
        let disks = drives.iter().fold(headroom.disk, |sum, drive| Limit {
            total_bytes: sum.total_bytes.saturating_add(drive.capacity_bytes),
            used_bytes: sum.used_bytes.saturating_add(drive.capacity_bytes - drive.free_bytes),
            ..sum
        });
        let is_moving_shares = !self.shares.doubles.is_idle()
            || drives
                .iter()
                .any(|it| matches!(it.state, DriveState::Opening | DriveState::Retiring));
        let limits = [disks, headroom.quota].into_iter().filter(|&it| it != Limit::default());
        let tightest = limits.min_by_key(|limit| limit.free_bytes());
        // Each of the N servers holds 1/K of the dead bytes that this one will compact, and N/K is
        // about 2.
        let due_on_disk = 2 * compaction.due_bytes;
        let is_label_unchecked = self.label.is_unchecked();
        let has_lost_shares = !self.label.is_there();
        let recovering = has_lost_shares || self.is_recovering(&planner);
        let written_off = self.written_off.lock();
        let count = |loss| {
            let excused = written_off.iter().filter(|&&it| planner.loss_of(it) == Some(loss));
            planner.count_postponed(loss) - excused.count() as u64
        };
        let mut status = NodeStatus {
            state: if recovering { NodeState::Recovering } else { NodeState::Up },
            incarnation: self.incarnation.0,
            disk_bytes: usage.disk_bytes,
            capacity_bytes: tightest.map_or(0, |limit| limit.total_bytes),
            free_bytes: tightest.map_or(0, Limit::free_bytes),
            full: !headroom.admits(Purpose::Write),
            repaired_bytes: self.repaired_bytes.load(Ordering::Relaxed),
            reclaim_bytes: usage.reclaim_bytes + due_on_disk,
            compacted_bytes: compaction.compacted_bytes,
            written_bytes: usage.written_bytes,
            damaged_shares: self.damaged_shares.load(Ordering::Relaxed),
            scrubbed_ago_s: self.scrubbed_ago_s(),
            unreadable_files: usage.unreadable_files,
            copied_shares: self.shares.doubles.count_kept(),
            lost_packs: count(Loss::Gone),
            unreachable_packs: count(Loss::Unreachable),
            has_lost_shares,
            keeps_other_history: self.shares.hold.is_lacked(),
            drives,
            ..self.context.blank_status()
        };
        for Backlog { held, level, packs, pack_bytes } in planner.backlog(repair_level) {
            let mean_len = (pack_bytes / packs) as u32;
            status.repair_packs += packs;
            status.repair_bytes += packs * bytes_wanted(&self.context.code, mean_len, held, level);
        }
        status.repair_seconds = self.pace.lock().seconds_left(
            self.env().now(),
            status.repaired_bytes,
            status.repair_bytes,
        );
        let damage = planner.set_view().catalog.damage.count(self.context.identity.set());
        let is_balanced = !recovering
            && damage.values == 0
            && usage.reclaim_bytes == 0
            && is_measured
            && planner.is_balanced()
            && self.unannounced(&planner).is_none();
        let balanced_at = is_balanced.then(|| planner.set_view().changed_at);
        let settled_at = balanced_at.filter(|&at| {
            !is_moving_shares
                && self.shares.hold.is_idle(&self.shares.flash, at)
                && compaction.scanned_at == Some(at)
                && compaction.due_bytes == 0
        });
        let has_refused = self.has_refused_within(intake::REFUSAL_MEMORY);
        Report {
            status,
            serving: true,
            is_label_unchecked,
            doubts,
            headroom,
            has_refused,
            is_compactor_stalled: compaction.is_stalled(self.env().now()),
            damage,
            balanced_at,
            settled_at,
            ..Report::default()
        }
    }

    fn is_recovering(&self, planner: &PrunePlanner<Stores>) -> bool {
        let is_excused =
            |serial| self.written_off.lock().contains(&serial) && planner.loss_of(serial).is_some();
        !self.caught_up.load(Ordering::Relaxed)
            || planner.is_recovering_but_for(is_excused)
            || !self.label.is_there()
            || self.label.is_unrecorded()
            || !self.accused.is_empty()
    }

    fn repair_level(&self) -> Level {
        let identity = self.context.identity;
        let place = identity.place();
        let absent = self.context.peers.set_health().repair_level(place);
        self.patience.lock().level(absent)
    }

    /// Whether no client has written for 2 s, so that background work may run at full speed.
    pub(crate) fn is_quiet(&self) -> bool {
        self.env().since(*self.last_write.lock()) >= QUIET
    }

    fn env(&self) -> &Env {
        &self.context.env
    }
}

/// Sends the blocks that were read for a peer, and counts them.
fn answer(context: &Context, responder: Responder, reply: Option<Reply>) {
    let bytes = match &reply {
        Some(Reply::Fragment(blocks)) => blocks.bytes.len(),
        Some(Reply::Share(layers)) => layers.iter().map(|blocks| blocks.bytes.len()).sum(),
        _ => 0,
    };
    context.counters.share_read_bytes.of(responder.lane).inc_by(bytes as u64);
    responder.reply(reply.unwrap_or(Reply::Refused));
}

impl PackTableObserver for Holder {
    fn follow(&self, set_view: SetView, changes: Changes) -> Result<(), Contradiction> {
        self.absorb(&set_view, &changes)?;
        let mut planner = self.planner.lock();
        planner.follow(set_view, std::iter::empty())?;
        // The new state may have made it owe packs again, only for them to be looked at.
        self.forgive(&mut planner);
        Ok(())
    }

    fn absorb(&self, later: &SetView, changes: &Changes) -> Result<(), Contradiction> {
        for step in changes.chunks(self.context.settings.upkeep_packs as usize) {
            self.planner.lock().absorb(later, step.iter().copied())?;
        }
        self.note_shrunk(changes);
        changes.iter().filter(|it| it.1.is_none()).for_each(|&(dead, _)| self.recent.forget(dead));
        Ok(())
    }

    fn load(
        &self,
        later: &SetView,
        page: &PackPage,
        from: PackId,
    ) -> Result<PackId, Contradiction> {
        let next = self.planner.lock().load(later, page, from)?;
        let rows_before = |end| page.rows.partition_point(|&(id, _)| id < end) as u64;
        self.context.counters.loaded_packs.inc_by(rows_before(next) - rows_before(from));
        Ok(next)
    }
}
