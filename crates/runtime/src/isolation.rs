//! Noticing within a second that this server is cut off from a majority of the voters.
//!
//! Such a server can complete no request, so it refuses them all, and its clients go elsewhere. The
//! verdict rests on whom the server can hear, not on whether there is a leader, so requests wait
//! through an election as ever. It is a guess, and a wrong one costs a retry: safety rests on none of it.
//! `consensus` reaches the verdict. This module keeps it, and applies it to requests.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use shardwright_env::Env;
use tokio::sync::Notify;

use crate::watch::Watch;

/// A request that has taken this long begins to watch for the verdict. Most never pay for that.
const SLOW_REQUEST: Duration = Duration::from_millis(100);

pub struct Isolation {
    is_cut_off: Watch<bool>,
    slow_requests: AtomicUsize,
    request_became_slow: Notify,
}

/// Counts a slow request until this is dropped.
struct SlowRequest<'a>(&'a Isolation);

impl Drop for SlowRequest<'_> {
    fn drop(&mut self) {
        self.0.slow_requests.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Isolation {
    pub(crate) fn new() -> Isolation {
        Isolation {
            is_cut_off: Watch::new(false),
            slow_requests: AtomicUsize::new(0),
            request_became_slow: Notify::new(),
        }
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.get()
    }

    /// Records the verdict, and logs a change of it.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        match (self.is_cut_off(), is_cut_off) {
            (false, true) => tracing::warn!(
                event = "cut_off",
                "this server cannot reach a majority of the voters, and refuses requests"
            ),
            (true, false) => {
                tracing::info!(event = "cut_off_ended", "this server reaches a majority again")
            }
            _ => return,
        }
        self.is_cut_off.set(is_cut_off);
    }

    pub fn has_slow_requests(&self) -> bool {
        self.slow_requests.load(Ordering::Relaxed) > 0
    }

    /// Completes when a request becomes slow while no other is.
    pub fn request_became_slow(&self) -> impl Future<Output = ()> {
        self.request_became_slow.notified()
    }

    /// The result of `work`, unless it takes longer than `limit`, or this server is found to be cut off.
    pub async fn timeout<F: Future>(
        &self,
        env: &Env,
        limit: Duration,
        work: F,
    ) -> Option<F::Output> {
        let give_up = async {
            let deadline = env.now() + limit;
            env.sleep(SLOW_REQUEST.min(limit)).await;
            if self.slow_requests.fetch_add(1, Ordering::Relaxed) == 0 {
                self.request_became_slow.notify_one();
            }
            let _counted = SlowRequest(self);
            let verdict = self.is_cut_off.wait(|&is_cut_off| is_cut_off.then_some(()));
            env.timeout(deadline.saturating_sub(env.now()), verdict).await;
        };
        tokio::select! {
            biased;
            output = work => Some(output),
            () = give_up => None,
        }
    }
}
