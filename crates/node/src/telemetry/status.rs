//! The status of this server's own set, as `shardwright status` and the status page show it.

use shardwright_api::{IndexSpace, NodeState, NodeStatus, Status};
use shardwright_consensus::unavailable::problem;
use shardwright_runtime::context::Context;
use shardwright_runtime::roll::roll;

use super::window::WINDOW;
use crate::server::Server;

/// The status of this server's own set.
pub(crate) fn status(context: &Context, server: Option<&Server>) -> Status {
    let (roll, order) = (roll(context), server.map(|server| &server.order));
    let mut status = Status { problem: problem(context, order), ..Status::default() };
    if let Some(order) = order {
        let excerpt = order.excerpt();
        status.leader = order.leader().map(|leader| leader.0);
        status.refusing = order.room().check_write(true).err().map(|error| error.to_string());
        status.position = excerpt.position;
        status.live_bytes =
            order.sizes().values().map(|size| size.live_bytes).fold(0, u64::saturating_add);
        status.settled = status.problem.is_none()
            && !excerpt.retained.is_untidy(context.settings.caps())
            && roll.is_settled_at(excerpt.changed_at);
    }
    status.spare_failures = roll.spare_failures(context.seat.shape);
    status.lost_packs = roll.lost_packs();
    status.traffic = roll.tally.traffic(WINDOW);
    status.index = scarcest_index(&roll.nodes);
    status.index_bytes = index_bytes(&roll.nodes);
    Status { nodes: roll.nodes, ..status }
}

/// The room of the running voter whose index will fill first.
pub(crate) fn scarcest_index(nodes: &[NodeStatus]) -> Option<IndexSpace> {
    let running = nodes.iter().filter(|node| node.state != NodeState::Down);
    let spaces = running.filter_map(|node| node.index);
    spaces.min_by_key(|space| (space.seconds_left.unwrap_or(u64::MAX), space.free_bytes))
}

/// Every voter stores the whole index. One that is down counts as it was last heard, as its disk does.
pub(crate) fn index_bytes(nodes: &[NodeStatus]) -> u64 {
    nodes.iter().filter_map(|node| node.index).map(|index| index.bytes).fold(0, u64::saturating_add)
}
