//! What one gateway has lately seen of its set's holders, and so how long each level would make a pack wait.
//!
//! Waits count from the moment when a majority has answered. So a set that is slow all over has no
//! stragglers, and nor has a gateway whose own link is full. Further layers buy time with bytes. Their
//! price follows the time that the majority takes beyond its distance, so it rises as links, disks or
//! processors fill. See `journal/decisions/levels-by-lateness.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_erasure::Shape;

use super::dispersal::Dispersal;
use crate::model::ids::Place;

/// The averages reflect about this many packs.
const MEMORY_PACKS: u32 = 32;
/// Twice the bytes must save this many times what the majority takes.
const PRICE_IN_MAJORITIES: u32 = 8;
/// Bytes grow dearer once the gateway's link is this full, and at that none are worth their price.
const DEAR_LINK: f64 = 0.5;
const FULL_LINK: f64 = 0.75;
const DEAREST: f64 = 1000.0;
/// The link's use is averaged over about this long.
const LINK_MEMORY: Duration = Duration::from_millis(500);

/// A gateway's record of its holders' answers.
#[derive(Debug)]
pub struct Stragglers {
    shape: Shape,
    least_price: Duration,
    /// The packs that a majority has answered, and others have not.
    awaited: BTreeMap<Watch, Awaited>,
    last_watch: Watch,
    /// By level, the average wait until no more than that many servers lacked a pack.
    usual_waits: Vec<Duration>,
    /// The average time for which a majority's answers were overdue.
    usual_majority: Duration,
    /// When the link was last noted, and for how long it had been busy by then.
    link_noted: (Duration, Duration),
    /// The part of the time for which it has lately been busy.
    link_use: f64,
}

/// Names the wait for one pack's last answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Watch(u64);

#[derive(Debug)]
struct Awaited {
    since: Duration,
    /// How many servers were sent nothing.
    absent: usize,
    silent: Vec<Place>,
}

impl Stragglers {
    /// A record in which nobody has been late. The price of bytes begins at `shortest_wait`.
    pub fn new(shape: Shape, shortest_wait: Duration) -> Stragglers {
        Stragglers {
            shape,
            least_price: shortest_wait,
            awaited: BTreeMap::new(),
            last_watch: Watch::default(),
            usual_waits: vec![Duration::ZERO; shape.threshold()],
            usual_majority: Duration::ZERO,
            link_noted: Default::default(),
            link_use: 0.0,
        }
    }

    /// Notes for how long the gateway's outbound link has been busy in all.
    pub fn note_link(&mut self, now: Duration, busy_time: Duration) {
        let (then, busy_then) = std::mem::replace(&mut self.link_noted, (now, busy_time));
        let busy = LINK_MEMORY.mul_f64(self.link_use) + busy_time.saturating_sub(busy_then);
        self.link_use = busy.div_duration_f64(LINK_MEMORY + now.saturating_sub(then));
    }

    /// Whether the link has lately been so busy that bytes cost more than usual.
    pub fn is_link_dear(&self) -> bool {
        self.link_use > DEAR_LINK
    }

    /// Notes that a majority has just answered a pack. With no work and no queue, it would have at `due_at`.
    pub fn begin(&mut self, now: Duration, due_at: Duration, dispersal: &Dispersal) -> Watch {
        assert!(dispersal.has_majority(), "at most F servers lack the pack");
        let averages = self.usual_waits.iter_mut().chain([&mut self.usual_majority]);
        averages.for_each(|average| *average -= *average / MEMORY_PACKS);
        self.usual_majority += now.saturating_sub(due_at) / MEMORY_PACKS;
        self.last_watch.0 += 1;
        let (absent, silent) = (dispersal.left_out().count(), dispersal.unheard().collect());
        self.awaited.insert(self.last_watch, Awaited { since: now, absent, silent });
        self.last_watch
    }

    /// Notes a holder's answer.
    pub fn answered(&mut self, now: Duration, watch: Watch, place: Place) {
        let Some(Awaited { since, absent, silent }) = self.awaited.get_mut(&watch) else { return };
        if silent.extract_if(.., |it| *it == place).next().is_some() {
            self.usual_waits[*absent + silent.len()] += now.saturating_sub(*since) / MEMORY_PACKS;
        }
    }

    /// Whether any holder has yet to answer.
    pub fn awaits(&self, watch: Watch) -> bool {
        self.awaited.get(&watch).is_some_and(|it| !it.silent.is_empty())
    }

    /// Stops waiting. Those who have not answered count as having done so now.
    pub fn end(&mut self, now: Duration, watch: Watch) {
        let Some(Awaited { since, absent, silent }) = self.awaited.remove(&watch) else { return };
        let waits = self.usual_waits[absent..][..silent.len()].iter_mut();
        waits.for_each(|wait| *wait += now.saturating_sub(since) / MEMORY_PACKS);
    }

    /// The wait that is as bad as sending twice the bytes, if shares grow by this part. A link that is idle
    /// now has room for a little more, but perhaps not for several times as much.
    pub fn price(&self, growth: f64) -> Duration {
        let room = (FULL_LINK - self.link_use) / (FULL_LINK - DEAR_LINK);
        let price =
            self.least_price.mul_f64(1.0 + growth).max(self.usual_majority * PRICE_IN_MAJORITIES);
        price.div_f64(room.clamp(1.0 / DEAREST, 1.0))
    }

    /// Raises a new pack's level, as far as that saves more time than its bytes cost. A level is expected to
    /// wait as long as it usually does, or as long as its holders are already late with earlier packs.
    pub fn allow_for(&self, now: Duration, dispersal: &mut Dispersal) {
        let mut owed = vec![Duration::ZERO; self.shape.servers()];
        for Awaited { since, silent, .. } in self.awaited.values().rev() {
            silent.iter().for_each(|&place| owed[place] = now.saturating_sub(*since));
        }
        dispersal.left_out().for_each(|place| owed[place] = Duration::MAX);
        owed.sort_unstable_by(|one, other| other.cmp(one));
        let cost = |&level: &_| {
            let wait = owed[usize::from(level)].max(self.usual_waits[usize::from(level)]);
            let growth = dispersal.growth_to(level);
            wait.saturating_add(self.price(growth).mul_f64(growth))
        };
        let best = (dispersal.level()..=self.shape.faults()).min_by_key(cost);
        dispersal.raise(best.unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn calm() -> Stragglers {
        Stragglers::new(Shape::new(25).unwrap(), ms(15))
    }

    /// The first servers are absent.
    fn new_pack(absent: u8) -> Dispersal {
        Dispersal::new(Shape::new(25).unwrap(), (0..25).map(|at| at < absent).collect(), 1)
    }

    /// Sends a pack at 0, which all but the `silent` after the absent answer at `took_ms`.
    fn send(stragglers: &mut Stragglers, absent: u8, silent: u8, took_ms: u64) -> Watch {
        let mut pack = new_pack(absent);
        let level = Some(pack.level());
        (absent + silent..25).for_each(|at| pack.acknowledged(Place(at), level));
        stragglers.begin(ms(took_ms), ms(0), &pack)
    }

    fn level(stragglers: &Stragglers, absent: u8, at_ms: u64) -> u8 {
        let mut pack = new_pack(absent);
        stragglers.allow_for(ms(at_ms), &mut pack);
        pack.level()
    }

    /// After many packs whose majority took `took_ms`, and for which `late` servers took 100 ms more.
    fn used_to(absent: u8, late: u8, took_ms: u64) -> Stragglers {
        let mut stragglers = calm();
        for _ in 0..100 {
            let watch = send(&mut stragglers, absent, late, took_ms);
            stragglers.end(ms(took_ms + 100), watch);
        }
        stragglers
    }

    #[test]
    fn holders_are_allowed_for_while_they_owe_an_answer_for_long_enough() {
        let mut stragglers = calm();
        let watch = send(&mut stragglers, 0, 5, 2);
        assert_eq!([3, 12, 15, 900].map(|at_ms| level(&stragglers, 0, at_ms)), [1, 1, 5, 5]);
        (0..2).for_each(|at| stragglers.answered(ms(40), watch, Place(at)));
        assert_eq!(level(&stragglers, 0, 40), 3);
        (2..5).for_each(|at| stragglers.answered(ms(40), watch, Place(at)));
        assert!(!stragglers.awaits(watch) && level(&stragglers, 0, 40) == 1);
    }

    #[test]
    fn usual_stragglers_are_allowed_for_unless_bytes_are_dear() {
        assert_eq!(level(&used_to(5, 3, 2), 5, 0), 8);
        assert_eq!(level(&used_to(5, 3, 50), 5, 0), 6, "the links or processors are full");
        assert_eq!(level(&used_to(5, 6, 2), 5, 0), 6, "that would take 3.5 times the bytes");
    }

    #[test]
    fn no_level_is_raised_while_the_link_is_nearly_full() {
        let (mut stragglers, mut now_ms, mut busy_ms) = (used_to(5, 3, 2), 0, 0);
        let levels = [4, 8, 4].map(|tenths| {
            for _ in 0..300 {
                (now_ms, busy_ms) = (now_ms + 10, busy_ms + tenths);
                stragglers.note_link(ms(now_ms), ms(busy_ms));
            }
            level(&stragglers, 5, now_ms)
        });
        assert_eq!(levels, [8, 6, 8]);
    }

    #[test]
    fn stragglers_that_turn_out_to_be_down_count_once() {
        let stragglers = used_to(0, 5, 2);
        assert_eq!([0, 5].map(|absent| level(&stragglers, absent, 0)), [5, 6]);
    }
}
