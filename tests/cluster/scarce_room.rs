//! Rewriting packs takes room before it frees any, and must never take all that a set has left.

use anyhow::ensure;
use futures::future::join_all;
use shardwright_client::{Client, Expiry, Status};

use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, KIB, MIB, Shim, Value, Values, eventually};

const DISK_BYTES: usize = 48 * MIB;
const VALUE_BYTES: usize = 32 * KIB;
/// The values that reach one server together share a pack, and sparse packs are rewritten at once.
const EAGER: [(&str, usize); 3] =
    [("pack_wait_ms", 1000), ("compaction_calm_ms", 0), ("compaction_slack_bytes", 0)];
/// Every pack is due to be merged.
const MERGING: (&str, usize) = ("merge_after_ms", 0);
/// The values under each of these prefixes have a lifetime of their own.
const PREFIXES: [&str; 4] = ["day/", "week/", "month/", "year/"];

fn is_full(status: &Status) -> bool {
    status.nodes.iter().filter(|node| node.full).count() >= 3
}

async fn give_lifetimes(client: &Client) {
    let expiry = |(prefix, days): (&&str, u32)| Expiry {
        prefix: prefix.to_string(),
        after_s: days * 86_400,
    };
    let expiries: Vec<_> = PREFIXES.iter().zip([1, 7, 30, 365]).map(expiry).collect();
    client.set_expiries(BUCKET, &expiries).await.unwrap();
}

/// Writes values under all the prefixes at once, so that they share packs. Some may find no room.
async fn write_mixed(client: &Client, values: &mut Values) {
    let put = async |prefix: &&str| {
        let (key, value) =
            (format!("{prefix}{}", rand::random::<u64>()), Value::fresh(VALUE_BYTES));
        let written = client.put(BUCKET, &key, value.bytes()).await;
        assert!(written.as_ref().err().is_none_or(|error| error.status() == Some(507)));
        (key, written.ok().map(|_| value))
    };
    for (key, value) in join_all(PREFIXES.iter().cycle().take(32).map(put)).await {
        values.acknowledged(&key, value);
    }
}

async fn restart_with(cluster: &mut Cluster, setting: (&str, usize)) {
    let running = cluster.running();
    cluster.kill(&running);
    cluster.tune(&cluster.all(), &[setting]);
    cluster.start(&running);
    cluster.serving().await;
}

async fn merged(cluster: &Cluster, least_bytes: u64) {
    eventually("merging", async || {
        let bytes = total(cluster, &cluster.running(), "merged_bytes_total").await;
        ensure!(bytes >= least_bytes, "{bytes} bytes have been merged");
        Ok(())
    })
    .await;
}

/// A pack dies only when the values of all its lifetimes have been moved, each to a different pack.
async fn recover_by_scattered_deletes(mut cluster: Cluster, mut values: Values) {
    let client = cluster.client_of(&[0]);
    give_lifetimes(&client).await;
    while !is_full(&cluster.at(0).status().await.unwrap()) || !is_full(&cluster.settled().await) {
        write_mixed(&client, &mut values).await;
    }
    values.delete_some(&client, 0.15).await;
    let has_room = |status: &Status| status.settled && status.nodes.iter().all(|node| !node.full);
    cluster.until(0, "room", has_room).await;
    values.write_more(&client, [VALUE_BYTES]).await;
    values.check(&client).await;
}

#[tokio::test]
async fn a_full_cluster_recovers_though_its_packs_have_values_of_several_lifetimes() {
    let tuning = [&EAGER[..], &[("capacity_bytes", DISK_BYTES)]].concat();
    recover_by_scattered_deletes(Cluster::tuned(5, &tuning).await, Values::default()).await;
}

/// Unlike a quota, a file system counts the index and the Raft log too.
#[tokio::test]
async fn so_does_one_whose_file_systems_are_full() {
    let (cluster, _shim) = Shim::open(Cluster::formatted(5).await, &EAGER, Some(DISK_BYTES)).await;
    recover_by_scattered_deletes(cluster, Values::default()).await;
}

#[tokio::test]
async fn merging_does_not_fill_disks_that_were_a_third_empty() {
    let tuning =
        [&EAGER[..], &[("capacity_bytes", DISK_BYTES), ("pack_bytes", 256 * KIB)]].concat();
    let mut cluster = Cluster::tuned(5, &tuning).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    give_lifetimes(&client).await;
    // Each server holds a third of every pack, so this takes two thirds of its disk.
    while values.live_bytes() < 2 * DISK_BYTES as u64 {
        write_mixed(&client, &mut values).await;
    }
    cluster.settled().await;
    restart_with(&mut cluster, MERGING).await;
    merged(&cluster, values.live_bytes() * 9 / 10).await;
    assert!(cluster.settled().await.nodes.iter().all(|node| !node.full));
    values.check(&client).await;
}

/// The volumes were made before there was a quota, and before their values had lifetimes. Each is now
/// more than a round can afford.
#[tokio::test]
async fn a_full_cluster_recovers_though_its_sparse_packs_are_volumes() {
    // One such share fits in the 4 MiB that the quota leaves free, but takes all the room for moves.
    let tuning = [&EAGER[..], &[("volume_share_bytes", 3 * MIB)]].concat();
    let mut cluster = Cluster::tuned(5, &tuning).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    while values.live_bytes() < 2 * DISK_BYTES as u64 {
        write_mixed(&client, &mut values).await;
    }
    restart_with(&mut cluster, MERGING).await;
    merged(&cluster, values.live_bytes() * 9 / 10).await;
    let used_bytes = cluster.settled().await.nodes[0].disk_bytes as usize;
    restart_with(&mut cluster, ("capacity_bytes", used_bytes * 9 / 8)).await;
    recover_by_scattered_deletes(cluster, values).await;
}

/// With two of five away a share is as large as its pack, and so three times what it was.
#[tokio::test]
async fn an_outage_does_not_have_earlier_packs_merged_into_far_larger_shares() {
    let mut cluster = Cluster::tuned(5, &EAGER).await;
    let client = cluster.client_of(&[0]);
    let mut values = Values::write(&client, [VALUE_BYTES; 1000]).await;
    cluster.settled().await;
    cluster.kill(&[3, 4]);
    let later = Values::write(&client, [VALUE_BYTES; 200]).await;
    cluster.settled().await;
    let before = cluster.disk_bytes();

    // The oldest packs have their turn first, so the others show that those have been passed over.
    restart_with(&mut cluster, MERGING).await;
    merged(&cluster, later.live_bytes() / 2).await;
    cluster.settled().await;
    let after = cluster.disk_bytes();
    assert!(after < before + before / 10, "merging has turned {before} bytes into {after}");

    cluster.start(&[3, 4]);
    cluster.serving().await;
    merged(&cluster, values.live_bytes()).await;
    values.merge(later);
    values.check(&client).await;
}
