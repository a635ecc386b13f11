//! A run, and its stages. A stage runs the same job on several threads, while the calling thread
//! reports progress.
//!
//! Each thread has its own runtime, timers and connections, so that the generator scales with
//! cores and leaves as much of the machine as it can to the servers.

use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{mem, panic, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use shardwright_client::{Client, RepeatBudget};
use tokio::task::LocalSet;
use tokio::time::Instant;

use crate::content::mix;
use crate::history::Object;
use crate::options::{Common, Part};
use crate::progress::Progress;
use crate::requests::Requests;
use crate::tally::Tally;
use crate::worker::{Tallies, Worker};
use crate::{Target, untimed};

const DEFAULT_DURATION: Duration = Duration::from_secs(20);
const DEFAULT_WARMUP: Duration = Duration::from_secs(3);
const MAX_DEFAULT_THREADS: usize = 8;
const OPEN_LOOP_TIMEOUT: Duration = Duration::from_secs(1);
/// A closed loop saturates the store on purpose, so slow answers are no sign of a stall.
const CLOSED_LOOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Lets the threads start before their first requests are due.
const HEAD_START: Duration = Duration::from_millis(50);

/// One run of a workload.
pub struct Bench {
    pub target: Target,
    pub common: Common,
    pub shard: Part,
    /// Makes this run's keys and content unlike any other's.
    id: u64,
    /// The highest position in the log that any write has been told.
    pub last_position: AtomicU64,
    pub requests: Option<Requests>,
}

/// When a stage runs, and how hard its requests try.
#[derive(Clone)]
pub struct Plan {
    label: String,
    pub start: Instant,
    /// The part that is measured. Without one, the job ends by itself and all of it is.
    pub window: Option<Range<Instant>>,
    pub attempt_timeout: Duration,
    pub give_up_after: Duration,
    pub retry_slow_downs: bool,
    /// All threads share it.
    pub budget: RepeatBudget,
    pub max_in_flight: usize,
    /// Given each second's tally, says whether to stop the stage early.
    pub should_abort: fn(&Tally) -> bool,
    pub timeline: bool,
    abandoned: Arc<AtomicBool>,
}

/// The result of a stage.
pub struct Outcome<T> {
    pub tally: Tally,
    /// When the tally began, and how long it was kept for.
    pub began: SystemTime,
    pub measured: Duration,
    pub abandoned: bool,
    /// What each thread's job returned.
    pub results: Vec<T>,
}

impl Plan {
    /// For work that is not timed but must get done.
    pub fn untimed(label: &str) -> Plan {
        Plan {
            label: label.to_owned(),
            start: Instant::now(),
            window: None,
            attempt_timeout: CLOSED_LOOP_TIMEOUT,
            give_up_after: Duration::from_secs(60),
            retry_slow_downs: true,
            budget: RepeatBudget::default(),
            max_in_flight: usize::MAX,
            should_abort: |tally| tally.failed > 0,
            timeline: false,
            abandoned: Arc::default(),
        }
    }

    /// For the part of a workload that its figures come from.
    pub fn timed(label: &str, common: &Common, open_loop: bool) -> Result<Plan> {
        let wait = match common.start_at {
            Some(at) => (UNIX_EPOCH + at)
                .duration_since(SystemTime::now())
                .context("--start-at had passed before this shard was ready")?,
            None => HEAD_START,
        };
        let start = Instant::now() + wait;
        let from = start + common.warmup.unwrap_or(DEFAULT_WARMUP);
        let default_timeout = if open_loop { OPEN_LOOP_TIMEOUT } else { CLOSED_LOOP_TIMEOUT };
        let attempt_timeout = common.attempt_timeout.unwrap_or(default_timeout);
        Ok(Plan {
            start,
            window: Some(from..from + common.duration.unwrap_or(DEFAULT_DURATION)),
            attempt_timeout,
            give_up_after: common.give_up_after.unwrap_or(attempt_timeout * 10),
            retry_slow_downs: !common.no_retry_slowdown,
            max_in_flight: if open_loop { common.max_in_flight } else { usize::MAX },
            should_abort: |_| false,
            timeline: true,
            ..Plan::untimed(label)
        })
    }

    pub fn measures(&self, time: Instant) -> bool {
        self.window.as_ref().is_none_or(|window| window.contains(&time))
    }

    /// Whether work that is due at `due` should be begun.
    pub fn includes(&self, due: Instant) -> bool {
        !self.is_abandoned() && self.window.as_ref().is_none_or(|window| due < window.end)
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned.load(Ordering::Relaxed)
    }

    fn phase(&self, second: Instant) -> String {
        match &self.window {
            Some(window) if second < window.start => format!("{} (warm-up)", self.label),
            Some(window) if second >= window.end => format!("{} (drain)", self.label),
            _ => self.label.clone(),
        }
    }
}

impl Bench {
    /// Begins a run, creating the bucket if need be.
    pub fn new(target: &Target, common: &Common) -> Result<Arc<Bench>> {
        let mut target = target.clone();
        target.config.sign_payloads = common.sign_payloads;
        let shard = common.shard.unwrap_or(Part::WHOLE);
        let bench = Bench {
            target,
            common: common.clone(),
            shard,
            id: rand::random(),
            last_position: AtomicU64::new(0),
            requests: common.requests.as_deref().map(Requests::new),
        };
        untimed::ensure_bucket(&bench)?;
        Ok(Arc::new(bench))
    }

    /// What all of this run's keys start with.
    pub fn prefix(&self) -> String {
        format!("{:016x}/", self.id)
    }

    /// A key that has not been written yet.
    pub fn object(&self, name: impl std::fmt::Display, size: usize) -> Object {
        let key = format!("{}{name}", self.prefix());
        let seed = key.bytes().fold(self.id, |seed, byte| mix(seed, byte.into()));
        Object { key, seed, size, history: Mutex::default() }
    }

    /// Runs `job` on every thread, and waits for it and for whatever it spawned.
    pub fn stage<T: Send>(
        self: &Arc<Self>,
        plan: Plan,
        job: impl AsyncFn(Rc<Worker>) -> T + Sync,
    ) -> Result<Outcome<T>> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let count = self.common.threads.unwrap_or(cores.min(MAX_DEFAULT_THREADS));
        let tallies: Vec<Arc<Mutex<Tallies>>> = (0..count).map(|_| Arc::default()).collect();
        let timeline = self.common.timeline.as_deref().filter(|_| plan.timeline);
        let mut progress = Progress::new(self.common.quiet, timeline)?;

        let config = self.target.config.clone().with_timeout(plan.attempt_timeout);
        let steered = || Client::new(&self.target.endpoints, &config).map(Client::routing_by_key);
        let steered = self.common.route_by_key.then(steered).transpose()?;

        let results = thread::scope(|scope| {
            let (running, finished) = mpsc::channel();
            let spawn = |(index, tallies): (usize, &Arc<Mutex<Tallies>>)| {
                let bench = self.clone();
                let plan = plan.clone();
                let tallies = tallies.clone();
                let running = running.clone();
                let (job, steered) = (&job, steered.as_ref());
                scope.spawn(move || {
                    let _running = running;
                    work(Worker::new(bench, plan, Part { index, count }, tallies, steered)?, job)
                })
            };
            let threads: Vec<_> = tallies.iter().enumerate().map(spawn).collect();
            drop(running);
            watch(&plan, &tallies, &finished, &mut progress);
            let results = threads.into_iter().map(|thread| thread.join());
            results
                .map(|result| result.unwrap_or_else(|cause| panic::resume_unwind(cause)))
                .collect::<Result<_>>()
        })?;
        progress.finish()?;
        self.requests.iter().filter(|_| plan.timeline).try_for_each(Requests::save)?;

        let window = plan.window.clone().unwrap_or(plan.start..Instant::now());
        Ok(Outcome {
            tally: collect(&tallies, |tallies| &mut tallies.measured),
            began: SystemTime::now() - window.start.elapsed(),
            measured: window.end - window.start,
            abandoned: plan.is_abandoned(),
            results,
        })
    }
}

fn work<T>(worker: Worker, job: &impl AsyncFn(Rc<Worker>) -> T) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tasks = LocalSet::new();
    let result = tasks.block_on(&runtime, async {
        tokio::time::sleep_until(worker.plan.start).await;
        job(Rc::new(worker)).await
    });
    runtime.block_on(tasks);
    Ok(result)
}

/// Reports each second until all the threads have dropped their ends of `finished`.
fn watch(
    plan: &Plan,
    tallies: &[Arc<Mutex<Tallies>>],
    finished: &Receiver<Infallible>,
    progress: &mut Progress,
) {
    for second in 0.. {
        let began = plan.start + Duration::from_secs(second);
        let left = (began + Duration::from_secs(1)).saturating_duration_since(Instant::now());
        let done = finished.recv_timeout(left) == Err(RecvTimeoutError::Disconnected);
        let tally = collect(tallies, |tallies| &mut tallies.recent);
        progress.write_row(second + 1, &tally);
        if done {
            return;
        }
        progress.print(&plan.phase(began), second + 1, &tally);
        if (plan.should_abort)(&tally) {
            plan.abandoned.store(true, Ordering::Relaxed);
        }
    }
}

fn collect(tallies: &[Arc<Mutex<Tallies>>], page: fn(&mut Tallies) -> &mut Tally) -> Tally {
    let mut total = Tally::default();
    for tallies in tallies {
        let taken = mem::take(page(&mut tallies.lock()));
        total.add(&taken);
    }
    total
}
