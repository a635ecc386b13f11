//! A client's socket, below TLS and HTTP.
//!
//! An [encoder](crate::encoder) may send many writes on one connection and close it, without reading
//! any answer. Its kernel goes on sending what is left, but gives up as soon as an answer comes. So
//! answers to an encoder are held back while more is arriving, and a failure to send one is ignored.

use std::io::{
    IoSlice, {self},
};
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};

use super::connections::Connection;
use crate::encoder::arrivals::Arrival;
use crate::encoder::merge::Receipt;

/// Answers that are held back are sent once nothing has arrived for this long.
pub const QUIET: Duration = Duration::from_millis(250);
/// They are also sent once they fill this much, which takes over a hundred.
const MAX_HELD_BYTES: usize = 32 << 10;
const STALLED_TRIES: u32 = 10;

/// A connection's latest request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Latest {
    /// There has been none, or it is an encoder's write that is under way.
    #[default]
    Unanswered,
    /// It is such a write, and is answered before its body has ended. What is arriving is no further request.
    Interrupted,
    /// It is an encoder's write, whose answer is ready.
    Answered,
    /// The same, but a further request has been read ahead.
    Followed,
    /// It is any other, and pointless once its client has gone.
    Ordinary,
    /// It is such a request in HTTP/1.0, and only the end of the connection will end its answer. Until
    /// the answer is whole, the connection is set to end with a reset, even if the server dies.
    Unframed,
    /// It is refused, and its client reads no answers or is to send no more. The connection ends with a reset.
    Reset,
}

impl Latest {
    fn is_encoders(self) -> bool {
        matches!(
            self,
            Latest::Unanswered | Latest::Interrupted | Latest::Answered | Latest::Followed
        )
    }
}

/// A socket whose writes fail once the client has stopped reading.
pub struct Socket {
    stream: Lent,
    /// What was read from the stream in looking for a PROXY header, and was not part of one.
    unread: Bytes,
    connection: Arc<Connection>,
    arrival: Arc<Arrival>,
    latest: Arc<Mutex<Latest>>,
    held: Vec<u8>,
    quiet: Option<Pin<Box<Sleep>>>,
    stall_timeout: Duration,
    /// How often a send has been tried in vain, and the wait for the next try.
    stalled: Option<(u32, Pin<Box<Sleep>>)>,
}

/// A stream that goes back to its owner when this is dropped.
pub struct Lent(Option<(TcpStream, oneshot::Sender<TcpStream>)>);

impl Lent {
    pub fn new(stream: TcpStream) -> (Lent, oneshot::Receiver<TcpStream>) {
        let (give_back, given_back) = oneshot::channel();
        (Lent(Some((stream, give_back))), given_back)
    }
}

impl Deref for Lent {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        &self.0.as_ref().expect("only a drop takes it").0
    }
}

impl DerefMut for Lent {
    fn deref_mut(&mut self) -> &mut TcpStream {
        &mut self.0.as_mut().expect("only a drop takes it").0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.0.take().map(|(stream, give_back)| give_back.send(stream));
    }
}

fn total_bytes(slices: &[IoSlice]) -> usize {
    slices.iter().map(|slice| slice.len()).sum()
}

/// Whether a read would return at once, and with how many bytes, up to one.
pub fn peek(stream: &TcpStream) -> io::Result<usize> {
    SockRef::from(stream).peek(&mut [MaybeUninit::uninit()])
}

/// Waits until the client has closed its end, though its bytes lie unread. The socket is not watched for
/// urgent data, so that is all that this interest can report.
#[cfg(target_os = "linux")]
pub async fn hang_up(stream: &TcpStream) {
    _ = stream.ready(tokio::io::Interest::PRIORITY).await;
}

#[cfg(not(target_os = "linux"))]
pub async fn hang_up(_: &TcpStream) {
    std::future::pending().await
}

impl Socket {
    pub fn new(
        stream: Lent,
        unread: Bytes,
        connection: Arc<Connection>,
        arrival: Arc<Arrival>,
        latest: Arc<Mutex<Latest>>,
        stall_timeout: Duration,
    ) -> Socket {
        let (held, quiet, stalled) = (Vec::new(), None, None);
        Socket { stream, unread, connection, arrival, latest, held, quiet, stall_timeout, stalled }
    }

    fn poll_receive(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Socket { stream, unread, connection, arrival, .. } = self;
        if !unread.is_empty() {
            buffer.put_slice(&unread.split_to(unread.len().min(buffer.remaining())));
            return Poll::Ready(Ok(()));
        }
        arrival.watch(cx, |cx| {
            if connection.is_between_requests() {
                ready!(stream.poll_read_ready(cx))?;
                arrival.note_receipt(Receipt::of_next(stream, connection.is_unused())?);
            }
            Pin::new(&mut **stream).poll_read(cx, buffer)
        })
    }

    fn poll_send(&mut self, cx: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let latest = *self.latest.lock();
        if latest == Latest::Unframed {
            SockRef::from(&*self.stream).set_linger(Some(Duration::ZERO))?;
        }
        let written = match Pin::new(&mut *self.stream).poll_write_vectored(cx, slices) {
            Poll::Ready(written) => written,
            Poll::Pending => {
                ready!(self.poll_trickle(cx, slices)).ok_or(io::ErrorKind::TimedOut)?
            }
        };
        self.stalled = None;
        self.connection.note_activity();
        Poll::Ready(match written {
            Err(_) if latest.is_encoders() => Ok(total_bytes(slices)),
            written => written,
        })
    }

    /// Tries now and then to send to a socket that is not writable, until the client has taken
    /// nothing for too long. The kernel says `writable` only when a third of the buffer is free, which
    /// may take a slow client minutes.
    fn poll_trickle(
        &mut self,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<Option<io::Result<usize>>> {
        let pause = self.stall_timeout / STALLED_TRIES;
        let (tries, timer) = self.stalled.get_or_insert_with(|| (0, Box::pin(sleep(pause))));
        while *tries < STALLED_TRIES {
            ready!(timer.as_mut().poll(cx));
            match SockRef::from(&*self.stream).send_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => *tries += 1,
                written => return Poll::Ready(Some(written)),
            }
            timer.set(sleep(pause));
        }
        Poll::Ready(None)
    }

    fn poll_send_held(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.held.is_empty() {
            let held = std::mem::take(&mut self.held);
            let polled = self.poll_send(cx, &[IoSlice::new(&held)]);
            let sent = if let Poll::Ready(Ok(sent)) = polled { sent } else { 0 };
            self.held = held[sent..].to_vec();
            ready!(polled)?;
        }
        self.quiet = None;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        if self.poll_receive(cx, buffer)?.is_pending() {
            // A task that has used up its time has not looked.
            // Nor has the runtime, after a short read. But that may have let the client's kernel send more.
            let has_more = || {
                self.connection.backlog.is_unbroken() && peek(&self.stream).is_ok_and(|it| it > 0)
            };
            if tokio::task::coop::has_budget_remaining() && !has_more() {
                self.connection.backlog.note_read(0);
            }
            if !self.held.is_empty() {
                ready!(self.quiet.get_or_insert_with(|| Box::pin(sleep(QUIET))).as_mut().poll(cx));
                self.connection.backlog.note_answer(true);
                ready!(self.poll_send_held(cx))?;
                self.connection.note_flushed();
            }
            return Poll::Pending;
        }
        let continues_backlog = self.connection.backlog.is_unbroken();
        self.connection.backlog.note_read(buffer.filled().len() - filled);
        if buffer.filled().len() > filled && !continues_backlog {
            self.arrival.note_bytes();
        }
        // The next bytes get their number when they come, even if nobody is reading then.
        let _ = self.arrival.watch(cx, |cx| self.stream.poll_read_ready(cx));
        self.quiet = None;
        self.connection.note_activity();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let latest = *self.latest.lock();
        let is_more_coming = match latest {
            Latest::Answered => !self.held.is_empty() || peek(&self.stream).is_ok_and(|it| it > 0),
            Latest::Interrupted => !self.held.is_empty(),
            latest => latest == Latest::Followed,
        };
        if latest != Latest::Unanswered {
            self.connection.backlog.note_answer(!is_more_coming);
        }
        if is_more_coming && self.held.len() + total_bytes(slices) <= MAX_HELD_BYTES {
            slices.iter().for_each(|slice| self.held.extend_from_slice(slice));
            // The read that will end the wait may have been made already, and must be made again.
            cx.waker().wake_by_ref();
            return Poll::Ready(Ok(total_bytes(slices)));
        }
        ready!(self.poll_send_held(cx))?;
        self.poll_send(cx, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.held.is_empty() {
            self.connection.note_flushed();
        }
        Pin::new(&mut *self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send_held(cx))?;
        Pin::new(&mut *self.stream).poll_shutdown(cx)
    }
}

impl Drop for Socket {
    /// A connection is not shut down after an error.
    fn drop(&mut self) {
        if !self.held.is_empty() {
            let _ = self.stream.try_write(&self.held);
        }
    }
}
