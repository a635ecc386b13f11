//! Refusing work that would only wait.
//!
//! A limit in bytes cannot do this, since what is a moment's work for one cluster is many seconds'
//! for another. So the backlog is measured against the rate at which it has been clearing. A burst
//! is not overload, so nothing is refused until the backlog has stayed too long for a while.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Error, Result};
use shardwright_host::{Host, Moment};

/// What a request weighs beyond its bytes.
const REQUEST_BYTES: u64 = 16 << 10;
/// A backlog under this is never too long: it is what keeps the disks and links busy.
const LEAST_BYTES: u64 = 4 << 20;
const SAMPLE: Duration = Duration::from_millis(250);

pub(crate) struct Backlog {
    host: Host,
    limit: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bytes: u64,
    /// The best recent rate. It fades, so that it follows a cluster that has become slower.
    bytes_per_s: u64,
    sample_start: Moment,
    sample_bytes: u64,
    too_long_since: Option<Moment>,
}

/// Work that is in the backlog until this is dropped.
pub(crate) struct Queued {
    backlog: Arc<Backlog>,
    bytes: u64,
}

impl Backlog {
    pub(crate) fn new(host: Host, limit_ms: u64) -> Arc<Backlog> {
        Arc::new(Backlog { host, limit: Duration::from_millis(limit_ms), state: Mutex::default() })
    }

    /// Fails if new work should be turned away.
    pub(crate) fn admit(&self) -> Result<()> {
        match self.state.lock().too_long_since {
            Some(since) if self.host.since(since) > self.limit / 2 => Err(Error::Overloaded),
            _ => Ok(()),
        }
    }

    pub(crate) fn enter(self: &Arc<Self>, bytes: usize) -> Queued {
        let bytes = bytes as u64 + REQUEST_BYTES;
        self.update(|state| state.bytes += bytes);
        Queued { backlog: self.clone(), bytes }
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let (now, mut state) = (self.host.now(), self.state.lock());
        change(&mut state);
        let elapsed = now.saturating_sub(state.sample_start);
        if elapsed >= SAMPLE {
            let rate = state.sample_bytes * 1000 / elapsed.as_millis() as u64;
            state.bytes_per_s = rate.max((state.bytes_per_s * 3 + rate) / 4);
            (state.sample_start, state.sample_bytes) = (now, 0);
        }
        let clearable = LEAST_BYTES.max(state.bytes_per_s * self.limit.as_millis() as u64 / 1000);
        state.too_long_since =
            (state.bytes > clearable).then(|| state.too_long_since.unwrap_or(now));
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.backlog.update(|state| {
            state.bytes -= self.bytes;
            state.sample_bytes += self.bytes;
        });
    }
}
