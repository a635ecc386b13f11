//! Whether further requests may lie unread behind the one that a connection is serving.
//!
//! A connection reads its socket only when it has parsed all that it holds. So nothing lies behind a request once
//! a read has found no bytes.
//!
//! Nobody can tell when such a *pipelined* write was sent: it may have lain in its sender's kernel. If its
//! credential has meanwhile written its key on another connection, either may be the last. So it is
//! [refused](Crossings), and is not given a place by a guess.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::SystemTime;

use hyper::HeaderMap;
use hyper::header::{CONNECTION, CONTENT_LENGTH, EXPECT};
use parking_lot::Mutex;

use super::merge::Claim;
use super::recent::Recent;
use crate::request::head;

/// The bytes behind the start of a longer body are taken for its rest, unless its client is known to pipeline.
const SHORT_BODY_BYTES: u64 = 32 << 10;
/// Why a write is refused by [`Crossings`].
pub const CROSSED: &str = "this write was pipelined, and its key may meanwhile have been written on another \
     connection: wait for each answer, or keep a key's writes to one connection";

#[derive(Default)]
pub struct Backlog {
    read_bytes: AtomicU64,
    has_bytes: AtomicBool,
    wants_body: AtomicBool,
    is_in_long_body: AtomicBool,
    is_waiting: AtomicBool,
    is_last: AtomicBool,
    pipelines: AtomicBool,
    /// An answer has been sent, with no bytes waiting behind its request.
    has_answered: AtomicBool,
    /// No bytes have been read since such an answer, so whatever is parsed next was pipelined.
    is_ahead: AtomicBool,
    /// The [number](crate::encoder::arrivals) of its latest write that was not pipelined.
    series_start: AtomicU64,
}

impl Backlog {
    /// Notes how many bytes a read of the socket has found.
    pub fn note_read(&self, bytes: usize) {
        self.read_bytes.fetch_add(bytes as u64, Relaxed);
        self.has_bytes.store(bytes > 0, Relaxed);
        if bytes > 0 && self.has_answered.load(Relaxed) {
            self.is_ahead.store(false, Relaxed);
        }
    }

    /// Notes that an answer is ready, and whether it is sent with no bytes waiting behind its request.
    pub fn note_answer(&self, is_caught_up: bool) {
        self.has_answered.store(is_caught_up, Relaxed);
        self.is_ahead.store(true, Relaxed);
    }

    /// Notes the head of a write. If that is pipelined, this gives a number after which it was sent. A client
    /// that waits for each answer never gets one.
    pub fn note_write(&self, number: u64, follows_unanswered: bool) -> Option<u64> {
        self.has_answered.store(false, Relaxed);
        if self.is_ahead.swap(true, Relaxed) || follows_unanswered {
            return Some(self.series_start.load(Relaxed));
        }
        self.series_start.store(number, Relaxed);
        None
    }

    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    pub fn note_request(&self, headers: &HeaderMap, is_pipelined: bool) {
        let length = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let is_long = length > Some(SHORT_BODY_BYTES) || headers.contains_key(EXPECT);
        self.is_in_long_body.store(is_long, Relaxed);
        self.wants_body.store(false, Relaxed);
        self.is_last.store(head::says(headers, CONNECTION, "close"), Relaxed);
        self.pipelines.store(is_pipelined, Relaxed);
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

/// Which connection wrote each key last, and when.
#[derive(Default)]
pub struct Crossings {
    hasher: RandomState,
    generations: Mutex<Generations>,
}

#[derive(Default)]
struct Generations {
    keys: Recent<Written>,
    /// The highest number that has been forgotten.
    forgotten: u64,
}

/// A key's latest write.
#[derive(Clone, Copy)]
pub struct Written {
    pub connection: u64,
    /// Whether it came with its connection, or behind one that did. That tells its [queue](super::merge).
    pub is_new: bool,
    /// It came before what has this number in its own queue, and before what has `settled` in the other.
    pub before: u64,
    pub settled: u64,
    /// When it came, if it has gone ahead of connections that could not be accepted.
    pub jumped_at: Option<SystemTime>,
    /// It, or a write of its key that was placed before it, came no earlier than this.
    pub came_after: Option<SystemTime>,
}

impl Generations {
    fn insert(&mut self, name: u64, mut written: Written) {
        if let Some(last) = self.keys.get(name) {
            written.jumped_at = written.jumped_at.max(last.jumped_at);
            // A time in the future is from before the clock was put back.
            let came_after = last.came_after.filter(|&at| at <= SystemTime::now());
            written.came_after = written.came_after.max(came_after);
        }
        let dropped = self.keys.insert(name, written).into_iter().flatten();
        self.forgotten = dropped.map(|(_, it)| it.settled).fold(self.forgotten, u64::max);
    }
}

impl Crossings {
    /// What stands for a credential's hash and a key.
    pub fn name(&self, sender: impl Hash, path: &str) -> u64 {
        self.hasher.hash_one((sender, path))
    }

    /// Notes a write that is not pipelined.
    pub fn note(&self, name: u64, mut written: Written) {
        written.jumped_at = written.jumped_at.filter(|_| !written.is_new);
        self.generations.lock().insert(name, written);
    }

    /// Whether a write that may be later has gone ahead while this one's connection waited to be accepted.
    pub fn has_jumped(&self, name: u64, claim: &Claim) -> bool {
        let Some(round) = claim.round else { return false };
        let latest = self.generations.lock().keys.get(name).copied();
        let jumped_at = latest.filter(|it| it.settled > round.after).and_then(|it| it.jumped_at);
        jumped_at.is_some() && (claim.receipt.at <= jumped_at || !round.clock.still_holds())
    }

    /// Whether a later write has gone ahead while this one's connection waited in a [line](crate::transport::line).
    pub fn has_overtaken(&self, name: u64, claim: &Claim) -> bool {
        let Some((round, own)) = claim.round.zip(claim.receipt.at) else { return false };
        let latest = self.generations.lock().keys.get(name).copied();
        let came_after = latest.filter(|it| it.settled > round.after).and_then(|it| it.came_after);
        came_after.is_some_and(|at| own < at && at <= SystemTime::now())
            && round.clock.still_holds()
    }

    /// Notes a pipelined write, unless another connection may have written its key since the number after
    /// which it was sent.
    pub fn admit(&self, name: u64, written: Written, sent_after: u64) -> bool {
        let mut generations = self.generations.lock();
        let latest = match generations.keys.get(name) {
            Some(other) if other.connection == written.connection => 0,
            Some(other) if other.is_new == written.is_new => other.before,
            Some(other) => other.settled,
            None => generations.forgotten,
        };
        if latest <= sent_after {
            generations.insert(name, written);
        }
        latest <= sent_after
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoder::recent::REMEMBERED_KEYS;

    #[test]
    fn a_pipelined_write_is_refused_if_a_write_that_may_have_crossed_it_is_forgotten() {
        let crossings = Crossings::default();
        let admit = |key: &str, connection, after, before| {
            let name = crossings.name(0, key);
            let written = Written {
                connection,
                is_new: true,
                before,
                settled: before,
                jumped_at: None,
                came_after: None,
            };
            crossings.admit(name, written, Option::unwrap_or(after, u64::MAX))
        };
        assert!(admit("key", 2, None, 5));
        assert!(!admit("key", 1, Some(4), 6) && admit("other", 1, Some(4), 6));
        for number in 0..2 * REMEMBERED_KEYS {
            assert!(admit(&number.to_string(), 2, None, 7));
        }
        assert!(!admit("key", 1, Some(4), 8));
        assert!(admit("key", 1, Some(7), 8) && admit("key", 1, Some(7), 9));
    }
}
