//! Holding a status against `cluster.json`, which knows two things that the cluster does not yet.
//!
//! A set exists for the cluster only once one of its servers has started. And a machine that is
//! being replaced is up until its successor starts, which may be at any moment. Both count as
//! failures, for every command that tells an operator what is safe.

use shardwright_client::{ClusterNode, NodeState, NodeStatus, SetStatus, Status};
use shardwright_core::policy::faults::count_as_failures;

/// Corrects a status for the `listed` servers that it lacks, or for which it has another machine.
pub fn hold_against(status: &mut Status, listed: &[ClusterNode]) {
    // A server that is starting reports only on its own set.
    if status.sets.is_empty() {
        return;
    }
    for set in listed.chunk_by(|a, b| a.set == b.set) {
        if status.sets.iter().all(|known| known.id != set[0].set) {
            add_unstarted(status, set);
        }
    }
    status.sets.sort_by_key(|set| set.id);
    status.nodes.sort_by_key(|node| node.id);
    count_as_failures(status, |node| {
        let named = listed.iter().find(|it| it.id == node.id && is_another_machine(node, it))?;
        Some(match Some(node.cert_version) < named.cert_version {
            true => "its replacement has not started",
            false => "it has been replaced since this cluster.json was written",
        })
    });
}

/// Whether the machine that runs as this server is not the one that `cluster.json` names.
pub fn is_another_machine(node: &NodeStatus, named: &ClusterNode) -> bool {
    node.state != NodeState::Down && named.cert_version.is_some_and(|its| its != node.cert_version)
}

fn add_unstarted(status: &mut Status, set: &[ClusterNode]) {
    status.sets.push(SetStatus {
        id: set[0].set,
        spare_failures: -(set.len().div_ceil(2) as i16),
        problem: Some("it is in cluster.json, but none of its servers has joined".to_owned()),
        ..SetStatus::default()
    });
    let down =
        |node: &ClusterNode| NodeStatus { id: node.id, set: node.set, ..NodeStatus::default() };
    status.nodes.extend(set.iter().map(down));
}
