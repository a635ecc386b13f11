//! Accepting connections in rounds, so that a write can wait for whatever reached the kernel before it.
//!
//! A round begins when the runtime reports the listener. It ends when the listener's queue is empty, and the
//! runtime has then reported all the bytes that were waiting on other connections.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, UnixStream};
use tokio::sync::watch;
use tokio::task::coop::{consume_budget, unconstrained};
use tokio::time::{Instant, timeout};

use super::arrivals::Arrivals;
use super::merge::ClockSetting;

/// A write waits so long for a round's end. One that it then passes is refused.
const ROUND_WAIT: Duration = Duration::from_secs(1);
/// A port has no encoders once none has written for this long.
const ENCODER_SILENCE: Duration = Duration::from_secs(60);

/// What is known of the time before a connection came.
#[derive(Clone, Copy, Default)]
pub struct Round {
    /// The last number that had been given out.
    pub after: u64,
    pub clock: ClockSetting,
}

/// What the connections of one port share.
#[derive(Default)]
pub struct Port {
    pub(super) rounds: Rounds,
    encoder_heard_at: Mutex<Option<Instant>>,
}

impl Port {
    pub fn note_encoder(&self) {
        *self.encoder_heard_at.lock() = Some(Instant::now());
    }

    pub fn has_encoders(&self) -> bool {
        self.encoder_heard_at.lock().is_some_and(|at| at.elapsed() < ENCODER_SILENCE)
    }
}

#[derive(Default)]
pub struct Rounds {
    /// How many have begun, and the last number that had been given out at the latest.
    begun: Mutex<(u64, u64)>,
    progress: watch::Sender<Progress>,
}

#[derive(Default, PartialEq)]
struct Progress {
    ended: u64,
    /// There are too many connections, or the port is closing.
    is_shut: bool,
}

impl Rounds {
    /// Waits for the end of the rounds that have begun. Returns `false` if connections are left in the queue.
    pub async fn ended(&self) -> bool {
        let begun = self.begun.lock().0;
        if self.progress.borrow().ended >= begun {
            return true;
        }
        let mut progress = self.progress.subscribe();
        let ended = progress.wait_for(|it| it.ended >= begun || it.is_shut);
        let ended = Box::pin(timeout(ROUND_WAIT, ended)).await;
        ended.is_ok_and(|it| it.is_ok_and(|it| it.ended >= begun))
    }
}

pub struct Door {
    bell: Arc<Bell>,
    /// The runtime reports a byte that is sent through this pair after all that came earlier.
    marker: (UnixStream, UnixStream),
    round: Round,
}

struct Bell {
    arrivals: Arc<Arrivals>,
    port: Arc<Port>,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let last = self.arrivals.last();
        let mut begun = self.port.rounds.begun.lock();
        *begun = (begun.0 + 1, last);
        drop(begun);
        self.task.wake();
    }
}

/// A listener whose connections the runtime does not know yet, so that they cost little to close. The runtime
/// reports a socket's readiness, and does no more, only if it takes that for a stream.
pub struct Listener(tokio::net::TcpStream);

impl Listener {
    pub fn new(listener: TcpListener) -> io::Result<Listener> {
        Ok(Listener(TcpStream::from(OwnedFd::from(listener.into_std()?)).try_into()?))
    }

    /// Takes a connection from the kernel's queue, if there is one.
    pub fn accept_now(&self) -> io::Result<(TcpStream, IpAddr)> {
        let (socket, peer) = SockRef::from(self).accept()?;
        socket.set_nonblocking(true)?;
        Ok((socket.into(), peer.as_socket().ok_or(io::ErrorKind::ConnectionAborted)?.ip()))
    }

    fn poll_accept(&self, cx: &mut Context) -> Poll<io::Result<(TcpStream, IpAddr)>> {
        loop {
            ready!(self.0.poll_read_ready(cx))?;
            match self.0.try_io(Interest::READABLE, || self.accept_now()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                accepted => return Poll::Ready(accepted),
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Door {
    pub fn new(listener: &Listener, arrivals: Arc<Arrivals>, port: Arc<Port>) -> io::Result<Door> {
        shardwright_sys::note_receipts(listener.as_fd())?;
        let bell = Arc::new(Bell { arrivals, port, task: AtomicWaker::new() });
        bell.clone().wake();
        let round = Round { after: 0, clock: ClockSetting::now() };
        Ok(Door { bell, marker: UnixStream::pair()?, round })
    }

    /// Notes that no connection will be accepted for a while.
    pub fn shut(&self) {
        self.bell.port.rounds.progress.send_modify(|it| it.is_shut = true);
    }

    /// The round of the connection that was accepted last.
    pub fn round(&self) -> Round {
        self.round
    }

    pub async fn accept(&mut self, listener: &Listener) -> io::Result<(TcpStream, IpAddr)> {
        let (bell, rounds) = (Waker::from(self.bell.clone()), &self.bell.port.rounds);
        rounds.progress.send_if_modified(|it| std::mem::take(&mut it.is_shut));
        consume_budget().await;
        loop {
            let (begun, clock) = (rounds.begun.lock().0, ClockSetting::now());
            let look = |_: &mut Context| {
                Poll::Ready(listener.poll_accept(&mut Context::from_waker(&bell)))
            };
            if let Poll::Ready(accepted) = unconstrained(poll_fn(look)).await {
                return accepted;
            }
            self.marker.0.write_u8(0).await?;
            // A short read makes the next one wait for the runtime again.
            _ = self.marker.1.read(&mut [0; 2]).await?;
            rounds.progress.send_modify(|it| it.ended = begun);
            let after = poll_fn(|cx| {
                self.bell.task.register(cx.waker());
                let (latest, after) = *rounds.begun.lock();
                if latest > begun { Poll::Ready(after) } else { Poll::Pending }
            });
            self.round = Round { after: after.await, clock };
        }
    }
}
