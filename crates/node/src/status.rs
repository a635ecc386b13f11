//! What a server tells its peers about itself, and what it makes of what they tell it.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Error, NodeState, NodeStatus, Status};
use shardwright_core::membership::raft_id;
use shardwright_core::strain::Strain;

use crate::context::Context;
use crate::message::Report;
use crate::server::Server;
use crate::voter::Voter;

const PING_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn report(server: Arc<Server>) {
    let (context, mut strain) = (&server.context, Strain::default());
    loop {
        let mut report = server.holder.report();
        report.status.disk_bytes += server.voter.disk_bytes();
        if !server.voter.is_seated(raft_id(context.seat.me, server.incarnation)) {
            (report.status.state, report.settled_at) = (NodeState::Recovering, None);
        }
        let lag = context.peers.round_trip().max(server.holder.disk_lag());
        report.lag_us = lag.as_micros().try_into().unwrap_or(u32::MAX);
        report.status.strained =
            strain.judge(context.seat.shape, context.host.now(), lag, &peers_lags(context));
        context.peers.ping_all(report);
        context.host.sleep(PING_INTERVAL).await;
    }
}

fn peers_lags(context: &Context) -> Vec<(Duration, bool)> {
    let reports = context.seat.peers().map(|peer| context.peers.report_of(peer));
    let serving = reports.filter(|(report, alive)| *alive && report.serving);
    serving
        .map(|(report, _)| (Duration::from_micros(report.lag_us.into()), report.status.strained))
        .collect()
}

pub(crate) fn status(context: &Context, server: Option<&Server>) -> Status {
    let seats = context.seat.set().servers(context.seat.shape);
    let reports: Vec<_> = seats.map(|id| (id, context.peers.report_of(id))).collect();
    let nodes = reports.iter().map(|(id, (report, alive))| {
        let state = if *alive { report.status.state } else { NodeState::Down };
        NodeStatus { id: id.0, state, ..report.status.clone() }
    });
    let mut status = Status {
        nodes: nodes.collect(),
        problem: problem(context, server.map(|server| &*server.voter)),
        ..Status::default()
    };
    if let Some(server) = server {
        let head = server.voter.state().head;
        let settled =
            |(report, alive): &(Report, bool)| !alive || report.settled_at == Some(head.applied);
        status.leader = server.voter.leader().map(|leader| leader.0);
        status.position = head.position;
        status.live_bytes = head.live_bytes;
        status.settled = status.problem.is_none()
            && !head.retained.is_untidy(context.settings.caps())
            && reports.iter().all(|(_, report)| settled(report));
    }
    status
}

/// The error for a request that ran out of time.
pub(crate) fn timed_out(context: &Context, voter: Option<&Voter>) -> Error {
    let fallback = || "too few servers answered in time".into();
    Error::Unavailable(problem(context, voter).unwrap_or_else(fallback))
}

/// Why this server cannot serve, as far as it can tell without asking anyone.
fn problem(context: &Context, voter: Option<&Voter>) -> Option<String> {
    if voter.is_some_and(|voter| voter.leader().is_some()) {
        return None;
    }
    let shape = context.seat.shape;
    let reports = context.seat.set().servers(shape).map(|id| context.peers.report_of(id));
    let alive: Vec<Report> =
        reports.filter_map(|(report, alive)| alive.then_some(report)).collect();
    let is_diskless = |report: &&Report| {
        report.status.state == NodeState::Recovering && report.status.incarnation == 0
    };
    let (diskless, servers) = (alive.iter().filter(is_diskless).count(), shape.servers());
    Some(if diskless > shape.faults().into() {
        format!(
            "{diskless} of {servers} servers have lost their disks, and at most {} may; the cluster \
             will not start afresh, since that would lose acknowledged writes",
            shape.faults()
        )
    } else if alive.len() - diskless < shape.threshold() {
        format!(
            "no majority: {} of {servers} servers are reachable with their disks, and {} are needed",
            alive.len() - diskless,
            shape.threshold()
        )
    } else if voter.is_none() {
        "this server is starting or rejoining".into()
    } else {
        "no leader has been elected".into()
    })
}
