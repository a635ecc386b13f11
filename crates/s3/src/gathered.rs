//! Answers to an encoder's pipelined writes, gathered into one TLS record.
//!
//! ffmpeg discards at most one record after each request. With a record for each answer, it would stay
//! behind for good once an answer had been late. Unread bytes make its kernel reset the connection at
//! the close, and drop what is left of the last segment. With fewer records it catches up.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::socket::{Latest, QUIET};
use crate::stream::write_only_vectors;

/// The most that a record holds.
const RECORD_BYTES: usize = 16 << 10;

/// A TLS stream. An answer that no other request follows is sent as soon as a read has shown that.
pub struct Gathered<'a, S: AsyncWrite + Unpin> {
    stream: S,
    latest: &'a Mutex<Latest>,
    answers: Vec<u8>,
    /// This runs from the client's last bytes, if they came without waiting for an answer.
    quiet: Option<Pin<Box<Sleep>>>,
}

impl<'a, S: AsyncWrite + Unpin> Gathered<'a, S> {
    pub fn new(stream: S, latest: &'a Mutex<Latest>) -> Self {
        Gathered { stream, latest, answers: Vec::new(), quiet: None }
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.answers.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.answers))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.answers = self.answers.split_off(sent),
            }
        }
        self.quiet = None;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Gathered<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        if self.answers.is_empty() {
            return read;
        }
        if read.is_ready() || self.quiet.is_none() && *self.latest.lock() != Latest::Answered {
            self.quiet = Some(Box::pin(sleep(QUIET)));
        }
        if read.is_pending() {
            if let Some(quiet) = &mut self.quiet {
                ready!(quiet.as_mut().poll(cx));
            }
            ready!(self.poll_send(cx))?;
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathered<'_, S> {
    write_only_vectors!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let bytes = slices.iter().map(|slice| slice.len()).sum();
        if *self.latest.lock() == Latest::Answered && self.answers.len() + bytes <= RECORD_BYTES {
            slices.iter().for_each(|slice| self.answers.extend_from_slice(slice));
            // The read that will end the wait may have been made already, and must be made again.
            cx.waker().wake_by_ref();
            return Poll::Ready(Ok(bytes));
        }
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    /// The socket takes a flush to mean that the connection is idle.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.answers.is_empty() && self.latest.lock().is_encoders() {
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl<S: AsyncWrite + Unpin> Drop for Gathered<'_, S> {
    /// `hyper` does not shut a connection down after every kind of error.
    fn drop(&mut self) {
        let _ = self.poll_send(&mut Context::from_waker(Waker::noop()));
    }
}
