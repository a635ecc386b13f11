//! Connections: how many there may be, how long they may stall, and how they end.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::connections::{CloseSignal, Connection, Connections};
use super::host::{Host, Link, Reception};
use super::https::Https;
use super::line::{Line, Visitor};
use super::proxies::{
    Opening, {self},
};
use super::socket::{Latest, Lent, Socket, hang_up};
use crate::budget::pool::UNCOUNTED_BYTES;
use crate::budget::windows::Windows;
use crate::encoder::door::{Door, Listener, Port};
use crate::encoder::merge::Receipt;
use crate::encoder::newcomers::{Newcomer, Newcomers};
use crate::encoder::opening::Handshake;
use crate::limits::Limits;

/// How long a closing server allows for a round trip to a client.
pub(super) const ROUND_TRIP: Duration = Duration::from_millis(250);
/// A client sends no certificate, so its part of a TLS handshake takes a fraction of one record.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;
/// Accepting fails mostly for want of file descriptors, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves until `stop`, and then until the last request is answered. Dropping the future closes
/// every connection.
pub async fn accept(
    listener: TcpListener,
    host: Arc<impl Host>,
    https: Option<Arc<Https>>,
    limits: Limits,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let mut background = JoinSet::new();
    if let Some(https) = &https {
        background.spawn(https.clone().keep_current());
    }
    let mut connections = Connections::new(limits);
    let mut stop = pin!(stop);
    let mut newcomers = Newcomers::default();
    let listener = Listener::new(listener)?;
    let port = Arc::<Port>::default();
    let mut door = Door::new(&listener, host.arrivals().clone(), port.clone())?;
    let mut line = Line::new(limits.connections, &port, host.steward());
    // Some must be able to wait even at the limit, since only a new connection displaces an idle one.
    let spare_places = limits.connections.div_ceil(32);
    let mut windows = Windows::default();
    let mut open = |connections: &mut Connections, Visitor { stream, peer, round }| {
        windows.set_narrow(&listener, host.steward().is_some_and(|it| it.holds_bodies_back()));
        let narrow = windows.of(&stream);
        let stream = match TcpStream::from_std(stream) {
            Ok(stream) => stream,
            Err(error) => return tracing::warn!(%error, "cannot accept an HTTP connection"),
        };
        let watched = host.spares_unread().then(|| stream.as_raw_fd());
        let (host, https, counted) = (host.clone(), https.clone(), host.count_connection());
        let newcomer = newcomers.admit(stream, host.arrivals(), &port, round);
        connections.open(peer, |connection, close_signal| {
            connection.window.set(narrow);
            watched.inspect(|&socket| connection.spare_while_unread(socket));
            newcomer.arrival.clone().run(async move {
                serve_connection(&newcomer, &connection, host, https, limits, close_signal).await;
                drop(counted);
            })
        })
    };
    loop {
        let next = async {
            let are_too_many = connections.are_too_many();
            line.set_capacity(connections.room() + spare_places);
            if are_too_many || line.is_full() {
                door.shut();
            }
            connections.enforce_limit().await;
            // The door's round would be spoilt if it were cancelled, so that is done only at the limit.
            let mut accept = pin!(door.accept(&listener));
            loop {
                line.set_capacity(connections.room() + spare_places);
                let has_room = !line.is_full();
                tokio::select! {
                    biased;
                    visitor = line.next() => visitor.into_iter().for_each(|it| open(&mut connections, it)),
                    accepted = &mut accept, if has_room => return Some(accepted),
                }
                if connections.are_too_many() {
                    return None;
                }
            }
        };
        let accepted = tokio::select! {
            biased;
            () = &mut stop => break,
            accepted = next => accepted,
        };
        match accepted {
            None => {}
            Some(Ok((stream, peer))) => {
                let visitor = Visitor { stream, peer, round: door.round() };
                if let Some(visitor) = line.enter(visitor).await {
                    open(&mut connections, visitor);
                }
            }
            Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                door.shut();
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
    door.shut();
    host.begin_closing();
    // Closing the port resets the connections that are in their handshakes or in the backlog, whose
    // clients may have sent requests. So those are waited for, and served too.
    let is_sealed = refuse_new_connections(&listener).is_ok();
    if is_sealed {
        sleep(ROUND_TRIP).await;
    }
    for visitor in line.disband() {
        connections.close_for_room().await;
        open(&mut connections, visitor);
    }
    for _ in 0..if is_sealed { usize::MAX } else { connections.room() } {
        connections.close_for_room().await;
        match listener.accept_now() {
            Ok((stream, peer)) => {
                open(&mut connections, Visitor { stream, peer, round: door.round() })
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            Err(_) => sleep(ACCEPT_PAUSE).await,
        }
    }
    drop(listener);
    connections.close().await;
    Ok(())
}

/// Has the kernel refuse new clients while the port still listens, by tying it to a network interface
/// that does not exist. Linux allows that since 5.7.
#[cfg(target_os = "linux")]
fn refuse_new_connections(listener: &impl AsFd) -> io::Result<()> {
    SockRef::from(listener).bind_device_by_index_v4(std::num::NonZero::new(i32::MAX as u32))
}

#[cfg(not(target_os = "linux"))]
fn refuse_new_connections(_: &impl AsFd) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

async fn serve_connection(
    newcomer: &Newcomer,
    connection: &Arc<Connection>,
    host: Arc<impl Host>,
    https: Option<Arc<Https>>,
    limits: Limits,
    mut close_signal: CloseSignal,
) {
    // Allocate a connection's buffers only once its first byte has arrived.
    let mut stream = tokio::select! {
        biased;
        first = timeout(limits.header_timeout, newcomer.first_byte()) => match first {
            Ok(stream) => stream,
            Err(_) => return,
        },
        () = close_signal.wait_until_due(connection) => return,
    };
    let arrival = &newcomer.arrival;
    let handshake =
        https.is_none().then(|| Handshake::of(&stream, connection.peer, newcomer.accepted_at));
    arrival.note_opening(connection.peer, handshake.flatten());
    let mut opening = Opening::default();
    if host.trusts(connection.peer) {
        let Ok(receipt) = Receipt::of_next(&stream, true) else { return };
        arrival.note_receipt(receipt);
        let reading = Box::pin(timeout(limits.header_timeout, proxies::read_opening(&mut stream)));
        opening = tokio::select! {
            biased;
            read = reading => match read {
                Ok(Ok(opening)) => opening,
                Ok(Err(error)) => return tracing::debug!(%error, "a proxy's connection failed"),
                Err(_) => return,
            },
            () = async { close_signal.wait_until_due(connection).await; sleep(ROUND_TRIP).await } => return,
        };
    }
    if let Some(source) = opening.source {
        connection.attribute_to_address(source);
    }

    if https.is_none() {
        let reception = tokio::select! {
            biased;
            reception = host.receive(&opening.unread, &stream) => reception,
            () = close_signal.wait() => Reception::Serve,
        };
        match reception {
            Reception::Serve => {}
            Reception::Close => return,
            Reception::Answer(answer) => {
                // A client that has left answers with a reset, and then its body need not be discarded.
                if stream.write_all(&answer).await.is_ok()
                    && timeout(ROUND_TRIP, hang_up(&stream)).await.is_err()
                {
                    close(stream, limits, close_signal).await;
                }
                return;
            }
        }
    }
    // These fail only on a connection that is already dead, which the first read will notice.
    // The probes find a client that vanished while following a quiet log.
    let _ = stream.set_nodelay(true);
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(60));
    let _ = SockRef::from(&stream).set_tcp_keepalive(&probes);

    let latest = &Arc::<Mutex<_>>::default();
    let (link, (lent, given_back)) = (Link { connection, arrival, latest }, Lent::new(stream));
    let socket = Socket::new(
        lent,
        opening.unread,
        connection.clone(),
        arrival.clone(),
        latest.clone(),
        limits.stall_timeout,
    );
    let outcome = match https {
        None => host.converse(socket, link, &mut close_signal).await,
        Some(https) => {
            // Boxed, so that a plain connection's future does not include a TLS session.
            let secured = Box::pin(async {
                let (mut handshake, mut counted) = (https.acceptor().accept(socket), None);
                let handshake = poll_fn(|cx| {
                    let polled = Pin::new(&mut handshake).poll(cx);
                    let held_bytes = connection.backlog.read_bytes() as usize;
                    if polled.is_pending() && held_bytes > MAX_HANDSHAKE_BYTES {
                        return Poll::Ready(Err(io::Error::other("it is too long")));
                    } else if held_bytes > UNCOUNTED_BYTES {
                        counted.get_or_insert_with(|| host.count_stall(connection));
                    }
                    polled
                });
                let handshake = timeout(limits.header_timeout, handshake);
                let failed = |error: &io::Error| tracing::debug!(%error, "a TLS handshake failed");
                handshake.await.ok()?.inspect_err(failed).ok().map(Box::new)
            });
            let Some(secured) = secured.await else { return };
            Box::pin(host.converse(secured, link, &mut close_signal)).await
        }
    };
    let Ok(stream) = given_back.await else { return };
    if *latest.lock() == Latest::Reset {
        let _ = SockRef::from(&stream).set_linger(Some(Duration::ZERO));
        return;
    }
    if outcome.is_ok() && *latest.lock() == Latest::Unframed {
        let _ = SockRef::from(&stream).set_linger(None);
    }
    match outcome {
        Err(error) => tracing::debug!(%error, "an HTTP connection failed"),
        Ok(()) => close(stream, limits, close_signal).await,
    }
}

async fn close(stream: TcpStream, limits: Limits, mut close_signal: CloseSignal) {
    tokio::select! {
        _ = Box::pin(timeout(limits.drain_timeout, linger(stream))) => {}
        // At a stop, do not wait long: a client does not close a pooled connection until it
        // next uses it.
        () = async { close_signal.wait().await; sleep(ROUND_TRIP).await } => {}
    }
}

/// Closes a connection without losing its last answer. Closing a socket that has unread bytes sends
/// a reset, which can overtake the answer. So shut down writing, and discard input until the client
/// closes.
async fn linger(mut stream: TcpStream) -> io::Result<()> {
    let _ = stream.shutdown().await;
    // The buffer is on the stack, so a connection that waits here has none.
    let mut discard = |cx: &mut Context| {
        let mut bytes = [MaybeUninit::uninit(); 64 << 10];
        let mut buffer = ReadBuf::uninit(&mut bytes);
        Pin::new(&mut stream).poll_read(cx, &mut buffer).map_ok(|()| buffer.filled().len())
    };
    while poll_fn(&mut discard).await? > 0 {}
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_closing_port_refuses_new_clients_and_keeps_those_that_have_connected() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut early = TcpStream::connect(address).await.unwrap();
        refuse_new_connections(&listener).unwrap();
        let refusal = TcpStream::connect(address).await.unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::ConnectionRefused);
        early.write_u8(7).await.unwrap();
        assert_eq!(listener.accept().await.unwrap().0.read_u8().await.unwrap(), 7);
    }
}
