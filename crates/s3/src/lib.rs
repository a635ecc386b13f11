//! HTTP: S3, the log and status, over any [`Service`]. It knows nothing of packs or shares.
//!
//! A request passes through the modules in this order:
//!
//! 1. `server` accepts its connection, and bounds what a slow client can hold. `budget` shares
//!    out the memory that the later steps take.
//! 2. `router` takes its head apart as a `request`. It has `auth` find out who sent it and decide
//!    whether they may, and `supported` name its operation and refuse what would be ignored.
//! 3. `body` yields its content, and ends without an error only if that was whole and right.
//! 4. `dispatch` hands it to `object`, `multipart`, `bucket` or `log`, which call the service and
//!    make a `reply`. `bucket` holds the operations that the `s3s` library parses and answers.
//! 5. A read that has found nothing new may be `waiting` for a put, with its connection in `suspension`.
//!
//! The service is asked to write only after every check has passed, so a 4xx answer means that
//! nothing was written. `docs/http.md` describes the routes.

mod auth;
mod body;
mod bucket;
mod budget;
mod connections;
mod dispatch;
mod encoder;
mod hoisted;
mod hosts;
mod https;
mod log;
mod monitor;
mod multipart;
mod object;
mod proxies;
mod query;
mod reply;
mod request;
mod router;
mod server;
mod supported;
mod suspension;
mod waiting;
mod xml;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use tokio::net::TcpListener;

pub use crate::https::Https;
pub use crate::monitor::{AccessLog, Monitor};
pub use crate::proxies::TrustedProxies;

/// Who may send requests.
#[derive(Clone)]
pub struct Options {
    /// The id of the founding key. All others are in the service's keyring.
    pub access_key: String,
    /// Its secret.
    pub secret_key: String,
    /// The region that buckets are said to be in.
    pub region: String,
    /// The domains under which a host's name begins with a bucket's: `BUCKET.DOMAIN`.
    pub domains: Vec<String>,
    /// The proxies that may say who their clients are.
    pub trusted_proxies: TrustedProxies,
    /// The metrics, and who may see them without a key.
    pub monitor: Monitor,
    /// If given, only HTTPS is served.
    pub https: Option<Arc<Https>>,
}

/// What clients may hold, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open connections. A further one takes the place of one from the client that has the most.
    pub connections: usize,
    /// The wait for a request's headers, which includes the idle time between requests. A TLS
    /// handshake gets as long.
    pub header_timeout: Duration,
    /// How long a body may stand still, in either direction.
    pub stall_timeout: Duration,
    /// How long to go on discarding a refused request, so that its sender sees the answer.
    pub drain_timeout: Duration,
    /// A copy that takes longer than this is answered with 200, and a space as often, until it ends.
    pub keep_alive_time: Duration,
    /// The size of a value or of a part.
    pub value_bytes: u64,
    /// The size of a body that must be held in memory before its signature can be checked,
    /// because it came without `x-amz-content-sha256`. Four of this size may be held at once.
    pub held_body_bytes: usize,
    /// The service's memory for values on their way in. Slow uploads may keep half of it.
    pub write_memory_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 16_384,
            header_timeout: Duration::from_secs(60),
            stall_timeout: Duration::from_secs(30),
            drain_timeout: Duration::from_secs(10),
            keep_alive_time: Duration::from_secs(5),
            value_bytes: 5 << 30,
            held_body_bytes: 64 << 20,
            write_memory_bytes: 96 << 20,
        }
    }
}

/// Serves HTTP. After `stop` it closes the port, ends the streams that follow the log, and returns
/// when the requests under way have been answered.
pub async fn serve(
    listener: TcpListener,
    service: Arc<dyn Service>,
    options: Options,
    limits: Limits,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let https = options.https.clone();
    let router = Arc::new(router::Router::new(service, options, limits));
    server::accept(listener, router, https, limits, stop).await
}
