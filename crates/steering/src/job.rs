//! What steering knows of a request.

use shardwright_api::{SMALL_VALUE_BYTES, is_playlist};
use xxhash_rust::xxh3::xxh3_64;

/// A larger upload gives way to live ones, and may wait for long at a healthy server.
const LARGEST_TIMED_BYTES: u64 = 16 << 20;
/// An upload that declares no length is taken for a typical segment.
const TYPICAL_BYTES: u64 = 512 << 10;
const SIZES: usize = 1 + (LARGEST_TIMED_BYTES / SMALL_VALUE_BYTES).ilog2() as usize;
/// The waits of reads and of deletes are kept apart, and those of puts and of bodies by each doubling of their size.
pub(crate) const CLASSES: usize = 2 + 2 * SIZES;

/// What a request does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It reads an object, and does not ask to wait for it.
    Read,
    /// It puts an object, of this size if that is known. All its copies have one write id.
    Put(Option<u64>),
    /// It deletes an object. All its copies have one write id.
    Delete,
    /// Anything else, such as a copy, a part, a listing or a waiting read. It is never timed or hedged.
    Other,
}

/// A request.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub(crate) key: u64,
    pub(crate) kind: Kind,
    is_playlist: bool,
}

impl Job {
    /// A request for this path.
    pub fn new(path: &str, kind: Kind) -> Job {
        Job { key: xxh3_64(path.as_bytes()), kind, is_playlist: is_playlist(path) }
    }

    /// The size of a value that goes where there is least load. All others go by their key alone.
    pub(crate) fn placed_bytes(&self) -> Option<u64> {
        let Kind::Put(bytes) = self.kind else { return None };
        let bytes = bytes.unwrap_or(TYPICAL_BYTES);
        (bytes > SMALL_VALUE_BYTES && !self.is_playlist).then_some(bytes.min(LARGEST_TIMED_BYTES))
    }

    pub(crate) fn may_have_keeper(&self) -> bool {
        self.kind == Kind::Read && !self.is_playlist
    }

    /// Whether the server that takes it is the best for its key's readers.
    pub(crate) fn makes_keeper(&self) -> bool {
        matches!(self.kind, Kind::Put(_)) && !self.is_playlist
    }

    pub(crate) fn is_put(&self) -> bool {
        matches!(self.kind, Kind::Put(_))
    }

    /// The requests with whose waits its own is compared, if it is timed.
    pub(crate) fn class(&self) -> Option<usize> {
        match self.kind {
            Kind::Read => Some(0),
            Kind::Delete => Some(1),
            Kind::Put(bytes) => Some(2 + size_class(bytes?)?),
            Kind::Other => None,
        }
    }
}

/// The class of the wait from a download's head to its end.
pub(crate) fn body_class(bytes: u64) -> Option<usize> {
    Some(2 + SIZES + size_class(bytes)?)
}

/// Each has a power of two in its middle, since segments often have such a size.
fn size_class(bytes: u64) -> Option<usize> {
    let units = || (bytes + bytes / 2) / SMALL_VALUE_BYTES;
    (bytes <= LARGEST_TIMED_BYTES).then(|| units().max(1).ilog2() as usize)
}
