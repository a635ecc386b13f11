//! A cluster's directory.
//!
//! ```text
//! cluster.json                  for clients
//! node-3.toml                   one server's configuration
//! tls/ca.pem, tls/ca.key        the authority; no server needs its key
//! tls/node-3.pem, node-3.key    one server's certificate and key
//! node-3/                       its data, unless that is elsewhere
//! node-3.log                    its log, under `cluster up`
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use shardwright_client::{ClusterFile, ClusterNode};
use shardwright_code::Shape;
use shardwright_core::ids::ServerId;
use shardwright_net::Authority;

use super::hosts::Placement;
use crate::server::config::{Config, TlsFiles, default_region};

/// How many servers' files are written at once.
const WRITERS: usize = 64;

/// A cluster's directory, which no other `cluster` command is using.
pub struct Directory {
    path: PathBuf,
    lock: File,
}

impl Directory {
    /// Creates it if need be.
    pub fn lock(path: &Path) -> Result<Directory> {
        let open = || {
            fs::create_dir_all(path)?;
            io::Result::Ok(Directory { path: path.canonicalize()?, lock: File::open(path)? })
        };
        let dir = open().with_context(|| format!("cannot use {}", path.display()))?;
        ensure!(dir.lock.try_lock().is_ok(), "a cluster is already running in {}", path.display());
        Ok(dir)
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

    /// Makes the creation, renaming and removal of its entries durable.
    pub fn sync(&self) -> io::Result<()> {
        self.lock.sync_all()
    }

    /// The entries that are, or would be overwritten by, a cluster's files.
    pub fn cluster_entries(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let stem = name.to_str().and_then(|name| name.split('.').next()).unwrap_or_default();
            let of_server = stem.strip_prefix("node-").is_some_and(|id| id.parse::<u16>().is_ok());
            if of_server || name == "tls" || name == ClusterFile::NAME {
                paths.push(self.path.join(name));
            }
        }
        Ok(paths)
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

    /// Writes a new cluster's configurations, with a new authority and certificates.
    pub fn populate(&self, configs: &[Config]) -> Result<()> {
        let authority = Authority::generate()?;
        fs::create_dir(self.path.join("tls"))?;
        write_private(&self.path.join("tls/ca.pem"), authority.cert_pem())?;
        write_private(&self.path.join("tls/ca.key"), &authority.key_pem())?;
        in_parallel(configs, |config| {
            let credentials = authority.issue(config.id)?;
            write_private(&self.path.join(&config.tls.cert), &credentials.cert_pem)?;
            write_private(&self.path.join(&config.tls.key), &credentials.key_pem)?;
            self.save(config)
        })
    }

    pub fn save(&self, config: &Config) -> Result<()> {
        write_private(&self.config_path(config.id), &toml::to_string_pretty(config)?)
    }

    /// Every server's configuration, as it is written.
    pub fn read_configs(&self) -> Result<Vec<Config>> {
        let paths = (0..=u16::MAX).map(|id| self.config_path(ServerId(id)));
        paths.take_while(|path| path.exists()).map(|path| Config::read(&path)).collect()
    }

    /// Writes `cluster.json`. `locate` gives a server's S3 endpoint, and its process if it has one.
    pub fn publish(
        &self,
        configs: &[Config],
        locate: impl Fn(usize) -> (String, Option<u32>),
    ) -> Result<()> {
        let nodes = configs.iter().map(|Config { id, data_dir, peers, .. }| {
            let (endpoint, pid) = locate(id.0.into());
            let (config, data_dir) = (self.config_path(*id), self.path.join(data_dir));
            ClusterNode {
                id: id.0,
                set: id.0 / peers.len() as u16,
                endpoint,
                pid,
                config,
                data_dir,
            }
        });
        let Config { access_key, secret_key, .. } = configs[0].clone();
        let path = self.cluster_file_path();
        ClusterFile { access_key, secret_key, nodes: nodes.collect() }
            .save(&path)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The configurations of a new cluster, with a fresh id and S3 keys.
pub fn new_configs(placements: &[Placement], shape: Shape, data_base: &Path) -> Vec<Config> {
    let cluster = format!("{:016x}", rand::random::<u64>());
    let access_key = Alphanumeric.sample_string(&mut rand::rng(), 20).to_uppercase();
    let secret_key = Alphanumeric.sample_string(&mut rand::rng(), 40);
    let nodes = shape.servers();
    let addresses = |set: usize| -> Vec<String> {
        placements[set * nodes..][..nodes].iter().map(Placement::peer_address).collect()
    };
    let config = |(id, placement): (u16, &Placement)| Config {
        cluster: cluster.clone(),
        id: ServerId(id),
        data_dir: data_base.join(format!("node-{id}")),
        s3_listen: placement.s3_listen(),
        peer_listen: placement.peer_listen(),
        peers: addresses(usize::from(id) / nodes),
        voters: if usize::from(id) < nodes { Vec::new() } else { addresses(0) },
        access_key: access_key.clone(),
        secret_key: secret_key.clone(),
        region: default_region(),
        delay_ms: 0.0,
        threads: None,
        tls: TlsFiles {
            ca: "tls/ca.pem".into(),
            cert: format!("tls/node-{id}.pem").into(),
            key: format!("tls/node-{id}.key").into(),
        },
        tuning: toml::Table::new(),
    };
    (0..).zip(placements).map(config).collect()
}

/// Works on many servers at once, so that they share their waits for the disk.
pub fn in_parallel(configs: &[Config], work: impl Fn(&Config) -> Result<()> + Sync) -> Result<()> {
    let queue = Mutex::new(configs.iter());
    let next = || queue.lock().expect("no thread panics with the lock").next();
    let drain = || std::iter::from_fn(next).try_for_each(&work);
    thread::scope(|scope| {
        let threads: Vec<_> = (0..WRITERS.min(configs.len())).map(|_| scope.spawn(drain)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a thread panicked"))
    })
}

/// Replaces a file atomically and durably. Only its owner may read it.
fn write_private(path: &Path, text: &str) -> Result<()> {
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
