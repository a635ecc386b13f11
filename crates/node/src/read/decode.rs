//! Decoding a pack from whole shares.

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use shardwright_code::{Code, Level};
use shardwright_core::rows::Extent;
use shardwright_core::seal::{Label, Sealed, checksum};
use shardwright_host::Lane;

use super::Reader;
use crate::message::{Reply, Request};

/// How many random orders of the shares are tried after their rotations. Of 25 shares at level 0,
/// three wrong ones are then got round 998 times in 1,000.
const SHUFFLES: usize = 64;

/// A row of the code, and its layers from 0 on.
type Share = (usize, Vec<Bytes>);

impl Reader {
    /// An extent's whole pack, from the first shares to come.
    pub(super) async fn decode_shares(&self, extent: &Extent, lane: Lane) -> Option<Bytes> {
        // Shares can be as large as the pack, and several may come before enough have.
        let _memory = self.decodes.reserve(u64::from(extent.pack_len) * 4).await.ok()?;
        let mut arrivals = self.ask_for_shares(extent, lane);
        let decode = async {
            let mut shares = Vec::new();
            loop {
                shares.push(arrivals.next().await?);
                if let Ok(bytes) = self.context.code.decode(extent.pack_len as usize, &shares) {
                    return Some(bytes);
                }
            }
        };
        self.context.host.timeout(self.patience() * 2, decode).await?
    }

    /// An extent, from any shares that give bytes with its checksum. Which of them are wrong is not
    /// known, so it gathers all that it can, and tries them in many orders.
    pub(super) async fn search_shares(&self, extent: &Extent, lane: Lane) -> Option<Bytes> {
        let (host, servers) = (&self.context.host, self.context.seat.shape.servers() as u64);
        let _memory = self.decodes.reserve(u64::from(extent.pack_len) * servers).await.ok()?;
        let arrivals = self.ask_for_shares(extent, lane).take_until(host.sleep(self.patience()));
        let mut shares: Vec<Share> = arrivals.collect().await;
        let (context, extent) = (self.context.clone(), *extent);
        host.blocking(move || {
            (0..shares.len() + SHUFFLES).find_map(|attempt| {
                if attempt < shares.len() {
                    shares.rotate_left(1);
                } else {
                    shares.sort_by_cached_key(|_| context.host.random());
                }
                decode_from_fewest(&context.code, &extent, &shares)
            })
        })
        .await
    }

    /// Asks every server of the set for its share, and yields the intact layers of each.
    fn ask_for_shares(&self, extent: &Extent, lane: Lane) -> impl Stream<Item = Share> + Unpin {
        let (seat, pack) = (self.context.seat, extent.pack);
        let ask = |server| {
            self.context.peers.call(server, lane, Request::Share { pack }).map(move |reply| {
                let Reply::Share(layers) = reply else { return None };
                let owner = seat.owner_of(server);
                let open = |(sealed, layer): (&Sealed, Level)| {
                    sealed.open(Label { pack, owner, layer }, 0).ok().cloned()
                };
                let layers: Vec<_> =
                    layers.iter().zip(0..=seat.shape.faults()).map_while(open).collect();
                let row = pack.row(seat.shape, server.place(seat.shape));
                (!layers.is_empty()).then_some((row, layers))
            })
        };
        let replies: FuturesUnordered<_> = extent.set.servers(seat.shape).map(ask).collect();
        replies.filter_map(std::future::ready)
    }
}

/// An extent from as few of the first shares as suffice, if it has the right checksum.
fn decode_from_fewest(code: &Code, extent: &Extent, shares: &[Share]) -> Option<Bytes> {
    let decode = |count| code.decode(extent.pack_len as usize, &shares[..count]).ok();
    let pack = (1..=shares.len()).find_map(decode)?;
    let in_pack = extent.offset as usize..(extent.offset + extent.len) as usize;
    let bytes = &pack[in_pack];
    (checksum(bytes) == extent.checksum).then(|| Bytes::copy_from_slice(bytes))
}
