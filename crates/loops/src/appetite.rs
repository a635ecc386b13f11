//! How many cores the process takes. Thrift is for a server that about one thread can serve: one that
//! needs several would only wait longer for them.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Up to this many cores a server may be fully thrifty, and from that many not at all.
const FEW_CORES: f64 = 1.25;
const MANY_CORES: f64 = 2.0;

/// When the process's CPU time was last noted, and what it was.
#[derive(Default)]
pub(crate) struct Appetite(Option<(Instant, Duration)>);

impl Appetite {
    /// The most thrift that suits what the process has used since the last call.
    pub fn most_thrift(&mut self, now: Instant, used: Duration) -> f64 {
        let last = self.0.replace((now, used)).filter(|&(at, _)| at < now);
        let Some((at, used_before)) = last else { return 1.0 };
        let cores = used.saturating_sub(used_before).div_duration_f64(now - at);
        ((MANY_CORES - cores) / (MANY_CORES - FEW_CORES)).clamp(0.0, 1.0)
    }
}

pub(crate) fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_is_not_thrifty_while_it_needs_two_cores() {
        let (mut appetite, began) = (Appetite::default(), Instant::now());
        let allowed = [[0, 0], [8, 8], [16, 21], [24, 60], [32, 61]].map(|seconds| {
            let [passed, used] = seconds.map(Duration::from_secs);
            appetite.most_thrift(began + passed, used)
        });
        assert_eq!(allowed, [1.0, 1.0, 0.5, 0.0, 1.0]);
    }
}
