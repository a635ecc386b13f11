//! Pruning: dropping the layers that a pack no longer needs, and freeing their blocks.
//!
//! A pack is written with extra layers, so that it is durable before the stragglers have their
//! shares. Once enough servers hold the lower layers, the upper ones are redundant.
//! [`shardwright_core::prune`] has a worked example, and says why this is safe.
//!
//! 1. Every server [announces](super::announce) its watermarks in the log: "I durably hold the
//!    floor of every pack up to this one, except in these gaps." A pack's *floor* is the lowest
//!    level at which it has been known to survive any F failures.
//! 2. The state machine lowers a pack's floor to L when the watermarks show that N−L servers hold
//!    level L (`core/src/prune/floors.rs`).
//! 3. The holder's `PrunePlanner` learns the new floors and the dead packs, as a
//!    `PackTableObserver` (in `holder/mod.rs`).
//! 4. Four times a second, [`Holder::prune`] runs the planner (`core/src/prune/planner`). It calls
//!    `prune_to` on the share store, to cut each share down to its floor and to drop those of dead
//!    packs.
//! 5. [`reclaim`] has the store give the freed blocks back to the file system.
//!
//! A voter that is too full to follow the log prunes by a peer's pack table instead, in
//! [`prune_ahead`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_api::Position;
use shardwright_consensus::order::Order;
use shardwright_core::maintenance::compaction;
use shardwright_core::model::ids::Serial;
use shardwright_core::policy::room::{Purpose, Room};
use shardwright_core::prune::planner::PrunePlanner;
use shardwright_env::Moment;
use shardwright_runtime::divergence;
use shardwright_store::{ShareStore, StoreError, Usage};

use super::{Holder, Store, Stores, prune_ahead};

const PRUNE_INTERVAL: Duration = Duration::from_millis(250);
/// The pause between the steps of a long prune, so that the planner's lock is free most of the
/// time.
const STEP_PAUSE: Duration = Duration::from_millis(1);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(250);
/// Under load, the store copies shares to free space only once a quarter of it is waste. The bound
/// on disk use allows less than that. So while waste exceeds 1/32 of the held bytes, segments are
/// emptied at a steady 16 MiB/s, and those that are nearly dead at once. Their files are then reused.
const STEADY_WASTE_DIVISOR: u64 = 32;
const STEADY_BYTES_PER_S: u64 = 16 << 20;
/// The load on a server is measured over this long.
const LOAD_WINDOW: Duration = Duration::from_secs(10);
/// It is a trickle if it fills 1/64 of a segment in that time, and light if it fills half of one.
const TRICKLE_DIVISOR: u64 = 64;
const LIGHT_DIVISOR: u64 = 2;
/// How long a dead pack's shares are kept, for readers that looked it up before it died.
const GRACE: Duration = Duration::from_secs(1);
/// A server that has stood still for this long may have missed the renewal of a lease.
const PAUSED: Duration = Duration::from_secs(3);

impl Holder {
    /// Tells the planner of the damage that the store has found since the last call.
    pub(super) fn note_damage(&self, planner: &mut PrunePlanner<Stores>) {
        self.damaged_shares.fetch_add(self.shares.take_failed_count(), Ordering::Relaxed);
        for pack in self.shares.take_damaged() {
            tracing::debug!(%pack, "a share is damaged, and will be repaired");
            planner.damaged(pack);
            self.shares.note_copies(pack);
        }
    }

    /// Does one bounded step of pruning, and returns whether more remains.
    ///
    /// It first tells the planner of any damage. It also records the time if the log has grown
    /// beyond the position and serial in `written`, which is how the holder knows that clients are
    /// writing.
    fn prune(&self, written: &mut (Position, Serial)) -> bool {
        if divergence::is_known(&self.context) {
            return false;
        }
        let mut planner = self.planner.lock();
        self.note_damage(&mut planner);
        let is_forgiving = self.forgive(&mut planner);
        let has_all = !planner.is_recovering() && planner.missed_through().is_none();
        if self.caught_up.load(Ordering::Relaxed) && has_all {
            self.shares.release_damaged();
        }
        let latest = (planner.set_view().position, planner.set_view().set.last_serial);
        if std::mem::replace(written, latest) != latest {
            *self.last_write.lock() = self.env().now();
        }
        planner.agreed_index = self.context.peers.agreed_index();
        planner.step(self.env().now(), GRACE) || is_forgiving
    }

    /// Takes one step of [forgiving](PrunePlanner::forgive), and returns whether more may follow.
    pub(super) fn forgive(&self, planner: &mut PrunePlanner<Stores>) -> bool {
        self.caught_up.load(Ordering::Relaxed) && planner.forgive(self.context.identity.place())
    }
}

/// The pruning task. It follows this server's own pack table, and a peer's while a voter cannot
/// catch up.
pub(super) async fn run(holder: Arc<Holder>, order: Order) {
    let ahead = prune_ahead::run(&holder, &order);
    futures::future::join(prune_by_own_table(&holder), ahead).await;
}

async fn prune_by_own_table(holder: &Holder) {
    let env = holder.env();
    let mut written = (Position(0), Serial(0));
    holder.await_leases();
    loop {
        holder.expire_leases();
        while holder.prune(&mut written) {
            tracing::debug!("pruning takes a further step");
            env.sleep(STEP_PAUSE).await;
        }
        let slept_at = env.now();
        env.tick(PRUNE_INTERVAL).await;
        if env.since(slept_at) > PAUSED {
            holder.await_leases();
        }
    }
}

/// How many bytes of shares the server had taken at some recent times.
#[derive(Default)]
struct Load(VecDeque<(Moment, u64)>);

impl Load {
    /// The bytes taken in the last [`LOAD_WINDOW`], given those taken in all.
    fn recent_bytes(&mut self, now: Moment, taken_bytes: u64) -> u64 {
        if self.0.back().is_none_or(|&(at, _)| at + RECLAIM_INTERVAL <= now) {
            self.0.push_back((now, taken_bytes));
        }
        while self.0.get(1).is_some_and(|&(at, _)| at + LOAD_WINDOW <= now) {
            self.0.pop_front();
        }
        taken_bytes - self.0[0].1
    }
}

/// Whether so little is being written that it does not justify the dead space. A busy store keeps
/// several segments of that, since they are soon overwritten or die by themselves.
fn is_idle_for(usage: &Usage, recent_bytes: u64, segment_bytes: u64) -> bool {
    let allowed_bytes = usage.held_bytes / STEADY_WASTE_DIVISOR + recent_bytes;
    recent_bytes <= segment_bytes / TRICKLE_DIVISOR
        || recent_bytes <= segment_bytes / LIGHT_DIVISOR && usage.reclaim_bytes > allowed_bytes
}

/// The task that returns the blocks of pruned and dropped shares to the file system. It ends only
/// if the store fails.
pub(super) async fn reclaim(holder: &Holder, store: &Store) -> StoreError {
    let env = holder.env();
    let segment_bytes = holder.context.settings.segment_bytes;
    let steady_pause = Duration::from_millis(segment_bytes * 1000 / STEADY_BYTES_PER_S);
    let mut last_steady = env.now();
    let mut load = Load::default();
    loop {
        if store.is_old_copy() || divergence::is_known(&holder.context) {
            env.tick(RECLAIM_INTERVAL).await;
            continue;
        }
        // With so many servers absent, the usual waste alone could break the bound on disk use.
        let absent = holder.context.peers.set_health().absent(Purpose::Upkeep);
        store.shares().set_frugal(compaction::is_tight(holder.context.identity.shape, absent));
        let usage = store.shares().usage();
        let is_steady_due = (env.since(last_steady) >= steady_pause
            || store.shares().has_nearly_dead_segment())
            && usage.waste_bytes > usage.held_bytes / STEADY_WASTE_DIVISOR + 4 * segment_bytes;
        if is_steady_due {
            last_steady = env.now();
        }
        // Freeing the last few blocks means copying shares, so do it only when little is written or
        // room is short.
        let recent_bytes = load.recent_bytes(env.now(), holder.taken_bytes.load(Ordering::Relaxed));
        let thorough = holder.is_quiet()
            || is_idle_for(&usage, recent_bytes, segment_bytes)
            || holder.room_of(store) != Room::Plenty;
        let step = move |shares: &ShareStore| match is_steady_due && !thorough {
            true => Ok(shares.write_hints()? | shares.reclaim_steadily()?),
            false => Ok(shares.write_hints()? | shares.reclaim(thorough)?),
        };
        let turn = holder.upkeep_turn(store).await;
        let outcome = store.run(env, step).await;
        drop(turn);
        match outcome {
            Ok(true) => {}
            Ok(false) | Err(StoreError::Full) => env.tick(RECLAIM_INTERVAL).await,
            Err(error) => return error,
        }
    }
}
