//! The state of a set's servers, and what follows from it for the set.

use serde::{Deserialize, Serialize};
use shardwright_api::{NodeState, NodeStatus, Tally};
use shardwright_erasure::Shape;

/// The servers of one set, as one of them sees them.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetReport {
    pub nodes: Vec<NodeStatus>,
    /// For each that is alive, the Raft index at which it has nothing left to do, if there is one.
    pub settled_at: Vec<Option<u64>>,
    /// How many are asking to rejoin, because they have no usable disk.
    pub diskless: usize,
    /// What those have answered lately.
    pub tally: Box<Tally>,
}

impl SetReport {
    pub fn count(&self, state: NodeState) -> usize {
        self.nodes.iter().filter(|node| node.state == state).count()
    }

    /// Every pack survives any F failures, and a server that is recovering is still one of them.
    /// But if a pack cannot be rebuilt, the set is past its bound whatever its servers' states are.
    pub fn spare_failures(&self, shape: Shape) -> i16 {
        let spare = self.count(NodeState::Up) as i16 - shape.threshold() as i16;
        if self.lost_packs() > 0 || self.unreachable_packs() > 0 { spare.min(-1) } else { spare }
    }

    /// A lower bound: each server counts only the packs that it lacks itself.
    pub fn lost_packs(&self) -> u64 {
        self.running().map(|node| node.lost_packs).max().unwrap_or(0)
    }

    pub fn unreachable_packs(&self) -> u64 {
        self.running().map(|node| node.unreachable_packs).max().unwrap_or(0)
    }

    fn running(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|node| node.state != NodeState::Down)
    }

    pub fn is_settled_at(&self, changed_at: u64) -> bool {
        self.settled_at.iter().all(|&at| at == Some(changed_at))
    }

    /// Why the set is short of a majority, if it is.
    pub fn problem(&self, shape: Shape) -> Option<String> {
        let alive = self.nodes.iter().filter(|node| node.state != NodeState::Down);
        let with_disks = alive.filter(|node| node.incarnation > 0).count();
        let (servers, diskless) = (shape.servers(), self.diskless);
        if diskless > shape.faults().into() {
            let is_first_set = self.nodes.iter().all(|node| node.set == 0);
            let advice = "; if the disks cannot be brought back, see `shardwright cluster recover`";
            return Some(format!(
                "{diskless} of {servers} servers have lost their disks, and at most {} may; the cluster \
                 will not start afresh, since that would lose acknowledged writes{}",
                shape.faults(),
                if is_first_set { advice } else { "" }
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
