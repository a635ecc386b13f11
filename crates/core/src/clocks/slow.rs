//! Telling the time beside slow clocks that too few others can outvote.
//!
//! A clock that shows less than a time which the log knows to have passed is wrong, and needs no
//! outvoting. Any F+1 clocks include a right one, and that is then among the rest. So the time is no
//! earlier than one that F+1 of the rest have reached, or all of them if they are fewer.
//!
//! That holds only of clocks that were all as they are at one moment. A slow clock may have been put
//! right since it was heard, and another may have gone wrong in its place.

use std::collections::BTreeMap;

use shardwright_api::Time;

use super::{FRESH_MS, Now};
use crate::flaws::Flaw;
use crate::model::ids::ServerId;

/// A clock that gains or loses more than this between two readings has been set.
const STEP_MS: u64 = 1000;
/// A right clock may seem this far behind: it may differ from the others, and this server may have
/// stood still for too short a time to notice.
const MARGIN_MS: u64 = 2 * Time::TOLERANCE_MS;

/// The readings of one clock since it was last set.
#[derive(Clone, Copy)]
struct Run {
    /// When the first arrived.
    since_ms: u64,
    /// Since when the clock has been heard without a break, whether or not it was set.
    heard_since_ms: u64,
    /// The last, and when that arrived.
    last: Now,
    /// How old it may have been by then.
    trip_ms: u64,
}

impl Run {
    fn age_ms(self, now: Now) -> u64 {
        now.steady_ms.saturating_sub(self.last.steady_ms)
    }

    /// The least that the clock shows by now.
    fn shows_ms(self, now: Now) -> u64 {
        self.last.wall_ms.saturating_add(self.age_ms(now))
    }
}

/// How steadily each clock of a set has run. This server's own has no id.
#[derive(Default)]
pub(super) struct Runs(BTreeMap<Option<ServerId>, Run>);

impl Runs {
    /// Takes a reading that is at most `trip_ms` old.
    pub(super) fn hear(&mut self, clock: Option<ServerId>, last: Now, trip_ms: u64) {
        let heard = self.0.get(&clock).filter(|old| old.age_ms(last) < FRESH_MS);
        let steady = heard.filter(|old| old.shows_ms(last).abs_diff(last.wall_ms) <= STEP_MS);
        let since_ms = steady.map_or(last.steady_ms, |old| old.since_ms);
        let heard_since_ms = heard.map_or(last.steady_ms, |old| old.heard_since_ms);
        self.0.insert(clock, Run { since_ms, heard_since_ms, last, trip_ms });
    }

    fn fresh(&self, now: Now) -> impl Iterator<Item = &Run> {
        self.0.values().filter(move |run| run.age_ms(now) < FRESH_MS)
    }

    /// The groups of over F clocks whose readings, from `since` on, span one moment.
    fn majorities(
        &self,
        faults: usize,
        since: fn(&Run) -> u64,
        now: Now,
    ) -> impl Iterator<Item = Vec<&Run>> {
        let spanning = move |moment_ms| {
            let spans = |run: &&Run| {
                (since(run)..=run.last.steady_ms.saturating_sub(run.trip_ms)).contains(&moment_ms)
                    || Flaw::JoinClocksOfTwoMoments.is_planted()
            };
            Vec::from_iter(self.fresh(now).filter(spans))
        };
        self.fresh(now).map(since).map(spanning).filter(move |runs| runs.len() > faults)
    }

    /// Whether over F clocks are heard, but not yet for long enough to be joined. Their next pings end that.
    pub(super) fn have_just_begun(&self, faults: usize, now: Now) -> bool {
        self.fresh(now).count() > faults
            && self.majorities(faults, |run| run.heard_since_ms, now).next().is_none()
    }

    /// A time that has passed, by over F clocks, of which those behind `passed_ms` do not hold it back.
    pub(super) fn earliest_ms(&mut self, faults: usize, passed_ms: u64, now: Now) -> Option<u64> {
        self.hear(None, now, 0);
        let is_slow = |run: &Run| {
            run.shows_ms(now).saturating_add(run.trip_ms).saturating_add(MARGIN_MS) < passed_ms
        };
        // This server's monotonic clock is believed for only a moment.
        let carried = |run: &Run| run.last.wall_ms.saturating_add(run.age_ms(now).min(STEP_MS));
        let reached = |runs: Vec<&Run>| {
            let mut rest =
                Vec::from_iter(runs.iter().copied().filter(|it| !is_slow(it)).map(carried));
            // With over F behind it, `passed_ms` is what is wrong.
            (runs.len() - rest.len() <= faults).then(|| {
                let rank = rest.len().saturating_sub(faults + 1);
                *rest.select_nth_unstable(rank).1
            })
        };
        self.majorities(faults, |run| run.since_ms, now).filter_map(reached).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1 << 40;
    const DAY_MS: i64 = 86_400_000;

    fn at(steady_ms: u64, error_ms: i64) -> Now {
        Now { steady_ms, wall_ms: (TRUE_MS + steady_ms).saturating_add_signed(error_ms) }
    }

    /// A round of pings from clocks with these errors, of which the first is this server's.
    fn hear(runs: &mut Runs, steady_ms: u64, errors_ms: &[i64]) {
        for (&error_ms, id) in errors_ms.iter().zip(0..) {
            runs.hear((id > 0).then_some(ServerId(id)), at(steady_ms, error_ms), 0);
        }
    }

    #[test]
    fn two_wrong_clocks_of_five_never_put_the_time_ahead_and_slow_ones_do_not_hold_it_back() {
        for (case, heard) in itertools::iproduct!(0..3usize.pow(5), 1..=5) {
            let errors = [0, 1, 2, 3, 4].map(|at| [0, DAY_MS, -DAY_MS][case / 3usize.pow(at) % 3]);
            let errors = &errors[..heard];
            let count = |error_ms| errors.iter().filter(|&&it| it == error_ms).count();
            let mut runs = Runs::default();
            [0, 200].into_iter().for_each(|steady_ms| hear(&mut runs, steady_ms, errors));
            let found = runs.earliest_ms(2, TRUE_MS - 60_000, at(200, errors[0]));
            if heard - count(0) <= 2 {
                assert_eq!(found, (heard >= 3).then_some(TRUE_MS + 200), "{errors:?}");
            } else if count(0) > 0 && count(DAY_MS) <= 2 {
                assert!(found <= Some(TRUE_MS + 200), "one right clock is enough: {errors:?}");
            }
        }
    }

    #[test]
    fn a_clock_that_goes_wrong_is_not_believed_because_another_was_slow_before() {
        let mut runs = Runs::default();
        [0, 200].into_iter().for_each(|steady_ms| hear(&mut runs, steady_ms, &[0, -DAY_MS]));
        assert_eq!(runs.earliest_ms(1, TRUE_MS, at(250, 0)), Some(TRUE_MS + 250));
        assert_eq!(runs.earliest_ms(1, TRUE_MS, at(300, DAY_MS)), None);

        let mut runs = Runs::default();
        [0, 200].into_iter().for_each(|steady_ms| hear(&mut runs, steady_ms, &[0, DAY_MS]));
        assert_eq!(runs.earliest_ms(1, TRUE_MS, at(300, -DAY_MS)), None);
    }
}
