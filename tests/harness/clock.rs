//! Servers whose time of day is wrong, by way of a library preloaded into them: see `clock.c`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use super::process::preload;
use super::{Cluster, Site, succeeds};

/// Sets the clocks of a cluster's servers, until they are restarted.
pub struct Clocks {
    library: PathBuf,
}

impl Clocks {
    pub async fn new(site: &Site) -> Clocks {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/harness/clock.c");
        let clocks = Clocks { library: site.path("clock.so") };
        let mut compile = Command::new("cc");
        succeeds(compile.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&clocks.library))
            .await;
        clocks
    }

    /// Gives a program the clock with this id.
    pub fn give(&self, id: usize, command: &mut Command) {
        preload(command, &self.library).env("SHIM_CLOCK", self.link(id));
    }

    /// Opens a formatted cluster, whose clocks are right to begin with.
    pub async fn open(cluster: &mut Cluster) -> Clocks {
        let clocks = Clocks::new(&cluster.site).await;
        for id in cluster.all() {
            let mut command = cluster.command("node", id);
            clocks.give(id, &mut command);
            cluster.start_with(id, &mut command);
        }
        cluster.open().await;
        clocks
    }

    /// Puts a server's clock this far ahead of the true time, or behind it.
    pub fn set(&self, id: usize, seconds: i64) {
        let new = self.link(id).with_extension("new");
        symlink(seconds.to_string(), &new).unwrap();
        fs::rename(new, self.link(id)).unwrap();
    }

    /// Restarts two of three servers, the first with this error. No majority of clocks then agrees,
    /// since the third has not been heard since the start.
    pub async fn put_in_doubt(&self, cluster: &mut Cluster, seconds: i64) {
        cluster.settled().await;
        cluster.kill(&cluster.all());
        self.set(0, seconds);
        for id in [0, 1] {
            let mut command = cluster.command("node", id);
            self.give(id, &mut command);
            cluster.start_with(id, &mut command);
        }
        cluster.leader().await;
    }

    fn link(&self, id: usize) -> PathBuf {
        self.library.with_file_name(format!("clock-{id}"))
    }
}
