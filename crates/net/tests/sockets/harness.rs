//! Servers that record what they receive, and hand-made peers that can misbehave.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Inbox, Lane, Network};
use shardwright_net::{Authority, Credentials, Limits, Mesh, Options};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::client::TlsStream;

pub const A: ServerId = ServerId(0);
pub const B: ServerId = ServerId(1);
pub const C: ServerId = ServerId(2);

#[derive(Debug, PartialEq)]
pub enum Event {
    Frame(ServerId, Lane, Bytes),
    Broken(ServerId, Lane),
}

struct Recorder(mpsc::UnboundedSender<Event>);

impl Inbox for Recorder {
    fn receive(&self, from: ServerId, lane: Lane, frame: Bytes) {
        self.0.send(Event::Frame(from, lane, frame)).ok();
    }

    fn broken(&self, peer: ServerId, lane: Lane) {
        self.0.send(Event::Broken(peer, lane)).ok();
    }
}

pub struct Server {
    pub mesh: Arc<Mesh>,
    events: mpsc::UnboundedReceiver<Event>,
}

impl Server {
    pub async fn start(options: Options) -> Server {
        let mesh = Mesh::bind(options).await.unwrap();
        let (recorder, events) = mpsc::unbounded_channel();
        mesh.start(Arc::new(Recorder(recorder)));
        Server { mesh, events }
    }

    pub fn send(&self, to: ServerId, lane: Lane, frame: impl Into<Bytes>) -> bool {
        self.mesh.send(to, lane, vec![frame.into()])
    }

    pub fn locate(&self, id: ServerId, other: &Server) {
        self.mesh.locate(id, &other.mesh.local_addr().to_string());
    }

    pub fn has_heard_nothing(&self) -> bool {
        self.events.is_empty()
    }

    pub async fn next(&mut self) -> Event {
        soon(self.events.recv()).await.unwrap()
    }
}

/// An authority, and addresses for three servers.
pub struct Cluster {
    pub authority: Authority,
    pub addresses: BTreeMap<ServerId, SocketAddr>,
    /// Bound but not listening: they refuse connections, and keep the ports from other tests.
    _reserved: Vec<TcpSocket>,
}

impl Cluster {
    pub fn new() -> Cluster {
        let reserve = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        };
        let reserved = Vec::from([A, B, C].map(reserve));
        let addresses = reserved.iter().map(|socket| socket.local_addr().unwrap());
        let addresses = [A, B, C].into_iter().zip(addresses).collect();
        Cluster { authority: Authority::generate().unwrap(), addresses, _reserved: reserved }
    }

    pub fn options(&self, me: ServerId) -> Options {
        Options {
            me,
            listen: self.addresses[&me].to_string(),
            peers: self.addresses.iter().map(|(&id, at)| (id, at.to_string())).collect(),
            credentials: self.authority.issue(me).unwrap(),
            delay: Duration::ZERO,
            limits: Limits::default(),
        }
    }

    /// For a server that knows nobody, at an address that nobody knows.
    pub fn newcomer(&self, me: ServerId) -> Options {
        let (listen, credentials) = ("127.0.0.1:0".into(), self.authority.issue(me).unwrap());
        Options { me, listen, peers: BTreeMap::new(), credentials, ..self.options(A) }
    }

    pub async fn start(&self, me: ServerId) -> Server {
        Server::start(self.options(me)).await
    }

    /// A well-made connection to A's write lane, from `me`.
    pub async fn call_as(&self, me: ServerId) -> TlsStream<TcpStream> {
        self.call(Some(self.authority.issue(me).unwrap()), "shardwright/11/write").await.unwrap()
    }

    /// Connects to A. The names here are spelled out in order to pin them.
    pub async fn call(
        &self,
        credentials: Option<Credentials>,
        protocol: &str,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        let cert = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(cert(self.authority.cert_pem())).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = rustls::ClientConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots);
        let mut config = match credentials {
            None => config.with_no_client_auth(),
            Some(Credentials { cert_pem, key_pem, .. }) => {
                let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).unwrap();
                config.with_client_auth_cert(vec![cert(&cert_pem)], key).unwrap()
            }
        };
        config.alpn_protocols.extend((!protocol.is_empty()).then(|| protocol.into()));
        let socket = TcpStream::connect(self.addresses[&A]).await?;
        let name = "server-0.shardwright.internal".try_into().unwrap();
        tokio_rustls::TlsConnector::from(Arc::new(config)).connect(name, socket).await
    }
}

/// Turns a hang into a failure.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("it never happened")
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    soon(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

/// Waits for the other end to hang up, politely or not.
pub async fn closed(mut stream: impl AsyncRead + Unpin) {
    soon(stream.read_to_end(&mut Vec::new())).await.ok();
}
