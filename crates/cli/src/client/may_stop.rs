//! `may-stop`: whether every set would keep its majority if some servers were stopped now.

use std::io::{self, Write};

use anyhow::{Result, bail, ensure};
use clap::{ArgGroup, Args};
use shardwright_client::{DomainKind, Links, NodeStatus, Phase, SetStatus, Status};
use shardwright_core::policy::faults::cost_of_stop;

use super::connect::Connect;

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
        let status = self.connect.confirmed_status(Links::All).await?;
        let verdict = judge(&status, &self.targets(&status)?)?;
        Ok(writeln!(io::stdout(), "{verdict}")?)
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
    let cost = cost_of_stop(&status.nodes, |node| targets.iter().any(|it| it.id == node.id));
    let spare_after =
        |set: &SetStatus| (set.spare_failures - cost(set.id), set.id, set.spare_failures);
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
