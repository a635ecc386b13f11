//! Request metrics. Labels come from fixed lists, never from a client's input. Each series is
//! looked up only once, so counting a request costs a few atomic additions.

use std::sync::OnceLock;

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry,
};
use s3s::{S3Error, S3ErrorCode};
use shardwright_api::{Meter, RequestCounters};
use tokio::time::Instant;

use super::last_writes::LastWrites;
use super::usage::Usage;
use crate::reply::Reply;
use crate::request::Request;
use crate::request::head::RESERVED;

/// The buckets of the histograms of requests' times.
pub const BUCKETS_S: [f64; 14] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.175, 0.25, 0.5, 1., 2.5, 5., 10.];
/// Stands for a client that hung up before it was answered, as it does in most proxies.
pub(super) const ABANDONED: u16 = 499;
/// The values of the `status` label. Any other status is rounded down: 405 counts as 400.
const STATUSES: [u16; 19] = [
    200, 204, 206, 300, 304, 400, 401, 403, 404, 409, 410, 412, 416, 421, ABANDONED, 500, 501, 503,
    507,
];
const VALID: &str = "our metrics' names, labels and buckets are valid";

/// The `operation` label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Put,
    Get,
    Head,
    Delete,
    Copy,
    Part,
    Multipart,
    List,
    Bucket,
    Append,
    Log,
    Watch,
    Other,
}

pub(super) const KINDS: [&str; Kind::Other as usize + 1] = [
    "put",
    "get",
    "head",
    "delete",
    "copy",
    "part",
    "multipart",
    "list",
    "bucket",
    "append",
    "log",
    "watch",
    "other",
];

impl Kind {
    /// Classifies a request by its method and target alone, so that refused requests have a kind
    /// too.
    pub fn of(request: &Request) -> Kind {
        let Request { head, bucket, key, .. } = *request;
        let has = |name| request.query.has(name);
        match (bucket, key, head.method.as_str()) {
            (RESERVED, "" | "metrics" | "status" | "health", _) => Kind::Watch,
            (RESERVED, "log", "POST") => Kind::Append,
            (RESERVED, "log", _) => Kind::Log,
            (RESERVED, _, "GET") if key.starts_with("log/") => Kind::Get,
            (RESERVED, ..) | (.., "OPTIONS") => Kind::Other,
            (.., "PUT") if head.headers.contains_key("x-amz-copy-source") => Kind::Copy,
            (.., "PUT") if has("uploadId") => Kind::Part,
            _ if has("uploadId") || has("uploads") => Kind::Multipart,
            (_, "", "POST") if has("delete") => Kind::Delete,
            (_, "", "GET") => Kind::List,
            (_, "", _) => Kind::Bucket,
            (.., "PUT" | "POST") => Kind::Put,
            (.., "GET") => Kind::Get,
            (.., "HEAD") => Kind::Head,
            (.., "DELETE") => Kind::Delete,
            _ => Kind::Other,
        }
    }

    pub(super) fn name(self) -> &'static str {
        KINDS[self as usize]
    }

    fn counters(self, meter: &Meter) -> Option<&RequestCounters> {
        match self {
            Kind::Put | Kind::Part | Kind::Append => Some(&meter.writes),
            Kind::Get => Some(&meter.reads),
            _ => None,
        }
    }
}

pub struct Requests {
    registry: Registry,
    answers: IntCounterVec,
    by_kind: [Series; KINDS.len()],
    received_bytes: IntCounter,
    /// Whoever sends a value counts its bytes here.
    pub sent_bytes: IntCounter,
    pub last_writes: LastWrites,
    pub usage: Usage,
    pub refused_encoders: IntCounter,
    slow_downs: IntCounter,
    in_flight: IntGauge,
    waiting: IntGauge,
    connections: IntGauge,
}

struct Series {
    by_status: [OnceLock<IntCounter>; STATUSES.len()],
    wait: Histogram,
}

impl Requests {
    pub fn new() -> Requests {
        let registry = Registry::new_custom(Some("shardwright".into()), None).expect(VALID);
        let counter = |name, help| registered(&registry, IntCounter::new(name, help));
        let gauge = |name, help| registered(&registry, IntGauge::new(name, help));
        let answers = Opts::new("requests_total", "Requests, by operation and HTTP status.");
        let help = "The time from a successful request's headers to its answer's headers.";
        let waits = HistogramOpts::new("request_seconds", help).buckets(BUCKETS_S.into());
        let waits = registered(&registry, HistogramVec::new(waits, &["operation"]));
        let requests = Requests {
            answers: registered(&registry, IntCounterVec::new(answers, &["operation", "status"])),
            by_kind: KINDS.map(|kind| Series {
                by_status: Default::default(),
                wait: waits.with_label_values(&[kind]),
            }),
            received_bytes: counter(
                "received_bytes_total",
                "The bytes of values that clients have written.",
            ),
            sent_bytes: counter("sent_bytes_total", "The bytes of values that clients have read."),
            slow_downs: counter("slow_downs_total", "Requests refused for overload."),
            refused_encoders: counter(
                "refused_encoder_writes_total",
                "Writes refused for their encoder's way of sending, such as ffmpeg's -http_persistent.",
            ),
            in_flight: gauge("requests_in_flight", "Requests that have no answer yet."),
            waiting: gauge("waiting_reads", "Reads that are waiting for their key to be put."),
            connections: gauge("client_connections", "Open HTTP connections."),
            last_writes: LastWrites::new(&registry),
            usage: Usage::new(),
            registry,
        };
        // Prometheus's `rate` misses the first increase of a series unless the series existed at
        // zero.
        for kind in [Kind::Put, Kind::Get] {
            [200, 503].into_iter().for_each(|status| _ = requests.answers(kind, status));
        }
        requests
    }

    pub fn begin<'a>(&'a self, meter: &'a Meter, began: Instant) -> Counted<'a> {
        self.in_flight.inc();
        Counted { requests: self, meter, began, kind: Kind::Other, status: ABANDONED }
    }

    pub fn connected(&self) -> Gauged {
        Gauged::new(&self.connections)
    }

    pub(super) fn gather(&self) -> Vec<MetricFamily> {
        self.registry.gather()
    }

    fn answers(&self, kind: Kind, status: u16) -> &IntCounter {
        let found = STATUSES
            .binary_search(&status)
            .or_else(|_| STATUSES.binary_search(&(status / 100 * 100)));
        let at = found.unwrap_or_default();
        self.by_kind[kind as usize].by_status[at].get_or_init(|| {
            self.answers.with_label_values(&[KINDS[kind as usize], &STATUSES[at].to_string()])
        })
    }
}

pub(super) fn registered<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect(VALID);
    registry.register(Box::new(metric.clone())).expect(VALID);
    metric
}

/// Counts in a gauge until it is dropped.
pub struct Gauged(IntGauge);

impl Gauged {
    fn new(gauge: &IntGauge) -> Gauged {
        gauge.inc();
        Gauged(gauge.clone())
    }
}

impl Drop for Gauged {
    fn drop(&mut self) {
        self.0.dec();
    }
}

/// A request under way. It is counted when this is dropped, so also if its client hangs up.
pub struct Counted<'a> {
    requests: &'a Requests,
    meter: &'a Meter,
    began: Instant,
    pub kind: Kind,
    status: u16,
}

impl Counted<'_> {
    /// Counts the request as a waiting read until `wait` ends. Its latency is measured from then
    /// on, since the wait depends on the writer, and says nothing of this server.
    pub async fn waiting<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let _waiting = Gauged::new(&self.requests.waiting);
        let outcome = wait.await;
        self.began = Instant::now();
        outcome
    }

    pub fn refused(&self, failure: &S3Error) {
        if *failure.code() == S3ErrorCode::SlowDown {
            self.requests.slow_downs.inc();
        }
    }

    pub fn answered(mut self, reply: &Reply, body_bytes: u64) {
        self.status = reply.status().as_u16();
        if self.status >= 400 {
            return;
        }
        let (requests, wait) = (self.requests, self.began.elapsed());
        requests.by_kind[self.kind as usize].wait.observe(wait.as_secs_f64());
        let Some(counters) = self.kind.counters(self.meter) else { return };
        if self.kind == Kind::Get {
            counters.served(declared_bytes(reply).unwrap_or(0), wait);
        } else {
            requests.received_bytes.inc_by(body_bytes);
            counters.served(body_bytes, wait);
        }
    }
}

fn declared_bytes(reply: &Reply) -> Option<u64> {
    reply.headers().get(hyper::header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.requests.in_flight.dec();
        self.requests.answers(self.kind, self.status).inc();
        // 501 is the client's mistake, although it is a 5xx status.
        if self.status >= ABANDONED && self.status != 501 {
            self.kind.counters(self.meter).into_iter().for_each(RequestCounters::failed);
        }
    }
}
