//! Saving which Raft history a subscriber has followed, and so has pruned its shares by.
//!
//! A subscriber has no Raft log, so without this it could not tell after a restart that the voters'
//! history has forked. It is saved once a second, and the server can do without it.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::lineage::Lineage;
use shardwright_runtime::context::Context;
use shardwright_runtime::notes::save_note;
use shardwright_runtime::stop::Stop;

pub(super) const FOLLOWED: &str = "followed";
const INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn keep(context: Arc<Context>) -> Result<(), Stop> {
    let mut saved = Lineage::default();
    loop {
        context.env.tick(INTERVAL).await;
        let followed = context.followed.lock().clone();
        if followed != saved && save_note(&context, FOLLOWED, followed.clone()).await? {
            saved = followed;
        }
    }
}
