//! A running voter's `raft/` disappears for a second, and comes back with every byte.
//!
//! A missing file may only be unmounted. A voter that gave up its log and its index so quickly
//! would make itself one of the F failures, and a real failure could then be one too many.

use std::fs;
use std::time::Duration;

use tokio::time::sleep;

use super::SIZES;
use crate::harness::{Cluster, KIB, UNCACHED, Values, long_key};

const ABSENCE: Duration = Duration::from_secs(1);

async fn hide_logs_for_a_second(cluster: &mut Cluster, voters: &[usize]) {
    let paths = |cluster: &Cluster, id| {
        (cluster.data_dir(id).join("raft"), cluster.site.path(&format!("unmounted-{id}")))
    };
    for &id in voters {
        let (own, hidden) = paths(cluster, id);
        fs::rename(own, hidden).unwrap();
    }
    sleep(ABSENCE).await;
    // Mounting a file system again hides whatever has been created in its place.
    cluster.pause(voters);
    for &id in voters {
        let (own, hidden) = paths(cluster, id);
        if own.exists() {
            fs::remove_dir_all(&own).unwrap();
        }
        fs::rename(hidden, own).unwrap();
    }
    cluster.resume(voters);
}

async fn assert_first_incarnations(cluster: &mut Cluster, voters: &[usize]) {
    let status = cluster.settled().await;
    for &id in voters {
        let incarnation = status.nodes[id].incarnation;
        assert_eq!(incarnation, 1, "server {id} has given up an intact log and index");
    }
}

/// The leader's log is hidden first. There are several rounds, so that some coincide with a voter's
/// periodic work.
#[tokio::test]
async fn a_voter_whose_raft_log_is_out_of_sight_for_a_second_keeps_its_incarnation() {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let voters = cluster.leader_and_others(3).await;
    for &id in &voters {
        cluster.settled().await;
        hide_logs_for_a_second(&mut cluster, &[id]).await;
        values.write_more(&cluster.client(), SIZES).await;
        assert_first_incarnations(&mut cluster, &voters).await;
    }
    cluster.kill(&voters);
    cluster.start(&voters);
    values.check(&cluster.client()).await;
    assert_first_incarnations(&mut cluster, &voters).await;
}

/// The logs are back before the disk is lost, so only one server is faulty at that moment. A short
/// log and slow snapshots stand for a large index, which a new incarnation takes long to copy.
async fn hidden_logs_and_a_lost_disk_do_not_end_the_cluster(servers: usize) {
    let mut cluster = Cluster::formatted(servers).await;
    let slow_rejoins = [
        ("log_keep_ms", 0),
        ("log_keep_bytes", 4 * KIB),
        ("checkpoint_bytes", 16 * KIB),
        ("snapshot_page_bytes", 16 * KIB),
        ("snapshot_bytes_per_s", 64 * KIB),
    ];
    cluster.tune(&cluster.all(), &[&slow_rejoins[..], &UNCACHED].concat());
    cluster.open().await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    values.overwrite(&cluster.client(), (0..200).map(|_| (long_key(1000), 1))).await;
    cluster.settled().await;
    let others = cluster.leader_and_others(servers / 2 + 1).await;
    let (hidden, lost) = (cluster.all_but(&others), others[1]);

    hide_logs_for_a_second(&mut cluster, &hidden).await;
    // Any request to rejoin that those voters have made gets a moment to commit.
    sleep(ABSENCE).await;
    cluster.kill(&[lost]);
    cluster.wipe(&[lost]);
    cluster.start(&[lost]);

    let sound = cluster.all_but(&[lost]);
    values.write_more(&cluster.client_of(&sound), SIZES).await;
    values.check(&cluster.client_of(&sound)).await;
    assert_first_incarnations(&mut cluster, &sound).await;
}

#[tokio::test]
async fn two_raft_logs_that_were_out_of_sight_and_one_lost_disk_do_not_end_five_servers() {
    hidden_logs_and_a_lost_disk_do_not_end_the_cluster(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twelve_raft_logs_that_were_out_of_sight_and_one_lost_disk_do_not_end_twenty_five() {
    hidden_logs_and_a_lost_disk_do_not_end_the_cluster(25).await;
}
