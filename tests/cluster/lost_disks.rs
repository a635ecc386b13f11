//! Servers that come back with an empty disk, or with an old copy of their own.

use std::cell::Cell;
use std::fs;

use futures::future::join_all;
use shardwright_client::{LogQuery, NodeState, NodeStatus, Status};

use crate::harness::{BUCKET, Cluster, KIB, Load, MIB, UNCACHED, Values};

const SIZES: [usize; 6] = [0, 1, 4 * KIB, 100_003, 500_000, 4 * MIB + 1];

/// Copies these servers' directories while they run, as a snapshot of their disks would.
fn back_up(cluster: &mut Cluster, ids: &[usize]) {
    for &id in ids {
        cluster.pause(&[id]);
        cluster.back_up(id);
        cluster.resume(&[id]);
    }
}

fn rejoined(status: &Status) -> Vec<usize> {
    status.nodes.iter().filter(|node| node.incarnation > 1).map(|node| node.id.into()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twelve_empty_disks_are_refilled_under_load_though_they_crash_again_halfway() {
    // A thousand packs are repaired one at a time, which leaves time to crash a server halfway.
    let tuning = [("pack_bytes", 32 * KIB), ("repair_window_bytes", 1)];
    let mut cluster = Cluster::tuned(25, &[tuning, UNCACHED].concat()).await;
    let mut values = Values::write(&cluster.client(), [512 * KIB; 64]).await;
    cluster.settled().await;
    let mut load = Load::start(&cluster).await;
    let emptied = cluster.leader_and_others(12).await;
    cluster.kill(&emptied);
    cluster.wipe(&emptied);
    cluster.start(&emptied);

    let is_halfway = |node: &NodeStatus| {
        node.state == NodeState::Recovering && node.repaired_bytes > 0 && node.repair_packs > 0
    };
    let onlooker = cluster.all_but(&emptied)[0];
    cluster.until(onlooker, "repairs", |status| status.nodes.iter().any(is_halfway)).await;
    cluster.kill(&emptied);
    cluster.wipe(&emptied[..4]);
    cluster.tune(&emptied, &[("repair_window_bytes", 4 * MIB)]);
    cluster.start(&emptied);

    // It must be enough that they report `up`, so the test does not wait for the cluster to settle.
    cluster.recovered().await;
    cluster.depend_on(&emptied);
    load.advance(100).await;
    values.merge(load.finish().await);
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_disk_is_replaced_in_turn_under_load() {
    let mut cluster = Cluster::uncached(5).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let mut load = Load::start(&cluster).await;
    for pair in [[0, 1], [2, 3], [4, 0], [1, 2]] {
        cluster.kill(&pair);
        cluster.wipe(&pair);
        cluster.start(&pair);
        cluster.recovered().await;
        load.advance(50).await;
    }
    values.merge(load.finish().await);
    let status = cluster.settled().await;
    assert!(status.nodes.iter().map(|node| node.incarnation).eq([3, 3, 3, 2, 2]), "{status:#?}");
    cluster.depend_on(&[1, 2]);
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twelve_old_disks_are_brought_up_to_date_under_load() {
    let mut cluster = Cluster::uncached(25).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let mut load = Load::start(&cluster).await;
    let mut old = cluster.leader_and_others(12).await;
    old.sort_unstable();
    back_up(&mut cluster, &old);
    values.write_more(&cluster.client(), SIZES).await;
    load.advance(200).await;
    // The others prune, relying on shares that those disks are about to lose.
    values.merge(load.finish().await);
    cluster.settled().await;

    let mut load = Load::start(&cluster).await;
    cluster.kill(&old);
    old.iter().for_each(|&id| cluster.restore(id));
    cluster.start(&old);
    cluster.recovered().await;
    cluster.depend_on(&old);
    load.advance(100).await;
    values.merge(load.finish().await);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn one_voter_that_remembers_is_enough_after_the_whole_cluster_was_killed() {
    let mut cluster = Cluster::uncached(5).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    // Servers 0, 1 and 2 will be a majority that knows nothing of the later writes.
    back_up(&mut cluster, &[2]);
    cluster.kill(&[0, 1]);
    values.write_more(&cluster.client(), SIZES).await;
    cluster.kill(&[2, 3, 4]);
    cluster.restore(2);
    cluster.site.remove_bookmark(2);
    cluster.start(&[3]);
    cluster.until(3, "the only holder to start", |status| status.problem.is_some()).await;
    cluster.start(&[0, 1, 2]);
    values.check(&cluster.client()).await;
    assert_eq!(rejoined(&cluster.settled().await), [0; 0]);
    cluster.kill(&[3]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn the_disk_of_a_former_incarnation_is_not_taken_back() {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    // This copy is exact. It is stale only because a later incarnation has replaced it.
    cluster.kill(&[0]);
    cluster.back_up(0);
    cluster.wipe(&[0]);
    cluster.start(&[0]);
    values.write_more(&cluster.client(), SIZES).await;
    cluster.settled().await;

    cluster.kill(&[0]);
    cluster.restore(0);
    cluster.start(&[0]);
    cluster.rejoined(0, 3).await;
    cluster.recovered().await;
    cluster.depend_on(&[0]);
    values.check(&cluster.client()).await;
}

/// Checks that every server reports `reason`, and answers each kind of request with 503 and that.
pub async fn assert_all_refuse(cluster: &mut Cluster, key: &str, reason: &str) {
    for id in cluster.all() {
        let explains =
            |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains(reason));
        cluster.until(id, "an explanation", explains).await;
    }
    let ask = async |id| {
        let server = cluster.at(id);
        let errors = tokio::join!(
            async { server.get(BUCKET, key).await.unwrap_err() },
            async { server.buckets().await.unwrap_err() },
            async { server.read_log(LogQuery::from(1)).await.unwrap_err() },
            async { server.create_bucket("afresh").await.unwrap_err() },
            async { server.append("value").await.unwrap_err() },
        );
        for error in <[_; 5]>::from(errors).map(|error| error.to_string()) {
            assert!(error.contains("503") && error.contains(reason), "server {id} said: {error}");
        }
    };
    join_all(cluster.all().into_iter().map(ask)).await;
}

#[tokio::test]
async fn with_thirteen_disks_lost_the_cluster_refuses_until_one_is_found() {
    let mut cluster = Cluster::new(25).await;
    let values = Values::write(&cluster.client(), SIZES).await;
    let key = values.keys().next().unwrap();
    cluster.settled().await;
    let spared = cluster.leader_and_others(12).await;
    let lost = cluster.all_but(&spared);
    cluster.kill(&lost);
    cluster.back_up(lost[0]);
    cluster.wipe(&lost);
    cluster.start(&lost);
    assert_all_refuse(&mut cluster, key, "13 of 25 servers have lost their disks").await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    assert_all_refuse(&mut cluster, key, "13 of 25 servers have lost their disks").await;

    cluster.kill(&lost[..1]);
    cluster.restore(lost[0]);
    cluster.start(&lost[..1]);
    cluster.recovered().await;
    cluster.depend_on(&lost);
    values.check(&cluster.client()).await;
}

/// This happens when a machine boots without its data disk mounted, while others are down.
#[tokio::test]
async fn an_empty_directory_without_a_majority_does_not_remove_its_server_from_the_voters() {
    // The leader goes on leading for a while, long enough to be asked for a new incarnation.
    let mut cluster = Cluster::tuned(3, &[("election_timeout_ms", 4000)]).await;
    let values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    let leader = cluster.leader().await;
    let followers = cluster.all_but(&[leader]);
    let unmounted = &followers[..1];
    cluster.kill(&followers);
    cluster.back_up(unmounted[0]);
    cluster.wipe(unmounted);
    cluster.start(unmounted);
    cluster.until(leader, "the leader to give up", |status| status.leader.is_none()).await;

    cluster.kill(&[leader, unmounted[0]]);
    cluster.restore(unmounted[0]);
    cluster.start(&[leader, unmounted[0]]);
    assert!(rejoined(&cluster.settled().await).is_empty());
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn with_every_disk_lost_the_cluster_does_not_start_afresh() {
    for servers in [1, 3] {
        let mut cluster = Cluster::new(servers).await;
        cluster.client().put(BUCKET, "key", "value").await.unwrap();
        cluster.kill(&cluster.all());
        cluster.wipe(&cluster.all());
        cluster.start(&cluster.all());
        assert_all_refuse(&mut cluster, "key", "will not start afresh").await;
    }
}

#[tokio::test]
async fn a_value_with_too_few_fragments_left_is_unavailable_and_not_absent() {
    let mut cluster = Cluster::uncached(5).await;
    let values = Values::write(&cluster.client(), [MIB]).await;
    let key = values.keys().next().unwrap();
    cluster.settled().await;
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|id| fs::remove_dir_all(cluster.data_dir(id).join("shares")).unwrap());
    cluster.start(&[0, 1, 2]);
    cluster.serving().await;

    let read = async |id| cluster.at(id).get(BUCKET, key).await.unwrap_err().to_string();
    for error in join_all(cluster.all().into_iter().map(read)).await {
        assert!(error.contains("503") && error.contains("fragments"), "{error}");
    }
    assert_eq!(cluster.client().head(BUCKET, key).await.unwrap().unwrap().size, MIB as u64);
    // The cluster can settle again once the lost value has been deleted, and the set reopened.
    cluster.client().delete(BUCKET, key).await.unwrap();
    cluster.reopen(0).await;
    cluster.settled().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_lost_disk_beside_a_server_that_was_away_counts_as_two_failures_at_most() {
    let mut cluster = Cluster::new(5).await;
    let [leader, away, wiped] = cluster.leader_and_others(3).await[..] else { unreachable!() };
    let mut load = Load::start(&cluster).await;
    cluster.kill(&[away]);
    load.advance(500).await;
    cluster.start(&[away]);
    cluster.recovered().await;
    cluster.kill(&[wiped]);
    cluster.wipe(&[wiped]);
    cluster.start(&[wiped]);
    let least = Cell::new(i16::MAX);
    let has_rejoined = |status: &Status| {
        least.set(least.get().min(status.spare_failures));
        rejoined(status) == [wiped] && status.spare_failures == 2
    };
    cluster.until(leader, "the server to count again", has_rejoined).await;
    load.finish().await.check(&cluster.client()).await;
    assert!(least.get() >= 0, "too many count as failures: {} are spare", least.get());
}
