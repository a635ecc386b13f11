//! The interface for sending frames between servers. Frames may be lost, delayed, repeated or
//! reordered. But a frame that arrives is whole, and its sender is authenticated.

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;

/// The largest frame that a server sends or accepts.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// A frame to send, in pieces, so that bulk bytes need not be copied to join them.
pub type Frame = Vec<Bytes>;

/// A kind of traffic. Each has connections of its own, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Raft, proposals, read indexes and pings.
    Order,
    /// Packs and shares on their way in, and their acknowledgements.
    Write,
    /// Fragments for readers.
    Read,
    /// Repair, compaction and snapshots.
    Background,
}

/// Sends frames to other servers.
pub trait Network: Send + Sync + 'static {
    /// Queues a frame for another server, and returns at once. Returns `false` if the frame was
    /// dropped here, because the server is known to be unreachable or too much waits for it.
    fn send(&self, to: ServerId, lane: Lane, frame: Frame) -> bool;

    /// Says at which `host:port` a server is to be dialled from now on.
    fn locate(&self, server: ServerId, address: &str);

    /// Whether this server is dialling another in vain, on any lane.
    fn fails_to_dial(&self, _server: ServerId) -> bool {
        false
    }

    /// Whether the other servers are on this machine, so that there is no link to them worth measuring.
    fn is_loopback(&self) -> bool {
        true
    }

    /// The version of this machine's certificate. Machines that had its server id before had lower
    /// ones.
    fn cert_version(&self) -> u64 {
        0
    }

    /// Refuses connections from machines that have this server's id and a lower certificate
    /// version.
    fn supersede(&self, _server: ServerId, _cert_version: u64) {}
}

/// Receives frames from other servers. Every call returns at once.
pub trait Inbox: Send + Sync + 'static {
    /// A frame has arrived.
    fn receive(&self, from: ServerId, lane: Lane, frame: Bytes);

    /// A connection has broken or been refused, so frames may have been lost. This is only a hint:
    /// it saves waiting for a server that has died.
    fn broken(&self, peer: ServerId, lane: Lane);

    /// A dial has just found nothing listening at a peer's address. So that server is not running,
    /// or the link to it is broken. This is said again at each further dial.
    fn refused(&self, _peer: ServerId) {}
}
