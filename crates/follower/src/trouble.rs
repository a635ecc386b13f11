//! Telling the failures that pass from those that an operator has to mend.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardwright_client::Error;
use tracing::warn;

const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Whether a request failed for its key, its arguments or its cluster, so that repeating it is of no use.
pub fn is_denied(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| {
        matches!(error, Error::Invalid(_) | Error::OtherCluster(_)) || error.status() == Some(403)
    })
}

/// Keeps an outage from flooding the log.
#[derive(Default)]
pub struct Warnings {
    warned_at: Mutex<Option<Instant>>,
}

impl Warnings {
    /// Logs a failure that will be tried again, unless another has just been logged.
    pub fn retrying(&self, error: &anyhow::Error) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|warned_at| warned_at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            warn!("{error:#}; trying again");
        }
    }
}
