//! Handing the schedule's keys to copiers, and telling the schedule what came of them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::copier::{Altered, Copied, Copier, Differs, Unfit};
use crate::destination::PATIENCE;
use crate::schedule::{Key, Task};
use crate::stores::{Doubt, Stores};
use crate::{LATE_WRITE_WINDOW, Mirror, is_other_cluster, owners};

/// How often delayed keys are looked for.
const TICK: Duration = Duration::from_millis(100);
/// How long a request is repeated in the first attempt at a key. Later attempts are more patient,
/// but get only a part of the workers.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const WORKERS_PER_RETRY: usize = 2;
const MAX_RETRY_DELAY_S: u64 = 60;
/// With [`Options::once`](crate::Options::once), a key that fails this often is given up.
const MAX_FAILURES: u32 = 4;

pub struct Workers<'a> {
    mirror: &'a Mirror,
    idle: Vec<Copier>,
    busy: JoinSet<Ended>,
    /// Keys with an unanswered write that had no lease, and when it can no longer take effect. Once
    /// such a key has been copied, it is scheduled again for that time.
    unanswered: HashMap<Key, Instant>,
}

struct Ended {
    copier: Copier,
    task: Task,
    outcome: Result<Copied>,
}

impl<'a> Workers<'a> {
    pub fn new(mirror: &'a Mirror, stores: &Stores) -> Result<Workers<'a>> {
        let idle = (0..mirror.options.workers).map(|_| mirror.copier(stores));
        let idle = idle.collect::<Result<_>>()?;
        Ok(Workers { mirror, idle, busy: JoinSet::new(), unanswered: HashMap::new() })
    }

    /// Hands keys to idle workers. It returns only with an error.
    pub async fn dispatch(&mut self) -> Result<()> {
        let mirror = self.mirror;
        loop {
            self.start_all();
            tokio::select! {
                Some(ended) = self.busy.join_next() => {
                    self.finish(ended.expect("a worker does not panic"))?;
                }
                () = mirror.scheduled.notified() => {}
                () = sleep(TICK) => {}
            }
        }
    }

    /// Waits for the keys that are being copied, and returns whether all ended in time.
    pub async fn stop(&mut self, limit: Duration) -> bool {
        let drain = async {
            while let Some(ended) = self.busy.join_next().await {
                // A key that fails is left for the next run.
                let _ = self.finish(ended.expect("a worker does not panic"));
            }
        };
        let is_drained = timeout(limit, drain).await.is_ok();
        self.busy.shutdown().await;
        is_drained
    }

    fn start_all(&mut self) {
        let Mirror { options, schedule, state, .. } = self.mirror;
        let mut schedule = schedule.lock();
        let complete = schedule.done().complete;
        let most_retries = options.workers.div_ceil(WORKERS_PER_RETRY);
        while !self.idle.is_empty()
            && let Some(task) = schedule.start(Instant::now(), most_retries)
        {
            let copy = options.copy_of(&task.key.bucket).expect("the feed checked that").to_owned();
            let mut copier = self.idle.pop().expect("there is an idle worker");
            copier.reach = owners::reach(&state.known.lock(), &schedule, &task.key.bucket);
            copier.set_patience(if task.failures == 0 { FIRST_PATIENCE } else { PATIENCE });
            self.busy.spawn(async move {
                let outcome = copier.update(&task, &copy, complete).await;
                Ended { copier, task, outcome }
            });
        }
    }

    /// Records what came of a task. It fails if another store has answered, or another history.
    fn finish(&mut self, Ended { mut copier, task, outcome }: Ended) -> Result<()> {
        let (mirror, now) = (self.mirror, Instant::now());
        let is_hopeless = |error: &anyhow::Error| {
            mirror.options.once
                && (task.failures + 1 >= MAX_FAILURES
                    || error.is::<Differs>()
                    || error.is::<Altered>()
                    || error.is::<Unfit>())
        };
        let is_unanswered = copier.take_unanswered_write();
        if is_unanswered {
            mirror.state.known.lock().remember_unanswered(&task.key, task.approach);
        } else if !task.approach.keeps_extra() {
            mirror.state.known.lock().unanswered.note_replaced(&task.key);
        }
        let mut schedule = mirror.schedule.lock();
        let is_given_up = outcome.as_ref().is_err_and(is_hopeless);
        if is_unanswered {
            mirror.state.expect_late_writes(now + LATE_WRITE_WINDOW);
            self.unanswered.insert(task.key.clone(), now + LATE_WRITE_WINDOW);
        }
        if outcome.is_ok()
            && let Some(due) = self.unanswered.remove(&task.key)
        {
            schedule.repeat_at(due, &task);
        }
        if is_given_up {
            schedule.give_up(&task);
        } else if outcome.is_err() {
            let delay_s = 2u64.saturating_pow(task.failures).min(MAX_RETRY_DELAY_S);
            schedule.retry_at(now + Duration::from_secs(delay_s), &task);
        }
        schedule.finish(&task, outcome.is_ok());
        drop(schedule);
        self.idle.push(copier);

        let error = match outcome {
            Ok(copied) => {
                mirror.totals.lock().count(&copied);
                return Ok(());
            }
            Err(error) if error.is::<Doubt>() || is_other_cluster(&error) => return Err(error),
            Err(error) => error,
        };
        mirror.totals.lock().failures += 1;
        let Key { bucket, key } = &task.key;
        let error = error.context(format!("cannot copy {key:?} of bucket {bucket}"));
        match is_given_up {
            true => warn!("{error:#}"),
            false => mirror.warnings.retrying(&error),
        }
        Ok(())
    }
}
