//! HTTP: S3, the log and status, over any [`Service`]. It knows nothing of packs or shares.
//!
//! A request passes through the folders in this order:
//!
//! 1. `transport` accepts its connection, takes the requests on it in turn, and bounds what a slow
//!    client can hold. `budget` limits the memory that the later steps take.
//! 2. `routing` has its head parsed into a `request`, which names its operation and refuses any feature
//!    that we would otherwise ignore. `auth` authenticates and authorises it.
//! 3. `body` decodes its bytes, and checks their length, signature and checksum. `encoder` keeps a
//!    live encoder's writes in order, and completes them after it has hung up.
//! 4. `object`, `multipart`, `bucket`, `log` or `monitor` carries it out, and makes a `reply`. `bucket`
//!    holds the operations that the `s3s` library parses and answers, and `media` the reads that depend
//!    on what a playlist says. Every change reaches the service through `write`.
//! 5. `transport` sends the answer. `http1` frames both directions, here and in a front.
//!
//! The service is asked to write only after every check has passed, so a 4xx answer means that
//! nothing was written. `docs/http.md` describes the routes.

mod auth;
mod body;
mod bucket;
mod budget;
mod encoder;
mod http1;
mod limits;
mod log;
mod media;
mod monitor;
mod multipart;
mod object;
mod options;
pub mod proxying;
mod reply;
mod request;
mod routing;
mod transport;
mod write;

use std::io;
use std::sync::Arc;

use shardwright_api::Service;
use tokio::net::TcpListener;

pub use crate::limits::Limits;
pub use crate::monitor::{AccessLog, Monitor};
pub use crate::options::{BeforeRevoking, Options};
pub use crate::transport::https::Https;
pub use crate::transport::panics::is_panic_confined;
pub use crate::transport::proxies::TrustedProxies;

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
    let router = Arc::new(routing::router::Router::new(service, options, limits));
    transport::server::accept(listener, router, https, limits, stop).await
}
