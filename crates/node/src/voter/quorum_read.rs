//! An experiment: a read index in one round trip, confirmed by the reader instead of the leader.
//!
//! The reader asks the leader for its commit index and, at the same time, other voters for their
//! terms. If a majority of the leader's configuration has no later term than the leader, then no later
//! leader was elected before the reads began. A restarted voter answers only once it has learned its
//! peers' terms, so an old disk cannot understate one. The reader never waits for an entry that is
//! not committed. If anything is amiss, it asks for an ordinary read index.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::membership::RaftId;
use shardwright_host::Lane;

use super::Voter;
use crate::message::{Commit, Reply, Request};

const SPARES: usize = 2;
const PATIENCE: Duration = Duration::from_millis(40);

impl Voter {
    pub(super) async fn quorum_read(&self) -> Option<Commit> {
        let (seat, peers, leader) = (self.context.seat, &self.context.peers, self.leader()?);
        let mut others: Vec<_> =
            seat.peers().filter(|&peer| peer != leader && peers.is_fit(peer)).collect();
        let next = others.partition_point(|&peer| peer < seat.me);
        others.rotate_left(next);
        others.truncate((seat.shape.threshold() + SPARES).saturating_sub(2));
        others.push(seat.me);
        let commit = peers.call(leader, Lane::Order, Request::CommitIndex);
        let ask = |peer| peers.call(peer, Lane::Order, Request::Term);
        let mut terms: FuturesUnordered<_> = others.into_iter().map(ask).collect();
        let confirm = async {
            let Reply::CommitIndex { commit, leader, membership } = commit.await else {
                return None;
            };
            let mut agreed: Vec<RaftId> = vec![leader];
            loop {
                let is_majority = |voters: &[RaftId]| {
                    let count = voters.iter().filter(|id| agreed.contains(id)).count();
                    voters.is_empty() || count * 2 > voters.len()
                };
                if is_majority(&membership.voters) && is_majority(&membership.outgoing) {
                    return Some(commit);
                }
                if let Reply::Term(id, term) = terms.next().await?
                    && term <= commit.term
                {
                    agreed.push(id);
                }
            }
        };
        self.context.host.timeout(PATIENCE, confirm).await?
    }
}
