//! How fast the leader lets its log grow while the voters are short of room.
//!
//! An entry takes room twice until a checkpoint lets the log drop it, so the log must not run far
//! ahead of the checkpoints. Nor should it run far ahead of any follower: one that the log has left
//! behind needs a snapshot, and so room for a second index, which it is unlikely to have. And
//! deletes free nothing until they are compacted, so a voter may ask for a pause in which to do that.
//! Only writes wait, and no follower can make them wait for long.

use std::collections::BTreeMap;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::server_of;
use shardwright_core::policy::room::Room;
use shardwright_runtime::context::Context;

use crate::voter::library::RaftNode;
use crate::voter::shared::Shared;

/// A follower that has got no further for this many ticks, or has wanted a pause for as long, is no
/// longer waited for: five seconds.
const PATIENCE_TICKS: u64 = 250;

#[derive(Default)]
pub(super) struct Pacing {
    /// The last entry of the slowest follower that is waited for, and the tick since when.
    slowest: Option<(u64, u64)>,
    /// Followers whose logs end before this are not waited for.
    abandoned_before: u64,
    /// The tick since when each follower that wants a pause has wanted it.
    pausing: BTreeMap<ServerId, u64>,
    is_paused: bool,
}

impl Pacing {
    /// Finds out afresh whom the leader is waiting for.
    pub(super) fn update(&mut self, shared: &Shared, raft: &RaftNode, ticks: u64) {
        if !raft.is_leader() || shared.disk_budget.room() == Room::Plenty {
            *self = Pacing::default();
            return;
        }
        let Context { identity, peers, .. } = &*shared.context;
        let since = |peer| (peer, *self.pausing.get(&peer).unwrap_or(&ticks));
        self.pausing =
            identity.peers().filter(|&peer| peers.wants_pause(peer)).map(since).collect();
        self.is_paused = shared.disk_budget.index_room().wants_pause
            || self.pausing.values().any(|since| ticks - since < PATIENCE_TICKS);

        let least = self.abandoned_before.max(raft.log().tail_base().index);
        let is_counted =
            |id, matched| id != raft.id() && matched >= least && peers.is_serving(server_of(id));
        let counted = raft.replicas().filter(|peer| is_counted(peer.id, peer.matched));
        let slowest = counted.map(|peer| peer.matched).min();
        self.slowest = match (slowest, self.slowest) {
            (Some(now), _) if now == raft.last_index() => Some((now, ticks)),
            (Some(now), Some((before, since))) if now == before => {
                if ticks - since >= PATIENCE_TICKS {
                    self.abandoned_before = now + 1;
                }
                Some((now, since))
            }
            (slowest, _) => slowest.map(|now| (now, ticks)),
        };
    }

    /// How much the leader may add to its log, of which it has checkpointed this much.
    pub(super) fn allowance_bytes(
        &self,
        shared: &Shared,
        raft: &RaftNode,
        checkpointed: u64,
    ) -> u64 {
        let (log, limits) = (raft.log(), shared.disk_budget.limits());
        let hindmost = self.slowest.map_or(checkpointed, |(index, _)| index.min(checkpointed));
        let paced = || match self.is_paused {
            true => 0,
            false => limits.backlog_bytes().saturating_sub(log.bytes_after(hindmost)),
        };
        let inheritable =
            || limits.uncommitted_bytes().saturating_sub(log.bytes_after(raft.committed()));
        match shared.disk_budget.room() {
            // The last measurement may be half a second old, and counts nothing that awaits a checkpoint.
            Room::Plenty if shared.disk_budget.own_room() == Room::Plenty => {
                limits.most_backlog_bytes().saturating_sub(log.bytes_after(checkpointed))
            }
            Room::Plenty => u64::MAX,
            Room::Tight => paced(),
            Room::Reserve => paced().min(inheritable()),
            // The only records that are let in are the few that must not wait for a checkpoint.
            Room::None => inheritable(),
        }
    }
}
