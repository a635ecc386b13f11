//! Identifiers of servers, sets, sessions, batches and packs. None is ever reused for something
//! else.

use std::fmt;
use std::ops::{Add, Index, IndexMut};

use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A server's number in the cluster, which a replacement machine inherits. The
    /// [`Numbering`](super::numbering::Numbering) says which set it is in.
    ServerId(u16)
}
id! {
    /// A group of N servers that hold the shares of the same packs.
    SetId(u16)
}
id! {
    /// One life of a server's disk. A server that loses its disk comes back as the next one.
    Incarnation(u32)
}
id! {
    /// How many times `cluster recover` has been run on the cluster. It starts at 0.
    Generation(u32)
}
id! {
    /// One run of a gateway, named by the Raft index of the record that opened it.
    SessionId(u64)
}
id! {
    /// A pack's number among the committed packs of its set: 1, 2, 3… Serial 0 is before them all.
    Serial(u64)
}
id! {
    /// A server's number within its set, from 0 to N−1.
    Place(u8)
}

/// A bound that no term, index, position or serial will reach. Messages with larger numbers are
/// refused, so incrementing a number that was accepted cannot overflow.
pub const COUNTER_LIMIT: u64 = 1 << 62;

impl Serial {
    /// The serial of a set's first pack.
    pub const FIRST: Serial = Serial(1);
    /// A serial above that of any pack, for use as the end of a range.
    pub const MAX: Serial = Serial(u64::MAX);
}

impl Add<u64> for Serial {
    type Output = Serial;

    fn add(self, packs: u64) -> Serial {
        Serial(self.0 + packs)
    }
}

impl Place {
    /// Every place in a set, in order.
    pub fn all(shape: Shape) -> impl Iterator<Item = Place> + Clone {
        (0..shape.servers()).map(Place::at)
    }

    /// Its index in a list that has an entry for each server of the set.
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// A set has at most 171 servers, so every index fits.
    fn at(index: usize) -> Place {
        Place(index as u8)
    }
}

impl<T> Index<Place> for Vec<T> {
    type Output = T;

    fn index(&self, place: Place) -> &T {
        &self[place.index()]
    }
}

impl<T> IndexMut<Place> for Vec<T> {
    fn index_mut(&mut self, place: Place) -> &mut T {
        &mut self[place.index()]
    }
}

impl Incarnation {
    /// The incarnation of the servers that `format` creates.
    pub const FIRST: Incarnation = Incarnation(1);
}

impl SetId {
    /// The set whose servers vote, and keep the index.
    pub const FIRST: SetId = SetId(0);
}

/// The server that some stored bytes belong to. It names the cluster, because every other id here
/// is unique only within one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The random number that the cluster was given when it was made.
    pub cluster: u64,
    /// The server in that cluster.
    pub server: ServerId,
}

impl Owner {
    /// The length of its encoding.
    pub const BYTES: usize = 10;

    /// A fixed encoding.
    pub fn to_bytes(self) -> [u8; Owner::BYTES] {
        let mut bytes = [0; Owner::BYTES];
        bytes[..8].copy_from_slice(&self.cluster.to_be_bytes());
        bytes[8..].copy_from_slice(&self.server.0.to_be_bytes());
        bytes
    }

    /// The reverse of [`Owner::to_bytes`].
    pub fn from_bytes(bytes: [u8; Owner::BYTES]) -> Owner {
        let [cluster @ .., high, low] = bytes;
        let server = ServerId(u16::from_be_bytes([high, low]));
        Owner { cluster: u64::from_be_bytes(cluster), server }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "server {} of cluster {:016x}", self.server, self.cluster)
    }
}

/// Identifies a batch: the writes that a gateway proposes together, in one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    /// The gateway's session.
    pub session: SessionId,
    /// The batch's number in that session. Numbers go up, with gaps, and say how the
    /// batch's packs are [arranged](super::arrangement).
    pub sequence: u64,
}

impl BatchId {
    /// Below level 13, the gaps between the numbers of a session's batches are shorter than this.
    pub const MAX_GAP: u64 = 1 << 20;
}

/// Identifies a pack: a run of bytes that is erasure-coded as a unit. An id is never used for
/// different bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    /// The batch that commits it.
    pub batch: BatchId,
    /// Its number in that batch. Only a batch with a large value has more than one pack.
    pub number: u32,
}

impl PackId {
    /// The lowest id.
    pub const FIRST: PackId =
        PackId { batch: BatchId { session: SessionId(0), sequence: 0 }, number: 0 };
    /// An id above that of any pack, for use as the end of a range.
    pub const END: PackId =
        PackId { batch: BatchId { session: SessionId(u64::MAX), sequence: 0 }, number: 0 };

    /// A fixed encoding that sorts as the ids do.
    pub fn to_bytes(self) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..8].copy_from_slice(&self.batch.session.0.to_be_bytes());
        bytes[8..16].copy_from_slice(&self.batch.sequence.to_be_bytes());
        bytes[16..].copy_from_slice(&self.number.to_be_bytes());
        bytes
    }

    /// The reverse of [`PackId::to_bytes`].
    pub fn from_bytes(bytes: [u8; 20]) -> PackId {
        let read = |bytes: &[u8]| bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
        let session = SessionId(read(&bytes[..8]));
        let batch = BatchId { session, sequence: read(&bytes[8..16]) };
        PackId { batch, number: read(&bytes[16..]) as u32 }
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.batch.session, self.batch.sequence, self.number)
    }
}
