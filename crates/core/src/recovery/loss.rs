//! Telling which packs cannot be rebuilt, which takes more than F failures.

use std::ops::RangeInclusive;

use shardwright_api::Loss;
use shardwright_erasure::{Level, Shape};

use crate::model::ids::Serial;
use crate::model::set::Holding;
use crate::model::watermarks::{self, Watermarks};

/// Whether the servers that answered can rebuild a pack by themselves.
pub fn can_rebuild(shape: Shape, holdings: &[Holding]) -> bool {
    can_rebuild_assuming(shape, holdings, None)
}

/// Whether a pack that was committed at level `recorded` is lost. It is `Unreachable` if the
/// servers that did not answer could hold enough to rebuild it, and `Gone` if they could not.
pub fn judge(shape: Shape, recorded: Level, holdings: &[Holding]) -> Option<Loss> {
    if can_rebuild(shape, holdings) {
        None
    } else if can_rebuild_assuming(shape, holdings, Some(recorded)) {
        Some(Loss::Unreachable)
    } else {
        Some(Loss::Gone)
    }
}

fn can_rebuild_assuming(shape: Shape, holdings: &[Holding], unknown: Option<Level>) -> bool {
    let level = |holding: &Holding| match *holding {
        Holding::Unknown => unknown,
        Holding::Known(level) => level,
    };
    shape.rebuild_level(&holdings.iter().map(level).collect::<Vec<_>>()).is_some()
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
        assert_eq!(judge(shape, 0, &[has, has, has, lacks, Unknown]), None);
        assert_eq!(judge(shape, 0, &[has, has, lacks, lacks, Unknown]), Some(Loss::Unreachable));
        assert_eq!(judge(shape, 0, &[has, lacks, lacks, lacks, Unknown]), Some(Loss::Gone));
        // A share of level F is enough by itself.
        assert_eq!(judge(shape, 2, &[has, lacks, lacks, lacks, Unknown]), Some(Loss::Unreachable));
        assert_eq!(judge(shape, 2, &[Known(Some(2)), lacks, lacks, lacks, lacks]), None);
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
