//! What a voter does when it finds that a restart has gone on without it.
//!
//! Its last entries may then be replaced. Usually they had never been committed. But if another
//! voter's disk was an old snapshot, they may have been acknowledged, and nothing can tell the two
//! cases apart. Waiting for this voter would have broken promise 4, and applying its writes now could
//! undo later ones. So they are kept for an operator:
//!
//! 1. The restart's leader names the voters that it has not heard in the log. From then on all holders
//!    keep the shares of the batches that were under way (`core/src/state/machine/overruled.rs`).
//! 2. Every voter saves the batches that Raft replaces, before its log loses them.
//! 3. If it finds itself named, it reads the values of those that this history has not applied, and
//!    keeps them as [`files`], which `status` reports.
//! 4. It says so in the log, and the holders free the shares.

mod files;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_consensus::voter::Voter;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::{Batch, Record};
use shardwright_runtime::stop::Stop;

pub(crate) use self::files::count;
use crate::server::Server;

/// The record that names this voter may follow the entry that has replaced its own by this long.
const RECORD_DELAY: Duration = Duration::from_secs(10);

pub(crate) async fn run(server: Arc<Server>, voter: Arc<Voter>) -> Result<(), Stop> {
    let context = &server.context;
    let me = context.identity.me;
    let overruled_at = move |meta: &ClusterMeta| meta.losses.overruled.get(&me).copied();
    let mut tail = Vec::new();
    loop {
        let is_not_named = async {
            voter.current().await;
            context.env.sleep(RECORD_DELAY).await;
            voter.current().await;
        };
        let named_at = tokio::select! {
            biased;
            replaced = voter.replaced().more_than(tail.len()) => {
                tail = replaced;
                continue;
            }
            at = voter.wait(overruled_at) => Some(at),
            () = is_not_named, if !tail.is_empty() => overruled_at(&voter.state().meta),
        };
        let batches = tail.iter().filter(|_| named_at.is_some()).filter_map(clients_batch);
        for (place, batch) in batches.enumerate() {
            if voter.wait(|meta| was_interrupted(meta, &batch)).await {
                files::save(&server, &voter, &batch, place).await;
            }
        }
        if let count @ 1.. = std::mem::take(&mut tail).len() {
            voter.replaced().forget(context, count).await?;
        }
        if let Some(at) = named_at {
            let is_done = |meta: &ClusterMeta| (overruled_at(meta) != named_at).then_some(());
            voter.propose(&Record::Reconcile(me, at), is_done).await;
        }
    }
}

fn clients_batch(entry: &Bytes) -> Option<Batch> {
    let Record::Batch(batch) = Record::decode(entry)? else { return None };
    let is_clients = batch.writes.iter().any(|write| files::describe(&write.action).is_some());
    (is_clients && batch.is_valid()).then_some(batch)
}

/// Whether a batch's session has closed before the batch was decided, once that is known. A gateway that
/// has outlived the restart proposes it again, or gives it up without having acknowledged it.
fn was_interrupted(meta: &ClusterMeta, batch: &Batch) -> Option<bool> {
    let Some(set) = meta.sets.get(&batch.set) else { return Some(false) };
    match set.sessions.get(&batch.id.session) {
        Some(open) => open.is_decided(batch.id.sequence).then_some(false),
        None => Some(set.was_interrupted(batch.id)),
    }
}
