//! Publishes one stream from the directories of several encoders.
//!
//! For each playlist or manifest under the inputs, one of the same name is kept under the output. It lists only
//! copies, each of which is written once under a name of its own. It is replaced on condition, together with
//! a note of how far its input has been read. So nothing that viewers have seen can change, wherever a process
//! is killed and however many run. Timers only choose which input comes next.
//!
//! 1. `session` follows the log, and wakes the task of each name that a line concerns.
//! 2. That task, in `playlist`, reads what has changed, and has `hls` or `dash` draft the next version.
//! 3. They copy through a `step`, and choose their input on the `board`, so that renditions change together.
//! 4. `content` checks the draft against the last version, before `playlist` writes it.
//! 5. The `janitor` deletes the copies that no version can list again.

mod board;
mod content;
mod context;
mod dash;
mod dates;
mod hls;
mod janitor;
mod metrics;
mod place;
mod playlist;
mod session;
mod step;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use itertools::Itertools;
use parking_lot::Mutex;
use prometheus::proto::MetricFamily;
use shardwright_client::{Client, Config};
use shardwright_follower::{Turn, is_denied};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::context::Context;
pub use crate::context::Options;
pub use crate::place::Directory;
use crate::session::Session;

/// The key under the output by which copies of the command take turns.
const TURN_NAME: &str = ".shardwright-join";
/// The timeout of a small request. It must exceed the two seconds between the log's heartbeats.
const QUICK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// One copy of the command, at work or standing by.
pub struct Join {
    context: Arc<Context>,
    session: Mutex<Option<Arc<Session>>>,
}

impl Join {
    /// Checks the options. It sends nothing.
    pub fn new(options: Options, endpoints: &[String], config: &Config) -> Result<Join> {
        ensure!(!options.inputs.is_empty(), "there is no input");
        for (one, other) in options.directories().tuple_combinations() {
            ensure!(
                !one.contains(other) && !other.contains(one),
                "{one} and {other} overlap, but the output and each input need a directory of their own"
            );
        }
        let quick = Client::new(endpoints, &config.clone().with_timeout(QUICK_TIMEOUT))?;
        let patient = Client::new(endpoints, config)?;
        let context = Context::new(options, quick.routing_by_key(), patient.routing_by_key());
        Ok(Join { context: Arc::new(context), session: Mutex::default() })
    }

    /// Works or stands by until `stop`, through any outage. It fails only when an operator has to act.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let Context { options, quick, janitor, .. } = &*self.context;
        let mut turn = Turn::new(quick, &options.output.bucket, &options.output.key(TURN_NAME));
        let outcome = tokio::select! {
            outcome = self.take_turns(&mut turn) => outcome,
            never = janitor.run(quick, &options.output) => never,
            () = stop => Ok(()),
        };
        // Without this, a standby merely waits longer.
        let _ = timeout(QUICK_TIMEOUT, turn.give_up()).await;
        outcome
    }

    /// Its metrics.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        let session = self.session.lock().clone();
        self.context.metrics.gather(&self.context.options.inputs, session.map(|it| it.report()))
    }

    async fn take_turns(&self, turn: &mut Turn) -> Result<()> {
        self.persist(|| self.check_buckets()).await?;
        loop {
            turn.take().await?;
            info!("publishing {}", self.context.options.output);
            let outcome = tokio::select! {
                outcome = turn.keep() => outcome,
                outcome = self.work() => outcome,
            };
            *self.session.lock() = None;
            outcome?;
            warn!("another copy has taken over");
        }
    }

    /// Fails at a mistyped bucket or a key that may not read it, before anything is written.
    async fn check_buckets(&self) -> Result<()> {
        for bucket in self.context.options.directories().map(|it| &it.bucket).unique() {
            let exists = self.context.quick.has_bucket(bucket).await;
            if !exists.with_context(|| format!("looking for the bucket {bucket}"))? {
                Err(shardwright_client::Error::Invalid(format!("there is no bucket {bucket}")))?;
            }
        }
        Ok(())
    }

    /// It returns only with an error.
    async fn work(&self) -> Result<()> {
        loop {
            let session = async || {
                let session = Session::begin(self.context.clone()).await?;
                *self.session.lock() = Some(session.clone());
                session.run().await
            };
            self.persist(session).await?;
            self.context.metrics.gaps.inc();
            warn!(
                "reading every playlist again; segments that the inputs no longer list are missed"
            );
        }
    }

    async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            match attempt().await {
                Err(error) if !is_denied(&error) => self.context.warnings.retrying(&error),
                outcome => return outcome,
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
