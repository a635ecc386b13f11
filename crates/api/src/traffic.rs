//! Client traffic and latency, for the status.
//!
//! The front end counts requests on its server's [`Meter`]. The difference between two readings is
//! a [`Tally`], and tallies add up over servers and sets. Percentiles do not, so a tally keeps a
//! histogram, and the percentiles are computed last, in [`Traffic`].

use std::array;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKETS: usize = 32;
/// Each bucket ends √2 times later than the last: from 0.49 ms, through 250 ms, to 22 s.
const EDGES_US: [u64; BUCKETS] = {
    let (mut edges, mut at) = ([0; BUCKETS], 0);
    while at < BUCKETS {
        edges[at] = ((if at % 2 == 0 { 250_000 } else { 353_553 }) << (at / 2)) >> 9;
        at += 1;
    }
    edges
};

/// The requests for values that were answered lately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// How far back this looks.
    pub seconds: u64,
    /// Puts, parts and appends.
    pub writes: RequestStats,
    /// Gets.
    pub reads: RequestStats,
}

/// The recent writes, or the recent reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestStats {
    /// The number of requests that succeeded.
    pub requests: u64,
    /// Their values' bytes.
    pub bytes: u64,
    /// The number that got a 5xx answer, or whose client disconnected first.
    pub failures: u64,
    /// The median latency of the successful requests, if there were any.
    pub p50_us: Option<u64>,
    /// Their 99th percentile latency.
    pub p99_us: Option<u64>,
}

/// One server's running counts.
#[derive(Default)]
pub struct Meter {
    /// Puts, parts and appends.
    pub writes: RequestCounters,
    /// Gets.
    pub reads: RequestCounters,
}

/// The counters for writes, or for reads. They may wrap around, since only differences are used.
#[derive(Default)]
pub struct RequestCounters {
    bytes: AtomicU64,
    failures: AtomicU32,
    waits: [AtomicU32; BUCKETS],
}

/// A reading of a [`Meter`], the difference of two, or a sum of differences.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    writes: Counts,
    reads: Counts,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Counts {
    bytes: u64,
    failures: u32,
    waits: [u32; BUCKETS],
}

impl Meter {
    /// What has been counted so far.
    pub fn read(&self) -> Tally {
        Tally { writes: self.writes.read(), reads: self.reads.read() }
    }
}

impl RequestCounters {
    /// Counts a request that succeeded.
    pub fn served(&self, bytes: u64, wait: Duration) {
        let wait_us = wait.as_micros() as u64;
        let bucket = EDGES_US.partition_point(|&edge| edge < wait_us).min(BUCKETS - 1);
        self.waits[bucket].fetch_add(1, Relaxed);
        self.bytes.fetch_add(bytes, Relaxed);
    }

    /// Counts a request that failed with a 5xx answer, or was abandoned.
    pub fn failed(&self) {
        self.failures.fetch_add(1, Relaxed);
    }

    fn read(&self) -> Counts {
        Counts {
            bytes: self.bytes.load(Relaxed),
            failures: self.failures.load(Relaxed),
            waits: array::from_fn(|at| self.waits[at].load(Relaxed)),
        }
    }
}

impl Tally {
    /// What has been counted since an earlier reading of the same meter.
    pub fn since(self, earlier: Tally) -> Tally {
        self.combine(earlier, u64::wrapping_sub)
    }

    /// The two together.
    pub fn plus(self, other: Tally) -> Tally {
        self.combine(other, u64::wrapping_add)
    }

    /// Sums up what was counted over `window`.
    pub fn traffic(&self, window: Duration) -> Traffic {
        Traffic {
            seconds: window.as_secs(),
            writes: self.writes.stats(),
            reads: self.reads.stats(),
        }
    }

    fn combine(self, other: Tally, by: fn(u64, u64) -> u64) -> Tally {
        let narrow = |a: u32, b: u32| by(a.into(), b.into()) as u32;
        let counts = |a: Counts, b: Counts| Counts {
            bytes: by(a.bytes, b.bytes),
            failures: narrow(a.failures, b.failures),
            waits: array::from_fn(|at| narrow(a.waits[at], b.waits[at])),
        };
        Tally { writes: counts(self.writes, other.writes), reads: counts(self.reads, other.reads) }
    }
}

impl Counts {
    fn stats(&self) -> RequestStats {
        let requests = self.waits.iter().copied().map(u64::from).sum::<u64>();
        let percentile = |percent: u64| self.wait_us((requests * percent).div_ceil(100));
        let (bytes, failures) = (self.bytes, self.failures.into());
        RequestStats { requests, bytes, failures, p50_us: percentile(50), p99_us: percentile(99) }
    }

    /// The latency of the `rank`th fastest request, interpolated linearly within its bucket.
    fn wait_us(&self, mut rank: u64) -> Option<u64> {
        let mut start = 0;
        for (count, end) in self.waits.map(u64::from).into_iter().zip(EDGES_US) {
            if count > 0 && rank <= count {
                return Some(start + (end - start) * rank / count);
            }
            (rank, start) = (rank - count, end);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_of_all_servers_requests_together() {
        let (quick, slow) = (Meter::default(), Meter::default());
        slow.writes.served(7, Duration::from_secs(3600));
        let earlier = slow.read();
        (0..980).for_each(|_| quick.writes.served(10, Duration::from_millis(10)));
        (0..20).for_each(|_| slow.writes.served(10, Duration::from_millis(300)));
        slow.writes.failed();

        let traffic = quick.read().plus(slow.read().since(earlier)).traffic(Duration::ZERO);
        let RequestStats { requests, bytes, failures, p50_us, p99_us } = traffic.writes;
        assert_eq!((requests, bytes, failures), (1000, 10_000, 1));
        assert!((7_800..11_100).contains(&p50_us.unwrap()), "{p50_us:?}");
        assert!((250_001..353_554).contains(&p99_us.unwrap()), "{p99_us:?}");
        assert_eq!(traffic.reads, RequestStats::default());
    }

    #[test]
    fn a_count_may_wrap_around() {
        let meter = Meter::default();
        meter.reads.waits[0].store(u32::MAX, Relaxed);
        let earlier = meter.read();
        (0..3).for_each(|_| meter.reads.served(1, Duration::ZERO));
        assert_eq!(meter.read().since(earlier).traffic(Duration::ZERO).reads.requests, 3);
    }
}
