//! Decoding a volume once for a download that will read most of it.
//!
//! A range whose holder is down costs K times its length, unless its pack is interleaved. So if a download is about to read several such
//! ranges of one volume, it is cheaper to read K whole fragments. Its chunks are then copied from that
//! volume, and verified like any others.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shardwright_core::model::rows::Extent;
use shardwright_core::policy::health::Work;
use shardwright_erasure::CodeRow;
use shardwright_runtime::context::Context;

use super::Reader;
use super::decodings::Decoding;

/// A chunk waits for its volume for this part of a request's time, and is then read by itself.
const WAIT_DIVISOR: u32 = 4;

/// All of an extent's pack. A reader does not know its checksum.
fn pack_of(extent: &Extent) -> Extent {
    Extent { offset: 0, len: extent.pack_len, checksum: 0, hash: None, ..*extent }
}

impl Reader {
    /// Whether an extent is in a volume of this set that lacks a plain fragment, and that this server's
    /// link can bring in good time.
    pub(super) fn is_worth_decoding(&self, extent: &Extent) -> bool {
        let Context { identity, peers, settings, .. } = &*self.context;
        let wait_s = (settings.request_timeout() / WAIT_DIVISOR).as_secs_f64();
        let is_in_time = |rate| f64::from(extent.pack_len) * 2.0 < rate as f64 * wait_s;
        let is_down = |row| !peers.can_do(self.holder_of(extent, CodeRow(row)), Work::Necessary);
        self.is_large(extent.pack_len)
            && extent.set == identity.set()
            && !extent.pack.layout(identity.shape, extent.pack_len as usize).is_interleaved()
            && u64::from(extent.pack_len) <= settings.read_memory_bytes
            && peers.inbound.bytes_per_s().is_none_or(is_in_time)
            && (0..identity.shape.threshold()).any(is_down)
    }

    /// Begins to decode an extent's volume. Returns `false` if there is no memory for it now.
    pub(super) fn decode_ahead(self: &Arc<Self>, extent: &Extent) -> bool {
        let (reader, whole) = (self.clone(), pack_of(extent));
        let Some(volume) = self.volumes.find(&whole).or_else(|| self.volumes.begin(whole)) else {
            return false;
        };
        tracing::debug!("a download has a volume decoded whole");
        self.context.env.spawn(async move {
            volume.bytes.get_or_init(|| reader.read_volume(&whole)).await;
        });
        true
    }

    /// An extent's volume, if that is being decoded.
    pub(super) fn decoding_of(&self, extent: &Extent) -> Option<Arc<Decoding>> {
        self.is_large(extent.pack_len).then(|| self.volumes.find(&pack_of(extent)))?
    }

    /// A range of an extent, not yet verified, if its volume is being decoded.
    pub(super) async fn decoded_range(
        &self,
        extent: &Extent,
        range: Range<usize>,
    ) -> Option<Bytes> {
        let volume = self.decoding_of(extent)?;
        let decoded = Box::pin(volume.bytes.get_or_init(|| self.read_volume(&volume.whole)));
        let wait = self.context.settings.request_timeout() / WAIT_DIVISOR;
        let bytes = self.context.env.timeout(wait, decoded).await?.as_ref()?;
        Some(Bytes::copy_from_slice(&bytes[extent.offset as usize..][range]))
    }
}
