//! `shardwright cluster hosts`: which machine each server is on, for the runbooks' loops.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use shardwright_client::ClusterNode;

use crate::client::connect::Connect;

#[derive(clap::Args)]
pub struct Args {
    /// Only the servers of this set.
    #[arg(long)]
    set: Option<u16>,
    /// Leave out the servers on these hosts. A host that has none is an error.
    #[arg(long, value_name = "HOST", num_args = 0..)]
    except: Vec<String>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.connect.cluster_file_path().is_some(), "this needs --cluster, not --endpoints");
    let mut nodes = args.connect.cluster_file()?.nodes;
    let is_on = |node: &ClusterNode, name: &str| host(node).eq_ignore_ascii_case(name);
    for name in &args.except {
        ensure!(nodes.iter().any(|node| is_on(node, name)), "cluster.json has no host {name}");
    }
    nodes.retain(|node| {
        args.set.is_none_or(|set| set == node.set) && !args.except.iter().any(|it| is_on(node, it))
    });
    ensure!(!nodes.is_empty(), "cluster.json has no such server");
    let lines: String = nodes.iter().map(|node| format!("{}@{}\n", node.id, host(node))).collect();
    Ok(io::stdout().write_all(lines.as_bytes())?)
}

/// The host as ssh takes it, with no port and no brackets.
fn host(node: &ClusterNode) -> &str {
    let host = node.endpoint.rsplit_once(':').map_or(&*node.endpoint, |(host, _)| host);
    host.trim_matches(['[', ']'])
}
