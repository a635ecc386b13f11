//! Detecting that this server is much slower than its peers, as opposed to the whole cluster being
//! busy.
//!
//! One slow server in 25 takes part in 4% of the reads, which is enough to set the 99th percentile.
//! But most of its work is not for its own clients, and other servers can do it instead. So a
//! server that is far behind the rest declares itself *slow*, and for a while is sent no shares and
//! asked for no fragments. Safety is unaffected, since the cover rule treats it as absent.

use std::time::Duration;

use shardwright_erasure::Shape;

/// A server whose lag is under this is never slow, however fast its peers are.
const LEAST_LAG: Duration = Duration::from_millis(40);
/// A server is far behind if its lag is over this many times the median of its peers'.
const FACTOR: u32 = 3;
/// A burst delays one or two pings, so a server must have been far behind for this long.
const PERSISTENCE: Duration = Duration::from_millis(700);
/// A slow server gets less work, so a low lag does not show that it has recovered. It takes work
/// again after this long. The period doubles, up to `LONGEST_PERIOD`, each time that it soon falls
/// behind again.
const FIRST_PERIOD: Duration = Duration::from_secs(4);
const LONGEST_PERIOD: Duration = Duration::from_secs(32);

/// How many servers may be slow at once: 3 in a set of 25. Each makes the others' shares larger.
pub fn max_slow_servers(shape: Shape) -> usize {
    usize::from(shape.faults()) / 4
}

/// Decides whether this server declares itself slow.
#[derive(Debug, Default)]
pub struct SlowDetector {
    /// Since when it has been far behind without a break.
    behind_since: Option<Duration>,
    /// It counts as slow until this time.
    until: Duration,
    /// The length of its latest period of counting as slow.
    period: Duration,
}

impl SlowDetector {
    /// Whether this server counts as slow now. `peers` has each live peer's lag, and whether it is
    /// slow.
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
