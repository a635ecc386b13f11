//! What one client knows of one server's load.
//!
//! Two things are kept apart. Its *lag* is how late its answers have lately been, and shows a stall
//! or a weak machine. Its *backlog* is the work that it has taken on from all clients, and shows a
//! queue before anybody has waited in it.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::Report;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Moment;

/// A lag is forgotten in so many times its length. A server that has stalled is likely to again.
const FADING: u32 = 8;
/// A longer lag counts as this much, so that a server which was away is not shunned for long.
const LONGEST_LAG: Duration = Duration::from_millis(400);

/// One server's load. It outlasts changes to the list of servers.
pub struct Gauge {
    pub(crate) address_hash: u64,
    pub(crate) in_flight: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Its last answer's. An earlier release and another store give none.
    report: Option<Report>,
    heard_at: Moment,
    busy_until: Moment,
    /// When the worst recent lag will have faded.
    lags_until: Moment,
    /// When each timed trip will be late, and its number.
    awaited: BTreeSet<(Moment, u64)>,
}

/// A gauge at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub lag: Duration,
    /// The part of the lag that is not over yet.
    pub overdue: Duration,
    pub backlog: Duration,
    pub report: Option<Report>,
}

impl Gauge {
    /// For the server at this `host:port`. All clients that know the same addresses rank them alike.
    pub fn new(address: &str) -> Gauge {
        let (in_flight, state) = Default::default();
        Gauge { address_hash: xxh3_64(address.as_bytes()), in_flight, state }
    }

    /// How late its answers have lately been.
    pub fn lag(&self, now: Moment) -> Duration {
        self.read(now).lag
    }

    /// The requests that it has from this client.
    pub fn in_flight(&self) -> usize {
        self.in_flight.load(Relaxed)
    }

    /// Notes what came with any answer to a request that had an [`Ask`](shardwright_api::Ask).
    pub fn note_report(&self, report: Option<Report>, now: Moment) {
        let mut state = self.state.lock();
        (state.report, state.heard_at) = (report, now);
        // What this client has placed there may still be on its way.
        state.busy_until = state.busy_until.max(now + report.unwrap_or_default().backlog);
    }

    /// A key's servers are ranked by this, the highest first: rendezvous hashing.
    pub(crate) fn score(&self, key: u64) -> u64 {
        xxh3_64_with_seed(&key.to_le_bytes(), self.address_hash)
    }

    pub(crate) fn id(&self) -> Option<u16> {
        self.state.lock().report.map(|report| report.server)
    }

    /// When it last answered anything.
    pub(crate) fn heard_at(&self) -> Moment {
        self.state.lock().heard_at
    }

    pub(crate) fn read(&self, now: Moment) -> Reading {
        let State { report, busy_until, lags_until, awaited, .. } = &*self.state.lock();
        let overdue = awaited.first().map_or(Duration::ZERO, |&(due, _)| now.saturating_sub(due));
        let lag = overdue.max(lags_until.saturating_sub(now) / FADING);
        Reading { lag, overdue, backlog: busy_until.saturating_sub(now), report: *report }
    }

    pub(crate) fn place(&self, bytes: u64, now: Moment) {
        let mut state = self.state.lock();
        state.busy_until =
            now.max(state.busy_until) + state.report.unwrap_or_default().cost_of(bytes);
    }

    pub(crate) fn expect(&self, due: (Moment, u64)) {
        self.state.lock().awaited.insert(due);
    }

    /// The trip has been answered or given up.
    pub(crate) fn expect_no_more(&self, due: (Moment, u64), now: Moment) {
        self.state.lock().awaited.remove(&due);
        self.note_lag(now.saturating_sub(due.0), now);
    }

    pub(crate) fn note_lag(&self, lag: Duration, now: Moment) {
        if !lag.is_zero() {
            let mut state = self.state.lock();
            state.lags_until = state.lags_until.max(now + lag.min(LONGEST_LAG) * FADING);
        }
    }
}
