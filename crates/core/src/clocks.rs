//! Telling the time from the clocks of a set of 2F+1 servers, of which F may be wrong.
//!
//! Any F+1 clocks include a right one. So the time is no earlier than one that F+1 have reached, and
//! no later than one that F+1 have not passed. If all clocks are known, both are the median.
//!
//! Every ping brings a reading, which is carried forward by this server's monotonic clock, even if
//! its sender dies. But a reading that has been outvoted has no further vote: its clock may since have
//! been put right or turned off, and it must not side with the next that goes wrong.
//! Deleting needs stronger evidence, which [`Clocks::passed_ms`] gives.

use std::collections::BTreeMap;

use shardwright_api::Time;
use shardwright_erasure::Shape;

use crate::flaws::Flaw;
use crate::model::ids::ServerId;

/// Readings are rounded to milliseconds, and so are the moments at which they are taken.
const ROUNDING_MS: i64 = 2;
/// A reading is outvoted if it is further than this outside the bounds on the time.
const TOLERANCE_MS: i64 = 1000;
/// A reading counts towards [`Clocks::passed_ms`] for this long.
const FRESH_MS: u64 = 3000;
/// A step forward counts there only once it has lasted for one or two of these periods. Otherwise
/// the last reading of a clock that has been put right could join that of one that has gone wrong.
const STEADY_MS: u64 = 1000;

/// This server's two clocks, read together.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The monotonic clock.
    pub steady_ms: u64,
    /// The time of day, which may be wrong.
    pub wall_ms: u64,
}

/// How far a time of day is ahead of this server's monotonic clock: at least, and at most.
#[derive(Clone, Copy, Debug, Default)]
struct Offset {
    least: i64,
    most: i64,
}

impl Offset {
    fn exactly(now: Now) -> Offset {
        let least = signed(now.wall_ms) - signed(now.steady_ms);
        Offset { least, most: least }
    }

    /// What this and a later reading say together, if they agree. So a slow ping costs no precision.
    /// The clock may have drifted by a millisecond in between.
    fn narrowed_by(self, new: Offset) -> Option<Offset> {
        let (least, most) = (new.least.max(self.least - 1), new.most.min(self.most + 1));
        (least <= most).then_some(Offset { least, most })
    }

    fn admits(self, offset: i64) -> bool {
        (self.least - ROUNDING_MS..=self.most + ROUNDING_MS).contains(&offset)
    }
}

struct Peer {
    /// Its last reading, and when that arrived.
    last: Now,
    offset: Offset,
    is_outvoted: bool,
}

/// What one server knows of its set's clocks.
pub struct Clocks {
    faults: usize,
    peers: BTreeMap<ServerId, Peer>,
    /// The clocks that bound the time from below and from above, once a peer has been heard.
    bounds: Option<[Offset; 2]>,
    /// The current period's number, and the least offset of a passed time in it and in the last.
    lowest: (u64, [i64; 2]),
}

impl Clocks {
    /// The clocks of a set from which nothing has been heard.
    pub fn new(shape: Shape) -> Clocks {
        let lowest = (0, [i64::MAX; 2]);
        Clocks { faults: shape.faults().into(), peers: BTreeMap::new(), bounds: None, lowest }
    }

    /// Takes a peer's reading, which is at most `trip_ms` old.
    pub fn hear(&mut self, peer: ServerId, wall_ms: u64, trip_ms: u64, now: Now) {
        let last = Now { wall_ms, ..now };
        let least = Offset::exactly(last).least;
        let new = Offset { least, most: least + signed(trip_ms) };
        let old = self.peers.get(&peer).map(|peer| peer.offset);
        let offset = old.and_then(|old| old.narrowed_by(new)).unwrap_or(new);
        self.peers.insert(peer, Peer { last, offset, is_outvoted: false });

        let voters = || self.peers.values().filter(|peer| !peer.is_outvoted);
        let offsets = || voters().map(|peer| peer.offset).chain([Offset::exactly(now)]);
        let [mut least, mut most]: [Vec<_>; 2] =
            [offsets().map(|it| it.least).collect(), offsets().map(|it| it.most).collect()];
        least.sort_unstable();
        most.sort_unstable();
        // With fewer than F+1 clocks, the bounds are the slowest and the fastest of them.
        let upper = self.faults.min(least.len() - 1);
        let ranks = [least.len() - 1 - upper, upper];
        let bounds = ranks.map(|rank| Offset { least: least[rank], most: most[rank] });
        let [from, to] = [bounds[0].least.min(bounds[1].least), bounds[0].most.max(bounds[1].most)];
        for Peer { offset, is_outvoted, .. } in self.peers.values_mut() {
            *is_outvoted |= offset.most < from - TOLERANCE_MS || offset.least > to + TOLERANCE_MS;
        }
        self.bounds = Some(bounds);
        self.passed_ms(now);
    }

    /// The time. It is this server's own wherever the others agree with that, which is more precise.
    pub fn time(&self, now: Now) -> Time {
        let Some([lower, upper]) = self.bounds else { return Time::exactly(now.wall_ms) };
        let own = Offset::exactly(now).least;
        let earliest = if lower.admits(own) { own } else { lower.least };
        let latest = if upper.admits(own) { own } else { upper.most };
        let [earliest_ms, latest_ms] = [earliest.min(latest), latest]
            .map(|offset| now.steady_ms.saturating_add_signed(offset));
        Time { earliest_ms, latest_ms }
    }

    /// The time that a leader writes into the log. Its lower bound lasts, so that is kept within a
    /// second of what has surely passed.
    pub fn time_for_log(&mut self, now: Now) -> Time {
        let most_ms = self.passed_ms(now).map_or(0, |passed_ms| passed_ms.saturating_add(1000));
        let time = self.time(now);
        if Flaw::DateByOwnClock.is_planted() {
            return Time::exactly(now.wall_ms);
        }
        Time { earliest_ms: time.earliest_ms.min(most_ms), ..time }
    }

    /// A time that F+1 clocks have really shown, lately. It lags by up to an interval between pings,
    /// but no fault of this server's clocks, the monotonic one included, can put it ahead.
    pub fn passed_ms(&mut self, now: Now) -> Option<u64> {
        if Flaw::ExpireByOwnClock.is_planted() {
            return Some(now.wall_ms);
        }
        let is_fresh = |last: &Now| now.steady_ms.saturating_sub(last.steady_ms) < FRESH_MS;
        let readings = self.peers.values().map(|peer| peer.last).filter(is_fresh).chain([now]);
        let mut readings: Vec<_> = readings.map(|reading| reading.wall_ms).collect();
        readings.sort_unstable();
        let wall_ms = *readings.iter().rev().nth(self.faults)?;

        let (period, lowest) = &mut self.lowest;
        if std::mem::replace(period, now.steady_ms / STEADY_MS) != *period {
            *lowest = [i64::MAX, lowest[0]];
        }
        lowest[0] = lowest[0].min(Offset::exactly(Now { wall_ms, ..now }).least);
        Some(now.steady_ms.saturating_add_signed(lowest[0].min(lowest[1])))
    }
}

/// A peer may send any number, so each is kept far from overflowing.
fn signed(ms: u64) -> i64 {
    ms.min(1 << 60) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1 << 40;
    const DAY_MS: i64 = 86_400_000;

    fn now(steady_ms: u64, error_ms: i64) -> Now {
        Now { steady_ms, wall_ms: (TRUE_MS + steady_ms).saturating_add_signed(error_ms) }
    }

    /// Pings from the peers of a set of five, whose clocks have these errors.
    fn hear(clocks: &mut Clocks, own: Now, errors_ms: &[i64]) {
        for (&error_ms, id) in errors_ms.iter().zip(1..) {
            clocks.hear(ServerId(id), now(own.steady_ms, error_ms).wall_ms, 0, own);
        }
    }

    #[test]
    fn two_wrong_clocks_of_five_never_narrow_the_time_wrongly_however_few_are_heard() {
        for case in 0..3usize.pow(5) {
            let errors = [0, 1, 2, 3, 4].map(|at| [0, DAY_MS, -DAY_MS][case / 3usize.pow(at) % 3]);
            if errors.iter().filter(|&&error| error != 0).count() > 2 {
                continue;
            }
            for heard in 3..=5 {
                let (mut clocks, own) = (Clocks::new(Shape::new(5).unwrap()), now(0, errors[0]));
                hear(&mut clocks, own, &errors[1..heard]);
                let time = clocks.time(own);
                assert!((time.earliest_ms..=time.latest_ms).contains(&TRUE_MS), "{errors:?}");
                assert!(heard < 5 || time == Time::exactly(TRUE_MS), "{errors:?}");
                assert!(clocks.passed_ms(own).unwrap() <= TRUE_MS, "{errors:?}");
            }
        }
    }

    #[test]
    fn a_clock_that_has_been_put_right_does_not_vouch_for_the_next_wrong_one() {
        let mut clocks = Clocks::new(Shape::new(5).unwrap());
        hear(&mut clocks, now(0, 0), &[DAY_MS, DAY_MS, 0, 0]);
        assert_eq!(clocks.passed_ms(now(0, 0)), Some(TRUE_MS));
        assert!(clocks.passed_ms(now(100, DAY_MS)).unwrap() <= TRUE_MS + 100);
    }

    #[test]
    fn an_old_reading_of_a_wrong_clock_does_not_side_with_the_next_wrong_one() {
        for error_ms in [DAY_MS, -DAY_MS] {
            let mut clocks = Clocks::new(Shape::new(5).unwrap());
            hear(&mut clocks, now(0, 0), &[0, 0, error_ms, error_ms]);
            for steady_ms in [100, 60_000] {
                hear(&mut clocks, now(steady_ms, 0), &[error_ms, error_ms]);
                let time = clocks.time(now(steady_ms, 0));
                assert!((time.earliest_ms..=time.latest_ms).contains(&(TRUE_MS + steady_ms)));
            }
        }
    }

    #[test]
    fn clocks_that_are_all_set_at_once_are_believed() {
        let mut clocks = Clocks::new(Shape::new(25).unwrap());
        hear(&mut clocks, now(0, DAY_MS), &[DAY_MS; 24]);
        for steady_ms in [250, 500] {
            hear(&mut clocks, now(steady_ms, 0), &[0; 24]);
        }
        assert_eq!(clocks.time(now(500, 0)), Time::exactly(TRUE_MS + 500));
    }

    #[test]
    fn a_leap_of_the_monotonic_clock_passes_no_time() {
        let mut clocks = Clocks::new(Shape::new(5).unwrap());
        hear(&mut clocks, now(0, 0), &[0; 4]);
        assert!(clocks.passed_ms(now(2000, 0)).unwrap() <= TRUE_MS);
        assert_eq!(clocks.passed_ms(now(60_000, 0)), None);
    }
}
