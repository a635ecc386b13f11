//! Replacing a share that was wrong before it was sealed.
//!
//! Such a share passes every check of its blocks, so only a reader can notice it, by a value's checksum.
//! That reader names the shares that it doubts. Their holders have them coded afresh, and compare. A helper
//! can miscode too, so a layer is replaced only if two helpers agree that it should be other than it is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::Pack;
use shardwright_core::model::seal::{Label, Sealed};
use shardwright_core::policy::health::Work;
use shardwright_env::Lane;
use shardwright_erasure::Level;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::stop::Stop;
use shardwright_store::StoreError;
use tokio::sync::Notify;

use super::Holder;

/// Further doubts are dropped. The next reader of such a pack will raise them again.
const MAX_DOUBTS: usize = 1024;
/// The pause after each check, which costs as much as a repair.
const REST: Duration = Duration::from_millis(250);
/// A check may take this many times as long as a client's request.
const TIMEOUTS: u32 = 6;

#[derive(Default)]
pub(super) struct Doubts {
    packs: Mutex<BTreeSet<PackId>>,
    raised: Notify,
}

pub(super) async fn run(holder: Arc<Holder>) -> Result<(), Stop> {
    let env = holder.env();
    let limit = holder.context.settings.request_timeout() * TIMEOUTS;
    loop {
        let Some(id) = holder.doubts.packs.lock().first().copied() else {
            holder.doubts.raised.notified().await;
            continue;
        };
        if let Some(layers) = env.timeout(limit, holder.corrections(id)).await.flatten() {
            let shares = holder.shares.clone();
            match env.blocking(move || shares.replace(id, &layers)).await {
                Ok(()) => {
                    tracing::warn!(pack = %id, "a share was miscoded, and has been replaced");
                    holder.damaged_shares.fetch_add(1, Ordering::Relaxed);
                }
                Err(StoreError::Full) => {}
                Err(error) => return Err(Stop::Fatal(error.to_string())),
            }
        }
        // The helpers met the same wrong share, and their doubts are answered too.
        env.sleep(REST).await;
        holder.doubts.packs.lock().remove(&id);
    }
}

impl Holder {
    pub(crate) fn doubt(&self, pack: PackId) {
        let mut packs = self.doubts.packs.lock();
        if packs.len() < MAX_DOUBTS && packs.insert(pack) {
            self.doubts.raised.notify_one();
        }
    }

    /// The right bytes for those layers of a pack that are held wrongly, if there are any.
    async fn corrections(&self, id: PackId) -> Option<Vec<(Level, Sealed)>> {
        let context = &self.context;
        let pack = self.planner.lock().pack(id)?;
        let level = self.shares.level(id)?;
        let mut helpers: Vec<_> = context
            .identity
            .peers()
            .filter(|&peer| context.peers.can_do(peer, Work::Necessary))
            .collect();
        helpers.sort_by_cached_key(|_| context.env.random());

        let coded = self.code_afresh(helpers.pop()?, id, pack, level).await?;
        let shares = self.shares.clone();
        let layers = (0..).zip(coded.clone());
        let differs = move |(layer, right): &(Level, Sealed)| {
            shares.read(id, *layer, 0..usize::MAX).is_some_and(|held| held != *right)
        };
        let wrong: Vec<_> = context.env.blocking(move || layers.filter(differs).collect()).await;
        if wrong.is_empty() {
            return None;
        }
        let second = self.code_afresh(helpers.pop()?, id, pack, level).await?;
        (second == coded).then_some(wrong)
    }

    /// This server's share, as a helper codes it from the verified pack.
    async fn code_afresh(
        &self,
        helper: ServerId,
        id: PackId,
        pack: Pack,
        level: Level,
    ) -> Option<Vec<Sealed>> {
        let context = &self.context;
        let request = Request::Rebuild { id, pack, first_layer: 0, level };
        let Reply::Rebuild(layers) = context.peers.call(helper, Lane::Background, request).await
        else {
            return None;
        };
        let opens = |(sealed, layer): (&Sealed, Level)| {
            sealed.open(Label { pack: id, owner: context.identity.owner(), layer }, 0).is_ok()
        };
        let is_intact = layers.len() == usize::from(level) + 1 && layers.iter().zip(0..).all(opens);
        is_intact.then_some(layers)
    }
}
