//! The limits on what clients may hold, and for how long.

use std::time::Duration;

/// As in S3.
pub(crate) const MAX_KEY_BYTES: usize = 1024;
/// The most keys in one batch of deletes, as in S3.
pub(crate) const MAX_KEYS: usize = 1000;

/// What clients may hold, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most open connections. Beyond it, the client that has the most loses one.
    pub connections: usize,
    /// The most of them whose uploads may be arriving. Beyond it, a new upload is refused.
    pub arriving_uploads: usize,
    /// The most that may wait for their clients in the middle of a request, uploads and downloads aside,
    /// when all the places for uploads are taken. Until then they may have those too.
    pub stalled_connections: usize,
    /// The wait for a request's headers, from their first byte. A connection may be idle for as long,
    /// and a TLS handshake may take as long.
    pub header_timeout: Duration,
    /// At a stop, an idle connection stays open for one last request until it has been silent for this long.
    pub last_request_wait: Duration,
    /// How long a body may make no progress, in either direction.
    pub stall_timeout: Duration,
    /// How long to go on discarding a refused request, so that its sender sees the answer.
    pub drain_timeout: Duration,
    /// A copy that takes longer than this gets its status 200 early, and then a space at this
    /// interval.
    pub keep_alive_time: Duration,
    /// The largest value or part.
    pub value_bytes: u64,
    /// The largest body that can be held in memory before its signature can be checked, because it
    /// came without `x-amz-content-sha256`. Four of this size may be held at once.
    pub held_body_bytes: usize,
    /// The service's memory for values on their way in. Slow uploads may keep half of it.
    pub write_memory_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 16_384,
            arriving_uploads: 3072,
            stalled_connections: 512,
            header_timeout: Duration::from_secs(60),
            last_request_wait: Duration::from_secs(2),
            stall_timeout: Duration::from_secs(30),
            drain_timeout: Duration::from_secs(10),
            keep_alive_time: Duration::from_secs(5),
            value_bytes: 5 << 30,
            held_body_bytes: 64 << 20,
            write_memory_bytes: 96 << 20,
        }
    }
}
