//! One attempt at one server: it counts as that server's load, and its wait is measured.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Ask, Report};

use crate::Moment;
use crate::gauge::Gauge;
use crate::job::body_class;
use crate::shared::{Steering, count};

/// An attempt. It is under way until its last clone is dropped, which for a download is at the body's end.
#[derive(Clone)]
pub struct Trip(Arc<Inner>);

struct Inner {
    steering: Steering,
    gauge: Arc<Gauge>,
    server: usize,
    number: u64,
    ask: Ask,
    is_put: bool,
    is_hedge: bool,
    has_head: AtomicBool,
    has_lost: AtomicBool,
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
        is_put: bool,
        is_hedge: bool,
    ) -> Trip {
        gauge.in_flight.fetch_add(1, Relaxed);
        steering.0.in_flight.fetch_add(1, Relaxed);
        let number = count(&steering.counts().trips);
        let (steering, gauge) = (steering.clone(), gauge.clone());
        let (has_head, has_lost, timing) = Default::default();
        Trip(Arc::new(Inner {
            steering,
            gauge,
            server,
            number,
            ask,
            is_put,
            is_hedge,
            has_head,
            has_lost,
            timing,
        }))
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
        let Inner { steering, gauge, is_put, has_head, .. } = &*self.0;
        let now = steering.now();
        has_head.store(true, Relaxed);
        gauge.note_report(report, now);
        if status == 503 {
            gauge.note_refusal(*is_put, now);
        }
        self.0.stop_clock(now, matches!(status, 200..400 | 404));
    }

    /// Goes on to time a download's body, for an owner that takes all of it before the attempt ends.
    pub fn expect_body(&self, bytes: u64) {
        body_class(bytes).inspect(|&class| self.start_clock(class));
    }

    /// Notes that body's end.
    pub fn hear_body(&self) {
        self.0.stop_clock(self.0.steering.now(), true);
    }

    /// Whether another attempt has the answer, so that this one's body is of no use.
    pub fn has_lost(&self) -> bool {
        self.0.has_lost.load(Relaxed)
    }

    /// Notes that it has lost, and says whether its head has yet to be heard.
    pub(crate) fn lose(&self) -> bool {
        self.0.has_lost.store(true, Relaxed);
        !self.0.has_head.load(Relaxed)
    }

    /// When what it is waiting for will be late, and how long it will have waited by then.
    pub(crate) fn due(&self) -> Option<(Moment, Duration)> {
        let timing = self.0.timing.lock();
        let Timing { began, due, .. } = timing.as_ref()?;
        due.map(|due| (due, due - *began))
    }

    /// Notes that its hedge has the answer.
    pub(crate) fn note_overtaken(&self) {
        let began = self.0.timing.lock().as_ref().map(|it| it.began);
        if let Some(began) = began.filter(|_| self.0.is_put) {
            self.0.gauge.note_put(began, true, self.0.steering.now());
        }
    }

    /// When it is to be hedged though it is not late, since its server has strikes.
    pub(crate) fn doubted_at(&self) -> Option<Moment> {
        let Inner { steering, gauge, is_put, timing, .. } = &*self.0;
        let is_doubted = *is_put && gauge.has_strikes();
        let timing = timing.lock();
        let timing = timing.as_ref().filter(|_| is_doubted)?;
        Some(timing.began + steering.0.usual[timing.class].median() * 5 / 4)
    }

    pub(crate) fn gauge(&self) -> &Arc<Gauge> {
        &self.0.gauge
    }

    pub(crate) fn is(&self, other: &Trip) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// From now on it waits for nothing but its server.
    pub(crate) fn start_clock(&self, class: usize) {
        let Inner { steering, gauge, number, timing, .. } = &*self.0;
        let began = steering.now();
        self.0.stop_clock(began, false);
        let due = steering.0.usual[class].late_after().map(|wait| began + wait);
        due.inspect(|&due| gauge.expect((due, *number)));
        *timing.lock() = Some(Timing { class, began, due });
    }
}

impl Inner {
    /// A wait that has not ended in service may have been cut short, and says nothing unless it was long.
    fn stop_clock(&self, now: Moment, is_served: bool) {
        let Some(Timing { class, began, due }) = self.timing.lock().take() else { return };
        let (usual, wait) = (&self.steering.0.usual[class], now.saturating_sub(began));
        if let Some(due) = due {
            self.gauge.expect_no_more((due, self.number));
            let is_very_late = now > due + (due - began) / 2;
            if self.is_put && (is_very_late || is_served && now <= due) {
                self.gauge.note_put(began, is_very_late, now);
            }
            if is_served || now > due {
                self.gauge.note_excess(wait.saturating_sub(usual.median()), now);
            }
        }
        if is_served {
            usual.add(wait);
        }
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        if self.timing.get_mut().is_some() {
            self.stop_clock(self.steering.now(), false);
        }
        self.gauge.in_flight.fetch_sub(1, Relaxed);
        self.steering.0.in_flight.fetch_sub(1, Relaxed);
    }
}
