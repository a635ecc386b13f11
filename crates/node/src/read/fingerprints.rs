//! Checking a pack's shares where they lie, without fetching them.
//!
//! Each holder sends the fingerprint of every layer, and the checksum of layer 0. The fingerprints
//! show that the shares code one pack, and the plain fragments' checksums that it is the right one.
//! Only if a plain fragment is missing does a move's pack have to be read.

use std::iter::repeat;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::future::join_all;
use shardwright_core::bit_flips::Site;
use shardwright_core::model::arrangement::pack_checksum;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::record::NewPack;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::checksum;
use shardwright_core::policy::health::Work;
use shardwright_env::Lane;
use shardwright_erasure::{CodeRow, Consistency, Fingerprint};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use super::Reader;
use crate::coding::padded_checksum;

/// The fingerprints of some shares, by layer.
type Prints = Vec<Vec<(CodeRow, Fingerprint)>>;

/// What the holders' answers show.
struct Check {
    consistency: Consistency,
    /// Whether that includes the pack's checksum, which takes every plain fragment.
    is_summed: bool,
    prints: Prints,
}

impl Reader {
    /// Tells the server that has written a pack whether its shares are right. It refuses if too few
    /// holders answer.
    pub(crate) fn verify_move(self: &Arc<Self>, id: PackId, pack: NewPack, responder: Responder) {
        let (reader, identity) = (self.clone(), self.context.identity);
        let NewPack { len, checksum, cover, .. } = pack;
        let checksum = Site::Verifier.expose(Bytes::from_owner(checksum.to_be_bytes())).get_u32();
        let set = identity.set();
        let whole = Extent { set, pack: id, pack_len: len, offset: 0, len, checksum, hash: None };
        if !whole.is_valid() {
            return responder.reply(Reply::Refused);
        }
        self.context.env.spawn(responder.reply_after(async move {
            let holds = |server: ServerId| !cover.absent.contains(&identity.place_of(server));
            let Check { mut consistency, is_summed, prints } =
                reader.check_shares(&whole, holds).await;
            let row = |server: ServerId| id.row(identity.shape, identity.place_of(server));
            let is_heard = |server| prints.iter().flatten().any(|print| print.0 == row(server));
            let unheard = identity.servers().filter(|&it| holds(it) && !is_heard(it)).collect();
            if matches!(consistency, Consistency::Layers(1..)) && !is_summed {
                consistency = reader
                    .compare_with_pack(&whole, prints)
                    .await
                    .unwrap_or(Consistency::Layers(0));
            }
            match consistency {
                Consistency::Layers(layers) if layers > cover.level.into() => {
                    tracing::debug!("verified the new pack of a move");
                    reader.context.counters.verified_moves.inc();
                    Reply::VerifyMove { unheard }
                }
                Consistency::Layers(_) => Reply::Refused,
                Consistency::Contradictory => Reply::Miscoded,
            }
        }));
    }

    /// Whether any stored share of a `whole` pack is seen to be wrong. This never reads the pack, since
    /// while fragments are missing the links are needed for their repair.
    pub(crate) async fn has_wrong_share(&self, whole: &Extent) -> bool {
        self.check_shares(whole, |_| true).await.consistency == Consistency::Contradictory
    }

    /// Compares the shares of the servers that are asked with each other, and with the pack's checksum.
    async fn check_shares(&self, whole: &Extent, is_asked: impl Fn(ServerId) -> bool) -> Check {
        let Context { code, identity, .. } = &*self.context;
        let (shape, pack) = (identity.shape, whole.pack);
        let ask = async |row| match is_asked(self.holder_of(whole, row)) {
            true => self.ask_for_fingerprints(whole, row).await,
            false => Reply::Refused,
        };
        let mut prints = vec![Vec::new(); shape.threshold()];
        let mut plain_sums = Vec::new();
        for (row, reply) in shape.rows().zip(join_all(shape.rows().map(ask)).await) {
            if let Reply::Fingerprints { checksum, layers } = reply {
                plain_sums.extend((row.0 < shape.threshold()).then_some(checksum));
                prints.iter_mut().zip(layers).for_each(|(layer, print)| layer.push((row, print)));
            }
        }
        prints.retain(|layer| !layer.is_empty());
        let consistency = code.compare(whole.len as usize, &prints);
        if plain_sums.len() < shape.threshold() {
            return Check { consistency, is_summed: false, prints };
        }
        let sum = pack_checksum(pack.layout(shape, whole.len as usize), plain_sums);
        let is_right = sum == padded_checksum(shape, whole.len, whole.checksum);
        let consistency = if is_right { consistency } else { Consistency::Contradictory };
        Check { consistency, is_summed: true, prints }
    }

    pub(super) async fn ask_for_fingerprints(&self, whole: &Extent, row: CodeRow) -> Reply {
        let (Context { peers, settings, .. }, server) =
            (&*self.context, self.holder_of(whole, row));
        if !peers.can_do(server, Work::Necessary) {
            return Reply::Refused;
        }
        let request = Request::Fingerprints(whole.pack);
        peers.call_patiently(server, Lane::Background, request, settings.upkeep_timeout()).await
    }

    /// Reads a pack, and compares it with its checksum and with its shares' fingerprints.
    async fn compare_with_pack(&self, whole: &Extent, mut prints: Prints) -> Option<Consistency> {
        let _memory = self.rebuilds.reserve(whole.len.into()).await.ok()?;
        let (bytes, _) = self.read_unchecked(whole).await?;
        let (context, pack, expected) = (self.context.clone(), whole.pack, whole.checksum);
        let compare = move || {
            let shape = context.identity.shape;
            let layout = pack.layout(shape, bytes.len());
            let fragments = layout.to_fragments(&bytes);
            let fragments = fragments.chunks(layout.fragment_len());
            let plain = fragments.chain(repeat(&[][..])).take(shape.threshold());
            prints[0].extend(shape.rows().zip(plain.map(Fingerprint::of)));
            match checksum(&bytes) == expected {
                true => context.code.compare(bytes.len(), &prints),
                false => Consistency::Contradictory,
            }
        };
        Some(self.compute(whole.len, compare).await)
    }
}
