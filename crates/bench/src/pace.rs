//! When requests are due: one after another (closed loop), or by the clock (open loop).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::history::Object;
use crate::options::Load;
use crate::tally::Class;
use crate::worker::Worker;

/// Tokio's timers fire up to this late.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// Waits until a request is due, and returns the moment to time it from. To keep the timer's
/// coarseness out of the latencies, it aims a little early, and an early request is due at once.
pub async fn wait_for(due: Instant) -> Instant {
    if due > Instant::now() + TIMER_SLACK {
        sleep_until(due - TIMER_SLACK).await;
    }
    due.min(Instant::now())
}

/// Spawns a read of `object` for the time `due`.
pub fn read_at(
    worker: &Rc<Worker>,
    class: Class,
    object: &Rc<Object>,
    due: Instant,
    avoid: Option<usize>,
) {
    let object = object.clone();
    worker.spawn(async move |worker| {
        let due = wait_for(due).await;
        worker.get(class, &object, due, avoid).await;
    });
}

/// A random time that is less than `limit`.
pub fn up_to(limit: Duration) -> Duration {
    limit.mul_f64(rand::random())
}

/// The part of `total` that goes with this thread's part of `load`.
pub fn share_of(worker: &Worker, load: &Load, total: usize) -> usize {
    match load.rate {
        Some(_) => worker.share_of(total),
        None => (total * worker.share_of(load.concurrency)).div_ceil(load.concurrency),
    }
}

/// Calls `request` with its due time, for this thread's part of `load`, until the stage is over or
/// all shards together have made about `limit` calls. Returns when the last call has.
pub async fn drive(
    worker: &Rc<Worker>,
    load: &Load,
    limit: Option<usize>,
    request: impl AsyncFn(Rc<Worker>, Instant) + 'static,
) {
    let calls = limit.map_or(usize::MAX, |limit| share_of(worker, load, limit));
    // Nothing is sent: the channel closes when the last task lets go of `request`.
    let (running, mut finished) = mpsc::channel::<()>(1);
    let request = Rc::new(async move |worker, due| {
        let _running = &running;
        request(worker, due).await;
    });
    match load.rate {
        Some(rate) => open_loop(worker, rate, calls, request).await,
        None => closed_loop(worker, load.concurrency, calls, request),
    }
    finished.recv().await;
}

async fn open_loop(
    worker: &Rc<Worker>,
    rate: f64,
    calls: usize,
    request: Rc<impl AsyncFn(Rc<Worker>, Instant) + 'static>,
) {
    let threads = worker.thread.count * worker.bench.shard.count;
    for slot in 0..calls {
        // One request at a random moment in each slot: the rate is exact, yet threads and shards
        // do not march in step.
        let seconds = (slot as f64 + rand::random::<f64>()) * threads as f64 / rate;
        let due = worker.plan.start + Duration::from_secs_f64(seconds);
        if !worker.plan.includes(due) {
            return;
        }
        let due = wait_for(due).await;
        let request = request.clone();
        worker.spawn(async move |worker| request(worker, due).await);
        // A thread that has fallen behind never sleeps, so it must yield to let its requests run.
        tokio::task::coop::consume_budget().await;
    }
}

fn closed_loop(
    worker: &Rc<Worker>,
    concurrency: usize,
    calls: usize,
    request: Rc<impl AsyncFn(Rc<Worker>, Instant) + 'static>,
) {
    let calls_left = Rc::new(Cell::new(calls));
    for _ in 0..worker.share_of(concurrency) {
        let request = request.clone();
        let calls_left = calls_left.clone();
        worker.spawn(async move |worker| {
            while calls_left.get() > 0 && worker.plan.includes(Instant::now()) {
                calls_left.set(calls_left.get() - 1);
                request(worker.clone(), Instant::now()).await;
            }
        });
    }
}
