//! Keeping the note of [`births`] by which a restored Raft log is recognised.
//!
//! Such a log is almost surely old. So its voter takes no silent peer for a failed one: it recovers
//! only through a leader, or with an answer from every voter that has a disk. The note that gives it
//! away stays until it has caught up, or until an operator removes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_core::recovery::Stage;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;
use shardwright_store::{StoreError, births};

use super::shared::Shared;

/// How often the note is replaced while the log grows.
const INTERVAL: Duration = Duration::from_secs(2);
/// How often a copy looks at its note and its peers.
const POLL: Duration = Duration::from_millis(100);

/// Why a voter with a copied log waits, and how to overrule that.
pub(super) fn explain() -> String {
    format!(
        "this server's Raft log was restored from a copy, so it needs a leader or an answer from \
         every voter; to go on without them, and lose any writes that only they have, remove `{}` \
         from its data directory",
        births::NOTE
    )
}

pub(super) async fn run(shared: Arc<Shared>) -> Result<(), Stop> {
    let context = &shared.context;
    if shared.would_start_as_copy.load(Ordering::Relaxed) {
        tracing::warn!(event = "copied_log", "{}", explain());
        await_trust(&shared).await?;
        if record(&shared).await.is_err() {
            // Even a full disk can do without the note.
            on_disk(context, |context| births::forget(&*context.disk)).await?;
        }
        shared.would_start_as_copy.store(false, Ordering::Relaxed);
    }
    let mut recorded_at = None;
    loop {
        let progress = shared.log_progress.load(Ordering::Relaxed);
        if recorded_at != Some(progress) && !context.peers.is_halted() {
            match record(&shared).await {
                Ok(()) => recorded_at = Some(progress),
                // The last note still stands, and a failing disk is for the stores to judge.
                Err(error) => tracing::debug!(%error, "the log's files could not be recorded"),
            }
        }
        context.env.sleep(INTERVAL).await;
    }
}

async fn record(shared: &Shared) -> Result<(), StoreError> {
    let progress = shared.log_progress.load(Ordering::Relaxed);
    let record = move |it: &Context| births::record(&*it.disk, it.identity.owner(), progress);
    on_disk(&shared.context, record).await
}

/// Returns once the copy has caught up, or an operator has removed its note.
///
/// Meanwhile it excuses the voters that have long said that they have no disk. They have nothing to
/// hand over, and cannot rejoin until there is a leader.
async fn await_trust(shared: &Shared) -> Result<(), Stop> {
    let context = &shared.context;
    let patience = 2 * context.settings.silence_limit();
    let mut diskless_for = BTreeMap::new();
    while shared.is_copy.load(Ordering::Relaxed) || context.peers.is_halted() {
        context.env.sleep(POLL).await;
        for peer in context.identity.peers() {
            let time: &mut Duration = diskless_for.entry(peer).or_default();
            let is_diskless = context.peers.stage_of(peer) == Some(Stage::Diskless);
            *time = if is_diskless { *time + POLL } else { Duration::ZERO };
        }
        let awaited = shared.awaited.get();
        let is_excused = |peer| diskless_for.get(peer).is_some_and(|&time| time >= patience);
        let are_excused = !awaited.is_empty() && awaited.iter().all(is_excused);
        shared.awaits_only_the_diskless.store(are_excused, Ordering::Relaxed);
        if !on_disk(context, |context| births::are_recorded(&*context.disk)).await?
            && shared.is_copy.swap(false, Ordering::Relaxed)
        {
            tracing::warn!("`{}` has been removed, so this voter goes on", births::NOTE);
        }
    }
    Ok(())
}
