//! When a signed write whose client has hung up loses its [grace](crate::presence).
//!
//! A batch of deletes has no place among the writes of its keys, and a copy waits for no signed upload whose client seems to
//! wait. But a hang-up comes behind the body, and the client may have gone on to just that request. So such a write is
//! dropped if one that it could undo has been seen since it reached the kernel.

use std::hash::Hash;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{bucket_of, hash};

const SLOTS: usize = 4096;

/// When something was last seen. Names share slots, which can only cost a write its grace.
struct Times(Box<[Mutex<Option<Instant>>]>);

#[derive(Default)]
pub struct Passings {
    /// By credential and bucket: the writes of single keys.
    writes: Times,
    /// By credential and path: the batches, and the requests that have passed an upload.
    passers: Times,
}

impl Passings {
    /// Notes a signed write whose head has just been read. A batch has the path of its bucket.
    pub fn note_write(&self, sender: &[u8; 32], path: &str) {
        let bucket = bucket_of(path);
        let times = if path == bucket { &self.passers } else { &self.writes };
        times.note((sender, bucket));
    }

    pub(super) fn note_passed(&self, sender: &[u8; 32], path: &str) {
        self.passers.note((sender, path));
    }

    pub fn could_undo(&self, sender: &[u8; 32], path: &str, since: Instant) -> bool {
        let is_seen = |times: &Times, path| *times.slot((sender, path)).lock() >= Some(since);
        match bucket_of(path) {
            bucket if bucket == path => is_seen(&self.writes, bucket),
            bucket => is_seen(&self.passers, bucket) || is_seen(&self.passers, path),
        }
    }
}

impl Default for Times {
    fn default() -> Times {
        Times((0..SLOTS).map(|_| Mutex::default()).collect())
    }
}

impl Times {
    fn slot(&self, name: impl Hash) -> &Mutex<Option<Instant>> {
        &self.0[hash(name) as usize % SLOTS]
    }

    fn note(&self, name: impl Hash) {
        let mut time = self.slot(name).lock();
        *time = Some(Instant::now());
    }
}
