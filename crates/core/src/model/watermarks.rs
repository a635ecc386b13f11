//! Watermarks, and the covers that follow from them.
//!
//! Each server announces, in a small record, what it holds of all its set's packs. Wherever N−L
//! servers vouch for level L, the packs there are covered at L for good, and nobody need keep more.
//! Marks go through Raft, so every server derives the same covers at the same index, remembers them
//! across restarts, and never counts a mark from a disk that is known to be lost.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardwright_erasure::{Level, Shape};

use crate::model::ids::Serial;

/// "Of every live pack up to `through` I durably hold the floor, except in these gaps."
///
/// Holding the floor vouches for every level: floors only fall, so the claim stays true however
/// much the server prunes later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermarks {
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

impl Watermarks {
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
pub struct Floors {
    /// The last serial of each run, and its cover.
    pub(crate) steps: Vec<(Serial, Option<Level>)>,
}

impl Floors {
    /// The level that every server keeps of a pack whose record said `recorded`.
    pub fn floor(&self, serial: Serial, recorded: Level) -> Level {
        self.at(serial).map_or(recorded, |cover| cover.min(recorded))
    }

    pub(crate) fn is_sound(&self) -> bool {
        [0].into_iter().chain(self.edges()).is_sorted_by(|a, b| a < b)
    }

    pub(crate) fn at(&self, serial: Serial) -> Option<Level> {
        self.steps.get(self.steps.partition_point(|&(last, _)| last < serial))?.1
    }

    pub(crate) fn edges(&self) -> impl Iterator<Item = Serial> {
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
