//! Waits until every server is up, as a rolling restart must before each step.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use shardwright_client::{Config, NodeState, Status};
use tokio::time::sleep;

use super::fetch_status::fetch_status;
use super::units::bytes;
use crate::progress::bar;

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// More servers than this are counted instead of named.
const NAMED: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Goal {
    /// There is a leader, and no server counts as a failure.
    Up,
    /// As `Up`, and nothing is left to repair or prune.
    Settled,
}

pub async fn until(
    goal: Goal,
    limit: Duration,
    endpoints: &[String],
    config: &Config,
) -> Result<Status> {
    let (bar, began) = (bar("{pos} of {len} up; {wide_msg}", 0), Instant::now());
    bar.set_prefix("Waiting");
    loop {
        let obstacle = match fetch_status(endpoints, config).await {
            Ok(status) => {
                let Some(obstacle) = obstacle(goal, &status) else { return Ok(status) };
                let up = status.nodes.iter().filter(|node| node.state == NodeState::Up);
                bar.set_length(status.nodes.len() as u64);
                bar.set_position(up.count() as u64);
                obstacle
            }
            Err(error) => format!("{error:#}"),
        };
        ensure!(began.elapsed() < limit, "gave up after {} s: {obstacle}", limit.as_secs());
        bar.set_message(obstacle);
        sleep(POLL_PAUSE).await;
    }
}

fn obstacle(goal: Goal, status: &Status) -> Option<String> {
    let away = status.nodes.iter().filter(|node| node.state != NodeState::Up);
    let away: Vec<_> =
        away.map(|node| format!("server {} is {:?}", node.id, node.state).to_lowercase()).collect();
    if let Some(problem) = &status.problem {
        Some(problem.clone())
    } else if status.lost_packs > 0 {
        Some("some packs cannot be rebuilt: `shardwright lost` lists their keys".to_owned())
    } else if away.len() > NAMED {
        Some(format!("{} servers are down or recovering", away.len()))
    } else if !away.is_empty() {
        Some(away.join(", "))
    } else if goal == Goal::Settled && !status.settled {
        let repair = bytes(status.nodes.iter().map(|node| node.repair_bytes).sum());
        let prune = bytes(status.nodes.iter().map(|node| node.reclaim_bytes).sum());
        Some(format!("still settling, with {repair} to repair and {prune} to prune"))
    } else {
        None
    }
}
