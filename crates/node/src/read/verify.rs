//! Checking what was fetched from shares against the hash that the index has.
//!
//! A block's own checksum shows only that it has not changed since it was coded, and a change can keep
//! any CRC. So a whole extent must have its hash. A range is widened to whole leaves of the extent's
//! [hash tree](shardwright_core::model::tree), and must match those. The tree is read from behind the
//! extent. If none is there, it is [computed](super::treeless). Either way it is remembered.

use std::ops::Range;

use bytes::Bytes;
use quick_cache::Weighter;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::checksum_of;
use shardwright_core::model::tree::{self, LEAF_BYTES, MAX_TREELESS_BYTES, Tree};
use shardwright_env::Rank;

use super::Reader;
use super::cache::{Key, Memo, key, memo};
use super::fetch::{Fetched, lane_of};
use super::stripe::Stripe;

/// Enough for 7,000 extents of 4 MiB.
const MEMORY_BYTES: u64 = 16 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 256;

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Tree> for ByLength {
    fn weight(&self, _: &Key, tree: &Tree) -> u64 {
        tree.memory_bytes() + ENTRY_OVERHEAD_BYTES
    }
}

/// The extents of which ranges have been read lately.
pub(super) struct Verified {
    trees: Memo<Key, Tree, ByLength>,
}

/// What a look for an extent's tree has found.
pub(super) enum Look<T> {
    Found(Tree),
    /// It has none. Other readers of the extent wait until this has been given the tree, or is dropped.
    Treeless(T),
    /// Too few servers answered, which says nothing about the extent.
    Unfetched,
}

impl Verified {
    pub(super) fn new() -> Verified {
        Verified { trees: memo(16 << 10, MEMORY_BYTES, ByLength) }
    }
}

impl Reader {
    /// A range of an extent of this server's set, as it was written. If the extent has no hash, only
    /// its checksum is compared: such bytes are good for nothing but [learning one](super::unhashed).
    pub(super) async fn fetch_verified(
        &self,
        extent: &Extent,
        range: Range<usize>,
        rank: Rank,
    ) -> Fetched {
        let (len, fetched) = (extent.len as usize, widened(extent, &range));
        if range.len() < len && Flaw::TrustBlocksOfRanges.is_planted() {
            return Ok(self.fetch_stripes(extent, range, rank).await);
        }
        let pieces = match fetched.len() == len {
            true => self.fetch_all(extent, rank).await,
            false => Box::pin(self.fetch_leaves(extent, fetched.clone(), rank)).await?,
        };
        let wanted = range.start - fetched.start..range.end - fetched.start;
        Ok(pieces.map(|it| if fetched == range { it } else { vec![copy_of(&it, wanted)] }))
    }

    /// How many bytes this server must fetch in order to read a range of an extent.
    pub(super) fn bytes_to_fetch(&self, extent: &Extent, range: &Range<usize>) -> usize {
        let is_own = extent.set == self.context.identity.set();
        if is_own { widened(extent, range).len() } else { range.len() }
    }

    /// How many bytes that takes over the links, with the holders that seem to be down now.
    pub(super) fn bytes_to_move(&self, extent: &Extent, range: &Range<usize>) -> usize {
        if extent.set != self.context.identity.set() || self.decoding_of(extent).is_some() {
            return self.bytes_to_fetch(extent, range);
        }
        let stripes = Stripe::across(&self.context.code, extent, widened(extent, range));
        stripes.iter().map(|stripe| self.cost_of(extent, stripe)).sum()
    }

    async fn fetch_all(&self, extent: &Extent, rank: Rank) -> Option<Vec<Bytes>> {
        let pieces = self.fetch_unchecked(extent, 0..extent.len as usize, rank).await?;
        if checksum_of(&pieces) == extent.checksum && self.has_hash(extent, &pieces).await {
            return Some(pieces);
        }
        Some(vec![self.search_shares(extent, lane_of(rank)).await?])
    }

    /// Whether all of an extent's bytes have its hash, if it has one.
    async fn has_hash(&self, extent: &Extent, pieces: &[Bytes]) -> bool {
        let Some(expected) = extent.hash else { return true };
        let pieces = pieces.to_vec();
        let hash = move || {
            pieces.iter().fold(&mut blake3::Hasher::new(), |it, piece| it.update(piece)).finalize()
        };
        expected == self.compute(extent.len, hash).await.into()
    }

    /// A range of whole leaves.
    async fn fetch_leaves(&self, extent: &Extent, range: Range<usize>, rank: Rank) -> Fetched {
        match self.look_for_tree(extent, rank).await {
            Look::Found(tree) => Ok(self.fetch_by_tree(extent, tree, range, rank).await),
            Look::Unfetched => Ok(None),
            Look::Treeless(remember) => {
                let _permit = self.admit_whole(extent).await?;
                let Some((tree, pieces)) = self.computed_tree(extent, rank).await else {
                    return Ok(None);
                };
                let leaves = copy_of(&pieces, range);
                // It has been paid for, and the next range usually lies in it.
                self.cache.get_or_fetch(extent, async { Ok(Some(pieces)) }).await?;
                remember(tree);
                Ok(Some(vec![leaves]))
            }
        }
    }

    /// Readers that want the same extent's tree at the same time share one fetch.
    pub(super) async fn look_for_tree(
        &self,
        extent: &Extent,
        rank: Rank,
    ) -> Look<impl FnOnce(Tree)> {
        let remember = match self.verified.trees.get_value_or_guard_async(&key(extent)).await {
            Ok(tree) => return Look::Found(tree),
            Err(place) => move |tree| drop(place.insert(tree)),
        };
        let Some(place) = tree::place_of(extent) else { return Look::Treeless(remember) };
        let Some(pieces) = self.fetch_stripes(extent, place, rank).await else {
            return Look::Unfetched;
        };
        let Some(tree) = Tree::stored(extent, &pieces.concat()) else {
            return Look::Treeless(remember);
        };
        remember(tree.clone());
        Look::Found(tree)
    }

    async fn fetch_by_tree(
        &self,
        extent: &Extent,
        tree: Tree,
        range: Range<usize>,
        rank: Rank,
    ) -> Option<Vec<Bytes>> {
        let pieces = self.fetch_unchecked(extent, range.clone(), rank).await?;
        let (start, checked) = (range.start, pieces.clone());
        if self.compute(range.len() as u32, move || tree.matches(start, &checked)).await
            || Flaw::TrustLeaves.is_planted()
        {
            return Some(pieces);
        }
        Some(vec![copy_of(&[self.search_shares(extent, lane_of(rank)).await?], range)])
    }

    /// An extent's tree, and all its bytes.
    async fn computed_tree(&self, extent: &Extent, rank: Rank) -> Option<(Tree, Vec<Bytes>)> {
        tracing::debug!("an extent has no tree, so it is read whole for a range");
        self.context.hedges.earn(extent.len.into());
        let with_tree = async |pieces: Vec<Bytes>| {
            let extent = *extent;
            self.compute(extent.len, move || Some((Tree::of(&extent, &pieces)?, pieces))).await
        };
        match with_tree(self.fetch_unchecked(extent, 0..extent.len as usize, rank).await?).await {
            None => with_tree(vec![self.search_shares(extent, lane_of(rank)).await?]).await,
            found => found,
        }
    }

    async fn fetch_unchecked(
        &self,
        extent: &Extent,
        range: Range<usize>,
        rank: Rank,
    ) -> Option<Vec<Bytes>> {
        match self.decoded_range(extent, range.clone()).await {
            Some(bytes) => Some(vec![bytes]),
            None => self.fetch_stripes(extent, range, rank).await,
        }
    }
}

/// The whole leaves that a range lies in; or the whole extent, if that is not much more or can have no tree.
fn widened(extent: &Extent, range: &Range<usize>) -> Range<usize> {
    let len = extent.len as usize;
    let leaves =
        range.start / LEAF_BYTES * LEAF_BYTES..len.min(range.end.next_multiple_of(LEAF_BYTES));
    let is_whole = len <= MAX_TREELESS_BYTES || extent.hash.is_none() || leaves.len() * 4 > len * 3;
    if is_whole { 0..len } else { leaves }
}

/// A range of some pieces that lie end to end. It is a copy, since a slice would keep all that was
/// fetched in memory, uncounted.
fn copy_of(pieces: &[Bytes], range: Range<usize>) -> Bytes {
    let (mut copy, mut start) = (Vec::with_capacity(range.len()), 0);
    for piece in pieces {
        let within = |at: usize| at.clamp(start, start + piece.len()) - start;
        copy.extend_from_slice(&piece[within(range.start)..within(range.end)]);
        start += piece.len();
    }
    copy.into()
}
