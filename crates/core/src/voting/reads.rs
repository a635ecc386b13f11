//! The asking side of a linearizable read: one request for a read index serves all waiting reads.
//!
//! **Invariant: a read uses only the answer to a request that was sent after the read began.** The
//! leader's answer covers every write that was acknowledged before the request reached it
//! ([`confirmation`](super::confirmation)), and so every write that was acknowledged before the
//! read began. A read that arrives while a request is in flight waits for the next one, since a
//! write may have been acknowledged in between.
//!
//! The caller serves the reads once it has applied the log up to that index. Time decides only when
//! a request is repeated, so no clock can make a read stale.

use std::time::Duration;

/// The shortest wait for an answer before a request is repeated.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);

/// The reads on one voter that have no read index yet. `R` is whatever resumes a read.
pub struct ReadQueue<R> {
    /// The reads that arrived after the latest request was sent.
    queued: Vec<R>,
    /// The reads that the answer to the latest request may serve.
    requested: Vec<R>,
    /// How long to wait for that answer. It follows the time that answers take, or else over a slow
    /// link every one would come too late.
    timeout: Duration,
    max_timeout: Duration,
}

impl<R> ReadQueue<R> {
    /// An empty queue. A request is repeated within `max_timeout`, or 500 ms if that is longer.
    pub fn new(max_timeout: Duration) -> ReadQueue<R> {
        ReadQueue {
            queued: Vec::new(),
            requested: Vec::new(),
            timeout: MIN_TIMEOUT,
            max_timeout: max_timeout.max(MIN_TIMEOUT),
        }
    }

    /// Adds a read that has just begun.
    pub fn push(&mut self, read: R) {
        self.queued.push(read);
    }

    /// Begins a request for all the reads that are still wanted, unless there are none. Returns how
    /// long to wait for its answer. The caller must ignore the answers to all earlier requests.
    pub fn begin_request(&mut self, is_wanted: impl Fn(&R) -> bool) -> Option<Duration> {
        self.requested.append(&mut self.queued);
        self.requested.retain(is_wanted);
        (!self.requested.is_empty()).then_some(self.timeout)
    }

    /// Notes that the request was answered after `elapsed`. Returns the reads that may use the
    /// answer.
    pub fn answered(&mut self, elapsed: Duration) -> Vec<R> {
        self.timeout = (elapsed * 2).clamp(MIN_TIMEOUT, self.max_timeout);
        std::mem::take(&mut self.requested)
    }

    /// Notes that a leader left the request unanswered. The next one waits twice as long.
    pub fn timed_out(&mut self) {
        self.timeout = self.max_timeout.min(self.timeout * 2);
    }

    /// Notes that the request failed for lack of a leader, which says nothing about the link's
    /// speed.
    pub fn found_no_leader(&mut self) {
        self.timeout = MIN_TIMEOUT;
    }
}
