//! Waits until every server is up, as a rolling restart must before each step.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use shardwright_client::{
    Client, ClusterNode, Config, Links, NodeState, NodeStatus, SetStatus, Status,
};
use tokio::time::sleep;

use super::connect::Connect;
use crate::progress::bar;
use crate::units::bytes;

const POLL_PAUSE: Duration = Duration::from_millis(100);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(3);
const REQUESTS_AT_ONCE: usize = 64;
/// More servers than this are counted instead of named.
const NAMED: usize = 8;
/// A set's problems end with this notice, so one that begins with it has nothing wrong.
const AWAITS_UPLOADS: &str = "the drain waits for uploads";

#[derive(Clone, Copy, PartialEq)]
pub enum Goal {
    /// There is a leader, and no server counts as a failure.
    Up,
    /// As `Up`, and nothing is left to repair or prune.
    Settled,
}

pub async fn until(goal: Goal, limit: Duration, connect: &Connect) -> Result<Status> {
    let (bar, began) = (bar("{pos} of {len} up; {wide_msg}", 0), Instant::now());
    bar.set_prefix("Waiting");
    while began.elapsed() < limit && connect.cluster_file_path().is_some_and(|it| is_coming(&it)) {
        bar.set_message("`cluster up` has not started it yet");
        sleep(POLL_PAUSE).await;
    }
    let (_, config) = connect.resolve()?;
    let mut healthy = BTreeSet::new();
    loop {
        let mut status = connect.status().await;
        if status.as_ref().is_ok_and(|it| obstacle(goal, it).is_none()) {
            status = connect.confirmed_status(Links::Main).await;
        }
        let obstacle = match status {
            Ok(status) => {
                let up = status.nodes.iter().filter(|node| node.state == NodeState::Up);
                bar.set_length(status.nodes.len() as u64);
                bar.set_position(up.count() as u64);
                let obstacle = match obstacle(goal, &status) {
                    None if connect.has_endpoints() => None,
                    None => unhealthy(&status, &connect.listed()?, &config, &mut healthy).await,
                    obstacle => obstacle.inspect(|_| healthy.clear()),
                };
                let Some(obstacle) = obstacle else { return Ok(status) };
                obstacle
            }
            Err(error) => format!("{error:#}"),
        };
        ensure!(began.elapsed() < limit, "gave up after {} s: {obstacle}", limit.as_secs());
        bar.set_message(obstacle);
        sleep(POLL_PAUSE).await;
    }
}

/// Whether this is the file of a local cluster that does not run. `cluster up` writes it last.
fn is_coming(cluster_file: &Path) -> bool {
    !cluster_file.exists() && cluster_file.with_file_name("born").exists()
}

/// Asks each server for its health, unless it is among the `healthy` already. The status does
/// not show whether clients can reach a server.
async fn unhealthy(
    status: &Status,
    listed: &[ClusterNode],
    config: &Config,
    healthy: &mut BTreeSet<u16>,
) -> Option<String> {
    let config = &config.clone().with_timeout(HEALTH_TIMEOUT);
    let is_member = |id| status.nodes.iter().any(|node| node.id == id);
    let unasked = listed.iter().filter(|node| is_member(node.id) && !healthy.contains(&node.id));
    let ask = async |node: &ClusterNode| Client::single(&node.endpoint, config)?.health().await;
    let answers = stream::iter(unasked).map(async |node| (node.id, ask(node).await));
    let answers: Vec<_> = answers.buffered(REQUESTS_AT_ONCE).collect().await;
    healthy.extend(answers.iter().filter(|(_, answer)| answer.is_ok()).map(|(id, _)| id));
    let mut errors = answers.into_iter().filter_map(|(id, answer)| Some((id, answer.err()?)));
    errors.next().map(|(id, error)| format!("server {id} does not serve: {error}"))
}

pub fn broken_links(node: &NodeStatus) -> String {
    let ids: Vec<_> = node.cut_off_from.iter().map(u16::to_string).collect();
    format!("no link to {}", ids.join(" "))
}

fn describe(node: &NodeStatus) -> String {
    let links = (!node.cut_off_from.is_empty()).then(|| broken_links(node));
    let why = node.fault.clone().or(links).map(|why| format!(" ({why})")).unwrap_or_default();
    format!("server {} is {}{why}", node.id, format!("{:?}", node.state).to_lowercase())
}

fn obstacle(goal: Goal, status: &Status) -> Option<String> {
    let away = status.nodes.iter().filter(|node| node.state != NodeState::Up);
    let away: Vec<_> = away.map(describe).collect();
    let matters = |problem: &&String| goal == Goal::Settled || !problem.starts_with(AWAITS_UPLOADS);
    let of_set = |set: &SetStatus| {
        Some(format!("set {}: {}", set.id, set.problem.as_ref().filter(matters)?))
    };
    if let Some(problem) = &status.problem {
        Some(problem.clone())
    } else if status.lost_packs > 0 {
        Some("some packs cannot be rebuilt: `shardwright lost` lists their keys".to_owned())
    } else if away.len() > NAMED {
        Some(format!("{} servers are down or recovering", away.len()))
    } else if !away.is_empty() {
        Some(away.join(", "))
    } else if let Some(problem) = status.sets.iter().find_map(of_set) {
        Some(problem)
    } else if status.leader.is_none() || status.sets.is_empty() {
        Some("there is no leader".to_owned())
    } else if goal == Goal::Settled && !status.settled {
        let repair = bytes(status.nodes.iter().map(|node| node.repair_bytes).sum());
        let prune = bytes(status.nodes.iter().map(|node| node.reclaim_bytes).sum());
        Some(format!("still settling, with {repair} to repair and {prune} to prune"))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_that_waits_for_uploads_holds_up_no_restart() {
        let with = |problems: &[&str]| {
            let set = |(id, problem): (u16, &&str)| SetStatus {
                id,
                problem: Some(problem.to_string()),
                ..SetStatus::default()
            };
            let sets = (1..).zip(problems).map(set).collect();
            Status { leader: Some(0), sets, ..Status::default() }
        };
        let notice = "the drain waits for uploads through these servers: 3";
        assert_eq!(obstacle(Goal::Up, &with(&[notice])), None);
        assert_eq!(obstacle(Goal::Settled, &with(&[notice])), Some(format!("set 1: {notice}")));
        assert_eq!(
            obstacle(Goal::Up, &with(&[notice, "no majority"])).unwrap(),
            "set 2: no majority"
        );
        assert!(obstacle(Goal::Up, &with(&[&format!("no majority; {notice}")])).is_some());
    }
}
