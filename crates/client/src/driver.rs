//! What moves a connection's bytes: a task of its own, and whoever is waiting for them.
//!
//! `hyper` hands over one piece of a body at a time. If only its task read them, each piece would wait twice
//! behind all that a busy thread has to do, and leave the processor's cache meanwhile.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use parking_lot::Mutex;
use shardwright_loops::hosted;
use tokio::task::AbortHandle;

/// Dropping it closes the connection.
pub(crate) struct Driver {
    work: Arc<Mutex<Work>>,
    task: AbortHandle,
}

struct Work {
    connection: Fuse<BoxFuture<'static, ()>>,
    /// The connection wakes only its task, whoever has polled it. So nothing depends on a helper's coming back.
    task: Waker,
}

impl Driver {
    pub fn spawn(connection: impl Future<Output: Send> + Send + 'static) -> Driver {
        // In a front it runs on the loops, whose threads must outlast a panic.
        let connection = AssertUnwindSafe(connection).catch_unwind().map(drop).boxed().fuse();
        let work = Arc::new(Mutex::new(Work { connection, task: Waker::noop().clone() }));
        let shared = work.clone();
        let task = tokio::spawn(hosted(poll_fn(move |cx| {
            let mut work = shared.lock();
            work.task.clone_from(cx.waker());
            _ = work.connection.poll_unpin(cx);
            if work.connection.is_terminated() { Poll::Ready(()) } else { Poll::Pending }
        })));
        Driver { work, task: task.abort_handle() }
    }

    /// Waits for something that the connection is to bring, and reads it at once if it has arrived.
    pub async fn fetch<T>(&self, wanted: impl Future<Output = T>) -> T {
        let mut wanted = pin!(wanted);
        if let Some(ready) = wanted.as_mut().now_or_never() {
            return ready;
        }
        self.help();
        wanted.await
    }

    fn help(&self) {
        let Some(mut work) = self.work.try_lock() else { return };
        let Work { connection, task } = &mut *work;
        if connection.poll_unpin(&mut Context::from_waker(task)).is_ready() {
            task.wake_by_ref();
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.task.abort();
    }
}
