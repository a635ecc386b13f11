//! Watermarks, and the covers that follow from them.
//!
//! Each server announces, in a small record, what it holds of all its set's packs. Wherever N−L
//! servers vouch for level L, the packs there are covered at L for good, and nobody need keep more.
//! Marks go through Raft, so every server derives the same covers at the same index, remembers them
//! across restarts, and never counts a mark from a disk that is known to be lost.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardwright_erasure::{Level, Shape};

use crate::ids::Serial;

/// Marks are cut at this many of the widest spaces between short packs, and as often by count.
const CUTS: usize = 8;
/// Covers that have this many steps get no new step down: see [`Covers::lower`].
const CROWDED_STEPS: usize = 256;

/// "Of every live pack up to `through` I durably hold the floor, except in these gaps."
///
/// Holding the floor vouches for every level: floors only fall, so the claim stays true however
/// much the server prunes later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The last pack that the claim is about.
    pub through: Serial,
    /// Where less is claimed.
    pub gaps: Vec<Gap>,
}

/// A run of packs of which a server may hold less than the floor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The packs.
    pub serials: RangeInclusive<Serial>,
    /// It does hold this level of each, or the floor if that is lower.
    pub level: Option<Level>,
}

impl Marks {
    /// Sums up the packs of which a server holds less than the floor, given one by one and in order.
    pub fn summarize(through: Serial, short: &[(Serial, Option<Level>)]) -> Marks {
        let gap = |&(serial, level): &(Serial, _)| Gap { serials: serial..=serial, level };
        Marks::around(through, &short.iter().map(gap).collect::<Vec<_>>())
    }

    /// Joins gaps, given in order, into a few that claim no more than is true. Cutting at wide
    /// spaces lets new packs be pruned while an old backlog waits; cutting by count lets the backlog
    /// be pruned as it is worked through.
    pub(crate) fn around(through: Serial, short: &[Gap]) -> Marks {
        let is_before = |a: &Gap, b: &Gap| a.serials.end() < b.serials.start();
        assert!(short.is_sorted_by(is_before), "gaps are given in order");
        let space_before = |at: usize| short[at].serials.start() - short[at - 1].serials.end();
        let mut cuts: Vec<usize> = (1..short.len()).filter(|&at| space_before(at) > 1).collect();
        cuts.sort_by_key(|&at| std::cmp::Reverse(space_before(at)));
        cuts.truncate(CUTS);
        cuts.extend((0..=CUTS).map(|cut| short.len() * cut / CUTS));
        cuts.sort_unstable();
        cuts.dedup();
        let gaps = cuts.windows(2).map(|cut| &short[cut[0]..cut[1]]).map(|run| Gap {
            serials: *run[0].serials.start()..=*run[run.len() - 1].serials.end(),
            level: run.iter().map(|gap| gap.level).min().flatten(),
        });
        let marks = Marks { through, gaps: gaps.collect() };
        assert!(marks.gaps.len() <= 2 * CUTS, "marks stay small however many packs are short");
        marks
    }

    /// The level vouched for at one pack.
    pub fn at(&self, shape: Shape, serial: Serial) -> Option<Level> {
        match self.gaps.iter().find(|gap| gap.serials.contains(&serial)) {
            _ if serial > self.through => None,
            Some(gap) => gap.level,
            None => Some(shape.faults()),
        }
    }

    /// The serials after which the claim changes.
    pub(crate) fn edges(&self) -> impl Iterator<Item = Serial> {
        let gaps = self.gaps.iter().map(|gap| &gap.serials);
        gaps.flat_map(|gap| [gap.start().saturating_sub(1), *gap.end()]).chain([self.through])
    }
}

/// The lowest cover there has ever been, for each run of a set's packs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covers {
    /// The last serial of each run, and its cover.
    steps: Vec<(Serial, Option<Level>)>,
}

impl Covers {
    /// The level that every server keeps of a pack whose record said `recorded`.
    pub fn floor(&self, serial: Serial, recorded: Level) -> Level {
        self.at(serial).map_or(recorded, |cover| cover.min(recorded))
    }

    /// Takes in whatever the servers' present marks cover.
    ///
    /// Every voter does this for every server's marks. So it sweeps the runs in order, and looks at
    /// a server's marks again only after one of their own edges.
    ///
    /// A server that misses a pack now and then, and repairs none for days, would add two steps each
    /// time. So once there are many, no run is lowered below the run before it. That bounds the steps
    /// down, and between two of those are at most F+1 steps up. Pruning then waits for the repair.
    pub fn lower(&mut self, shape: Shape, marks: &[&Marks]) {
        assert_eq!(marks.len(), shape.servers(), "a cover counts each server of the set once");
        let mut edges: Vec<(Serial, usize)> = Vec::new();
        for (place, marks) in marks.iter().enumerate() {
            edges.extend(marks.edges().map(|edge| (edge, place)));
        }
        edges.sort_unstable();
        let mut vouched: Vec<_> = marks.iter().map(|marks| marks.at(shape, 1)).collect();
        let mut unpassed = edges.iter().peekable();
        let mut steps: Vec<(Serial, Option<Level>)> = Vec::new();
        let is_crowded = self.steps.len() >= CROWDED_STEPS;
        for run in runs(edges.iter().map(|&(edge, _)| edge).chain(self.edges())) {
            let last = *run.end();
            while let Some(&(_, place)) = unpassed.next_if(|&&(edge, _)| edge < last) {
                vouched[place] = marks[place].at(shape, last);
            }
            let cover = match self.at(last) {
                Some(0) => Some(0),
                earlier => {
                    let least = steps.last().filter(|_| is_crowded).map_or(Some(0), |step| step.1);
                    let now = shape.cover(&vouched).zip(least).map(|(now, least)| now.max(least));
                    now.into_iter().chain(earlier).min()
                }
            };
            match steps.last_mut() {
                Some(step) if step.1 == cover => step.0 = last,
                _ => steps.push((last, cover)),
            }
        }
        let earlier = std::mem::replace(self, Covers { steps });
        assert!(self.is_at_or_below(&earlier), "floors only fall");
    }

    /// Whether no pack's floor is higher than it was in `earlier`.
    pub fn is_at_or_below(&self, earlier: &Covers) -> bool {
        let floor = |covers: &Covers, serial| covers.floor(serial, Level::MAX);
        self.edges().chain(earlier.edges()).all(|at| floor(self, at) <= floor(earlier, at))
    }

    pub(crate) fn is_sound(&self) -> bool {
        [0].into_iter().chain(self.edges()).is_sorted_by(|a, b| a < b)
    }

    /// The runs of packs whose cover is not what it was in `earlier`.
    pub fn changed_since(&self, earlier: &Covers) -> Vec<RangeInclusive<Serial>> {
        let runs = runs(self.edges().chain(earlier.edges()));
        runs.filter(|run| self.at(*run.end()) != earlier.at(*run.end())).collect()
    }

    fn at(&self, serial: Serial) -> Option<Level> {
        self.steps.get(self.steps.partition_point(|&(last, _)| last < serial))?.1
    }

    fn edges(&self) -> impl Iterator<Item = Serial> {
        self.steps.iter().map(|&(last, _)| last)
    }
}

/// Cuts the serials from 1 on into runs that end at these edges.
pub(crate) fn runs(
    edges: impl Iterator<Item = Serial>,
) -> impl Iterator<Item = RangeInclusive<Serial>> {
    let mut edges: Vec<Serial> = edges.chain([0]).collect();
    edges.sort_unstable();
    edges.dedup();
    (1..edges.len()).map(move |at| edges[at - 1] + 1..=edges[at])
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PACKS: Serial = 60;

    fn any_short(random: &mut StdRng, through: Serial) -> Vec<(Serial, Option<Level>)> {
        let density = random.random_range(0.0..1.0f64).powi(3);
        let serials: Vec<_> = (1..=through).filter(|_| random.random_bool(density)).collect();
        serials.into_iter().map(|at| (at, random.random_range(0..3u8).checked_sub(1))).collect()
    }

    #[test]
    fn a_summary_is_small_and_never_claims_too_much() {
        let (shape, mut random) = (Shape::new(5).unwrap(), StdRng::seed_from_u64(1));
        for _ in 0..500 {
            let short = any_short(&mut random, PACKS);
            let marks = Marks::summarize(PACKS, &short);
            assert!(marks.gaps.len() <= 2 * CUTS);
            assert!(short.iter().all(|&(serial, held)| marks.at(shape, serial) <= held));
            assert_eq!(marks.at(shape, PACKS + 1), None);
        }
    }

    #[test]
    fn new_packs_are_vouched_for_behind_an_old_backlog() {
        let short: Vec<_> = (1..=1000).chain([5000]).map(|serial| (serial, None)).collect();
        let marks = Marks::summarize(5000, &short);
        assert_eq!(marks.at(Shape::new(5).unwrap(), 3000), Some(2));
    }

    #[test]
    fn covers_stay_small_while_a_server_misses_packs_and_repairs_none() {
        let (shape, mut covers, mut short) =
            (Shape::new(5).unwrap(), Covers::default(), Vec::new());
        let whole = |through| Marks::summarize(through, &[]);
        for through in (1..=2000).map(|round| round * (round + 10)) {
            short.push((through - 5, None));
            let (lagging, whole) = (Marks::summarize(through, &short), whole(through));
            covers.lower(shape, &[&lagging, &whole, &whole, &whole, &whole]);
            assert!(covers.steps.len() <= CROWDED_STEPS + 4 * CUTS);
            assert_eq!(covers.floor(through - 5, 2), 1);
            assert!(covers.floor(through, 2) <= 1, "new packs are still pruned as for an absence");
        }
        covers.lower(shape, &[&whole(1 << 30); 5]);
        assert_eq!(covers.steps, [(1 << 30, Some(0))]);
    }

    #[test]
    fn covers_agree_with_a_twin_that_tracks_every_pack() {
        let (shape, mut random) = (Shape::new(5).unwrap(), StdRng::seed_from_u64(2));
        for _ in 0..100 {
            let mut marks = vec![Marks::default(); 5];
            let (mut covers, mut floors) = (Covers::default(), vec![2; PACKS as usize + 1]);
            for _ in 0..30 {
                let through = random.random_range(0..=PACKS);
                let short = any_short(&mut random, through);
                marks[random.random_range(0..5)] = Marks::summarize(through, &short);
                let earlier = covers.clone();
                covers.lower(shape, &marks.iter().collect::<Vec<_>>());
                let changed = covers.changed_since(&earlier);
                for serial in 1..=PACKS {
                    let vouched: Vec<_> = marks.iter().map(|m| m.at(shape, serial)).collect();
                    let was = floors[serial as usize];
                    let floor = shape.cover(&vouched).map_or(was, |cover| cover.min(was));
                    assert_eq!(covers.floor(serial, 2), floor);
                    assert!(floor == was || changed.iter().any(|run| run.contains(&serial)));
                    floors[serial as usize] = floor;
                }
            }
        }
    }
}
