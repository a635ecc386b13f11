//! Decoding from all the layers of shares, when layer 0 alone is not enough.
//!
//! Only the wanted columns of layer 0 are fetched, with the parts of the upper layers that they depend
//! on. So a value in a volume is read without decoding the volume.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, SelectAll};
use futures::{FutureExt, Stream, StreamExt};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::{Extent, MAX_PACK_BYTES};
use shardwright_core::policy::health::Work;
use shardwright_env::Lane;
use shardwright_erasure::{Code, CodeRow, Level};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Reader;
use super::fetch::transfer_time;
use super::stripe::{Stripe, within};

/// More servers are asked for their shares when none has come for this part of a request's time.
const WAIT_DIVISOR: u32 = 32;

/// A row of the code, and the needed columns of its layers from 0 on.
pub(super) type Share = (CodeRow, Vec<Bytes>);

impl Reader {
    /// Decodes a stripe from the first shares to arrive.
    pub(super) async fn decode_shares(
        &self,
        extent: &Extent,
        stripe: &Stripe,
        lane: Lane,
    ) -> Option<Bytes> {
        self.context.counters.share_decodes.inc();
        tracing::debug!("fewer than K servers gave a pack's fragments, so upper layers are read");
        // Shares can be as large as a client's pack, and several may come before enough have.
        let shape = self.context.identity.shape;
        let decoded_bytes = (stripe.columns.len() * shape.threshold()) as u64;
        let bytes = decoded_bytes.max(extent.pack_len.min(MAX_PACK_BYTES).into()) * 4;
        let _memory = self.decodes.reserve(bytes).await.ok()?;
        let shares = self.gather_shares(extent, &stripe.columns, lane).await?;
        let (context, pack_len, stripe) = (self.context.clone(), extent.pack_len, stripe.clone());
        let decode = move || decode_stripe(&context.code, pack_len, &stripe, &shares);
        self.compute(pack_len, decode).await.map(Bytes::from)
    }

    /// Gets enough shares to decode some columns. This server's own comes first, and shows the level. At
    /// a high one, a few are enough, whereas all would be up to K times the pack. A reader that is here
    /// because its link is full would then keep it full.
    async fn gather_shares(
        &self,
        extent: &Extent,
        columns: &Range<usize>,
        lane: Lane,
    ) -> Option<Vec<Share>> {
        let Context { env, identity, peers, settings, .. } = &*self.context;
        let (shape, me) = (identity.shape, identity.me);
        let mut servers = Vec::from_iter(identity.servers());
        servers.sort_by_cached_key(|&it| (it != me, !peers.can_do(it, Work::Optional), it < me));
        let mut unasked = servers.into_iter();
        let (mut arrivals, mut shares, mut levels) = (SelectAll::new(), Vec::new(), Vec::new());
        let (mut more, mut step) = (1, shape.servers());
        while shape.rebuild_level(&levels).is_none() {
            let asked = Vec::from_iter(unasked.by_ref().take(std::mem::take(&mut more)));
            arrivals.push(self.ask_for_shares(asked, extent, columns, lane));
            match env.timeout(settings.request_timeout() / WAIT_DIVISOR, arrivals.next()).await {
                Some(Some(share)) => {
                    let level = (share.1.len() - 1) as Level;
                    if shares.is_empty() {
                        if level > shape.faults() / 2 {
                            step = shape.threshold() - usize::from(level);
                        }
                        more = step;
                    }
                    levels.push(Some(level));
                    shares.push(share);
                }
                Some(None) if unasked.len() == 0 => return None,
                Some(None) | None => {
                    step = shape.servers().min(step * 2);
                    more = step;
                }
            }
        }
        Some(shares)
    }

    /// How long to wait for every share. Together they are about twice the size of the pack.
    pub(super) fn wait_for_shares(&self, extent: &Extent, lane: Lane) -> Duration {
        self.reply_timeout(lane) + transfer_time(2 * extent.pack_len as usize)
    }

    /// Asks some servers of the set for what these columns need of their shares, and yields the intact
    /// layers of each that answers in time.
    pub(super) fn ask_for_shares<I: IntoIterator<Item = ServerId>>(
        &self,
        servers: I,
        extent: &Extent,
        columns: &Range<usize>,
        lane: Lane,
    ) -> impl Stream<Item = Share> + Unpin + use<'_, I> {
        let (span, extent) = (self.context.identity.span(), *extent);
        let Extent { pack, pack_len, .. } = extent;
        let by_layer = self.context.code.columns_by_layer(pack_len as usize, columns.clone());
        let start = columns.start as u32;
        let end = columns.end as u32;
        let limit = self.reply_timeout(lane) + self.wait_for_shares(&extent, lane);
        let ask = |server| {
            let request = Request::Share { pack, pack_len, start, end };
            let reply = self.context.peers.call_patiently(server, lane, request, limit);
            reply.map(move |reply| (server, reply))
        };
        let replies: FuturesUnordered<_> = servers.into_iter().map(ask).collect();
        replies.filter_map(move |(server, reply)| {
            let sent = if let Reply::Share(layers) = reply { layers } else { Vec::new() };
            let layers = by_layer.iter().zip(&sent).zip(0..);
            let layers: Vec<_> = layers
                .map_while(|((range, sealed), layer)| {
                    self.verified_range(&extent, server, layer, range, sealed)
                })
                .collect();
            let row = pack.row(span.shape, span.place(server));
            std::future::ready((!layers.is_empty()).then_some((row, layers)))
        })
    }
}

/// Decodes a stripe, and returns its bytes in the pack's order.
pub(super) fn decode_stripe(
    code: &Code,
    pack_len: u32,
    stripe: &Stripe,
    shares: &[Share],
) -> Option<Vec<u8>> {
    let Stripe { layout, range, columns, .. } = stripe;
    let decoded = code.decode_columns(pack_len as usize, columns.clone(), shares).ok()?;
    let bytes_of = |row: CodeRow, run| &decoded[row.0 * columns.len()..][within(columns, &run)];
    Some(layout.join(range.clone(), bytes_of))
}
