//! Checking what was fetched against the checksum of the value as it was written.
//!
//! A block's own checksum shows only that it has not changed since it was coded. The index has a
//! checksum of the bytes before coding, but only one for each extent. So the first read of a short
//! range asks the extent's holders for the checksums of their pieces, in steps of 32 KiB. If those
//! add up to the extent's checksum, they are remembered, and check any run of steps. If they do not,
//! or a holder does not answer, they are computed from the whole extent. Whenever a whole extent is
//! fetched, its hash is checked too.

use std::hash::{BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use shardwright_core::flaws::Flaw;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::{checksum, checksum_of, extend_checksum};
use shardwright_core::policy::health::Work;
use shardwright_env::{Env, Rank};
use shardwright_runtime::budget::Budget;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Reader;
use super::cache::{Key, key};
use super::fetch::lane_of;

/// Enough for an extent of 4 MiB for each of the most connections that a server takes.
const MEMORY_BYTES: u64 = 16 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// The memory for whole extents that are read only for their checksums.
const FETCH_BYTES: u64 = 32 << 20;

/// The checksums of an extent's first 0, 1, 2... steps. The last is the extent's own.
type Prefixes = Arc<[u32]>;

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Prefixes> for ByLength {
    fn weight(&self, _: &Key, prefixes: &Prefixes) -> u64 {
        size_of_val(&**prefixes) as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// The extents of which ranges have been read lately.
pub(super) struct Verified {
    prefixes: Cache<Key, Prefixes, ByLength, BuildHasherDefault<DefaultHasher>>,
    fetches: Budget,
}

impl Verified {
    pub(super) fn new(env: &Env) -> Verified {
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(MEMORY_BYTES).estimated_items_capacity(16 << 10);
        let options = options.build().expect("both capacities are given");
        let (hasher, lifecycle) = (Default::default(), DefaultLifecycle::default());
        Verified {
            prefixes: Cache::with_options(options, ByLength, hasher, lifecycle),
            fetches: Budget::new(env.clone(), FETCH_BYTES),
        }
    }
}

impl Reader {
    /// A range of an extent of this server's set, as it was written.
    pub(super) async fn fetch_verified(
        &self,
        extent: &Extent,
        range: Range<usize>,
        rank: Rank,
    ) -> Option<Vec<Bytes>> {
        let (len, steps) = (extent.len as usize, self.steps_around(extent, &range));
        if range.len() < len && Flaw::TrustBlocksOfRanges.is_planted() {
            return self.fetch_stripes(extent, range, rank).await;
        }
        let sums = if steps.len() == len {
            (checksum(&[]), extent.checksum)
        } else {
            let prefixes = Box::pin(self.prefixes_of(extent, rank)).await?;
            let at = |offset: usize| prefixes[offset.div_ceil(self.step_bytes())];
            (at(steps.start), at(steps.end))
        };
        let pieces = self.fetch_matching(extent, steps.clone(), sums, rank).await?;
        let wanted = range.start - steps.start..range.end - steps.start;
        Some(if steps == range { pieces } else { vec![copy_of(&pieces, wanted)] })
    }

    /// How many bytes this server must fetch in order to read a range of an extent.
    pub(super) fn bytes_to_fetch(&self, extent: &Extent, range: &Range<usize>) -> usize {
        let is_own = extent.set == self.context.identity.set();
        if is_own { self.steps_around(extent, range).len() } else { range.len() }
    }

    /// The whole steps that a range lies in, or the whole extent if that is not much more.
    fn steps_around(&self, extent: &Extent, range: &Range<usize>) -> Range<usize> {
        let (len, step) = (extent.len as usize, self.step_bytes());
        let steps = range.start / step * step..len.min(range.end.next_multiple_of(step));
        if steps.len() * 4 > len * 3 { 0..len } else { steps }
    }

    /// A range of an extent, given the extent's checksums up to its start and up to its end.
    async fn fetch_matching(
        &self,
        extent: &Extent,
        range: Range<usize>,
        (before, after): (u32, u32),
        rank: Rank,
    ) -> Option<Vec<Bytes>> {
        let pieces = match self.decoded_range(extent, range.clone()).await {
            Some(bytes) => vec![bytes],
            None => self.fetch_stripes(extent, range.clone(), rank).await?,
        };
        if extend_checksum(before, checksum_of(&pieces), range.len() as u32) == after
            && (range.len() < extent.len as usize || self.has_hash(extent, &pieces).await)
        {
            return Some(pieces);
        }
        Some(vec![copy_of(&[self.search_shares(extent, lane_of(rank)).await?], range)])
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

    /// Readers that want the same extent's prefixes at the same time share one fetch.
    async fn prefixes_of(&self, extent: &Extent, rank: Rank) -> Option<Prefixes> {
        let place = match self.verified.prefixes.get_value_or_guard_async(&key(extent)).await {
            Ok(prefixes) => return Some(prefixes),
            Err(place) => place,
        };
        let prefixes = match self.ask_for_prefixes(extent, rank).await {
            Some(prefixes) => prefixes,
            None => {
                let _memory = self.verified.fetches.reserve(extent.len.into()).await.ok()?;
                let (whole, sums) = (0..extent.len as usize, (checksum(&[]), extent.checksum));
                let pieces = self.fetch_matching(extent, whole.clone(), sums, rank).await?;
                let steps = cut_into_steps(whole, self.step_bytes());
                self.add_up(
                    extent,
                    steps.map(|step| (step.end, checksum_of(&slices(&pieces, step)))),
                )?
            }
        };
        place.insert(prefixes.clone()).ok();
        Some(prefixes)
    }

    async fn ask_for_prefixes(&self, extent: &Extent, rank: Rank) -> Option<Prefixes> {
        let (context, shape, step) =
            (&self.context, self.context.identity.shape, self.step_bytes());
        let in_pack = extent.offset as usize..(extent.offset + extent.len) as usize;
        let (mut end, mut asked) = (0, Vec::new());
        for (row, range) in context.code.locate(extent.pack_len as usize, in_pack) {
            let server = context.identity.server(extent.pack.place(shape, row));
            if !context.peers.can_do(server, Work::Optional) {
                return None;
            }
            let in_extent = end..end + range.len();
            end = in_extent.end;
            let request = Request::Checksums {
                pack: extent.pack,
                start: range.start as u32,
                steps: cut_into_steps(in_extent.clone(), step).map(|it| it.len() as u32).collect(),
            };
            let reply = context.peers.call(server, lane_of(rank), request);
            asked.push(async move {
                let Reply::Checksums(sums) = reply.await else { return Err(()) };
                Ok(cut_into_steps(in_extent, step).map(|it| it.end).zip(sums))
            });
        }
        let sums =
            context.env.timeout(self.longest_hedge(lane_of(rank)), try_join_all(asked)).await;
        self.add_up(extent, sums?.ok()?.into_iter().flatten())
    }

    /// Joins the checksums of an extent's pieces, each with the offset at which it ends. Returns
    /// `None` unless they add up to the extent's own.
    fn add_up(
        &self,
        extent: &Extent,
        sums: impl Iterator<Item = (usize, u32)>,
    ) -> Option<Prefixes> {
        let (len, step) = (extent.len as usize, self.step_bytes());
        let (mut start, mut so_far) = (0, checksum(&[]));
        let mut prefixes = vec![so_far];
        for (end, sum) in sums {
            (start, so_far) = (end, extend_checksum(so_far, sum, (end - start) as u32));
            prefixes.extend((end == len || end.is_multiple_of(step)).then_some(so_far));
        }
        let is_complete = prefixes.len() == len.div_ceil(step) + 1;
        (is_complete && so_far == extent.checksum).then(|| prefixes.into())
    }

    /// A step is what the slowest download fetches at a time.
    fn step_bytes(&self) -> usize {
        self.read_ahead.copy_bytes()
    }
}

/// A range, cut at every multiple of `step`.
fn cut_into_steps(range: Range<usize>, step: usize) -> impl Iterator<Item = Range<usize>> {
    let starts = (range.start / step * step..range.end).step_by(step);
    starts.map(move |start| start.max(range.start)..range.end.min(start + step))
}

/// A copy, since a slice would keep all that was fetched in memory, uncounted.
fn copy_of(pieces: &[Bytes], range: Range<usize>) -> Bytes {
    slices(pieces, range).concat().into()
}

/// A range of some pieces that lie end to end.
fn slices(pieces: &[Bytes], range: Range<usize>) -> Vec<Bytes> {
    let mut end = 0;
    let slice = |piece: &Bytes| {
        let start = end;
        end += piece.len();
        let within = |at: usize| at.clamp(start, end) - start;
        piece.slice(within(range.start)..within(range.end))
    };
    pieces.iter().map(slice).filter(|slice| !slice.is_empty()).collect()
}
