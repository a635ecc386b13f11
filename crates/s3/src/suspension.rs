//! Taking a connection away from `hyper` for as long as its read waits.
//!
//! In `hyper`, a connection with a request under way takes about 38 KB, mostly for three buffers that
//! cannot be made smaller. So when a read begins to wait, `hyper` is dropped, and only the socket and
//! the request are kept. Once the reply is ready, a new `hyper` is given the socket with a stand-in
//! request in front of it. It sends the reply as its answer to that, and carries on as usual.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::future::BoxFuture;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::http::request::Parts;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use crate::reply::Reply;
use crate::stream::{Unread, write_only_vectors};

/// A read that has begun to wait.
pub struct WaitingRead<'a> {
    /// See [`stand_in`].
    pub stand_in: Vec<u8>,
    pub reply: BoxFuture<'a, Reply>,
}

/// A minimal request with the same method, HTTP version and `Connection` header as `head`. Those
/// decide how the answer is framed, and whether the connection then stays open.
pub fn stand_in(head: &Parts) -> Vec<u8> {
    let mut text = format!("{} / {:?}\r\n", head.method, head.version).into_bytes();
    for value in head.headers.get_all(CONNECTION) {
        text.extend([b"connection:", value.as_bytes(), b"\r\n"].concat());
    }
    text.extend(b"\r\n");
    text
}

/// Copies the parts of a head that point into `hyper`'s buffer, which would keep all of that alive.
pub fn detach(head: &mut Parts) {
    if let Ok(uri) = head.uri.to_string().parse() {
        head.uri = uri;
    }
    for value in head.headers.values_mut() {
        *value = HeaderValue::from_bytes(value.as_bytes()).expect("it was a header's value before");
    }
}

/// What passes between a connection's task and the requests that `hyper` runs within it.
#[derive(Default)]
pub struct Suspension<'a> {
    read: Mutex<Option<WaitingRead<'a>>>,
    reply: Mutex<Option<Box<Reply>>>,
    /// Whether `hyper` may still hold a part of an earlier answer, which dropping it would lose.
    is_writing: AtomicBool,
}

impl<'a> Suspension<'a> {
    /// Hands a read over to the connection's task, which drops the caller.
    pub async fn hand_over<T>(&self, read: WaitingRead<'a>) -> T {
        *self.read.lock() = Some(read);
        std::future::pending().await
    }

    /// Yields the read that has been handed over, once `hyper` can be dropped. It sets no waker, so
    /// it must be called after each poll of `hyper`.
    pub fn poll_read(&self) -> Poll<WaitingRead<'a>> {
        let is_writing = self.is_writing.load(Ordering::Relaxed);
        self.read.lock().take_if(|_| !is_writing).map_or(Poll::Pending, Poll::Ready)
    }

    /// The reply to send, if the request that has just arrived is a stand-in.
    pub fn take_reply(&self) -> Option<Reply> {
        self.reply.lock().take().map(|reply| *reply)
    }

    pub fn wrap<S>(&self, socket: S) -> Resumable<'_, S> {
        Resumable { socket, unread: Unread::default(), is_writing: &self.is_writing }
    }

    /// Waits for a read's reply, and prepares the socket for a new `hyper`. The last one had read
    /// `buffered` beyond its request. Returns `false` if the client hangs up first.
    pub async fn wait<S: AsyncRead + Unpin>(
        &self,
        WaitingRead { stand_in, reply }: WaitingRead<'a>,
        socket: &mut Resumable<'_, S>,
        buffered: Bytes,
    ) -> bool {
        let mut pipelined = [buffered, std::mem::take(&mut socket.unread.0)].concat();
        // Like `hyper`, this stops looking for the end of the stream once a further request has begun.
        let hung_up = async {
            if pipelined.is_empty() {
                let Ok(byte) = socket.socket.read_u8().await else { return };
                pipelined.push(byte);
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            reply = reply => *self.reply.lock() = Some(Box::new(reply)),
            () = hung_up => return false,
        }
        socket.unread.0 = [stand_in, pipelined].concat().into();
        true
    }
}

/// A socket that can be passed from one `hyper` to the next.
pub struct Resumable<'a, S> {
    socket: S,
    unread: Unread,
    is_writing: &'a AtomicBool,
}

impl<S: AsyncRead + Unpin> AsyncRead for Resumable<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.fill(buffer) {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Resumable<'_, S> {
    write_only_vectors!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.is_writing.store(true, Ordering::Relaxed);
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    /// `hyper` flushes only when it has written all that it holds.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        self.is_writing.store(false, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
