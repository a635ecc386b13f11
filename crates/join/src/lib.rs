//! Publishes one stream from the directories of several encoders.
//!
//! For each playlist or manifest under the inputs, one of the same name is kept under the output. It lists only
//! copies, each of which is written once under a name of its own. It is replaced on condition, together with
//! a note of how far its input has been read. So nothing that viewers have seen can change, wherever a process
//! is killed and however many run. Timers only choose which input comes next.
//!
//! 1. `session` follows the log, and wakes the task of each name that a line concerns.
//! 2. That task, in `playlist`, reads the `inputs` that have changed, and has `hls` or `dash` draft the next version.
//! 3. They copy `files` in a `step`, and choose their input on the `board`, so that renditions change together.
//! 4. `content` checks the draft against the last version, before `playlist` writes it.
//! 5. The `janitor` deletes the copies that no version can list again.

mod board;
mod content;
mod context;
mod dash;
mod deleted;
mod files;
mod hls;
mod inputs;
mod janitor;
mod metrics;
mod packed;
mod playlist;
mod session;
mod step;

use std::pin::pin;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use prometheus::proto::MetricFamily;
use shardwright_client::{Client, Config};
use shardwright_follower::{QUICK_TIMEOUT, Shown, Turn, require_bucket};
use tracing::{info, warn};

use crate::context::Context;
pub use crate::context::Options;
use crate::session::Session;

/// The key under the output by which copies of the command take turns.
const TURN_NAME: &str = ".shardwright-join";

/// One copy of the command, at work or standing by.
pub struct Join {
    context: Arc<Context>,
    session: Shown<Session>,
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
        Ok(Join { context: Arc::new(context), session: Shown::default() })
    }

    /// Works or stands by until `stop`, through any outage. It fails only when an operator has to act.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let Context { options, quick, janitor, warnings, .. } = &*self.context;
        let mut stop = pin!(stop);
        let buckets = options.directories().map(|it| &it.bucket).unique();
        tokio::select! {
            found = try_join_all(buckets.map(|it| warnings.persist(|| require_bucket(quick, it)))) => found?,
            () = &mut stop => return Ok(()),
        };
        let turn = Turn::new(quick, &options.output.bucket, &options.output.key(TURN_NAME))
            .noting_arrival(self.context.arrived_at.clone());
        tokio::select! {
            outcome = turn.work(|| self.work(), stop) => outcome,
            never = janitor.run(quick, &options.output) => never,
        }
    }

    /// Its metrics.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        let session = self.session.get();
        self.context.metrics.gather(&self.context.options.inputs, session.map(|it| it.report()))
    }

    /// It returns only with an error.
    async fn work(&self) -> Result<()> {
        info!("publishing {}", self.context.options.output);
        loop {
            let session = async || {
                let session = Session::begin(self.context.clone()).await?;
                self.session.during(&session, session.run()).await
            };
            self.context.warnings.persist(session).await?;
            self.context.metrics.gaps.inc();
            warn!(
                "reading every playlist again; segments that the inputs no longer list are missed"
            );
        }
    }
}
