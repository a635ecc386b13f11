//! Making sure that no majority of the old voters goes on serving beside the recovered cluster.
//!
//! Such a majority cannot tell a recovery from a partition, in which it must serve, and every write that
//! it acknowledges is lost. So a recovery needs a majority of the old voters to be known to have
//! stopped, or else the operator's word.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use shardwright_client::{Error, SingleClient};
use shardwright_core::recovery::disaster::{DiskReport, Plan};

use super::Args;
use super::preview::list;
use crate::client::block_on;
use crate::files::cert_version_in;
use crate::server::cluster::directory::Directory;
use crate::server::cluster::terminal::say;
use crate::server::config::Config;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// What came of asking a voter for something that needs a majority.
#[derive(Clone, Copy, PartialEq)]
enum Probe {
    Served,
    NoConnection,
    Unclear,
}

pub fn is_loopback(address: &str) -> bool {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    host == "localhost" || host == "[::1]" || host.starts_with("127.")
}

/// Fails if an old majority serves. If one may, it asks for `--fenced`.
pub fn check(
    dir: &Directory,
    configs: &[Config],
    reports: &[DiskReport],
    plan: &Plan,
    args: &Args,
) -> Result<()> {
    let probes =
        block_on(async { Ok(join_all(configs.iter().map(|it| probe(dir, it, plan))).await) })?;
    let probed = Vec::from_iter(configs.iter().zip(probes));
    // The voters may have moved to any set, unknown to the survivor and to the directory.
    if let Some((server, _)) = probed.iter().find(|(_, probe)| *probe == Probe::Served) {
        bail!(
            "server {} is serving, so a majority of the old voters still runs and takes writes, \
             perhaps in a set that they have moved to; stop every voter, or keep that majority and \
             recover nothing",
            server.id
        );
    }
    let own = configs.iter().find(|it| it.id == plan.source).map(Config::set).unwrap_or_default();
    let successors = reports.iter().filter_map(|report| report.successor);
    let sets = BTreeSet::from_iter(successors.chain([own, configs[0].voters_span().set]));
    sets.range(own..).try_for_each(|&set| {
        let voters = probed.iter().copied().filter(|(config, _)| config.set() == set);
        account_for(dir, voters.collect(), reports, args)
    })
}

/// Asks for `--fenced`, unless a majority of this set is known to have stopped.
fn account_for(
    dir: &Directory,
    voters: Vec<(&Config, Probe)>,
    reports: &[DiskReport],
    args: &Args,
) -> Result<()> {
    let threshold = voters.len() / 2 + 1;
    let mut unaccounted = Vec::new();
    for (voter, probe) in voters {
        // The report of a new machine says nothing of the one that it replaces.
        let is_first_machine = cert_version_in(&dir.path().join(&voter.tls.cert)) <= Some(0);
        let shows_it =
            |it: &DiskReport| it.server == voter.id && (is_first_machine || it.history.is_some());
        let has_stopped = match is_loopback(voter.address()?) {
            true => probe == Probe::NoConnection || reports.iter().any(shows_it),
            false => reports.iter().any(shows_it),
        };
        unaccounted.extend((!has_stopped).then_some(voter.id));
    }
    if args.fenced || unaccounted.len() < threshold {
        return Ok(());
    }
    let danger = format!(
        "nothing shows that the old servers {} have stopped. They are a majority, so they could go on \
         acknowledging writes, which would all be lost. Destroy those machines, switch them off for \
         good or cut them off from all clients, and then add --fenced",
        list(&unaccounted)
    );
    if args.yes {
        bail!(danger);
    }
    say!("Before you go on: {danger}.\n");
    Ok(())
}

async fn probe(dir: &Directory, voter: &Config, plan: &Plan) -> Probe {
    let listed = dir.known_to_clients(voter).nodes.into_iter().find(|node| node.id == voter.id.0);
    let endpoint = listed.map_or_else(|| voter.s3_listen.clone(), |node| node.endpoint);
    let config = dir.client_config(voter).with_timeout(PROBE_TIMEOUT);
    match async { SingleClient::single(&endpoint, &config)?.identity().await }.await {
        Ok(Some(it)) if it.id == plan.cluster && it.generation < plan.generation.0 => Probe::Served,
        Err(Error::NotSent(_)) => Probe::NoConnection,
        _ => Probe::Unclear,
    }
}
