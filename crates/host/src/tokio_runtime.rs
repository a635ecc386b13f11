//! The runtime of a real server.

use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use tokio::runtime::Handle;

use crate::{Moment, Runtime};

/// Tokio's tasks and timers, and the machine's clocks and randomness.
pub struct TokioRuntime {
    handle: Handle,
    started: Instant,
}

impl TokioRuntime {
    /// The Tokio runtime that the caller runs in.
    pub fn current() -> TokioRuntime {
        TokioRuntime { handle: Handle::current(), started: Instant::now() }
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Moment {
        self.started.elapsed()
    }

    fn wall_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.handle.spawn_blocking(work);
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}
