//! `shardwright front`: the way into a cluster for encoders, readers and SDKs.

use std::io;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use shardwright_bench::parse_bytes;
use shardwright_client::membership::Addresses;
use shardwright_front::{MIN_SPOOL_BYTES, Options};
use shardwright_loops::Loops;
use shardwright_s3::{Https, Limits};
use tokio::runtime::Builder;
use tokio::sync::{oneshot, watch};
use tracing::info;

use super::config::default_domains;
use super::logging::{self, LogFormat, LogLevel};
use super::node::default_threads;
use super::port::ReservedPort;
use crate::client::connect::Connect;
use crate::process;

/// A client's connection takes one file, and each attempt at its request another.
const FILES_PER_CLIENT: usize = 4;

/// The options of `front`.
#[derive(clap::Args)]
pub struct Args {
    /// Where clients reach it.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8080")]
    listen: String,
    /// Where encoders reach it. However many clients crowd the other port, these connect at once.
    #[arg(long, value_name = "HOST:PORT")]
    listen_encoders: Option<String>,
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
    /// It is refused.
    #[arg(long, hide = true)]
    beside: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

/// Runs `front`.
pub fn run(args: Args) -> Result<()> {
    let Args {
        listen,
        listen_encoders,
        spool: spool_bytes,
        cert,
        key,
        domains,
        log_json,
        beside,
        connect,
    } = args;
    ensure!(
        beside.is_none(),
        "HAProxy starts no front any more: give each encoder a `shardwright front` of its own, and \
         print HAProxy's file again with `shardwright cluster balancer haproxy`"
    );
    ensure!(spool_bytes >= MIN_SPOOL_BYTES, "--spool must be at least {MIN_SPOOL_BYTES} bytes");
    let https = cert.map(|cert| Https::load(&cert, key.as_ref().unwrap_or(&cert))).transpose()?;
    let (_, config) = connect.resolve_keyless()?;
    logging::start(if log_json { LogFormat::Json } else { LogFormat::Text }, LogLevel::Info);
    let has_panicked = process::prepare_to_outlive_panics();
    let listing: Addresses =
        Arc::new(move || Ok(connect.resolve_keyless().map_err(io::Error::other)?.0));
    let ports = 1 + usize::from(listen_encoders.is_some());
    let options = Options {
        listing,
        config,
        domains,
        spool_bytes,
        connections: Limits::default()
            .connections
            .min(process::open_file_limit() / FILES_PER_CLIENT / ports),
        https,
    };
    let serving = serve((&listen, listen_encoders.as_deref()), options, has_panicked);
    match default_threads() {
        // The loops would have no thread to call for, and their watchdog would only cost time.
        NonZero::<usize>::MIN => {
            Builder::new_current_thread().enable_all().build()?.block_on(serving)
        }
        threads => Loops::start(threads)?.block_on(serving),
    }
}

/// Whatever ends a front, if that can be caught, it first stores what it holds.
async fn serve(
    (listen, listen_encoders): (&str, Option<&str>),
    options: Options,
    mut has_panicked: watch::Receiver<bool>,
) -> Result<()> {
    let hang_up = process::catch_hang_up()?;
    let mut signals = process::StopSignals::catch()?;
    let open = async |address: &str| {
        let listener = ReservedPort::reserve(address).await.and_then(ReservedPort::open);
        listener.with_context(|| format!("cannot listen on {address}"))
    };
    let (listener, mut for_encoders) = (open(listen).await?, None);
    if let Some(address) = listen_encoders {
        let address = for_encoders.insert(open(address).await?).local_addr()?;
        info!(%address, "listening for encoders");
    }
    info!(address = %listener.local_addr()?, spool_bytes = options.spool_bytes, "listening");
    let (stop, stopped) = oneshot::channel::<()>();
    let second_signal = async {
        tokio::select! {
            () = signals.next() => {}
            () = hang_up => {}
            _ = has_panicked.changed() => {}
        }
        info!("stopping once the spool is empty; a second signal abandons it");
        drop(stop);
        while signals.count() < 2 {
            signals.next().await;
        }
    };
    tokio::select! {
        served = shardwright_front::serve((listener, for_encoders), options, async { _ = stopped.await }) => served?,
        () = second_signal => bail!("stopped at once, so the writes in the spool may be lost"),
    }
    ensure!(
        !*has_panicked.borrow(),
        "stopped after a panic, having stored the other writes in the spool"
    );
    info!("stopped");
    Ok(())
}
