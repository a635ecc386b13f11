//! Whether further requests may lie unread behind the one that a connection is serving.
//!
//! `hyper` reads its socket only when it has parsed all that it holds. So nothing lies behind a request once
//! a read has found no bytes.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hyper::HeaderMap;
use hyper::header::{CONNECTION, CONTENT_LENGTH, EXPECT};

use crate::agent::{FFMPEG, is_agent};

/// The bytes behind the start of a longer body are taken for its rest, unless its client is known to pipeline.
const SHORT_BODY_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub struct Backlog {
    read_bytes: AtomicU64,
    has_bytes: AtomicBool,
    wants_body: AtomicBool,
    is_in_long_body: AtomicBool,
    is_waiting: AtomicBool,
    is_last: AtomicBool,
    pipelines: AtomicBool,
    has_written: AtomicBool,
}

impl Backlog {
    /// Notes how many bytes a read of the socket has found.
    pub fn note_read(&self, bytes: usize) {
        self.read_bytes.fetch_add(bytes as u64, Relaxed);
        self.has_bytes.store(bytes > 0, Relaxed);
    }

    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    /// Says whether the request is one of a *series*: its client did not wait for the answer to the one before.
    pub fn note_request(&self, headers: &HeaderMap, is_pipelined: bool) -> bool {
        let says = |word: &[u8]| {
            headers.get(CONNECTION).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(word))
        };
        let length = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let is_long = length > Some(SHORT_BODY_BYTES) || headers.contains_key(EXPECT);
        self.is_in_long_body.store(is_long, Relaxed);
        self.wants_body.store(false, Relaxed);
        self.is_last.store(says(b"close"), Relaxed);
        let is_persistent_ffmpeg = says(b"keep-alive") && is_agent(headers, FFMPEG);
        self.pipelines.store(is_pipelined || is_persistent_ffmpeg, Relaxed);
        self.has_written.swap(true, Relaxed) && is_persistent_ffmpeg || is_pipelined
    }

    /// Notes that the request waits for more of its body, until [`Backlog::note_body`].
    pub fn note_body_wanted(&self) {
        self.wants_body.store(true, Relaxed);
    }

    /// Whether the request waits for bytes that have not reached this server.
    pub fn awaits_client(&self) -> bool {
        self.wants_body.load(Relaxed) && !self.has_bytes.load(Relaxed)
    }

    pub fn note_body(&self, received_bytes: u64, has_ended: bool) {
        self.wants_body.store(false, Relaxed);
        if has_ended || received_bytes > SHORT_BODY_BYTES {
            self.is_in_long_body.store(!has_ended, Relaxed);
        }
    }

    /// Notes whether the request waits for its turn, with its own body unread.
    pub fn note_waiting(&self, is_waiting: bool) {
        self.is_waiting.store(is_waiting, Relaxed);
    }

    /// Whether its client pipelines, and has been ahead of every read. The next bytes may then have waited
    /// in that client's kernel, so the time at which they come says nothing.
    pub fn is_unbroken(&self) -> bool {
        self.has_bytes.load(Relaxed) && self.pipelines.load(Relaxed)
    }

    pub fn may_exist(&self) -> bool {
        let may_be_body = self.is_in_long_body.load(Relaxed) || self.is_waiting.load(Relaxed);
        self.has_bytes.load(Relaxed)
            && !self.is_last.load(Relaxed)
            && (self.pipelines.load(Relaxed) || !may_be_body)
    }
}
