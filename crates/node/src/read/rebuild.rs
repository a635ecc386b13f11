//! Reading whole extents and packs, for compaction and for other servers' repairs.

use bytes::Bytes;
use shardwright_core::model::contents::{self, LiveExtent, MAX_TABLE_BYTES, Table};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::{Extent, MAX_VOLUME_BYTES, Pack};
use shardwright_env::{Lane, Rank};
use shardwright_erasure::CodeRow;

use super::Reader;
use super::stripe::{Stripe, StripeRead};

/// The memory for packs that are being read whole in order to check them: two volumes.
pub(super) const REBUILD_BYTES: u64 = 2 * MAX_VOLUME_BYTES as u64;

/// The rows that a whole pack was read from, if their fragments alone gave it.
pub(super) type Sources = Option<Vec<CodeRow>>;

impl Reader {
    /// Reads and verifies a whole extent on the background lane. The extent may come from a peer,
    /// so it is validated first.
    pub(crate) async fn read_in_background(&self, extent: &Extent) -> Option<Bytes> {
        Some(self.read_with_sources(extent).await?.0)
    }

    pub(super) async fn read_with_sources(&self, extent: &Extent) -> Option<(Bytes, Sources)> {
        if !extent.is_valid() {
            return None;
        }
        let (bytes, sources) = self.read_unchecked(extent).await?;
        let expected = *extent;
        match self.compute(extent.len, move || expected.matches(&bytes).then_some(bytes)).await {
            Some(bytes) => Some((bytes, sources)),
            None => Some((self.search_shares(extent, Lane::Background).await?, None)),
        }
    }

    /// Reads an extent that is to be moved, and checks it against its hash. An old one is given that first.
    pub(crate) async fn read_to_move(&self, live: &LiveExtent) -> Option<Bytes> {
        self.read_in_background(&self.hashed(live).await.ok()?).await
    }

    /// A whole extent, of which only the blocks' checksums have been checked.
    pub(super) async fn read_unchecked(&self, extent: &Extent) -> Option<(Bytes, Sources)> {
        let (all, rank) = (0..extent.len as usize, self.background_rank());
        let stripes = Stripe::across(&self.context.code, extent, all.clone());
        let ([stripe], true) = (&stripes[..], extent.len == extent.pack_len) else {
            return Some((self.fetch_stripes(extent, all, rank).await?.concat().into(), None));
        };
        let found = if self.is_large(extent.len) {
            self.volume_and_rows(extent).await
        } else {
            let mut read = StripeRead::new(self, extent, stripe, rank);
            read.run().await.ok().map(|pieces| (pieces.concat().into(), read.sources()))
        };
        match found {
            Some((bytes, rows)) => Some((bytes, Some(rows))),
            None => Some((self.decode_shares(extent, stripe, Lane::Background).await?, None)),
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

    /// Runs coding or checksumming of a pack. For a volume that takes tens of milliseconds, so it
    /// is kept off the threads that serve clients.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        len: u32,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if self.is_large(len) { self.context.computations.run(work).await } else { work() }
    }

    pub(crate) fn is_large(&self, len: u32) -> bool {
        u64::from(len) > 2 * self.context.settings.pack_bytes
    }
}
