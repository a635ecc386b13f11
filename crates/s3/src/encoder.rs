//! What a live encoder needs, which an S3 client does not. ffmpeg labels nothing that it sends,
//! and hangs up after the last byte of each request, without waiting for the answer.
//!
//! So a write that is made with a token
//!
//! - is carried through, if its body was whole, although its sender has gone;
//! - gets a media type and a cache lifetime from its name, unless it brings a type of its own;
//! - waits for the writes to the same key that the same token began earlier on this server. Or an
//!   older playlist that was held up could replace a newer one.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::time::timeout;

use crate::auth::token;
use crate::reply::Reply;

/// A playlist changes with every segment. One second still lets a cache shield the cluster.
const CHANGING: &str = "max-age=1";
/// Not for ever, since an encoder that restarts may use a name again.
const LASTING: &str = "max-age=3600";
/// Shaka Packager gives this type to everything that it sends.
const UNLABELLED: &str = "application/octet-stream";
/// The longest that a write waits for earlier ones. It outlasts an election.
const PATIENCE: Duration = Duration::from_secs(15);

/// The media type and cache lifetime that a name implies.
fn media(path: &str) -> Option<(&'static str, &'static str)> {
    Some(match path.rsplit_once('.')?.1 {
        "m3u8" => ("application/vnd.apple.mpegurl", CHANGING),
        "mpd" => ("application/dash+xml", CHANGING),
        "ts" => ("video/mp2t", LASTING),
        "m4s" => ("video/iso.segment", LASTING),
        "mp4" | "m4v" | "cmfv" => ("video/mp4", LASTING),
        "m4a" | "cmfa" => ("audio/mp4", LASTING),
        "aac" => ("audio/aac", LASTING),
        "vtt" => ("text/vtt", LASTING),
        _ => return None,
    })
}

/// Whether a request is a write with a token, genuine or not.
pub fn is_writing<B>(request: &Request<B>) -> bool {
    matches!(*request.method(), Method::PUT | Method::DELETE)
        && token::presented(request.headers()).is_some()
}

/// The hash of a token and a path.
type Target = [u8; 32];

/// The targets that have writes under way. There is at most one for each connection.
#[derive(Default)]
pub struct Encoders(Mutex<HashMap<Target, Queue>>);

#[derive(Default)]
struct Queue {
    writes: usize,
    /// The writes get it in the order in which they ask.
    lock: Arc<tokio::sync::Mutex<()>>,
}

/// A write's place in its queue. The last to leave removes the queue.
struct Place<'a> {
    encoders: &'a Encoders,
    target: Target,
    lock: Arc<tokio::sync::Mutex<()>>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut queues = self.encoders.0.lock();
        let queue = queues.get_mut(&self.target).expect("a queue is kept while it has writes");
        queue.writes -= 1;
        if queue.writes == 0 {
            queues.remove(&self.target);
        }
    }
}

impl Encoders {
    /// Labels a write, and has `answer` carry it out in its turn.
    pub async fn write<B, F: Future<Output = Reply>>(
        &self,
        mut request: Request<B>,
        answer: impl FnOnce(Request<B>) -> F,
    ) -> Reply {
        let place = self.enter(&request);
        let _turn = timeout(PATIENCE, place.lock.lock()).await;
        if let Some((media_type, lifetime)) = media(request.uri().path())
            && request.headers().get(CONTENT_TYPE).is_none_or(|given| given == UNLABELLED)
        {
            let headers = request.headers_mut();
            headers.insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
            headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static(lifetime));
        }
        answer(request).await
    }

    fn enter<B>(&self, request: &Request<B>) -> Place<'_> {
        let token = Sha256::new_with_prefix(&request.headers()[AUTHORIZATION]);
        let target = token.chain_update(request.uri().path()).finalize().into();
        let mut queues = self.0.lock();
        let queue = queues.entry(target).or_default();
        queue.writes += 1;
        Place { encoders: self, target, lock: queue.lock.clone() }
    }
}

/// Holds a connection's request apart from the connection, so that it outlives that.
#[derive(Default)]
pub struct Unattended<'a>(Mutex<Option<BoxFuture<'a, Reply>>>);

impl<'a> Unattended<'a> {
    /// Takes `work` on. This must not wait for a first poll: if the sender's goodbye has arrived
    /// with its request, there never is one.
    pub fn hold(&self, work: BoxFuture<'a, Reply>) {
        *self.0.lock() = Some(work);
    }

    /// Does the work. If this future is dropped, the rest is left for [`Unattended::finish`].
    pub async fn attend(&self) -> Reply {
        poll_fn(|cx| {
            let mut held = self.0.lock();
            let reply = ready!(held.as_mut().expect("it is not done").poll_unpin(cx));
            *held = None;
            Poll::Ready(reply)
        })
        .await
    }

    pub async fn finish(&self) {
        let work = self.0.lock().take();
        if let Some(work) = work {
            work.await;
        }
    }
}
