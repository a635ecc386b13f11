//! Reading whole extents and packs, for compaction and for other servers' repairs.

use bytes::Bytes;
use shardwright_core::model::contents::{self, LiveExtent, MAX_TABLE_BYTES, Table};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::{Extent, MAX_VOLUME_BYTES, Pack};
use shardwright_env::{Lane, Rank};

use super::Reader;
use super::stripe::Stripe;

/// The memory for packs that are being read whole in order to check them: two volumes.
pub(super) const REBUILD_BYTES: u64 = 2 * MAX_VOLUME_BYTES as u64;

impl Reader {
    /// Reads and verifies a whole extent on the background lane. The extent may come from a peer,
    /// so it is validated first.
    pub(crate) async fn read_in_background(&self, extent: &Extent) -> Option<Bytes> {
        if !extent.is_valid() {
            return None;
        }
        let bytes = self.read_unchecked(extent).await?;
        let expected = *extent;
        match self.compute(extent.len, move || expected.matches(&bytes).then_some(bytes)).await {
            Some(bytes) => Some(bytes),
            None => self.search_shares(extent, Lane::Background).await,
        }
    }

    /// Reads an extent that is to be moved, and checks it against its hash. An old one is given that first.
    pub(crate) async fn read_to_move(&self, live: &LiveExtent) -> Option<Bytes> {
        self.read_in_background(&self.hashed(live).await.ok()?).await
    }

    /// A whole extent, of which only the blocks' checksums have been checked.
    pub(super) async fn read_unchecked(&self, extent: &Extent) -> Option<Bytes> {
        let all = 0..extent.len as usize;
        let stripes = Stripe::across(&self.context.code, extent, all.clone());
        let is_volume = extent.len == extent.pack_len && self.is_large(extent.len);
        let ([stripe], true) = (&stripes[..], is_volume) else {
            let pieces = self.fetch_stripes(extent, all, self.background_rank()).await?;
            return Some(pieces.concat().into());
        };
        match self.read_volume(extent).await {
            None => self.decode_shares(extent, stripe, Lane::Background).await,
            bytes => bytes,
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
