//! The replicated state of [pruning](crate::prune): what each server has announced that it holds,
//! and the floors that follow from that.
//!
//! Both describe runs of consecutive packs, so their size does not grow with the number of packs.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardwright_erasure::{Level, Shape};

use crate::model::ids::Serial;

/// One server's announcement: "I durably hold the floor of every live pack up to `through`, except
/// in these gaps."
///
/// Holding the floor counts as holding every level. Floors only fall, so the claim stays true
/// however much the server prunes later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermarks {
    /// The newest pack that the claim covers.
    pub through: Serial,
    /// The runs of packs for which the server claims less, in ascending order.
    pub gaps: Vec<Gap>,
}

/// A run of packs of which a server may hold less than the floor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The packs in the run.
    pub serials: RangeInclusive<Serial>,
    /// The server holds at least this level of each, or the floor if that is lower. `None` claims
    /// nothing.
    pub level: Option<Level>,
}

impl Watermarks {
    /// The level that the server vouches for at one pack. It is F where the server holds the floor.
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
        gaps.flat_map(|gap| [Serial(gap.start().0.saturating_sub(1)), *gap.end()])
            .chain([self.through])
    }
}

/// The lowest cover that the watermarks have ever made, for each run of a set's packs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    /// The last serial of each run, in ascending order, and the run's cover if it has had one.
    pub(crate) steps: Vec<(Serial, Option<Level>)>,
}

impl Floors {
    /// The level that every server must keep of a pack that was committed at level `recorded`.
    pub fn floor(&self, serial: Serial, recorded: Level) -> Level {
        self.at(serial).map_or(recorded, |cover| cover.min(recorded))
    }

    /// Whether the runs ascend, as they must. Floors that a peer sent may not.
    pub(crate) fn is_valid(&self) -> bool {
        [Serial(0)].into_iter().chain(self.edges()).is_sorted_by(|a, b| a < b)
    }

    pub(crate) fn at(&self, serial: Serial) -> Option<Level> {
        self.steps.get(self.steps.partition_point(|&(last, _)| last < serial))?.1
    }

    pub(crate) fn edges(&self) -> impl Iterator<Item = Serial> {
        self.steps.iter().map(|&(last, _)| last)
    }
}

/// Splits the serials from 1 onwards into runs, each of which ends at one of `edges`.
pub(crate) fn runs(
    edges: impl Iterator<Item = Serial>,
) -> impl Iterator<Item = RangeInclusive<Serial>> {
    let mut edges: Vec<Serial> = edges.chain([Serial(0)]).collect();
    edges.sort_unstable();
    edges.dedup();
    (1..edges.len()).map(move |at| edges[at - 1] + 1..=edges[at])
}
