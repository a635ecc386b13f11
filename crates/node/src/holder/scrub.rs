//! Scrubbing: looking for damaged shares, and restoring those that become readable again.

use std::sync::Arc;
use std::time::Duration;

use shardwright_runtime::stop::Stop;
use shardwright_store::ScrubPace;

use super::Holder;

const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A step of rechecking that finds nothing is followed by a pause this many times as long. So
/// neither a bad sector nor a slow directory takes much of the disk's time.
const RECHECK_PAUSE_FACTOR: u32 = 20;
const MAX_RECHECK_PAUSE: Duration = Duration::from_secs(20);

/// Reads all shares in the background. Ordinary reads never touch parity, so nothing else would
/// find it corrupt before it is needed.
pub(super) async fn scrub(holder: Arc<Holder>) -> Result<(), Stop> {
    let env = holder.env();
    let settings = &holder.context.settings;
    let pace = ScrubPace {
        least_bytes_per_s: settings.scrub_bytes_per_s,
        longest_round: Duration::from_secs(settings.scrub_round_days * 86_400),
    };
    if pace.least_bytes_per_s == 0 {
        return Ok(());
    }
    let mut last_step = env.now();
    loop {
        env.tick(SCRUB_INTERVAL).await;
        let shares = holder.shares.clone();
        let elapsed = env.since(last_step);
        last_step += elapsed;
        let scrubbed = env.blocking(move || shares.scrub_at(pace, elapsed)).await;
        scrubbed.map_err(|error| Stop::Fatal(error.to_string()))?;
    }
}

/// Restores quarantined shares that can be read again. If every server lost access to them at once,
/// repair could not bring them back.
pub(super) async fn recheck(holder: Arc<Holder>) -> Result<(), Stop> {
    let env = holder.env();
    loop {
        let shares = holder.shares.clone();
        let started = env.now();
        let step = env.blocking(move || shares.recheck()).await;
        let step = step.map_err(|error| Stop::Fatal(error.to_string()))?;
        if step.packs.is_empty() {
            env.sleep((env.since(started) * RECHECK_PAUSE_FACTOR).min(MAX_RECHECK_PAUSE)).await;
        } else {
            tracing::debug!(packs = step.packs.len(), "shares have been found again");
            let mut planner = holder.planner.lock();
            step.packs.into_iter().for_each(|pack| planner.review(pack));
        }
        if step.ends_round {
            env.tick(RECHECK_INTERVAL).await;
        }
    }
}
