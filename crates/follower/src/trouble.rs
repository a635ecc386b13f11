//! Telling the failures that pass from those that an operator has to mend.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use shardwright_client::{Client, Error};
use tokio::time::sleep;
use tracing::warn;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Whether a request failed for its key, its arguments or its cluster, so that repeating it is of no use.
pub fn is_denied(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| {
        matches!(error, Error::Invalid(_) | Error::OtherCluster(_)) || error.status() == Some(403)
    })
}

/// Is denied at a mistyped bucket, or a key that may not read it.
pub async fn require_bucket(client: &Client, bucket: &str) -> Result<()> {
    match client
        .has_bucket(bucket)
        .await
        .with_context(|| format!("looking for the bucket {bucket}"))?
    {
        true => Ok(()),
        false => Err(Error::Invalid(format!("there is no bucket {bucket}")).into()),
    }
}

/// Keeps an outage from flooding the log.
#[derive(Default)]
pub struct Warnings {
    warned_at: Mutex<Option<Instant>>,
}

impl Warnings {
    /// Repeats an attempt until it succeeds or [is denied](is_denied).
    pub async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            match attempt().await {
                Err(error) if !is_denied(&error) => self.retrying(&error),
                outcome => return outcome,
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Logs a failure that will be tried again, unless another has just been logged.
    pub fn retrying(&self, error: &anyhow::Error) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|warned_at| warned_at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            warn!("{error:#}; trying again");
        }
    }
}
