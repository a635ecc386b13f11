//! Telling which packs cannot be rebuilt, which takes more than F failures.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardwright_api::Loss;
use shardwright_erasure::{Level, Shape};

use crate::model::ids::{PackId, Place, Serial};
use crate::model::rows::Extent;
use crate::model::set::Holding;
use crate::model::watermarks::{self, Watermarks};

/// A pack that cannot be rebuilt whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostPack {
    /// Why not.
    pub loss: Loss,
    /// The rows whose fragments are left. The code is systematic, so a value that lies within
    /// those can still be read.
    pub rows: Vec<usize>,
}

impl LostPack {
    /// Why an extent of this pack cannot be read, or `None` if it can.
    pub fn loss_of(&self, shape: Shape, extent: &Extent) -> Option<Loss> {
        extent.pieces(shape).any(|(row, _)| !self.rows.contains(&row.0)).then_some(self.loss)
    }
}

/// Whether the servers that answered can rebuild a pack by themselves.
pub fn can_rebuild(shape: Shape, holdings: &[Holding]) -> bool {
    shape.rebuild_level(&holdings.iter().map(known_level).collect::<Vec<_>>()).is_some()
}

/// Whether a pack is lost, given what each place holds of it. It is `Gone` only if every server has
/// answered. One that has not may have been sent more layers than the pack's record says, up to a
/// whole copy.
pub fn judge(shape: Shape, pack: PackId, holdings: &[Holding]) -> Option<LostPack> {
    if can_rebuild(shape, holdings) {
        return None;
    }
    let is_any_silent = holdings.iter().any(|holding| matches!(holding, Holding::Unknown));
    let holders =
        Place::all(shape).filter(|&place| known_level(&holdings[usize::from(place.0)]).is_some());
    Some(LostPack {
        loss: if is_any_silent { Loss::Unreachable } else { Loss::Gone },
        rows: holders.map(|place| pack.row(shape, place).0).collect(),
    })
}

fn known_level(holding: &Holding) -> Option<Level> {
    match *holding {
        Holding::Unknown => None,
        Holding::Known(level) => level,
    }
}

/// The runs of serials up to `last` that fewer than K of these watermarks vouch for. Every other
/// pack can be rebuilt, so a healthy set is checked without visiting any pack.
pub fn doubtful_runs(
    shape: Shape,
    watermarks: &[Watermarks],
    last: Serial,
) -> Vec<RangeInclusive<Serial>> {
    let edges = watermarks.iter().flat_map(Watermarks::edges).filter(|&edge| edge < last);
    let is_doubtful = |run: &RangeInclusive<Serial>| {
        let holders =
            watermarks.iter().filter(|watermarks| watermarks.at(shape, *run.end()).is_some());
        holders.count() < shape.threshold()
    };
    watermarks::runs(edges.chain([last])).filter(is_doubtful).collect()
}

#[cfg(test)]
mod tests {
    use super::Holding::{Known, Unknown};
    use super::*;

    #[test]
    fn a_pack_is_gone_only_if_the_silent_servers_could_not_make_up_for_it() {
        let shape = Shape::new(5).unwrap();
        let (has, lacks) = (Known(Some(0)), Known(None));
        let judge = |holdings: [_; 5]| judge(shape, PackId::FIRST, &holdings).map(|it| it.loss);
        assert_eq!(judge([has, has, has, lacks, Unknown]), None);
        assert_eq!(judge([has, has, lacks, lacks, Unknown]), Some(Loss::Unreachable));
        assert_eq!(judge([has, has, lacks, lacks, lacks]), Some(Loss::Gone));
        // A share of level F is enough by itself, and a silent server may have one.
        assert_eq!(judge([Known(Some(2)), lacks, lacks, lacks, lacks]), None);
        assert_eq!(judge([lacks, lacks, lacks, lacks, Unknown]), Some(Loss::Unreachable));
    }

    #[test]
    fn only_runs_with_too_few_holders_are_doubtful() {
        let shape = Shape::new(3).unwrap();
        let lacking = |serials: &[u64]| {
            let short: Vec<_> = serials.iter().map(|&serial| (Serial(serial), None)).collect();
            Watermarks::summarize(Serial(9), &short)
        };
        let only = |serial| Serial(serial)..=Serial(serial);
        let watermarks = [lacking(&[2, 5]), lacking(&[5, 7]), lacking(&[])];
        assert_eq!(doubtful_runs(shape, &watermarks, Serial(9)), [only(5)]);
        assert_eq!(doubtful_runs(shape, &watermarks[1..], Serial(10)), [5, 7, 10].map(only));
    }
}
