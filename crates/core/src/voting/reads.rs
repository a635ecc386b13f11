//! The asking side of a linearizable read: one request for a read index serves all waiting reads.
//!
//! **Invariant: a read uses only the answer to a request that was sent after the read began.** The
//! leader's answer covers every write that was acknowledged before the request reached it
//! ([`confirmation`](super::confirmation)), and so every write that was acknowledged before the
//! read began. A read that arrives while a request is in flight waits for the next one, since a
//! write may have been acknowledged in between. So that it need not wait for that answer as well, a
//! few requests overlap.
//!
//! The caller serves the reads once it has applied the log up to that index. Time decides only when
//! a request is repeated, so no clock can make a read stale.

use std::collections::VecDeque;
use std::time::Duration;

/// The shortest wait for an answer before a request is repeated.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// An answer takes about as long as the leader needs to begin this many rounds.
const MAX_IN_FLIGHT: usize = 6;

/// The reads on one voter that have no read index yet. `R` is whatever resumes a read.
pub struct ReadQueue<R> {
    /// Each read, with the number of the first request that may serve it.
    reads: VecDeque<(u64, R)>,
    next_number: u64,
    in_flight: Vec<Request>,
    /// How long to wait for an answer. It follows the time that answers take, or else over a slow
    /// link every one would come too late.
    timeout: Duration,
    max_timeout: Duration,
}

/// A request for a read index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    number: u64,
    sent_at: Duration,
    /// How long to wait for its answer.
    pub timeout: Duration,
}

impl<R> ReadQueue<R> {
    /// An empty queue. A request is repeated within `max_timeout`, or 500 ms if that is longer.
    pub fn new(max_timeout: Duration) -> ReadQueue<R> {
        ReadQueue {
            reads: VecDeque::new(),
            next_number: 0,
            in_flight: Vec::new(),
            timeout: MIN_TIMEOUT,
            max_timeout: max_timeout.max(MIN_TIMEOUT),
        }
    }

    /// Adds a read that has just begun. Returns whether it is the first to need the next request.
    pub fn push(&mut self, read: R) -> bool {
        let is_first = self.reads.back().is_none_or(|&(first, _)| first < self.next_number);
        self.reads.push_back((self.next_number, read));
        is_first
    }

    /// Begins a request, if a read that is still wanted needs one, and few are in flight. The caller must
    /// report how it ends, and ask again then, and whenever [`ReadQueue::push`] says so.
    pub fn next(&mut self, now: Duration, is_wanted: impl Fn(&R) -> bool) -> Option<Request> {
        self.reads.retain(|(_, read)| is_wanted(read));
        let &(needed, _) = self.reads.back()?;
        let is_sent = self.in_flight.last().is_some_and(|latest| latest.number >= needed);
        if is_sent || self.in_flight.len() == MAX_IN_FLIGHT {
            return None;
        }
        let request = Request { number: self.next_number, sent_at: now, timeout: self.timeout };
        self.next_number += 1;
        self.in_flight.push(request);
        Some(request)
    }

    /// Notes that a request has been answered. Returns the reads that may use the answer.
    pub fn answered(&mut self, request: Request, now: Duration) -> Vec<R> {
        let elapsed = now.saturating_sub(request.sent_at);
        self.timeout = (elapsed * 2).clamp(MIN_TIMEOUT, self.max_timeout);
        self.in_flight.retain(|other| other.number > request.number);
        let served = self.reads.partition_point(|&(first, _)| first <= request.number);
        self.reads.drain(..served).map(|(_, read)| read).collect()
    }

    /// Notes that a leader left a request unanswered. The next one waits twice as long.
    pub fn timed_out(&mut self, request: Request) {
        self.give_up(request, self.max_timeout.min(request.timeout * 2));
    }

    /// Notes that a request failed for lack of a leader, which says nothing about the link's speed.
    pub fn found_no_leader(&mut self, request: Request) {
        self.give_up(request, MIN_TIMEOUT);
    }

    fn give_up(&mut self, request: Request, next_timeout: Duration) {
        self.in_flight.retain(|&other| other != request);
        self.timeout = next_timeout;
    }
}
