//! The voters' time, for a server whose own set has too few clocks left to tell it.

use shardwright_api::Time;

use super::{FRESH_MS, Now, Offset, TOLERANCE_MS};

/// A voter's answer.
#[derive(Clone, Copy)]
pub(super) struct Borrowed {
    pub(super) time: Time,
    pub(super) asked: Now,
    pub(super) answered_ms: u64,
}

impl Borrowed {
    /// The time that follows from it. Only this server's monotonic clock carries it forward, so it lapses
    /// soon, and at once if the time of day suggests that this clock has stood still.
    pub(super) fn at(self, now: Now) -> Option<Time> {
        let since = |ms: u64| now.steady_ms.saturating_sub(ms);
        let stood_ms = Offset::exactly(now).least - Offset::exactly(self.asked).least;
        (since(self.answered_ms) < FRESH_MS && stood_ms <= TOLERANCE_MS).then(|| Time {
            earliest_ms: self.time.earliest_ms.saturating_add(since(self.answered_ms)),
            latest_ms: self.time.latest_ms.saturating_add(since(self.asked.steady_ms)),
        })
    }
}

#[cfg(test)]
mod tests {
    use shardwright_erasure::Shape;

    use super::*;
    use crate::clocks::Clocks;

    #[test]
    fn a_borrowed_time_allows_for_its_trip_and_does_not_outlast_a_leap_or_a_suspension() {
        let now = |steady_ms| Now { steady_ms, wall_ms: 77_000 + steady_ms };
        let mut clocks = Clocks::new(Shape::new(3).unwrap());
        clocks.borrow(Time::exactly(5000), now(100), now(400));
        let time = clocks.time(now(500)).known().unwrap();
        assert_eq!(time, Time { earliest_ms: 5100, latest_ms: 5400 });
        assert_eq!((clocks.passed_ms(now(500)), clocks.time_for_log(0, now(500))), (None, None));

        assert!(clocks.time(now(400 + FRESH_MS)).known().is_err());
        assert!(clocks.time(Now { steady_ms: 500, ..now(60_000) }).known().is_err());
        clocks.doubt();
        assert!(clocks.time(now(500)).known().is_err());
    }
}
