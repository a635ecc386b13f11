//! One attempt at one server: it counts as that server's load, and its wait is measured.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Ask, Report};

use crate::Moment;
use crate::gauge::Gauge;
use crate::shared::{Steering, count};

/// A server that says `SlowDown`, or that it cannot serve, is taken to be this late.
const REFUSAL_LAG: Duration = Duration::from_millis(100);

/// An attempt. It is under way until its last clone is dropped, which for a download is at the body's end.
#[derive(Clone)]
pub struct Trip(Arc<Inner>);

struct Inner {
    steering: Steering,
    gauge: Arc<Gauge>,
    server: usize,
    number: u64,
    ask: Ask,
    is_hedge: bool,
    timing: Mutex<Option<Timing>>,
}

struct Timing {
    class: usize,
    began: Moment,
    due: Option<Moment>,
}

impl Trip {
    pub(crate) fn new(
        steering: &Steering,
        (server, gauge): (usize, &Arc<Gauge>),
        ask: Ask,
        is_hedge: bool,
    ) -> Trip {
        gauge.in_flight.fetch_add(1, Relaxed);
        steering.0.in_flight.fetch_add(1, Relaxed);
        let number = count(&steering.counts().trips);
        let (steering, gauge, timing) = (steering.clone(), gauge.clone(), Mutex::default());
        Trip(Arc::new(Inner { steering, gauge, server, number, ask, is_hedge, timing }))
    }

    /// The index with which its server was offered.
    pub fn server(&self) -> usize {
        self.0.server
    }

    /// What the request must say in [`STEERING_HEADER`](shardwright_api::STEERING_HEADER).
    pub fn ask(&self) -> Ask {
        self.0.ask
    }

    /// Whether it was begun because another was late.
    pub fn is_hedge(&self) -> bool {
        self.0.is_hedge
    }

    /// Notes the head of its answer, whether or not that still counts.
    pub fn hear(&self, status: u16, report: Option<Report>) {
        let Inner { steering, gauge, .. } = &*self.0;
        let now = steering.now();
        gauge.note_report(report, now);
        let Some(Timing { class, began, .. }) = self.0.stop_clock(now) else { return };
        match status {
            200..400 | 404 => steering.0.usual[class].add(now.saturating_sub(began)),
            503 => gauge.note_lag(REFUSAL_LAG, now),
            _ => {}
        }
    }

    pub(crate) fn gauge(&self) -> &Arc<Gauge> {
        &self.0.gauge
    }

    pub(crate) fn is(&self, other: &Trip) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// From now on it waits for nothing but its server. Returns when it will be late, if that is known.
    pub(crate) fn start_clock(&self, class: usize) -> Option<Moment> {
        let Inner { steering, gauge, number, timing, .. } = &*self.0;
        let began = steering.now();
        self.0.stop_clock(began);
        let due = steering.0.usual[class].late_after().map(|wait| began + wait);
        due.inspect(|&due| gauge.expect((due, *number)));
        *timing.lock() = Some(Timing { class, began, due });
        due
    }
}

impl Inner {
    fn stop_clock(&self, now: Moment) -> Option<Timing> {
        let timing = self.timing.lock().take()?;
        timing.due.inspect(|&due| self.gauge.expect_no_more((due, self.number), now));
        Some(timing)
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        if self.timing.get_mut().is_some() {
            self.stop_clock(self.steering.now());
        }
        self.gauge.in_flight.fetch_sub(1, Relaxed);
        self.steering.0.in_flight.fetch_sub(1, Relaxed);
    }
}
