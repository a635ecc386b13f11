//! The honest client of an attack. It sends each request once, and any error fails the test.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use super::allow_many_sockets;
use crate::harness::{Cluster, Shim};

/// A cluster of three in which only the attack can hold up a request, and no other test's syncs.
pub async fn undisturbed(tuning: &[(&str, usize)]) -> Cluster {
    allow_many_sockets();
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&cluster.all(), tuning);
    Shim::open_with_steady_syncs(&mut cluster).await;
    cluster
}

/// Does `honest` so many times, with a pause after each.
pub async fn keep_working(rounds: usize, pause: Duration, honest: impl AsyncFn() -> Result<()>) {
    let mut slowest = Duration::ZERO;
    for round in 0..rounds {
        let began = Instant::now();
        if let Err(error) = honest().await {
            panic!("round {round} failed after {:?}: {error:#}", began.elapsed());
        }
        slowest = slowest.max(began.elapsed());
        sleep(pause).await;
    }
    println!("the slowest honest round took {slowest:?}");
}
