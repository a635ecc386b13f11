//! The runtime of a real server.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real clock")]

use std::any::TypeId;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use shardwright_loops::Loops;
use tokio::runtime::Handle;

use crate::cpu_pressure::parse_total_wait;
use crate::{Moment, Runtime, Work};

/// The event loops, Tokio's timers, and the machine's clocks and randomness.
pub struct TokioRuntime {
    handle: Handle,
    /// Without these, Tokio runs the tasks too.
    loops: Option<Loops>,
    started: Instant,
}

impl TokioRuntime {
    /// The Tokio runtime that the caller runs in.
    pub fn current() -> TokioRuntime {
        TokioRuntime { handle: Handle::current(), loops: Loops::current(), started: Instant::now() }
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
        match &self.loops {
            Some(loops) => loops.spawn(task),
            None => drop(self.handle.spawn(task)),
        }
    }

    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        match &self.loops {
            Some(loops) => loops.spawn_urgent(task),
            None => self.spawn(task),
        }
    }

    fn spawn_blocking_like(&self, kind: TypeId, work: Work) {
        match &self.loops {
            Some(loops) => loops.spawn_blocking(kind, work),
            None => self.spawn_blocking(work),
        }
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

    fn set_thrift(&self, degree: f64) {
        self.loops.iter().for_each(|loops| loops.set_thrift(degree));
    }

    fn crowding(&self) -> f64 {
        self.loops.as_ref().map_or(0.0, Loops::crowding)
    }

    fn cpu_wait(&self) -> Option<Duration> {
        parse_total_wait(&fs::read_to_string("/proc/pressure/cpu").ok()?)
    }
}
