//! A set whose smaller disks fill first. From then on the others hold larger shares, and a move
//! frees room only if the smaller disks can still take part in it.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use shardwright_client::{Client, NodeState, NodeStatus, Status};

use crate::harness::monitoring::total;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, PATIENCE, Shim, Value, Values, eventually, expect_failure_at_times,
    long_key, random, within,
};

const VALUE_BYTES: usize = 64 * KIB;
/// The values that reach one server together share a pack, and sparse packs are rewritten at once.
const EAGER: [(&str, usize); 4] = [
    ("pack_wait_ms", 1000),
    ("writes_per_batch_in_flight", 1000),
    ("compaction_idle_ms", 0),
    ("compaction_slack_bytes", 0),
];

/// A set in which F servers have two thirds of `large_bytes`, and the ids of those servers.
async fn unequal_set(servers: usize, large_bytes: usize) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::formatted(servers).await;
    let small: Vec<_> = (servers / 2 + 1..servers).collect();
    cluster.tune(&cluster.all(), &[&EAGER[..], &[("capacity_bytes", large_bytes)]].concat());
    cluster.tune(&small, &[("capacity_bytes", large_bytes * 2 / 3)]);
    cluster.open().await;
    (cluster, small)
}

/// Writes some values at once, so that they share packs. Returns whether all of them found room.
async fn write_some(client: &Client, values: &mut Values) -> bool {
    let put = async |_| {
        let (key, value) = (random::any::<u64>().to_string(), Value::fresh(VALUE_BYTES));
        let error = client.put(BUCKET, &key, value.bytes()).await.err();
        assert!(error.as_ref().is_none_or(|error| error.status() == Some(507)), "{error:?}");
        (key, error.is_none().then_some(value))
    };
    let written = join_all((0..16).map(put)).await;
    written.iter().for_each(|(key, value)| values.acknowledged(key, *value));
    written.iter().all(|(_, value)| value.is_some())
}

/// Writes until even repair and pruning make no more room. A set with a full server never settles,
/// since that server lacks shares, so there is no state to wait for.
async fn fill(client: &Client, values: &mut Values) {
    while write_some(client, values).await {
        while write_some(client, values).await {}
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
}

/// Writes until this many bytes are live, which the set must make room for.
async fn refill(client: &Client, values: &mut Values, live_bytes: u64) {
    eventually("room for more values", async || {
        while values.live_bytes() < live_bytes {
            let has_room = write_some(client, values).await;
            ensure!(has_room, "{} of {live_bytes} bytes are live", values.live_bytes());
        }
        Ok(())
    })
    .await;
}

/// The set must take back most of what is deleted. Afterwards the smaller disks and one other must
/// be enough to read every value.
async fn deletes_make_room(servers: usize, large_bytes: usize, chances: &[f64]) {
    let (mut cluster, small) = unequal_set(servers, large_bytes).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    fill(&client, &mut values).await;
    let full_bytes = values.live_bytes();
    for &chance in chances {
        values.delete_some(&client, chance).await;
        // Compaction and repair get the chance to use up the room before any client does.
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
    // A set that is short of room still tolerates 2% of dead bytes, and its stores 1% of waste.
    refill(&client, &mut values, full_bytes * 95 / 100).await;
    println!("{full_bytes} bytes were live at first, and now {}", values.live_bytes());

    cluster.kill(&cluster.all_but(&[&[0], &small[..]].concat()));
    values.check(&client).await;
}

#[tokio::test]
async fn deletes_free_a_set_in_which_two_of_five_disks_are_smaller() {
    deletes_make_room(5, 90 * MIB, &[0.04, 0.25]).await;
}

#[tokio::test]
async fn deletes_free_a_set_in_which_twelve_of_twenty_five_disks_are_smaller() {
    deletes_make_room(25, 24 * MIB, &[0.04, 0.5]).await;
}

/// The small servers come back with more to repair than all the room that they have gained.
#[tokio::test]
async fn full_servers_that_were_away_during_the_deletes_take_part_in_compaction_again() {
    let (mut cluster, small) = unequal_set(5, 90 * MIB).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    fill(&client, &mut values).await;
    let full_bytes = values.live_bytes();
    cluster.kill(&small);
    values.delete_some(&client, 0.25).await;
    fill(&client, &mut values).await;
    cluster.start(&small);
    refill(&client, &mut values, full_bytes * 95 / 100).await;
    values.check(&client).await;
}

/// Merging a pack that a full server holds into one that it refuses would enlarge it on the others.
#[tokio::test]
async fn merging_does_not_swell_the_packs_of_a_set_with_a_full_server() {
    let mut cluster = Cluster::tuned(5, &EAGER).await;
    let client = cluster.client_of(&[0]);
    let mut values = Values::write(&client, [VALUE_BYTES; 500]).await;
    cluster.settled().await;
    cluster.kill(&[4]);
    cluster.tune(&[4], &[("capacity_bytes", MIB)]);
    cluster.start(&[4]);
    cluster.recovered().await;
    let later = Values::write(&client, [VALUE_BYTES; 100]).await;

    // The oldest packs are merged first. So once the later ones are merged, the old ones were
    // skipped.
    cluster.kill(&cluster.all());
    cluster.tune(&cluster.all(), &[("merge_after_ms", 0)]);
    cluster.start(&cluster.all());
    cluster.serving().await;
    let merged_bytes = eventually("merging", async || {
        let bytes = total(&cluster, &cluster.all(), "merged_bytes_total").await;
        ensure!(bytes >= later.live_bytes() / 2, "{bytes} bytes have been merged");
        Ok(bytes)
    })
    .await;
    assert!(merged_bytes <= later.live_bytes() * 2, "{merged_bytes} bytes have been merged");
    values.merge(later);
    values.check(&client).await;
}

/// A cluster in which one server of three is full, and another has just been killed.
async fn one_full_and_one_dead(request_timeout_ms: usize) -> Cluster {
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&[0], &[("request_timeout_ms", request_timeout_ms)]);
    cluster.open().await;
    Values::write(&cluster.client(), [MIB; 4]).await;
    cluster.settled().await;
    cluster.kill(&[2]);
    cluster.tune(&[2], &[("capacity_bytes", MIB)]);
    cluster.start(&[2]);
    let is_up = |node: &NodeStatus| node.state == NodeState::Up;
    let is_ready = |status: &Status| status.nodes[2].full && status.nodes.iter().all(is_up);
    cluster.until(0, "a full server", is_ready).await;
    cluster.kill(&[1]);
    cluster.until(0, "a dead server", |status| status.nodes[1].state == NodeState::Down).await;
    cluster
}

#[tokio::test]
async fn a_brief_absence_beside_a_full_minority_is_not_called_a_full_cluster() {
    let mut cluster = one_full_and_one_dead(10 * PATIENCE.as_millis() as usize).await;
    cluster.serving().await;
    let client = cluster.client_of(&[0]);
    let come_back = async {
        // Any time will do, but in too short a one the write would not meet the absence.
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.start(&[1]);
    };
    let write = eventually("the write", async || match client.put(BUCKET, "key", "value").await {
        Err(error) if error.status() == Some(507) => panic!("{error}"),
        outcome => Ok(outcome?),
    });
    tokio::join!(write, come_back);
}

#[tokio::test]
async fn a_lasting_absence_beside_a_full_minority_is() {
    let cluster = one_full_and_one_dead(2000).await;
    eventually("507", async || {
        let error = cluster.client_of(&[0]).put(BUCKET, "key", "value").await.unwrap_err();
        ensure!(error.status() == Some(507), "{error}");
        Ok(())
    })
    .await;
}

/// The keys are long, so the deletes' entries in the Raft log are most of the small disk's reserve. That
/// disk has shrunk, so its segments are large, which makes the bug likelier.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scattered_deletes_make_room_on_the_one_voter_that_is_full() {
    const SMALL: usize = 2;
    let mut cluster = Cluster::formatted(3).await;
    let shim = Shim::new(&cluster).await;
    cluster.start(&[0, 1]);
    shim.start_on_disk_of(&mut cluster, SMALL, Some(160 * MIB));
    cluster.open().await;
    let (client, mut keys) = (cluster.client_of(&[0, 1]), Vec::new());
    let used_bytes =
        |status: Status| status.nodes[SMALL].capacity_bytes - status.nodes[SMALL].free_bytes;
    while used_bytes(cluster.until(SMALL, "a status", |_| true).await) < 36 * MIB as u64 {
        let put = async |_| {
            let key = long_key(900);
            client.put(BUCKET, &key, Value::fresh(5000).bytes()).await.unwrap();
            key
        };
        keys.extend(join_all((0..24).map(put)).await);
    }
    let disk_bytes = used_bytes(cluster.settled().await) as usize * 9 / 8;
    cluster.kill(&[SMALL]);
    shim.start_on_disk_of(&mut cluster, SMALL, Some(disk_bytes));
    cluster.recovered().await;
    // The keys are random, so in their order every pack loses a few values at a time.
    keys.sort();
    for doomed in keys[keys.len() / 3..].chunks(1000) {
        let names = Vec::from_iter(doomed.iter().map(|key| (key.as_str(), None)));
        client.delete_many(BUCKET, &names).await.unwrap();
    }
    let has_room = within(Duration::from_secs(15), async || {
        let node = client.status().await?.nodes.swap_remove(SMALL);
        ensure!(
            node.state == NodeState::Up && !node.full,
            "it is {:?}, and {} bytes are free",
            node.state,
            node.free_bytes
        );
        Ok(())
    });
    let verdict = has_room.await.map_err(|error| error.context("the voter has no room"));
    expect_failure_at_times("deletes-strand-a-full-voter", "the voter has no room", verdict);
}
