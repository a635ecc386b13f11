//! Detecting that this server is much slower than its peers, as opposed to the whole cluster being
//! busy.
//!
//! One slow server in 25 takes part in 4% of the reads, which is enough to set the 99th percentile.
//! But most of its work is not for its own clients, and other servers can do it instead. So a
//! server that is far behind the rest declares itself *slow*, and for a while is sent no shares and
//! asked for no fragments. It hands over the lead, and fails the health checks of balancers.
//! Safety is unaffected, since the cover rule treats it as absent.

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
/// One such stall is enough. The next will show whether or not the server has work, so it takes work again soon.
pub const LEAST_STALL: Duration = Duration::from_millis(100);
const REST_AFTER_STALL: Duration = Duration::from_millis(1500);
/// Under overload the busiest server seems to stall, and so would the next to get its work. So a stall must
/// be this many times the highest median of the peers' lags, of which each judgement forgets a tenth.
const STALL_FACTOR: u32 = 8;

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
    /// It also counts as slow until this time, because of a stall.
    rests_until: Duration,
    /// The highest recent median of its peers' lags.
    unrest: Duration,
}

/// What a server has measured of itself.
#[derive(Clone, Copy, Debug)]
pub struct Delays {
    /// The longer of its round trips and its disk's delay.
    pub lag: Duration,
    /// Its longest recent stall, of those that are old enough for its peers to have told of theirs.
    pub stall: Duration,
    /// Whether it is the leader. Every request then has these delays, so it needs no free place to declare itself.
    pub leads: bool,
}

impl SlowDetector {
    /// Whether this server counts as slow now. `peers` has each live peer's lag, and whether it is
    /// slow.
    pub fn judge(
        &mut self,
        shape: Shape,
        now: Duration,
        Delays { lag, stall, leads }: Delays,
        peers: &[(Duration, bool)],
    ) -> bool {
        let mut lags: Vec<Duration> = peers.iter().map(|&(lag, _)| lag).collect();
        lags.sort_unstable();
        let median = lags.get(lags.len() / 2).copied();
        self.unrest = median.unwrap_or_default().max(self.unrest * 9 / 10);
        let far = median.map_or(Duration::MAX, |median| LEAST_LAG.max(median * FACTOR));
        let (is_behind, has_stalled) =
            (lag > far, stall >= LEAST_STALL.max(self.unrest * STALL_FACTOR));
        // With most of the fault bound used up, the others cannot do without it.
        let absent = shape.servers() - 1 - peers.len();
        let too_many = absent.saturating_sub(usize::from(shape.faults()) / 2);
        let places = max_slow_servers(shape).saturating_sub(too_many / 2);
        let go_first =
            peers.iter().filter(|&&(other, slow)| other > lag || slow && other > far).count();
        // One that is only resting leaves its place to one that is behind now.
        let is_crowded = peers.iter().filter(|&&(_, slow)| slow).count() >= places;
        if is_crowded && !is_behind && !has_stalled {
            (self.until, self.rests_until) = (self.until.min(now), self.rests_until.min(now));
        }
        // It may be the leader, which must hand over even if its peers count only others as slow.
        if has_stalled && places > 0 {
            self.rests_until = now + REST_AFTER_STALL;
        }
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let is_relapse = now < self.until + self.period;
        let lasts = self.behind_since.is_some_and(|since| is_relapse || now >= since + PERSISTENCE);
        if lasts && (go_first < places || leads && max_slow_servers(shape) > 0) {
            if now >= self.until {
                self.period =
                    if is_relapse { LONGEST_PERIOD.min(self.period * 2) } else { FIRST_PERIOD };
            }
            self.until = now + self.period;
        }
        now < self.until.max(self.rests_until)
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
        let peer =
            |at| (Duration::from_millis(if at < slow { lag_ms } else { usual_ms }), at < slow);
        let peers: Vec<_> = (0..24).map(peer).collect();
        detector.judge(
            Shape::new(25).unwrap(),
            Duration::from_secs(second),
            Delays { lag: Duration::from_millis(lag_ms), stall: Duration::ZERO, leads: false },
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

    /// `peers` has groups of them: how many, their lag, and whether they are slow.
    fn judge_stall(
        detector: &mut SlowDetector,
        at_ms: u64,
        stall_ms: u64,
        peers: &[(usize, u64, bool)],
    ) -> bool {
        let ms = Duration::from_millis;
        let peers = Vec::from_iter(
            peers.iter().flat_map(|&(count, lag_ms, slow)| vec![(ms(lag_ms), slow); count]),
        );
        detector.judge(
            Shape::new(25).unwrap(),
            ms(at_ms),
            Delays { lag: ms(1), stall: ms(stall_ms), leads: false },
            &peers,
        )
    }

    #[test]
    fn one_stall_counts_at_once_and_briefly_unless_most_servers_had_it() {
        let mut detector = SlowDetector::default();
        assert!(!judge_stall(&mut detector, 9000, 200, &[(13, 150, false), (11, 1, false)]));
        assert!(!judge_stall(&mut detector, 9250, 200, &[(24, 1, false)]), "it may be overload");
        let mut detector = SlowDetector::default();
        let story = [(10_000, 60), (11_000, 200), (12_000, 0), (12_500, 0)];
        let verdicts =
            story.map(|(at, stall)| judge_stall(&mut detector, at, stall, &[(24, 1, false)]));
        assert_eq!(verdicts, [false, true, true, false]);
    }

    #[test]
    fn three_may_be_slow_while_five_are_down_but_none_while_twelve_are() {
        let is_spared = |calm: usize, slow: usize, leads: bool| {
            let (ms, mut detector) = (Duration::from_millis, SlowDetector::default());
            let peers = [vec![(ms(1), false); calm], vec![(ms(200), true); slow]].concat();
            let delays = Delays { lag: ms(200), stall: ms(0), leads };
            [1000, 2000].map(|at| detector.judge(Shape::new(25).unwrap(), ms(at), delays, &peers))
                [1]
        };
        assert_eq!(
            [is_spared(17, 2, false), is_spared(16, 3, false), is_spared(12, 0, false)],
            [true, false, false]
        );
        assert!(is_spared(16, 3, true), "a slow leader hands over, however many others are slower");
    }

    #[test]
    fn a_server_that_has_recovered_leaves_its_place_to_one_that_is_behind() {
        let mut detector = SlowDetector::default();
        assert!(judge_stall(&mut detector, 9000, 200, &[(21, 1, false), (3, 1, true)]));
        assert!(judge_stall(&mut detector, 9250, 0, &[(22, 1, false), (2, 200, true)]));
        assert!(!judge_stall(&mut detector, 9500, 0, &[(21, 1, false), (3, 200, true)]));
    }

    #[test]
    fn a_relapse_doubles_the_rest() {
        let mut detector = SlowDetector::default();
        let story = [(9, 100), (10, 100), (13, 1), (14, 1), (15, 100), (22, 1), (23, 1)];
        let verdicts = story.map(|(second, lag_ms)| judge(&mut detector, second, lag_ms, 1, 0));
        assert_eq!(verdicts, [false, true, true, false, true, true, false]);
    }
}
