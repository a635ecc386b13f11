//! Choosing the set that a gateway writes to.
//!
//! A gateway uses its own set as long as that is healthy. Load then spreads as the clients do, and
//! bytes travel on connections that are already open. Another set costs the pack one more hop, so
//! it must be strictly better. It must also survive as many failures, so that the choice affects
//! only cost.

use serde::{Deserialize, Serialize};
use shardwright_api::Phase;
use shardwright_erasure::{Level, Shape};

use crate::flaws::Flaw;
use crate::maintenance::compaction::breaks_promise;
use crate::model::ids::SetId;
use crate::model::set::SetView;

/// Whether the servers of this view's set may put packs in another. It may be smaller only if no
/// larger one takes values, which is so only after an operator has asked to shrink the cluster.
pub fn may_spill(view: &SetView, to: SetId) -> bool {
    let faults = |set| view.numbering.shape(set).faults();
    faults(to) >= faults(view.span.set)
        || view.catalog.sets(Phase::Active).all(|active| faults(to) >= faults(active))
        || Flaw::SpillIntoSmallerSet.is_planted()
}

/// How suitable a set is for new packs, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// It is healthy and has room.
    Sound,
    /// It is nearly full.
    Tight,
    /// So many of its servers take no shares that a new pack would use 2.5 times its size or more.
    Degraded,
    /// It is being drained, so whatever it takes will have to be moved.
    Draining,
    /// No pack can be covered in it.
    Unable,
}

impl Fitness {
    /// The fitness of a set in which `taking` servers take shares, `roomy` of them with plenty of
    /// room.
    pub fn of(shape: Shape, phase: Phase, taking: usize, roomy: usize) -> Fitness {
        match phase {
            _ if taking < shape.threshold() => Fitness::Unable,
            Phase::Draining | Phase::Removed | Phase::Voting => Fitness::Draining,
            _ if breaks_promise(shape, (shape.servers() - taking) as Level) => Fitness::Degraded,
            _ if roomy < shape.threshold() => Fitness::Tight,
            Phase::Active => Fitness::Sound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Fitness::*;
    use super::*;

    #[test]
    fn a_set_is_left_from_five_down_or_when_most_of_it_is_nearly_full() {
        let of = |phase, taking, roomy| Fitness::of(Shape::new(25).unwrap(), phase, taking, roomy);
        let active = [(25, 25), (21, 13), (25, 12), (20, 20), (13, 13), (12, 12)];
        let found = active.map(|(taking, roomy)| of(Phase::Active, taking, roomy));
        assert_eq!(found, [Sound, Sound, Tight, Degraded, Degraded, Unable]);
        assert_eq!(of(Phase::Draining, 25, 25), Draining);
    }
}
