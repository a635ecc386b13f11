//! Serving a client's metrics to Prometheus.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::Response;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Gauge, IntCounter, Opts, TEXT_FORMAT, TextEncoder};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const MAX_CONNECTIONS: usize = 64;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Names one command's metrics.
#[derive(Clone, Copy)]
pub struct Names(pub &'static str);

impl Names {
    /// The options of a metric.
    pub fn options(self, name: &str, help: &str) -> Opts {
        Opts::new(format!("shardwright_{}_{name}", self.0), help)
    }

    /// A new counter.
    pub fn counter(self, name: &str, help: &str) -> IntCounter {
        IntCounter::with_opts(self.options(name, help)).expect("the metric is well formed")
    }

    /// A gauge's present value.
    pub fn gauge(self, name: &str, help: &str, value: f64) -> Vec<MetricFamily> {
        let gauge = Gauge::with_opts(self.options(name, help)).expect("the metric is well formed");
        gauge.set(value);
        gauge.collect()
    }

    /// Whether this copy has the turn.
    pub fn active(self, is_active: bool) -> Vec<MetricFamily> {
        self.gauge("active", "1 at work, and 0 on standby.", is_active.into())
    }

    /// How far behind the log it is.
    pub fn lag(self, lag: Duration) -> Vec<MetricFamily> {
        let help = "Every write that is older than this has been acted on.";
        self.gauge("lag_seconds", help, lag.as_secs_f64())
    }

    /// The counter of gaps.
    pub fn gaps(self) -> IntCounter {
        self.counter("log_gaps_total", "Times that the log was trimmed or rewritten unread.")
    }
}

/// Answers every request, whatever its path, with what `gather` gives.
pub async fn serve_metrics(
    listener: TcpListener,
    gather: impl Fn() -> Vec<MetricFamily> + Send + Sync + 'static,
) -> ! {
    let (gather, mut connections) = (Arc::new(gather), JoinSet::new());
    loop {
        if connections.len() == MAX_CONNECTIONS {
            connections.join_next().await;
        }
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let gather = gather.clone();
        let answer = service_fn(move |_| {
            let text = TextEncoder::new().encode_to_string(&gather()).expect("metrics are named");
            let answer = Response::builder().header(CONTENT_TYPE, TEXT_FORMAT);
            let answer = answer.body(Full::new(Bytes::from(text))).expect("the header is valid");
            async { Ok::<_, Infallible>(answer) }
        });
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), answer);
        connections.spawn(timeout(CONNECTION_TIMEOUT, connection));
    }
}
