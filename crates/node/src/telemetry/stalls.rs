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
    /// When the timer last ran, and the recent stall as of then.
    seen: Mutex<Option<(Moment, Option<Stall>)>>,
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
        let mut stall: Option<Stall> = None;
        loop {
            *self.seen.lock() = Some((env.now(), stall));
            env.sleep(TICK).await;
            let was_news = stall.is_some_and(|it| it.is_news);
            stall =
                self.recent(env.now()).map(|it| Stall { is_news: it.is_news && !was_news, ..it });
            if was_news || stall.is_some_and(|it| it.is_news) {
                self.news.notify_one();
            }
        }
    }

    /// It tells of a stall that has just ended even if the timer has yet to run, so that no ping denies it.
    pub(super) fn recent(&self, now: Moment) -> Option<Stall> {
        let (seen_at, before) = (*self.seen.lock())?;
        let before = before.filter(|stall| now < stall.ended_at + MEMORY);
        match now.saturating_sub(seen_at + TICK) {
            length if length < LEAST_STALL => before,
            length => Some(Stall { ended_at: now, length, is_news: before.is_none() }),
        }
    }

    /// Waits until peers should be told of a stall, or it should be judged.
    pub(super) async fn changed(&self) {
        self.news.notified().await;
    }
}
