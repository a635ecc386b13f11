//! Compaction and merging take room before they free any, and must never take all that a set has
//! left.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use futures::{StreamExt, stream};
use shardwright_client::{Client, Expiry, Status};

use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, KIB, MIB, Shim, Value, Values, eventually, random};

const DISK_BYTES: usize = 48 * MIB;
const VALUE_BYTES: usize = 32 * KIB;
/// The values that reach one server together share a pack, and sparse packs are rewritten at once.
const EAGER: [(&str, usize); 4] = [
    ("pack_wait_ms", 1000),
    ("writes_per_batch_in_flight", 1000),
    ("compaction_idle_ms", 0),
    ("compaction_slack_bytes", 0),
];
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
        let (key, value) = (format!("{prefix}{}", random::any::<u64>()), Value::fresh(VALUE_BYTES));
        let written = client.put(BUCKET, &key, value.bytes()).await;
        if let Err(error) = &written {
            assert_eq!(error.status(), Some(507), "cannot write {key}: {error}");
        }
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

/// Fills about two thirds of [`DISK_BYTES`] on each of five servers, and has the values merged.
async fn write_volumes(cluster: &mut Cluster) -> Values {
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    while values.live_bytes() < 2 * DISK_BYTES as u64 {
        write_mixed(&client, &mut values).await;
    }
    restart_with(cluster, MERGING).await;
    merged(cluster, values.live_bytes() * 9 / 10).await;
    values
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

/// The volumes were made before there was a quota, and before their values had lifetimes. Each is
/// now more than a round of compaction may move, and its share of 8 MiB is twice what the quota
/// leaves free.
#[tokio::test]
async fn a_full_cluster_recovers_though_its_sparse_packs_are_volumes() {
    let mut cluster = Cluster::tuned(5, &EAGER).await;
    let values = write_volumes(&mut cluster).await;
    let used_bytes = cluster.settled().await.nodes[0].disk_bytes as usize;
    restart_with(&mut cluster, ("capacity_bytes", used_bytes * 9 / 8)).await;
    recover_by_scattered_deletes(cluster, values).await;
}

/// Compaction may exceed a quota but not a file system, so volumes must be made small enough for
/// it.
#[tokio::test]
async fn volumes_are_small_enough_to_be_compacted_on_the_file_systems_that_hold_them() {
    let tuning = [&EAGER[..], &[("compaction_slack_bytes", DISK_BYTES)]].concat();
    let (mut cluster, shim) =
        Shim::open(Cluster::formatted(5).await, &tuning, Some(DISK_BYTES)).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    while values.live_bytes() < DISK_BYTES as u64 {
        write_mixed(&client, &mut values).await;
    }
    // With the disks two thirds empty, compaction can afford to gather the rest into large packs.
    values.delete_some(&client, 0.4).await;
    cluster.kill(&cluster.all());
    cluster.tune(&cluster.all(), &EAGER);
    cluster.all().into_iter().for_each(|id| shim.start_server(&mut cluster, id));
    let used_bytes = cluster.settled().await.nodes[0].disk_bytes;

    // Other files then take all but two thirds of the reserve.
    cluster.all().into_iter().for_each(|id| shim.leave_free(id, DISK_BYTES / 12));
    values.delete_some(&client, 0.15).await;
    let has_shrunk =
        |status: &Status| status.settled && status.nodes[0].disk_bytes < used_bytes * 9 / 10;
    cluster.until(0, "compaction", has_shrunk).await;
    values.check(&client).await;
}

/// With two of five full a share is as large as its pack, so a volume is worth moving only once it
/// is two thirds dead.
#[tokio::test]
async fn a_volume_is_not_moved_again_and_again_while_a_minority_stays_full() {
    let mut cluster = Cluster::tuned(5, &EAGER).await;
    let mut values = write_volumes(&mut cluster).await;
    let used_bytes = cluster.settled().await.nodes[0].disk_bytes;
    cluster.kill(&cluster.all());
    cluster.tune(&[0, 1, 2], &[("capacity_bytes", 2 * used_bytes as usize)]);
    cluster.tune(&[3, 4], &[("capacity_bytes", MIB)]);
    cluster.start(&cluster.all());
    cluster.serving().await;

    let client = cluster.client_of(&[0]);
    values.delete_some(&client, 0.15).await;
    // The compactor has a round every second, so this gives it several chances to make a bad move.
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(total(&cluster, &cluster.all(), "abandoned_volumes_total").await, 0);
    let now_bytes = cluster.at(0).status().await.unwrap().nodes[0].disk_bytes;
    assert!(now_bytes < used_bytes + MIB as u64, "{used_bytes} bytes have become {now_bytes}");

    values.delete_some(&client, 0.85).await;
    cluster.until(0, "room", |status| status.nodes[0].disk_bytes < used_bytes * 2 / 3).await;
    values.check(&client).await;
}

/// With one of three away, a pack from before the outage is worth moving only if it is over half dead.
/// Each compacting server has more than a round's 4,096 such packs, all emptier than the later ones.
#[tokio::test]
async fn packs_that_are_not_worth_moving_do_not_hide_those_that_are() {
    const BYTES: usize = 256;
    const LATER_BYTES: usize = 64 * KIB;
    // Writes in one pack have consecutive positions, so this leaves one dead value in each full pack.
    async fn write_and_thin(
        client: &Client,
        packs: usize,
        per_pack: usize,
        bytes: usize,
    ) -> Values {
        let put = async |_| {
            let (key, value) = (random::any::<u64>().to_string(), Value::fresh(bytes));
            let position = client.put(BUCKET, &key, value.bytes()).await.unwrap().position;
            (key, Some(value).filter(|_| position.unwrap() % per_pack as u64 > 0))
        };
        let written: Vec<_> =
            stream::iter(0..packs * per_pack).map(put).buffer_unordered(256).collect().await;
        let delete = async |(key, _): &(String, _)| _ = client.delete(BUCKET, key).await.unwrap();
        let doomed = written.iter().filter(|(_, value)| value.is_none());
        stream::iter(doomed).for_each_concurrent(256, delete).await;
        let mut values = Values::default();
        written.iter().for_each(|(key, value)| values.acknowledged(key, *value));
        values
    }
    let resting = [("compaction_slack_bytes", 1024 * MIB), ("pack_bytes", 2 * BYTES)];
    let mut cluster = Cluster::tuned(3, &[&EAGER[..], &resting].concat()).await;
    let client = cluster.client_of(&[0]);
    let mut values = write_and_thin(&client, 10_000, 2, BYTES).await;
    cluster.settled().await;
    cluster.kill(&[2]);
    restart_with(&mut cluster, ("pack_bytes", 3 * LATER_BYTES)).await;
    values.merge(write_and_thin(&client, 200, 3, LATER_BYTES).await);

    restart_with(&mut cluster, ("compaction_slack_bytes", 0)).await;
    let compacted = |status: &Status| status.nodes.iter().map(|node| node.compacted_bytes).sum();
    let least_bytes = 100 * LATER_BYTES as u64;
    cluster.until(0, "compaction", |status| least_bytes <= compacted(status)).await;
    cluster.settled().await;
    values.check(&client).await;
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

    // The oldest packs are merged first. So once the later ones are merged, the old ones were
    // skipped.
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

/// Other files take most of the disk, so that a few values fill one that is large.
#[tokio::test]
async fn scattered_deletes_make_room_however_small_the_reserve() {
    let tuning = [("reserve_bytes", 8 * MIB)];
    let (mut cluster, shim) =
        Shim::open(Cluster::formatted(1).await, &tuning, Some(4096 * MIB)).await;
    shim.leave_free(0, 60 * MIB);
    cluster.until(0, "a measurement", |status| status.nodes[0].free_bytes < 64 * MIB as u64).await;
    let (client, mut values, mut keys) = (cluster.client(), Values::default(), Vec::new());
    loop {
        let (key, value) = (keys.len().to_string(), Value::fresh(MIB));
        if let Err(error) = client.put(BUCKET, &key, value.bytes()).await {
            break assert_eq!(error.status(), Some(507), "{error}");
        }
        values.acknowledged(&key, Some(value));
        keys.push(key);
    }
    for key in keys.iter().step_by(3) {
        client.delete(BUCKET, key).await.unwrap();
        values.acknowledged(key, None);
    }
    for number in 0..keys.len() / 6 {
        let (key, value) = (format!("new-{number}"), Value::fresh(MIB));
        eventually("room", async || Ok(client.put(BUCKET, &key, value.bytes()).await?)).await;
        values.acknowledged(&key, Some(value));
    }
    values.check(&client).await;
}
