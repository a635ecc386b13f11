//! Twenty-five servers fail under load, while every request and answer is recorded and checked.
//!
//! The short forms run by default, and only the failover's judges a time. `SHARDWRIGHT_LONG=1` selects
//! the long forms, which want a quiet machine. To see the figures:
//!
//! ```text
//! SHARDWRIGHT_LONG=1 cargo test --release --test cluster faults -- --nocapture --test-threads 1
//! ```

mod churn;
mod failover;
mod gateways;
mod merging;
pub mod proxy;
mod pruning;
pub mod raft_log;
mod threads;
mod volumes;
mod zones;

use std::time::Duration;

use rand::seq::IndexedRandom;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::harness::{Cluster, random};
use crate::history::{Recorder, Tally};

const SERVERS: usize = 25;
const FAULTS: usize = 12;

pub fn is_long() -> bool {
    std::env::var_os("SHARDWRIGHT_LONG").is_some()
}

pub fn some_of(ids: &[usize], count: usize) -> Vec<usize> {
    ids.choose_multiple(&mut random::Seeded, count).copied().collect()
}

pub async fn wait_ms(range: std::ops::Range<u64>) {
    tokio::time::sleep(Duration::from_millis(random::within(range))).await;
}

pub fn allow_open_files(needed: usize) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    assert!(maximum.is_none_or(|hard| hard >= needed as u64), "`ulimit -Hn` must be {needed}");
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// Checks, with every server running again, that the cluster settles, that every live value can be
/// read, that all servers have the same log, and that this log explains the history.
async fn conclude(cluster: &mut Cluster, recorder: &Recorder) -> Tally {
    let status = cluster.settled().await;
    for node in status.nodes {
        assert_eq!(node.incarnation, 1, "server {} took its sound disk for a lost one", node.id);
    }
    recorder.read_everything(&cluster.all()).await;
    recorder.check(&cluster.all()).await
}
