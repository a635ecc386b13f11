//! Rebuilding shares for other servers.

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::FutureExt;
use shardwright_api::Checksummed;
use shardwright_core::bit_flips::Site;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::Pack;
use shardwright_env::MAX_FRAME_BYTES;
use shardwright_erasure::Level;
use shardwright_runtime::rpc::message::Reply;
use shardwright_runtime::rpc::peers::Responder;

use super::Repairer;
use crate::coding;

impl Repairer {
    /// Decodes a pack, and answers with some layers of the asker's share of it.
    pub(crate) fn rebuild_for(
        &self,
        id: PackId,
        pack: Pack,
        layers: RangeInclusive<Level>,
        responder: Responder,
    ) {
        let (reader, context, server) =
            (self.reader.clone(), self.context.clone(), responder.asker);
        let shape = context.identity.shape;
        let level = *layers.end();
        let is_valid = pack.is_valid(shape) && !layers.is_empty() && level <= shape.faults();
        if !is_valid || context.code.share_len(pack.len as usize, level) > MAX_FRAME_BYTES / 2 {
            return responder.reply(Reply::Refused);
        }
        self.context.env.spawn(async move {
            let rebuild = async {
                let _memory = reader.rebuilds.reserve(pack.len.into()).await.ok()?;
                let bytes = reader.read_in_background(&pack.extent(server.set(shape), id)).await?;
                let code = move || {
                    let bytes = Site::Repair.expose(bytes);
                    let whole = Checksummed { bytes, checksum: pack.checksum };
                    let wanted = (server.place(shape), layers);
                    let mut share = coding::seal_share(&context, id, &whole, wanted)?;
                    // A plain fragment would keep the whole pack in memory while it waits to be sent.
                    share[0].bytes = Bytes::copy_from_slice(&share[0].bytes);
                    Some(Reply::Rebuild(share))
                };
                reader.compute(pack.len, code).await
            };
            responder.reply_after(rebuild.map(|reply| reply.unwrap_or(Reply::Refused))).await;
        });
    }
}
