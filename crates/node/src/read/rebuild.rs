//! Reading whole extents and packs, for compaction and for other servers' repairs.
//!
//! A volume is read a few columns at a time, into one buffer. Each step is as large as the read of an
//! ordinary pack, so it needs no larger frames, queues or timeouts, and a hedge repeats only that step.

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use md5::{Digest, Md5};
use shardwright_core::model::contents::{self, LiveExtent, MAX_TABLE_BYTES, Table};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::{Extent, Hash, MAX_VOLUME_BYTES, Pack};
use shardwright_env::{Lane, Rank};

use super::Reader;
use super::miscoded::NotFound;
use super::stripe::{Stripe, StripeRead, TooFew};

/// The memory for packs that are being decoded for other servers' repairs: two volumes.
pub(super) const REBUILD_BYTES: u64 = 2 * MAX_VOLUME_BYTES as u64;
/// A volume is read in steps of `pack_bytes`, but in no more than this many.
const MAX_STEPS: usize = 64;
const STEPS_IN_FLIGHT: usize = 2;

impl Reader {
    /// Reads and verifies a whole extent on the background lane. The extent may come from a peer,
    /// so it is validated first.
    pub(crate) async fn read_in_background(&self, extent: &Extent) -> Option<Bytes> {
        if !extent.is_valid(self.context.identity.shape) {
            return None;
        }
        let bytes = self.read_unchecked(extent).await?;
        let expected = *extent;
        match self.compute(extent.len, move || expected.matches(&bytes).then_some(bytes)).await {
            Some(bytes) => Some(bytes),
            None => self.search_shares(extent, Lane::Background).await,
        }
    }

    /// Reads an extent that is to be moved. An old one then gets its hash from these bytes, so if it
    /// is a whole value they are compared with its ETag.
    pub(crate) async fn read_to_move(&self, live: &LiveExtent) -> Option<Bytes> {
        let LiveExtent { extent, origin, .. } = live;
        let has_etag = async |bytes: &Bytes| {
            self.digest(Md5::new(), bytes.clone()).await.finalize()[..] == origin.md5
        };
        let bytes = self.read_in_background(extent).await?;
        if extent.hash.is_some() || !live.is_whole || has_etag(&bytes).await {
            return Some(bytes);
        }
        match self.find_candidate(extent, vec![Hash::of(&bytes)], Lane::Background).await {
            Ok(other) if has_etag(&other.bytes).await => Some(other.bytes),
            Err(NotFound::TooFewShares | NotFound::Undecodable { has_seen_all: false }) => None,
            // It was altered before it was coded, so these bytes are all that there is.
            _ => {
                let position = origin.position.0;
                tracing::error!(
                    event = "value_altered",
                    position,
                    "a value from before format 11 does not match its ETag"
                );
                Some(bytes)
            }
        }
    }

    /// A whole extent, of which only the blocks' checksums have been checked.
    pub(super) async fn read_unchecked(&self, extent: &Extent) -> Option<Bytes> {
        let all = 0..extent.len as usize;
        let stripes = Stripe::across(&self.context.code, extent, all.clone());
        let ([stripe], true) = (&stripes[..], self.is_large(extent.len)) else {
            let pieces = self.fetch_stripes(extent, all, self.background_rank()).await?;
            return Some(pieces.concat().into());
        };
        match self.read_in_steps(extent, stripe).await {
            Ok(bytes) => Some(bytes),
            // Nearly every step would need the whole of the upper layers, so they are read just once.
            Err(TooFew) => self.decode_shares(extent, stripe, Lane::Background).await,
        }
    }

    /// The table of contents of a pack in this set, if it has one and that can be read. It is only a
    /// hint, so it is not worth reading the whole pack to verify it.
    pub(crate) async fn read_contents(&self, id: PackId, pack: &Pack) -> Table {
        let range = pack.value_bytes as usize..pack.len as usize;
        if !(1..=MAX_TABLE_BYTES as usize).contains(&range.len()) {
            return Table::default();
        }
        let extent = pack.extent(self.context.identity.set(), id);
        let pieces = self.fetch_stripes(&extent, range, self.background_rank()).await;
        contents::decode(&pieces.unwrap_or_default().concat())
    }

    pub(crate) fn background_rank(&self) -> Rank {
        self.context.peers.rank(Lane::Background, 0)
    }

    async fn read_in_steps(&self, extent: &Extent, whole: &Stripe) -> Result<Bytes, TooFew> {
        tracing::debug!("reading a volume in steps");
        let fragment_len = self.context.code.layer_len(extent.pack_len as usize, 0);
        let width = (self.context.settings.pack_bytes as usize).div_ceil(whole.pieces.len());
        let steps: Vec<Stripe> = whole.narrowed(width.max(fragment_len / MAX_STEPS)).collect();
        let read = |stripe: Stripe| {
            StripeRead::new(self, extent, &stripe, self.background_rank())
                .run()
                .map(|pieces| (stripe, pieces))
        };
        let mut reads = stream::iter(steps).map(read).buffered(STEPS_IN_FLIGHT);
        let mut bytes = vec![0; extent.len as usize];
        while let Some((stripe, pieces)) = reads.next().await {
            for ((row, range), piece) in stripe.pieces.iter().zip(pieces?) {
                let start = row.0 * fragment_len + range.start - extent.offset as usize;
                bytes[start..start + piece.len()].copy_from_slice(&piece);
            }
        }
        Ok(bytes.into())
    }

    /// Runs coding or checksumming of a pack. For a volume that takes tens of milliseconds, so it
    /// is kept off the threads that serve clients.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        len: u32,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if self.is_large(len) { self.context.computations.run(work).await } else { work() }
    }

    fn is_large(&self, len: u32) -> bool {
        u64::from(len) > 2 * self.context.settings.pack_bytes
    }
}
