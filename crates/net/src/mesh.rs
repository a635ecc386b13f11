//! A server's links, and the tasks that find connections for them by listening and dialling.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::ids::ServerId;
use shardwright_host::{Frame, Inbox, Lane, Network};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use crate::connection::Connection;
use crate::delay::Delay;
use crate::framing::Outgoing;
use crate::link::Link;
use crate::tls::{LANES, Secured, Tls};
use crate::{Credentials, Error};

/// The least time between two dials of one link.
const REDIAL_PAUSE: Duration = Duration::from_millis(100);

/// Dialling afresh finds a healed network sooner than TCP's doubling waits do.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// Beyond this many unfinished handshakes the oldest is dropped. Dropping the newest would let a
/// stranger lock the peers out with idle sockets.
const MAX_HANDSHAKES: usize = 256;

/// A connection is dropped when the peer has taken none of its bytes for this long. By then TCP
/// has tried about four times, and its next try is further off than a new connection.
#[cfg(target_os = "linux")]
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a silent connection goes before the kernel checks that the peer still has it.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(10);

/// Who a server is, and where the others are.
#[derive(Clone)]
pub struct Options {
    /// This server.
    pub me: ServerId,
    /// The `host:port` to listen on.
    pub listen: String,
    /// Each server's `host:port`, resolved at every dial. This server's own is ignored.
    pub peers: BTreeMap<ServerId, String>,
    /// This server's certificate and key.
    pub credentials: Credentials,
    /// An artificial round trip. Each frame sent waits for half of it.
    pub delay: Duration,
}

/// One server's connections to all the others. Dropping it closes them.
pub struct Mesh {
    shared: Arc<Shared>,
    address: SocketAddr,
    /// Until [`Mesh::start`] takes it.
    listener: Mutex<Option<TcpListener>>,
    delay: Option<Delay>,
}

struct Shared {
    me: ServerId,
    peers: BTreeMap<ServerId, Peer>,
    tls: Tls,
    runtime: Handle,
    /// `None` once the mesh is closed.
    tasks: Mutex<Option<JoinSet<()>>>,
}

struct Peer {
    address: Mutex<String>,
    links: [Arc<Link>; LANES.len()],
}

impl Mesh {
    /// Checks the credentials and opens the port. Nothing moves until [`Mesh::start`].
    pub async fn bind(options: Options) -> Result<Arc<Mesh>, Error> {
        let Options { me, listen, mut peers, credentials, delay } = options;
        let tls = Tls::new(me, &credentials)?;
        let cannot_listen = |cause| Error::Listen { address: listen.clone(), cause };
        let listener = TcpListener::bind(&listen).await.map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;

        peers.remove(&me);
        let pooled_bytes = Arc::<AtomicUsize>::default();
        let links = |id| LANES.map(|lane| Arc::new(Link::new(id, lane, pooled_bytes.clone())));
        let peers = peers
            .into_iter()
            .map(|(id, address)| (id, Peer { address: address.into(), links: links(id) }));
        let (runtime, tasks) = (Handle::current(), Mutex::new(Some(JoinSet::new())));
        Ok(Arc::new(Mesh {
            shared: Arc::new(Shared { me, peers: peers.collect(), tls, runtime, tasks }),
            address,
            listener: Mutex::new(Some(listener)),
            delay: (!delay.is_zero()).then(|| Delay::new(delay)),
        }))
    }

    /// The address that it listens on.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Starts to accept, dial and deliver.
    ///
    /// # Panics
    /// If called twice.
    pub fn start(&self, inbox: Arc<dyn Inbox>) {
        let listener = self.listener.lock().take().expect("a mesh is started once");
        let shared = &self.shared;
        for link in shared.peers.values().flat_map(|peer| &peer.links) {
            shared.spawn(shared.clone().dial_on_demand(link.clone(), inbox.clone()));
        }
        shared.spawn(shared.clone().listen(listener, inbox));
    }
}

impl Network for Mesh {
    fn send(&self, to: ServerId, lane: Lane, frame: Frame) -> bool {
        let (Some(peer), Some(frame)) = (self.shared.peers.get(&to), Outgoing::new(frame)) else {
            warn!(%to, ?lane, "dropped a frame that is too large, or is for no known peer");
            return false;
        };
        let link = &peer.links[lane as usize];
        match &self.delay {
            None => link.push(frame, None),
            Some(delay) => delay.push(link, frame),
        }
    }

    fn locate(&self, server: ServerId, address: &str) {
        if let Some(peer) = self.shared.peers.get(&server) {
            address.clone_into(&mut peer.address.lock());
        }
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        let tasks = self.shared.tasks.lock().take();
        drop(tasks);
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Option<AbortHandle> {
        let mut tasks = self.tasks.lock();
        let tasks = tasks.as_mut()?;
        while tasks.try_join_next().is_some() {}
        Some(tasks.spawn_on(task, &self.runtime))
    }

    async fn listen(self: Arc<Self>, listener: TcpListener, inbox: Arc<dyn Inbox>) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    handshakes.retain(|handshake| !handshake.is_finished());
                    handshakes.extend(self.spawn(self.clone().greet(socket, from, inbox.clone())));
                    let excess = handshakes.len().saturating_sub(MAX_HANDSHAKES);
                    handshakes.drain(..excess).for_each(|oldest| oldest.abort());
                }
                Err(error) => {
                    // Most likely there are no file descriptors left, and spinning frees none.
                    warn!(%error, "cannot accept a peer's connection");
                    sleep(REDIAL_PAUSE).await;
                }
            }
        }
    }

    async fn greet(self: Arc<Self>, socket: TcpStream, from: SocketAddr, inbox: Arc<dyn Inbox>) {
        let handshake = async {
            tune(&socket)?;
            timeout(HANDSHAKE_TIMEOUT, self.tls.accept(socket, self.peers.keys().copied())).await?
        };
        match handshake.await {
            Ok((peer, lane, secured)) => self.adopt(peer, lane, secured, inbox),
            // Anyone can cause this, so it must not fill the log. A peer logs its own failures.
            Err(error) => debug!(%from, %error, "refused a connection"),
        }
    }

    async fn dial_on_demand(self: Arc<Self>, link: Arc<Link>, inbox: Arc<dyn Inbox>) {
        let (peer, lane) = (link.peer, link.lane);
        loop {
            link.dial.notified().await;
            while link.needs_dial() {
                // Boxed, so that the many links which are not dialling stay small.
                match Box::pin(self.dial(peer, lane)).await {
                    Ok(secured) => self.adopt(peer, lane, secured, inbox.clone()),
                    Err(error) if link.dial_failed() => {
                        info!(%peer, ?lane, %error, "a peer is unreachable");
                        inbox.broken(peer, lane);
                    }
                    Err(_) => {}
                }
                sleep(REDIAL_PAUSE).await;
            }
        }
    }

    async fn dial(&self, peer: ServerId, lane: Lane) -> io::Result<Secured> {
        let address = self.peers[&peer].address.lock().clone();
        let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        tune(&socket)?;
        timeout(HANDSHAKE_TIMEOUT, self.tls.connect(socket, peer, lane)).await?
    }

    fn adopt(&self, peer: ServerId, lane: Lane, secured: Secured, inbox: Arc<dyn Inbox>) {
        let links = &self.peers[&peer].links;
        links.iter().for_each(|link| link.peer_is_back());
        self.spawn(Connection::new(self.me, links[lane as usize].clone(), secured, inbox).run());
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE);
    socket.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(1)))
}
