//! What `status` says of the servers' releases, and of an upgrade that is under way.

use itertools::Itertools;
use shardwright_client::{NodeState, NodeStatus, Status};
use shardwright_core::policy::upgrade;

/// A running server's release.
pub fn of_server(node: &NodeStatus, status: &Status) -> Option<String> {
    (node.state != NodeState::Down && !node.version.is_empty()).then(|| {
        match node.highest_level > status.level {
            true => format!("{} (for level {})", node.version, node.highest_level),
            false => node.version.clone(),
        }
    })
}

/// Each release that runs, with the number of its servers.
pub fn count(status: &Status) -> Vec<(usize, String)> {
    status
        .nodes
        .iter()
        .filter_map(|node| of_server(node, status))
        .sorted()
        .dedup_with_count()
        .collect()
}

pub fn summary(status: &Status) -> Option<String> {
    let releases = match &count(status)[..] {
        _ if status.level == 0 => return None,
        [(_, release)] => release.clone(),
        all => all.iter().map(|(servers, release)| format!("{release} on {servers}")).join(", "),
    };
    let highest = upgrade::highest_level(status);
    let is_due = highest.0 > status.level && upgrade::obstacle(status, highest, true).is_none();
    let advice = if is_due { ", until `shardwright cluster upgrade`" } else { "" };
    Some(format!("{releases}; the cluster is at level {}{advice}", status.level))
}
