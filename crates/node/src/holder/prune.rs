//! Pruning: dropping the layers that a pack no longer needs, and freeing their blocks.
//!
//! 1. Every server [announces](super::announce) in the log what it holds.
//! 2. The state machine lowers a pack's floor once enough servers hold it, and the holder is told.
//! 3. [`run`] has the core's `PrunePlanner` cut each share down to its pack's floor, and drop dead packs.
//! 4. [`reclaim`] has the store give the freed blocks back to the file system.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_api::Position;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::Serial;
use shardwright_core::policy::room::Room;
use shardwright_core::prune::planner::PrunePlanner;
use shardwright_runtime::stop::Stop;
use shardwright_store::StoreError;

use super::{Holder, Shares, prune_ahead};

const PRUNE_INTERVAL: Duration = Duration::from_millis(250);
/// Between the steps of a long task, so that the planner is free for others most of the time.
const STEP_PAUSE: Duration = Duration::from_millis(1);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(250);
/// Under load the store hurries only once a quarter is waste. Beyond this part, which is what the
/// promise on disk leaves for it, it is made to empty a segment now and then.
const STEADY_WASTE_DIVISOR: u64 = 12;
const STEADY_BYTES_PER_S: u64 = 16 << 20;
/// How long a dead pack stays, for readers who looked it up while it lived.
const GRACE: Duration = Duration::from_secs(1);

impl Holder {
    /// Tells the planner of the damage that the store has found since the last call.
    pub(super) fn note_damage(&self, planner: &mut PrunePlanner<Shares>) {
        for pack in self.shares.take_damaged() {
            tracing::debug!(%pack, "a share is damaged, and will be repaired");
            self.damaged_shares.fetch_add(1, Ordering::Relaxed);
            planner.damaged(pack);
        }
    }

    /// Tells the planner of damage, has it prune and drop what is dead, and notes whether the log has
    /// grown beyond the position and serial that were last `written`. Says whether more is to be done.
    fn prune(&self, written: &mut (Position, Serial)) -> bool {
        let mut planner = self.planner.lock();
        self.note_damage(&mut planner);
        if self.caught_up.load(Ordering::Relaxed) && !planner.is_recovering() {
            self.shares.release_damaged();
        }
        let latest = (planner.set_view().position, planner.set_view().set.last_serial);
        if std::mem::replace(written, latest) != latest {
            *self.last_write.lock() = self.env().now();
        }
        planner.step(self.env().now(), GRACE)
    }
}

/// Drops and prunes shares: by the planner, or by a peer's pack table while a voter cannot catch up.
pub(super) async fn run(holder: Arc<Holder>, order: Order) {
    let ahead = async {
        if order.voter().is_some() {
            prune_ahead::run(&holder, &order).await;
        }
    };
    futures::future::join(prune_by_own_table(&holder), ahead).await;
}

async fn prune_by_own_table(holder: &Holder) {
    let (env, mut written) = (holder.env(), (0, Serial(0)));
    loop {
        while holder.prune(&mut written) {
            tracing::debug!("pruning takes a further step");
            env.sleep(STEP_PAUSE).await;
        }
        env.tick(PRUNE_INTERVAL).await;
    }
}

pub(super) async fn reclaim(holder: Arc<Holder>) -> Result<(), Stop> {
    let env = holder.env();
    let segment_bytes = holder.context.settings.segment_bytes;
    let steady_pause = Duration::from_millis(segment_bytes * 1000 / STEADY_BYTES_PER_S);
    let mut last_steady = env.now();
    loop {
        let usage = holder.shares.usage();
        let is_steady_due = env.since(last_steady) >= steady_pause
            && usage.waste_bytes > usage.held_bytes / STEADY_WASTE_DIVISOR + 4 * segment_bytes;
        if is_steady_due {
            last_steady = env.now();
        }
        // It is worth copying shares to free the last few blocks only at leisure, or in need.
        let thorough = holder.is_quiet() || holder.headroom().room() != Room::Plenty;
        let shares = holder.shares.clone();
        let step = move || match is_steady_due && !thorough {
            true => Ok(shares.write_hints()? | shares.reclaim_steadily()?),
            false => Ok(shares.write_hints()? | shares.reclaim(thorough)?),
        };
        match env.blocking(step).await {
            Ok(true) => {}
            Ok(false) | Err(StoreError::Full) => env.tick(RECLAIM_INTERVAL).await,
            Err(error) => return Err(Stop::Fatal(error.to_string())),
        }
    }
}
