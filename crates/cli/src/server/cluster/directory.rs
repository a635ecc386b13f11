//! A cluster's directory: all that its servers and their clients need, ready to be copied.
//!
//! ```text
//! cluster.json                  for clients
//! cluster.stopped.json          the same while `cluster up` is stopped, if its key was changed
//! monitor-token, targets.json   for Prometheus
//! node-3.toml                   one server's configuration
//! tls/ca.pem, tls/ca.key        the cluster's CA; no server needs its key
//! tls/ca-next.key               during a rotation, the key of the CA that is about to take over
//! tls/node-3.pem, node-3.key    one server's certificate and key
//! tls/https-ca.pem, .key        with --https: the CA that clients trust
//! tls/node-3-https.pem, .key    and one server's certificate for clients
//! sets/                         the sets that were added or removed later
//! node-3/                       its data, unless that is elsewhere
//! node-3.drives/0/              its drives, under `cluster up --drives`
//! node-3.log                    its log, under `cluster up`
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::UNIX_EPOCH;
use std::{io, iter, thread};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::numbering::{Numbering, Span};
use shardwright_net::{Authority, Expiry};
use time::OffsetDateTime;

use super::terminal::server_bar;
use super::{https, listing, roster};
use crate::files::{read_text, write_private};
use crate::server::bookmark;
use crate::server::config::Config;
use crate::server::data_dir::{self, DataDir};

/// How many servers' files are written at once.
const WRITERS: usize = 64;

pub const CA_CERT: &str = "tls/ca.pem";
pub const CA_KEY: &str = "tls/ca.key";

pub struct Directory {
    path: PathBuf,
    handle: File,
}

impl Directory {
    pub fn open(path: &Path) -> Result<Directory> {
        let open =
            || io::Result::Ok(Directory { path: path.canonicalize()?, handle: File::open(path)? });
        open().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Creates the directory if necessary, and locks it against any other `cluster up` or
    /// `cluster init`.
    pub fn lock(path: &Path) -> Result<Directory> {
        fs::create_dir_all(path).with_context(|| format!("cannot use {}", path.display()))?;
        let dir = Directory::open(path)?;
        let is_free = dir.handle.try_lock().is_ok();
        ensure!(is_free, "a cluster is already running in {}", path.display());
        Ok(dir)
    }

    /// Whether a `cluster up` is running in it.
    pub fn is_locked(&self) -> bool {
        File::open(&self.path).is_ok_and(|other| other.try_lock_shared().is_err())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn config_path(&self, id: ServerId) -> PathBuf {
        self.path.join(format!("node-{id}.toml"))
    }

    pub fn log_path(&self, id: ServerId) -> PathBuf {
        self.path.join(format!("node-{id}.log"))
    }

    /// This file exists if `cluster up` made the cluster.
    pub fn created_marker_path(&self) -> PathBuf {
        self.path.join("born")
    }

    /// Makes the creation, renaming and removal of its entries durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    /// The entries that are, or would be overwritten by, a cluster's files.
    pub fn cluster_entries(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let mut common = ["tls", roster::NAME].iter().chain(&listing::NAMES);
            if common.any(|name| path.ends_with(name)) || owner(&path).is_some() {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// The highest id of a server that has any file here.
    pub fn last_server(&self) -> io::Result<Option<ServerId>> {
        Ok(self.cluster_entries()?.iter().filter_map(|path| owner(path)).max())
    }

    /// Fails if the directory holds a cluster's files, since new keys must never replace those.
    pub fn ensure_unused(&self) -> Result<()> {
        let (entries, path) = (self.cluster_entries()?, self.path.display());
        ensure!(
            entries.is_empty(),
            "{path} already holds another cluster's files; choose a new --dir"
        );
        Ok(())
    }

    pub fn create_authority(&self) -> Result<Authority> {
        let authority = Authority::generate()?;
        fs::create_dir(self.path.join("tls"))?;
        write_private(&self.path.join(CA_CERT), authority.cert_pem())?;
        write_private(&self.path.join(CA_KEY), &authority.key_pem())?;
        Ok(authority)
    }

    /// The authority, set to issue certificates that work with those in use.
    pub fn read_authority(&self) -> Result<Authority> {
        let read = |name| read_text(&self.path.join(name));
        let authority = Authority::from_pem(&read(CA_CERT)?, &read(CA_KEY)?).context(CA_KEY)?;
        let configs = self.read_members()?;
        let certs = configs.iter().flat_map(|config| read_text(&self.path.join(&config.tls.cert)));
        let in_use: Vec<_> = certs.filter_map(|pem| Expiry::of_pem(&pem)).collect();
        Ok(authority.issuing_until(Expiry::next(OffsetDateTime::now_utc(), &in_use)))
    }

    /// The configurations of all servers, except those of sets that have been removed.
    pub fn read_members(&self) -> Result<Vec<Config>> {
        let removed = roster::Roster::read(&self.path)?.removed;
        let ids: BTreeSet<_> =
            self.cluster_entries()?.iter().filter_map(|path| owner(path)).collect();
        let ids = ids.into_iter().filter(|&id| self.config_path(id).exists());
        let mut configs = ids.map(|id| self.read_config(id)).collect::<Result<Vec<_>>>()?;
        configs.retain(|config| !removed.contains(&config.set()));
        Ok(configs)
    }

    /// Gives these servers new keys and certificates for their peers.
    pub fn renew(&self, authority: &Authority, configs: &[Config]) -> Result<()> {
        in_parallel(server_bar("Writing keys", configs.len()), configs, |config| {
            let cert = self.path.join(&config.tls.cert);
            let credentials = authority.renew(&read_text(&cert)?)?;
            write_private(&self.path.join(&config.tls.key), &credentials.key_pem)?;
            write_private(&cert, &credentials.cert_pem)
        })
    }

    /// Writes new servers' configurations and certificates.
    pub fn populate(&self, authority: &Authority, configs: &[Config]) -> Result<()> {
        check_all(configs)?;
        https::certify(self, configs)?;
        in_parallel(server_bar("Writing keys", configs.len()), configs, |config| {
            let credentials = authority.issue(config.id)?;
            write_private(&self.path.join(&config.tls.cert), &credentials.cert_pem)?;
            write_private(&self.path.join(&config.tls.key), &credentials.key_pem)?;
            self.save(config)
        })
    }

    /// Issues a key and a certificate with a higher version, which makes peers refuse the old
    /// certificate.
    pub fn certify_successor(&self, config: &Config) -> Result<()> {
        let cert = self.path.join(&config.tls.cert);
        let key = self.path.join(&config.tls.key);
        let old = read_text(&cert)?;
        let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let credentials = self.read_authority()?.issue_to_successor(&old, unix_s)?;
        write_private(&key, &credentials.key_pem)?;
        write_private(&cert, &credentials.cert_pem)
    }

    /// Formats servers that have never run.
    pub fn format(&self, configs: &[Config]) -> Result<()> {
        in_parallel(server_bar("Formatting", configs.len()), configs, |config| {
            let file = self.config_path(config.id);
            let config = Config::load(&file)?;
            data_dir::format(&file, &config, false)?;
            // These servers have never run. Without a bookmark, a voter that is stopped before it
            // has caught up with its first leader would wait as after a boot.
            bookmark::vouch(&config, &DataDir::lock(&config)?.disk)
        })
    }

    pub fn save_all(&self, configs: &[Config]) -> Result<()> {
        check_all(configs)?;
        https::certify(self, configs)?;
        in_parallel(server_bar("Configuring", configs.len()), configs, |config| self.save(config))
    }

    fn save(&self, config: &Config) -> Result<()> {
        write_private(&self.config_path(config.id), &toml::to_string_pretty(config)?)
    }

    /// A server's configuration, as it is written.
    pub fn read_config(&self, id: ServerId) -> Result<Config> {
        Config::read(&self.config_path(id))
    }

    /// The sizes of the sets, by the last configuration that is here, or else by `any`.
    pub fn numbering(&self, any: &Config) -> Result<Numbering> {
        let ids = (any.id.0..=self.last_server()?.unwrap_or_default().0).map(ServerId);
        let last = ids.rev().find_map(|id| self.read_config(id).ok());
        Ok(last.as_ref().unwrap_or(any).numbering())
    }

    /// The configurations of all sets, also of those that have been removed.
    pub fn read_configs(&self) -> Result<Vec<Config>> {
        let ids = (0..=self.last_server()?.unwrap_or_default().0).map(ServerId);
        ids.filter(|&id| self.config_path(id).exists()).map(|id| self.read_config(id)).collect()
    }

    pub fn read_set(&self, span: Span) -> Result<Vec<Config>> {
        span.servers().map(|id| self.read_config(id)).collect()
    }
}

/// Comes before any is saved, since one file that cannot be loaded stops every command.
fn check_all(configs: &[Config]) -> Result<()> {
    configs.iter().try_for_each(|config| {
        config.check().with_context(|| format!("server {} would get a wrong file", config.id))
    })
}

/// The server that an entry belongs to.
fn owner(path: &Path) -> Option<ServerId> {
    let stem = path.file_name()?.to_str()?.split('.').next()?;
    stem.strip_prefix("node-")?.parse().ok().map(ServerId)
}

/// Works on many servers at once, so that they share their waits for the disk.
fn in_parallel(
    bar: ProgressBar,
    configs: &[Config],
    work: impl Fn(&Config) -> Result<()> + Sync,
) -> Result<()> {
    let queue = Mutex::new(configs.iter());
    let next = || queue.lock().expect("no thread panics with the lock").next();
    let drain = || iter::from_fn(next).try_for_each(|config| work(config).map(|()| bar.inc(1)));
    thread::scope(|scope| {
        let threads: Vec<_> = (0..WRITERS.min(configs.len())).map(|_| scope.spawn(drain)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a thread panicked"))
    })
}
