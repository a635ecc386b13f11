//! Putting messages through this server's [link queue](shardwright_host::LinkQueue).
//!
//! A large frame waits for its turn. Small messages never wait, and those that a share or a value would
//! hold up take the connection for ordering.

use shardwright_core::ids::ServerId;
use shardwright_host::{Class, Lane, Rank};

use super::Peers;
use crate::message::{Body, Reply};

/// A message of fewer bytes does not wait for a turn.
pub(crate) const SMALL_BYTES: u64 = 4096;
/// A frame is dropped, as a full connection would drop it, while this much of its class is waiting.
const MOST_WAITING_BYTES: u64 = 96 << 20;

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
        let (link, is_probe) = (&self.link, body.is_probe());
        let connection = if self.is_express(to, lane, &body) { Lane::Order } else { lane };
        // A reader wants this fragment together with the others of its value.
        let pieces = match body {
            Body::Reply(_, Reply::Fragment(_)) => self.seat.shape.threshold() as u64,
            _ => 1,
        };
        let frame = self.frame(body);
        let bytes = frame.iter().map(|piece| piece.len() as u64).sum();
        if !link.is_paced() || connection == Lane::Order || bytes < SMALL_BYTES || is_probe {
            link.charge(bytes);
            return self.network.send(to, connection, frame);
        }
        let rank = rank.unwrap_or_else(|| self.rank(lane, bytes * pieces));
        if link.waiting_bytes(rank.class) >= MOST_WAITING_BYTES {
            return false;
        }
        let network = self.network.clone();
        link.submit(rank, bytes, move || {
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
        is_small && !self.seat.is_foreign(to)
    }
}

impl Body {
    /// A probe measures the link, so it must not be held to the rate that is being measured.
    fn is_probe(&self) -> bool {
        matches!(self, Body::Reply(_, Reply::Probe(_)))
    }
}
