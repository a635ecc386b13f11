//! `shardwright front`: a proxy for encoders.

use std::io;
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use shardwright_bench::parse_bytes;
use shardwright_front::{MIN_SPOOL_BYTES, Options};
use shardwright_s3::{Https, Limits};
use tokio::sync::oneshot;
use tracing::info;

use super::config::default_domains;
use super::logging::{self, LogFormat, LogLevel};
use super::port::ReservedPort;
use crate::client::connect::Connect;
use crate::process;

/// A client's connection takes one file, and each attempt at its request another.
const FILES_PER_CLIENT: usize = 4;
const LOOK_PERIOD: Duration = Duration::from_millis(200);

/// The options of `front`.
#[derive(clap::Args)]
pub struct Args {
    /// Where encoders reach it.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8080")]
    listen: String,
    /// The most memory for writes that no server has acknowledged. A write of up to half of this, and
    /// at most 256M, can be sent again.
    #[arg(long, value_name = "BYTES", default_value = "512M", value_parser = parse_bytes)]
    spool: usize,
    /// Serve HTTPS with the certificates in this PEM file. It is read again when it changes.
    #[arg(long, value_name = "FILE")]
    cert: Option<PathBuf>,
    /// The PEM file of their private key [default: the same file]
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// The servers' `domains`, if encoders name their bucket as BUCKET.DOMAIN.
    #[arg(long, value_name = "DOMAIN,…", value_delimiter = ',', default_values_t = default_domains())]
    domains: Vec<String>,
    /// Log one JSON object a line.
    #[arg(long)]
    log_json: bool,
    /// For HAProxy's file: share the port with the front that a reload starts, and stop when one of these
    /// processes has ended.
    #[arg(long, hide = true, value_name = "PID,…", value_delimiter = ',', value_parser = clap::value_parser!(i32).range(1..))]
    beside: Vec<i32>,
    #[command(flatten)]
    connect: Connect,
}

/// Runs `front`.
pub fn run(args: Args) -> Result<()> {
    let Args { listen, spool: spool_bytes, cert, key, domains, log_json, beside, connect } = args;
    ensure!(spool_bytes >= MIN_SPOOL_BYTES, "--spool must be at least {MIN_SPOOL_BYTES} bytes");
    let https = cert.map(|cert| Https::load(&cert, key.as_ref().unwrap_or(&cert))).transpose()?;
    let (_, config) = connect.resolve_keyless()?;
    logging::start(if log_json { LogFormat::Json } else { LogFormat::Text }, LogLevel::Info);
    process::prepare();
    let options = Options {
        name: machine_name(),
        listing: Arc::new(move || Ok(connect.resolve_keyless().map_err(io::Error::other)?.0)),
        config,
        domains,
        spool_bytes,
        connections: Limits::default()
            .connections
            .min(process::open_file_limit() / FILES_PER_CLIENT),
        https,
        is_balancers: !beside.is_empty(),
    };
    ManuallyDrop::new(tokio::runtime::Runtime::new()?).block_on(serve(&listen, &beside, options))
}

async fn until_one_ends(processes: &[i32]) {
    let has_ended = |pid| test_kill_process(pid) == Err(Errno::SRCH);
    while !processes.iter().filter_map(|&pid| Pid::from_raw(pid)).any(has_ended) {
        tokio::time::sleep(LOOK_PERIOD).await;
    }
}

async fn serve(listen: &str, beside: &[i32], options: Options) -> Result<()> {
    let mut signals = process::StopSignals::catch()?;
    let listener =
        ReservedPort::bind(listen, options.is_balancers).await.and_then(ReservedPort::open);
    let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
    info!(address = %listener.local_addr()?, spool_bytes = options.spool_bytes, "listening");
    let (stop, stopped) = oneshot::channel::<()>();
    let second_signal = async {
        tokio::select! {
            () = signals.next() => {}
            () = until_one_ends(beside), if !beside.is_empty() => {}
        }
        info!("stopping once the spool is empty; a second signal abandons it");
        drop(stop);
        signals.next().await;
    };
    tokio::select! {
        served = shardwright_front::serve(listener, options, async { _ = stopped.await }) => served?,
        () = second_signal => bail!("stopped at once, so the writes in the spool may be lost"),
    }
    info!("stopped");
    Ok(())
}

fn machine_name() -> String {
    let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    format!("front@{}", name.replace(|letter: char| !letter.is_ascii_graphic(), "_"))
}
