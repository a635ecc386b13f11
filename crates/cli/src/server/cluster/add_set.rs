//! `shardwright cluster add-set`: one more set for a running cluster.
//!
//! A formatted server with the cluster's certificate adds its set to the cluster when it starts. So
//! this command only has to reserve a set id that has never been used, and write the files.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use shardwright_client::{Client, ClusterNode, NodeState, Status};
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::numbering::Numbering;
use shardwright_erasure::Shape;
use tokio::time::{sleep, timeout};

use super::dir_option::DirOption;
use super::directory::Directory;
use super::hosts::{self, Host, Hosts, OnHost, Placement};
use super::layout::Layout;
use super::loopback::{Loopback, ensure_ports_free};
use super::overrides::Overrides;
use super::roster::{Roster, RosterLock};
use super::servers::{Starting, log_tail};
use super::terminal::say;
use super::{configs, init, move_voters};
use crate::client::fetch_status::fetch_status;
use crate::server::config::Config;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "Under `cluster up`, name no hosts: the new servers are started there too.")]
pub struct Args {
    #[command(flatten)]
    dir: DirOption,
    /// Servers in the new set: an odd number up to 25, 2F+1, to survive F failures [default: as in the last set]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    #[command(flatten)]
    hosts: Hosts,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    on_host: OnHost,
    #[command(flatten)]
    overrides: Overrides,
}

/// A set that is being added.
struct Addition<'a> {
    args: &'a Args,
    dir: &'a Directory,
    roster_lock: RosterLock,
    /// The first voter's configuration, which is the template for the new servers.
    voter: Config,
    /// The sizes of all sets. The new one is the last.
    sizes: Numbering,
}

pub async fn run(args: Args) -> Result<()> {
    let dir = args.dir.open()?;
    let hosts = args.hosts.list()?;
    let (voter, path) = (dir.read_config(ServerId(0))?, dir.path().display());
    let known = dir.numbering(&voter)?;
    let servers = args.nodes.unwrap_or(known.last().shape.servers());
    let shape = configs::new_shape(servers).context("--nodes")?;
    let is_local = dir.created_marker_path().exists();
    ensure!(voter.https.is_some() || !args.overrides.https, "--https is for a whole cluster");
    if is_local {
        ensure!(hosts.is_empty(), "the cluster in {path} is on loopback, so it can have no hosts");
        ensure!(dir.is_locked(), "no cluster is running in {path}; resume it with `cluster up`");
    } else {
        let wanted = shape.servers();
        let given = hosts.len();
        ensure!(
            given == wanted,
            "a set needs {wanted} in --hosts or --hosts-file, not {given}; --nodes gives it another size"
        );
    }
    let (endpoints, key) = (dir.read_cluster_file()?.endpoints(), dir.client_config(&voter));
    let look = async || {
        fetch_status(&endpoints, &key).await.context("cannot learn which sets the cluster has had")
    };
    let status = look().await?;

    let roster_lock = RosterLock::take(dir.path())?;
    move_voters::record(&dir, SetId(status.voting_set))?;
    let mut voter = dir.read_config(ServerId(0))?;
    // Nobody keeps the files of a removed set up to date, so they may have secrets that were replaced.
    // Only `cluster up` always goes by server 0's.
    if !is_local {
        voter = dir.read_config(voter.voters_span().first)?;
    }
    let sizes = with_unused_set(&dir, &voter, shape, &status, SetId::FIRST)?;
    let authority = dir.read_authority()?;
    let mut addition = Addition { args: &args, dir: &dir, roster_lock, voter, sizes };
    let client = Client::new(&endpoints, &key)?;
    // A command that is refused takes no id. Another copy of the directory may have taken this one.
    let (configs, placements) = loop {
        let plan =
            if is_local { addition.plan_here()? } else { addition.plan_on(hosts.clone())? };
        let sizes = Vec::from(addition.sizes.clone());
        if client.reserve_set(&sizes).await.context("cannot reserve an id for the set")? {
            break plan;
        }
        let taken = addition.sizes.last().set;
        addition.sizes = with_unused_set(&dir, &addition.voter, shape, &look().await?, taken)?;
    };
    dir.populate(&authority, &configs)?;
    if !is_local {
        return addition.publish(&configs, &placements);
    }
    // `cluster up` starts them.
    dir.format(&configs)?;
    addition.roster_lock.note_added(addition.sizes.last().set)?;
    drop(addition);
    wait_for(&dir, &configs).await
}

/// The sets' sizes, up to the next id after `taken` that has never been used. Both sources are needed:
/// the directory knows of sets that have not started yet, and the cluster knows of sets that were added
/// from another copy of the directory.
fn with_unused_set(
    dir: &Directory,
    voter: &Config,
    shape: Shape,
    status: &Status,
    taken: SetId,
) -> Result<Numbering> {
    if status.leader.is_none() || status.sets.is_empty() {
        let why = status.problem.as_deref().unwrap_or("it has no leader");
        bail!("cannot learn which sets the cluster has had: {why}");
    }
    let Roster { added, removed, .. } = Roster::read(dir.path())?;
    let here = dir.numbering(voter)?;
    let here = here.through(here.set_of(dir.last_server()?.unwrap_or_default()));
    let there = Numbering::try_from(status.set_sizes.clone()).map_err(anyhow::Error::msg)?;
    let known = if here.is_longer_than(&there) { here } else { there.clone() };
    let started = status.sets.iter().map(|set| SetId(set.id)).fold(there.last().set, SetId::max);
    ensure!(
        known.agrees(&there, started),
        "the cluster's sets have {there} servers, but {known} by the files in {}",
        dir.path().display()
    );
    let last =
        added.into_iter().chain(removed).chain([taken, started]).fold(known.last().set, SetId::max);
    let sizes = last.0.checked_add(1).map(|set| known.with(SetId(set), shape));
    sizes
        .filter(|it| it.has_ids_for(it.last().set))
        .context("the cluster has run out of server ids")
}

impl Addition<'_> {
    fn plan_here(&self) -> Result<(Vec<Config>, Vec<Placement>)> {
        let placements = Loopback::of(&self.voter)?.place(self.sizes.last())?;
        let mut configs = self.configs(&placements)?;
        let zones = self.voter.peer_labels.iter().unique().cycle().take(configs.len());
        configs.iter_mut().for_each(|config| config.peer_labels = zones.clone().cloned().collect());
        ensure_ports_free(&configs)?;
        Ok((configs, placements))
    }

    fn plan_on(&self, hosts: Vec<Host>) -> Result<(Vec<Config>, Vec<Placement>)> {
        let (dir, shape) = (self.dir, self.sizes.last().shape);
        let nodes = dir.read_cluster_file()?.nodes;
        let mut taken: Vec<_> = nodes.iter().map(|node| node.endpoint.clone()).collect();
        let mut existing = Vec::new();
        for set in nodes.chunk_by(|a, b| a.set == b.set) {
            let config = dir.read_config(ServerId(set[0].id))?;
            existing.extend(config.locations()?);
            taken.extend(config.peers);
        }
        let hosts = self.args.layout.arrange(hosts, shape, &existing, false)?;
        let placements =
            hosts::place(&hosts, shape, self.args.on_host.port, &taken).context("--hosts")?;
        Ok((self.configs(&placements)?, placements))
    }

    fn publish(self, configs: &[Config], placements: &[Placement]) -> Result<()> {
        let (dir, set) = (self.dir, self.sizes.last().set);
        self.roster_lock.note_added(set)?;
        let mut nodes = dir.read_cluster_file()?.nodes;
        nodes.extend(init::describe(dir, configs, placements));
        dir.publish(&self.voter, nodes)?;

        say!("Wrote the files of set {} to {}.\n", set.0, dir.path().display());
        init::print_instructions(dir, configs, placements);
        say!("\nThe set joins when its servers start. No other server needs a change.");
        Ok(())
    }

    fn configs(&self, placements: &[Placement]) -> Result<Vec<Config>> {
        let data_base = self.args.on_host.data_dir.as_deref().or(self.voter.data_dir.parent());
        let data_base = data_base.unwrap_or(Path::new(""));
        let mut configs = configs::for_set(&self.voter, &self.sizes, placements, data_base);
        let voter = self.dir.read_config(self.voter.voters_span().first)?;
        configs.iter_mut().for_each(|config| config.turn_to(&voter));
        configs.iter_mut().try_for_each(|config| self.args.overrides.apply(config))?;
        Ok(configs)
    }
}

/// Waits until `cluster up` lists the servers, and they take writes.
async fn wait_for(dir: &Directory, configs: &[Config]) -> Result<()> {
    let (first, last) = (&configs[0], &configs[configs.len() - 1]);
    let set = first.set().0;
    let mut starting = Starting::new(dir, configs)?;
    let serving = async {
        let started = listed(dir, set).await?;
        tokio::select! {
            () = starting.wait(dir) => None,
            id = first_death(&started) => Some(id),
        }
    };
    let failed = timeout(START_TIMEOUT, serving).await;
    ensure!(dir.is_locked(), "`cluster up` has stopped; set {set} will start when it resumes");
    if let Some(id) = failed.unwrap_or_else(|_| starting.first()) {
        bail!("server {id} of set {set} does not serve:\n{}", log_tail(&dir.log_path(id)));
    }
    timeout(RECOVERY_TIMEOUT, counted_as_up(dir, configs)).await.ok();
    say!(
        "Set {set} takes writes: servers {} to {}, with S3 on {} to {}.",
        first.id,
        last.id,
        first.s3_listen,
        last.s3_listen
    );
    Ok(())
}

/// Waits until the new servers count as up. They serve a moment earlier, and meanwhile `status`
/// would show their set as failed.
async fn counted_as_up(dir: &Directory, configs: &[Config]) {
    let endpoints = dir.known_to_clients(&configs[0]).endpoints();
    let keys = dir.client_config(&configs[0]);
    let set = configs[0].set().0;
    loop {
        let nodes = fetch_status(&endpoints, &keys).await.unwrap_or_default().nodes;
        let up = nodes.iter().filter(|node| node.set == set && node.state == NodeState::Up);
        if up.count() == configs.len() {
            return;
        }
        sleep(POLL_PAUSE).await;
    }
}

/// Waits for a set's entries in `cluster.json`. Gives up if `cluster up` stops first.
async fn listed(dir: &Directory, set: u16) -> Option<Vec<ClusterNode>> {
    while dir.is_locked() {
        let mut nodes = dir.read_cluster_file().map(|file| file.nodes).unwrap_or_default();
        nodes.retain(|node| node.set == set);
        if !nodes.is_empty() {
            return Some(nodes);
        }
        sleep(POLL_PAUSE).await;
    }
    None
}

async fn first_death(nodes: &[ClusterNode]) -> ServerId {
    let is_dead = |node: &&ClusterNode| {
        let pid = node.pid.and_then(|pid| Pid::from_raw(pid as i32));
        pid.is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH))
    };
    loop {
        match nodes.iter().find(is_dead) {
            Some(node) => return ServerId(node.id),
            None => sleep(POLL_PAUSE).await,
        }
    }
}
