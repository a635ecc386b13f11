//! A server's scheduler: one event loop, and more only while work waits.
//!
//! Most of a server's tasks run for a few microseconds, which is less than it costs to wake a thread.
//! Tokio's scheduler wakes one whenever two tasks are ready. Here all tasks share one queue, which
//! one thread runs between two looks at its sockets. It calls for another when a task has waited too
//! long, so a busy server still uses all its cores. See journal/decisions/event-loops.md.
//!
//! Tokio still provides the sockets, the timers and the threads for long disk work.
//!
//! - `queue` orders the jobs, and `crew` has the rules for waking threads.
//! - `worker` is the loop, and `watchdog` calls for another thread when it is stuck.
//! - `forecast` tells which disk work is so short that a loop had better do it itself.
//! - `appetite` tells whether the server can do with fewer threads, and `crowding` whether the machine needs that.

mod appetite;
mod crew;
mod crowding;
mod forecast;
mod queue;
#[cfg(test)]
mod tests;
mod watchdog;
mod worker;

use std::any::TypeId;
use std::cell::{Cell, RefCell};
use std::io;
use std::num::NonZero;
use std::pin::Pin;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use async_task::Task;
use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::runtime::{Builder, Runtime};

use self::appetite::{Appetite, cpu_time};
use self::crew::{Crew, Job};
use self::crowding::Crowding;
use self::forecast::Forecast;
use self::queue::Urgency;

type Hosted<T> = Pin<Box<dyn Future<Output = T> + Send>>;

thread_local! {
    static CURRENT: RefCell<Option<Loops>> = const { RefCell::new(None) };
    /// The urgency of the disk work that this thread's task asks for.
    static DISK_URGENCY: Cell<Urgency> = const { Cell::new(Urgency::Usual) };
}

/// The threads that run a server's tasks. They last as long as the process.
#[derive(Clone)]
pub struct Loops(Arc<Shared>);

struct Shared {
    crew: Arc<Crew>,
    /// Whichever thread has nothing to do waits in this for sockets and timers.
    reactor: Runtime,
    forecast: Forecast,
    appetite: Mutex<Appetite>,
    /// It is measured only while somebody asks.
    crowding: Mutex<Option<Crowding>>,
}

impl Loops {
    /// Starts loops that run at most `threads` tasks at once, and one urgent one.
    pub fn start(threads: NonZero<usize>) -> io::Result<Loops> {
        let crew = Arc::new(Crew::new(threads.get()));
        let hook = || {
            let crew = crew.clone();
            move || crew.end_poll_if_needed()
        };
        let mut reactor = Builder::new_current_thread();
        reactor.enable_all().thread_name("disk").on_thread_park(hook()).on_thread_unpark(hook());
        let (reactor, (forecast, appetite, crowding)) = (reactor.build()?, Default::default());
        let loops = Loops(Arc::new(Shared { crew, reactor, forecast, appetite, crowding }));
        let start = |name: &str, run: fn(&Shared) -> !| {
            let loops = loops.clone();
            thread::Builder::new().name(name.into()).spawn(move || {
                CURRENT.set(Some(loops.clone()));
                run(&loops.0)
            })
        };
        // The extra thread stands in for one that is doing disk work.
        for _ in 0..=threads.get() {
            start("loop", worker::run)?;
        }
        start("watchdog", watchdog::run)?;
        Ok(loops)
    }

    /// The loops that the caller runs on, if any.
    pub fn current() -> Option<Loops> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Runs a future on the calling thread, with these loops as the current ones.
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        let outer = CURRENT.replace(Some(self.clone()));
        let output = self.0.reactor.handle().block_on(future);
        CURRENT.set(outer);
        output
    }

    /// Saves threads and wake-ups, by a degree from 0 to 3. While the machine is short of processors, a
    /// further thread mostly adds switches, locking and cold caches.
    pub fn set_thrift(&self, degree: f64) {
        let used = cpu_time(ClockId::ProcessCPUTime);
        let most = self.0.appetite.lock().most_thrift(Instant::now(), used);
        let degree = degree.min(most * degree.max(1.0));
        let mut measured = self.0.crowding.lock();
        let crowding = measured.get_or_insert_with(Crowding::new);
        let (patience, rest) = (crowding.need_of_patience(), crowding.need_of_rest());
        self.0.crew.state.lock().set_thrift(degree * patience, degree.min(1.0) * rest);
        if degree > 0.0 {
            crowding.measure();
        }
    }

    /// From 0 while the machine has processors to spare, to 1 when they are full.
    pub fn crowding(&self) -> f64 {
        let mut measured = self.0.crowding.lock();
        let crowding = measured.get_or_insert_with(Crowding::new);
        crowding.measure();
        crowding.need_of_rest()
    }

    /// Runs a task until it ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.begin(Urgency::Usual, task).detach();
    }

    /// The same, for a task that must not wait behind a long queue. Nor does its disk work.
    pub fn spawn_urgent(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.begin(Urgency::Urgent, task).detach();
    }

    /// Runs work that may wait for the disk. If work of its `kind` has lately been short, a loop does
    /// it, and is replaced within milliseconds if this one is not.
    pub fn spawn_blocking(&self, kind: TypeId, work: impl FnOnce() + Send + 'static) {
        let shared = self.0.clone();
        let work = move || shared.forecast.time(kind, work);
        if self.0.forecast.is_short(kind) {
            self.0.crew.push(DISK_URGENCY.get(), Job::DiskWork(Box::new(work)));
        } else {
            self.0.reactor.spawn_blocking(work);
        }
    }

    fn begin<F>(&self, urgency: Urgency, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let crew = self.0.crew.clone();
        let schedule = move |task| crew.push(urgency, Job::Task(urgency, task));
        let (runnable, task) = async_task::spawn(future, schedule);
        runnable.schedule();
        task
    }
}

/// Moves a future that serves clients to the current loops, if there are any, for code that keeps its tasks in Tokio's
/// `JoinSet`. A task of Tokio's own would run only inside the reactor, and so on one core. Dropping
/// the result cancels the future.
pub fn hosted<F: Future<Output: Send> + Send + 'static>(future: F) -> Hosted<F::Output> {
    host(Loops::current().as_ref(), Urgency::Client, future)
}

/// The same, for the server's own work, and on given loops.
pub fn hosted_on<F>(loops: Option<&Loops>, is_urgent: bool, future: F) -> Hosted<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    host(loops, if is_urgent { Urgency::Urgent } else { Urgency::Usual }, future)
}

fn host<F>(loops: Option<&Loops>, urgency: Urgency, future: F) -> Hosted<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    match loops {
        Some(loops) => Box::pin(loops.begin(urgency, future)),
        None => Box::pin(future),
    }
}
