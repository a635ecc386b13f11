//! How fast the leader lets its log grow while the voters are short of room.
//!
//! **Invariant: the log runs no further ahead of a voter than that voter has room for, but no
//! follower holds writes up for more than five seconds.** Reads never wait. There are three limits.
//!
//! - An entry takes room twice, in the log and in the index, until a checkpoint lets the log drop
//!   it. So the log must not run far ahead of the leader's checkpoint.
//! - A follower that the log has left behind needs a snapshot, and so room for a second index,
//!   which it is unlikely to have. So the log must not run far ahead of the slowest follower.
//! - Deletes free nothing until the index is compacted. So a voter may ask for a pause to do that.

use std::collections::BTreeMap;

use super::disk_budget::DiskState;
use super::raft::RaftView;
use crate::model::ids::ServerId;
use crate::model::membership::server_of;
use crate::policy::room::Room;

/// The leader stops waiting for a follower that has made no progress for this many ticks of 20 ms,
/// or has wanted a pause for as long.
pub const TIMEOUT_TICKS: u64 = 250;

/// Whom a leader is waiting for.
#[derive(Default)]
pub struct Pacing {
    slowest: Option<Slowest>,
    /// Followers whose logs end before this index are not waited for.
    abandoned_before: u64,
    /// For each follower that wants a pause, the tick since which it has wanted it.
    pausing: BTreeMap<ServerId, u64>,
    is_paused: bool,
}

/// The slowest follower that is waited for.
#[derive(Clone, Copy)]
struct Slowest {
    /// The last entry that it has acknowledged.
    matched: u64,
    /// The last tick at which it made progress, or had the whole log.
    since: u64,
}

impl Pacing {
    /// Works out whom to wait for at the tick `now`. `pausing` has the peers that want a pause, and
    /// `is_running` says whether a peer seems alive.
    pub fn update(
        &mut self,
        raft: &impl RaftView,
        disks: &DiskState,
        now: u64,
        pausing: impl Iterator<Item = ServerId>,
        is_running: impl Fn(ServerId) -> bool,
    ) {
        if !raft.is_leader() || disks.majority == Room::Plenty {
            *self = Pacing::default();
            return;
        }
        let with_start = |peer| (peer, *self.pausing.get(&peer).unwrap_or(&now));
        self.pausing = pausing.map(with_start).collect();
        self.is_paused =
            disks.own.wants_pause || self.pausing.values().any(|since| now - since < TIMEOUT_TICKS);

        let least = self.abandoned_before.max(raft.last_evicted());
        let awaited = raft.replicas().filter(|peer| {
            peer.id != raft.id() && peer.matched >= least && is_running(server_of(peer.id))
        });
        let matched = awaited.map(|peer| peer.matched).min();
        let stuck = self.slowest.filter(|slowest| {
            Some(slowest.matched) == matched && slowest.matched != raft.last_index()
        });
        if let Some(stuck) = stuck.filter(|stuck| now - stuck.since >= TIMEOUT_TICKS) {
            self.abandoned_before = stuck.matched + 1;
        }
        self.slowest = stuck.or(matched.map(|matched| Slowest { matched, since: now }));
    }

    /// How many bytes the leader may add to its log now. Its index is durable up to `checkpointed`.
    pub fn allowance_bytes(
        &self,
        raft: &impl RaftView,
        disks: &DiskState,
        checkpointed: u64,
    ) -> u64 {
        let DiskState { limits, own, majority } = disks;
        let left = |limit: u64, index| limit.saturating_sub(raft.log_bytes_after(index));
        let hindmost = self.slowest.map_or(checkpointed, |it| it.matched.min(checkpointed));
        let paced = || if self.is_paused { 0 } else { left(limits.backlog_bytes(), hindmost) };
        let inheritable = || left(limits.uncommitted_bytes(), raft.committed());
        match majority {
            // The last measurement may be half a second old, and it does not count the room that
            // the next checkpoint will take.
            Room::Plenty if own.room == Room::Plenty => {
                left(limits.max_backlog_bytes(), checkpointed)
            }
            // Only this disk is short. The others should not wait for it, so it resigns if need be.
            Room::Plenty => u64::MAX,
            Room::Tight => paced(),
            Room::Reserve => paced().min(inheritable()),
            // The only records that are let in are the few that must not wait for a checkpoint.
            Room::None => inheritable(),
        }
    }
}
