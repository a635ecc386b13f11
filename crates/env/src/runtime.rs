//! Time, tasks and randomness.
//!
//! For a run to replay from its seed, code above this must have no other source of nondeterminism:
//! no unbiased `select!`, no `tokio::sync::watch` (it wakes in a random order), no iteration over a
//! randomly seeded hash map.

use std::any::{Any, TypeId};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;

/// The time since the process started. It never goes back, but it may jump, so neither the order
/// of writes nor their durability depends on it.
pub type Moment = Duration;

/// Work that may wait for the disk.
pub type Work = Box<dyn FnOnce() + Send>;

/// The clock, the scheduler and the randomness that a server runs on.
pub trait Runtime: Send + Sync + 'static {
    /// The monotonic clock.
    fn now(&self) -> Moment;
    /// The wall clock, in milliseconds since 1970. It dates writes and decides when they expire,
    /// but never orders them.
    fn wall_ms(&self) -> u64;
    /// Completes after `duration`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// Runs a task until it ends or the process does.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Like [`Runtime::spawn`], for a task that must not wait behind many others.
    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// Runs work that waits for the disk, where it holds up no task.
    fn spawn_blocking(&self, work: Work);
    /// The same, for work that comes from one place in the code, and so may take as long as the last
    /// of its `kind` did.
    fn spawn_blocking_like(&self, _kind: TypeId, work: Work) {
        self.spawn_blocking(work);
    }
    /// The same, for work that waits only for the drive at this path. A simulator can then make one
    /// drive hang.
    fn spawn_blocking_on(&self, _drive: &str, work: Work) {
        self.spawn_blocking(work);
    }
    /// Starts this many threads, which do the work that is sent to them until the sender is dropped.
    /// A runtime without threads returns `None`. See [`Pool`](crate::Pool).
    fn start_threads(&self, _name: &str, _count: usize) -> Option<mpsc::Sender<Work>> {
        None
    }
    /// 64 random bits.
    fn random(&self) -> u64;
    /// The total time for which some task on this machine has been waiting for a processor, if the
    /// system keeps count.
    fn cpu_wait(&self) -> Option<Duration>;

    /// Makes do with fewer threads and wake-ups, by a degree from 0 to 3. Tasks may wait 3 ms for each.
    fn set_thrift(&self, _degree: f64) {}
    /// From 0 while the machine has processors to spare, to 1 when they are full. Each call measures it anew.
    fn crowding(&self) -> f64 {
        0.0
    }
}

/// A handle on the [`Runtime`], with the conveniences that a trait object cannot have.
#[derive(Clone)]
pub struct Env(Arc<dyn Runtime>);

impl std::ops::Deref for Env {
    type Target = dyn Runtime;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

impl Env {
    /// Wraps a runtime.
    pub fn new(runtime: impl Runtime) -> Env {
        Env(Arc::new(runtime))
    }

    /// Runs a task until it ends or the process does.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(Box::pin(task));
    }

    /// Runs `work`, which may wait for the disk, and returns its result.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        self.0.spawn_blocking_like(work.type_id(), Box::new(move || drop(done.send(work()))));
        result_of(result).await
    }

    /// The same, for work that waits only for the drive at this path.
    pub async fn blocking_on<T: Send + 'static>(
        &self,
        drive: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        self.0.spawn_blocking_on(drive, Box::new(move || drop(done.send(work()))));
        result_of(result).await
    }

    /// The result of `future`, unless it takes longer than `limit`.
    pub async fn timeout<F: Future>(&self, limit: Duration, future: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = async { self.sleep(limit).await } => None,
        }
    }

    /// Sleeps until the clock next reaches a multiple of `interval`. Periodic tasks that wait in this
    /// way wake an idle process together, and not each at a moment of its own.
    pub async fn tick(&self, interval: Duration) {
        let elapsed_ns = self.now().as_nanos() % interval.as_nanos();
        self.sleep(interval - Duration::from_nanos(elapsed_ns as u64)).await;
    }

    /// The time since `moment`.
    pub fn since(&self, moment: Moment) -> Duration {
        self.now().saturating_sub(moment)
    }
}

async fn result_of<T>(work: oneshot::Receiver<T>) -> T {
    match work.await {
        Ok(result) => result,
        // Work is dropped only when the process is ending.
        Err(_) => std::future::pending().await,
    }
}
