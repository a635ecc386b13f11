//! Scrubbing: looking for damaged shares, and restoring those that become readable again. Each
//! store has these tasks, which end only if it fails.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_runtime::context::on_disk;
use shardwright_runtime::notes;
use shardwright_store::{ScrubPace, ShareStore, StoreError};

use super::{Holder, Store};

const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A step of rechecking that finds nothing is followed by a pause this many times as long. So
/// neither a bad sector nor a slow directory takes much of the disk's time.
const RECHECK_PAUSE_FACTOR: u32 = 20;
const MAX_RECHECK_PAUSE: Duration = Duration::from_secs(20);

const NOTE: &str = "scrubbed";
/// The end of a round is saved only if a restart would take longer than this to repeat the round.
const NOTABLE_ROUND_S: u64 = 60;

/// When each store's last round ended, by the wall clock. A drive is known by its id.
#[derive(Default)]
pub(super) struct Rounds {
    ended_ms: Mutex<BTreeMap<Option<u64>, u64>>,
    saving: tokio::sync::Mutex<()>,
}

fn id_of(store: &Store) -> Option<u64> {
    if let Store::Drive(drive) = store { Some(drive.id) } else { None }
}

impl Holder {
    /// How long ago the scrub ended its last round, on the store where that is longest.
    pub(super) fn scrubbed_ago_s(&self) -> Option<u64> {
        let ids = self.shares.drives().into_iter().map(|drive| Some(drive.id)).chain([None]);
        let ended_ms = self.rounds.ended_ms.lock();
        let oldest_ms = ids.map(|id| ended_ms.get(&id).copied()).min()??;
        Some(self.env().wall_ms().saturating_sub(oldest_ms) / 1000)
    }

    async fn recall_round(&self, store: &Store) {
        let saved = on_disk(&self.context, |context| notes::recall(context, NOTE)).await;
        let mut saved: BTreeMap<Option<u64>, u64> = saved.ok().flatten().unwrap_or_default();
        self.rounds.ended_ms.lock().extend(saved.remove_entry(&id_of(store)));
    }

    async fn end_round(&self, store: &Store) {
        self.rounds.ended_ms.lock().insert(id_of(store), self.env().wall_ms());
        if store.shares().usage().disk_bytes / NOTABLE_ROUND_S
            > self.context.settings.scrub_bytes_per_s
        {
            let _turn = self.rounds.saving.lock().await;
            let ended_ms = self.rounds.ended_ms.lock().clone();
            _ = notes::save_note(&self.context, NOTE, ended_ms).await;
        }
    }
}

/// Reads all shares in the background. Ordinary reads never touch parity, so nothing else would
/// find it corrupt before it is needed.
pub(super) async fn scrub(holder: &Holder, store: &Store) -> StoreError {
    let env = holder.env();
    let settings = &holder.context.settings;
    let pace = ScrubPace {
        least_bytes_per_s: settings.scrub_bytes_per_s,
        longest_round: Duration::from_secs(settings.scrub_round_days * 86_400),
    };
    holder.recall_round(store).await;
    if pace.least_bytes_per_s == 0 {
        return std::future::pending().await;
    }
    let mut last_step = env.now();
    loop {
        env.tick(SCRUB_INTERVAL).await;
        let _turn = holder.upkeep_turn(store).await;
        let elapsed = env.since(last_step);
        last_step += elapsed;
        match store.run(env, move |shares| shares.scrub_at(pace, elapsed)).await {
            Ok(true) => holder.end_round(store).await,
            Ok(false) => {}
            Err(error) => return error,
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
