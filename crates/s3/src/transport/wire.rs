//! A connection above TLS, as its task shares it with the body of the request that is under way.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::http1::{Head, Input};

/// A body lets other tasks run after this much, which takes about 1.5 ms. After each turn it waits behind them all.
const TURN_BYTES: usize = 1 << 20;
const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// Only the connection's task uses it, so nobody ever waits for the lock.
#[derive(Clone)]
pub struct Wire(Arc<Mutex<Input<Box<dyn Stream>>>>);

/// A request's body, which is read from the connection only when it is asked for.
pub struct Incoming {
    wire: Wire,
    left_bytes: Option<u64>,
    /// What is left to send of `100 Continue`, until that has been flushed.
    invitation: Option<&'static [u8]>,
    turn_bytes: usize,
}

impl Wire {
    pub fn new(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Wire {
        Wire(Arc::new(Mutex::new(Input::new(Box::new(stream)))))
    }

    /// Waits for the first bytes of a request. The end of the stream is `UnexpectedEof`.
    pub fn poll_bytes(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.0.lock().poll_bytes(cx)
    }

    pub fn poll_head(&self, cx: &mut Context) -> Poll<io::Result<Head>> {
        self.0.lock().poll_head(cx)
    }

    /// The body of the head that has just been read.
    pub fn body(&self, head: &Head) -> Incoming {
        let invitation = head.awaits_continue.then_some(CONTINUE);
        Incoming { wire: self.clone(), left_bytes: head.body_bytes, invitation, turn_bytes: 0 }
    }

    pub fn has_body_ended(&self) -> bool {
        self.0.lock().left_bytes() == Some(0)
    }

    /// How much has been read of the requests behind this one.
    pub fn buffered_bytes(&self) -> usize {
        self.0.lock().buffered_bytes()
    }

    /// Looks for the stream's end right behind the request. It sets no waker before the body has ended, or once
    /// a further request has begun.
    pub fn poll_hang_up(&self, cx: &mut Context) -> Poll<io::Error> {
        let mut input = self.0.lock();
        if input.left_bytes() != Some(0) {
            return Poll::Pending;
        }
        ready!(input.poll_bytes(cx)).err().map_or(Poll::Pending, Poll::Ready)
    }
}

impl AsyncWrite for Wire {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write_vectored(cx, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(cx)
    }
}

impl Incoming {
    /// How much is left, if that is known.
    pub fn left_bytes(&self) -> Option<u64> {
        self.left_bytes
    }

    pub fn has_ended(&self) -> bool {
        self.left_bytes == Some(0)
    }

    /// Whether another request lies behind it, now that it has ended.
    pub async fn is_followed(&self) -> bool {
        poll_fn(|cx| Poll::Ready(matches!(self.wire.poll_bytes(cx), Poll::Ready(Ok(()))))).await
    }

    /// The next bytes, or `None` at the body's proper end.
    pub fn poll_piece(&mut self, cx: &mut Context) -> Poll<io::Result<Option<Bytes>>> {
        if self.has_ended() {
            return Poll::Ready(Ok(None));
        }
        ready!(self.poll_invite(cx))?;
        let turn_bytes = std::mem::take(&mut self.turn_bytes);
        if turn_bytes >= TURN_BYTES {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut input = self.wire.0.lock();
        let piece = ready!(input.poll_piece(cx))?;
        (self.left_bytes, self.turn_bytes) = (input.left_bytes(), turn_bytes + piece.len());
        Poll::Ready(Ok(Some(piece).filter(|it| !it.is_empty())))
    }

    fn poll_invite(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let Some(rest) = self.invitation {
            let wire = Pin::new(&mut self.wire);
            self.invitation = match rest {
                [] => ready!(wire.poll_flush(cx)).map(|()| None)?,
                _ => Some(&rest[ready!(wire.poll_write(cx, rest))?..]),
            };
        }
        Poll::Ready(Ok(()))
    }

    /// Whether the client closes its end without having begun the body, for which it is not asked.
    pub async fn ends_unbegun(mut self) -> bool {
        self.invitation = None;
        let piece = poll_fn(|cx| self.poll_piece(cx)).await;
        piece.is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof)
    }
}
