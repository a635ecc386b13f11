//! `shardwright cluster replace`: move a server id to another machine.
//!
//! Only files are written, so it needs no cluster to answer. The new machine does the rest: its
//! newer certificate makes peers refuse the old machine, and it announces its address. That costs
//! the set a disk, so a machine that still runs is replaced only if its set can spare it.

use std::slice;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardwright_api::Location;
use shardwright_client::{Client, ClusterNode, Links, NodeState};
use shardwright_core::model::ids::ServerId;
use shardwright_core::policy::faults::cost_of_stop;

use super::dir_option::DirOption;
use super::directory::Directory;
use super::hosts::{self, Host, OnHost, Placement};
use super::https;
use super::layout::Layout;
use super::roster::RosterLock;
use super::terminal::say;
use crate::client::fetch_status::fetch_confirmed_status;
use crate::client::machines::{hold_against, is_another_machine};
use crate::server::config::Config;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The server whose machine is dead, or is to be given up.
    id: u16,
    /// The new machine, as `HOST[:S3_PORT] [zone=NAME] [rack=NAME]`. Without labels, a host that is
    /// new to the cluster is taken to be in the old machine's zone and rack.
    #[arg(long)]
    host: String,
    #[command(flatten)]
    dir: DirOption,
    /// Replace a machine that still runs even if its set cannot spare it. That may lose data.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    on_host: OnHost,
    #[command(flatten)]
    layout: Layout,
}

pub async fn run(args: Args) -> Result<()> {
    let dir = args.dir.open()?;
    let id = ServerId(args.id);
    let path = dir.path().display();
    ensure!(
        !dir.created_marker_path().exists(),
        "the cluster in {path} is on loopback, so it has no hosts"
    );
    let roster = RosterLock::take(dir.path())?;
    let mut nodes = dir.read_cluster_file()?.nodes;
    let at = nodes.iter().position(|node| node.id == id.0);
    let at = at.with_context(|| format!("the cluster in {path} has no server {id}"))?;
    let configs = nodes.iter().map(|node| dir.read_config(ServerId(node.id)));
    let mut configs = configs.collect::<Result<Vec<_>>>()?;
    let (span, old_port) = (configs[at].span(), hosts::port_of(&configs[at].s3_listen)?);

    let mut others = configs.iter().map(Config::location).collect::<Result<Vec<_>>>()?;
    let old = others.remove(at);
    let mut host = Host::parse(&args.host).context("--host")?;
    infer_labels(&mut host.location, &old, &others);
    let members = configs.iter().filter(|config| config.set() == span.set);
    let mut set = members.map(Config::location).collect::<Result<Vec<_>>>()?;
    let place = span.place(id).index();
    ensure!(
        set.len() == span.shape.servers(),
        "cluster.json does not list all of server {id}'s set"
    );
    set[place] = host.location.clone();
    args.layout.check_move(&set, place, &old, &others)?;

    let mut taken = Vec::new();
    for (node, config) in nodes.iter().zip(&configs).filter(|(node, _)| node.id != id.0) {
        taken.extend([node.endpoint.clone(), config.address()?.into()]);
    }
    let placed = hosts::place(slice::from_ref(&host), span.shape, args.on_host.port, &taken);
    let placement = placed.context("--host")?.remove(0);
    for config in &mut configs {
        if config.set() == span.set {
            config.label(&set);
        }
        let list = match config.set() == span.set {
            true => config.peers.get_mut(place),
            false if config.voters_span() == span => config.voters.get_mut(place),
            false => None,
        };
        list.into_iter().for_each(|address| *address = placement.peer_address());
    }
    let config = &mut configs[at];
    (config.s3_listen, config.peer_listen) = (placement.s3_listen(), placement.peer_listen());
    if let Some(base) = &args.on_host.data_dir {
        config.data_dir = base.join(format!("node-{id}"));
    }
    configs.iter().try_for_each(Config::check)?;

    if !args.force {
        let spared = ensure_spared(&nodes[at], &nodes, &dir.client_config(&configs[at])).await;
        spared.context("nothing was changed; `status --wait-up` waits until that is safe, and --force goes on regardless")?;
    }

    roster.note_left(&old.host, old_port)?;
    dir.certify_successor(&configs[at])?;
    https::remove_certificate(&dir, &configs[at])?;
    dir.save_all(&configs)?;
    nodes[at] = dir.describe(&configs[at], placement.s3_address(), None);
    dir.publish(&configs[at], nodes)?;
    print_instructions(&dir, &configs[at], &placement);
    Ok(())
}

/// Fails if the machine still runs, unless its set would have at most F failures without it.
async fn ensure_spared(
    old: &ClusterNode,
    listed: &[ClusterNode],
    config: &shardwright_client::Config,
) -> Result<()> {
    let (id, set) = (old.id, old.set);
    let client = Client::single(&old.endpoint, &config.clone().with_timeout(ANSWER_TIMEOUT))?;
    let answers = client.health().await.err().is_none_or(|error| error.status().is_some());
    // The servers of its own set know best.
    let mut asked = listed.to_vec();
    asked.sort_by_key(|node| node.set != set);
    let endpoints: Vec<_> = asked.into_iter().map(|node| node.endpoint).collect();
    let mut status = match fetch_confirmed_status(&endpoints, config, Links::Main).await {
        Ok(status) => status,
        Err(_) if !answers => return Ok(()),
        Err(error) => return Err(error.context(format!("server {id} still runs"))),
    };
    let node = status.nodes.iter().find(|node| node.id == id);
    let is_dead = !answers && node.is_none_or(|node| node.state == NodeState::Down);
    let is_given_up = node.is_some_and(|node| {
        is_another_machine(node, old) && Some(node.cert_version) < old.cert_version
    });
    if is_dead || is_given_up && !answers {
        return Ok(());
    }
    hold_against(&mut status, listed);
    let members = status.nodes.iter().filter(|node| node.set == set);
    let cost = cost_of_stop(&status.nodes, |node| node.id == id)(set);
    let spare = status.sets.iter().find(|it| it.id == set).map_or(-1, |it| it.spare_failures);
    let others = members.filter(|node| node.id != id && node.state != NodeState::Up);
    let others: Vec<_> = others.map(|node| node.id.to_string()).collect();
    ensure!(
        spare >= cost,
        "server {id} still runs, and set {set} cannot spare it; these count as failures already: [{}]",
        others.join(", ")
    );
    Ok(())
}

/// Labels a machine that was named without labels: as the cluster knows it already, or else as the
/// machine that it replaces.
fn infer_labels(new: &mut Location, old: &Location, others: &[Location]) {
    if !new.labels().is_empty() {
        return;
    }
    let same_host = others.iter().find(|other| other.host == new.host && new.host != old.host);
    *new = Location { host: new.host.clone(), ..same_host.unwrap_or(old).clone() };
    if !new.labels().is_empty() {
        eprintln!(
            "note: {} is taken to have {}. If it is elsewhere, run this again with its labels in --host.",
            new.host,
            new.labels()
        );
    }
}

fn print_instructions(dir: &Directory, config: &Config, placement: &Placement) {
    let id = config.id;
    let s3 = placement.s3_address();
    let peers = placement.peer_address();
    let https = config.https.iter().flat_map(|files| [&files.cert, &files.key]);
    let files = [&config.tls.ca, &config.tls.cert, &config.tls.key].into_iter().chain(https);
    let files: String = files.map(|file| format!(" {}", file.display())).collect();
    say!(
        "Server {id} now has S3 on {s3}, and peers on {peers}.

Copy these from {} to the new machine, laid out as they are:

  node-{id}.toml{files}

Run this there. Do not format: it rejoins and is repaired by itself.

  shardwright node --config node-{id}.toml

Then, from anywhere:

  shardwright status --wait-up --cluster {}

No other server needs a restart or its rewritten file. Once the new machine has started, the old
one is shut out for good. Give clients and load balancers the new address.",
        dir.path().display(),
        dir.cluster_file_path().display()
    );
}
