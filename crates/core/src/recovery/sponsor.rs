//! Sponsoring a rejoin: proposing the record for a server that has no usable disk, and so cannot
//! propose it itself. [`startup`](super::startup) is the asking side.
//!
//! **Invariant: a rejoin is proposed only once a majority has been seen without the asker, and not
//! if the asker's disk may have turned up.** Without a majority, the record would lie in a
//! log until some lost disk was found. If that were the asker's own, the record would then commit
//! and take the vote of the very disk that had restored the majority.
//!
//! So the sponsor first makes a linearizable read, which only a majority can complete, and calls
//! [`decide`] afterwards. The disk can still turn up between that call and the commit, and
//! [`should_retire`](super::startup::should_retire) deals with that case.

use shardwright_api::Phase;

use super::Stage;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::set::SetView;

/// What a sponsor does about a request to rejoin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Propose the rejoin record, and answer with its effect.
    Propose,
    /// Refuse. The asker looks at its disk again, and repeats the request if need be.
    Refuse,
    /// Refuse, but propose adding the asker's set, so that the next request can succeed.
    AddSetFirst,
    /// Answer that the asker's set has been removed, so that it stops for good.
    SetRemoved,
}

/// Decides on a request from `asker`. `current` must come from a linearizable read that began after
/// the request arrived, and `stage` is what the asker's latest ping says once that read is over.
pub fn decide(current: &SetView, asker: ServerId, stage: Option<Stage>) -> Decision {
    let set = current.numbering.set_of(asker);
    // The request may be seconds old, so a voter that has fallen silent may have found its disk
    // since. Servers of other sets send the voters no pings, and have no vote to lose.
    let may_have_disk = stage.map_or(set == current.catalog.voting.set, Stage::has_disk);
    if may_have_disk && !Flaw::DeposeFoundDisk.is_planted() {
        return Decision::Refuse;
    }
    match current.catalog.phases.get(&set) {
        Some(Phase::Removed) => Decision::SetRemoved,
        Some(_) => Decision::Propose,
        None if current.catalog.recoveries.is_empty() => Decision::Refuse,
        // The set may have been added in a part of the history that `cluster recover` gave up.
        None => Decision::AddSetFirst,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shardwright_api::Position;
    use shardwright_erasure::Shape;

    use super::*;
    use crate::model::catalog::Recovery;
    use crate::model::ids::Generation;
    use crate::model::ids::SetId;
    use crate::model::meta::ClusterMeta;

    fn three_servers() -> SetView {
        ClusterMeta::genesis(Shape::new(3).unwrap()).voters_set_view()
    }

    #[test]
    fn a_server_whose_disk_has_turned_up_is_not_sponsored() {
        let decision = |stage| decide(&three_servers(), ServerId(1), stage);
        let without_disk = [Stage::Loading, Stage::Diskless].map(Some);
        let with_disk = [Stage::Restarted, Stage::Electing, Stage::Running].map(Some);
        assert_eq!(without_disk.map(decision), [Decision::Propose; 2]);
        assert_eq!(with_disk.map(decision), [Decision::Refuse; 3]);
    }

    #[test]
    fn a_voter_that_has_fallen_silent_since_it_asked_is_not_sponsored() {
        assert_eq!(decide(&three_servers(), ServerId(1), None), Decision::Refuse);
    }

    #[test]
    fn an_unknown_set_is_added_only_after_a_recovery_and_a_removed_one_never() {
        let mut view = three_servers();
        let decision = |view: &SetView| decide(view, ServerId(4), Some(Stage::Diskless));
        assert_eq!(decision(&view), Decision::Refuse);
        let recovery =
            Recovery { generation: Generation(1), lost_from: Position(5), position: Position(9) };
        Arc::make_mut(&mut view.catalog).recoveries.push(recovery);
        assert_eq!(decision(&view), Decision::AddSetFirst);
        Arc::make_mut(&mut view.catalog).phases.insert(SetId(1), Phase::Removed);
        assert_eq!(decision(&view), Decision::SetRemoved);
    }
}
