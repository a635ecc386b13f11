//! The command by which HAProxy starts a front of its own.

use std::env;

use anyhow::Result;
use shardwright_client::ClusterFile;

use super::{number_of, quoted};
use crate::server::config::{Config, default_domains};

/// Fills in the template's values for that front. It needs no key, so the file holds none.
pub(super) fn fill(template: &str, cluster: &ClusterFile, server_name: &str) -> Result<String> {
    let binary = env::current_exe().ok().and_then(|path| quoted(&path).ok());
    let config = Config::read(&cluster.nodes[0].config);
    let mut domains = config.map_or_else(|_| default_domains(), |config| config.domains);
    if !domains.iter().any(|domain| domain == server_name) {
        domains.push(server_name.into());
    }
    let authority = cluster.ca.as_deref().filter(|_| cluster.https).map(quoted);
    let scheme = if cluster.https { "https://" } else { "" };
    let endpoints = Vec::from_iter(
        cluster.nodes.iter().map(|it| format!("{scheme}{}#{}", it.endpoint, number_of(it))),
    );
    Ok(template
        .replace("{binary}", binary.as_deref().unwrap_or("shardwright"))
        .replace(
            "{variables}",
            &authority.transpose()?.map_or("".into(), |it| format!("AWS_CA_BUNDLE={it} ")),
        )
        .replace("{endpoints}", &endpoints.join(","))
        .replace("{domains}", &domains.join(",")))
}
