//! The state of a set's servers, and what follows from it for the set.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardwright_api::{NodeState, NodeStatus, Tally};
use shardwright_core::model::damage::DamageCount;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::set::SetView;
use shardwright_erasure::Shape;

/// The servers of one set, as one of them sees them.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetReport {
    pub nodes: Vec<NodeStatus>,
    /// For each server that is alive, the Raft index at which it has no background work left, if it
    /// has reached one.
    pub settled_at: Vec<Option<u64>>,
    /// The limits on the log that the leader enforces, if it is one of them.
    pub caps: Option<Caps>,
    /// How many are asking to rejoin, because they have no usable disk.
    pub diskless: usize,
    /// Whether it has no room for new values, and merging will not make any.
    pub is_full: bool,
    /// The most damage that a live server knows of.
    pub damage: DamageCount,
    /// The gateways whose uploads keep the set from being removed, although it is drained.
    pub awaited_gateways: BTreeSet<ServerId>,
    /// The requests that the live servers have answered in the last 10 s.
    pub tally: Box<Tally>,
}

impl SetReport {
    /// How many servers are in this state.
    pub fn count(&self, state: NodeState) -> usize {
        self.nodes.iter().filter(|node| node.state == state).count()
    }

    /// How many more servers the set can lose: F, less those that are down or recovering. It is
    /// negative if a pack cannot be rebuilt, whatever the servers' states are.
    pub fn spare_failures(&self, shape: Shape) -> i16 {
        let spare = self.count(NodeState::Up) as i16 - shape.threshold() as i16;
        if self.lost_packs() > 0 || self.unreachable_packs() > 0 { spare.min(-1) } else { spare }
    }

    /// At least this many packs have too few shares left. Each server counts only the packs that it
    /// lacks itself.
    pub fn lost_packs(&self) -> u64 {
        self.running().map(|node| node.lost_packs).max().unwrap_or(0)
    }

    /// At least this many packs cannot be rebuilt at present, but may not be lost.
    pub fn unreachable_packs(&self) -> u64 {
        self.packs_of_the_absent().max(self.damage.packs)
    }

    /// At least this many packs cannot be rebuilt without servers that do not answer.
    pub fn packs_of_the_absent(&self) -> u64 {
        self.running().map(|node| node.unreachable_packs).max().unwrap_or(0)
    }

    fn running(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|node| node.state != NodeState::Down)
    }

    /// Whether every live server has finished the background work that this state calls for. Only
    /// the leader trims the log, so only its limits count.
    pub fn is_settled_at(&self, set_view: &SetView) -> bool {
        let unlimited = Caps { history_bytes: u64::MAX, idempotency_keys: u64::MAX };
        !set_view.retained.needs_trim(self.caps.unwrap_or(unlimited))
            && self.settled_at.iter().all(|&at| at == Some(set_view.changed_at))
    }

    /// Why the set is short of a majority, if it is.
    pub fn problem(&self, shape: Shape, voting_set: SetId) -> Option<String> {
        let alive = self.nodes.iter().filter(|node| node.state != NodeState::Down);
        let with_disks = alive.filter(|node| node.incarnation > 0 && !node.disk_hangs).count();
        let servers = shape.servers();
        let diskless = self.diskless;
        if diskless > shape.faults().into() {
            let votes = self.nodes.iter().all(|node| node.set == voting_set.0);
            let advice = "; if the disks cannot be brought back, see `shardwright cluster recover`";
            return Some(format!(
                "{diskless} of {servers} servers have lost their disks, and at most {} may; the cluster \
                 will not start afresh, since that would lose acknowledged writes{}",
                shape.faults(),
                if votes { advice } else { "" }
            ));
        }
        let needed = shape.threshold();
        (with_disks < needed).then(|| {
            format!(
                "no majority: {with_disks} of {servers} servers are reachable with their disks, \
                 and {needed} are needed"
            )
        })
    }
}
