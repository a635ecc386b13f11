//! Carrying a TLS handshake over a socket, without reading a byte beyond its end.

use std::io;

use rustls::server::{Accepted, AcceptedAlert, Acceptor};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::records;

/// Reads exactly one record, so that whatever follows the handshake stays in the socket.
pub(crate) async fn read_record(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut header = [0; records::HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    let mut record = header.to_vec();
    record.resize(records::record_len(&header).map_err(io::Error::other)?, 0);
    socket.read_exact(&mut record[header.len()..]).await?;
    Ok(record)
}

pub(crate) async fn read_hello(socket: &mut TcpStream) -> io::Result<Accepted> {
    let mut acceptor = Acceptor::default();
    loop {
        let record = read_record(socket).await?;
        let mut unread = &record[..];
        while !unread.is_empty() && acceptor.read_tls(&mut unread)? > 0 {}
        match acceptor.accept() {
            Ok(None) => {}
            Ok(Some(hello)) => return Ok(hello),
            Err(failure) => return Err(refuse(socket, failure).await),
        }
    }
}

/// Tells a caller why its hello is refused, if it is still there.
pub(crate) async fn refuse(
    socket: &mut TcpStream,
    (error, mut alert): (rustls::Error, AcceptedAlert),
) -> io::Error {
    let mut bytes = Vec::new();
    alert.write_all(&mut bytes).ok();
    socket.write_all(&bytes).await.ok();
    io::Error::other(error)
}

pub(crate) async fn shake_hands(
    socket: &mut TcpStream,
    tls: &mut rustls::Connection,
) -> io::Result<()> {
    loop {
        let processed = tls.process_new_packets().map_err(io::Error::other);
        // After a failure, this is the alert that tells the peer why.
        let mut answer = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut answer)?;
        }
        processed.and(socket.write_all(&answer).await)?;
        if !tls.is_handshaking() {
            return Ok(());
        }
        let record = read_record(socket).await?;
        let mut unread = &record[..];
        while !unread.is_empty() && tls.read_tls(&mut unread)? > 0 {}
    }
}
