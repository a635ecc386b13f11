//! What the command exports. docs/join.md lists it.

use std::time::Duration;

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Histogram, HistogramOpts, IntCounter, IntGaugeVec};
use shardwright_follower::Names;
use shardwright_playlist::place::Directory;

const DELAY_BUCKETS_S: [f64; 10] = [0.01, 0.025, 0.05, 0.075, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];
const NAMES: Names = Names("join");
const VALID: &str = "the metric is well formed";

pub struct Metrics {
    pub delay: Histogram,
    pub copied_bytes: IntCounter,
    pub discontinuities: IntCounter,
    pub skips: IntCounter,
    pub failures: IntCounter,
    pub refused_playlists: IntCounter,
    pub lost_copies: IntCounter,
    pub gaps: IntCounter,
}

/// How a process that has the turn is doing.
pub struct Report {
    pub lag: Duration,
    /// For each input, how many of the playlists that have not ended it keeps up, and how many it does not.
    pub playlists: Vec<[i64; 2]>,
}

impl Metrics {
    pub fn new() -> Metrics {
        let counter = |name, help| NAMES.counter(name, help);
        let delay =
            NAMES.options("delay_seconds", "From hearing of an input's playlist to publishing it.");
        let delay = HistogramOpts::from(delay).buckets(DELAY_BUCKETS_S.into());
        Metrics {
            delay: Histogram::with_opts(delay).expect(VALID),
            copied_bytes: counter("copied_bytes_total", "Bytes of segments and parts copied."),
            discontinuities: counter("discontinuities_total", "Changes of input, and restarts."),
            skips: counter("skips_total", "Times that segments were left out."),
            failures: counter("failures_total", "Attempts at a playlist that failed."),
            refused_playlists: counter("refused_playlists_total", "Playlists that cannot be used."),
            lost_copies: counter("lost_copies_total", "Listed copies that somebody else deleted."),
            gaps: NAMES.gaps(),
        }
    }

    /// A standby has no report.
    pub fn gather(&self, inputs: &[Directory], report: Option<Report>) -> Vec<MetricFamily> {
        let mut all = NAMES.active(report.is_some());
        if let Some(Report { lag, playlists }) = report {
            all.extend(NAMES.lag(lag));
            let counts =
                NAMES.options("input_playlists", "Running playlists, by each input's state.");
            let counts = IntGaugeVec::new(counts, &["input", "state"]).expect(VALID);
            for (input, [live, silent]) in inputs.iter().map(Directory::to_string).zip(playlists) {
                counts.with_label_values(&[&input, "live"]).set(live);
                counts.with_label_values(&[&input, "silent"]).set(silent);
            }
            all.extend(counts.collect());
        }
        let counters = [
            &self.copied_bytes,
            &self.discontinuities,
            &self.skips,
            &self.failures,
            &self.refused_playlists,
            &self.lost_copies,
            &self.gaps,
        ];
        all.extend(
            self.delay.collect().into_iter().chain(counters.iter().flat_map(|it| it.collect())),
        );
        all
    }
}
