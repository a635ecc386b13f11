//! The *cache owner* of a small value: the one server that caches it for the whole cluster.
//!
//! A small value in a small pack lies in many fragments, and the messages for those cost several
//! times what the bytes do. So readers ask the value's cache owner, which fetches it once. The
//! owners' caches add up, since other servers cache only what they are asked for repeatedly. While
//! the owners mostly miss, they are a wasted hop, and only a sample of reads goes to them.
//!
//! An owner reads fragments and never asks another owner, so requests cannot form a cycle. If an
//! owner is late, the reader fetches the fragments itself.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::{Extent, MAX_PACK_BYTES};
use shardwright_core::model::seal::checksum;
use shardwright_core::policy::health::Work;
use shardwright_env::{Lane, Rank};
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use super::Reader;

/// A value that lies in fewer fragments has no cache owner, since that would save too few messages.
const MIN_FRAGMENTS: usize = 3;
/// A larger value has no cache owner. Its bytes cost more than its messages, and a miss moves them
/// twice.
const MAX_BYTES: u32 = 256 << 10;
/// One value in 8 is always asked of its cache owner, to learn when the hit rate has recovered.
const SAMPLE: u32 = 8;

/// Which of the cache owners' last 32 answers were hits, as one bit for each.
pub(super) struct HitRate(AtomicU32);

impl Default for HitRate {
    fn default() -> HitRate {
        HitRate(AtomicU32::new(u32::MAX))
    }
}

impl HitRate {
    /// Whether a quarter of the answers were hits. A hit saves about three times what a miss
    /// wastes.
    fn pays(&self) -> bool {
        self.0.load(Ordering::Relaxed).count_ones() >= u32::BITS / 4
    }

    fn note(&self, was_cached: bool) {
        let earlier = self.0.load(Ordering::Relaxed);
        self.0.store(earlier << 1 | u32::from(was_cached), Ordering::Relaxed);
    }
}

impl Reader {
    /// The cache owner to ask for a value, or `None` if this server should read the fragments. The
    /// owner is the holder of the first fragment, which saves it one message.
    pub(super) fn cache_owner(&self, extent: &Extent) -> Option<ServerId> {
        let context = &self.context;
        let cache_owner = self.first_holder(extent);
        let pays = self.owner_hits.pays() || extent.checksum.is_multiple_of(SAMPLE);
        let is_available =
            cache_owner != context.identity.me && context.peers.can_do(cache_owner, Work::Optional);
        (pays && is_available && self.is_scattered(extent)).then_some(cache_owner)
    }

    pub(super) fn is_cache_owner_of(&self, extent: &Extent) -> bool {
        self.first_holder(extent) == self.context.identity.me && self.is_scattered(extent)
    }

    fn is_scattered(&self, extent: &Extent) -> bool {
        extent.len <= MAX_BYTES && self.fragments_of(extent) >= MIN_FRAGMENTS
    }

    pub(super) async fn ask_cache_owner(
        &self,
        cache_owner: ServerId,
        extent: &Extent,
        rank: Rank,
    ) -> Option<Bytes> {
        let priority = self.context.peers.priority(rank);
        let request = Request::Extent { extent: *extent, start: 0, end: extent.len, priority };
        let reply = self.context.peers.call(cache_owner, Lane::Read, request).await;
        let Reply::Extent { bytes, was_cached } = reply else { return None };
        self.owner_hits.note(was_cached);
        (bytes.len() == extent.len as usize && checksum(&bytes) == extent.checksum).then_some(bytes)
    }

    /// Serves a peer a range of an extent of this server's set. A whole extent is cached if it lies
    /// in many fragments, or is asked for repeatedly.
    pub(crate) fn serve_extent(
        self: &Arc<Self>,
        extent: Extent,
        range: Range<u32>,
        responder: Responder,
    ) {
        if !self.is_valid(&extent, &range) {
            return responder.reply(Reply::Refused);
        }
        let range = range.start as usize..range.end as usize;
        if let Some(bytes) = self.cache.get(&extent, range.clone()) {
            return responder.reply(Reply::Extent { bytes, was_cached: true });
        }
        let bytes = self.bytes_to_fetch(&extent, &range);
        let memory = self.read_ahead.memory.try_reserve(bytes as u64);
        let limiter = self.limiter_for(responder.rank());
        let permit = limiter.try_admit(self.bytes_to_move(&extent, &range));
        let Some((memory, permit)) = memory.zip(permit) else {
            return responder.reply(Reply::Busy);
        };
        let reader = self.clone();
        self.context.env.spawn(async move {
            let _admitted = (memory, permit.start());
            let context = &reader.context;
            let is_kept = range.len() == extent.len as usize
                && (reader.is_scattered(&extent) || reader.cache.was_missed_lately(&extent));
            let fetch = reader.fetch_from_set(&extent, range, responder.rank());
            let read = async {
                match is_kept {
                    true => reader.cache.get_or_fetch(&extent, fetch).await,
                    false => Ok(fetch.await?.map(join)),
                }
            };
            let bytes = context.env.timeout(context.settings.request_timeout(), read).await;
            responder.reply(match bytes {
                Some(Ok(Some(bytes))) => Reply::Extent { bytes, was_cached: false },
                Some(Err(_)) => Reply::Busy,
                Some(Ok(None)) | None => Reply::Short,
            });
        });
    }

    fn is_valid(&self, extent: &Extent, range: &Range<u32>) -> bool {
        let identity = self.context.identity;
        extent.set == identity.set()
            && !range.is_empty()
            && range.end <= extent.len
            && extent.len <= MAX_PACK_BYTES
            && extent.is_valid()
    }
}

/// Pieces as one buffer, without a copy if there is only one.
fn join(mut pieces: Vec<Bytes>) -> Bytes {
    if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }
}
