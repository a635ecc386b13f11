//! Scrubbing: looking for damaged shares, and restoring those that become readable again. Each
//! store has these tasks, which end only if it fails.

use std::time::Duration;

use shardwright_store::{ScrubPace, ShareStore, StoreError};

use super::{Holder, Store};

const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A step of rechecking that finds nothing is followed by a pause this many times as long. So
/// neither a bad sector nor a slow directory takes much of the disk's time.
const RECHECK_PAUSE_FACTOR: u32 = 20;
const MAX_RECHECK_PAUSE: Duration = Duration::from_secs(20);

/// Reads all shares in the background. Ordinary reads never touch parity, so nothing else would
/// find it corrupt before it is needed.
pub(super) async fn scrub(holder: &Holder, store: &Store) -> StoreError {
    let env = holder.env();
    let settings = &holder.context.settings;
    let pace = ScrubPace {
        least_bytes_per_s: settings.scrub_bytes_per_s,
        longest_round: Duration::from_secs(settings.scrub_round_days * 86_400),
    };
    if pace.least_bytes_per_s == 0 {
        return std::future::pending().await;
    }
    let mut last_step = env.now();
    loop {
        env.tick(SCRUB_INTERVAL).await;
        let _turn = holder.upkeep_turn(store).await;
        let elapsed = env.since(last_step);
        last_step += elapsed;
        if let Err(error) = store.run(env, move |shares| shares.scrub_at(pace, elapsed)).await {
            return error;
        }
    }
}

/// Restores quarantined shares that can be read again. If every server lost access to them at once,
/// repair could not bring them back.
pub(super) async fn recheck(holder: &Holder, store: &Store) -> StoreError {
    let env = holder.env();
    loop {
        let started = env.now();
        let step = match store.run(env, ShareStore::recheck).await {
            Ok(step) => step,
            Err(error) => return error,
        };
        if step.packs.is_empty() {
            env.sleep((env.since(started) * RECHECK_PAUSE_FACTOR).min(MAX_RECHECK_PAUSE)).await;
        } else {
            tracing::debug!(packs = step.packs.len(), "shares have been found again");
            holder.review(&step.packs);
        }
        if step.ends_round {
            env.tick(RECHECK_INTERVAL).await;
        }
    }
}
