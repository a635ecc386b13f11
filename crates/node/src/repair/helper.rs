//! Rebuilding shares for other servers.
//!
//! A helper that begins to decode a pack *invites* the other servers that are repairing. Those that lack
//! the pack then ask as the first did, and are served from the same bytes. Each share is coded and
//! checked by itself, against the checksum that its own asker has for the pack.
//!
//! A share stays in the helper's memory until its asker takes it. So an asker gets only a part of
//! that memory, or one with a slow disk would set the pace of all.

use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::{Checksummed, Client, NodeState};
use shardwright_core::bit_flips::Site;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::MAX_VOLUME_BYTES;
use shardwright_core::model::seal::checksum;
use shardwright_env::MAX_FRAME_BYTES;
use shardwright_runtime::rpc::message::{Notice, Rebuild, Reply};
use shardwright_runtime::rpc::peers::Responder;

use super::Repairer;
use crate::read::Decoding;
use crate::{coding, pieces};

/// The memory for packs that are being decoded: two volumes. Beyond it, askers are sent elsewhere.
pub(super) const DECODING_BYTES: u64 = 2 * MAX_VOLUME_BYTES as u64;
/// There is memory for this many large shares that are being coded and sent.
pub(super) const SENDING_SHARES: u64 = 8;
/// An asker is sent elsewhere once it has this much of what the others have left of that memory.
const ASKER_PERCENT: u64 = 33;

impl Repairer {
    /// Decodes a pack, and answers with some layers of the asker's share of it.
    pub(crate) fn rebuild_for(self: &Arc<Self>, asked: Rebuild, responder: Responder) {
        let Rebuild { id, pack, first_layer, level, is_invited, .. } = asked;
        let (context, identity, asker) = (&self.context, self.context.identity, responder.asker);
        let is_valid = pack.is_valid(identity.shape)
            && (first_layer..=identity.shape.faults()).contains(&level);
        if !is_valid || context.code.share_len(pack.len as usize, level) > MAX_FRAME_BYTES / 2 {
            return responder.reply(Reply::Refused);
        }
        self.note_asker(asker);
        if !self.sending.is_within(as_client(asker), ASKER_PERCENT) {
            return responder.reply(Reply::Busy);
        }
        let whole = pack.extent(identity.set(), id);
        let begin = || (!is_invited).then(|| self.decodings.begin(whole))?;
        let Some(decoding) = self.decodings.find(&whole).or_else(begin) else {
            return responder.reply(Reply::Busy);
        };
        let helper = self.clone();
        context.env.spawn(responder.reply_after(async move {
            helper.rebuild(asked, asker, decoding).await.unwrap_or(Reply::Refused)
        }));
    }

    async fn rebuild(
        &self,
        asked: Rebuild,
        asker: ServerId,
        decoding: Arc<Decoding>,
    ) -> Option<Reply> {
        let (context, Rebuild { id, pack, first_layer, level, ticket, is_invited }) =
            (self.context.clone(), asked);
        let mut is_shared = true;
        let decode = async {
            is_shared = self.invite(id, asker);
            let bytes = self.reader.read_to_repair(&pack, &decoding.whole).await?;
            // That may have taken seconds, in which others have begun to repair.
            is_shared |= self.reader.is_large(pack.len) && self.invite(id, asker);
            Some(Site::Repair.expose(bytes))
        };
        let Some(bytes) = decoding.bytes.get_or_init(|| decode).await.clone() else {
            self.decodings.forget(&decoding);
            return None;
        };
        let share_bytes = context.code.share_len(pack.len as usize, level) as u64;
        let _memory = self.sending.wait_as(as_client(asker), share_bytes).await;
        let code = move || {
            let is_trusted = is_invited && Flaw::TrustDecodedPack.is_planted();
            let checksum = if is_trusted { checksum(&bytes) } else { pack.checksum };
            let wanted = (context.identity.place_of(asker), first_layer..=level);
            let mut share =
                coding::seal_share(&context, id, &Checksummed { bytes, checksum }, wanted)?;
            // A plain fragment would keep the whole pack in memory while it waits to be sent.
            share[0].bytes = Bytes::copy_from_slice(&share[0].bytes);
            Some(share)
        };
        let share = self.reader.compute(pack.len, code).await;
        if share.is_none() || !is_shared {
            self.decodings.forget(&decoding);
        }
        drop(decoding);
        if is_invited {
            tracing::debug!("one decoding has served another server too");
        }
        Some(match ticket {
            Some(ticket) => pieces::send(&self.context, asker, ticket, share?).await,
            None => Reply::Rebuild(share?),
        })
    }

    /// Returns whether there was anybody to invite.
    fn invite(&self, pack: PackId, asker: ServerId) -> bool {
        let mut others =
            self.peers_that(|it| it.repair_packs > 0 || it.state == NodeState::Recovering);
        others.retain(|&other| {
            other != asker && self.context.peers.notify(other, Notice::Decoding(pack))
        });
        !others.is_empty()
    }
}

fn as_client(asker: ServerId) -> Client {
    Client::default().with(Some(&asker.0.to_string()), None)
}
