//! The option by which a command finds the directory of an existing cluster.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use shardwright_client::ClusterFile;

use super::directory::Directory;

#[derive(clap::Args)]
pub struct DirOption {
    /// The directory of `cluster init` or `cluster up`, or its cluster.json.
    #[arg(
        long,
        visible_alias = "cluster",
        env = "SHARDWRIGHT_CLUSTER",
        default_value = ClusterFile::DEFAULT_DIR
    )]
    dir: PathBuf,
}

impl DirOption {
    pub fn path(&self) -> &Path {
        let given = &*self.dir;
        // A stopped `cluster up` has no cluster.json.
        let names_file = given.is_file() || !given.exists() && given.ends_with(ClusterFile::NAME);
        match given.parent().filter(|_| names_file) {
            Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
            parent => parent.unwrap_or(given),
        }
    }

    pub fn open(&self) -> Result<Directory> {
        let dir = Directory::open(self.path())?;
        let is_cluster = dir.last_server()?.is_some();
        ensure!(is_cluster, "there is no cluster in {}; name one with --dir", dir.path().display());
        Ok(dir)
    }
}
