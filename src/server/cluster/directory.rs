//! A cluster's directory.
//!
//! ```text
//! cluster.json                  for clients
//! monitor-token, targets.json   for Prometheus
//! node-3.toml                   one server's configuration
//! tls/ca.pem, tls/ca.key        the authority; no server needs its key
//! tls/node-3.pem, node-3.key    one server's certificate and key
//! tls/https-ca.pem, .key        with --https: the authority that clients trust
//! tls/node-3-https.pem, .key    and what one server shows them
//! sets/                         the sets that were added or removed later
//! node-3/                       its data, unless that is elsewhere
//! node-3.log                    its log, under `cluster up`
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::UNIX_EPOCH;
use std::{iter, thread};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde_json::json;
use shardwright_client::{ClusterFile, ClusterNode};
use shardwright_code::Shape;
use shardwright_core::ids::{ServerId, SetId};
use shardwright_net::Authority;

use super::terminal::server_bar;
use super::{https, roster};
use crate::server::config::Config;
use crate::server::data_dir;

/// How many servers' files are written at once.
const WRITERS: usize = 64;
const MONITOR_TOKEN: &str = "monitor-token";
const TARGETS: &str = "targets.json";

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

    /// Creates it if need be, and keeps any other `cluster up` or `cluster init` out of it.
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

    pub fn cluster_file_path(&self) -> PathBuf {
        self.path.join(ClusterFile::NAME)
    }

    /// This file exists if `cluster up` made the cluster.
    pub fn born_path(&self) -> PathBuf {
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
            let is_common = ["tls", roster::NAME, ClusterFile::NAME, MONITOR_TOKEN, TARGETS]
                .iter()
                .any(|name| path.ends_with(name));
            if is_common || owner(&path).is_some() {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// The highest id of a server that has any file here.
    pub fn last_server(&self) -> io::Result<Option<ServerId>> {
        Ok(self.cluster_entries()?.iter().filter_map(|path| owner(path)).max())
    }

    /// New keys must never replace those that a cluster's data depends on.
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
        write_private(&self.path.join("tls/ca.pem"), authority.cert_pem())?;
        write_private(&self.path.join("tls/ca.key"), &authority.key_pem())?;
        Ok(authority)
    }

    pub fn read_authority(&self) -> Result<Authority> {
        let read = |name| {
            let path = self.path.join(name);
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        Ok(Authority::from_pem(&read("tls/ca.pem")?, &read("tls/ca.key")?)?)
    }

    /// Writes new servers' configurations and certificates.
    pub fn populate(&self, authority: &Authority, configs: &[Config]) -> Result<()> {
        https::certify(self, configs)?;
        in_parallel(server_bar("Writing keys", configs.len()), configs, |config| {
            let credentials = authority.issue(config.id)?;
            write_private(&self.path.join(&config.tls.cert), &credentials.cert_pem)?;
            write_private(&self.path.join(&config.tls.key), &credentials.key_pem)?;
            self.save(config)
        })
    }

    /// Replaces a server's key and certificate with ones that shut out whoever has the old.
    pub fn certify_successor(&self, config: &Config) -> Result<()> {
        let (cert, key) = (self.path.join(&config.tls.cert), self.path.join(&config.tls.key));
        let old = fs::read_to_string(&cert);
        let old = old.with_context(|| format!("cannot read {}", cert.display()))?;
        let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let credentials = self.read_authority()?.issue_to_successor(&old, unix_s)?;
        write_private(&key, &credentials.key_pem)?;
        write_private(&cert, &credentials.cert_pem)
    }

    /// Formats servers that have never run.
    pub fn format(&self, configs: &[Config]) -> Result<()> {
        in_parallel(server_bar("Formatting", configs.len()), configs, |config| {
            data_dir::format(&Config::load(&self.config_path(config.id))?)
        })
    }

    pub fn save_all(&self, configs: &[Config]) -> Result<()> {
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

    pub fn read_set(&self, shape: Shape, set: SetId) -> Result<Vec<Config>> {
        set.servers(shape).map(|id| self.read_config(id)).collect()
    }

    /// A server's entry in `cluster.json`.
    pub fn describe(&self, config: &Config, endpoint: String, pid: Option<u32>) -> ClusterNode {
        let (id, set, data_dir) = (config.id.0, config.set().0, self.path.join(&config.data_dir));
        ClusterNode { id, set, endpoint, pid, config: self.config_path(config.id), data_dir }
    }

    pub fn read_cluster_file(&self) -> Result<ClusterFile> {
        let path = self.cluster_file_path();
        ClusterFile::load(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// What `cluster.json` says, since the operator may have put another key or authority there;
    /// or, while there is none, what `any` server's configuration implies.
    fn known_to_clients(&self, any: &Config) -> ClusterFile {
        self.read_cluster_file().unwrap_or_else(|_| {
            let Config { access_key, secret_key, https, .. } = any.clone();
            let (https, ca) = (https.is_some(), https.and_then(|_| https::authority_path(self)));
            ClusterFile { access_key, secret_key, https, ca, nodes: Vec::new() }
        })
    }

    /// How to talk to the cluster that `any` server belongs to.
    pub fn client_config(&self, any: &Config) -> shardwright_client::Config {
        let config = shardwright_client::Config::from(&self.known_to_clients(any));
        shardwright_client::Config { region: any.region.clone(), ..config }
    }

    /// Writes `cluster.json`, and the same for Prometheus.
    pub fn publish(&self, any: &Config, nodes: Vec<ClusterNode>) -> Result<()> {
        if let Some(token) = &any.monitor_token {
            write_private(&self.path.join(MONITOR_TOKEN), token)?;
        }
        let file = ClusterFile { nodes, ..self.known_to_clients(any) };
        write_targets(&self.path, &file)?;
        let path = self.cluster_file_path();
        file.save(&path).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Lists the servers in the form of Prometheus's discovery by file.
pub fn write_targets(dir: &Path, file: &ClusterFile) -> Result<()> {
    let target = |ClusterNode { id, set, endpoint, .. }: &ClusterNode| {
        let mut labels = json!({ "server": id.to_string(), "set": set.to_string() });
        if file.https {
            labels["__scheme__"] = "https".into();
        }
        json!({ "targets": [endpoint], "labels": labels }).to_string()
    };
    let targets: Vec<_> = file.nodes.iter().map(target).collect();
    write_private(&dir.join(TARGETS), &format!("[\n{}\n]\n", targets.join(",\n")))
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

/// Replaces a file atomically and durably. Only its owner may read it.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let dir = path.parent().expect("a file is in a directory");
    let write = || {
        // A temporary file is born with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
