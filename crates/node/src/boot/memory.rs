//! What a server remembers of the others from one run to the next. It is saved once a second, and
//! the server can do without it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_core::recovery::lineage::Lineage;
use shardwright_core::recovery::witness::Witness;

use super::save_note;
use crate::context::{Context, Stop};

pub(super) const MEMORY: &str = "witness";
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Memory {
    /// How far each disk of the set has been seen to get. That includes this server's own, so it
    /// notices by itself if its Raft log is cut short or replaced by an older one.
    pub(super) witness: Witness,
    /// On a subscriber, the history that it has followed, and by which it has kept or dropped shares.
    pub(super) followed: Lineage,
}

pub(super) async fn keep(context: Arc<Context>) -> Result<(), Stop> {
    let mut saved = Memory::default();
    loop {
        context.host.tick(INTERVAL).await;
        let followed = context.followed.lock().clone();
        let memory = Memory { witness: context.peers.witnessed(), followed };
        if memory != saved && save_note(&context, MEMORY, memory.clone()).await? {
            saved = memory;
        }
    }
}
