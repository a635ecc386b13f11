//! Refusing work that would only wait.
//!
//! A limit in bytes cannot do this, since what is a moment's work for one cluster is many seconds'
//! for another. So the backlog is measured against the rate at which it has been clearing. A burst
//! is not overload, so nothing is refused until the backlog has stayed too long for a while. From
//! then on it is held at its limit, until the load has clearly fallen.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Error, Result};
use shardwright_host::{Host, Moment};

/// What a request weighs beyond its bytes.
const REQUEST_BYTES: u64 = 16 << 10;
/// A backlog under this is never too long: it is what keeps the disks and links busy.
const LEAST_BYTES: u64 = 8 << 20;
const SAMPLE: Duration = Duration::from_millis(100);

pub(crate) struct Backlog {
    host: Host,
    gauge: Mutex<Gauge>,
}

#[derive(Default)]
struct Gauge {
    limit: Duration,
    bytes: u64,
    /// A moving average of the rate of clearing.
    bytes_per_s: u64,
    sample_start: Moment,
    sample_bytes: u64,
    /// When the backlog passed its limit, unless it has since been well under it.
    too_long_since: Option<Moment>,
    /// When each piece of work entered, oldest first.
    entered: BTreeMap<u64, Moment>,
    entries: u64,
}

/// Work that is in the backlog until this is dropped.
pub(crate) struct Queued {
    backlog: Arc<Backlog>,
    number: u64,
    bytes: u64,
}

impl Backlog {
    pub(crate) fn new(host: Host, limit_ms: u64) -> Arc<Backlog> {
        let gauge = Gauge { limit: Duration::from_millis(limit_ms), ..Gauge::default() };
        Arc::new(Backlog { host, gauge: Mutex::new(gauge) })
    }

    /// Fails if new work should be turned away.
    pub(crate) fn admit(&self) -> Result<()> {
        let (now, gauge) = (self.host.now(), self.gauge.lock());
        (gauge.admits(now) || !gauge.is_late(now)).then_some(()).ok_or(Error::Overloaded)
    }

    pub(crate) fn enter(self: &Arc<Self>, bytes: usize) -> Queued {
        let bytes = bytes as u64 + REQUEST_BYTES;
        let (now, gauge) = (self.host.now(), &mut *self.gauge.lock());
        gauge.note(now, bytes, 0);
        gauge.entries += 1;
        gauge.entered.insert(gauge.entries, now);
        Queued { backlog: self.clone(), number: gauge.entries, bytes }
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        let mut gauge = self.backlog.gauge.lock();
        gauge.note(self.backlog.host.now(), 0, self.bytes);
        gauge.entered.remove(&self.number);
    }
}

impl Gauge {
    fn admits(&self, now: Moment) -> bool {
        self.bytes <= self.clearable_bytes()
            || self.too_long_since.is_none_or(|since| now <= since + self.limit / 4)
    }

    /// A server that is short of work clears it slowly for that reason alone. So the rate is
    /// believed only while something has really waited long.
    fn is_late(&self, now: Moment) -> bool {
        self.entered.first_key_value().is_some_and(|(_, &since)| now > since + self.limit)
    }

    fn clearable_bytes(&self) -> u64 {
        LEAST_BYTES.max(self.bytes_per_s.saturating_mul(self.limit.as_millis() as u64) / 1000)
    }

    fn note(&mut self, now: Moment, entered_bytes: u64, cleared_bytes: u64) {
        self.bytes = self.bytes + entered_bytes - cleared_bytes;
        self.sample_bytes += cleared_bytes;
        let elapsed = now.saturating_sub(self.sample_start);
        if elapsed >= SAMPLE {
            let rate = self.sample_bytes * 1000 / elapsed.as_millis() as u64;
            self.bytes_per_s = (self.bytes_per_s * 3 + rate) / 4;
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
        if self.bytes > self.clearable_bytes() {
            self.too_long_since.get_or_insert(now);
        } else if self.bytes < self.clearable_bytes() / 4 {
            self.too_long_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEARED_PER_MS: u64 = 100_000;

    /// Offers so many times what can be cleared, for so many milliseconds each. Returns the bytes
    /// refused and the longest wait in milliseconds, both during the last of these phases.
    fn offer(phases: &[(f64, u64)]) -> (u64, u64) {
        let mut gauge = Gauge { limit: Duration::from_millis(400), ..Gauge::default() };
        let (mut now, mut outcome) = (Duration::ZERO, (0, 0));
        for &(load, ms) in phases {
            outcome = (0, 0);
            for _ in 0..ms {
                now += Duration::from_millis(1);
                let offered = (load * CLEARED_PER_MS as f64) as u64;
                let entered = if gauge.admits(now) { offered } else { 0 };
                gauge.note(now, entered, gauge.bytes.min(CLEARED_PER_MS));
                let wait_ms = gauge.bytes / CLEARED_PER_MS;
                outcome = (outcome.0 + offered - entered, outcome.1.max(wait_ms));
            }
        }
        outcome
    }

    #[test]
    fn a_burst_is_not_refused() {
        assert_eq!(offer(&[(0.5, 2000), (4.0, 150)]).0, 0);
    }

    #[test]
    fn under_overload_only_the_excess_is_refused_and_the_wait_stays_at_the_limit() {
        for load in [2.0, 10.0] {
            let (refused, wait_ms) = offer(&[(load, 3000), (load, 2000)]);
            assert!((380..=420).contains(&wait_ms), "{wait_ms}");
            assert!(refused as f64 <= (load - 0.99) * (2000 * CLEARED_PER_MS) as f64);
        }
    }

    #[test]
    fn after_overload_bursts_are_welcome_again() {
        assert_eq!(offer(&[(2.0, 3000), (0.5, 2000), (4.0, 150)]).0, 0);
    }
}
