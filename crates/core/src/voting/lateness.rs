//! Moving the lead from a voter that is short of processor time to the one that has most.
//!
//! A write passes the leader three times and a read twice, so a few milliseconds that it waits for a
//! processor count in every request. That is far less than makes a server
//! [slow](crate::policy::slowness). A voter's *lateness* is how long a message that arrives at a random
//! moment waits for it, on average. It measures that by its ticks, which are late by as much.
//!
//! Leading is work, and on a busy machine it makes any voter late. So a leader does not count what its
//! lateness rose by as it took office, or the lead would go round for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::model::ids::ServerId;

/// Lateness is averaged over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A hand-over must gain more than this in each pass.
const LEAST_GAIN: Duration = Duration::from_millis(2);
/// A leader is too late at this many times the lateness that a quarter of its followers are within.
const FACTOR: u32 = 2;
/// If those are this late too, all are overloaded, and a successor would be no better.
const OVERLOADED: Duration = Duration::from_millis(5);
/// A busy machine's longest waits are about this many times its mean.
const LONGEST_WAIT_IN_MEANS: u32 = 16;
/// It must be so in this many judgements in a row. Followers' answers are one judgement old.
const JUDGEMENTS: u32 = 3;
/// By this long after taking office, it knows what leading costs.
const PROBATION: Duration = Duration::from_secs(2);
/// Each judgement forgets this part of that cost, since its machine may have become busy just then.
const FORGETTING: u32 = 100;

/// One voter's lateness.
#[derive(Debug, Default)]
pub struct Lateness {
    mean: Duration,
    ticked_at: Duration,
}

impl Lateness {
    /// Notes that a tick, one of a series that is `period` apart, has been handled.
    pub fn tick(&mut self, period: Duration, due: Duration, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
        let late = now.saturating_sub(due).min(MEMORY);
        // The tick stands for those that were left out meanwhile, which would have waited half as long.
        let waited = late.as_micros() * (period + late / 2).as_micros();
        let sum = self.mean.as_micros() * MEMORY.as_micros() + waited;
        self.mean = Duration::from_micros((sum / (MEMORY + elapsed).as_micros()) as u64);
    }

    /// How much longer this voter waits for a heartbeat that it has asked for. If it is late itself, all may be.
    pub fn allowance(&self) -> Duration {
        self.mean.saturating_sub(LEAST_GAIN) * LONGEST_WAIT_IN_MEANS
    }

    /// The average.
    pub fn mean(&self) -> Duration {
        self.mean
    }
}

/// A leader's judgement of itself, in one term.
#[derive(Debug)]
pub struct Tenure {
    began: Duration,
    /// Its lateness then.
    before: Duration,
    cost: Option<Duration>,
    /// The followers' answers since the last judgement, and those that it went by.
    answers: BTreeMap<ServerId, Duration>,
    judged: BTreeMap<ServerId, Duration>,
    too_late_in: u32,
}

impl Tenure {
    /// That of a leader that has just taken office.
    pub fn new(now: Duration, own: Duration) -> Tenure {
        let (answers, judged) = Default::default();
        Tenure { began: now, before: own, cost: None, answers, judged, too_late_in: 0 }
    }

    /// Takes a follower's lateness.
    pub fn record(&mut self, follower: ServerId, lateness: Duration) {
        self.answers.insert(follower, lateness);
    }

    /// Judges by the answers so far, if over `faults` have answered. Returns whether to ask again.
    pub fn judge(&mut self, now: Duration, own: Duration, faults: usize) -> bool {
        self.judged = std::mem::take(&mut self.answers);
        if now >= self.began + PROBATION {
            let forget = |cost| cost - cost / FORGETTING;
            self.cost = Some(self.cost.map_or(own.saturating_sub(self.before), forget));
        }
        let own = own.saturating_sub(self.cost.unwrap_or(own));
        let mut others = Vec::from_iter(self.judged.values().copied());
        others.sort_unstable();
        let is_too_late = others.len() > faults
            && others[others.len() / 4] < OVERLOADED
            && own > others[others.len() / 4] * FACTOR + LEAST_GAIN;
        self.too_late_in = if is_too_late { self.too_late_in + 1 } else { 0 };
        own > LEAST_GAIN
    }

    /// Whether it should hand over.
    pub fn is_too_late(&self) -> bool {
        self.too_late_in >= JUDGEMENTS
    }

    /// A follower's lateness, if it answered the last question in time.
    pub fn lateness_of(&self, follower: ServerId) -> Option<Duration> {
        self.judged.get(&follower).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    #[test]
    fn lateness_is_the_mean_wait_whether_stalls_are_short_or_long() {
        for (stall_ms, cycle_ms) in [(7, 13), (30, 61), (200, 601)] {
            let (mut lateness, mut now_ms, mut sum) = (Lateness::default(), 0, Duration::ZERO);
            let (mut stalls, mut began_ms) = (0, 0);
            for _ in 0..10_000 {
                let due_ms = now_ms + 20;
                // The runs vary in length, or the ticks would fall into step with the stalls.
                while began_ms + stall_ms <= due_ms {
                    stalls += 1;
                    let draw = stalls * stalls * 7919 % 1009;
                    began_ms += stall_ms + draw * 2 * (cycle_ms - stall_ms) / 1008;
                }
                now_ms = if began_ms <= due_ms { began_ms + stall_ms } else { due_ms };
                lateness.tick(ms(20), ms(due_ms), ms(now_ms));
                sum += lateness.mean();
            }
            let truth = ms(stall_ms * stall_ms) / (2 * cycle_ms as u32);
            let mean = sum / 10_000;
            assert!(truth / 2 < mean && mean < truth * 2, "{mean:?} in place of {truth:?}");
        }
    }

    /// The second at which a leader hands over, if its lateness in ms goes by the second like this.
    fn leaves_at(own_ms: impl Fn(u64) -> u64, others_ms: u64) -> Option<u64> {
        let mut tenure = Tenure::new(ms(0), ms(own_ms(0)));
        (1..100).map(|turn| turn * 200).find_map(|at| {
            if tenure.judge(ms(at), ms(own_ms(at / 1000)), 4) {
                (1..9).for_each(|id| tenure.record(ServerId(id), ms(others_ms)));
            }
            tenure.is_too_late().then_some(at / 1000)
        })
    }

    #[test]
    fn a_leader_leaves_if_its_machine_is_late_but_not_if_all_are_or_leading_makes_it_so() {
        assert_eq!(leaves_at(|_| 9, 1), Some(2));
        assert_eq!(leaves_at(|second| if second < 7 { 1 } else { 9 }, 1), Some(7));
        assert_eq!(leaves_at(|_| 9, 6), None);
        assert_eq!([4, 5].map(|others_ms| leaves_at(|_| 30, others_ms)), [Some(2), None]);
        assert_eq!(leaves_at(|second| if second < 1 { 4 } else { 14 }, 4), None);
    }
}
