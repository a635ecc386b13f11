//! Raft's configuration, and how it changes when a server loses its disk.
//!
//! Each incarnation has its own Raft id, so a server that has forgotten its votes and its log can
//! never be mistaken for the one that made them. It starts as a learner. Once it has caught up, one
//! joint-consensus change swaps it for the old id, so there are always N voters. The next step
//! depends only on the replicated state, so a new leader continues where the last one stopped.

use serde::{Deserialize, Serialize};

use crate::model::ids::{Incarnation, ServerId};

/// One incarnation of one server, as Raft knows it. A later incarnation has a greater id.
pub type RaftId = u64;

/// The Raft id of an incarnation.
pub fn raft_id(server: ServerId, incarnation: Incarnation) -> RaftId {
    u64::from(incarnation.0) << 16 | u64::from(server.0)
}

/// The server that a Raft id belongs to.
pub fn server_of(id: RaftId) -> ServerId {
    ServerId(id as u16)
}

/// Raft's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The voters.
    pub voters: Vec<RaftId>,
    /// During a joint change, the voters of the previous configuration.
    pub outgoing: Vec<RaftId>,
    /// The servers that follow the log without voting.
    pub learners: Vec<RaftId>,
}

/// One change of Raft's configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Starts sending the log to a new incarnation.
    AddLearner(RaftId),
    /// Forgets a learner that lost its disk again.
    RemoveLearner(RaftId),
    /// Begins a joint change that replaces the first of each pair by the second.
    Swap(Vec<(RaftId, RaftId)>),
    /// Ends the joint change.
    Finish,
}

impl Membership {
    /// The latest incarnation of a server that it names, in any role.
    pub fn latest_of(&self, server: ServerId) -> Option<RaftId> {
        let ids = self.voters.iter().chain(&self.outgoing).chain(&self.learners);
        ids.copied().filter(|&id| server_of(id) == server).max()
    }

    /// The next step towards making `newest` the voters. That list may be stale, so a step only
    /// ever replaces an incarnation with a later one.
    pub fn next_step(&self, newest: &[RaftId], caught_up: impl Fn(RaftId) -> bool) -> Option<Step> {
        if !self.outgoing.is_empty() {
            return Some(Step::Finish);
        }
        let id_of_server = |ids: &[RaftId], id: RaftId| {
            ids.iter().copied().find(|&other| server_of(other) == server_of(id))
        };
        let mut swaps = Vec::new();
        for &id in newest {
            match (id_of_server(&self.voters, id), id_of_server(&self.learners, id)) {
                (_, Some(learner)) if learner < id => return Some(Step::RemoveLearner(learner)),
                (Some(voter), None) if voter < id => return Some(Step::AddLearner(id)),
                (Some(voter), Some(learner)) if caught_up(learner) => swaps.push((voter, learner)),
                _ => {}
            }
        }
        (!swaps.is_empty()).then_some(Step::Swap(swaps))
    }

    /// Whether the voters that pass a test are a majority, of both configurations if there are two.
    pub fn is_majority(&self, passes: impl Fn(RaftId) -> bool) -> bool {
        let has_majority =
            |voters: &[RaftId]| voters.iter().filter(|&&id| passes(id)).count() > voters.len() / 2;
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }

    /// The highest value that a majority has reached, of both configurations if there are two.
    pub fn majority_reach(&self, value_of: impl Fn(RaftId) -> u64) -> u64 {
        self.reach(0, value_of)
    }

    /// The same for a majority and so many `more` voters, as far as there are any.
    pub(crate) fn reach(&self, more: usize, value_of: impl Fn(RaftId) -> u64) -> u64 {
        let reach = |voters: &[RaftId]| {
            let mut values: Vec<_> = voters.iter().copied().map(&value_of).collect();
            let spare = ((voters.len() - 1) / 2).saturating_sub(more);
            *values.select_nth_unstable(spare).1
        };
        self.configurations().map(reach).min().unwrap_or(0)
    }

    /// The voters, and during a joint change the previous ones too.
    pub fn configurations(&self) -> impl Iterator<Item = &[RaftId]> {
        [&self.voters[..], &self.outgoing].into_iter().filter(|voters| !voters.is_empty())
    }

    /// The voters that a joint change brings in. Each has yet to count towards the previous majority.
    pub fn newcomers(&self) -> impl Iterator<Item = RaftId> {
        let is_new = |id: &RaftId| !self.outgoing.is_empty() && !self.outgoing.contains(id);
        self.voters.iter().copied().filter(is_new)
    }

    /// Whether an incarnation is a voter, and no joint change is under way.
    pub fn is_settled_voter(&self, id: RaftId) -> bool {
        self.outgoing.is_empty() && self.voters.contains(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_passes_only_to_a_later_incarnation_and_only_to_a_learner_that_has_caught_up() {
        let id = |server, life| raft_id(ServerId(server), Incarnation(life));
        let newest = |life| [id(0, 1), id(1, life), id(2, 1)];
        let mut membership = Membership { voters: newest(2).into(), ..Membership::default() };
        assert_eq!(membership.next_step(&newest(1), |_| true), None);
        assert_eq!(membership.next_step(&newest(3), |_| true), Some(Step::AddLearner(id(1, 3))));

        membership.learners.push(id(1, 3));
        assert_eq!(membership.next_step(&newest(3), |_| false), None);
        assert_eq!(membership.next_step(&newest(4), |_| true), Some(Step::RemoveLearner(id(1, 3))));
        let swap = Step::Swap(vec![(id(1, 2), id(1, 3))]);
        assert_eq!(membership.next_step(&newest(3), |_| true), Some(swap));
    }
}
