//! Refusing requests within a second of being cut off from a majority of the voters.
//!
//! Such a server can complete no request, so it fails them all, and its clients go elsewhere. The
//! test is which voters it can hear, not whether there is a leader, so requests still wait through
//! an election. A wrong guess costs only a retry: safety does not depend on it.
//!
//! `consensus/src/isolation.rs` decides whether the server is cut off. This module holds that
//! decision, and applies it to requests.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures_lite::future::or;
use shardwright_env::Env;
use tokio::sync::Notify;

use crate::watch::Watch;

/// A request starts to watch for isolation only after this long, so most requests pay nothing for
/// it.
const SLOW_REQUEST: Duration = Duration::from_millis(100);

/// Whether this server is cut off, and how many requests are slow enough to care.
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

    /// Whether this server has found that it cannot reach a majority of the voters.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.get()
    }

    /// Records whether the server is cut off, and logs a change.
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

    /// Whether any request has been waiting for more than 100 ms.
    pub fn has_slow_requests(&self) -> bool {
        self.slow_requests.load(Ordering::Relaxed) > 0
    }

    /// Completes when a request becomes slow while no other is.
    pub fn request_became_slow(&self) -> impl Future<Output = ()> {
        self.request_became_slow.notified()
    }

    /// The result of `work`, unless it takes longer than `limit`, or this server is found to be cut
    /// off.
    ///
    /// As an `async fn` it would hold `work` twice, and each caller's future would double in size.
    pub fn timeout<F: Future>(
        &self,
        env: &Env,
        limit: Duration,
        work: F,
    ) -> impl Future<Output = Option<F::Output>> {
        let give_up = async move {
            let deadline = env.now() + limit;
            env.sleep(SLOW_REQUEST.min(limit)).await;
            if self.slow_requests.fetch_add(1, Ordering::Relaxed) == 0 {
                self.request_became_slow.notify_one();
            }
            let _counted = SlowRequest(self);
            let verdict = self.is_cut_off.wait(|&is_cut_off| is_cut_off.then_some(()));
            env.timeout(deadline.saturating_sub(env.now()), verdict).await;
            None
        };
        or(work.map(Some), give_up)
    }
}
