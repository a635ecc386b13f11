//! Telling a server that is much slower than its peers from a cluster that is merely busy.
//!
//! One slow server in 25 takes 4% of the requests, and so owns the slowest 1%. But most of its work
//! is not for its own clients, and others can do that instead. A server that finds itself far
//! behind the rest therefore says that it is *slow*, and is spared for a while. This is all
//! economy: a slow server is treated no worse than one that is away.

use std::time::Duration;

use shardwright_erasure::Shape;

/// A lag under this troubles nobody, however it compares.
const LEAST_LAG: Duration = Duration::from_millis(40);
/// How many times the median lag is far behind.
const FACTOR: u32 = 3;
/// A burst delays one or two pings, so a server must have been far behind for this long.
const PERSISTENCE: Duration = Duration::from_millis(700);
/// Being spared cures the lag, so it proves nothing. The server tries again after this long, and
/// after twice as long each time that it soon falls behind again.
const FIRST_PERIOD: Duration = Duration::from_secs(4);
const LONGEST_PERIOD: Duration = Duration::from_secs(32);

/// How many servers may be spared at once. Each makes the others' shares larger.
pub fn max_slow_servers(shape: Shape) -> usize {
    usize::from(shape.faults()) / 4
}

/// One server's judgement of itself.
#[derive(Debug, Default)]
pub struct SlowDetector {
    /// Since when it has been far behind without a break.
    behind_since: Option<Duration>,
    until: Duration,
    period: Duration,
}

impl SlowDetector {
    /// Whether to be slow now, given this server's lag, and each live peer's lag and slowness.
    pub fn judge(
        &mut self,
        shape: Shape,
        now: Duration,
        lag: Duration,
        peers: &[(Duration, bool)],
    ) -> bool {
        let mut lags: Vec<Duration> = peers.iter().map(|&(lag, _)| lag).collect();
        lags.sort_unstable();
        let is_behind =
            lags.get(lags.len() / 2).is_some_and(|&median| lag > LEAST_LAG.max(median * FACTOR));
        let go_first = peers.iter().filter(|&&(other, slow)| slow || other > lag).count();
        let absent = shape.servers() - 1 - peers.len();
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let is_relapse = now < self.until + self.period;
        let lasts = self.behind_since.is_some_and(|since| is_relapse || now >= since + PERSISTENCE);
        if lasts && go_first + absent / 2 < max_slow_servers(shape) {
            if now >= self.until {
                self.period =
                    if is_relapse { LONGEST_PERIOD.min(self.period * 2) } else { FIRST_PERIOD };
            }
            self.until = now + self.period;
        }
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(
        detector: &mut SlowDetector,
        second: u64,
        lag_ms: u64,
        usual_ms: u64,
        slow: usize,
    ) -> bool {
        let peers: Vec<_> =
            (0..24).map(|at| (Duration::from_millis(usual_ms), at < slow)).collect();
        detector.judge(
            Shape::new(25).unwrap(),
            Duration::from_secs(second),
            Duration::from_millis(lag_ms),
            &peers,
        )
    }

    #[test]
    fn only_a_few_that_are_far_behind_are_spared() {
        let is_spared = |lag_ms, usual_ms, slow| {
            let mut detector = SlowDetector::default();
            assert!(!judge(&mut detector, 1, lag_ms, usual_ms, slow), "it may be a burst");
            judge(&mut detector, 2, lag_ms, usual_ms, slow)
        };
        assert!(is_spared(100, 10, 2));
        assert!(!is_spared(100, 10, 3), "enough are spared already");
        assert!(!is_spared(500, 200, 0), "everyone is slow");
        assert!(!is_spared(20, 1, 0), "nobody would notice");
    }

    #[test]
    fn a_relapse_doubles_the_rest() {
        let mut detector = SlowDetector::default();
        let story = [(9, 100), (10, 100), (13, 1), (14, 1), (15, 100), (22, 1), (23, 1)];
        let verdicts = story.map(|(second, lag_ms)| judge(&mut detector, second, lag_ms, 1, 0));
        assert_eq!(verdicts, [false, true, true, false, true, true, false]);
    }
}
