//! Putting messages through this server's [link queues](LinkQueue).
//!
//! A large frame waits for its turn on the way out. A request for bytes waits for a turn on the way in,
//! since it is what a server pulls that crowds its link. Shares arrive evenly from all gateways, so they
//! are counted and not held back. Small messages never wait.

use std::sync::Arc;

use shardwright_core::ids::ServerId;
use shardwright_host::{Class, Lane, LinkQueue, Rank};

use super::Peers;
use crate::message::{Body, Reply, Request};

/// A message of fewer bytes does not wait for a turn.
pub(crate) const SMALL_BYTES: u64 = 4096;
/// A frame is dropped, as a full connection would drop it, while this much of its class is waiting.
const MOST_WAITING_BYTES: u64 = 96 << 20;

/// Both directions of this server's link.
pub(crate) struct Link {
    pub(crate) outbound: Arc<LinkQueue>,
    pub(crate) inbound: Arc<LinkQueue>,
}

impl Link {
    pub(crate) fn set_bytes_per_s(&self, rate: Option<u64>) {
        self.outbound.set_bytes_per_s(rate);
        self.inbound.set_bytes_per_s(rate);
    }

    /// Whether the link's rate is known, so that anything waits at all.
    pub(crate) fn is_paced(&self) -> bool {
        self.outbound.bytes_per_s().is_some()
    }
}

impl Peers {
    /// The rank of work on a lane that begins now, and moves so many bytes in all.
    pub(crate) fn rank(&self, lane: Lane, bytes: u64) -> Rank {
        let class = if lane == Lane::Background { Class::Bulk } else { Class::Live };
        Rank { class, began: self.host.now(), bytes }
    }

    /// Hands a frame to the network when its turn comes. Returns `false` if it is dropped at once, and
    /// calls `dropped` if that happens later.
    pub(super) fn transmit(
        &self,
        to: ServerId,
        lane: Lane,
        rank: Option<Rank>,
        body: Body,
        dropped: impl FnOnce() + Send + 'static,
    ) -> bool {
        let (outbound, is_probe) = (&self.link.outbound, body.is_probe());
        let connection = if self.is_express(to, lane, &body) { Lane::Order } else { lane };
        // A reader wants this fragment together with the others of its value.
        let pieces = match body {
            Body::Reply(_, Reply::Fragment(_)) => self.seat.shape.threshold() as u64,
            _ => 1,
        };
        let frame = self.frame(body);
        let bytes = frame.iter().map(|piece| piece.len() as u64).sum();
        if !self.link.is_paced() || connection == Lane::Order || bytes < SMALL_BYTES || is_probe {
            outbound.charge(bytes);
            return self.network.send(to, connection, frame);
        }
        let rank = rank.unwrap_or_else(|| self.rank(lane, bytes * pieces));
        if outbound.waiting_bytes(rank.class) >= MOST_WAITING_BYTES {
            return false;
        }
        let network = self.network.clone();
        outbound.submit(rank, bytes, move || {
            let is_sent = network.send(to, lane, frame);
            if !is_sent {
                dropped();
            }
            is_sent
        });
        true
    }

    /// Whether a small message takes the connection for ordering, so that it does not wait in its own
    /// behind shares or values. Servers of other sets have no such connection to each other.
    fn is_express(&self, to: ServerId, lane: Lane, body: &Body) -> bool {
        let is_small = match (lane, body) {
            (Lane::Write, Body::Reply(_, reply)) => matches!(reply, Reply::Store(_)),
            (Lane::Read, Body::Request(_, request)) => request.asks_for_bytes(),
            _ => false,
        };
        is_small && !self.seat.is_foreign(to) && shardwright_host::knob!("SMALL", 1) > 0
    }

    /// Counts a frame that has arrived, unless its turn on the way in was taken when it was asked for.
    pub(super) fn count_arrival(&self, body: &Body, bytes: u64) {
        self.received_bytes.fetch_add(bytes, std::sync::atomic::Ordering::Relaxed);
        let was_pulled = matches!(body, Body::Reply(_, reply) if reply.was_pulled());
        if !was_pulled || bytes < SMALL_BYTES {
            self.link.inbound.charge(bytes);
        }
    }

    /// About how many bytes will come in answer to a request, if it asks for a known amount.
    pub(super) fn pulled_bytes(&self, request: &Request) -> u64 {
        match *request {
            Request::Fragment { start, end, .. }
            | Request::Recent { start, end, .. }
            | Request::Extent { start, end, .. } => end.saturating_sub(start).into(),
            Request::Rebuild { pack, level, .. } => {
                let shares = self.seat.shape.threshold().saturating_sub(level.into());
                u64::from(pack.len) / shares.max(1) as u64
            }
            _ => 0,
        }
    }
}

impl Reply {
    /// Whether this answers a request for which [`Peers::pulled_bytes`] is known.
    fn was_pulled(&self) -> bool {
        use Reply::{Extent, Fragment, Rebuild, Recent};
        matches!(self, Fragment(_) | Recent(_) | Extent { .. } | Rebuild(_))
    }
}

impl Body {
    /// A probe measures the link, so it must not be held to the rate that is being measured.
    fn is_probe(&self) -> bool {
        matches!(self, Body::Reply(_, Reply::Probe(_)))
    }
}
