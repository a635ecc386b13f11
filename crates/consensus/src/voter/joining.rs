//! Who counts as a failure while a new incarnation takes over a lost disk's vote.
//!
//! A voter restarts from its checkpoint. If that has the joint configuration, it needs a majority of the
//! previous voters too, and the lost disk is one of those. That costs the set one failure, however many
//! such checkpoints there are. So the newcomer counts as that failure until all of them are gone.

use std::sync::atomic::Ordering;

use shardwright_api::NodeState;
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_runtime::rpc::message::Report;

use super::Voter;

impl Voter {
    /// Whether its set may count on this incarnation's vote, even if all voters restart.
    pub fn is_vote_dependable(&self, id: RaftId) -> bool {
        let (shared, peers) = (&self.shared, &self.shared.context.peers);
        let membership = shared.checkpoint.peek(|meta| meta.membership.clone());
        let is_up = |report: &Report| report.status.state == NodeState::Up;
        // A newcomer that has restarted since it joined waits for nobody.
        let is_uncounted = |newcomer: RaftId| {
            newcomer == id || peers.heard_for(server_of(newcomer), is_up).is_some()
        };
        if shared.is_superseded.load(Ordering::Relaxed)
            || !membership.voters.contains(&id)
            || membership.newcomers().any(is_uncounted)
        {
            return false;
        }
        let joined_at = shared.joined_at.load(Ordering::SeqCst);
        let is_behind = |report: &Report| is_up(report) && report.checkpointed < joined_at;
        let is_awaited = peers.of_serving_peers(is_behind).contains(&true);
        if !is_awaited {
            _ = shared.joined_at.compare_exchange(joined_at, 0, Ordering::SeqCst, Ordering::SeqCst);
        }
        !is_awaited
    }
}
