//! HTTP: S3, the log and status, over any [`Service`]. It knows nothing of packs or shares.
//!
//! A request passes through the modules in this order:
//!
//! 1. `server` accepts its connection, and bounds what a slow client can hold. `conversation` takes
//!    its requests in turn. `budget` limits the memory that the later steps take.
//! 2. `router` parses its head into a `request`. `auth` authenticates and authorises it, and
//!    `supported` names its operation and refuses any feature that we would otherwise ignore.
//! 3. `body` decodes the bytes from `raw_body`, and checks their length, signature and `checksum`.
//! 4. `dispatch` hands it to `object`, `multipart`, `copy`, `bucket` or `log`, which call the
//!    service and make a `reply`. `bucket` holds the operations that the `s3s` library parses and
//!    answers, and `media` the reads that depend on what a playlist says.
//! 5. A read that has found nothing new may be `waiting` for a put, with its connection in `suspension`.
//!    So is the connection of a `download`, which sends a value's bytes.
//!
//! The service is asked to write only after every check has passed, so a 4xx answer means that
//! nothing was written. `docs/http.md` describes the routes.

mod agent;
mod aliases;
mod arrivals;
mod auth;
mod backlog;
mod backup;
mod body;
mod bucket;
mod budget;
mod checksum;
mod connections;
mod conversation;
mod copy;
mod date;
mod detached;
mod dispatch;
mod document;
mod download;
mod encoder;
mod eviction;
mod failure;
mod head;
mod hoisted;
mod host;
mod https;
mod limits;
mod log;
mod media;
mod monitor;
mod multipart;
mod named;
mod newcomers;
mod object;
mod options;
mod overtaking;
mod panics;
mod proxies;
pub mod proxying;
mod query;
mod raw_body;
mod redact;
mod reply;
mod request;
mod resumable;
mod router;
mod second_reading;
mod server;
mod settling;
mod socket;
mod stream;
mod supported;
mod suspension;
mod tags;
mod version;
mod virtual_hosts;
mod waiting;
mod write_id;
mod writer;
mod xml;

use std::io;
use std::sync::Arc;

use shardwright_api::Service;
use tokio::net::TcpListener;

pub use crate::https::Https;
pub use crate::limits::Limits;
pub use crate::monitor::{AccessLog, Monitor};
pub use crate::options::{BeforeRevoking, Options};
pub use crate::panics::is_panic_confined;
pub use crate::proxies::TrustedProxies;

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
