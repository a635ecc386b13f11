//! `shardwright cluster renew` and `cluster rotate-ca`: new certificates for a running cluster.
//!
//! The commands only write files, which the operator copies to the servers. A server with the files
//! of one step works with a server that has those of the next, so they may be copied in any order.
//! That does not hold across two steps, so each first waits until every server has loaded the files
//! of the one before.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardwright_net::{Authority, Credentials, Expiry};

use super::deployment::{Deployment, Need};
use super::dir_option::DirOption;
use super::directory::{CA_CERT, CA_KEY, Directory};
use super::https;
use super::roster::RosterLock;
use super::terminal::say;
use crate::files::{read_text, remove, write_private};
use crate::server::config::Config;

const NEXT_KEY: &str = "tls/ca-next.key";
/// This file exists from the start of a renewal until all its files are written.
const RENEWING: &str = "tls/renewing";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: DirOption,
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
    // No server has loaded what an interrupted renewal has left, and none should.
    let need = if cluster.path(RENEWING).exists() { Need::NoneAhead } else { Need::AllLoaded };
    cluster.wait_for(need).await?;
    write_private(&cluster.path(RENEWING), "")?;
    https::renew(dir, members)?;
    dir.renew(&authority, members)?;
    remove(&cluster.path(RENEWING))?;
    let expiry = Expiry::of_pem(&cluster.credentials(&members[0])?.cert_pem);
    let expiry = expiry.context("a new certificate is malformed")?;
    say!("{} servers have new certificates, which expire on {expiry}.", members.len());
    cluster.print_next("each server's own files in tls/", "check");
    Ok(())
}

pub async fn rotate(step: Step) -> Result<()> {
    match step {
        Step::Trust(args) => Cluster::open(args)?.trust().await,
        Step::Issue(args) => Cluster::open(args)?.issue().await,
        Step::Retire(args) => Cluster::open(args)?.retire().await,
        Step::Check(args) => Cluster::open(args)?.check().await,
    }
}

impl Cluster {
    fn open(args: Args) -> Result<Cluster> {
        let dir = args.dir.open()?;
        let has_cluster = dir.path().join(CA_CERT).exists() && !dir.read_members()?.is_empty();
        ensure!(has_cluster, "{} holds no cluster", dir.path().display());
        let _roster_lock = RosterLock::take(dir.path())?;
        Ok(Cluster { members: dir.read_members()?, dir, args, _roster_lock })
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn credentials(&self, member: &Config) -> Result<Credentials> {
        self.deployment().credentials(member)
    }

    fn deployment(&self) -> Deployment<'_> {
        Deployment { dir: &self.dir, members: &self.members }
    }

    /// Whether `trust` has made an authority, and has got as far as trusting it.
    fn has_next_authority(&self) -> Result<bool> {
        let (trusted, key) = (read_text(&self.path(CA_CERT))?, self.path(NEXT_KEY));
        Ok(key.exists() && Authority::from_pem(&trusted, &read_text(&key)?).is_ok())
    }

    /// Trusting one more authority shuts nobody out, so this step waits for no server that is down.
    /// It does not need the old authority's key either, which may have been lost.
    async fn trust(&self) -> Result<()> {
        self.ensure_usable()?;
        self.wait_for(Need::NoneAhead).await?;
        if !self.has_next_authority()? {
            let next = Authority::generate()?;
            let trusted = read_text(&self.path(CA_CERT))?;
            let both = format!("{}\n{}", trusted.trim_end(), next.cert_pem());
            // The key comes first, or after an interruption the old authority would pass for the new.
            write_private(&self.path(NEXT_KEY), &next.key_pem())?;
            write_private(&self.path(CA_CERT), &both)?;
        }
        say!("{CA_CERT} now has the new authority beside the old one.");
        self.print_next(CA_CERT, "issue");
        Ok(())
    }

    async fn issue(&self) -> Result<()> {
        let too_early = "begin with `shardwright cluster rotate-ca trust`";
        if self.path(NEXT_KEY).exists() {
            ensure!(self.has_next_authority()?, too_early);
            self.wait_for(Need::AllLoaded).await?;
            fs::rename(self.path(NEXT_KEY), self.path(CA_KEY))?;
            fs::File::open(self.path("tls"))?.sync_all()?;
        }
        let authority = self.dir.read_authority()?;
        ensure!(self.is_rotating(&authority)? && self.is_newest(&authority)?, too_early);
        self.wait_for(Need::NoneAhead).await?;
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
        ensure!(self.is_newest(&authority)?, too_early);
        if self.is_rotating(&authority)? {
            self.wait_for(Need::AllLoaded).await?;
            write_private(&self.path(CA_CERT), authority.cert_pem())?;
        } else {
            self.wait_for(Need::NoneAhead).await?;
        }
        say!("{CA_CERT} now has one authority. A server refuses any other once it has that file.");
        self.print_next(CA_CERT, "check");
        Ok(())
    }

    async fn check(&self) -> Result<()> {
        ensure!(!self.args.force, "--force would skip the check");
        self.ensure_usable()?;
        self.wait_for(Need::AllLoaded).await?;
        say!("Every server has the certificates that are in this directory.");
        Ok(())
    }

    /// Whether any other authority is trusted beside this one.
    fn is_rotating(&self, authority: &Authority) -> Result<bool> {
        Ok(read_text(&self.path(CA_CERT))?.trim() != authority.cert_pem().trim())
    }

    fn is_newest(&self, authority: &Authority) -> Result<bool> {
        Ok(read_text(&self.path(CA_CERT))?.trim().ends_with(authority.cert_pem().trim()))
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

    async fn wait_for(&self, need: Need) -> Result<()> {
        // The servers of a stopped `cluster up` will read these very files when they start.
        if self.args.force || self.is_on_this_machine() && !self.dir.is_locked() {
            return Ok(());
        }
        self.deployment().wait_for(need, Duration::from_secs(self.args.timeout)).await
    }

    /// Fails unless every server could start with its files in this directory.
    fn ensure_usable(&self) -> Result<()> {
        self.members.iter().try_for_each(|member| {
            let check = || {
                self.credentials(member)?.check(member.id)?;
                https::check(&self.dir, member)
            };
            check().with_context(|| {
                format!(
                    "server {} could not start with its files in tls/; run the step that was \
                     interrupted again, or `shardwright cluster renew --force`",
                    member.id
                )
            })
        })
    }

    fn print_next(&self, files: &str, step: &str) {
        if !self.is_on_this_machine() {
            say!("Copy {files} to the servers. They load new files without a restart.");
        }
        say!("Next: shardwright cluster rotate-ca {step} --dir {}", self.args.dir.path().display());
    }
}
