//! Taking a connection away from `hyper` whenever it may have to wait for long.
//!
//! In `hyper`, a connection takes 38 KB or more, mostly for three buffers that cannot be made smaller.
//! So `hyper` is dropped when the connection falls idle, when a [download](crate::transport::download) begins,
//! and when a read begins to wait. Each next request gets a new `hyper`.
//!
//! Of a waiting read, only the socket and the request are kept. Once the reply is ready, a new `hyper`
//! is given the socket with a stand-in request in front of it, and sends the reply as its answer to that.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use futures::future::BoxFuture;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Version};
use parking_lot::Mutex;
use tokio::io::AsyncRead;

use super::connections::Connection;
use super::download::Download;
use super::resumable::{Output, Resumable};
use crate::reply::Reply;

/// Why `hyper` is dropped.
pub enum Pause<'a> {
    Idle,
    /// The request's head has not arrived in time.
    LateHead,
    Read(WaitingRead<'a>),
    /// With its head, which has not been sent yet.
    Download(Vec<u8>, Download),
}

/// A read that has begun to wait.
pub struct WaitingRead<'a> {
    /// See [`stand_in`].
    pub stand_in: Vec<u8>,
    pub reply: BoxFuture<'a, Reply>,
}

/// A minimal request with the same method, HTTP version and `Connection` header as `head`. Those
/// decide how the answer is framed, and whether the connection then stays open.
pub fn stand_in(head: &Parts) -> Vec<u8> {
    stand_in_of(&head.method, head.version, &head.headers)
}

pub fn stand_in_of(method: &Method, version: Version, headers: &HeaderMap) -> Vec<u8> {
    let mut text = format!("{method} / {version:?}\r\n").into_bytes();
    for value in headers.get_all(CONNECTION) {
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
    download: Mutex<Option<Download>>,
    output: Output,
    /// Whether this `hyper` has read a whole head.
    has_request: AtomicBool,
    /// Whether this `hyper` has been given a reply after which the connection may stay open.
    has_replied: AtomicBool,
}

impl<'a> Suspension<'a> {
    /// Hands a read over to the connection's task, which drops the caller.
    pub async fn hand_over<T>(&self, read: WaitingRead<'a>) -> T {
        *self.read.lock() = Some(read);
        std::future::pending().await
    }

    /// Notes a reply that `hyper` is about to get. If it is a download, this takes its body, and
    /// returns `true`.
    pub fn note_reply(&self, reply: &mut Reply) -> bool {
        self.has_replied.store(!reply.headers().contains_key(CONNECTION), Ordering::Relaxed);
        let mut download = self.download.lock();
        *download = Download::take_from(reply);
        *self.output.diverted.lock() = download.as_ref().map(|_| Vec::new());
        download.is_some()
    }

    /// Says when `hyper` can be dropped, and why. It sets no waker, so it must be called after each
    /// poll of `hyper`.
    pub fn poll_pause(&self, connection: &Connection) -> Poll<Pause<'a>> {
        let pause = if self.output.is_writing.load(Ordering::Relaxed) {
            return Poll::Pending;
        } else if let Some(head) = self.output.diverted.lock().take_if(|head| !head.is_empty()) {
            Pause::Download(head, self.download.lock().take().expect("only its head is diverted"))
        } else if let Some(read) = self.read.lock().take() {
            Pause::Read(read)
        } else if self.has_replied.load(Ordering::Relaxed) && connection.is_idle() {
            Pause::Idle
        } else {
            return Poll::Pending;
        };
        self.has_request.store(false, Ordering::Relaxed);
        self.has_replied.store(false, Ordering::Relaxed);
        Poll::Ready(pause)
    }

    /// Whether `hyper` has read a long piece since the last call.
    pub fn take_more_input(&self) -> bool {
        self.output.has_more_input.swap(false, Ordering::Relaxed)
    }

    /// Whether `hyper` waits for a head. That may follow an answer which is being held back.
    pub fn awaits_head(&self, connection: &Connection) -> bool {
        !self.has_request.load(Ordering::Relaxed)
            || connection.is_answered() && !self.output.is_writing.load(Ordering::Relaxed)
    }

    /// Whether `hyper` waits for its client to send the rest of a head, or to read an answer.
    pub fn is_stalled(&self) -> bool {
        !self.has_request.load(Ordering::Relaxed) || self.output.is_writing.load(Ordering::Relaxed)
    }

    /// Notes that a request has arrived. If it is a stand-in, this returns the reply to send.
    pub fn note_request(&self) -> Option<Reply> {
        self.has_request.store(true, Ordering::Relaxed);
        self.reply.lock().take().map(|reply| *reply)
    }

    pub fn wrap<S: AsyncRead + Unpin>(&self, socket: S) -> Resumable<'_, S> {
        Resumable::new(socket, &self.output)
    }

    /// Waits for a read's reply, and prepares the socket for a new `hyper`. Returns `false` if the
    /// client hangs up first.
    pub async fn wait<S: AsyncRead + Unpin>(
        &self,
        WaitingRead { stand_in, reply }: WaitingRead<'a>,
        socket: &mut Resumable<'_, S>,
    ) -> bool {
        tokio::select! {
            biased;
            reply = reply => *self.reply.lock() = Some(Box::new(reply)),
            _ = poll_fn(|cx| socket.poll_hang_up(cx)) => return false,
        }
        socket.put_back(stand_in.into());
        true
    }
}
