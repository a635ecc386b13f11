//! A proxy that keeps an encoder's writes until a server has acknowledged them.
//!
//! An encoder knows one address, reads no answers and never retries, so a write is lost if the server
//! that took it dies. The front runs beside the encoder, and does what a careful client would:
//!
//! 1. `conversation` reads requests as fast as they come, and answers them in order.
//! 2. A body is recorded on a `tape`, whose memory comes from the `spool`.
//! 3. `order` holds a write's end back until those that must precede it are stored.
//! 4. Its `course` says when it is sent, and when it is settled. `delivery` plays the tape to one of the `servers` while it
//!    is still being recorded, and to others if that one fails. All copies have one write id, so only one takes effect.
//!
//! The front checks no credential: each request keeps its own, and the servers judge it. Until they
//! have, a write gets little memory (`credentials`).

mod attempt;
mod conversation;
mod course;
mod credentials;
mod delivery;
mod download;
mod facts;
mod flaws;
mod gateway;
mod http1;
mod ids;
mod jobs;
mod metrics;
mod mpd;
mod order;
mod outside;
mod presence;
mod recording;
mod reply;
mod servers;
#[cfg(test)]
mod simulation;
mod spool;
mod tape;
mod uplink;
mod watched;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use shardwright_client::Config;
use shardwright_client::membership::{self, Addresses};
use shardwright_s3::{Https, Limits, proxying};
use tokio::net::TcpListener;

use crate::conversation::{Audience, Conversations};
use crate::gateway::Gateway;
use crate::servers::Servers;
pub use crate::spool::MIN_SPOOL_BYTES;

/// At a stop, a connection stays open for another request until it has been silent for this long.
const LAST_REQUEST_WAIT: Duration = Duration::from_millis(500);
/// Before a stop, it fails its health checks for this long, so that whoever polls them is warned.
const STOP_NOTICE: Duration = Duration::from_millis(500);

/// The settings of a front.
pub struct Options {
    /// The servers' addresses, as the operator lists them. It is asked again every second.
    pub listing: Addresses,
    /// How to reach the servers. Its key is used only to ask for their status, and may be empty.
    pub config: Config,
    /// The domains under which a host's name begins with a bucket's.
    pub domains: Vec<String>,
    /// The most memory for writes that no server has acknowledged.
    pub spool_bytes: usize,
    /// The most clients' connections to a port.
    pub connections: usize,
    /// If given, only HTTPS is served.
    pub https: Option<Arc<Https>>,
}

/// Serves until `stop`, perhaps with a second port that no crowd at the first can fill. It then closes the ports, and returns once every write that it has taken has
/// been stored or refused.
pub async fn serve(
    (listener, for_encoders): (TcpListener, Option<TcpListener>),
    options: Options,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let Options { listing, config, domains, spool_bytes, connections, https } = options;
    let servers = Arc::new(Servers::new(config));
    let listed = listing()?;
    servers.set(&listed, &[]).map_err(io::Error::other)?;
    let name = ids::name_of(listener.local_addr()?, &listed);
    let following = tokio::spawn(membership::follow(servers.clone(), listing, listed));
    let gateway = Arc::new(Gateway::new(name, domains, servers, spool_bytes));
    let limits = Limits { connections, last_request_wait: LAST_REQUEST_WAIT, ..Limits::default() };
    let stop = async {
        stop.await;
        gateway.is_leaving.store(true, Ordering::Relaxed);
        tokio::time::sleep(STOP_NOTICE).await;
    }
    .shared();
    let ports = [(Some(listener), Audience::Anybody), (for_encoders, Audience::Encoders)];
    let accepting = ports.into_iter().filter_map(|(listener, audience)| {
        let host = Arc::new(Conversations(gateway.clone(), audience));
        Some(proxying::accept(listener?, host, https.clone(), limits, stop.clone()))
    });
    let served = try_join_all(accepting).await.map(drop);
    gateway.finish().await;
    following.abort();
    served
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpStream;

    use shardwright_s3::proxying::{Arrivals, CloseSignal, Host, Link};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, join, split};

    use super::*;
    use crate::conversation::Duplex;

    /// A front that has not got round to reading more than a connection's first bytes.
    struct Behind(Conversations, u64);

    impl Host for Behind {
        fn arrivals(&self) -> &Arc<Arrivals> {
            self.0.arrivals()
        }

        fn begin_closing(&self) {}

        async fn converse<S: Duplex>(
            &self,
            whole: S,
            link: Link<'_>,
            signal: &mut CloseSignal,
        ) -> io::Result<()> {
            let ((input, output), (never, _open)) = (split(whole), duplex(1));
            self.0.converse(join(input.take(self.1).chain(never), output), link, signal).await
        }
    }

    #[tokio::test]
    async fn a_refusal_is_sent_while_its_own_body_lies_unread() {
        let head = "POST /b/k HTTP/1.1\r\nHost: h\r\nAccept: */*\r\nTransfer-Encoding: chunked\r\n\
                    Authorization: Basic dTp0\r\n\r\n";
        let put = format!("{head}10000\r\n{}", "x".repeat(9000));
        let servers = Arc::new(Servers::new(Config::new("", "")));
        let gateway = Gateway::new("front".into(), Vec::new(), servers, MIN_SPOOL_BYTES);
        let host = Behind(Conversations(gateway.into(), Audience::Anybody), head.len() as u64);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sink =
            tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        sink.write_all(put.as_bytes()).await.unwrap();
        let stop = std::future::pending();
        tokio::spawn(proxying::accept(listener, host.into(), None, Limits::default(), stop));
        let mut start = [0; 12];
        let answer = tokio::time::timeout(Duration::from_secs(30), sink.read_exact(&mut start));
        answer.await.expect("the answer is held back").unwrap();
        assert_eq!(&start, b"HTTP/1.1 400");
    }

    /// The clock stands still while the blocking task runs.
    #[tokio::test(start_paused = true)]
    async fn health_checks_fail_before_the_port_closes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [address, listed] = [&listener, &server].map(|it| it.local_addr().unwrap());
        let ask = move |path| {
            let mut stream = TcpStream::connect(address).unwrap();
            let head = format!("GET {path} HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n");
            stream.write_all(head.as_bytes()).unwrap();
            io::read_to_string(stream).unwrap()
        };
        let paths = ["/shardwright/front", "/shardwright/health"];
        let answers = tokio::task::spawn_blocking(move || paths.map(ask));
        let options = Options {
            listing: Arc::new(move || Ok(vec![listed.to_string()])),
            config: Config::new("", ""),
            domains: Vec::new(),
            spool_bytes: MIN_SPOOL_BYTES,
            connections: 100,
            https: None,
        };
        serve((listener, None), options, async {}).await.unwrap();
        let [_, health] = answers.await.unwrap();
        assert!(health.starts_with("HTTP/1.1 503") && health.contains("stopping"), "{health}");
    }
}
