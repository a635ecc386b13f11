//! Decoding from all the layers of shares, when layer 0 alone is not enough.
//!
//! Only the wanted columns of layer 0 are fetched, with the parts of the upper layers that they depend
//! on. So a value in a volume is read without decoding the volume.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use shardwright_core::model::rows::{Extent, MAX_PACK_BYTES};
use shardwright_core::model::seal::checksum;
use shardwright_env::Lane;
use shardwright_erasure::{Code, CodeRow, Level};
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Reader;
use super::fetch::transfer_time;
use super::stripe::Stripe;

/// How many random orders of the shares are tried after their rotations. With 25 shares at level 0,
/// that avoids three wrong shares 998 times in 1,000.
const SHUFFLES: usize = 64;

/// A row of the code, and the needed columns of its layers from 0 on.
type Share = (CodeRow, Vec<Bytes>);

impl Reader {
    /// Decodes a stripe from the first shares to arrive, and returns its pieces end to end.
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
        let mut arrivals = self.ask_for_shares(extent, &stripe.columns, lane);
        let gather = async move {
            let (mut shares, mut levels) = (Vec::new(), Vec::new());
            while shape.rebuild_level(&levels).is_none() {
                let share = arrivals.next().await?;
                levels.push(Some((share.1.len() - 1) as Level));
                shares.push(share);
            }
            Some(shares)
        };
        let limit = self.reply_timeout(lane) + self.wait_for_shares(extent, lane);
        let shares = self.context.env.timeout(limit, gather).await??;
        let (context, pack_len, stripe) = (self.context.clone(), extent.pack_len, stripe.clone());
        let decode = move || decode_from_fewest(&context.code, pack_len, &stripe, &shares);
        self.compute(pack_len, decode).await.map(Bytes::from)
    }

    /// Reads an extent that failed its checksum although every block passed its own. That means that a
    /// share was *miscoded*: wrong before its checksums were made, as by a server's faulty memory. It is
    /// not known which share, so this fetches all that it can, and decodes from them in many orders.
    ///
    /// The wrong share stays on its disk. This reports it, for an operator to act on.
    pub(super) async fn search_shares(&self, extent: &Extent, lane: Lane) -> Option<Bytes> {
        self.context.counters.miscoded_reads.inc();
        tracing::error!(pack = %extent.pack, "a share is miscoded, so the value is decoded from others");
        let env = &self.context.env;
        let servers = self.context.identity.shape.servers();
        let _memory =
            self.decodes.reserve(u64::from(extent.pack_len) * servers as u64).await.ok()?;
        let gather = async |stripe: Stripe| {
            let arrivals = self.ask_for_shares(extent, &stripe.columns, lane);
            let limit = env.sleep(self.wait_for_shares(extent, lane));
            (stripe, arrivals.take_until(limit).collect::<Vec<_>>().await)
        };
        let stripes = Stripe::across(&self.context.code, extent, 0..extent.len as usize);
        let mut gathered = join_all(stripes.into_iter().map(gather)).await;
        let (context, extent) = (self.context.clone(), *extent);
        let search = move || {
            // The order in which the rows' shares are tried.
            let mut ranks: Vec<u64> = (0..servers as u64).collect();
            (0..servers + SHUFFLES).find_map(|attempt| {
                if attempt < servers {
                    ranks.rotate_right(1);
                } else {
                    ranks.fill_with(|| context.env.random());
                }
                let decode = |(stripe, shares): &mut (Stripe, Vec<Share>)| {
                    shares.sort_by_key(|&(row, _)| ranks[row.0]);
                    decode_from_fewest(&context.code, extent.pack_len, stripe, shares)
                };
                let bytes = gathered.iter_mut().map(decode).collect::<Option<Vec<_>>>()?.concat();
                let is_right = checksum(&bytes) == extent.checksum;
                is_right.then(|| (contradicted(&gathered, &bytes), Bytes::from(bytes)))
            })
        };
        let (rows, bytes) = self.context.computations.run(search).await?;
        self.report_miscoded(&extent, rows);
        Some(bytes)
    }

    /// Logs the servers whose data fragments were wrong. If `rows` is empty, the wrong bytes were in a
    /// parity fragment or an upper layer, and their server is not known.
    fn report_miscoded(&self, extent: &Extent, mut rows: Vec<CodeRow>) {
        let shape = self.context.identity.shape;
        let pack = extent.pack;
        rows.sort_unstable();
        rows.dedup();
        for row in rows {
            let server = extent.set.server(shape, pack.place(shape, row));
            tracing::error!(%pack, %server, "this server holds a miscoded share, and needs a rebuild");
        }
    }

    /// How long to wait for every share. Together they are about twice the size of the pack.
    fn wait_for_shares(&self, extent: &Extent, lane: Lane) -> Duration {
        self.reply_timeout(lane) + transfer_time(2 * extent.pack_len as usize)
    }

    /// Asks every server of the set for what these columns need of its share, and yields the intact
    /// layers of each.
    fn ask_for_shares(
        &self,
        extent: &Extent,
        columns: &Range<usize>,
        lane: Lane,
    ) -> impl Stream<Item = Share> + Unpin + use<'_> {
        let (shape, extent) = (self.context.identity.shape, *extent);
        let Extent { pack, pack_len, .. } = extent;
        let by_layer = self.context.code.columns_by_layer(pack_len as usize, columns.clone());
        let start = columns.start as u32;
        let end = columns.end as u32;
        let ask = |server| {
            let request = Request::Share { pack, pack_len, start, end };
            self.context.peers.call(server, lane, request).map(move |reply| (server, reply))
        };
        let replies: FuturesUnordered<_> = extent.set.servers(shape).map(ask).collect();
        replies.filter_map(move |(server, reply)| {
            let sent = if let Reply::Share(layers) = reply { layers } else { Vec::new() };
            let layers = by_layer.iter().zip(&sent).zip(0..);
            let layers: Vec<_> = layers
                .map_while(|((range, sealed), layer)| {
                    self.verified_range(&extent, server, layer, range, sealed)
                })
                .collect();
            let row = pack.row(shape, server.place(shape));
            std::future::ready((!layers.is_empty()).then_some((row, layers)))
        })
    }
}

/// Decodes a stripe from the shortest prefix of `shares` that suffices, and returns its pieces end
/// to end.
fn decode_from_fewest(
    code: &Code,
    pack_len: u32,
    stripe: &Stripe,
    shares: &[Share],
) -> Option<Vec<u8>> {
    let Stripe { columns, pieces } = stripe;
    let decode = |count| code.decode_columns(pack_len as usize, columns.clone(), &shares[..count]);
    let decoded = (1..=shares.len()).find_map(|count| decode(count).ok())?;
    let piece = |(row, range): &(CodeRow, Range<usize>)| {
        &decoded[row.0 * columns.len() + range.start - columns.start..][..range.len()]
    };
    Some(pieces.iter().map(piece).collect::<Vec<_>>().concat())
}

/// The plain rows whose pieces differ from the `right` bytes of all the stripes, end to end.
fn contradicted(gathered: &[(Stripe, Vec<Share>)], mut right: &[u8]) -> Vec<CodeRow> {
    let mut rows = Vec::new();
    for (Stripe { columns, pieces }, shares) in gathered {
        for (row, range) in pieces {
            let expected =
                right.split_off(..range.len()).expect("the bytes are those of the stripes");
            let differs = |(given, layers): &Share| {
                given == row && layers[0][range.start - columns.start..][..range.len()] != *expected
            };
            rows.extend(shares.iter().any(differs).then_some(*row));
        }
    }
    rows
}
