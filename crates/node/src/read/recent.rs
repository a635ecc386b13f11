//! Reading a new value from the memory of the gateway that took it.
//!
//! That takes one message, where the fragments take K. But all of a value's readers then load one
//! server's link, whereas fragments spread the same bytes over K links. So another gateway is asked
//! only for small values, and it refuses while its link is busy. The reader then fetches the
//! fragments.

use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::{Extent, Value};
use shardwright_core::model::seal::checksum;
use shardwright_env::{Lane, Rank};
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use super::Reader;
use super::fetch::Source;

/// Readers ask for values up to this old. Keeping older ones would only take memory.
pub(crate) const RECENT: Duration = Duration::from_millis(2500);
/// A value of more than 1/4 of `pack_bytes` is not read from another gateway.
const LARGEST_PART: u64 = 4;
/// A gateway is busy if its outbound link has this much queue delay.
const BUSY: Duration = Duration::from_millis(15);
/// Even a busy gateway sends a value of up to this size, since its fragments would take many
/// messages.
const ALWAYS_BYTES: usize = 128 << 10;

impl Reader {
    /// How to read a value's extents, where the whole of one is wanted.
    pub(super) fn source_of(&self, value: &Value) -> Source {
        if value.info.size > self.context.settings.video_segment_bytes() {
            return Source::Fragments;
        }
        Source::Value { gateway: self.is_recent(value).then_some(value.gateway) }
    }

    /// Whether to ask a value's gateway for it. Clock skew can cause a wasted request, but no wrong
    /// answer.
    fn is_recent(&self, Value { info, gateway, .. }: &Value) -> bool {
        let context = &self.context;
        let is_worth_asking = || {
            info.size <= context.settings.pack_bytes / LARGEST_PART
                && !self.order.would_delay_leader(context, *gateway, info.size as usize)
                && context.peers.reserve_for_optional_work(*gateway)
        };
        Duration::from_millis(context.peers.time().latest_ms.saturating_sub(info.modified_ms))
            < RECENT
            && (*gateway == context.identity.me || is_worth_asking())
    }

    /// Asks a gateway for a whole extent, and verifies it.
    pub(super) async fn ask_gateway(
        &self,
        gateway: ServerId,
        extent: &Extent,
        rank: Rank,
    ) -> Option<Bytes> {
        let request = Request::Recent {
            pack: extent.pack,
            start: extent.offset,
            end: extent.offset + extent.len,
            priority: self.context.peers.priority(rank),
        };
        let reply = self.context.peers.call(gateway, Lane::Read, request).await;
        let Reply::Recent(bytes) = reply else { return None };
        (bytes.len() == extent.len as usize && checksum(&bytes) == extent.checksum).then_some(bytes)
    }

    /// Answers a request for recent bytes with those that this server has, if any.
    pub(crate) fn serve_recent(&self, bytes: Option<Bytes>, responder: Responder) {
        let is_reader = responder.lane == Lane::Read && responder.asker != self.context.identity.me;
        let is_busy = || is_reader && self.context.peers.outbound.queue_delay() > BUSY;
        responder.reply(match bytes {
            Some(bytes) if bytes.len() > ALWAYS_BYTES && is_busy() => Reply::Busy,
            Some(bytes) => Reply::Recent(bytes),
            None => Reply::Refused,
        });
    }
}
