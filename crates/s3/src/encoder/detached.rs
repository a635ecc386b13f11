//! Completing an [encoder's](crate::encoder) write after it has hung up.

use std::future::poll_fn;
use std::task::{Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::reply::Reply;

/// Owns an encoder's write outside `hyper`, so that the write goes on if the connection closes.
#[derive(Default)]
pub struct DetachedWrite<'a>(Mutex<Option<BoxFuture<'a, Reply>>>);

impl<'a> DetachedWrite<'a> {
    /// Stores the write. This must happen before the first poll: if the sender has already closed
    /// the connection, `hyper` never polls the request.
    pub fn hold(&self, work: BoxFuture<'a, Reply>) {
        *self.0.lock() = Some(work);
    }

    /// Runs the write. If this future is dropped, [`DetachedWrite::finish`] runs the rest.
    pub async fn drive(&self) -> Reply {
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
