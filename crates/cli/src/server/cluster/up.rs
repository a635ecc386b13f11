//! `shardwright cluster up`: a whole cluster on loopback, in the foreground.
//!
//! Servers are formatted only when the cluster is created. Formatting one later would let it forget
//! its votes and acknowledgements, so a server whose directory has been emptied must rejoin like
//! any other. A marker file tells the cases apart: `unborn` is created first, and is renamed to
//! `born` when all servers are formatted and none has run yet. What an interrupted creation has left
//! is deleted, unless somebody has started a server from it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use shardwright_client::{ClusterFile, ClusterNode};
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::numbering::Numbering;
use shardwright_erasure::Shape;

use super::configs;
use super::directory::Directory;
use super::fit::Machine;
use super::hosts::{DEFAULT_NODES, DEFAULT_PORT};
use super::loopback::{Loopback, ensure_ports_free};
use super::overrides::{CreationOptions, Overrides};
use super::roster::{Roster, RosterLock};
use super::supervisor::Supervisor;
use super::terminal::{program, say};
use crate::client::block_on;
use crate::files::remove;
use crate::process;
use crate::server::config::Config;
use crate::server::data_dir::UNBORN;

#[derive(clap::Args)]
#[command(
    after_help = "A cluster that is resumed keeps its earlier options, unless they are given again."
)]
pub struct Args {
    /// Servers in each set: an odd number up to 25 [default: 25]
    #[arg(long)]
    nodes: Option<usize>,
    /// The sets of servers that a new cluster begins with [default: 1]
    #[arg(long)]
    sets: Option<NonZero<u16>>,
    /// Label the servers of each set with this many zones in turn: z0, z1 and so on.
    #[arg(long)]
    zones: Option<NonZero<usize>>,
    /// Where the data, configuration and logs go. A cluster that is there is resumed.
    #[arg(long, default_value = ClusterFile::DEFAULT_DIR)]
    dir: PathBuf,
    /// Server i serves S3 on PORT+i, and its peers on PORT+SETS*NODES+i. Sets that are added later
    /// take the ports after those [default: 9000]
    #[arg(long)]
    port: Option<NonZero<u16>>,
    /// Give each server of a new cluster this many directories for volumes, as if they were drives
    /// [default: 0]
    #[arg(long, value_name = "D")]
    drives: Option<u8>,
    #[command(flatten)]
    creation: CreationOptions,
    #[command(flatten)]
    overrides: Overrides,
}

pub fn run(args: Args) -> Result<()> {
    let shape = configs::new_shape(args.nodes.unwrap_or(DEFAULT_NODES)).context("--nodes");
    // A cluster that exists may have larger sets. Otherwise no directory is made.
    let shape = if args.dir.exists() { shape } else { Ok(shape?) };
    process::raise_open_file_limit();
    let dir = Directory::lock(&args.dir)?;
    let (configs, roster) = if dir.created_marker_path().exists() {
        let roster = Roster::read(dir.path())?;
        (resume(&dir, &roster, &args)?, roster)
    } else {
        (create(&dir, shape?, &args)?, Roster::default())
    };
    block_on(async {
        let mut signals = process::StopSignals::catch()?;
        let mut supervisor = Supervisor::new(&dir, &configs[0], roster);
        let supervise = async {
            supervisor.start(&configs).await?;
            welcome(&dir, &configs[0], &supervisor.members());
            supervisor.watch().await
        };
        let outcome = tokio::select! {
            biased;
            () = signals.next() => Ok(()),
            failure = supervise => failure,
        };
        // On a full disk the lock may fail, but `cluster.json` must still be removed.
        let _roster_lock = RosterLock::take(dir.path());
        let removal = dir.unpublish(&configs[0]);
        supervisor.stop().await;
        outcome.and(removal)
    })
}

fn create(dir: &Directory, shape: Shape, args: &Args) -> Result<Vec<Config>> {
    let sets = args.sets.map_or(1, NonZero::get);
    let founders = usize::from(sets) * shape.servers();
    let layout = Loopback { port: args.port.unwrap_or(DEFAULT_PORT), founders };
    let mut placements = Vec::new();
    for set in 0..sets {
        placements.extend(layout.place(Numbering::uniform(shape).span(SetId(set)))?);
    }
    let mut configs = configs::for_cluster(&placements, shape, Path::new(""));
    args.creation.apply(&mut configs)?;
    let machine = Machine::this();
    for config in &mut configs {
        machine.fit(config, founders);
        let numbers = 0..args.drives.unwrap_or(0);
        config.drives = numbers.map(|number| configs::loopback_drive(config.id, number)).collect();
        label_zones(config, args.zones);
        config.monitor_open_on_loopback = true;
        args.overrides.apply(config)?;
    }

    let unborn = dir.path().join(UNBORN);
    if !unborn.exists() {
        dir.ensure_unused()?;
    }
    ensure_ports_free(&configs)?;
    let leftovers = dir.cluster_entries()?;
    if let Some(used) = leftovers.iter().find(|path| has_been_used(path)) {
        bail!(
            "the creation of this cluster was interrupted, but a server has since run on {}; start \
             the servers with `shardwright node`, or choose a new --dir",
            used.display()
        );
    }
    leftovers.iter().try_for_each(|path| remove(path))?;
    File::create(&unborn)?;
    dir.sync()?;
    dir.populate(&dir.create_authority()?, &configs)?;
    dir.format(&configs)?;
    fs::rename(unborn, dir.created_marker_path())?;
    dir.sync()?;
    Ok(configs)
}

/// Whether this is a data directory with a file that only a running server writes.
fn has_been_used(path: &Path) -> bool {
    let mut shares = fs::read_dir(path.join("shares")).into_iter().flatten().flatten();
    ["ballast", "followed"].iter().any(|name| path.join(name).exists())
        || shares.any(|entry| entry.path().extension() == Some("segment".as_ref()))
}

fn resume(dir: &Directory, roster: &Roster, args: &Args) -> Result<Vec<Config>> {
    let first = dir.read_config(ServerId(0))?;
    let (layout, numbering, nodes) =
        (Loopback::of(&first)?, dir.numbering(&first)?, first.peers.len());
    let path = dir.path().display();
    ensure!(
        args.nodes.is_none_or(|asked| asked == nodes),
        "the cluster in {path} has {nodes} servers in a set; leave out --nodes, or choose a new --dir"
    );
    let founded: BTreeSet<_> = (0..(layout.founders / nodes).max(1) as u16).map(SetId).collect();
    let sets = &(&founded | &roster.added) - &roster.removed;
    // The original `--sets` is accepted too, so that the command that created the cluster always
    // resumes it.
    ensure!(
        args.sets.is_none_or(|asked| [founded.len(), sets.len()].contains(&asked.get().into())),
        "--sets is {} for the cluster in {path}; leave it out, and use `cluster add-set` or \
         `cluster drain`",
        sets.len()
    );
    let mut saved = Vec::new();
    // The files of set 0 stay the model for later sets, even once it has been removed.
    for set in &sets | &[SetId::FIRST].into() {
        saved.extend(dir.read_set(numbering.span(set))?);
    }
    args.creation.check(&saved[0])?;
    ensure!(
        args.drives
            .is_none_or(|asked| saved.iter().any(|it| it.drives.len() == usize::from(asked))),
        "--drives is for a new cluster; leave it out, and use `drive add` or `drive retire`"
    );
    let mut configs = saved.clone();
    if let Some(port) = args.port {
        relocate(&mut configs, Loopback { port, ..layout })?;
    }
    configs.iter_mut().for_each(|config| label_zones(config, args.zones));
    configs.iter_mut().try_for_each(|config| args.overrides.apply(config))?;
    dir.unpublish(&configs[0])?;
    let members = Vec::from_iter(configs.iter().filter(|it| sets.contains(&it.set())).cloned());
    ensure_ports_free(&members)?;
    if configs != saved {
        dir.save_all(&configs)?;
    }
    Ok(members)
}

fn label_zones(config: &mut Config, zones: Option<NonZero<usize>>) {
    if let Some(zones) = zones {
        let labels = (0..config.peers.len()).map(|place| format!("zone=z{}", place % zones));
        config.peer_labels = labels.collect();
    }
}

fn relocate(configs: &mut [Config], layout: Loopback) -> Result<()> {
    let voters = configs::addresses(&layout.place(configs[0].voters_span())?);
    for set in configs.chunk_by_mut(|a, b| a.set() == b.set()) {
        let placements = layout.place(set[0].span())?;
        set.iter_mut().for_each(|config| configs::locate(config, &placements, &voters));
    }
    Ok(())
}

fn welcome(dir: &Directory, first: &Config, members: &[ClusterNode]) {
    let Config { region, s3_listen, delay_ms, peers, .. } = first;
    let ClusterFile { access_key, secret_key, https, ca, .. } = dir.known_to_clients(first);
    let servers = members.len();
    let nodes = peers.len();
    let faults = peers.len() / 2;
    let program = program();
    let sizes = Vec::from_iter(members.chunk_by(|a, b| a.set == b.set).map(<[_]>::len));
    let size = match sizes.len() {
        1 => format!("{servers}, of which any {faults} may fail"),
        _ if sizes.iter().any(|&size| size != nodes) => {
            format!("{servers}, in sets of {sizes:?}. Any minority of each set may fail")
        }
        sets => format!("{servers}, in {sets} sets. Any {faults} of each set may fail"),
    };
    let (path, cluster_file) = (dir.path().display(), dir.cluster_file_path());
    let scheme = if https { "https" } else { "http" };
    let trust =
        ca.map(|ca| format!("\n  export AWS_CA_BUNDLE={}", ca.display())).unwrap_or_default();
    let cluster = format!("--cluster {}", cluster_file.display());
    say!(
        "The cluster is up, in {path}. Servers: {size}.

  export AWS_ACCESS_KEY_ID={access_key}
  export AWS_SECRET_ACCESS_KEY={secret_key}
  export AWS_DEFAULT_REGION={region} AWS_ENDPOINT_URL={scheme}://{s3_listen}{trust}
  aws s3 mb s3://demo
  echo hello | aws s3 cp - s3://demo/hello
  {program} status {cluster}

Its status page is {scheme}://{s3_listen}/shardwright/
"
    );
    if faults > 0 {
        let pids = members[servers - faults..].iter().filter_map(|node| node.pid);
        let victims: Vec<String> = pids.map(|pid| pid.to_string()).collect();
        say!("To try failures:\n\n  kill -9 {}\n", victims.join(" "));
    }
    if *delay_ms > 0.0 {
        say!("A round trip between servers takes an extra {delay_ms} ms.");
    }
    say!("Ctrl-C stops the cluster. The same command resumes it.");
}
