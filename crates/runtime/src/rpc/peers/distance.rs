//! The round trip to a server's peers when nothing queues on the way.
//!
//! Queues only ever add to a round trip, so the smallest recent one measures the distance.
//! Admission control subtracts it from the latency of requests, or it would mistake a long network
//! for a congested one. Where round trips vary by themselves, the smallest of hundreds is a fluke. So
//! one counts only if a few in a row were as short.

use std::time::Duration;

use shardwright_env::Moment;

/// A round trip is remembered for one or two of these periods: long enough to outlast a burst, and
/// short enough to follow a change of route.
const PERIOD: Duration = Duration::from_secs(15);
const IN_A_ROW: usize = 3;

#[derive(Default)]
pub(super) struct Distance {
    latest: [Duration; IN_A_ROW],
    period_began: Moment,
    least_in_period: Option<Duration>,
    least_before: Option<Duration>,
}

impl Distance {
    pub(super) fn note(&mut self, now: Moment, round_trip: Duration) {
        self.latest.rotate_right(1);
        self.latest[0] = round_trip;
        let round_trip = self.latest.into_iter().fold(Duration::ZERO, Duration::max);
        if now >= self.period_began + PERIOD {
            self.period_began = now;
            self.least_before = self.least_in_period.take();
        }
        let least = self.least_in_period.get_or_insert(round_trip);
        *least = round_trip.min(*least);
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.least_in_period.into_iter().chain(self.least_before).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_round_trip_counts_only_once_it_has_lasted() {
        let (near, far) = (Duration::from_millis(1), Duration::from_millis(100));
        let mut distance = Distance::default();
        distance.note(Moment::ZERO, near);
        distance.note(PERIOD, far);
        assert_eq!(distance.round_trip(), near);
        distance.note(2 * PERIOD, far);
        assert_eq!(distance.round_trip(), far);
    }

    #[test]
    fn a_shorter_round_trip_counts_only_once_it_has_been_repeated() {
        let (near, far) = (Duration::from_millis(60), Duration::from_millis(100));
        let mut distance = Distance::default();
        [far, near, near].into_iter().for_each(|time| distance.note(Moment::ZERO, time));
        assert_eq!(distance.round_trip(), far);
        distance.note(Moment::ZERO, near);
        assert_eq!(distance.round_trip(), near);
    }
}
