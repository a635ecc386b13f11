//! What `mirror` and `backup` share: naming the other store, and running for a long time.

use std::env;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use shardwright_client::{ClusterFile, Config, Trust};

use super::connect::following;
use crate::process::raise_open_file_limit;

/// The timeout of one request. It is long because the destination may be far away.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args, Clone)]
pub struct Destination {
    /// The other store, such as https://s3.eu-west-1.amazonaws.com. Its key is taken from
    /// MIRROR_ACCESS_KEY_ID and MIRROR_SECRET_ACCESS_KEY; MIRROR_REGION and MIRROR_CA_BUNDLE are optional.
    #[arg(
        long,
        value_name = "URL,…",
        value_delimiter = ',',
        required_unless_present = "to_cluster"
    )]
    to: Vec<String>,
    /// Another Shardwright cluster instead, given its cluster.json or its directory.
    #[arg(long, value_name = "FILE", conflicts_with = "to")]
    to_cluster: Option<PathBuf>,
}

impl Destination {
    /// Its endpoints, and how to sign for it. The clients of a cluster follow that to other servers.
    pub fn follow(&self) -> Result<(Vec<String>, Config)> {
        let destination = self.clone();
        match self.to_cluster {
            Some(_) => following(move || destination.resolve()),
            None => self.resolve(),
        }
    }

    fn resolve(&self) -> Result<(Vec<String>, Config)> {
        let (endpoints, mut config) = match &self.to_cluster {
            Some(path) => {
                let path = if path.is_dir() { &path.join(ClusterFile::NAME) } else { path };
                let cluster = ClusterFile::load(path);
                let cluster = cluster.with_context(|| format!("cannot read {}", path.display()))?;
                (cluster.endpoints(), Config::from(&cluster))
            }
            None => {
                let variable = |name| env::var(name).with_context(|| format!("--to needs {name}"));
                let id = variable("MIRROR_ACCESS_KEY_ID")?;
                (self.to.clone(), Config::new(id, variable("MIRROR_SECRET_ACCESS_KEY")?))
            }
        };
        if let Ok(region) = env::var("MIRROR_REGION") {
            config.region = region;
        }
        if let Some(authorities) = env::var_os("MIRROR_CA_BUNDLE") {
            config.trust = Trust::only(authorities);
        }
        Ok((endpoints, config.with_timeout(TIMEOUT)))
    }
}

/// Runs a command that copies: on all cores, with many connections, and with its warnings shown.
pub fn run_copying(command: impl Future<Output = Result<()>>) -> Result<()> {
    let is_terminal = io::stderr().is_terminal();
    tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_ansi(is_terminal)
        .with_target(false)
        .init();
    raise_open_file_limit();
    tokio::runtime::Runtime::new()?.block_on(command)
}
