//! F+1 servers start on empty disks, and then one of the real disks is found.
//!
//! While it had no disk, that server asked to rejoin as a new incarnation. If that request commits
//! after the disk is found, it removes the very voter that had restored the majority.

use std::time::Duration;

use shardwright_client::Status;

use super::SIZES;
use crate::harness::{Cluster, UNCACHED, Values};

/// Long enough for a server without a disk to ask to rejoin several times.
const ASKING: Duration = Duration::from_millis(2500);

/// The disk of the first of the `lost` is put back, as soon as its server has been killed.
async fn lose_and_find(cluster: &mut Cluster, lost: &[usize]) {
    cluster.settled().await;
    cluster.kill(lost);
    cluster.back_up(lost[0]);
    cluster.wipe(lost);
    cluster.start(lost);
    let says_so = |status: &Status| {
        let problems = status.sets.iter().map(|set| &set.problem).chain([&status.problem]);
        problems.flatten().any(|problem| problem.contains("have lost their disks"))
    };
    cluster.until(cluster.all_but(lost)[0], "the loss to show", says_so).await;
    tokio::time::sleep(ASKING).await;

    cluster.kill(&lost[..1]);
    cluster.restore(lost[0]);
    cluster.start(&lost[..1]);
}

async fn voters_recover(servers: usize) {
    // However slowly the found server starts, its requests have not timed out by then.
    let tuning = [&UNCACHED[..], &[("request_timeout_ms", 25_000)]].concat();
    let mut cluster = Cluster::tuned(servers, &tuning).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let spared = cluster.leader_and_others(servers / 2).await;
    let lost = cluster.all_but(&spared);
    lose_and_find(&mut cluster, &lost).await;

    cluster.recovered().await;
    cluster.depend_on(&lost);
    values.write_more(&cluster.client(), SIZES).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_disk_found_at_once_restores_the_majority_of_five() {
    voters_recover(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_found_at_once_restores_the_majority_of_twenty_five() {
    voters_recover(25).await;
}

/// Here the new incarnation has been admitted already, so only the found disk's shares are of use.
#[tokio::test]
async fn a_disk_found_in_a_second_set_brings_its_values_back() {
    let (mut cluster, values) = super::two_sets_with_values_in_the_second(5).await;
    let lost = [5, 6, 7];
    lose_and_find(&mut cluster, &lost).await;

    cluster.recovered().await;
    cluster.kill(&[8, 9]);
    values.check(&cluster.client()).await;
}
