//! Rolling upgrades, by one replicated number: the cluster's *level*.
//!
//! **Invariant: a server writes, sends and applies only what the level allows, whatever its release
//! knows.** So releases that know the level mix freely, and any server may go back. `cluster upgrade`
//! raises the level once no server needs the old one.
//!
//! A server that has applied a raise, or is far behind a leader that has, first stamps its directory, and
//! then names the new level in every frame. One that does not know the level stops at whichever it meets
//! first: the raise, such a frame, or such a stamp.

use shardwright_api::{NodeState, NodeStatus, Status};

use crate::model::stored::Format;

/// The highest level that any running server knows.
pub fn highest_level(status: &Status) -> Format {
    let running = status.nodes.iter().filter(|node| node.state != NodeState::Down);
    Format(running.map(|node| node.highest_level).fold(status.level, u8::max))
}

/// Why the level must not be raised to this one now, if it must not.
pub fn obstacle(status: &Status, level: Format, ignores_down: bool) -> Option<String> {
    let is_down = |node: &NodeStatus| node.state == NodeState::Down;
    let list = |is_meant: &dyn Fn(&NodeStatus) -> bool| {
        let ids = status.nodes.iter().filter(|node| is_meant(node)).map(|node| node.id.to_string());
        ids.reduce(|a, b| format!("{a}, {b}"))
    };
    if let Some(old) = list(&|node| !is_down(node) && node.highest_level < level.0) {
        return Some(format!("these servers' release does not know level {}: {old}", level.0));
    }
    let down = list(&is_down)?;
    let mut sets = status.nodes.chunk_by(|a, b| a.set == b.set);
    match sets.find(|set| set.iter().filter(|node| is_down(node)).count() > set.len() / 2) {
        Some(set) => Some(format!("most of set {} is down", set[0].set)),
        None if ignores_down => None,
        None => Some(format!(
            "these servers are down, so their release is unknown: {down}. With --ignore-down, they \
             can come back only with the new release"
        )),
    }
}

/// What a server says as it stops, if the level is beyond the highest that it knows.
pub fn too_old(level: Format, highest: Format) -> String {
    format!(
        "the cluster has been upgraded to level {}, and this program knows none above {}; install \
         the new release, and start this server again",
        level.0, highest.0
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sets of three, whose servers are new, old or down.
    fn obstacle_among(servers: &str, ignores_down: bool) -> String {
        let node = |(id, kind)| NodeStatus {
            id,
            set: id / 3,
            state: if kind == 'd' { NodeState::Down } else { NodeState::Recovering },
            highest_level: if kind == 'o' { 11 } else { 12 },
            ..NodeStatus::default()
        };
        let nodes = (0..).zip(servers.chars()).map(node).collect();
        obstacle(&Status { nodes, ..Status::default() }, Format(12), ignores_down)
            .unwrap_or_default()
    }

    #[test]
    fn a_raise_leaves_behind_no_running_server_and_no_majority() {
        assert_eq!(obstacle_among("nnnnnn", false), "");
        assert_eq!(obstacle_among("ndnnnd", true), "");
        assert!(obstacle_among("ndnnnd", false).contains("unknown: 1, 5."));
        assert!(obstacle_among("nnonon", true).ends_with("level 12: 2, 4"));
        assert_eq!(obstacle_among("nnndnd", true), "most of set 1 is down");
    }
}
