//! Servers whose memory is faulty, by way of a library preloaded into them: see `memory.c`.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use bytes::Bytes;

use super::{Cluster, Value, files, succeeds};

const MARK: &[u8] = b"a bit flips here";

/// Flips bits in the memory of the servers that it has started.
pub struct FaultyMemory {
    library: PathBuf,
    plan: PathBuf,
    servers: Vec<usize>,
}

impl FaultyMemory {
    /// Opens a formatted cluster, whose memory is sound to begin with.
    pub async fn open(cluster: &mut Cluster) -> FaultyMemory {
        FaultyMemory::of_only(cluster.all(), cluster).await
    }

    /// The same, where only these servers' memory can fail.
    pub async fn of_only(servers: Vec<usize>, cluster: &mut Cluster) -> FaultyMemory {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/harness/memory.c");
        let library = cluster.site.path("memory.so");
        let mut compile = Command::new("cc");
        succeeds(compile.args(["-shared", "-fPIC", "-fno-builtin", source, "-o"]).arg(&library))
            .await;
        let memory = FaultyMemory { library, plan: cluster.site.path("memory-plan"), servers };
        fs::write(&memory.plan, [0; 8]).unwrap();
        memory.start(cluster);
        cluster.open().await;
        memory
    }

    /// Starts every server.
    pub fn start(&self, cluster: &mut Cluster) {
        for id in cluster.all() {
            let mut command = cluster.command("node", id);
            if self.servers.contains(&id) {
                command.env("LD_PRELOAD", &self.library).env("SHIM_MEMORY", &self.plan);
            }
            cluster.start_with(id, &mut command);
        }
    }

    /// A value in whose last bytes a bit can be flipped.
    pub fn marked_value(len: usize) -> Bytes {
        [&Value::fresh(len - MARK.len()).bytes(), MARK].concat().into()
    }

    /// A text in which a bit can be flipped.
    pub fn marked_text() -> &'static str {
        str::from_utf8(MARK).unwrap()
    }

    /// Spoils the `nth` copy from now, counted from 1, that any server makes of at least
    /// `least_bytes` with the end of a marked value.
    pub fn flip_in_copy(&self, nth: i32, least_bytes: usize) {
        let plan = files::edit(&self.plan);
        plan.write_all_at(&(least_bytes as u32).to_ne_bytes(), 4).unwrap();
        plan.write_all_at(&nth.to_ne_bytes(), 0).unwrap();
    }

    pub fn has_flipped(&self) -> bool {
        i32::from_ne_bytes(*fs::read(&self.plan).unwrap().first_chunk().unwrap()) <= 0
    }

    /// Cancels the flip, and says whether it had happened.
    pub fn heal(&self) -> bool {
        let has_flipped = self.has_flipped();
        self.flip_in_copy(0, 0);
        has_flipped
    }
}
