//! A network that can be cut in any pattern: each server reaches each other through a port of its own.
//!
//! A cut link drops everything silently, as a dead cable would. When it is restored, the bytes that
//! were held up arrive late, unless the servers have closed the connection meanwhile. Of the
//! connections between sets, only those that a subscriber makes to a voter can be cut.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, io};

use rustix::net::sockopt::set_socket_recv_buffer_size;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::harness::{Cluster, KIB};

/// One direction between two servers: the sender and the receiver.
pub type Link = (usize, usize);

type Cuts = watch::Receiver<BTreeSet<Link>>;

/// How many bytes each connection carries in a second, each way, if that is limited.
type Rate = Option<usize>;

pub struct Proxy {
    cuts: watch::Sender<BTreeSet<Link>>,
    _listeners: JoinSet<()>,
}

impl Proxy {
    /// Rewrites the configurations of servers that have not started yet, so that they use the
    /// proxy.
    pub async fn new(cluster: &Cluster) -> Proxy {
        Proxy::with_rate(cluster, None).await
    }

    /// The same, over connections that are slow without the servers' knowledge.
    pub async fn with_rate(cluster: &Cluster, rate: Rate) -> Proxy {
        let (cuts, mut listeners) = (watch::Sender::default(), JoinSet::new());
        for from in cluster.all() {
            let path = cluster.config(from);
            let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
            for (list, set) in [("peers", cluster.set_of(from)), ("voters", 0)] {
                let addresses = config.get_mut(list).and_then(toml::Value::as_array_mut);
                for (to, peer) in cluster.set(set).into_iter().zip(addresses.into_iter().flatten())
                {
                    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                    let real = peer.as_str().unwrap().to_owned();
                    *peer = listener.local_addr().unwrap().to_string().into();
                    listeners.spawn(listen(listener, real, (from, to), cuts.subscribe(), rate));
                }
            }
            fs::write(path, config.to_string()).unwrap();
        }
        Proxy { cuts, _listeners: listeners }
    }

    /// Cuts these links, and restores all others.
    pub fn cut(&self, links: impl IntoIterator<Item = Link>) {
        self.cuts.send_replace(links.into_iter().collect());
    }
}

pub fn one_way(from: &[usize], to: &[usize]) -> Vec<Link> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}

pub fn both_ways(one: &[usize], other: &[usize]) -> Vec<Link> {
    [one_way(one, other), one_way(other, one)].concat()
}

async fn listen(listener: TcpListener, real: String, link: Link, cuts: Cuts, rate: Rate) {
    let mut connections = JoinSet::new();
    loop {
        let (caller, _) = listener.accept().await.unwrap();
        connections.spawn(relay(caller, real.clone(), link, cuts.clone(), rate));
        while connections.try_join_next().is_some() {}
    }
}

async fn relay(
    caller: TcpStream,
    real: String,
    (from, to): Link,
    cuts: Cuts,
    rate: Rate,
) -> io::Result<()> {
    let called = TcpStream::connect(real).await?;
    caller.set_nodelay(true)?;
    called.set_nodelay(true)?;
    if rate.is_some() {
        // A slow link holds few bytes, so the rest wait at their sender.
        set_socket_recv_buffer_size(&caller, 128 * KIB)?;
        set_socket_recv_buffer_size(&called, 128 * KIB)?;
    }
    let ((from_caller, to_caller), (from_called, to_called)) =
        (caller.into_split(), called.into_split());
    let forth = pump(from_caller, to_called, (from, to), cuts.clone(), rate);
    tokio::try_join!(forth, pump(from_called, to_caller, (to, from), cuts, rate)).map(drop)
}

async fn pump(
    mut source: OwnedReadHalf,
    mut sink: OwnedWriteHalf,
    link: Link,
    mut cuts: Cuts,
    rate: Rate,
) -> io::Result<()> {
    let mut buffer = vec![0; 32 * KIB];
    loop {
        let read = source.read(&mut buffer).await;
        cuts.wait_for(|cuts| !cuts.contains(&link)).await.map(drop).map_err(io::Error::other)?;
        let len @ 1.. = read? else { return Ok(()) };
        sink.write_all(&buffer[..len]).await?;
        if let Some(rate) = rate.filter(|_| len >= KIB) {
            tokio::time::sleep(Duration::from_secs_f64(len as f64 / rate as f64)).await;
        }
    }
}
