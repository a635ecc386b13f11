//! Saving which Raft history a subscriber has followed, and so has pruned its shares by.
//!
//! A subscriber has no Raft log, so without this it could not tell after a restart that the voters'
//! history has forked. It is saved once a second, and the server can do without it.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::lineage::Lineage;
use shardwright_core::recovery::disaster::predates;
use shardwright_runtime::context::Context;
use shardwright_runtime::notes::{self, save_note};
use shardwright_runtime::stop::Stop;

pub(super) const FOLLOWED: &str = "followed";
const INTERVAL: Duration = Duration::from_secs(1);

/// What earlier runs have followed, unless a recovery has abandoned it. It blocks on the disk.
pub(super) fn recall(context: &Context) -> Result<Lineage, Stop> {
    let followed: Option<Lineage> = notes::recall(context, FOLLOWED)?;
    let is_current = |it: &Lineage| !predates(it.last_index(), context.peers.generation());
    Ok(followed.filter(is_current).unwrap_or_default())
}

pub(super) async fn keep(context: Arc<Context>) -> Result<(), Stop> {
    if context.peers.is_voter() {
        context.peers.await_seat(|seat| !seat.lets_vote(context.identity.set())).await;
    }
    let mut saved = Lineage::default();
    loop {
        context.env.tick(INTERVAL).await;
        let followed = context.followed.lock().clone();
        if followed != saved && save_note(&context, FOLLOWED, followed.clone()).await? {
            saved = followed;
        }
    }
}
