//! `shardwright cluster renew` and `cluster rotate-ca`: new certificates for a running cluster.
//!
//! The commands only write files, which the operator copies to the servers. A server with the files
//! of one step works with a server that has those of the next, so they may be copied in any order.
//! That does not hold across two steps, so each first waits until every server has loaded the files
//! of the one before.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use shardwright_client::{Client, ClusterNode};
use shardwright_net::{Authority, Credentials, Expiry};

use super::directory::{CA_CERT, CA_KEY, Directory};
use super::https;
use super::roster::RosterLock;
use super::terminal::say;
use crate::files::{read_text, write_private};
use crate::server::certificates::FINGERPRINT_METRIC;
use crate::server::config::Config;

const NEXT_KEY: &str = "tls/ca-next.key";

const POLL_PERIOD: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const REQUESTS_AT_ONCE: usize = 64;
const SERVERS_LISTED: usize = 25;

#[derive(clap::Args)]
pub struct Args {
    /// The directory of `cluster init` or `cluster up`.
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait for the servers to load the files that the directory has now.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u64,
    /// Go on even if some have not. They may be shut out until they get their files.
    #[arg(long)]
    force: bool,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Step 1: make a new authority, and trust it beside the old one.
    Trust(Args),
    /// Step 2: give every server a key and a certificate from the new authority.
    Issue(Args),
    /// Step 3: stop trusting the old authority.
    Retire(Args),
    /// Wait until every server has loaded the files that the directory has now.
    Check(Args),
}

/// A cluster's directory, locked against the other commands that issue certificates.
struct Cluster {
    dir: Directory,
    members: Vec<Config>,
    args: Args,
    _roster_lock: RosterLock,
}

pub async fn renew(args: Args) -> Result<()> {
    let cluster = Cluster::open(args)?;
    let Cluster { dir, members, .. } = &cluster;
    let authority = dir.read_authority()?;
    cluster.wait_until_loaded().await?;
    https::renew(dir, members)?;
    dir.renew(&authority, members)?;
    let expiry = Expiry::of_pem(&cluster.credentials(&members[0])?.cert_pem);
    let expiry = expiry.context("a new certificate is malformed")?;
    say!("{} servers have new certificates, which expire on {expiry}.", members.len());
    cluster.print_next("each server's own files in tls/", "check");
    Ok(())
}

pub async fn rotate(step: Step) -> Result<()> {
    match step {
        Step::Trust(args) => Cluster::open(args)?.trust(),
        Step::Issue(args) => Cluster::open(args)?.issue().await,
        Step::Retire(args) => Cluster::open(args)?.retire().await,
        Step::Check(args) => Cluster::open(args)?.check().await,
    }
}

impl Cluster {
    fn open(args: Args) -> Result<Cluster> {
        let dir = Directory::open(&args.dir)?;
        let has_cluster = dir.path().join(CA_CERT).exists() && !dir.read_members()?.is_empty();
        ensure!(has_cluster, "{} holds no cluster", dir.path().display());
        let _roster_lock = RosterLock::take(dir.path())?;
        Ok(Cluster { members: dir.read_members()?, dir, args, _roster_lock })
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn credentials(&self, member: &Config) -> Result<Credentials> {
        Config::load(&self.dir.config_path(member.id))?.tls.read()
    }

    /// Trusting one more authority shuts nobody out, so this step does not wait. It does not need
    /// the old authority's key either, which may have been lost.
    fn trust(&self) -> Result<()> {
        if !self.path(NEXT_KEY).exists() {
            let next = Authority::generate()?;
            let trusted = read_text(&self.path(CA_CERT))?;
            let both = format!("{}\n{}", trusted.trim_end(), next.cert_pem());
            write_private(&self.path(CA_CERT), &both)?;
            write_private(&self.path(NEXT_KEY), &next.key_pem())?;
        }
        say!("{CA_CERT} now has the new authority beside the old one.");
        self.print_next(CA_CERT, "issue");
        Ok(())
    }

    async fn issue(&self) -> Result<()> {
        if self.path(NEXT_KEY).exists() {
            self.wait_until_loaded().await?;
            fs::rename(self.path(NEXT_KEY), self.path(CA_KEY))?;
            fs::File::open(self.path("tls"))?.sync_all()?;
        }
        let authority = self.dir.read_authority()?;
        ensure!(self.is_rotating(&authority)?, "begin with `shardwright cluster rotate-ca trust`");
        self.dir.renew(&authority, &self.not_certified_by(&authority)?)?;
        say!("Every server now has a key and a certificate from the new authority.");
        self.print_next("each server's tls/node-i.pem and tls/node-i.key", "retire");
        Ok(())
    }

    async fn retire(&self) -> Result<()> {
        let too_early = "first run `shardwright cluster rotate-ca issue`";
        ensure!(!self.path(NEXT_KEY).exists(), too_early);
        let authority = self.dir.read_authority()?;
        ensure!(self.not_certified_by(&authority)?.is_empty(), too_early);
        if self.is_rotating(&authority)? {
            self.wait_until_loaded().await?;
            write_private(&self.path(CA_CERT), authority.cert_pem())?;
        }
        say!("{CA_CERT} now has one authority. A server refuses any other once it has that file.");
        self.print_next(CA_CERT, "check");
        Ok(())
    }

    async fn check(&self) -> Result<()> {
        ensure!(!self.args.force, "--force would skip the check");
        self.wait_until_loaded().await?;
        say!(
            "All {} servers have the certificates that are in this directory.",
            self.members.len()
        );
        Ok(())
    }

    /// Whether any other authority is trusted beside this one.
    fn is_rotating(&self, authority: &Authority) -> Result<bool> {
        Ok(read_text(&self.path(CA_CERT))?.trim() != authority.cert_pem().trim())
    }

    /// The servers that would be shut out if only this authority were trusted.
    fn not_certified_by(&self, authority: &Authority) -> Result<Vec<Config>> {
        let mut others = Vec::new();
        for member in &self.members {
            let ca_pem = authority.cert_pem().to_owned();
            if (Credentials { ca_pem, ..self.credentials(member)? }).check(member.id).is_err() {
                others.push(member.clone());
            }
        }
        Ok(others)
    }

    fn is_on_this_machine(&self) -> bool {
        self.dir.created_marker_path().exists()
    }

    async fn wait_until_loaded(&self) -> Result<()> {
        // The servers of a stopped `cluster up` will read these very files when they start.
        if self.args.force || self.is_on_this_machine() && !self.dir.is_locked() {
            return Ok(());
        }
        let started = Instant::now();
        let mut nodes = self.dir.read_cluster_file()?.nodes;
        let config = self.dir.client_config(&self.members[0]).with_timeout(REQUEST_TIMEOUT);
        loop {
            let answers = stream::iter(nodes).map(async |node| {
                let error = self.ensure_loaded(&node, &config).await.err()?;
                Some((format!("  server {}: {error:#}", node.id), node))
            });
            let answers: Vec<_> = answers.buffered(REQUESTS_AT_ONCE).collect().await;
            let mut reasons: Vec<_>;
            (reasons, nodes) = answers.into_iter().flatten().unzip();
            if nodes.is_empty() {
                return Ok(());
            }
            if started.elapsed().as_secs() >= self.args.timeout {
                reasons.truncate(SERVERS_LISTED);
                bail!(
                    "nothing was changed, because {} of the servers may lack the present files in \
                     tls/:\n{}\nCopy their files to them. To go on without them, add --force.",
                    nodes.len(),
                    reasons.join("\n")
                );
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    async fn ensure_loaded(
        &self,
        node: &ClusterNode,
        config: &shardwright_client::Config,
    ) -> Result<()> {
        let member = self.members.iter().find(|member| member.id.0 == node.id);
        let fingerprint = self.credentials(member.context("it has no files here")?)?.fingerprint();
        let metrics = Client::single(&node.endpoint, config)?.metrics().await?;
        let is_loaded =
            |line: &str| line.starts_with(FINGERPRINT_METRIC) && line.contains(&fingerprint);
        ensure!(metrics.lines().any(is_loaded), "it uses other certificates");
        Ok(())
    }

    fn print_next(&self, files: &str, step: &str) {
        if !self.is_on_this_machine() {
            say!("Copy {files} to the servers. They load new files without a restart.");
        }
        say!("Next: shardwright cluster rotate-ca {step} --dir {}", self.args.dir.display());
    }
}
