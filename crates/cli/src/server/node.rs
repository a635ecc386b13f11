//! `shardwright node`: one server, wired to real sockets, files and clocks.

use std::num::NonZero;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use shardwright_api::Service;
use shardwright_core::model::stored::Format;
use shardwright_env::{Env, TokioRuntime};
use shardwright_loops::{Loops, hosted};
use shardwright_net::Mesh;
use shardwright_node::{Node, Resignation, Stop, Surroundings};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::bookmark::SharedMemory;
use super::certificates::Certificates;
use super::config::Config;
use super::configured_drives::ConfiguredDrives;
use super::data_dir::{DataDir, OpenDisks, UNBORN};
use super::descriptors::Descriptors;
use super::port::ReservedPort;
use super::{file_system, logging, metrics, revocations, ticket, twins};
use crate::{files, process};

/// How long to retry taking the ports and the directory. A server that has just been killed holds
/// them for a moment longer.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest that a starting server keeps its S3 port closed.
const OPENING_TIMEOUT: Duration = Duration::from_secs(3);
const OPENING_POLL: Duration = Duration::from_millis(20);

/// A server that restarts itself passes its certificate version to its next run in this variable.
const FORMER_CERT_VERSION: &str = "SHARDWRIGHT_FORMER_CERT_VERSION";
/// If this is set, the server knows only the previous level. It lets tests upgrade a cluster with one binary.
const AS_PREVIOUS: &str = "SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE";

/// The options of `node`.
#[derive(clap::Args)]
pub struct Args {
    /// The server's configuration, as `cluster init` or `cluster up` wrote it.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Runs `node`.
pub fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    let mesh_options = config.mesh_options()?;
    let cert_version = mesh_options.credentials.cert_version().unwrap_or_default();
    // Find the executable now. Once an upgrade has replaced the file, the kernel reports a deleted
    // path.
    let program = env::current_exe().context("cannot find this program")?;
    process::keep_files_private();
    logging::start(config.log_format, config.log_level);
    if has_successors_files(cert_version) {
        warn!("{}: its files are now its successor's", Stop::Replaced);
        return Ok(());
    }
    let unborn = args.config.with_file_name(UNBORN);
    if unborn.is_file() {
        files::remove(&unborn)?;
    }
    ticket::note_start(&args.config);
    // An earlier release left no stubs, and nor does a rejoin on a new machine.
    if DataDir::is_formatted(&config) {
        ticket::spend(&args.config, &config);
    }
    file_system::objection(&config).into_iter().for_each(|why| warn!("{why}"));
    process::prepare();

    let loops = Loops::start(config.threads.unwrap_or_else(default_threads))?;
    let disks = Arc::new(OpenDisks::default());
    let ending = loops.block_on(serve(&args.config, &config, mesh_options, &disks));
    disks.guard_names();
    match ending? {
        None => Ok(()),
        Some(stop @ Stop::Removed) => {
            let stubs = ticket::Stubs::of(&args.config, &config);
            stubs.set(stubs.get().max(Some(config.generation)));
            info!("{stop}");
            Ok(())
        }
        Some(stop @ (Stop::Replaced | Stop::Twin)) => {
            warn!("{stop}");
            Ok(())
        }
        Some(stop @ (Stop::Fatal(_) | Stop::Full)) => {
            // What `main` prints is lost on a collector that reads only JSON.
            if config.log_format == logging::LogFormat::Json {
                tracing::error!(event = "fatal", "{stop}");
            }
            bail!(stop)
        }
        Some(stop @ (Stop::Restart(_) | Stop::Superseded)) => {
            warn!("{stop}");
            let mut again = Command::new(program);
            again.args(env::args_os().skip(1)).env(FORMER_CERT_VERSION, cert_version.to_string());
            Err(again.exec()).context("cannot restart")
        }
    }
}

/// As for any program built on Tokio: its variable, or else one for each core.
pub(super) fn default_threads() -> NonZero<usize> {
    let given = env::var("TOKIO_WORKER_THREADS").ok().and_then(|count| count.parse().ok());
    given.or(thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN)
}

/// Whether the configuration now belongs to the machine that replaces this one. `cluster replace`
/// may rewrite the files that a server runs from. If that server then restarts itself, it must not
/// start with its successor's certificate.
fn has_successors_files(cert_version: u64) -> bool {
    let former = env::var(FORMER_CERT_VERSION).ok().and_then(|former| former.parse::<u64>().ok());
    former.is_some_and(|former| former < cert_version)
}

/// Returns why the server stopped itself, or `None` if it was asked to.
async fn serve(
    config_path: &Path,
    config: &Config,
    mut mesh_options: shardwright_net::Options,
    disks: &Arc<OpenDisks>,
) -> Result<Option<Stop>> {
    let mut signals = process::StopSignals::catch()?;
    // The ports come first, so that a server which cannot have them leaves the disk untouched.
    let s3_port = with_retries(async || ReservedPort::reserve(&config.s3_listen).await)
        .await
        .with_context(|| format!("cannot listen for S3 on {}", config.s3_listen))?;
    let (mut s3_options, mut limits) = (config.s3_options()?, config.s3_limits()?);
    fit_open_file_limit(config, &mut limits, &mut mesh_options.limits);
    let mesh = with_retries(async || Mesh::bind(mesh_options.clone()).await).await?;
    let voters = config.voters_span();
    config.introductions().for_each(|(id, address)| mesh.introduce(id, address));
    let DataDir { disk, index } = with_retries(async || DataDir::lock(config)).await?;
    disks.add(&disk);
    revocations::check_kept_history(config, &*disk)?;
    if let Err(error) = revocations::begin(config) {
        warn!("cannot list revocations, so a recovery would need a new admin key: {error:#}");
    }

    let env = Env::new(TokioRuntime::current());
    let surroundings = Surroundings {
        env,
        disk,
        index,
        drives: Some(Arc::new(ConfiguredDrives::new(config_path, config, disks)?)),
        bookmark: Arc::new(SharedMemory::of(config)),
        resignation: Arc::new(ticket::Stubs::of(config_path, config)),
        network: mesh.clone(),
        address: config.address()?.into(),
        endpoint: config.endpoint()?,
        locations: config.locations()?,
        generation: config.generation,

        highest_level: env::var_os(AS_PREVIOUS).map_or(Format::CURRENT, |_| Format::BASE),
        numbering: config.all_sizes().through(voters.set.max(config.set())),
        voting_set: voters.set,
    };
    let settings = super::memory::within_known_limits(config.settings()?);
    let node = Node::start(config.identity()?, settings, surroundings);
    mesh.start(node.clone());
    tokio::spawn(super::memory::watch(node.clone(), config.settings()?.memory_bytes));
    let certificates = Certificates::new(mesh.clone(), s3_options.https.clone());
    tokio::spawn(certificates.clone().keep_current(config.tls.clone()));
    let watched = (node.clone(), mesh.clone(), certificates);
    s3_options.monitor.metrics = Arc::new(move || {
        let (node, mesh, certificates) = watched.clone();
        Box::pin(metrics::gather(node, mesh, certificates))
    });
    let (close, closed) = oneshot::channel();
    let s3 = serve_clients(s3_port, node.clone(), s3_options, limits, closed);
    let mut s3 = tokio::spawn(hosted(s3));
    info!(id = %config.id, s3 = config.s3_listen, peers = config.peer_listen, "listening");

    tokio::select! {
        stop = node.stopped() => {
            s3.abort();
            return Ok(Some(twins::reconsider(stop, &mesh, config.address()?).await));
        }
        () = twins::yield_address(&node, &mesh, config.address()?) => return Ok(Some(Stop::Twin)),
        ended = &mut s3 => return ended?.context("cannot serve S3").map(|()| None),
        peer = mesh.replaced() => {
            info!(%peer, "a peer has refused this machine's certificate");
            return Ok(Some(Stop::Replaced));
        }
        () = signals.next() => info!("stopping; a second signal ends this process at once"),
    }

    let stop_timeout = Duration::from_millis(config.settings()?.stop_timeout_ms);
    let leave = async {
        node.give_notice().await;
        drop(close);
        match timeout(stop_timeout, s3).await {
            Ok(ended) => ended?.context("cannot close the S3 port")?,
            Err(_) => warn!("gave up on the requests that were still under way"),
        }
        node.announce_gone().await;
        anyhow::Ok(())
    };
    tokio::select! {
        left = leave => left?,
        () = signals.next() => {}
        stop = node.stopped() => warn!("{stop}"),
    }
    info!("stopped");
    Ok(None)
}

/// Lowers the limits on connections to what the limit on open files allows.
fn fit_open_file_limit(
    config: &Config,
    s3: &mut shardwright_s3::Limits,
    mesh: &mut shardwright_net::Limits,
) {
    let open_files = process::open_file_limit();
    let Descriptors { clients, other_sets, handshakes } =
        Descriptors::divide(open_files, config.peers.len());
    if clients < s3.connections {
        info!(
            open_files,
            clients, "the limit on open files lowers the limit on client connections"
        );
        s3.connections = clients;
    }
    mesh.connections = mesh.connections.min(other_sets);
    mesh.handshakes = mesh.handshakes.min(handshakes);
}

/// Serves S3 until `closed`. The port opens only once the server is healthy, because a refused
/// client tries another server at once, while an accepted one would wait. After 3 s it opens
/// anyway, so that an operator can ask what is wrong. At the end of a drain it closes, and opens again
/// if that is called off.
async fn serve_clients(
    mut port: ReservedPort,
    node: Arc<Node>,
    options: shardwright_s3::Options,
    limits: shardwright_s3::Limits,
    mut closed: oneshot::Receiver<()>,
) -> io::Result<()> {
    let healthy = async {
        while node.health().await.is_err() {
            sleep(OPENING_POLL).await;
        }
    };
    tokio::select! {
        _ = timeout(OPENING_TIMEOUT, healthy) => {}
        _ = &mut closed => return Ok(()),
    }
    let address = port.address()?;
    let closed = closed.map(drop).shared();
    loop {
        node.set_has_clients(true);
        let stop = async {
            tokio::select! {
                () = closed.clone() => {}
                () = node.until_closing() => {}
            }
        };
        shardwright_s3::serve(port.open()?, node.clone(), options.clone(), limits, stop).await?;
        node.set_has_clients(false);
        tokio::select! {
            biased;
            () = closed.clone() => return Ok(()),
            () = node.until_kept() => info!("the drain has been called off"),
        }
        port = ReservedPort::reserve(&address).await?;
    }
}

async fn with_retries<T, E>(attempt: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    let started = Instant::now();
    loop {
        match attempt().await {
            Err(_) if started.elapsed() < RETRY_TIMEOUT => sleep(RETRY_TIMEOUT / 50).await,
            outcome => return outcome,
        }
    }
}
