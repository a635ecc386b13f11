//! What [`accept`](crate::transport::server::accept) hands its connections to: a server's router, or a proxy.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use super::connections::{CloseSignal, Connection};
use super::line::Steward;
use super::socket::Latest;
use crate::encoder::arrivals::{Arrival, Arrivals};

/// Whatever answers the requests on a port.
pub trait Host: Send + Sync + 'static {
    /// Where the order of its connections' bytes is kept.
    fn arrivals(&self) -> &Arc<Arrivals>;

    /// Whether a peer is a proxy that may name its client.
    fn trusts(&self, _peer: IpAddr) -> bool {
        false
    }

    /// Something to keep for as long as a new connection is open.
    fn count_connection(&self) -> Box<dyn Send> {
        Box::new(())
    }

    /// Something to keep for as long as a connection holds much of a TLS handshake.
    fn count_stall(&self, _connection: &Arc<Connection>) -> Box<dyn Send> {
        Box::new(())
    }

    /// Whether a connection keeps its place at the limit while a request that may be a write lies unread in it.
    fn spares_unread(&self) -> bool {
        false
    }

    /// If it has one, new connections wait in a [line](super::line) while it is short of time.
    fn steward(&self) -> Option<&dyn Steward> {
        None
    }

    /// Keeps a new plain connection waiting, if need be. Some of its bytes may have been `read` already.
    fn receive(&self, _read: &[u8], _stream: &TcpStream) -> impl Future<Output = Reception> + Send {
        async { Reception::Serve }
    }

    /// Notes that the port is about to close.
    fn begin_closing(&self);

    /// Serves a connection, above TLS, until it ends. After an error, no answer is on its way.
    fn converse<S>(
        &self,
        stream: S,
        link: Link<'_>,
        close_signal: &mut CloseSignal,
    ) -> impl Future<Output = io::Result<()>> + Send
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static;
}

/// What becomes of a new connection.
pub enum Reception {
    Serve,
    Close,
    /// It is closed after these bytes, with its request unread.
    Answer(Vec<u8>),
}

/// What a connection's requests share with the socket beneath them.
#[derive(Clone, Copy)]
pub struct Link<'a> {
    pub(crate) connection: &'a Arc<Connection>,
    pub(crate) arrival: &'a Arrival,
    pub(crate) latest: &'a Mutex<Latest>,
}
