//! The status of this server's own set, as `shardwright status` and the status page show it.

use shardwright_api::{IndexSpace, NodeState, NodeStatus, Status};
use shardwright_consensus::unavailable::problem;
use shardwright_core::model::stored::Format;
use shardwright_runtime::context::Context;
use shardwright_runtime::set_report;

use super::window::WINDOW;
use crate::server::Server;

/// The status of this server's own set.
pub(crate) fn status(context: &Context, server: Option<&Server>) -> Status {
    let (set_report, order) = (set_report::gather(context), server.map(|server| &server.order));
    let mut status = Status { problem: problem(context, order), ..Status::default() };
    status.voting_set = context.peers.seat().in_charge().0;
    status.position = context.startup_status.halted_position.get().unwrap_or(0);
    if let Some(order) = order {
        let set_view = order.set_view();
        status.leader = order.leader().map(|leader| leader.0);
        status.next_voting_set =
            set_view.catalog.voting.heir.map(|set| set.0).filter(|&set| set != status.voting_set);
        status.refusing = order.room().check_write(true).err().map(|error| error.to_string());
        status.keeps_lost_writes = set_view.losses.recovered_at > 0;
        let suspended = &set_view.catalog.keyring.suspended;
        status.suspends_credentials =
            !suspended.keys.is_empty() || suspended.tokens != Default::default();
        status.pauses_expiry = suspended.buckets.keys().any(|it| suspended.pauses_expiry(it));
        status.set_sizes = set_view.numbering.clone().into();
        status.level = set_view.level.max(Format::BASE).0;
        status.position = set_view.position.0;
        status.live_bytes =
            order.sizes().values().map(|size| size.live_bytes).fold(0, u64::saturating_add);
        status.settled = status.problem.is_none()
            && set_view.losses.undecided() == 0
            && set_report.is_settled_at(&set_view);
    }
    status.spare_failures = set_report.spare_failures(context.identity.shape);
    status.lost_packs = set_report.lost_packs();
    status.traffic = set_report.tally.traffic(WINDOW);
    status.index = scarcest_index(&set_report.nodes);
    status.index_bytes = index_bytes(&set_report.nodes);
    (status.capacity_bytes, status.free_bytes) = room(&set_report.nodes);
    Status { nodes: set_report.nodes, ..status }
}

/// The capacity of all servers, and the free bytes of those that are running.
pub(crate) fn room(nodes: &[NodeStatus]) -> (u64, u64) {
    let running = nodes.iter().filter(|node| node.state != NodeState::Down);
    let capacity_bytes = nodes.iter().map(|node| node.capacity_bytes).fold(0, u64::saturating_add);
    (capacity_bytes, running.map(|node| node.free_bytes).fold(0, u64::saturating_add))
}

/// The index space of the running voter that will fill first.
pub(crate) fn scarcest_index(nodes: &[NodeStatus]) -> Option<IndexSpace> {
    let running = nodes.iter().filter(|node| node.state != NodeState::Down);
    let spaces = running.filter_map(|node| node.index);
    spaces.min_by_key(|space| (space.seconds_left.unwrap_or(u64::MAX), space.free_bytes))
}

/// The size of the index on all voters together. A voter that is down counts with its last reported
/// size.
pub(crate) fn index_bytes(nodes: &[NodeStatus]) -> u64 {
    nodes.iter().filter_map(|node| node.index).map(|index| index.bytes).fold(0, u64::saturating_add)
}
