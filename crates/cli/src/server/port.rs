//! A port that refuses connections until it is opened, and that no other process can take
//! meanwhile.
//!
//! Linux lets sockets share a port if all have `SO_REUSEADDR` and none listens. A server needs that
//! option to bind while connections of its last run are in TIME_WAIT, so it sets the option only
//! for that moment.

use std::io;

use tokio::net::{TcpListener, TcpSocket, lookup_host};

/// Clients connect in bursts, and one that finds the backlog full waits a second to try again.
const BACKLOG: u32 = 4096;

pub(super) struct ReservedPort(TcpSocket);

impl ReservedPort {
    pub(super) async fn reserve(address: &str) -> io::Result<ReservedPort> {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // If an unused port is first bound with the option, the kernel remembers it as one to share.
        if socket.bind(address).is_err() {
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.set_reuseaddr(false)?;
        }
        Ok(ReservedPort(socket))
    }

    pub(super) fn address(&self) -> io::Result<String> {
        Ok(self.0.local_addr()?.to_string())
    }

    pub(super) fn open(self) -> io::Result<TcpListener> {
        // Connections inherit the option, so they do not block the next run's bind.
        self.0.set_reuseaddr(true)?;
        self.0.listen(BACKLOG)
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind::{AddrInUse, ConnectionRefused};

    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn a_shut_port_refuses_clients_and_cannot_be_taken() {
        let mut address = "127.0.0.1:0".to_owned();
        // The second run finds the port held by a connection of the first.
        let mut clients = Vec::new();
        for _ in 0..2 {
            let port = ReservedPort::reserve(&address).await.unwrap();
            address = port.0.local_addr().unwrap().to_string();
            assert_eq!(TcpListener::bind(&address).await.unwrap_err().kind(), AddrInUse);
            assert!(ReservedPort::reserve(&address).await.is_err());
            assert_eq!(TcpStream::connect(&address).await.unwrap_err().kind(), ConnectionRefused);

            let listener = port.open().unwrap();
            clients.push(TcpStream::connect(&address).await.unwrap());
            listener.accept().await.unwrap();
            // Dropping it is not enough: a child that another test is just starting has a copy.
            rustix::net::shutdown(&listener, rustix::net::Shutdown::Read).unwrap();
        }
    }
}
