//! What the commands that follow the log, and have a standby, share.

use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use prometheus::proto::MetricFamily;
use shardwright_client::Config;
use shardwright_follower::serve_metrics;
use tokio::net::TcpListener;
use tracing::info;

use super::connect::Connect;
use super::destination::run_copying;
use crate::process::StopSignals;

#[derive(Args)]
pub struct Following {
    /// Serve metrics for Prometheus here, to anyone who asks.
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

impl Following {
    /// Makes a command for the cluster, serves its metrics, and runs it.
    pub fn run<Command: Send + Sync + 'static>(
        self,
        make: impl FnOnce(&[String], &Config) -> Result<Command>,
        metrics: fn(&Command) -> Vec<MetricFamily>,
        run: impl AsyncFnOnce(&Command, &mut StopSignals) -> Result<()>,
    ) -> Result<()> {
        run_copying(async {
            let (endpoints, config) = self.connect.follow()?;
            let command = Arc::new(make(&endpoints, &config)?);
            let mut signals = StopSignals::catch()?;
            if let Some(address) = &self.metrics {
                let listener = TcpListener::bind(address).await;
                let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
                info!("serving metrics on {}", listener.local_addr()?);
                let command = command.clone();
                tokio::spawn(serve_metrics(listener, move || metrics(&command)));
            }
            run(&command, &mut signals).await
        })
    }
}
