//! `status`: the cluster at a glance.

use std::fmt;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::stream::{FuturesUnordered, StreamExt};
use shardwright_client::{Client, NodeState, NodeStatus};

use super::connect::Connect;
use super::units::bytes;

/// A server answers from memory, so one that takes longer than this is not worth waiting for.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Status {
    /// Print the server's JSON instead.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let status = self.fetch().await?;
        let text = match self.json {
            true => serde_json::to_string(&status)? + "\n",
            false => Overview(&status).to_string(),
        };
        Ok(io::stdout().write_all(text.as_bytes())?)
    }

    /// Asks every server at once, and prefers the view of one that is able to serve: status is
    /// wanted most when some are dead, paused or cut off.
    async fn fetch(&self) -> Result<shardwright_client::Status> {
        let (endpoints, config) = self.connect.resolve()?;
        let config = config.with_timeout(TIMEOUT);
        let ask = async |address: &String| Client::single(address, &config)?.status().await;
        let mut answers: FuturesUnordered<_> = endpoints.iter().map(ask).collect();
        let mut fallback = None;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(status) if status.leader.is_some() && status.problem.is_none() => {
                    return Ok(status);
                }
                _ if matches!(fallback, Some(Ok(_))) => {}
                answer => fallback = Some(answer),
            }
        }
        fallback.context("the cluster has no servers")?.context("no server gave its status")
    }
}

struct Overview<'a>(&'a shardwright_client::Status);

impl Overview<'_> {
    fn count(&self, state: NodeState) -> usize {
        self.0.nodes.iter().filter(|node| node.state == state).count()
    }

    fn servers(&self) -> String {
        let others = [(NodeState::Recovering, "recovering"), (NodeState::Down, "down")]
            .map(|(state, name)| (self.count(state), name))
            .map(
                |(count, name)| if count > 0 { format!(", {count} {name}") } else { String::new() },
            );
        format!("{} of {} up{}", self.count(NodeState::Up), self.0.nodes.len(), others.concat())
    }

    fn disk(&self) -> String {
        let disk_bytes: u64 = self.0.nodes.iter().map(|node| node.disk_bytes).sum();
        let (disk, live, copies) =
            (bytes(disk_bytes), bytes(self.0.live_bytes), self.0.nodes.len());
        match self.0.live_bytes {
            0 => format!("{disk}, and no live data"),
            live_bytes => {
                let ratio = disk_bytes as f64 / live_bytes as f64;
                format!("{disk} for {live} live: {ratio:.2}x (full copies would be {copies}x)")
            }
        }
    }

    fn backlog(&self) -> String {
        let running = || self.0.nodes.iter().filter(|node| node.state != NodeState::Down);
        let repair = bytes(running().map(|node| node.repair_bytes).sum());
        let prune = bytes(running().map(|node| node.reclaim_bytes).sum());
        let seconds = running().filter_map(|node| node.repair_seconds).max();
        let left = seconds.map(|seconds| format!(" (about {seconds} s)")).unwrap_or_default();
        match self.0.settled {
            true => "settled: nothing to repair or prune".to_owned(),
            false => format!("settling: {repair} to repair{left}, {prune} to prune"),
        }
    }

    fn row(&self, node: &NodeStatus) -> String {
        let notes = [
            (self.0.leader == Some(node.id), "leader".to_owned()),
            (node.full, "disk full".to_owned()),
            (node.strained, "strained".to_owned()),
            (node.incarnation > 1, format!("incarnation {}", node.incarnation)),
            (node.damaged_shares > 0, format!("{} damaged shares found", node.damaged_shares)),
        ];
        let notes: Vec<_> =
            notes.into_iter().filter_map(|(applies, note)| applies.then_some(note)).collect();
        let [disk, repair, prune] = [node.disk_bytes, node.repair_bytes, node.reclaim_bytes]
            .map(|count| if count == 0 { "-".to_owned() } else { bytes(count) });
        let state = format!("{:?}", node.state).to_lowercase();
        format!(
            "{:>6}  {state:<10} {disk:>9}  {repair:>9}  {prune:>9}  {}",
            node.id,
            notes.join(", ")
        )
    }
}

impl fmt::Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "server  state           disk  to repair   to prune")?;
        self.0.nodes.iter().try_for_each(|node| writeln!(f, "{}", self.row(node).trim_end()))?;
        let leader = self.0.leader.map_or("none".to_owned(), |id| format!("server {id}"));
        writeln!(f, "\nservers   {}", self.servers())?;
        writeln!(f, "leader    {leader}")?;
        writeln!(f, "position  {}", self.0.position)?;
        writeln!(f, "disk      {}", self.disk())?;
        writeln!(f, "upkeep    {}", self.backlog())?;
        self.0.problem.iter().try_for_each(|problem| writeln!(f, "PROBLEM   {problem}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_overview_counts_all_disks_but_only_the_backlog_of_running_servers() {
        let node = |id, state, repair_bytes| NodeStatus {
            id,
            state,
            repair_bytes,
            repair_seconds: (repair_bytes > 0).then_some(u64::from(id) * 4),
            disk_bytes: 500_000_000,
            ..NodeStatus::default()
        };
        let nodes = vec![
            node(0, NodeState::Up, 0),
            node(1, NodeState::Recovering, 2_000_000),
            node(2, NodeState::Down, 7_000),
        ];
        let (leader, live_bytes) = (Some(0), 1_000_000_000);
        let status = shardwright_client::Status { leader, live_bytes, nodes, ..Default::default() };
        let expected = "\
server  state           disk  to repair   to prune
     0  up          500.0 MB          -          -  leader
     1  recovering  500.0 MB     2.0 MB          -
     2  down        500.0 MB     7.0 kB          -

servers   1 of 3 up, 1 recovering, 1 down
leader    server 0
position  0
disk      1.5 GB for 1.0 GB live: 1.50x (full copies would be 3x)
upkeep    settling: 2.0 MB to repair (about 4 s), 0 B to prune
";
        assert_eq!(Overview(&status).to_string(), expected);
    }
}
