//! What a front tells Prometheus. Anybody may read it, so it names no key, client or server.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::{Method, StatusCode};
use prometheus::core::Collector;
use prometheus::{
    HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry,
    TextEncoder,
};
use shardwright_s3::proxying::REQUEST_BUCKETS_S;

use crate::facts::Health;
use crate::reply::Reply;
use crate::servers::Servers;
use crate::spool::Spool;

const VALID: &str = "our metrics' names, labels and buckets are valid";

pub struct Metrics {
    requests: IntCounterVec,
    waits: HistogramVec,
    pub stored_writes: IntCounter,
    pub failed_writes: IntCounter,
}

impl Metrics {
    pub fn new() -> Metrics {
        let requests = Opts::new("requests_total", "Requests that were passed on, and answered.");
        let help = "The time from a successful request's headers to its answer's headers.";
        let waits = HistogramOpts::new("request_seconds", help).buckets(REQUEST_BUCKETS_S.into());
        let counter = |name, help| IntCounter::new(name, help).expect(VALID);
        Metrics {
            requests: IntCounterVec::new(requests, &["operation", "status"]).expect(VALID),
            waits: HistogramVec::new(waits, &["operation"]).expect(VALID),
            stored_writes: counter("stored_writes_total", "Writes that a server has acknowledged."),
            failed_writes: counter("failed_writes_total", "Writes that were refused or given up."),
        }
    }

    pub fn count(&self, method: &Method, status: StatusCode, wait: Duration) {
        let operation = match *method {
            Method::GET => "get",
            Method::HEAD => "head",
            Method::PUT | Method::POST => "put",
            Method::DELETE => "delete",
            _ => "other",
        };
        self.requests.with_label_values(&[operation, status.as_str()]).inc();
        if status.as_u16() < 400 {
            self.waits.with_label_values(&[operation]).observe(wait.as_secs_f64());
        }
    }

    pub fn show(&self, servers: &Servers, spool: &Spool, spooled_writes: usize) -> Reply {
        let registry = Registry::new_custom(Some("shardwright_front".into()), None).expect(VALID);
        let add = |metric: Box<dyn Collector>| registry.register(metric).expect(VALID);
        add(Box::new(self.requests.clone()));
        add(Box::new(self.waits.clone()));
        add(Box::new(self.stored_writes.clone()));
        add(Box::new(self.failed_writes.clone()));
        let counts = servers.steering.counts();
        for (name, help, count) in [
            (
                "referrals_total",
                "Reads that were referred to their value's server, and puts to a less busy one.",
                &counts.referrals,
            ),
            ("detours_total", "Attempts that passed a late server by.", &counts.detours),
            ("hedges_total", "Late requests that went to a second server too.", &counts.hedges),
            ("won_hedges_total", "Hedges whose answer came first.", &counts.won_hedges),
        ] {
            let counter = IntCounter::new(name, help).expect(VALID);
            counter.inc_by(count.load(Relaxed));
            add(Box::new(counter));
        }
        let is_strained = usize::from(servers.budget.is_strained());
        for (name, help, value) in [
            ("spool_bytes", "The memory that unacknowledged writes take.", spool.used_bytes()),
            ("spool_limit_bytes", "The most that they may take.", spool.limit_bytes),
            ("spooled_writes", "Writes that no server has acknowledged yet.", spooled_writes),
            ("held_back_writes", "Writes that wait for room in the spool.", spool.held_back()),
            (
                "strained",
                "Whether a server has just said SlowDown, which stops hedges.",
                is_strained,
            ),
        ] {
            let gauge = IntGauge::new(name, help).expect(VALID);
            gauge.set(value as i64);
            add(Box::new(gauge));
        }
        let by_health = Opts::new("servers", "The servers, by what is known of their health.");
        let by_health = IntGaugeVec::new(by_health, &["health"]).expect(VALID);
        for (name, health) in
            [("good", Health::Good), ("unready", Health::Unready), ("silent", Health::Silent)]
        {
            by_health.with_label_values(&[name]).set(servers.count(health) as i64);
        }
        add(Box::new(by_health));
        let text = TextEncoder::new().encode_to_string(&registry.gather());
        Reply::new(StatusCode::OK, prometheus::TEXT_FORMAT, text.expect("no family is empty"))
    }
}
