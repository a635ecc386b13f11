//! `may-stop`: whether every set would keep its majority if some servers were stopped now.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args};
use futures::{StreamExt, stream};
use shardwright_client::{Client, DomainKind, NodeState, NodeStatus, Phase, SetStatus, Status};
use shardwright_core::policy::faults::cost_of_stop;

use super::connect::Connect;

/// A server gives up on the voters after 4 s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
const REQUESTS_AT_ONCE: usize = 64;

#[derive(Args)]
#[command(
    group = ArgGroup::new("targets").required(true).multiple(true),
    after_help = "The answer is for all that are named, together. The exit status is 0 for yes. It \
                  is 1 for no, and also if a name is unknown or the cluster does not answer."
)]
pub struct MayStop {
    /// A host, by the name that `status` shows.
    #[arg(long, group = "targets", value_delimiter = ',')]
    host: Vec<String>,
    /// A rack, as ZONE/RACK. RACK alone means the racks of that name in all zones.
    #[arg(long, group = "targets", value_delimiter = ',')]
    rack: Vec<String>,
    /// A zone.
    #[arg(long, group = "targets", value_delimiter = ',')]
    zone: Vec<String>,
    /// A server's id.
    #[arg(long, group = "targets", value_delimiter = ',', value_name = "ID")]
    server: Vec<u16>,
    #[command(flatten)]
    connect: Connect,
}

impl MayStop {
    pub async fn run(self) -> Result<()> {
        let status = self.connect.status().await?;
        let targets = self.targets(&status)?;
        let mut verdict = judge(&status, &targets)?;
        let stranded = self.stranded(&status, &targets).await?;
        if !stranded.is_empty() {
            let ids = Vec::from_iter(stranded.iter().map(|node| node.id.to_string())).join(", ");
            let note =
                format!("these servers are not seen to reach a voter that would remain: {ids}");
            verdict = judge(&status, &[targets, stranded].concat()).context(note.clone())?;
            verdict += &format!("; {note}");
        }
        Ok(writeln!(io::stdout(), "{verdict}")?)
    }

    /// The servers of other sets that would have no voter left. Pings stay within a set, so no status
    /// shows the links from them to the voters, and each has to be asked.
    async fn stranded<'a>(
        &self,
        status: &'a Status,
        targets: &[&NodeStatus],
    ) -> Result<Vec<&'a NodeStatus>> {
        if self.connect.has_endpoints() || targets.iter().all(|node| node.set != 0) {
            return Ok(Vec::new());
        }
        let remains = |node: &&NodeStatus| {
            let is_well = node.state == NodeState::Up || !node.cut_off_from.is_empty();
            is_well && targets.iter().all(|target| target.id != node.id)
        };
        let (voters, others): (Vec<_>, Vec<_>) =
            status.nodes.iter().filter(remains).partition(|node| node.set == 0);
        let voters = Vec::from_iter(voters.iter().map(|voter| voter.id));
        let listed = self.connect.listed()?;
        let config = self.connect.resolve()?.1.with_timeout(ANSWER_TIMEOUT);
        let reaches = async |id| {
            let endpoint = &listed.iter().find(|named| named.id == id)?.endpoint;
            Client::single(endpoint, &config).ok()?.reaches_any(&voters).await.ok()
        };
        let answers = stream::iter(others).map(async |node| (node, reaches(node.id).await));
        let answers: Vec<_> = answers.buffered(REQUESTS_AT_ONCE).collect().await;
        Ok(answers.into_iter().filter(|(_, it)| *it != Some(true)).map(|(node, _)| node).collect())
    }

    /// The servers that are named. A name that matches none is an error, since a misspelt one must
    /// not get a yes.
    fn targets<'a>(&self, status: &'a Status) -> Result<Vec<&'a NodeStatus>> {
        let mut targets = Vec::new();
        let mut add = |what: String, matches: &dyn Fn(&NodeStatus) -> bool| {
            ensure!(status.nodes.iter().any(matches), "the cluster knows of no {what}");
            targets.extend(status.nodes.iter().filter(|node| matches(node)));
            Ok(())
        };
        for host in &self.host {
            add(format!("host {host}"), &|node| node.host.eq_ignore_ascii_case(host))?;
        }
        for rack in &self.rack {
            add(format!("rack {rack}"), &|node| {
                [node.rack.clone(), node.location().domain(DomainKind::Rack)]
                    .contains(&Some(rack.clone()))
            })?;
        }
        for zone in &self.zone {
            add(format!("zone {zone}"), &|node| node.zone.as_ref() == Some(zone))?;
        }
        for &id in &self.server {
            add(format!("server {id}"), &|node| node.id == id)?;
        }
        targets.sort_by_key(|node| node.id);
        targets.dedup_by_key(|node| node.id);
        Ok(targets)
    }
}

/// Says yes, or fails with the reason for no.
fn judge(status: &Status, targets: &[&NodeStatus]) -> Result<String> {
    if let Some(problem) = &status.problem {
        bail!("do not stop anything now: {problem}");
    }
    let spare_after = |set: &SetStatus| {
        let members = status.nodes.iter().filter(|node| node.set == set.id);
        let cost = cost_of_stop(members, |node| targets.iter().any(|it| it.id == node.id));
        (set.spare_failures - cost, set.id, set.spare_failures)
    };
    let sets = status.sets.iter().filter(|set| set.phase != Phase::Removed);
    let worst = sets.map(spare_after).min().filter(|_| status.leader.is_some());
    let Some((after, set, now)) = worst else {
        bail!("do not stop anything now: the cluster has no leader");
    };
    ensure!(now >= 0, "do not stop anything now: too many servers of set {set} have failed");
    ensure!(
        after >= 0,
        "do not stop them: set {set} would lose {} of its servers that are up, and can spare {now}",
        now - after
    );
    let ids: Vec<_> = targets.iter().map(|node| node.id.to_string()).collect();
    Ok(format!(
        "yes: every set would keep its majority, with {after} to spare, without these servers: {}",
        ids.join(", ")
    ))
}
