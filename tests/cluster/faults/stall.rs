//! Disks that hang on demand, for one kind of file, while the rest of the server goes on.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use crate::harness::{Cluster, succeeds};

/// The directories whose syncs can be held up.
pub const RAFT_LOG: &str = "raft";
pub const SHARES: &str = "shares";

pub struct Disks {
    library: PathBuf,
    dir: PathBuf,
}

/// Syncs wait until this is dropped.
pub struct Stall {
    _locks: Vec<File>,
}

impl Disks {
    pub async fn new(cluster: &Cluster) -> Disks {
        let (source, library) = (cluster.site.path("stall.c"), cluster.site.path("stall.so"));
        fs::write(&source, include_str!("stall.c")).unwrap();
        succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]))
            .await;
        Disks { library, dir: cluster.site.dir().into() }
    }

    /// Starts dead servers so that they can be stalled.
    pub fn start(&self, cluster: &mut Cluster, ids: &[usize]) {
        for &id in ids {
            cluster.start_with(id, &mut self.command(cluster, id));
        }
    }

    /// Starts dead servers whose every sync takes 1.5 to 2.5 s.
    pub fn start_slow(&self, cluster: &mut Cluster, ids: &[usize]) {
        for &id in ids {
            cluster.start_with(id, self.command(cluster, id).env("STALL_SLOWLY", "1"));
        }
    }

    fn command(&self, cluster: &Cluster, id: usize) -> Command {
        let mut command = cluster.command("node", id);
        command.env("LD_PRELOAD", &self.library).env("STALL_GATE", self.gate(id, ""));
        command
    }

    pub fn stall(&self, ids: &[usize], directory: &str) -> Stall {
        let lock = |&id: &usize| {
            let gate = File::create(self.gate(id, directory)).unwrap();
            gate.lock().unwrap();
            gate
        };
        Stall { _locks: ids.iter().map(lock).collect() }
    }

    fn gate(&self, id: usize, directory: &str) -> PathBuf {
        self.dir.join(format!("gate-{id}-{directory}"))
    }
}
