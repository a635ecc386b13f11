//! Keeping the note of [`births`] by which a restored Raft log is recognised.
//!
//! Such a log is almost surely old. So its voter takes no silent peer for a failed one: it recovers
//! only through a leader, or with an answer from every voter that has a disk. The note that gives it
//! away stays until it has caught up, or until an operator says to go on.
//!
//! That word also ends the wait of a log that is merely [not known to be current](super::currency),
//! or that has an unusual [`Origin`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::restart::Origin;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;
use shardwright_store::{StoreError, births};

use super::go_on::{self, GoOnAnswer, Listener};
use super::shared::Shared;

/// How often the note is replaced while the log grows.
const INTERVAL: Duration = Duration::from_secs(2);
/// How often a copy looks at its note and its peers.
const POLL: Duration = Duration::from_millis(100);

const ADVICE: &str = "start the absent voters; or, to go on without them and lose any writes that only \
    they have, run `shardwright cluster go-on` on the host of each voter that waits";

/// Why a voter with a copied log waits, and how to overrule that.
pub(super) fn explain() -> String {
    format!(
        "this server's Raft log was restored from a copy, so it needs a leader or an answer from \
         every voter: {ADVICE}"
    )
}

/// The same for a log that nothing vouches for.
pub(super) fn explain_spare(context: &Context) -> String {
    format!(
        "this server cannot rule out that its disk is an old snapshot, as after every boot, so it \
         needs a leader or answers from {} voters: {ADVICE}",
        context.identity.shape.threshold() + 1
    )
}

/// The same for a disk with this origin.
pub(super) fn explain_origin(origin: Origin) -> Option<String> {
    let why = match origin {
        Origin::Plain => return None,
        Origin::Formatted => {
            "this server is newly formatted, and cannot rule out that its cluster has run before, so \
             it needs a leader, or to hear from every voter that there is no history: start the \
             absent voters. If the cluster has run, put its disks back, or use `shardwright cluster \
             recover --from ID`. If it has never run"
        }
        Origin::Outdated => {
            "this server's data directory is older than the one that it last ran on, so it needs a \
             leader: start the absent voters, or stop it and mount the right disk. If most voters are \
             meant to go back, and lose all that was written since"
        }
        Origin::Resigned => {
            "this server's disk is from before the voters moved to another set: switch it off, or \
             start those voters. If the whole cluster is meant to go back, and lose all that was \
             written since"
        }
    };
    Some(format!("{why}, run `shardwright cluster go-on` on the host of each voter that waits"))
}

/// The same on a voter that has recovered or has no disk, beside others that wait.
pub(crate) fn explain_peers(context: &Context) -> Option<String> {
    let waits = |&peer: &_| context.peers.stage_of(peer) == Some(Stage::Restarted);
    let waiting =
        context.identity.peers().filter(waits).map(|id| format!("server {id}")).join(", ");
    (!waiting.is_empty())
        .then(|| format!("{waiting} cannot yet rule out a newer history; if that lasts, {ADVICE}"))
}

pub(super) async fn run(shared: Arc<Shared>) -> Result<(), Stop> {
    let context = &shared.context;
    let is_copy = shared.would_start_as_copy.load(Ordering::Relaxed);
    if is_copy {
        tracing::warn!(event = "copied_log", "{}", explain());
    }
    let had_resigned = shared.origin() == Origin::Resigned;
    let mut listener = Listener::default();
    listener.clear(context).await;
    if is_copy || shared.doubts_disk() {
        await_trust(&shared, &mut listener).await;
    }
    if had_resigned {
        on_disk(context, |it| it.resignation.set(None)).await;
    }
    if is_copy {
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
        if listener.has_word(context).await {
            go_on::answer(context, GoOnAnswer::Needless).await;
        }
    }
}

async fn record(shared: &Shared) -> Result<(), StoreError> {
    let progress = shared.log_progress.load(Ordering::Relaxed);
    let record = move |it: &Context| births::record(&*it.disk, it.identity.owner(), progress);
    on_disk(&shared.context, record).await
}

/// Returns once the log has caught up, or an operator has said to go on.
///
/// Meanwhile a copy excuses the voters that have long said that they have no disk. They have nothing to
/// hand over, and cannot rejoin until there is a leader.
async fn await_trust(shared: &Shared, listener: &mut Listener) {
    let context = &shared.context;
    let patience = 2 * context.settings.silence_limit();
    let mut diskless_for = BTreeMap::new();
    while shared.doubts_disk() || context.peers.is_halted() {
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
        if listener.has_word(context).await {
            shared.trust_log();
            tracing::warn!("at an operator's word, this voter goes on with the disk that it has");
            go_on::answer(context, GoOnAnswer::Obeyed).await;
        }
    }
}
