//! The metric of how far a mirror or a backup is behind its cluster.

use std::time::Duration;

use anyhow::{Context, Result};
use prometheus::Gauge;
use prometheus::core::Collector;
use shardwright_follower::serve_metrics;
use tokio::net::TcpListener;
use tracing::info;

/// Serves `shardwright_COPIER_lag_seconds` at an address, if one is given.
pub async fn serve(
    address: Option<&str>,
    copier: &str,
    lag: impl Fn() -> Duration + Send + Sync + 'static,
) -> Result<()> {
    let Some(address) = address else { return Ok(()) };
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    info!("serving metrics on {}", listener.local_addr()?);
    let help = "Every write that was acknowledged longer ago than this has been copied.";
    let gauge = Gauge::new(format!("shardwright_{copier}_lag_seconds"), help)?;
    tokio::spawn(serve_metrics(listener, move || {
        gauge.set(lag().as_secs_f64());
        gauge.collect()
    }));
    Ok(())
}
