//! Disks that return errors, by way of a library preloaded into the servers: see `shim.c`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use super::{Cluster, UNCACHED, succeeds};

/// The switches of a cluster's disks. A server that is started again in the usual way has none.
pub struct Shim {
    data_dirs: Vec<PathBuf>,
}

impl Shim {
    /// Like [`Cluster::tuned`], with the shim in every server.
    pub async fn cluster(servers: usize, tuning: &[(&str, usize)]) -> (Cluster, Shim) {
        Shim::start(servers, tuning, None).await
    }

    /// A cluster whose servers each have a file system of this size to themselves.
    pub async fn small_disks(servers: usize, bytes: usize) -> Cluster {
        Shim::start(servers, &[], Some(bytes)).await.0
    }

    async fn start(
        servers: usize,
        tuning: &[(&str, usize)],
        disk_bytes: Option<usize>,
    ) -> (Cluster, Shim) {
        let mut cluster = Cluster::formatted(servers).await;
        cluster.tune(&cluster.all(), &[tuning, &UNCACHED].concat());
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/harness/shim.c");
        let library = cluster.site.path("shim.so");
        succeeds(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).await;

        let shim = Shim { data_dirs: (0..servers).map(|id| cluster.data_dir(id).into()).collect() };
        for id in cluster.all() {
            let mut command = cluster.command("node", id);
            command.env("LD_PRELOAD", &library).env("SHIM_FAIL_SYNC", shim.link(id, "fail-sync"));
            if let Some(bytes) = disk_bytes {
                command.env("SHIM_DISK", cluster.data_dir(id));
                command.env("SHIM_DISK_BYTES", bytes.to_string());
            }
            cluster.start_with(id, command.env("SHIM_NO_SPACE", shim.link(id, "no-space")));
        }
        cluster.open().await;
        (cluster, shim)
    }

    /// Fails the server's next sync under `part` of its data directory, and only that one.
    pub fn fail_one_sync(&self, id: usize, part: &str) {
        symlink(self.data_dirs[id].join(part), self.link(id, "fail-sync")).unwrap();
    }

    /// Lets no file under `part` of the server's data directory grow.
    pub fn fill(&self, id: usize, part: &str) {
        symlink(self.data_dirs[id].join(part), self.link(id, "no-space")).unwrap();
    }

    pub fn make_room(&self, id: usize) {
        fs::remove_file(self.link(id, "no-space")).unwrap();
    }

    fn link(&self, id: usize, fault: &str) -> PathBuf {
        self.data_dirs[id].with_extension(fault)
    }
}
