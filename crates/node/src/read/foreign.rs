//! Reading a value that another set holds.
//!
//! One server of that set fetches the value and sends it on. Asking the holders directly would save
//! a hop, but would need K connections to each set, and knowledge of which of its servers are up.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use shardwright_api::{Error, Result};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::checksum;
use shardwright_env::{Lane, Rank};
use shardwright_erasure::CodeRow;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::fetch::Reader;

/// A value in a volume that is not interleaved lies in no more fragments than this.
const FEW_FRAGMENTS: usize = 2;
/// How often a read that waits looks whether the set is still there to answer it.
const LEFT_INTERVAL: Duration = Duration::from_millis(250);

impl Reader {
    /// The holder of an extent's first byte. Everybody asks that server first, so the set caches
    /// the extent only once.
    pub(super) fn first_holder(&self, extent: &Extent) -> ServerId {
        let span = self.context.peers.span(extent.set);
        let first = extent.pieces(span.shape).next();
        span.server(extent.pack.place(span.shape, first.map_or(CodeRow(0), |(row, _)| row)))
    }

    /// How many plain fragments an extent lies in.
    pub(super) fn fragments_of(&self, extent: &Extent) -> usize {
        extent.pieces(self.context.peers.span(extent.set).shape).count()
    }

    /// Reads a range of an extent through a server of its set. Returns `None` if too few servers
    /// gave their fragments, or the set has left.
    pub(super) async fn ask_foreign_set(
        &self,
        extent: &Extent,
        range: Range<usize>,
        rank: Rank,
    ) -> Result<Option<Bytes>> {
        self.context.peers.inbound.turn(rank, range.len() as u64).await;
        let env = &self.context.env;
        let peers = &self.context.peers;
        let started = self.context.env.now();
        // Avoid the leader, unless it may hold so much of the value that it would send most of it
        // anyway.
        let avoided = self.order.leader().filter(|_| self.fragments_of(extent) > FEW_FRAGMENTS);
        let contacts = peers.contacts(extent.set, Some(self.first_holder(extent)), avoided);
        let request = || Request::Extent {
            extent: *extent,
            start: range.start as u32,
            end: range.end as u32,
            priority: peers.priority(rank),
        };
        // Wait for twice the hedge delay, since the server that is asked may have to hedge too.
        let asked =
            peers.ask_any(contacts, (Lane::Read, request), self.hedge_after(Lane::Read) * 2, Some);
        let has_left = async {
            while !self.order.has_left(extent.set) {
                env.sleep(LEFT_INTERVAL).await;
            }
        };
        let reply = tokio::select! {
            biased;
            () = has_left => return Ok(None),
            reply = env.timeout(self.reply_timeout(Lane::Read) * 4, asked) => reply.flatten(),
        };
        self.observe(Lane::Read, env.since(started));
        let is_right = |bytes: &Bytes| {
            bytes.len() == range.len()
                && (range.len() < extent.len as usize || checksum(bytes) == extent.checksum)
        };
        match reply {
            Some(Reply::Extent { bytes, .. }) => Ok(Some(bytes).filter(is_right)),
            Some(Reply::Busy) => Err(Error::Overloaded),
            _ => Ok(None),
        }
    }
}
