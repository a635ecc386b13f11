//! `cluster.json`: where a cluster's servers are, and the keys that they accept.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};

/// The contents of `cluster.json`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The S3 access key.
    pub access_key: String,
    /// The S3 secret key.
    pub secret_key: String,
    /// Whether the servers speak HTTPS.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub https: bool,
    /// The PEM file of the CA that issued the servers' certificates, unless the system trusts that
    /// CA. The path may be relative to this file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    /// Every server, by id.
    pub nodes: Vec<ClusterNode>,
}

/// One server in a [`ClusterFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterNode {
    /// Its id.
    pub id: u16,
    /// The set that it belongs to.
    #[serde(default)]
    pub set: u16,
    /// Where it serves S3, as `host:port`.
    pub endpoint: String,
    /// Its zone, if it has that label.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Its rack, if it has that label.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    /// The version of its machine's certificate, which tells that machine from those before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cert_version: Option<u64>,
    /// Its process, if `cluster up` started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// Its configuration file.
    #[serde(default)]
    pub config: PathBuf,
    /// Its data directory.
    #[serde(default)]
    pub data_dir: PathBuf,
    /// Its drives for volumes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<PathBuf>,
}

impl ClusterFile {
    /// The file's name within a cluster's directory.
    pub const NAME: &str = "cluster.json";
    /// The directory that `cluster up` uses unless told otherwise.
    pub const DEFAULT_DIR: &str = "shardwright-data";

    /// Reads the file at `path`.
    pub fn load(path: &Path) -> io::Result<ClusterFile> {
        let mut file: ClusterFile = serde_json::from_slice(&fs::read(path)?)?;
        let path = std::path::absolute(path)?;
        let dir = path.parent().unwrap_or(&path);
        file.follow_move(dir);
        file.ca = file.ca.map(|ca| dir.join(ca));
        Ok(file)
    }

    /// Its paths are absolute. If their directory has been moved or copied to `dir`, they mean what is there.
    fn follow_move(&mut self, dir: &Path) {
        let Ok(dir) = dir.canonicalize() else { return };
        for ClusterNode { config, data_dir, drives, .. } in &mut self.nodes {
            let old = config.parent().filter(|old| old.is_absolute() && *old != dir);
            let Some(old) = old.map(Path::to_owned) else { continue };
            for path in [config, data_dir].into_iter().chain(drives).chain(&mut self.ca) {
                if let Ok(moved) = path.strip_prefix(&old).map(|rest| dir.join(rest))
                    && moved.exists()
                {
                    *path = moved;
                }
            }
        }
    }

    /// Replaces the file at `path` in one step, so that a script waiting for it never sees half
    /// of it. Only the owner may read it, because it holds the secret key.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        // A temporary file is created with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    }

    /// Every server's `host:port`, by id.
    pub fn endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.endpoint.clone()).collect()
    }
}

impl fmt::Debug for ClusterFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ClusterFile")
            .field("access_key", &self.access_key)
            .field("nodes", &self.nodes)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn the_documented_form_round_trips_through_a_private_file() {
        let documented = serde_json::json!({"access_key": "a", "secret_key": "s", "nodes": [
            {"id": 0, "set": 0, "endpoint": "127.0.0.1:9000", "pid": 4242,
             "config": "/abs/node-0.toml", "data_dir": "/abs/node-0"}]});
        let cluster: ClusterFile = serde_json::from_value(documented.clone()).unwrap();
        assert_eq!(serde_json::to_value(&cluster).unwrap(), documented);

        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(ClusterFile::NAME);
        fs::write(&path, "an older, world-readable file").unwrap();
        cluster.save(&path).unwrap();
        assert_eq!(ClusterFile::load(&path).unwrap(), cluster);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}
