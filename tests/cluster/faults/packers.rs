//! Packers die or pause while they hold other gateways' writes.
//!
//! That may cost time, but each write must get an answer, and must take effect exactly once.

use std::time::Duration;

use tokio::task::JoinSet;

use super::stall::{Disks, RAFT_LOG, SHARES};
use super::{FAULTS, SERVERS, conclude};
use crate::harness::{Cluster, KIB, eventually, monitoring};
use crate::history::{Answer, Recorder};

const TIMEOUT_MS: usize = 60_000;
const WRITES: usize = 40;

#[tokio::test(flavor = "multi_thread")]
async fn writes_happen_once_though_their_packers_die_or_pause() {
    let mut cluster = Cluster::formatted(SERVERS).await;
    let tuning = [
        ("forward_from_writes", 0),
        ("request_timeout_ms", TIMEOUT_MS),
        ("backlog_ms", TIMEOUT_MS),
    ];
    cluster.tune(&cluster.all(), &tuning);
    let (disks, all) = (Disks::new(&cluster).await, cluster.all());
    disks.start(&mut cluster, &all);
    cluster.open().await;
    let recorder = Recorder::new(&cluster, Duration::from_millis(TIMEOUT_MS as u64));

    // With the shares held up, no packer has proposed its record. With the Raft logs held up, all have.
    for (stalled, is_killed) in
        [(SHARES, true), (RAFT_LOG, true), (SHARES, false), (RAFT_LOG, false)]
    {
        let spared = cluster.leader_and_others(FAULTS + 1).await;
        let (gateway, victims) = (spared[FAULTS], cluster.all_but(&spared));
        let before = repacked_writes(&cluster, gateway).await;
        let stall = disks.stall(&spared, stalled);
        let mut writes = JoinSet::new();
        for _ in 0..WRITES {
            let recorder = recorder.clone();
            writes.spawn(async move { recorder.append(gateway, KIB).await });
            // The writes span many turns, and so reach many packers.
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
        eventually("the gateway to send second copies", async || {
            anyhow::ensure!(repacked_writes(&cluster, gateway).await > before);
            Ok(())
        })
        .await;
        if is_killed {
            cluster.kill(&victims)
        } else {
            cluster.pause(&victims)
        }
        drop(stall);
        for answer in writes.join_all().await {
            assert!(matches!(answer, Answer::Written(_)), "a write got {answer:?}");
        }
        if is_killed {
            disks.start(&mut cluster, &victims)
        } else {
            cluster.resume(&victims)
        }
        cluster.serving().await;
    }
    println!("{}", conclude(&mut cluster, &recorder).await);
}

async fn repacked_writes(cluster: &Cluster, id: usize) -> u64 {
    let metrics = monitoring::watch(cluster, id, "metrics").await;
    let count =
        metrics.lines().find_map(|line| line.strip_prefix("shardwright_repacked_writes_total "));
    count.expect("the metric").parse().unwrap()
}
