//! Comparing the certificates in a cluster's directory with those that its servers use.
//!
//! The directory may be an old copy, which lacks a set, a replacement or a whole rotation. Its files
//! would then shut servers out, so the cluster itself is asked which servers it has, and each of
//! those which authorities it trusts.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use shardwright_client::{Client, ClusterNode, NodeStatus, Phase, SetStatus};
use shardwright_net::Credentials;

use super::directory::Directory;
use crate::client::fetch_status::fetch_status;
use crate::client::machines::is_another_machine;
use crate::server::certificates::{AUTHORITIES_METRIC, FINGERPRINT_METRIC, USABLE_METRIC};
use crate::server::config::Config;

const POLL_PERIOD: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const REQUESTS_AT_ONCE: usize = 64;
const SERVERS_LISTED: usize = 25;

/// What a step needs of the servers.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// None that answers is ahead of the directory.
    NoneAhead,
    /// Each has loaded the directory's present files.
    AllLoaded,
}

pub struct Deployment<'a> {
    pub dir: &'a Directory,
    pub members: &'a [Config],
}

impl Deployment<'_> {
    pub async fn wait_for(&self, need: Need, limit: Duration) -> Result<()> {
        let started = Instant::now();
        let config = self.dir.client_config(&self.members[0]).with_timeout(REQUEST_TIMEOUT);
        let mut nodes = self.dir.read_cluster_file()?.nodes;
        let mut is_list_checked = false;
        loop {
            is_list_checked = is_list_checked || self.check_list(&mut nodes, &config).await?;
            let answers = stream::iter(&nodes).map(async |node| {
                let error = self.check_server(need, node, &config).await.err()?;
                Some((format!("  server {}: {error:#}", node.id), node.clone()))
            });
            let answers: Vec<_> = answers.buffered(REQUESTS_AT_ONCE).collect().await;
            let (mut reasons, behind): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
            if behind.is_empty() && (is_list_checked || need == Need::NoneAhead) {
                return Ok(());
            }
            if started.elapsed() >= limit {
                ensure!(
                    !behind.is_empty(),
                    "nothing was changed, because the cluster does not say which servers it has"
                );
                reasons.truncate(SERVERS_LISTED);
                bail!(
                    "nothing was changed, because {} of the servers may lack the present files in \
                     tls/:\n{}\nCopy their files to them, unless this directory is out of date. To \
                     go on without them, add --force.",
                    behind.len(),
                    reasons.join("\n")
                );
            }
            if is_list_checked {
                nodes = behind;
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    /// Fails if the cluster has a machine that `nodes` lacks, and takes the removed sets out of
    /// them. Returns whether the cluster has said which it has.
    async fn check_list(
        &self,
        nodes: &mut Vec<ClusterNode>,
        config: &shardwright_client::Config,
    ) -> Result<bool> {
        let endpoints: Vec<_> = nodes.iter().map(|node| node.endpoint.clone()).collect();
        let status = fetch_status(&endpoints, config).await.unwrap_or_default();
        let is_listed = |node: &&NodeStatus| {
            let named = nodes.iter().find(|named| named.id == node.id);
            named.is_some_and(|named| {
                !is_another_machine(node, named) || Some(node.cert_version) < named.cert_version
            })
        };
        let unlisted = status.nodes.iter().filter(|node| !is_listed(node));
        let unlisted: Vec<_> = unlisted.map(|node| node.id.to_string()).collect();
        ensure!(
            unlisted.is_empty(),
            "nothing was changed, because this directory is out of date: it lacks the present \
             machines of these servers: {}. Use the copy from which they were added.",
            unlisted.join(", ")
        );
        let is_removed = |set: &SetStatus, id| set.id == id && set.phase == Phase::Removed;
        nodes.retain(|node| !status.sets.iter().any(|set| is_removed(set, node.set)));
        Ok(status.leader.is_some() && !status.sets.is_empty())
    }

    async fn check_server(
        &self,
        need: Need,
        node: &ClusterNode,
        config: &shardwright_client::Config,
    ) -> Result<()> {
        let member = self.members.iter().find(|member| member.id.0 == node.id);
        let ours = self.credentials(member.context("it has no files here")?)?;
        let metrics = match Client::single(&node.endpoint, config)?.metrics().await {
            Err(error) if need == Need::NoneAhead && error.status().is_none() => return Ok(()),
            metrics => metrics?,
        };
        let line = |name| metrics.lines().find(|line| line.starts_with(name)).unwrap_or_default();
        let theirs = line(AUTHORITIES_METRIC).split('"').nth(1).unwrap_or_default();
        ensure!(
            is_in_step(&ours.authorities(), &Vec::from_iter(theirs.split(' '))),
            "it trusts other authorities: either it has missed a step, or this directory has"
        );
        if need == Need::AllLoaded {
            ensure!(
                line(USABLE_METRIC).ends_with(" 1"),
                "it cannot use the files that it has, and could not start again"
            );
            let is_loaded = line(FINGERPRINT_METRIC).contains(&ours.fingerprint());
            ensure!(is_loaded, "it uses other certificates");
        }
        Ok(())
    }

    pub fn credentials(&self, member: &Config) -> Result<Credentials> {
        Config::load(&self.dir.config_path(member.id))?.tls.read()
    }
}

/// Whether a directory's authorities are a server's, or follow from them by one step. A step adds one
/// at the end, or drops all but the last.
fn is_in_step(ours: &[String], theirs: &[&str]) -> bool {
    ours.first().is_some_and(|oldest| theirs.contains(&oldest.as_str()))
        && theirs.last().is_some_and(|newest| ours.iter().any(|it| it == newest))
}
