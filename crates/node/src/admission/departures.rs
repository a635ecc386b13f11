//! Whether many clients are giving up on their uploads.
//!
//! While they wait for their answers, the limiter is enough for small values, and refuses promptly. But on
//! few cores or slow links even its minimum may take longer than they wait, and then nothing is stored.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_env::{Env, Moment};

/// So many uploads must be abandoned within a period. That then counts for one more.
const MANY: u32 = 32;
const PERIOD: Duration = Duration::from_secs(10);

pub(super) struct Departures {
    env: Env,
    count: Mutex<Count>,
}

#[derive(Default)]
struct Count {
    since: Moment,
    abandoned: u32,
    are_many_until: Moment,
}

/// An upload, which counts as abandoned if this is dropped before it has been answered.
pub(crate) struct Awaited(Option<Arc<Departures>>);

impl Departures {
    pub(super) fn new(env: &Env) -> Arc<Departures> {
        Arc::new(Departures { env: env.clone(), count: Mutex::default() })
    }

    pub(super) fn watch(self: &Arc<Self>) -> Awaited {
        Awaited(Some(self.clone()))
    }

    pub(super) fn are_many(&self) -> bool {
        self.env.now() < self.count.lock().are_many_until
    }
}

impl Count {
    fn note(&mut self, now: Moment) {
        if now > self.since + PERIOD {
            (self.since, self.abandoned) = (now, 0);
        }
        self.abandoned += 1;
        if self.abandoned == MANY {
            *self = Count { since: now, abandoned: 0, are_many_until: now + PERIOD };
        }
    }
}

impl Awaited {
    pub(crate) fn take(&mut self) -> Awaited {
        Awaited(self.0.take())
    }

    pub(crate) fn note_answer(&mut self) {
        self.0 = None;
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        if let Some(departures) = &self.0 {
            departures.count.lock().note(departures.env.now());
        }
    }
}
