//! Posts S3's events to webhooks.
//!
//! The log's lines say which queue each write is announced to, so this knows no rules. Each queue has its own
//! reader of the log and its own bookmark, which never passes an event that its receiver has not accepted.
//!
//! 1. A `queue` follows the log, and has `event` turn its lines into S3's records.
//! 2. Those wait in a `backlog`, in which each key has one lane.
//! 3. Each lane is posted in order, over its own connection to the `webhook`.
//! 4. `state` saves the bookmarks each second.

mod backlog;
mod event;
mod metrics;
mod queue;
mod state;
mod webhook;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use itertools::Itertools;
use prometheus::proto::MetricFamily;
use shardwright_client::{Client, Config};
use shardwright_follower::{QUICK_TIMEOUT, Shown, Turn, Warnings, require_bucket};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::metrics::Metrics;
use crate::queue::{Context, Queue};
pub use crate::queue::{Options, Target};
use crate::state::State;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// One copy of the command, at work or standing by.
pub struct Notify {
    context: Arc<Context>,
    queues: Shown<Vec<Arc<Queue>>>,
    warnings: Warnings,
}

impl Notify {
    /// Checks the options. It sends nothing.
    pub fn new(options: Options, endpoints: &[String], config: &Config) -> Result<Notify> {
        if let Some(name) = options.targets.iter().map(|it| &it.queue).duplicates().next() {
            bail!(
                "{name} has two URLs; for a second receiver, run another copy with its own --state"
            );
        }
        let client = Client::new(endpoints, &config.clone().with_timeout(QUICK_TIMEOUT))?;
        let context =
            Context { options, client, region: config.region.clone(), metrics: Metrics::new() };
        Ok(Notify {
            context: Arc::new(context),
            queues: Shown::default(),
            warnings: Warnings::default(),
        })
    }

    /// Works or stands by until `stop`, through any outage. It fails only when an operator has to act.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let Context { options, client, .. } = &*self.context;
        let mut stop = pin!(stop);
        let check = || async {
            require_bucket(client, &options.bucket).await?;
            State::read(client, options).await
        };
        tokio::select! {
            state = self.warnings.persist(check) => drop(state?),
            () = &mut stop => return Ok(()),
        }
        let finish = async {
            stop.await;
            if let Some(queues) = self.queues.get() {
                let save =
                    async { State::read(client, options).await?.save(bookmarks(&queues)).await };
                // Without this, the last second's events are merely sent again.
                let _ = timeout(QUICK_TIMEOUT, save).await;
            }
        };
        Turn::new(client, &options.bucket, &options.turn_key()).work(|| self.work(), finish).await
    }

    /// Its metrics.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        let queues = self.queues.get();
        self.context
            .metrics
            .gather(queues.as_ref().map(|all| all.iter().filter_map(|it| it.report()).collect()))
    }

    /// It returns only with an error.
    async fn work(&self) -> Result<()> {
        let Context { options, client, .. } = &*self.context;
        let mut state = self.warnings.persist(|| State::read(client, options)).await?;
        let queue = |target: &Target| {
            Arc::new(Queue::new(
                self.context.clone(),
                target.clone(),
                state.bookmark(&target.queue),
            ))
        };
        let queues = Arc::new(Vec::from_iter(options.targets.iter().map(queue)));
        let mut tasks = JoinSet::from_iter(queues.iter().map(|it| it.clone().run()));
        let supervise = async {
            loop {
                sleep(SAVE_INTERVAL).await;
                while let Some(ended) = tasks.try_join_next() {
                    ended.expect("a queue's task has panicked")?;
                }
                if let Err(error) = state.save(bookmarks(&queues)).await {
                    self.warnings.retrying(&error);
                }
                if tasks.is_empty() {
                    break Err(anyhow!(
                        "events may be missing, so nothing more is sent: see above"
                    ));
                }
            }
        };
        self.queues.during(&queues, supervise).await
    }
}

fn bookmarks(queues: &[Arc<Queue>]) -> state::Bookmarks {
    queues.iter().filter_map(|it| Some((it.name().into(), it.bookmark()?))).collect()
}
