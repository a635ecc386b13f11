//! Step 2

use std::ops::RangeInclusive;

use shardwright_erasure::{Level, Shape};

use crate::model::ids::Serial;
use crate::model::watermarks::{Floors, Watermarks, runs};

/// Covers that have this many steps get no new step down: see [`Floors::lower`].
pub(super) const CROWDED_STEPS: usize = 256;

impl Floors {
    /// Takes in whatever the servers' present watermarks cover.
    ///
    /// Every voter does this for every server's watermarks. So it sweeps the runs in order, and looks at
    /// a server's watermarks again only after one of their own edges.
    ///
    /// A server that misses a pack now and then, and repairs none for days, would add two steps each
    /// time. So once there are many, no run is lowered below the run before it. That bounds the steps
    /// down, and between two of those are at most F+1 steps up. Pruning then waits for the repair.
    pub fn lower(&mut self, shape: Shape, watermarks: &[&Watermarks]) {
        assert_eq!(watermarks.len(), shape.servers(), "a cover counts each server of the set once");
        let mut edges: Vec<(Serial, usize)> = Vec::new();
        for (place, watermarks) in watermarks.iter().enumerate() {
            edges.extend(watermarks.edges().map(|edge| (edge, place)));
        }
        edges.sort_unstable();
        let mut vouched: Vec<_> =
            watermarks.iter().map(|watermarks| watermarks.at(shape, 1)).collect();
        let mut unpassed = edges.iter().peekable();
        let mut steps: Vec<(Serial, Option<Level>)> = Vec::new();
        let is_crowded = self.steps.len() >= CROWDED_STEPS;
        for run in runs(edges.iter().map(|&(edge, _)| edge).chain(self.edges())) {
            let last = *run.end();
            while let Some(&(_, place)) = unpassed.next_if(|&&(edge, _)| edge < last) {
                vouched[place] = watermarks[place].at(shape, last);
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
        let earlier = std::mem::replace(self, Floors { steps });
        assert!(self.is_at_or_below(&earlier), "floors only fall");
    }

    /// Whether no pack's floor is higher than it was in `earlier`.
    pub fn is_at_or_below(&self, earlier: &Floors) -> bool {
        let floor = |floors: &Floors, serial| floors.floor(serial, Level::MAX);
        self.edges().chain(earlier.edges()).all(|at| floor(self, at) <= floor(earlier, at))
    }

    /// The runs of packs whose cover is not what it was in `earlier`.
    pub fn changed_since(&self, earlier: &Floors) -> Vec<RangeInclusive<Serial>> {
        let runs = runs(self.edges().chain(earlier.edges()));
        runs.filter(|run| self.at(*run.end()) != earlier.at(*run.end())).collect()
    }
}
