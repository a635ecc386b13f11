//! `shardwright cluster up`: a whole cluster on loopback, in the foreground.
//!
//! Servers are formatted only at the cluster's birth. Formatting one later would let it forget
//! its promises, so one whose directory has been emptied is left to recover like any other. A
//! marker file tells the cases apart: `unborn` is made before anything else, and is renamed to
//! `born` when all are formatted and none has yet run.

use std::fmt::Arguments;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpListener;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use shardwright_client::ClusterFile;
use shardwright_code::Shape;
use tokio::time::timeout;

use super::directory::{Directory, in_parallel, new_configs};
use super::hosts::{self, Placement};
use super::overrides::Overrides;
use super::servers::{Servers, healthy};
use crate::server::config::Config;
use crate::server::{data_dir, process};

pub const DEFAULT_NODES: usize = 25;
const DEFAULT_PORT: NonZero<u16> = NonZero::new(9000).unwrap();

/// How often a start that drags on is reported.
const REPORT_PERIOD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "A cluster that is resumed keeps its earlier options, unless given anew.")]
pub struct Args {
    /// Servers in each set: an odd number up to 171 [default: 25]
    #[arg(long)]
    nodes: Option<usize>,
    /// Sets of servers [default: 1]
    #[arg(long)]
    sets: Option<NonZero<u16>>,
    /// Where the data, configuration and logs go. A cluster that is there is resumed.
    #[arg(long, default_value = ClusterFile::DEFAULT_DIR)]
    dir: PathBuf,
    /// Server i serves S3 on PORT+i, and its peers on PORT+SETS*NODES+i [default: 9000]
    #[arg(long)]
    port: Option<NonZero<u16>>,
    #[command(flatten)]
    overrides: Overrides,
}

pub fn run(args: Args) -> Result<()> {
    args.nodes.map(Shape::new).transpose().context("--nodes")?;
    process::raise_open_file_limit();
    let dir = Directory::lock(&args.dir)?;
    let configs = if dir.path().join("born").exists() {
        resume(&dir, &args)?
    } else {
        give_birth(&dir, &args)?
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let stop_requested = process::stop_requested()?;
        let mut servers = Servers::default();
        let outcome = tokio::select! {
            biased;
            () = stop_requested => Ok(()),
            failure = supervise(&dir, &configs, &mut servers) => failure,
        };
        // Its pids are about to mean nothing.
        let removal = remove(&dir.cluster_file_path());
        servers.kill_all().await;
        outcome.and(removal)
    })
}

fn give_birth(dir: &Directory, args: &Args) -> Result<Vec<Config>> {
    let shape = Shape::new(args.nodes.unwrap_or(DEFAULT_NODES))?;
    let nodes = shape.servers() * usize::from(args.sets.map_or(1, NonZero::get));
    let placements = on_loopback(nodes, shape, args.port.unwrap_or(DEFAULT_PORT))?;
    let mut configs = new_configs(&placements, shape, Path::new(""));
    // Twice a fair share of the cores, because the load on servers is uneven.
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    for config in &mut configs {
        config.threads = NonZero::new((2 * cores / nodes).min(cores).max(2));
        args.overrides.apply(config)?;
    }

    let unborn = dir.path().join("unborn");
    if unborn.exists() {
        dir.cluster_entries()?.iter().try_for_each(|path| remove(path))?;
    }
    dir.ensure_unused()?;
    ensure_ports_free(&configs)?;
    File::create(&unborn)?;
    dir.sync()?;
    dir.populate(&configs)?;
    in_parallel(&configs, |config| data_dir::format(&Config::load(&dir.config_path(config.id))?))?;
    fs::rename(unborn, dir.path().join("born"))?;
    dir.sync()?;
    Ok(configs)
}

fn resume(dir: &Directory, args: &Args) -> Result<Vec<Config>> {
    let saved = dir.read_configs()?;
    let shape = saved.first().context("node-0.toml is missing")?.seat()?.shape;
    let nodes = shape.servers();
    ensure!(
        args.nodes.is_none_or(|asked| asked == nodes),
        "the cluster in {} has {nodes} servers; leave out --nodes, or choose a new --dir",
        dir.path().display()
    );
    let mut configs = saved.clone();
    if let Some(port) = args.port {
        let placements = on_loopback(saved.len(), shape, port)?;
        for (config, moved) in configs.iter_mut().zip(new_configs(&placements, shape, dir.path())) {
            (config.s3_listen, config.peer_listen) = (moved.s3_listen, moved.peer_listen);
            (config.peers, config.voters) = (moved.peers, moved.voters);
        }
    }
    configs.iter_mut().try_for_each(|config| args.overrides.apply(config))?;
    remove(&dir.cluster_file_path())?;
    ensure_ports_free(&configs)?;
    if configs != saved {
        in_parallel(&configs, |config| dir.save(config))?;
    }
    Ok(configs)
}

fn on_loopback(nodes: usize, shape: Shape, port: NonZero<u16>) -> Result<Vec<Placement>> {
    hosts::place(&vec!["127.0.0.1".to_owned(); nodes], shape, port).context("--port")
}

/// Otherwise a stranger on one of the ports might be taken for a healthy server.
fn ensure_ports_free(configs: &[Config]) -> Result<()> {
    for address in configs.iter().flat_map(|config| [&config.s3_listen, &config.peer_listen]) {
        let complaint = || format!("cannot listen on {address} (try another --port)");
        TcpListener::bind(address).with_context(complaint)?;
    }
    Ok(())
}

fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Starts the servers, and reports on them for ever. Returns only if the start fails.
async fn supervise(dir: &Directory, configs: &[Config], servers: &mut Servers) -> Result<()> {
    let pids = configs.iter().map(|config| servers.start(dir, config.id));
    let pids = pids.collect::<Result<Vec<u32>>>()?;
    tokio::select! {
        _ = join_all(configs.iter().map(|config| wait_for(dir, config))) => {}
        death = servers.next_death() => {
            let death = death?;
            bail!("server {} failed to start ({}):\n{}", death.id, death.status, death.last_words());
        }
    }
    dir.publish(configs, |id| (configs[id].s3_listen.clone(), Some(pids[id])))?;
    welcome(dir, configs, &pids);
    loop {
        let death = servers.next_death().await?;
        say(format_args!(
            "Server {} has ended ({}). Bring it back with: {} node --config {}",
            death.id,
            death.status,
            program(),
            dir.config_path(death.id).display()
        ));
    }
}

async fn wait_for(dir: &Directory, config: &Config) {
    while timeout(REPORT_PERIOD, healthy(config)).await.is_err() {
        let log = dir.log_path(config.id);
        say(format_args!("Still waiting for server {}; see {}", config.id, log.display()));
    }
}

fn welcome(dir: &Directory, configs: &[Config], pids: &[u32]) {
    let Config { access_key, secret_key, region, s3_listen, delay_ms, .. } = &configs[0];
    let (nodes, faults, program) = (configs.len(), configs[0].peers.len() / 2, program());
    let (path, cluster_file) = (dir.path().display(), dir.cluster_file_path());
    let cluster = format!("--cluster {}", cluster_file.display());
    say(format_args!(
        "The cluster is up, in {path}. Servers: {nodes}, of which any {faults} may fail.

  export AWS_ACCESS_KEY_ID={access_key}
  export AWS_SECRET_ACCESS_KEY={secret_key}
  export AWS_DEFAULT_REGION={region} AWS_ENDPOINT_URL=http://{s3_listen}
  aws s3 mb s3://demo
  echo hello | aws s3 cp - s3://demo/hello
  {program} status {cluster}
"
    ));
    if faults > 0 {
        let victims: Vec<String> = pids[nodes - faults..].iter().map(u32::to_string).collect();
        say(format_args!("To try failures:\n\n  kill -9 {}\n", victims.join(" ")));
    }
    if *delay_ms > 0.0 {
        say(format_args!("A round trip between servers takes an extra {delay_ms} ms."));
    }
    say(format_args!("Ctrl-C stops the cluster. The same command resumes it."));
}

/// This program, as it was called, so that commands can be pasted.
fn program() -> String {
    std::env::args_os().next().unwrap_or_default().to_string_lossy().into_owned()
}

/// The cluster runs on even if nobody reads its output any more.
fn say(line: Arguments) {
    writeln!(io::stdout(), "{line}").ok();
}
