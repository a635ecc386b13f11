//! Requests to the store that holds the copy.
//!
//! Retries happen here and not in the client, because the mirror must know whether any attempt at a
//! write went unanswered, even if a later one succeeded.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use shardwright_client::{Client, Error, Result, Retries};
use tokio::time::sleep;

use crate::Store;

/// How long a worker retries with the bytes that it has. Giving up sooner would read the source
/// again and again during an outage of the destination.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

pub struct Destination {
    /// This client makes one attempt at each request, and turns to another server after a failure.
    pub client: Client,
    has_unanswered_write: AtomicBool,
}

impl Destination {
    pub fn new(store: &Store) -> Result<Destination> {
        let retries = Retries { give_up_after: Duration::ZERO, repeat_overwrites: true };
        let client = Client::with_retries(&store.endpoints, &store.config, retries)?;
        Ok(Destination { client, has_unanswered_write: AtomicBool::new(false) })
    }

    /// Makes a request that does not change what a key holds, and so does no harm if it comes late.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let began = Instant::now();
        let mut backoff = FIRST_BACKOFF;
        loop {
            match attempt().await {
                Err(error) if is_worth_repeating(&error) && began.elapsed() < RETRY_TIMEOUT => {}
                outcome => return outcome,
            }
            sleep(backoff).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Makes a request that changes what a key holds.
    pub async fn write<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let attempt = &attempt;
        self.ask(|| async move {
            let outcome = attempt().await;
            if outcome.as_ref().is_err_and(Error::may_have_happened) {
                self.has_unanswered_write.store(true, Ordering::Relaxed);
            }
            outcome
        })
        .await
    }

    /// Whether a write since the last call may yet take effect.
    pub fn take_unanswered_write(&mut self) -> bool {
        std::mem::take(self.has_unanswered_write.get_mut())
    }
}

/// Some stores say "slow down" with 429.
fn is_worth_repeating(error: &Error) -> bool {
    error.is_transient() || error.status() == Some(429)
}
