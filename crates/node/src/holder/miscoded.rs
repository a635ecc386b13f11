//! The shares of this server that a reader has found miscoded. It is `recovering` until each has
//! been shown to be right, which [`crate::maintenance::miscoded`] sees to.
//!
//! Such a share passes every check that a restart makes, so the list is kept on disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use shardwright_core::model::arrangement::row_checksum;
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::model::rows::Pack;
use shardwright_core::model::seal::Sealed;
use shardwright_core::prune::planner::LocalShares;
use shardwright_erasure::{CodeRow, Fingerprint};
use shardwright_runtime::context::on_disk;
use shardwright_runtime::notes;
use shardwright_runtime::rpc::message::Reply;
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::stop::Stop;
use shardwright_store::{Correction, ShareStore};

use super::Holder;

const NOTE: &str = "miscoded";
/// Further accusations are refused, and their senders repeat them.
const MAX_PACKS: usize = 4096;

#[derive(Default)]
pub(super) struct Accused {
    packs: Mutex<BTreeSet<PackId>>,
    saving: tokio::sync::Mutex<()>,
}

impl Accused {
    pub(super) fn is_empty(&self) -> bool {
        self.packs.lock().is_empty()
    }
}

impl Holder {
    pub(crate) async fn recall_accusations(&self) -> Result<(), Stop> {
        let packs = on_disk(&self.context, |context| notes::recall(context, NOTE)).await?;
        *self.accused.packs.lock() = packs.unwrap_or_default();
        Ok(())
    }

    /// Serves a peer what it needs to compare this server's share with the others.
    pub(crate) fn serve_fingerprints(&self, pack: PackId, responder: Responder) {
        let Some(store) = self.shares.holding(pack) else { return responder.reply(Reply::Refused) };
        let (shape, place) = (self.context.identity.shape, self.context.identity.place());
        // Nobody uses the checksum of parity.
        let row = pack.row(shape, place).min(CodeRow(shape.threshold() - 1));
        self.serve(store, responder, move |shares| {
            let read = |layer| Some(shares.read(pack, layer, 0..usize::MAX)?.bytes);
            let mut layers = (0..=shares.level(pack)?).map_while(read).peekable();
            let fragment = layers.peek()?;
            let layout = pack.layout(shape, fragment.len() * shape.threshold());
            let checksum = row_checksum(layout, row, 0, fragment);
            let layers = layers.map(|layer| Fingerprint::of(&layer)).collect();
            Some(Reply::Fingerprints { checksum, layers })
        });
    }

    /// Takes a reader's word that this server's share of a pack needs an audit.
    pub(crate) fn accuse(self: &Arc<Self>, pack: PackId, responder: Responder) {
        let has_share = self.has_share(pack);
        let mut packs = self.accused.packs.lock();
        if !has_share || packs.contains(&pack) {
            return responder.reply(Reply::Miscoded);
        } else if packs.len() >= MAX_PACKS {
            return responder.reply(Reply::Refused);
        }
        packs.insert(pack);
        let holder = self.clone();
        self.env().spawn(async move {
            holder.save_accusations().await;
            responder.reply(Reply::Miscoded);
        });
    }

    pub(crate) fn accused(&self) -> BTreeSet<PackId> {
        self.accused.packs.lock().clone()
    }

    pub(crate) async fn acquit(&self, pack: PackId) {
        if self.accused.packs.lock().remove(&pack) {
            self.save_accusations().await;
        }
    }

    async fn save_accusations(&self) {
        let _turn = self.accused.saving.lock().await;
        if !matches!(notes::save_note(&self.context, NOTE, self.accused()).await, Ok(true)) {
            tracing::warn!("the list of miscoded shares could not be saved");
        }
    }

    /// Puts the `right` layers in place of any that differ, on every disk. Returns whether all
    /// were right already.
    pub(crate) async fn correct(&self, pack: PackId, right: Vec<Sealed>) -> bool {
        let mut was_right = true;
        for store in self.shares.storing(pack) {
            let right = right.clone();
            let correct = move |shares: &ShareStore| shares.correct(pack, &right);
            let limit = self.context.settings.request_timeout();
            let outcome = self.env().timeout(limit, store.run(self.env(), correct)).await;
            if let Some(Ok(Correction::Replaced)) = outcome {
                self.young.lock().forget(pack);
                tracing::warn!(%pack, "a share was miscoded, and has been replaced");
                self.damaged_shares.fetch_add(1, Ordering::Relaxed);
            }
            was_right &= matches!(outcome, Some(Ok(Correction::Needless)));
        }
        was_right
    }

    /// The row of a live pack.
    pub(crate) fn pack(&self, id: PackId) -> Option<Pack> {
        self.planner.lock().pack(id)
    }

    /// The first live pack from this serial on.
    pub(crate) fn next_pack(&self, from: Serial) -> Option<(PackId, Pack)> {
        self.planner.lock().packs_from(from).next()
    }

    /// Whether a pack is not live, and never will be.
    pub(crate) fn is_dead(&self, id: PackId) -> bool {
        let planner = self.planner.lock();
        planner.pack(id).is_none() && planner.set_view().is_decided(id.batch)
    }

    pub(crate) fn has_share(&self, id: PackId) -> bool {
        self.shares.level(id).or(self.shares.highest_set_aside(id)).is_some()
    }
}
