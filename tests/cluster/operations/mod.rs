//! What an operator does to a running cluster: stop, restart, replace and upgrade its servers.

mod clones;
mod containers;
mod copies;
mod counting;
#[cfg(target_os = "linux")]
mod formatting;
mod last_release_at_level_11;
#[cfg(target_os = "linux")]
mod last_release_rolling;
mod replacing;
mod runbooks;
mod stopping;
#[cfg(target_os = "linux")]
mod terminal;
mod upgrade;
mod versions;

use std::process::Command;

use crate::harness::{Cluster, shardwright};

/// A command that is told where the cluster is.
fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.arg("--dir").arg(cluster.site.dir());
    command
}

async fn two_sets(set_size: usize) -> Cluster {
    let mut cluster = Cluster::formatted_sets(2, set_size).await;
    cluster.tune(&cluster.all(), &crate::harness::UNCACHED);
    cluster.open().await;
    cluster
}
