//! `shardwright cluster init`: the files of a cluster that will run on other machines.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use shardwright_client::{ClusterFile, ClusterNode};

use super::configs::{self, new_shape};
use super::directory::Directory;
use super::hosts::{self, DEFAULT_NODES, Hosts, OnHost, Placement};
use super::layout::Layout;
use super::overrides::{CreationOptions, Overrides};
use super::terminal::say;
use crate::server::config::Config;
use crate::server::ticket;

/// Beyond this many servers, `cluster.json` is a better list than the terminal.
const SERVERS_LISTED: usize = 25;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    hosts: Hosts,
    /// Servers in each set: an odd number up to 25. The hosts are divided into sets in the order given, if that is safe
    /// [default: all of them if they make a set, else 25]
    #[arg(long)]
    nodes: Option<usize>,
    /// Divide every host, rack and zone evenly among the sets, even if the order given is safe.
    #[arg(long)]
    spread: bool,
    #[command(flatten)]
    layout: Layout,
    /// Where to write the files.
    #[arg(long)]
    dir: PathBuf,
    /// Do nothing if --dir has a cluster already. For a container that runs before each start.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    on_host: OnHost,
    /// Where each machine's drives for volumes are mounted. Server i uses MOUNT/node-i on each.
    #[arg(long, value_name = "MOUNT,…", value_delimiter = ',')]
    drives: Vec<PathBuf>,
    #[command(flatten)]
    creation: CreationOptions,
    #[command(flatten)]
    overrides: Overrides,
}

pub fn run(args: Args) -> Result<()> {
    if args.once && args.dir.join(ClusterFile::NAME).exists() {
        say!("{} has a cluster already, and was left as it is.", args.dir.display());
        return Ok(());
    }
    let hosts = args.hosts.list()?;
    ensure!(!hosts.is_empty(), "name the machines with --hosts or --hosts-file");
    let usual = new_shape(hosts.len()).map_or(DEFAULT_NODES, |shape| shape.servers());
    let shape = new_shape(args.nodes.unwrap_or(usual)).context("--nodes")?;
    ensure!(
        hosts.len().is_multiple_of(shape.servers()),
        "{} hosts do not make whole sets of {}; a set has an odd number of servers, up to 25. {}",
        hosts.len(),
        shape.servers(),
        advice(hosts.len())
    );
    let hosts = args.layout.arrange(hosts, shape, &[], args.spread)?;
    let placements = hosts::place(&hosts, shape, args.on_host.port, &[]).context("--hosts")?;
    let mut configs =
        configs::for_cluster(&placements, shape, &args.on_host.data_dir.unwrap_or_default());
    for config in &mut configs {
        let directory = format!("node-{}", config.id);
        config.drives = args.drives.iter().map(|mount| mount.join(&directory)).collect();
    }
    args.creation.apply(&mut configs)?;
    configs.iter_mut().try_for_each(|config| args.overrides.apply(config))?;

    let dir = Directory::lock(&args.dir)?;
    dir.ensure_unused()?;
    dir.populate(&dir.create_authority()?, &configs)?;
    ticket::note_new_cluster(dir.path())?;
    dir.publish(&configs[0], describe(&dir, &configs, &placements))?;

    let sets = hosts.len() / shape.servers();
    let nodes = shape.servers();
    let path = dir.path().display();
    let cut = if sets > 1 { format!(", in {sets} sets of {nodes},") } else { String::new() };
    say!("Wrote the files of {} servers{cut} to {path}.\n", configs.len());
    print_instructions(&dir, &configs, &placements);
    Ok(())
}

/// How to make whole sets of this many hosts.
fn advice(hosts: usize) -> String {
    let fits = |&nodes: &usize| hosts.is_multiple_of(nodes) && new_shape(nodes).is_ok();
    match (3..=hosts).rfind(fits) {
        Some(nodes) => format!("Try --nodes {nodes}"),
        None => "Add a host, or leave one out".into(),
    }
}

/// The entries in `cluster.json` of servers on other machines.
pub fn describe(dir: &Directory, configs: &[Config], placements: &[Placement]) -> Vec<ClusterNode> {
    let servers = configs.iter().zip(placements);
    servers.map(|(config, at)| dir.describe(config, at.s3_address(), None)).collect()
}

/// Says where new servers go, and how to start them.
pub fn print_instructions(dir: &Directory, configs: &[Config], placements: &[Placement]) {
    for (Config { id, .. }, at) in configs.iter().zip(placements).take(SERVERS_LISTED) {
        let (s3, peers) = (at.s3_address(), at.peer_address());
        let line =
            format!("  server {:<2}  S3 on {s3}, peers on {peers}  {}", id.0, at.location.labels());
        say!("{}", line.trim_end());
    }
    if configs.len() > SERVERS_LISTED {
        say!("  and {} more, as in cluster.json", configs.len() - SERVERS_LISTED);
    }
    let is_secure = configs.iter().any(|config| config.https.is_some());
    let https =
        if is_secure { "\nFor HTTPS it also needs tls/node-i-https.pem and .key." } else { "" };
    say!(
        "
Server i needs node-i.toml, tls/ca.pem, tls/node-i.pem and tls/node-i.key, laid out as here.{https}
On its machine, run:

  shardwright format --config node-i.toml    # only now; never again, even on a new disk
  shardwright node --config node-i.toml

Then, from anywhere:

  shardwright status --cluster {}",
        dir.cluster_file_path().display()
    );
}
