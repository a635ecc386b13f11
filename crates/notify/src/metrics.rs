//! What the command exports. docs/notifications.md lists it.

use std::time::Duration;

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{GaugeVec, IntCounterVec};
use shardwright_follower::Names;

const NAMES: Names = Names("notify");
const VALID: &str = "the metric is well formed";

pub struct Metrics {
    pub events: IntCounterVec,
    pub failures: IntCounterVec,
    pub gaps: IntCounterVec,
}

/// How one queue is doing.
pub struct Report<'a> {
    pub queue: &'a str,
    pub lag: Duration,
    pub waiting: usize,
    pub is_stopped: bool,
}

impl Metrics {
    pub fn new() -> Metrics {
        let counter =
            |name, help| IntCounterVec::new(NAMES.options(name, help), &["queue"]).expect(VALID);
        Metrics {
            events: counter("events_total", "Events that the receiver has accepted."),
            failures: counter("failures_total", "Requests that it has not."),
            gaps: counter("log_gaps_total", "Times that the log was trimmed or rewritten unread."),
        }
    }

    /// A standby has no reports.
    pub fn gather(&self, reports: Option<Vec<Report>>) -> Vec<MetricFamily> {
        let mut all = NAMES.active(reports.is_some());
        let mut gauge = |name, help, value: fn(&Report) -> f64| {
            let gauge = GaugeVec::new(NAMES.options(name, help), &["queue"]).expect(VALID);
            for report in reports.iter().flatten() {
                gauge.with_label_values(&[report.queue]).set(value(report));
            }
            all.extend(gauge.collect());
        };
        gauge("lag_seconds", "Every event that is older than this has been accepted.", |it| {
            it.lag.as_secs_f64()
        });
        gauge("waiting_events", "Events that are read and not accepted.", |it| it.waiting as f64);
        gauge("stopped", "1 if it has stopped at a gap in the log.", |it| it.is_stopped.into());
        all.extend([&self.events, &self.failures, &self.gaps].iter().flat_map(|it| it.collect()));
        all.retain(|it| !it.get_metric().is_empty());
        all
    }
}
