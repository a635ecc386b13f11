//! Follows a cluster's log, and keeps buckets copied in any other S3 store.
//!
//! The log is not replayed, because the value of an overwritten position is gone. It only says which
//! keys have changed. For each of those, the mirror reads what the key holds *now*, and puts or
//! deletes the copy to match. That is safe to repeat and never takes a key backwards, so the same
//! step serves for following the log, for resuming after a crash, and for starting from a listing.
//!
//! **The copy is complete up to position P** means that every key in it holds what that key held in
//! the source at P or at some later position. So the copy has every write up to P, or a later write
//! to the same key. It is not a snapshot: different keys may be ahead of P by different amounts.
//!
//! 1. `feed` reads the log, and `listing` compares both stores when the log does not reach back far enough.
//! 2. `schedule` gives each changed key to one worker at a time, and knows how far all are done.
//! 3. `copier` brings one key up to date, through `destination`.
//! 4. `state` keeps that progress in a file.
//!
//! A write that the destination never answered may still take effect there, after a later one. So
//! its key is compared again after [`LATE_WRITE_WINDOW`], and P does not pass it until then.

mod copier;
mod destination;
mod feed;
mod listing;
mod schedule;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use shardwright_client::{Client, Config, Position};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::copier::{Copied, Copier};
use crate::destination::Destination;
use crate::feed::Feed;
use crate::schedule::{Key, Schedule, Task};
use crate::state::{Progress, StateFile};

/// A write that got no answer is assumed to take effect within this time of being given up, or never.
pub const LATE_WRITE_WINDOW: Duration = Duration::from_secs(30);
/// How many parts and large objects are in transit at once, whatever the number of workers.
const LARGE_TRANSFERS: usize = 16;
const SAVE_INTERVAL: Duration = Duration::from_millis(250);
/// How often delayed keys are looked for.
const TICK: Duration = Duration::from_millis(100);
/// How long a stop waits for the keys that are being copied.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY_S: u64 = 60;
/// With [`Options::once`], a key that fails this often ends the run.
const MAX_FAILURES: u32 = 5;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Where a store is, and how to sign for it.
#[derive(Clone)]
pub struct Store {
    /// Any of these serves any request.
    pub endpoints: Vec<String>,
    /// The credentials.
    pub config: Config,
}

/// What to copy, and where to.
#[derive(Clone)]
pub struct Options {
    /// A Shardwright cluster. Its key must be allowed to read every bucket, and so the whole log.
    pub source: Store,
    /// Any S3 store that takes path-style requests.
    pub destination: Store,
    /// Each bucket to copy, and the name of its copy. If empty, all are copied under their own names.
    pub buckets: BTreeMap<String, String>,
    /// A directory for the mirror's progress, and for large parts on their way through.
    pub state_dir: PathBuf,
    /// How many keys are copied at once.
    pub workers: usize,
    /// Stop once the copy has caught up with the source.
    pub once: bool,
    /// Let a listing delete objects that only the copy has, even if they may exist nowhere else.
    pub delete_extra: bool,
}

/// How the mirror is doing.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The position up to which the copy is complete. There is none until the first listing ends.
    pub complete: Option<Position>,
    /// Every write that was acknowledged longer ago than this is within that position.
    pub lag: Option<Duration>,
    /// The bucket and the key that a listing has reached, if one is under way.
    pub listing: Option<String>,
    /// Keys that are queued, being copied, or waiting to be tried or compared again.
    pub pending_keys: usize,
    /// What it has done since it started.
    pub totals: Totals,
}

/// What the mirror has done since it started.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Totals {
    /// Objects written to the copy.
    pub copied_objects: u64,
    /// Their size.
    pub copied_bytes: u64,
    /// Keys deleted from the copy.
    pub deleted_objects: u64,
    /// Attempts at a key that failed. Each is made again.
    pub failures: u64,
}

/// A mirror that has locked its state directory.
pub struct Mirror {
    options: Options,
    state: StateFile,
    schedule: Mutex<Schedule<Progress>>,
    /// Tells the dispatcher that the schedule has new keys.
    scheduled: Notify,
    totals: Mutex<Totals>,
    warned_at: Mutex<Option<Instant>>,
}

impl Options {
    /// The name of a bucket's copy, if it is to have one.
    fn copy_of<'a>(&'a self, bucket: &'a str) -> Option<&'a str> {
        match self.buckets.is_empty() {
            true => Some(bucket),
            false => self.buckets.get(bucket).map(String::as_str),
        }
    }

    fn check(&self) -> Result<()> {
        let (source, destination) = (&self.source.endpoints, &self.destination.endpoints);
        let bare = |endpoint: &String| {
            endpoint.rsplit("://").next().unwrap_or_default().trim_end_matches('/').to_owned()
        };
        let is_one_store =
            source.iter().any(|it| destination.iter().any(|to| bare(it) == bare(to)));
        let is_a_source = |copy: &String| self.buckets.contains_key(copy);
        if is_one_store && (self.buckets.is_empty() || self.buckets.values().any(is_a_source)) {
            bail!("the destination is the source itself, so each copy needs a name of its own");
        }
        let copies: BTreeSet<_> = self.buckets.values().collect();
        if copies.len() < self.buckets.len() {
            bail!(
                "two buckets cannot be copied into one, since each would delete the other's keys"
            );
        }
        Ok(())
    }
}

impl Mirror {
    /// Takes up the progress in the state directory, if it is that of the same copy.
    pub fn open(options: Options) -> Result<Mirror> {
        options.check()?;
        let (state, progress) = StateFile::open(&options)?;
        Ok(Mirror {
            options,
            state,
            schedule: Mutex::new(Schedule::new(progress)),
            scheduled: Notify::new(),
            totals: Mutex::default(),
            warned_at: Mutex::default(),
        })
    }

    /// How it is doing now.
    pub fn report(&self) -> Report {
        let schedule = self.schedule.lock();
        let progress = schedule.done();
        Report {
            complete: progress.complete,
            lag: progress.lag(),
            listing: progress.listing.as_ref().map(|at| format!("{}/{}", at.bucket, at.after)),
            pending_keys: schedule.pending(),
            totals: *self.totals.lock(),
        }
    }

    /// Copies until `stop`, or with [`Options::once`] until it has caught up. It retries through
    /// failures of either store. It fails only when an operator has to act.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let mut workers = Workers::new(&self.options)?;
        let feed = Feed::new(self)?;
        // Record that this run has started, so that after a crash the next run expects late writes.
        self.save(false).await?;
        let outcome = tokio::select! {
            outcome = feed.run() => outcome,
            error = self.dispatch(&mut workers) => error,
            error = self.keep_saving() => error,
            () = stop => Ok(()),
        };
        let drain = async {
            while let Some(ended) = workers.busy.join_next().await {
                // A key that fails is left for the next run.
                let _ = self.finish(ended.expect("a worker does not panic"));
            }
        };
        let is_drained = timeout(STOP_TIMEOUT, drain).await.is_ok();
        let is_in_doubt =
            self.state.late_writes_until().is_some_and(|until| Instant::now() < until);
        let saved = self.save(is_drained && !is_in_doubt).await;
        outcome.and(saved)
    }

    /// Hands keys to idle workers. It returns only with an error.
    async fn dispatch(&self, workers: &mut Workers) -> Result<()> {
        loop {
            let followed = self.schedule.lock().latest().followed.unwrap_or(0);
            while !workers.idle.is_empty()
                && let Some(task) = self.schedule.lock().start(Instant::now())
            {
                let copy = self.options.copy_of(&task.key.bucket).expect("the feed checked that");
                workers.start(task.clone(), copy.to_owned(), followed);
            }
            tokio::select! {
                Some(ended) = workers.busy.join_next() => {
                    workers.idle.push(self.finish(ended.expect("a worker does not panic"))?);
                }
                () = self.scheduled.notified() => {}
                () = sleep(TICK) => {}
            }
        }
    }

    /// Records what came of a task, and returns its worker.
    fn finish(&self, Ended { mut copier, task, outcome }: Ended) -> Result<Copier> {
        let now = Instant::now();
        let mut schedule = self.schedule.lock();
        if copier.take_unanswered_write() {
            schedule.repeat_at(now + LATE_WRITE_WINDOW, &task);
            self.state.expect_late_writes(now + LATE_WRITE_WINDOW);
        }
        if outcome.is_err() {
            let delay_s = 2u64.saturating_pow(task.failures).min(MAX_RETRY_DELAY_S);
            schedule.retry_at(now + Duration::from_secs(delay_s), &task);
        }
        schedule.finish(&task);
        drop(schedule);

        let mut totals = self.totals.lock();
        match outcome {
            Ok(Copied::Object { bytes }) => {
                totals.copied_objects += 1;
                totals.copied_bytes += bytes;
            }
            Ok(Copied::Deletion) => totals.deleted_objects += 1,
            Ok(Copied::Nothing) => {}
            Err(error) => {
                totals.failures += 1;
                let Key { bucket, key } = &task.key;
                let error = error.context(format!("cannot copy {key:?} of bucket {bucket}"));
                if self.options.once && task.failures + 1 >= MAX_FAILURES {
                    return Err(error);
                }
                self.warn(&error);
            }
        }
        Ok(copier)
    }

    /// Logs a failure that will be tried again, unless another has just been logged.
    fn warn(&self, error: &anyhow::Error) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|warned_at| warned_at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            warn!("{error:#}; trying again");
        }
    }

    /// It returns only with an error.
    async fn keep_saving(&self) -> Result<()> {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save(false).await?;
        }
    }

    async fn save(&self, is_stopped: bool) -> Result<()> {
        let (progress, pending_keys) = {
            let schedule = self.schedule.lock();
            (schedule.done().clone(), schedule.pending())
        };
        let totals = *self.totals.lock();
        self.state.save(progress, pending_keys, totals, is_stopped).await
    }
}

/// Each worker has its own clients. A client stays with one server, so together they use them all.
struct Workers {
    idle: Vec<Copier>,
    busy: JoinSet<Ended>,
}

struct Ended {
    copier: Copier,
    task: Task,
    outcome: Result<Copied>,
}

impl Workers {
    fn new(options: &Options) -> Result<Workers> {
        let large_transfers = Arc::new(Semaphore::new(LARGE_TRANSFERS));
        let copier = |_| {
            Ok(Copier {
                source: Client::new(&options.source.endpoints, &options.source.config)?,
                destination: Destination::new(&options.destination)?,
                large_transfers: large_transfers.clone(),
                spool_dir: options.state_dir.clone(),
            })
        };
        let idle = (0..options.workers).map(copier).collect::<Result<_>>()?;
        Ok(Workers { idle, busy: JoinSet::new() })
    }

    fn start(&mut self, task: Task, copy_bucket: String, followed: Position) {
        let copier = self.idle.pop().expect("the caller has seen an idle worker");
        self.busy.spawn(async move {
            let outcome = copier.update(&task, &copy_bucket, followed).await;
            Ended { copier, task, outcome }
        });
    }
}
