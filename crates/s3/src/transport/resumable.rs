//! A connection's stream above TLS, which outlives each `hyper` that is [dropped](crate::transport::suspension).

use std::future::poll_fn;
use std::io::{
    IoSlice, {self},
};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::stream::{Unread, write_only_vectors};

/// The most that is read of a request before `hyper` has it. Most heads fit.
const FIRST_READ_BYTES: usize = 4 << 10;

/// What a [`Resumable`] knows of `hyper`'s writes, and of its reads.
#[derive(Default)]
pub struct Output {
    /// Whether its last read was a long one, so that more is probably waiting.
    pub has_more_input: AtomicBool,
    /// Whether `hyper` may still hold a part of an answer, which dropping it would lose, or is closing
    /// the connection.
    pub is_writing: AtomicBool,
    /// While there is one, what `hyper` writes goes here and is not sent.
    pub diverted: Mutex<Option<Vec<u8>>>,
}

/// A socket that can be passed from one `hyper` to the next.
pub struct Resumable<'a, S> {
    socket: S,
    unread: Unread,
    output: &'a Output,
}

impl<'a, S: AsyncRead + Unpin> Resumable<'a, S> {
    pub fn new(socket: S, output: &'a Output) -> Self {
        Resumable { socket, unread: Unread::default(), output }
    }

    /// Has these bytes read before all others. They are copied, so as not to keep a larger buffer.
    pub fn put_back(&mut self, bytes: Bytes) {
        self.unread.0 = [&bytes[..], &self.unread.0].concat().into();
    }

    /// Waits until there are bytes to read, without a buffer. Returns `false` at the stream's end.
    pub async fn await_bytes(&mut self) -> io::Result<bool> {
        poll_fn(|cx| self.poll_bytes(cx)).await
    }

    /// Like `hyper`, this stops looking for the end of the stream once a further request has begun.
    pub fn poll_hang_up(&mut self, cx: &mut Context) -> Poll<io::Error> {
        match ready!(self.poll_bytes(cx)) {
            Ok(true) => Poll::Pending,
            Ok(false) => Poll::Ready(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => Poll::Ready(error),
        }
    }

    fn poll_bytes(&mut self, cx: &mut Context) -> Poll<io::Result<bool>> {
        if self.unread.0.is_empty() {
            let mut bytes = [MaybeUninit::uninit(); FIRST_READ_BYTES];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer))?;
            self.unread.0 = Bytes::copy_from_slice(buffer.filled());
        }
        Poll::Ready(Ok(!self.unread.0.is_empty()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Resumable<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.unread.fill(buffer) {
            ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        }
        let has_more = buffer.filled().len() >= FIRST_READ_BYTES;
        self.output.has_more_input.store(has_more, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Resumable<'_, S> {
    write_only_vectors!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let Some(head) = &mut *self.output.diverted.lock() {
            slices.iter().for_each(|slice| head.extend_from_slice(slice));
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        self.output.is_writing.store(true, Ordering::Relaxed);
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    /// `hyper` flushes only when it has written all that it holds.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        self.output.is_writing.store(false, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.output.is_writing.store(true, Ordering::Relaxed);
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
