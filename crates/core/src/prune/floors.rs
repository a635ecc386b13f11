//! Step 2 of [pruning](super): lowering a set's [`Floors`] to the covers that its servers'
//! watermarks make.
//!
//! Wherever N−L servers vouch for level L, the packs are covered at L, and no server needs more.
//! Watermarks go through Raft, so every server derives the same floors at the same index, and never
//! counts the watermarks of a disk that is known to be lost.

use std::ops::RangeInclusive;

use shardwright_erasure::{Level, Shape};

use crate::model::ids::{Place, Serial};
use crate::model::watermarks::{Floors, Watermarks, runs};

/// With this many runs, [`Floors::lower`] stops adding runs that are lower than their predecessors.
pub(super) const CROWDED_STEPS: usize = 256;

impl Floors {
    /// Lowers each floor to the cover that `watermarks` make there. They are given by place.
    ///
    /// Every voter does this for every announcement. So it works on runs of packs, in order, and
    /// looks at a server's watermarks again only where they change.
    ///
    /// A server that misses a pack now and then, and repairs none for days, would add two runs each
    /// time. So once there are 256, no run is lowered below the run before it. That bounds the
    /// steps down, and between two of those there are at most F+1 steps up. The affected packs are
    /// pruned further only after the repair.
    pub fn lower(&mut self, shape: Shape, watermarks: &[&Watermarks]) {
        assert_eq!(watermarks.len(), shape.servers(), "a cover counts each server of the set once");
        let mut edges: Vec<(Serial, Place)> = Vec::new();
        for (place, watermarks) in Place::all(shape).zip(watermarks) {
            edges.extend(watermarks.edges().map(|edge| (edge, place)));
        }
        edges.sort_unstable();
        let mut vouched: Vec<_> =
            watermarks.iter().map(|watermarks| watermarks.at(shape, Serial::FIRST)).collect();
        let mut unpassed = edges.iter().peekable();
        let mut steps: Vec<(Serial, Option<Level>)> = Vec::new();
        let is_crowded = self.steps.len() >= CROWDED_STEPS;
        for run in runs(edges.iter().map(|&(edge, _)| edge).chain(self.edges())) {
            let last = *run.end();
            while let Some(&(_, place)) = unpassed.next_if(|&&(edge, _)| edge < last) {
                vouched[place] = watermarks[place.index()].at(shape, last);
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

    /// The runs of packs whose floors differ from those in `earlier`.
    pub fn changed_since(&self, earlier: &Floors) -> Vec<RangeInclusive<Serial>> {
        let runs = runs(self.edges().chain(earlier.edges()));
        runs.filter(|run| self.at(*run.end()) != earlier.at(*run.end())).collect()
    }
}
