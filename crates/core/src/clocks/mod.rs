//! Telling the time from the clocks of a set of 2F+1 servers, of which F may be wrong.
//!
//! Any F+1 clocks include a right one. So the time is no earlier than one that F+1 have reached, and
//! no later than one that F+1 have not passed. If all clocks are known, both are the median.
//! Fewer than F+1 may all be wrong, so the time is then unknown, unless it is borrowed from the voters.
//!
//! Every ping brings a reading, which is carried forward by this server's monotonic clock. It goes on
//! counting after its sender dies only if a majority agreed with it. A wrong clock may since have been
//! put right or turned off, and must not side with the next that goes wrong.
//! That clock may leap, so after a silence it does not carry the lower bound any further.
//! Deleting needs stronger evidence, which [`Clocks::passed_ms`] gives.

mod borrowed;
mod slow;

use std::collections::BTreeMap;

use shardwright_api::{Present, Time};
use shardwright_erasure::Shape;

use self::borrowed::Borrowed;
use self::slow::Runs;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;

/// Readings are rounded to milliseconds, and so are the moments at which they are taken.
const ROUNDING_MS: i64 = 2;
/// A reading is outvoted if it is further than this outside the bounds on the time.
const TOLERANCE_MS: i64 = 1000;
/// A reading counts for this long towards [`Clocks::passed_ms`], or if no majority agreed with it.
const FRESH_MS: u64 = 3000;
/// A step forward counts there only once it has lasted for one or two of these periods. Otherwise
/// the last reading of a clock that has been put right could join that of one that has gone wrong.
const STEADY_MS: u64 = 1000;
/// A reading that may be this old is no sign of a step back. Its ping may have waited through a pause.
const LATE_MS: u64 = 2000;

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

    /// The offset that has `rank` slower ones.
    fn ranked(offsets: &[Offset], rank: usize) -> Offset {
        let nth = |end: fn(&Offset) -> i64| {
            *Vec::from_iter(offsets.iter().map(end)).select_nth_unstable(rank).1
        };
        Offset { least: nth(|it| it.least), most: nth(|it| it.most) }
    }

    fn admits(self, offset: i64) -> bool {
        (self.least - ROUNDING_MS..=self.most + ROUNDING_MS).contains(&offset)
    }
}

struct Peer {
    /// Its last reading, and when that arrived.
    last: Now,
    /// How old it may have been by then.
    trip_ms: u64,
    offset: Offset,
    is_outvoted: bool,
    /// F+1 clocks agreed on the time when it arrived.
    is_checked: bool,
    /// This server's monotonic clock may have stood still since then.
    may_be_slow: bool,
}

impl Peer {
    fn is_fresh(&self, now: Now) -> bool {
        now.steady_ms.saturating_sub(self.last.steady_ms) < FRESH_MS
    }

    fn is_late(&self, now: Now) -> bool {
        now.steady_ms.saturating_sub(self.last.steady_ms).saturating_add(self.trip_ms) >= LATE_MS
    }
}

/// What one server knows of its set's clocks.
pub struct Clocks {
    faults: usize,
    peers: BTreeMap<ServerId, Peer>,
    /// The clocks that bound the time from below and from above, once F+1 have been heard.
    bounds: Option<[Offset; 2]>,
    /// Until this moment, the bounds give way only to others on which F+1 clocks agree too. When
    /// clocks are set, it takes a round of pings to tell which are right.
    agreed_until_ms: u64,
    /// When the last reading arrived.
    heard_ms: u64,
    /// The current period's number, and the least offset of a passed time in it and in the last.
    lowest: (u64, [i64; 2]),
    runs: Runs,
    borrowed: Option<Borrowed>,
}

impl Clocks {
    /// The clocks of a set from which nothing has been heard.
    pub fn new(shape: Shape) -> Clocks {
        let lowest = (0, [i64::MAX; 2]);
        let faults = shape.faults().into();
        Clocks {
            faults,
            peers: BTreeMap::new(),
            bounds: None,
            agreed_until_ms: 0,
            heard_ms: 0,
            lowest,
            runs: Runs::default(),
            borrowed: None,
        }
    }

    /// Takes a peer's reading, which is at most `trip_ms` old.
    pub fn hear(&mut self, peer: ServerId, wall_ms: u64, trip_ms: u64, now: Now) {
        let leap_ms = self.possible_leap_ms(now);
        let carried = self.peers.values_mut().map(|peer| &mut peer.offset);
        carried.chain(self.bounds.iter_mut().flatten()).for_each(|it| it.least -= leap_ms);
        self.heard_ms = now.steady_ms;

        let last = Now { wall_ms, ..now };
        self.runs.hear(Some(peer), last, trip_ms);
        self.runs.hear(None, now, 0);
        let least = Offset::exactly(last).least;
        let new = Offset { least, most: least + signed(trip_ms) };
        let old = self.peers.get(&peer).map(|peer| peer.offset);
        let offset = old.and_then(|old| old.narrowed_by(new)).unwrap_or(new);
        self.peers.insert(
            peer,
            Peer {
                last,
                trip_ms,
                offset,
                is_outvoted: false,
                is_checked: false,
                may_be_slow: false,
            },
        );
        self.passed_ms(now);

        let has_vote = |peer: &&Peer| !peer.is_outvoted && (peer.is_checked || peer.is_fresh(now));
        let voters = || self.peers.values().filter(has_vote);
        let own = [Offset::exactly(now)];
        let all: Vec<_> = voters().map(|peer| peer.offset).chain(own).collect();
        let never_slow = voters().filter(|peer| !peer.may_be_slow);
        let never_slow: Vec<_> = never_slow.map(|peer| peer.offset).chain(own).collect();
        if never_slow.len() <= self.faults {
            return;
        }
        let lower = Offset::ranked(&all, all.len() - 1 - self.faults);
        let upper = Offset::ranked(&never_slow, self.faults);
        let bounds = [lower, if upper.most < lower.least { lower } else { upper }];
        let [from, to] = [bounds[0].least.min(bounds[1].least), bounds[0].most.max(bounds[1].most)];
        for Peer { offset, is_outvoted, .. } in self.peers.values_mut() {
            *is_outvoted |= offset.most < from - TOLERANCE_MS || offset.least > to + TOLERANCE_MS;
        }
        let is_agreed = bounds[1].least - bounds[0].most <= TOLERANCE_MS;
        self.peers.entry(peer).and_modify(|peer| peer.is_checked = is_agreed);
        if is_agreed {
            self.agreed_until_ms = now.steady_ms + FRESH_MS;
        }
        if is_agreed || now.steady_ms >= self.agreed_until_ms {
            self.bounds = Some(bounds);
        }
    }

    /// How much of the time since the last reading may never have passed. Pings come far more often, so
    /// either this server was paused or cut off, or its monotonic clock has leapt.
    fn possible_leap_ms(&self, now: Now) -> i64 {
        let silence_ms = now.steady_ms.saturating_sub(self.heard_ms);
        if silence_ms > FRESH_MS { signed(silence_ms) } else { 0 }
    }

    /// Lets all readings so far bound the time only from below. This machine may have been suspended,
    /// with its monotonic clock, and they would then be as slow as its own time of day.
    pub fn doubt(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.may_be_slow = true);
        (self.bounds, self.borrowed, self.agreed_until_ms) = (None, None, 0);
        self.runs = Runs::default();
    }

    /// Takes the time that a voter has given at some moment between `asked` and `now`.
    pub fn borrow(&mut self, time: Time, asked: Now, now: Now) {
        self.borrowed = Some(Borrowed { time, asked, answered_ms: now.steady_ms });
    }

    /// The time, by this set's clocks or else by the voters'.
    pub fn time(&self, now: Now) -> Present {
        match self.time_of_set(now) {
            Present::Unknown { .. } if let Some(time) = self.borrowed.and_then(|it| it.at(now)) => {
                Present::Known(time)
            }
            present => present,
        }
    }

    /// The time by this set's clocks. It is this server's own wherever the others agree with that, which
    /// is more precise.
    pub fn time_of_set(&self, now: Now) -> Present {
        let Some([lower, upper]) = self.bounds else {
            return match self.faults {
                0 => Present::Known(Time::exactly(now.wall_ms)),
                _ => Present::Unknown { own_ms: now.wall_ms },
            };
        };
        let own = Offset::exactly(now).least;
        let least = lower.least - self.possible_leap_ms(now);
        // Vague readings vouch for nothing, since the time of day may have leapt too.
        let is_confirmed = lower.admits(own) && own - least <= signed(FRESH_MS);
        let earliest = if is_confirmed { own } else { least };
        let latest = if upper.admits(own) { own } else { upper.most };
        let [earliest_ms, latest_ms] = [earliest.min(latest), latest]
            .map(|offset| now.steady_ms.saturating_add_signed(offset));
        Present::Known(Time { earliest_ms, latest_ms })
    }

    /// The time that a leader writes into the log. Its lower bound lasts, so that is kept within a
    /// second of what has surely passed. Clocks that are behind `logged_ms`, the lower bound that the
    /// log has already, do not hold it back. A date lasts too, so there is none until those could be told.
    pub fn time_for_log(&mut self, logged_ms: u64, now: Now) -> Option<Time> {
        if Flaw::DateByOwnClock.is_planted() {
            return Some(Time::exactly(now.wall_ms));
        }
        let Present::Known(time) = self.time_of_set(now) else { return None };
        let most_ms = self.passed_ms(now).map_or(0, |passed_ms| passed_ms.saturating_add(1000));
        let time = Time { earliest_ms: time.earliest_ms.min(most_ms), ..time };
        if time.latest_ms - time.earliest_ms <= Time::TOLERANCE_MS {
            return Some(time);
        }
        let joined_ms = self.runs.earliest_ms(self.faults, logged_ms, now).unwrap_or(0);
        let earliest_ms = time.earliest_ms.max(joined_ms.min(time.latest_ms));
        (!self.runs.have_just_begun(self.faults, now)).then_some(Time { earliest_ms, ..time })
    }

    /// A time that F+1 clocks have really shown, lately. It lags by up to an interval between pings,
    /// but no fault of this server's clocks, the monotonic one included, can put it ahead.
    pub fn passed_ms(&mut self, now: Now) -> Option<u64> {
        if Flaw::ExpireByOwnClock.is_planted() {
            return Some(now.wall_ms);
        }
        let fresh = self.peers.values().filter(|peer| peer.is_fresh(now));
        let readings = fresh.map(|peer| (peer.last.wall_ms, peer.is_late(now)));
        let mut readings: Vec<_> = readings.chain([(now.wall_ms, false)]).collect();
        readings.sort_unstable();
        let (wall_ms, is_late) = *readings.iter().rev().nth(self.faults)?;

        let mut passing = self.lowest;
        let (period, lowest) = if is_late { &mut passing } else { &mut self.lowest };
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
                let time = clocks.time(own).known().unwrap();
                assert!((time.earliest_ms..=time.latest_ms).contains(&TRUE_MS), "{errors:?}");
                assert!(heard < 5 || time == Time::exactly(TRUE_MS), "{errors:?}");
                assert!(clocks.passed_ms(own).unwrap() <= TRUE_MS, "{errors:?}");
            }
        }
    }

    #[test]
    fn the_time_is_unknown_until_three_clocks_of_five_are_heard_and_again_after_a_doubt() {
        let (mut clocks, own) = (Clocks::new(Shape::new(5).unwrap()), now(0, DAY_MS));
        for _ in 0..2 {
            for heard in 0..2 {
                hear(&mut clocks, own, &[DAY_MS; 2][..heard]);
                assert_eq!(clocks.time(own), Present::Unknown { own_ms: own.wall_ms });
                assert_eq!(clocks.time_for_log(0, own), None);
            }
            hear(&mut clocks, own, &[DAY_MS, 0]);
            assert_eq!(clocks.time(own).known().unwrap().earliest_ms, TRUE_MS);
            clocks.doubt();
        }
    }

    #[test]
    fn slow_clocks_that_are_heard_first_date_nothing_early() {
        for (own_ms, logged_ms) in itertools::iproduct!([0, -DAY_MS], [TRUE_MS - 60_000, 0]) {
            let mut clocks = Clocks::new(Shape::new(5).unwrap());
            let errors_ms = [-DAY_MS, -DAY_MS - own_ms, 0, 0];
            let mut dated = 0;
            for (steady_ms, id) in (0..80).map(|step| (step * 60, step as usize % 4)) {
                let wall_ms = now(steady_ms, errors_ms[id]).wall_ms;
                clocks.hear(ServerId(id as u16), wall_ms, 20, now(steady_ms, own_ms));
                let Some(time) = clocks.time_for_log(logged_ms, now(steady_ms, own_ms)) else {
                    continue;
                };
                // Clocks that are not behind the log must be outvoted, which takes two pings from each.
                if logged_ms > 0 || steady_ms >= 500 {
                    let early_ms = TRUE_MS + steady_ms - time.earliest_ms;
                    assert!(early_ms <= 1000, "{early_ms} ms early after {steady_ms} ms");
                    dated += 1;
                }
            }
            assert!(dated > 70);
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
                let time = clocks.time(now(steady_ms, 0)).known().unwrap();
                assert!((time.earliest_ms..=time.latest_ms).contains(&(TRUE_MS + steady_ms)));
            }
        }
    }

    #[test]
    fn an_old_reading_that_no_majority_agreed_with_does_not_side_with_the_next_wrong_one() {
        for error_ms in [DAY_MS, -DAY_MS] {
            let mut clocks = Clocks::new(Shape::new(3).unwrap());
            clocks.hear(ServerId(2), now(0, error_ms).wall_ms, 0, now(0, 0));
            hear(&mut clocks, now(FRESH_MS, 0), &[error_ms]);
            let time = clocks.time(now(FRESH_MS, 0)).known().unwrap();
            assert!((time.earliest_ms..=time.latest_ms).contains(&(TRUE_MS + FRESH_MS)));
        }
    }

    #[test]
    fn the_time_stays_exact_while_two_clocks_are_put_right_and_two_others_go_wrong() {
        let mut clocks = Clocks::new(Shape::new(5).unwrap());
        hear(&mut clocks, now(0, 0), &[0, 0, -DAY_MS, -DAY_MS]);
        let own = now(100, DAY_MS);
        for errors_ms in [&[DAY_MS][..], &[DAY_MS, 0], &[DAY_MS, 0, 0, 0]] {
            hear(&mut clocks, own, errors_ms);
            assert_eq!(
                clocks.time(own).known().unwrap(),
                Time::exactly(TRUE_MS + 100),
                "{errors_ms:?}"
            );
        }
    }

    #[test]
    fn an_old_reading_that_a_majority_agreed_with_outvotes_a_wrong_clock() {
        let mut clocks = Clocks::new(Shape::new(3).unwrap());
        hear(&mut clocks, now(0, 0), &[0, 0]);
        hear(&mut clocks, now(60_000, 0), &[DAY_MS]);
        assert_eq!(clocks.time(now(60_000, 0)).known().unwrap(), Time::exactly(TRUE_MS + 60_000));
    }

    #[test]
    fn a_reading_from_before_a_doubt_outvotes_a_slow_clock_and_no_other() {
        for peer_ms in [-DAY_MS, DAY_MS] {
            let mut clocks = Clocks::new(Shape::new(3).unwrap());
            hear(&mut clocks, now(0, 0), &[0, 0]);
            clocks.doubt();
            hear(&mut clocks, now(100, 0), &[peer_ms]);
            let Time { earliest_ms, latest_ms } = clocks.time(now(100, 0)).known().unwrap();
            assert_eq!(
                [earliest_ms, latest_ms],
                [0, peer_ms.max(0)].map(|ms| now(100, ms).wall_ms)
            );
        }
    }

    #[test]
    fn clocks_that_are_all_set_at_once_are_believed() {
        let mut clocks = Clocks::new(Shape::new(25).unwrap());
        hear(&mut clocks, now(0, DAY_MS), &[DAY_MS; 24]);
        for steady_ms in [250, 500] {
            hear(&mut clocks, now(steady_ms, 0), &[0; 24]);
        }
        assert_eq!(clocks.time(now(500, 0)).known().unwrap(), Time::exactly(TRUE_MS + 500));
    }

    #[test]
    fn the_time_stays_within_its_bounds_through_a_leap_and_is_exact_after_two_rounds() {
        // The time of day may leap along with the monotonic clock.
        for error_ms in [0, DAY_MS] {
            let mut clocks = Clocks::new(Shape::new(5).unwrap());
            hear(&mut clocks, now(0, 0), &[0; 4]);
            let own = Now { steady_ms: DAY_MS as u64, ..now(0, error_ms) };
            // The first echoes are of pings from before the leap. The fourth peer is dead.
            for (trip_ms, id) in
                [own.steady_ms, 0].iter().flat_map(|&ms| [1, 2, 3].map(|id| (ms, id)))
            {
                let time = clocks.time(own).known().unwrap();
                assert!((time.earliest_ms..=time.latest_ms).contains(&TRUE_MS), "{time:?}");
                clocks.hear(ServerId(id), TRUE_MS, trip_ms, own);
            }
            assert_eq!(clocks.time(own).known().unwrap(), Time::exactly(TRUE_MS));
        }
    }

    #[test]
    fn pings_that_have_waited_through_a_pause_leave_the_time_in_no_doubt() {
        for pause_ms in [10_000, 3250, 3001, 2500, 1999] {
            let mut clocks = Clocks::new(Shape::new(5).unwrap());
            hear(&mut clocks, now(0, 0), &[0; 4]);
            // Two peers have run meanwhile. One's pings overtake the other's.
            let own = now(pause_ms, 0);
            for (id, sent_ms) in [(1, 0), (2, 0), (1, pause_ms), (2, pause_ms)] {
                clocks.hear(ServerId(id), TRUE_MS + sent_ms, pause_ms - sent_ms, own);
            }
            hear(&mut clocks, now(pause_ms + 250, 0), &[0; 4]);
            let time = clocks.time_for_log(0, now(pause_ms + 250, 0)).unwrap();
            assert_eq!(time.latest_ms, TRUE_MS + pause_ms + 250);
            assert!(time.latest_ms - time.earliest_ms <= 1000, "{time:?} after {pause_ms} ms");
        }
    }

    #[test]
    fn a_leap_of_the_monotonic_clock_passes_no_time() {
        let mut clocks = Clocks::new(Shape::new(5).unwrap());
        hear(&mut clocks, now(0, 0), &[0; 4]);
        assert!(clocks.passed_ms(now(2000, 0)).unwrap() <= TRUE_MS);
        assert_eq!(clocks.passed_ms(now(60_000, 0)), None);
    }
}
