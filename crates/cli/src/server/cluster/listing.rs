//! How a cluster's directory lists its servers: `cluster.json` for clients, and the same for
//! Prometheus.
//!
//! The commands own the list of servers. The operator may change the key and the CA in
//! `cluster.json`, so rewriting the file keeps those.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use shardwright_api::Location;
use shardwright_client::{ClusterFile, ClusterNode};

use super::directory::Directory;
use super::https;
use crate::files::{cert_version_in, load_cluster_file, remove, write_private};
use crate::server::config::Config;

const MONITOR_TOKEN: &str = "monitor-token";
const TARGETS: &str = "targets.json";
/// The name of `cluster.json` while `cluster up` is stopped, if the operator has put another key in
/// it.
const STOPPED: &str = "cluster.stopped.json";
pub const NAMES: [&str; 4] = [ClusterFile::NAME, STOPPED, MONITOR_TOKEN, TARGETS];

impl Directory {
    pub fn cluster_file_path(&self) -> PathBuf {
        self.path().join(ClusterFile::NAME)
    }

    pub fn read_cluster_file(&self) -> Result<ClusterFile> {
        let path = self.cluster_file_path();
        load_cluster_file(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// A server's entry in `cluster.json`.
    pub fn describe(&self, config: &Config, endpoint: String, pid: Option<u32>) -> ClusterNode {
        let id = config.id.0;
        let set = config.set().0;
        let data_dir = self.path().join(&config.data_dir);
        let Location { zone, rack, .. } = config.location().unwrap_or_default();
        let drives = config.drives.iter().map(|drive| self.path().join(drive)).collect();
        ClusterNode {
            id,
            set,
            endpoint,
            zone,
            rack,
            cert_version: cert_version_in(&self.path().join(&config.tls.cert)),
            pid,
            config: self.config_path(config.id),
            data_dir,
            drives,
        }
    }

    /// What `cluster.json` says; or, while there is none, what `any` server's configuration implies.
    pub fn known_to_clients(&self, any: &Config) -> ClusterFile {
        self.read_cluster_file().unwrap_or_else(|_| {
            let (access_key, secret_key) = match ClusterFile::load(&self.path().join(STOPPED)) {
                Ok(stopped) => (stopped.access_key, stopped.secret_key),
                Err(_) => (any.access_key.clone(), any.secret_key.clone()),
            };
            let ca = any.https.as_ref().and_then(|_| https::authority_path(self));
            ClusterFile {
                access_key,
                secret_key,
                https: any.https.is_some(),
                ca,
                nodes: Vec::new(),
            }
        })
    }

    /// How to talk to the cluster that `any` server belongs to.
    pub fn client_config(&self, any: &Config) -> shardwright_client::Config {
        let config = shardwright_client::Config::from(&self.known_to_clients(any));
        shardwright_client::Config { region: any.region.clone(), ..config }
    }

    pub fn publish(&self, any: &Config, nodes: Vec<ClusterNode>) -> Result<()> {
        if let Some(token) = &any.monitor_token {
            write_private(&self.path().join(MONITOR_TOKEN), token)?;
        }
        let file = ClusterFile { nodes, ..self.known_to_clients(any) };
        write_targets(self.path(), &file)?;
        let path = self.cluster_file_path();
        file.save(&path).with_context(|| format!("cannot write {}", path.display()))?;
        remove(&self.path().join(STOPPED))
    }

    /// Puts another key in `cluster.json`, or keeps it for when there is one.
    pub fn replace_key(&self, any: &Config, access_key: String, secret_key: String) -> Result<()> {
        let mut path = self.cluster_file_path();
        let file = match fs::read(&path) {
            Ok(text) => serde_json::from_slice(&text)?,
            Err(_) => {
                path.set_file_name(STOPPED);
                self.known_to_clients(any)
            }
        };
        let file = ClusterFile { access_key, secret_key, ..file };
        file.save(&path).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Removes `cluster.json`, since scripts take it as the sign that the cluster is up. If it
    /// holds a key other than the founding one, it is renamed instead, because the founding key may
    /// have been revoked.
    pub fn unpublish(&self, any: &Config) -> Result<()> {
        let path = self.cluster_file_path();
        match self.read_cluster_file() {
            Ok(file) if file.access_key != any.access_key => {
                fs::rename(&path, self.path().join(STOPPED))
                    .with_context(|| format!("cannot rename {}", path.display()))
            }
            _ => remove(&path),
        }
    }
}

/// Lists the servers in the form of Prometheus's discovery by file.
pub fn write_targets(dir: &Path, file: &ClusterFile) -> Result<()> {
    let target = |ClusterNode { id, set, endpoint, zone, rack, .. }: &ClusterNode| {
        let mut labels = json!({ "server": id.to_string(), "set": set.to_string() });
        for (label, name) in [("zone", zone), ("rack", rack)] {
            name.iter().for_each(|name| labels[label] = name.as_str().into());
        }
        if file.https {
            labels["__scheme__"] = "https".into();
        }
        json!({ "targets": [endpoint], "labels": labels }).to_string()
    };
    let targets: Vec<_> = file.nodes.iter().map(target).collect();
    write_private(&dir.join(TARGETS), &format!("[\n{}\n]\n", targets.join(",\n")))
}
