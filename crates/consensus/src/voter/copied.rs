//! Keeping the note of [`births`] by which a restored Raft log is recognised.
//!
//! Such a log is almost surely old. So its voter takes no silent peer for a failed one: it recovers
//! only through a leader, or with an answer from every voter. The note that gives it away stays
//! until it has caught up, or until an operator removes it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;
use shardwright_store::births;

use super::shared::Shared;

/// How often the note is replaced while the log grows.
const INTERVAL: Duration = Duration::from_secs(2);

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
    if shared.is_copy.load(Ordering::Relaxed) {
        tracing::warn!(event = "copied_log", "{}", explain());
    }
    let mut recorded_at = None;
    loop {
        let progress = shared.log_progress.load(Ordering::Relaxed);
        if shared.is_copy.load(Ordering::Relaxed) {
            if !on_disk(context, |context| births::are_recorded(&*context.disk)).await? {
                tracing::warn!("`{}` has been removed, so this voter goes on", births::NOTE);
                shared.is_copy.store(false, Ordering::Relaxed);
            }
        } else if recorded_at != Some(progress) && !context.peers.is_halted() {
            let record =
                move |it: &Context| births::record(&*it.disk, it.identity.owner(), progress);
            match on_disk(context, record).await {
                Ok(()) => recorded_at = Some(progress),
                // The last note still stands, and a failing disk is for the stores to judge.
                Err(error) => tracing::debug!(%error, "the log's files could not be recorded"),
            }
        }
        context.env.sleep(INTERVAL).await;
    }
}
