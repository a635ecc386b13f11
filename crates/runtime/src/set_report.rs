//! The state of this server's set, from its peers' latest pings.

use shardwright_api::{NodeState, NodeStatus, Tally};
use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::Stage;

use crate::context::Context;
use crate::rpc::message::SetReport;

/// Puts together the latest report of each server in this set. It asks nobody.
pub fn gather(context: &Context) -> SetReport {
    let set = context.identity.set();
    let mut settled_at = Vec::new();
    let mut tally = Box::<Tally>::default();
    let nodes = set.servers(context.identity.shape).map(|id| {
        let (report, alive) = context.peers.report_of(id);
        settled_at.extend(alive.then_some(report.settled_at));
        if alive {
            *tally = tally.plus(*report.tally);
        }
        let state = if alive { report.status.state } else { NodeState::Down };
        let status = NodeStatus { id: id.0, set: set.0, state, ..report.status };
        // A server's own word comes first, since it may have moved after this one was configured.
        if status.host.is_empty() { status.at(context.configured_location(id)) } else { status }
    });
    let is_diskless = |&id: &ServerId| context.peers.stage_of(id) == Some(Stage::Diskless);
    let diskless = set.servers(context.identity.shape).filter(is_diskless).count();
    SetReport { nodes: nodes.collect(), settled_at, diskless, tally }
}
