//! What one client knows of one server's load.
//!
//! Its *lag* is how late the answers are that it still owes, and shows a stall. Its *drag* is by how much its answers
//! have been slower than usual over some seconds, and shows a weak machine. Its *backlog* is the work that it has
//! taken on from all clients, and shows a queue before anybody has waited in it.
//!
//! One of many clients sends a server too few puts to average them. So a put that loses to its hedge, or is very
//! late, is a *strike*. A server with strikes has its puts hedged early, and gets ever fewer of them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::Report;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Moment;

/// A longer wait counts as this much, so that a server which was away is not shunned for long.
const LONGEST_LAG: Duration = Duration::from_millis(400);
/// Each wait makes up this part of the drag.
const DRAG_WEIGHT: f64 = 0.125;
/// A drag halves in this time, so that a server which is passed by is tried again.
const DRAG_HALF_LIFE: Duration = Duration::from_secs(4);
/// A server that has turned a request away is taken to refuse its like for this long.
const REFUSING: Duration = Duration::from_millis(500);
/// From its second strike on, a server gets no put for this long, doubled for each strike.
const SHUNNING: Duration = Duration::from_millis(250);
const MOST_STRIKES: u32 = 5;
/// A server that says it is slow has at least so many.
const SLOW_STRIKES: u32 = 4;
/// A read that passes its keeper by has its value relayed. So it bears as much more lag as placing this costs.
const RELAYED_BYTES: u64 = 2 << 20;

/// One server's load. It outlasts changes to the list of servers.
pub struct Gauge {
    pub(crate) address_hash: u64,
    pub(crate) in_flight: AtomicUsize,
    /// For other requests, and for puts. A server that has no room for those may well serve reads.
    refuses_until_us: [AtomicU64; 2],
    shunned_until_us: AtomicU64,
    /// What its last report has said.
    leads: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Its last answer's. An earlier release and another store give none.
    report: Option<Report>,
    heard_at: Option<Moment>,
    busy_until: Moment,
    /// The drag, and when it was that.
    drag: (Duration, Moment),
    strikes: u32,
    /// A put that began before this has met the same trouble as the last strike, and does not count.
    struck_at: Moment,
    /// When each timed trip will be late, and its number.
    awaited: BTreeSet<(Moment, u64)>,
}

/// A gauge at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub lag: Duration,
    pub drag: Duration,
    pub backlog: Duration,
    pub report: Option<Report>,
}

impl Reading {
    /// The wait that is worth bearing, to spare the server relaying a value.
    pub fn relaying(&self) -> Duration {
        self.report.unwrap_or_default().cost_of(RELAYED_BYTES)
    }
}

impl Gauge {
    /// For the server at this `host:port`. All clients that know the same addresses rank them alike.
    pub fn new(address: &str) -> Gauge {
        let (in_flight, refuses_until_us, shunned_until_us, leads, state) = Default::default();
        Gauge {
            address_hash: xxh3_64(address.as_bytes()),
            in_flight,
            refuses_until_us,
            shunned_until_us,
            leads,
            state,
        }
    }

    /// The requests that it has from this client.
    pub fn in_flight(&self) -> usize {
        self.in_flight.load(Relaxed)
    }

    /// Notes what came with any answer to a request that had an [`Ask`](shardwright_api::Ask).
    pub fn note_report(&self, report: Option<Report>, now: Moment) {
        let mut state = self.state.lock();
        (state.report, state.heard_at) = (report, Some(now));
        self.leads.store(report.is_some_and(|it| it.leads), Relaxed);
        // What this client has placed there may still be on its way.
        state.busy_until = state.busy_until.max(now + report.unwrap_or_default().backlog);
        if report.is_some_and(|it| it.is_slow) {
            let strikes = state.strikes.max(SLOW_STRIKES);
            self.strike(&mut state, strikes, now);
        }
    }

    /// A key's servers are ranked by this, the highest first: rendezvous hashing.
    pub(crate) fn score(&self, key: u64) -> u64 {
        xxh3_64_with_seed(&key.to_le_bytes(), self.address_hash)
    }

    pub(crate) fn id(&self) -> Option<u16> {
        self.state.lock().report.map(|report| report.server)
    }

    pub(crate) fn leads(&self) -> bool {
        self.leads.load(Relaxed)
    }

    /// When it last answered anything.
    pub(crate) fn heard_at(&self) -> Moment {
        self.state.lock().heard_at.unwrap_or_default()
    }

    pub(crate) fn has_answered(&self) -> bool {
        self.state.lock().heard_at.is_some()
    }

    pub(crate) fn read(&self, now: Moment) -> Reading {
        let State { report, busy_until, drag, awaited, .. } = &*self.state.lock();
        let overdue = awaited.first().map_or(Duration::ZERO, |&(due, _)| now.saturating_sub(due));
        let says_slow = report.is_some_and(|it| it.is_slow) && self.is_shunned(now);
        let lag = if says_slow { overdue.max(LONGEST_LAG) } else { overdue };
        let (drag, backlog) = (faded(*drag, now), busy_until.saturating_sub(now));
        Reading { lag, drag, backlog, report: *report }
    }

    pub(crate) fn note_refusal(&self, is_put: bool, now: Moment) {
        let until_us = (now + REFUSING).as_micros() as u64;
        self.refuses_until_us[usize::from(is_put)].store(until_us, Relaxed);
    }

    pub(crate) fn refuses(&self, is_put: bool, now: Moment) -> bool {
        now.as_micros() < self.refuses_until_us[usize::from(is_put)].load(Relaxed).into()
    }

    /// Adds a strike for a put that began then, or takes one away.
    pub(crate) fn note_put(&self, began: Moment, is_strike: bool, now: Moment) {
        let mut state = self.state.lock();
        match state.strikes {
            _ if began < state.struck_at => {}
            strikes if is_strike => self.strike(&mut state, MOST_STRIKES.min(strikes + 1), now),
            strikes => state.strikes = strikes / 2,
        }
    }

    fn strike(&self, state: &mut State, strikes: u32, now: Moment) {
        (state.strikes, state.struck_at) = (strikes, now);
        if strikes > 1 {
            let until = now + SHUNNING * (1 << strikes);
            self.shunned_until_us.store(until.as_micros() as u64, Relaxed);
        }
    }

    pub(crate) fn has_strikes(&self) -> bool {
        self.state.lock().strikes > 0
    }

    pub(crate) fn is_shunned(&self, now: Moment) -> bool {
        now.as_micros() < self.shunned_until_us.load(Relaxed).into()
    }

    /// Notes by how much a wait was longer than the median of its like.
    pub(crate) fn note_excess(&self, excess: Duration, now: Moment) {
        let drag = &mut self.state.lock().drag;
        let kept = faded(*drag, now).mul_f64(1.0 - DRAG_WEIGHT);
        *drag = (kept + excess.min(LONGEST_LAG).mul_f64(DRAG_WEIGHT), now);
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
    pub(crate) fn expect_no_more(&self, due: (Moment, u64)) {
        self.state.lock().awaited.remove(&due);
    }
}

fn faded((drag, at): (Duration, Moment), now: Moment) -> Duration {
    // This is plain arithmetic, so that a simulation has the same course on any machine.
    let halvings = now.saturating_sub(at).div_duration_f64(DRAG_HALF_LIFE).min(31.0);
    (drag / (1 << halvings as u32)).mul_f64(1.0 - halvings.fract() / 2.0)
}
