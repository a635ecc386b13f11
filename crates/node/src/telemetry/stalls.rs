//! Noticing that this process has stood still, as it does when its host gives the processors to others.
//!
//! Pings are too seldom to show every stall, so a timer runs more often, and sees how late it is.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::policy::slowness::LEAST_STALL;
use shardwright_env::{Env, Moment};
use tokio::sync::Notify;

/// This is also how long peers get to tell of a stall that they had too.
const TICK: Duration = Duration::from_millis(50);
/// A stall is recent for this long.
const MEMORY: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Stalls {
    last: Mutex<Option<Stall>>,
    news: Notify,
}

#[derive(Clone, Copy)]
pub(super) struct Stall {
    ended_at: Moment,
    pub(super) length: Duration,
    /// Whether it came after a calm, and peers have had no time yet to tell of theirs.
    pub(super) is_news: bool,
}

impl Stalls {
    pub(super) async fn watch(self: Arc<Self>, env: Env) {
        loop {
            let began = env.now();
            env.sleep(TICK).await;
            let (ended_at, length) = (env.now(), env.since(began).saturating_sub(TICK));
            let before = self.recent(ended_at);
            let stall = match length >= LEAST_STALL {
                true => Some(Stall { ended_at, length, is_news: before.is_none() }),
                false => before.map(|stall| Stall { is_news: false, ..stall }),
            };
            *self.last.lock() = stall;
            if [before, stall].iter().flatten().any(|stall| stall.is_news) {
                self.news.notify_one();
            }
        }
    }

    pub(super) fn recent(&self, now: Moment) -> Option<Stall> {
        self.last.lock().filter(|stall| now < stall.ended_at + MEMORY)
    }

    /// Waits until peers should be told of a stall, or it should be judged.
    pub(super) async fn changed(&self) {
        self.news.notified().await;
    }
}
