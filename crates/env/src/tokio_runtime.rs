//! The runtime of a real server.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real clock")]

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use futures::future::{BoxFuture, select};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::cpu_pressure::parse_total_wait;
use crate::{Moment, Runtime, Work};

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

    fn spawn_alone(&self, name: &str, task: BoxFuture<'static, ()>) {
        // At shutdown Tokio drops its tasks before its timers. Dropping this task ends the thread,
        // before the thread can use a timer that is gone.
        let (running, ended) = oneshot::channel::<()>();
        self.handle.spawn(async move {
            let _running = running;
            std::future::pending::<()>().await;
        });
        let handle = self.handle.clone();
        let run = move || drop(handle.block_on(select(ended, task)));
        thread::Builder::new().name(name.into()).spawn(run).expect("a thread can be started");
    }

    fn spawn_blocking(&self, work: Work) {
        self.handle.spawn_blocking(work);
    }

    fn start_threads(&self, name: &str, count: usize) -> Option<mpsc::Sender<Work>> {
        let (sender, queue) = mpsc::channel::<Work>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..count {
            let queue = queue.clone();
            let next = move || queue.lock().recv().ok();
            let run = move || std::iter::from_fn(next).for_each(|work| work());
            thread::Builder::new().name(name.into()).spawn(run).expect("a thread can be started");
        }
        Some(sender)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn cpu_wait(&self) -> Option<Duration> {
        parse_total_wait(&fs::read_to_string("/proc/pressure/cpu").ok()?)
    }
}
