//! Remembering the voters that a restart has gone on without, until each has checked its log.
//!
//! If a disk of the others was an old snapshot, the last entries of such a voter may have been
//! acknowledged. Their batches are of sessions that were open at the restart, and are undecided in
//! this history. So those sessions are remembered when they close, and holders keep those shares.

use std::sync::Arc;

use super::Machine;
use crate::model::ids::{ServerId, SessionId, SetId};
use crate::model::session::Session;

impl Machine {
    pub(super) fn overrule(&mut self, voters: Vec<ServerId>) {
        let (applied, span) = (self.meta.applied, self.meta.voters());
        for voter in voters.into_iter().filter(|&voter| span.contains(voter)) {
            self.losses().overruled.entry(voter).or_insert(applied);
        }
    }

    /// Forgets the overruling of a voter at this index, and the sessions that no other can need.
    pub(super) fn reconcile(&mut self, voter: ServerId, overruled_at: u64) {
        self.losses().overruled.retain(|&other, at| (other, *at) != (voter, overruled_at));
        let last = self.last_overruling();
        for set in self.meta.sets.values_mut().filter(|set| !set.interrupted.is_empty()) {
            Arc::make_mut(&mut Arc::make_mut(set).interrupted).retain(|id, _| id.0 < last);
        }
    }

    pub(super) fn remember_closed(&mut self, set: SetId, id: SessionId, closed: &Arc<Session>) {
        if id.0 < self.last_overruling()
            && let Some(set) = self.set(set)
        {
            Arc::make_mut(&mut set.interrupted).insert(id, closed.clone());
        }
    }

    fn last_overruling(&self) -> u64 {
        self.meta.losses.overruled.values().copied().max().unwrap_or(0)
    }
}
