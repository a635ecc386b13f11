//! Finding the cluster: from its `cluster.json`, or from endpoints and the `AWS_*` variables.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use shardwright_client::{
    Client, ClusterFile, ClusterNode, Config, Links, Retries, Roster, Status, Trust,
};

use super::fetch_status::{fetch_checked_status, fetch_confirmed_status, fetch_status};
use super::machines::hold_against;
use crate::files::load_cluster_file;

/// How long a command keeps retrying. A person is waiting, so this is shorter than the library's 30
/// s. It must exceed one attempt's 10 s, or a paused server could be the only one asked.
const RETRY_TIMEOUT: Duration = Duration::from_secs(12);

// A command with several actions. The options may stand before or after the action.
#[derive(Args)]
pub struct Connected<Action: Subcommand> {
    #[command(subcommand)]
    pub action: Action,
    #[command(flatten)]
    pub connect: Connect,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Finding the cluster")]
pub struct Connect {
    /// The cluster's cluster.json, or its directory [default: shardwright-data].
    #[arg(long, global = true, alias = "dir", value_name = "FILE", env = "SHARDWRIGHT_CLUSTER")]
    cluster: Option<PathBuf>,
    /// Use these servers instead, with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION. For
    /// https://HOST:PORT, AWS_CA_BUNDLE may name the CA certificate.
    #[arg(long, global = true, value_name = "HOST:PORT,…", value_delimiter = ',')]
    endpoints: Vec<String>,
}

impl Connect {
    /// The servers' addresses, and how to sign for them.
    pub fn resolve(&self) -> Result<(Vec<String>, Config)> {
        self.resolve_with(|name| {
            env::var(name).with_context(|| format!("--endpoints needs {name}"))
        })
    }

    /// The same, for a command that may outlast those servers.
    pub fn follow(&self) -> Result<(Vec<String>, Config)> {
        let connect = self.clone();
        following(move || connect.resolve())
    }

    /// Like [`Connect::resolve`], for a command that can do without a key. That is then empty.
    pub fn resolve_keyless(&self) -> Result<(Vec<String>, Config)> {
        self.resolve_with(|name| Ok(env::var(name).unwrap_or_default()))
    }

    fn resolve_with(&self, variable: fn(&str) -> Result<String>) -> Result<(Vec<String>, Config)> {
        if self.endpoints.is_empty() {
            let cluster = self.cluster_file()?;
            return Ok((cluster.endpoints(), Config::from(&cluster)));
        }
        let mut config = match self.cluster {
            Some(_) => Config::from(&self.cluster_file()?),
            None => Config::new("", ""),
        };
        // The file's admin key must never stand in for one that was given.
        let [id, secret] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        if self.cluster.is_none() || env::var_os(id).or(env::var_os(secret)).is_some() {
            (config.access_key, config.secret_key) = (variable(id)?, variable(secret)?);
        }
        if let Ok(region) = env::var("AWS_REGION").or_else(|_| env::var("AWS_DEFAULT_REGION")) {
            config.region = region;
        }
        if let Some(authorities) = env::var_os("AWS_CA_BUNDLE").filter(|_| self.cluster.is_none()) {
            config.trust = Trust::only(authorities);
        }
        Ok((self.endpoints.clone(), config))
    }

    pub fn client(&self) -> Result<Client> {
        let (endpoints, config) = self.resolve()?;
        let retries = Retries { give_up_after: RETRY_TIMEOUT, ..Retries::default() };
        Ok(Client::with_retries(&endpoints, &config, retries)?)
    }

    /// The servers of `cluster.json`, unless only endpoints were given.
    pub fn listed(&self) -> Result<Vec<ClusterNode>> {
        self.cluster_file_path().map_or(Ok(Vec::new()), |_| Ok(self.cluster_file()?.nodes))
    }

    /// Whether commands are to use only the endpoints that were given.
    pub fn has_endpoints(&self) -> bool {
        !self.endpoints.is_empty()
    }

    /// The cluster's status, in which only the machines of `cluster.json` count as up.
    pub async fn status(&self) -> Result<Status> {
        let (endpoints, config) = self.resolve()?;
        let mut status = fetch_status(&endpoints, &config).await?;
        hold_against(&mut status, &self.listed()?);
        Ok(status)
    }

    /// The same, once the links between sets have been tried.
    pub async fn checked_status(&self, links: Links) -> Result<Status> {
        let (endpoints, config) = self.resolve()?;
        let mut status = fetch_checked_status(&endpoints, &config, links).await?;
        hold_against(&mut status, &self.listed()?);
        Ok(status)
    }

    /// The same, once each server has also looked at its disks again. Only this is safe to act on.
    pub async fn confirmed_status(&self, links: Links) -> Result<Status> {
        let (endpoints, config) = self.resolve()?;
        let mut status = fetch_confirmed_status(&endpoints, &config, links).await?;
        hold_against(&mut status, &self.listed()?);
        Ok(status)
    }

    /// Where `cluster.json` is, unless only endpoints were given.
    pub fn cluster_file_path(&self) -> Option<PathBuf> {
        (self.cluster.is_some() || self.endpoints.is_empty()).then(|| self.path())
    }

    /// The same, if the change that has been made is to be noted there. `--endpoints` may have led to
    /// another cluster, such as a clone, so the file's own servers are asked whether they have it.
    pub async fn file_to_update(
        &self,
        has_change: impl Fn(&Status) -> bool,
    ) -> Result<Option<PathBuf>> {
        let path = self.cluster_file_path();
        if path.is_none() || self.endpoints.is_empty() {
            return Ok(path);
        }
        let listed = self.cluster_file()?.endpoints();
        let is_meant = self.endpoints.iter().all(|endpoint| listed.contains(endpoint))
            || fetch_status(&listed, &self.resolve()?.1).await.is_ok_and(|it| has_change(&it));
        if !is_meant {
            eprintln!(
                "{} is left as it is, since its servers do not show this change. If they are the same \
                 cluster, run this again without --endpoints.",
                self.path().display()
            );
        }
        Ok(path.filter(|_| is_meant))
    }

    fn path(&self) -> PathBuf {
        let given = self.cluster.as_deref().unwrap_or(Path::new(ClusterFile::DEFAULT_DIR));
        let is_dir = self.cluster.is_none() || given.is_dir();
        if is_dir { given.join(ClusterFile::NAME) } else { given.to_owned() }
    }

    pub fn cluster_file(&self) -> Result<ClusterFile> {
        let path = self.path();
        load_cluster_file(&path).with_context(|| {
            format!(
                "cannot read {} (start a cluster with `shardwright cluster up`, or name one with \
                 --cluster or --endpoints)",
                path.display()
            )
        })
    }
}

/// What `resolve` gives, for clients that follow the cluster to other servers. It needs a runtime.
pub fn following(
    resolve: impl Fn() -> Result<(Vec<String>, Config)> + Send + Sync + 'static,
) -> Result<(Vec<String>, Config)> {
    let (endpoints, config) = resolve()?;
    let listing = Arc::new(move || Ok(resolve().map_err(io::Error::other)?.0));
    let roster = Some(Roster::follow(&endpoints, listing, &config));
    Ok((endpoints, Config { roster, ..config }))
}

/// Describes a failed write so that the user knows whether it may have happened anyway.
pub fn write_failed(error: shardwright_client::Error) -> anyhow::Error {
    match error.may_have_happened() {
        true => anyhow::Error::new(error).context("the write may or may not have happened"),
        false => error.into(),
    }
}
