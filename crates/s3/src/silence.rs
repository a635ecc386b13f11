//! Sending ffmpeg no answers, once it has shown that it does not wait for them.
//!
//! With `-http_persistent`, ffmpeg sends one write after another and then closes its socket. If an
//! answer lies unread there, or comes afterwards, its kernel resets the connection and drops what it
//! has yet to send. Nobody knows which write is the last, so no answer is safe.
//!
//! Two signs are needed. A proxy passes ffmpeg's `User-Agent` on, but waits for each answer. Another
//! client that pipelines may read its answers later.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};

use hyper::HeaderMap;
use hyper::header::EXPECT;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::agent::{FFMPEG, is_agent};
use crate::stream::{total_bytes, write_only_vectors};

/// Decides whether a connection's answers are sent.
#[derive(Default)]
pub struct Silence {
    /// The latest request is a write by ffmpeg.
    is_ffmpegs: AtomicBool,
    has_pipelined: AtomicBool,
    /// A [`Silenced`] stream has an answer that it has not sent.
    is_answer_held: AtomicBool,
}

impl Silence {
    /// Notes a request. It is pipelined if an earlier one has not been answered.
    pub fn note_request(&self, headers: &HeaderMap, is_write: bool, is_pipelined: bool) {
        let is_ffmpegs = is_write && is_agent(headers, FFMPEG) && !headers.contains_key(EXPECT);
        let follows_another = self.is_ffmpegs.swap(is_ffmpegs, Relaxed);
        if is_ffmpegs && follows_another && is_pipelined {
            self.has_pipelined.store(true, Relaxed);
        }
    }

    /// Whether answers are to be dropped.
    pub fn is_kept(&self) -> bool {
        self.is_ffmpegs.load(Relaxed) && self.has_pipelined.load(Relaxed)
    }

    pub(crate) fn is_answer_held(&self) -> bool {
        self.is_answer_held.load(Relaxed)
    }
}

/// A stream above TLS that keeps a [`Silence`] for `hyper`. That shows the next request only after it
/// has written an answer, so an answer to ffmpeg is held until a read has found nothing.
pub struct Silenced<'a, S: AsyncWrite + Unpin> {
    stream: S,
    silence: &'a Silence,
    held: Vec<u8>,
}

impl<'a, S: AsyncWrite + Unpin> Silenced<'a, S> {
    pub fn new(stream: S, silence: &'a Silence) -> Self {
        Silenced { stream, silence, held: Vec::new() }
    }

    fn poll_release(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.held.is_empty() && !self.silence.is_kept() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.held))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.held = self.held.split_off(sent),
            }
        }
        self.held = Vec::new();
        self.silence.is_answer_held.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn is_holding(&self) -> bool {
        self.silence.is_ffmpegs.load(Relaxed) && !self.silence.is_kept()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Silenced<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        if read.is_pending() && !self.held.is_empty() {
            ready!(self.poll_release(cx))?;
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Silenced<'_, S> {
    write_only_vectors!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.is_holding() {
            slices.iter().for_each(|slice| self.held.extend_from_slice(slice));
            self.silence.is_answer_held.store(true, Relaxed);
            // The read that will end the wait may have been made already, and must be made again.
            cx.waker().wake_by_ref();
        } else if !self.silence.is_kept() {
            ready!(self.poll_release(cx))?;
            return Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        }
        Poll::Ready(Ok(total_bytes(slices)))
    }

    /// The socket takes a flush to mean that the connection is idle.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.held.is_empty() && self.is_holding() {
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_release(cx))?;
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_release(cx))?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl<S: AsyncWrite + Unpin> Drop for Silenced<'_, S> {
    /// `hyper` does not shut a connection down after every kind of error.
    fn drop(&mut self) {
        let _ = self.poll_release(&mut Context::from_waker(Waker::noop()));
    }
}
