//! Reading a new value from the memory of the gateway that took it.
//!
//! A large value is streamed: it is asked for in several *chunks* at once, and the first goes on to
//! the client while the others are still on their way. No byte is passed on unverified. The gateway
//! sends a checksum for each chunk, and those are believed only if they combine to the checksum of
//! the whole value, which comes from the index.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use shardwright_api::Result;
use shardwright_core::ids::ServerId;
use shardwright_core::rows::Extent;
use shardwright_core::seal::{checksum, extend_checksum};
use shardwright_host::Lane;

use super::Reader;
use super::shelf::Claim;
use crate::admission::Permit;
use crate::admission::Reservation;
use crate::message::{Reply, Request};

/// A value that fills a pack is streamed in this many chunks.
const CHUNKS_IN_PACK: u64 = 8;
/// A server with larger packs than this one's may have taken a value that would need more.
const MOST_CHUNKS: u32 = 64;

/// The chunks of one value, which have all been asked for.
pub(super) struct Chunks {
    extent: Extent,
    /// The gateway's checksums of the chunks, until they have come and been checked.
    sums_reply: Option<BoxFuture<'static, Reply>>,
    sums: VecDeque<u32>,
    /// The length of each chunk that has yet to be taken, and its reply.
    replies: VecDeque<(u32, BoxFuture<'static, Reply>)>,
}

impl Chunks {
    pub(super) fn ask(reader: &Reader, extent: &Extent, gateway: ServerId) -> Chunks {
        let call = |request| reader.context.peers.call(gateway, Lane::Read, request).boxed();
        let (pack, chunk_bytes) = (extent.pack, reader.chunk_bytes());
        let (start, end) = (extent.offset, extent.offset + extent.len);
        let sums_reply = Some(call(Request::RecentSums { pack, start, end, chunk_bytes }));
        let replies = (start..end).step_by(chunk_bytes as usize).map(|start| {
            let end = end.min(start + chunk_bytes);
            (end - start, call(Request::Recent { pack, start, end }))
        });
        Chunks { extent: *extent, sums_reply, sums: VecDeque::new(), replies: replies.collect() }
    }

    /// The next chunk, if it is the right one.
    async fn next(&mut self) -> Option<Bytes> {
        if let Some(reply) = self.sums_reply.take() {
            let Reply::RecentSums(sums) = reply.await else { return None };
            let chunks = sums.iter().zip(&self.replies);
            let whole = chunks.fold(0, |whole, (&sum, (len, _))| extend_checksum(whole, sum, *len));
            let is_right = sums.len() == self.replies.len() && whole == self.extent.checksum;
            self.sums = is_right.then_some(sums)?.into();
        }
        let (len, reply) = self.replies.pop_front()?;
        verified(reply.await, len, self.sums.pop_front()?)
    }
}

impl Reader {
    /// A whole value, in one reply.
    pub(super) async fn ask_gateway(&self, gateway: ServerId, extent: &Extent) -> Option<Bytes> {
        let Extent { pack, offset, len, checksum, .. } = *extent;
        let request = Request::Recent { pack, start: offset, end: offset + len };
        verified(self.context.peers.call(gateway, Lane::Read, request).await, len, checksum)
    }

    pub(super) fn is_worth_streaming(&self, extent: &Extent, gateway: ServerId) -> bool {
        gateway != self.context.seat.me
            && (3..=MOST_CHUNKS).contains(&extent.len.div_ceil(self.chunk_bytes()))
    }

    fn chunk_bytes(&self) -> u32 {
        (self.context.settings.pack_bytes / CHUNKS_IN_PACK) as u32
    }

    /// A claim on a value's first chunk. A task passes on the others as its sequels.
    pub(super) async fn stream(
        self: &Arc<Self>,
        mut chunks: Chunks,
        mut memory: Reservation,
        permit: Permit,
    ) -> Result<Option<Claim>> {
        tracing::debug!("streaming a value from its gateway");
        let mut left_bytes = chunks.extent.len as usize;
        let first = self.shelve_next(&mut chunks, &mut left_bytes, &mut memory).await?;
        let Some(mut first) = first else { return Ok(None) };
        let (reader, mut sequel) = (self.clone(), first.promise_sequel());
        self.context.host.spawn(async move {
            let rest = async {
                while left_bytes > 0 && !sequel.is_closed() {
                    let next = reader.shelve_next(&mut chunks, &mut left_bytes, &mut memory);
                    let mut next = next.await.ok()??;
                    let promised = next.promise_sequel();
                    std::mem::replace(&mut sequel, promised).send(next).ok()?;
                }
                Some(())
            };
            reader.context.host.timeout(reader.context.settings.request_timeout(), rest).await;
            drop(permit);
        });
        Ok(Some(first))
    }

    /// Shelves the next chunk. If the gateway fails to send it, that is all the bytes that are left.
    async fn shelve_next(
        &self,
        chunks: &mut Chunks,
        left_bytes: &mut usize,
        memory: &mut Reservation,
    ) -> Result<Option<Claim>> {
        let extent = chunks.extent;
        let Some(mut pieces) = self.take_shortcut(chunks.next(), &extent).await? else {
            return Ok(None);
        };
        let mut bytes: usize = pieces.iter().map(Bytes::len).sum();
        if bytes > *left_bytes {
            tracing::debug!("a gateway stopped streaming a value, so its fragments were read");
            pieces = vec![Bytes::copy_from_slice(&pieces.concat()[bytes - *left_bytes..])];
            bytes = *left_bytes;
        }
        *left_bytes -= bytes;
        let memory = memory.split(bytes as u64);
        Ok(Some(self.shelf.put(pieces, memory)))
    }
}

/// A gateway's answer to [`Request::RecentSums`].
pub(crate) fn sum_chunks(value: &[u8], chunk_bytes: u32) -> Reply {
    if chunk_bytes == 0 || value.len().div_ceil(chunk_bytes as usize) > MOST_CHUNKS as usize {
        return Reply::Refused;
    }
    Reply::RecentSums(value.chunks(chunk_bytes as usize).map(checksum).collect())
}

fn verified(reply: Reply, len: u32, sum: u32) -> Option<Bytes> {
    let Reply::Recent(bytes) = reply else { return None };
    (bytes.len() == len as usize && checksum(&bytes) == sum).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use shardwright_core::ids::{PackId, SetId};

    use super::*;

    const VALUE: &[u8] = b"abcdefgh";

    /// How many chunks of [`VALUE`] are passed on, if a gateway sums some bytes and sends others.
    fn passed_on(summed: &[u8], sent: &'static [u8]) -> usize {
        let (set, pack) = (SetId::FIRST, PackId::from_bytes([0; 20]));
        let extent =
            Extent { set, pack, pack_len: 8, offset: 0, len: 8, checksum: checksum(VALUE) };
        let reply =
            |chunk: &'static [u8]| (chunk.len() as u32, ready(Reply::Recent(chunk.into())).boxed());
        let mut chunks = Chunks {
            extent,
            sums_reply: Some(ready(sum_chunks(summed, 3)).boxed()),
            sums: VecDeque::new(),
            replies: sent.chunks(3).map(reply).collect(),
        };
        std::iter::from_fn(|| chunks.next().now_or_never()?).count()
    }

    #[test]
    fn a_chunk_is_passed_on_only_if_the_checksum_in_the_index_vouches_for_it() {
        assert_eq!(passed_on(VALUE, VALUE), 3);
        assert_eq!(passed_on(VALUE, b"abcdXfgh"), 1, "the second chunk was damaged on its way");
        assert_eq!(passed_on(b"abcdefgX", b"abcdefgX"), 0, "the gateway has the wrong bytes");
        assert_eq!(passed_on(b"abcdef", VALUE), 0, "a checksum is missing");
    }
}
