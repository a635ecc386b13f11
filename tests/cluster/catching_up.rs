//! A voter misses far more of the Raft log than the others keep in memory, and catches up under
//! load.

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::{LogQuery, NodeState};

use crate::harness::{
    BUCKET, Cluster, KIB, Load, MIB, UNCACHED, eventually, files, long_key, shardwright, succeeds,
};

const SHORT_TAIL: [(&str, usize); 2] =
    [("log_memory_bytes", 64 * KIB), ("checkpoint_bytes", 32 * KIB)];
const SNAPSHOT: &str = "installed a snapshot";

async fn with_short_tail(servers: usize) -> Cluster {
    Cluster::tuned(servers, &[&SHORT_TAIL[..], &UNCACHED].concat()).await
}

/// Puts about 8 MB through the Raft log, and returns the position that the order has reached.
async fn lengthen_log(cluster: &Cluster) -> u64 {
    delete_long_keys(cluster, "", 8000).await
}

async fn delete_long_keys(cluster: &Cluster, prefix: &str, count: usize) -> u64 {
    let (client, key) = (cluster.client(), || format!("{prefix}{}", long_key(1000)));
    let delete = async |_| _ = client.delete(BUCKET, &key()).await.unwrap();
    stream::iter(0..count).for_each_concurrent(64, delete).await;
    client.status().await.unwrap().position
}

fn archive_bytes(cluster: &Cluster, id: usize) -> u64 {
    files::allocated_bytes(&cluster.data_dir(id).join("archive"))
}

/// Checks that every server recovers and removes its archive, and that the late voter has
/// everything.
async fn conclude(mut cluster: Cluster, mut load: Load, late: usize, snapshots: usize) {
    cluster.recovered().await;
    load.advance(200).await;
    let values = load.finish().await;
    let status = cluster.settled().await;
    assert!(status.nodes.iter().all(|node| node.incarnation == 1), "{status:#?}");
    assert_eq!(cluster.log(late).matches(SNAPSHOT).count(), snapshots);
    eventually("the archives to go", async || {
        let archive = |id| files::under(&cluster.data_dir(id).join("archive"));
        let left: Vec<_> = cluster.all().into_iter().flat_map(archive).collect();
        ensure!(left.is_empty(), "{left:?} are left");
        Ok(())
    })
    .await;

    let everything = LogQuery { limit: Some(usize::MAX), ..LogQuery::from(1) };
    let log = cluster.at(cluster.all_but(&[late])[0]).read_log(everything).await.unwrap();
    cluster.depend_on(&[late]);
    cluster.serving().await;
    assert!(cluster.at(late).read_log(everything).await.unwrap()[..log.len()] == log);
    values.check(&cluster.at(late)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_voter_catches_up_from_the_disk_of_a_leader_that_has_restarted() {
    let mut cluster = with_short_tail(3).await;
    let load = Load::start(&cluster).await;
    let late = cluster.leader_and_others(2).await[1];
    cluster.pause(&[late]);
    lengthen_log(&cluster).await;
    let others = cluster.running();
    assert!(others.iter().all(|&id| archive_bytes(&cluster, id) > 4 * MIB as u64));
    cluster.kill(&others);
    cluster.start(&others);
    cluster.resume(&[late]);
    conclude(cluster, load, late, 0).await;
}

/// From level 14 it may hold entries that neither the index nor the Raft log has.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_keeps_the_archive_of_a_voter_that_it_does_not_go_on_from() {
    let mut cluster = with_short_tail(3).await;
    cluster.kill(&[2]);
    lengthen_log(&cluster).await;
    cluster.kill(&[0, 1]);
    let contents = |cluster: &Cluster, name| {
        let files = files::contents(&cluster.data_dir(1).join(name));
        Vec::from_iter(files.into_iter().map(|(_, bytes)| bytes))
    };
    let archive = contents(&cluster, "archive");
    assert!(!archive.is_empty());
    succeeds(shardwright("cluster recover --from 0 --yes --dir").arg(cluster.site.dir())).await;
    cluster.start(&cluster.all());
    cluster.settled().await;
    assert!(contents(&cluster, "archive.generation-0") == archive);
}

/// The voter has neither restarted nor missed a share, so only its lag can keep it from being `up`.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_is_recovering_until_it_has_caught_up_though_the_leader_dies_halfway() {
    lose_the_leader_halfway(Absence::Paused).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_voter_is_recovering_until_it_has_caught_up_though_the_leader_dies_halfway() {
    lose_the_leader_halfway(Absence::Killed).await;
}

#[cfg(target_os = "linux")]
enum Absence {
    Paused,
    Killed,
}

/// The late voter's log is held up by the first entry of the second half, so that the test does not
/// depend on its speed. Each half is three times what a leader sends without an acknowledgement.
#[cfg(target_os = "linux")]
async fn lose_the_leader_halfway(absence: Absence) {
    use crate::harness::{RAFT_LOG, Shim};

    let mut cluster = with_short_tail(5).await;
    let shim = Shim::new(&cluster).await;
    let late = cluster.leader_and_others(2).await[1];
    cluster.settled().await;
    cluster.kill(&[late]);
    if let Absence::Paused = absence {
        shim.start_stallable(&mut cluster, &[late]);
        cluster.recovered().await;
        cluster.pause(&[late]);
    }
    delete_long_keys(&cluster, "", 6000).await;
    let end = delete_long_keys(&cluster, "second-half/", 6000).await;
    let stall = shim.stall_at(&[late], RAFT_LOG, "second-half/");
    match absence {
        Absence::Paused => cluster.resume(&[late]),
        Absence::Killed => shim.start_stallable(&mut cluster, &[late]),
    }
    cluster.until(late, "the voter to begin", |status| status.position > end / 10).await;

    let leader = cluster.leader().await;
    let is_counted_out = |status: &shardwright_client::Status| {
        status.nodes[late].state == NodeState::Recovering && status.spare_failures == 1
    };
    cluster.until(leader, "the voter to count as recovering", is_counted_out).await;
    let mut load = Load::start(&cluster).await;
    cluster.kill(&[leader]);
    load.advance(100).await;
    let position = cluster.client_of(&[late]).status().await.unwrap().position;
    assert!(position < end, "it was not halfway");
    drop(stall);
    cluster.until(late, "the voter to catch up", |status| status.position >= end).await;
    cluster.start(&[leader]);
    conclude(cluster, load, late, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rot_in_the_archives_costs_one_snapshot() {
    let mut cluster = with_short_tail(3).await;
    let load = Load::start(&cluster).await;
    let late = cluster.leader_and_others(2).await[1];
    cluster.kill(&[late]);
    lengthen_log(&cluster).await;
    for id in cluster.running() {
        let archive = files::under(&cluster.data_dir(id).join("archive"));
        let largest = archive.iter().max_by_key(|file| files::len(file)).unwrap();
        files::flip(largest, [files::len(largest) / 2]);
    }
    cluster.start(&[late]);
    conclude(cluster, load, late, 1).await;
}
