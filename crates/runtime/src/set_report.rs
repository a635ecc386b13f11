//! The state of this server's set, from its peers' latest pings.
//!
//! This is the one place that decides which servers count as failures. The status, the health check
//! and the metrics all start from it.

use std::collections::BTreeSet;

use shardwright_api::{NodeState, NodeStatus, Tally};
use shardwright_core::model::damage::DamageCount;
use shardwright_core::model::ids::ServerId;
use shardwright_core::policy::faults;
use shardwright_core::policy::room::Purpose;
use shardwright_core::recovery::Stage;

use crate::context::Context;
use crate::rpc::message::SetReport;

/// Puts together the latest report of each server in this set. It asks nobody.
pub fn gather(context: &Context) -> SetReport {
    let set = context.identity.set();
    let mut settled_at = Vec::new();
    let mut tally = Box::<Tally>::default();
    let mut caps = None;
    let mut unheard = BTreeSet::new();
    let mut damage = DamageCount::default();
    let nodes = context.identity.servers().map(|id| {
        let (report, alive) = context.peers.report_of(id);
        settled_at.extend(alive.then_some(report.settled_at));
        let mut status = NodeStatus { id: id.0, set: set.0, ..report.status };
        if alive {
            *tally = tally.plus(*report.tally);
            caps = caps.or(report.caps);
            damage = damage.max(report.damage);
            unheard.extend(report.unheard.iter().map(|other| (id.0, other.0)));
        }
        if !alive || status.state == NodeState::Down {
            (status.state, status.fault, status.disk_hangs) = (NodeState::Down, None, false);
        } else if report.leaving {
            (status.state, status.fault) = (NodeState::Recovering, Some("it is stopping".into()));
        }
        // A server's own word comes first, since it may have moved after this one was configured.
        if status.host.is_empty() { status.at(context.configured_location(id)) } else { status }
    });
    let mut nodes: Vec<_> = nodes.collect();
    faults::blame_broken_links(&mut nodes, |from, to| unheard.contains(&(from, to)));
    let is_diskless = |&id: &ServerId| context.peers.stage_of(id) == Some(Stage::Diskless);
    let diskless = context.identity.servers().filter(is_diskless).count();
    // Pings do not tell of these.
    let awaited_gateways = BTreeSet::new();
    let health = context.peers.set_health();
    let is_full = health.lack_room(Purpose::Write) && !health.will_drives_make_room();
    SetReport { nodes, settled_at, caps, diskless, is_full, damage, awaited_gateways, tally }
}
