//! Compaction frees the space of deleted values whose packs still hold live ones.

use std::collections::BTreeSet;
use std::iter::repeat_n;

use futures::future::join_all;
use shardwright_client::Status;

use crate::harness::{BUCKET, Cluster, KIB, Load, MIB, UNCACHED, Value, Values, random};

/// Values that reach a server while it has a pack in flight all wait, and share the next pack.
const SHARED_PACKS: [(&str, usize); 2] =
    [("pack_wait_ms", 1000), ("writes_per_batch_in_flight", 1000)];
const EAGER: [(&str, usize); 4] =
    [SHARED_PACKS[0], SHARED_PACKS[1], ("compaction_idle_ms", 0), ("compaction_slack_bytes", 0)];
/// These settings are scaled down with the data, since the defaults suit gigabytes.
const SMALL: [(&str, usize); 7] = [
    SHARED_PACKS[0],
    SHARED_PACKS[1],
    UNCACHED[0],
    UNCACHED[1],
    ("compaction_slack_bytes", 16 * KIB),
    ("segment_bytes", 4 * MIB),
    ("log_keep_ms", 0),
];

fn compacted_bytes(status: &Status) -> u64 {
    status.nodes.iter().map(|node| node.compacted_bytes).sum()
}

async fn assert_compact_and_durable(mut cluster: Cluster, values: &Values) {
    let status = cluster.settled().await;
    assert_eq!(status.live_bytes, values.live_bytes());
    assert!(compacted_bytes(&status) > 0, "no pack was sparse");
    cluster.assert_disk_under(2.5, values.live_bytes());
    let doomed = cluster.leader_and_others(cluster.running().len() - 13).await;
    cluster.kill(&doomed);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn deleting_two_thirds_at_random_leaves_disk_under_the_promise() {
    let cluster = Cluster::tuned(25, &SMALL).await;
    let mut values = Values::write(&cluster.client_of(&[0]), repeat_n(128 * KIB, 3600)).await;
    values.delete_some(&cluster.client(), 2.0 / 3.0).await;
    assert_compact_and_durable(cluster, &values).await;
}

#[tokio::test]
async fn zipf_overwrites_of_five_times_the_live_bytes_leave_disk_under_the_promise() {
    const KEYS: usize = 1000;
    let cluster = Cluster::tuned(25, &SMALL).await;
    let (client, size) = (cluster.client_of(&[0]), 128 * KIB);
    let mut values = Values::write(&client, repeat_n(size, KEYS)).await;
    let keys: Vec<String> = values.keys().map(Into::into).collect();
    // A rank whose logarithm is uniform is drawn with a chance of about 1/rank, as in Zipf's law.
    let rank = || (KEYS as f64).powf(random::any()) as usize - 1;
    let mut overwritten = 0;
    while overwritten < 5 * KEYS {
        let ranks: BTreeSet<usize> = (0..200).map(|_| rank()).collect();
        overwritten += ranks.len();
        values.overwrite(&client, ranks.into_iter().map(|rank| (keys[rank].clone(), size))).await;
    }
    assert_compact_and_durable(cluster, &values).await;
}

#[tokio::test]
async fn trimmed_appends_are_freed_from_packs_that_they_share_and_later_ones_stay() {
    let mut cluster = Cluster::tuned(5, &SMALL).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    let mut appended = Vec::new();
    for _ in 0..40 {
        let append = async |value: Value| (client.append(value.bytes()).await.unwrap(), value);
        let appends = join_all((0..12).map(|_| append(Value::fresh(128 * KIB))));
        appended.extend(tokio::join!(appends, values.write_more(&client, [128 * KIB; 4])).0);
    }
    appended.sort_by_key(|&(position, _)| position);
    let kept = appended.split_off(appended.len() - 6);
    client.trim(kept[0].0).await.unwrap();

    let live_bytes = values.live_bytes() + 6 * 128 * KIB as u64;
    cluster.until(0, "the trim", |status| status.live_bytes == live_bytes).await;
    assert!(compacted_bytes(&cluster.settled().await) > 0, "no pack was sparse");
    cluster.assert_disk_under(2.5, live_bytes);
    values.check(&client).await;
    for (position, value) in kept {
        assert!(client.value_at(position).await.unwrap() == value.bytes());
    }
}

/// Each round makes packs sparse, and crashes servers once moves have begun. Meanwhile clients read
/// and overwrite the values that are being moved. Packs are small, so that there are many moves.
#[tokio::test]
async fn moves_survive_crashes_readers_and_overwrites() {
    let tuning = [&EAGER[..], &UNCACHED, &[("pack_bytes", 256 * KIB)]].concat();
    let mut cluster = Cluster::tuned(5, &tuning).await;
    let (mut load, mut all) = (Load::start(&cluster).await, Values::default());
    for turn in 0..6 {
        let client = cluster.client();
        let mut values = Values::write(&cluster.client_of(&[0]), repeat_n(32 * KIB, 1200)).await;
        let before = compacted_bytes(&cluster.at(0).status().await.unwrap());
        values.delete_some(&client, 0.5).await;
        let mut raced = Values::default();
        for _ in 0..3 {
            raced.write_more(&cluster.client_of(&[0]), repeat_n(32 * KIB, 100)).await;
            raced.delete_some(&client, 0.5).await;
        }
        let keys: Vec<_> = raced.keys().map(|key| (key.to_owned(), 32 * KIB)).collect();
        let crash = async {
            cluster.until(0, "a move", |status| compacted_bytes(status) > before).await;
            let doomed = cluster.leader_and_others(if turn % 3 == 2 { 5 } else { 2 }).await;
            cluster.kill(&doomed);
            cluster.start(&doomed);
            cluster.recovered().await;
        };
        // A write that is retried across a crash may land twice, so no key is written again later.
        tokio::join!(crash, values.check(&client), raced.overwrite(&client, keys.into_iter()));
        load.advance(50).await;
        all.merge(values);
        all.merge(raced);
    }
    all.merge(load.finish().await);
    cluster.settled().await;
    let doomed = cluster.leader_and_others(2).await;
    cluster.kill(&doomed);
    all.check(&cluster.client()).await;
}

/// Deleting a tenth of the values frees hardly any whole pack, and leaves fewer dead bytes than a
/// set with room tolerates.
#[tokio::test]
async fn a_full_cluster_recovers_when_scattered_values_are_deleted() {
    let tuning = [&EAGER[..], &[("capacity_bytes", 24 * MIB)]].concat();
    let mut cluster = Cluster::tuned(5, &tuning).await;
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    let is_full = |status: &Status| status.nodes.iter().filter(|node| node.full).count() >= 3;
    let mut keys = (0..).map(|number| format!("{number}"));
    while !is_full(&cluster.at(0).status().await.unwrap()) || !is_full(&cluster.settled().await) {
        let put = async |key: String| {
            let value = Value::fresh(16 * KIB);
            let written = client.put(BUCKET, &key, value.bytes()).await;
            assert!(written.as_ref().err().is_none_or(|error| error.status() == Some(507)));
            (key, written.ok().map(|_| value))
        };
        for (key, value) in join_all(keys.by_ref().take(24).map(put)).await {
            values.acknowledged(&key, value);
        }
    }

    values.delete_some(&client, 0.1).await;
    // Compaction's copies take room until they commit, so a server may be full again for a moment.
    let has_room = |status: &Status| status.settled && status.nodes.iter().all(|node| !node.full);
    cluster.until(0, "room", has_room).await;
    values.write_more(&client, [16 * KIB]).await;
    values.check(&client).await;
}

#[tokio::test]
async fn values_that_would_fill_the_largest_pack_leave_room_for_its_table_of_contents() {
    let cluster =
        Cluster::tuned(3, &[SHARED_PACKS[0], SHARED_PACKS[1], ("pack_bytes", 8 * MIB)]).await;
    let values = Values::write(&cluster.client_of(&[0]), repeat_n(512 * KIB, 256)).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn packs_are_not_rewritten_into_larger_shares_while_servers_are_away() {
    let mut cluster = Cluster::tuned(5, &[&EAGER[..], &UNCACHED].concat()).await;
    let mut values = Values::write(&cluster.client_of(&[0]), repeat_n(64 * KIB, 1000)).await;
    cluster.settled().await;
    cluster.kill(&[3, 4]);
    cluster.settled().await;
    let before = cluster.disk_bytes();
    values.delete_some(&cluster.client(), 0.3).await;
    cluster.settled().await;
    let after = cluster.disk_bytes();
    assert!(after < before + before / 20, "deleting has turned {before} bytes into {after}");

    cluster.start(&[3, 4]);
    cluster.settled().await;
    cluster.assert_disk_under(2.1, values.live_bytes());
    values.check(&cluster.client()).await;
}
