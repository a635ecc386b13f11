//! Disk use, as `du` sees it, and that what is left after pruning is enough.

use std::iter::{once, repeat_n};
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;

use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Request, Value, Values, eventually, files, long_key,
};

/// Sizes from 64 KiB to over a pack, none of them round, which add up to about 240 MiB.
fn mixed_sizes() -> impl Iterator<Item = usize> {
    let round = [64 * KIB, 64 * KIB + 1, 100_003, 500_000, 64 * KIB, MIB - 1, 5 * MIB + 7, 300_001];
    repeat_n(round, 34).flatten()
}

#[tokio::test]
async fn pruned_values_take_about_twice_their_size_and_survive_twelve_failures() {
    let mut cluster = Cluster::uncached(25).await;
    let values = Values::write(&cluster.client(), mixed_sizes()).await;
    assert_eq!(cluster.settled().await.live_bytes, values.live_bytes());
    cluster.assert_disk_under(2.1, values.live_bytes());

    let doomed = cluster.leader_and_others(12).await;
    cluster.kill(&doomed);
    values.check(&cluster.client()).await;
}

/// While `count` servers are down, the others keep only the layers that this requires. When those
/// servers return they are repaired, and the others prune.
async fn write_while_away(count: usize) {
    let mut cluster = Cluster::uncached(25).await;
    let away = cluster.leader_and_others(count).await;
    cluster.kill(&away);
    let values = Values::write(&cluster.client(), mixed_sizes()).await;
    cluster.settled().await;
    cluster.assert_disk_under(2.5, values.live_bytes());

    cluster.start(&away);
    let status = cluster.settled().await;
    assert!(away.iter().all(|&id| status.nodes[id].repaired_bytes >= values.live_bytes() / 13));
    cluster.assert_disk_under(2.1, values.live_bytes());

    cluster.depend_on(&away);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn disk_stays_under_the_promise_with_one_server_away() {
    write_while_away(1).await;
}

#[tokio::test]
async fn disk_stays_under_the_promise_with_two_servers_away() {
    write_while_away(2).await;
}

#[tokio::test]
async fn disk_stays_under_the_promise_with_three_servers_away() {
    write_while_away(3).await;
}

#[tokio::test]
async fn disk_stays_under_the_promise_with_four_servers_away() {
    write_while_away(4).await;
}

/// Every voter stores each object's key and headers, so large headers are not covered by the promise.
#[tokio::test]
async fn status_shows_how_much_of_the_disk_is_the_index() {
    const OBJECTS: u64 = 500;
    const HEADER_BYTES: u64 = 2000;
    let mut cluster = Cluster::new(5).await;
    for number in 0..OBJECTS {
        let url = format!("http://{}/{BUCKET}/{number}", cluster.endpoint(0));
        let header = format!("x-amz-meta-note: {}", long_key(HEADER_BYTES as usize));
        let put = Request::new("PUT", &url).header(&header);
        let (status, body) = put.chunked("value").signed(&cluster.credentials()).send().await;
        assert_eq!(status, 200, "{body}");
    }
    eventually("the index's part to match its files", async || {
        let status = cluster.at(0).status().await?;
        let of_voter = |id| files::allocated_bytes(&cluster.data_dir(id).join("index"));
        let on_disk: u64 = cluster.all().into_iter().map(of_voter).sum();
        ensure!(status.index_bytes > 5 * OBJECTS * HEADER_BYTES / 2, "{}", status.index_bytes);
        ensure!(status.index_bytes.abs_diff(on_disk) < on_disk / 10, "{on_disk} are on disk");
        Ok(())
    })
    .await;
    let status = cluster.settled().await;
    assert!(status.index_bytes < status.nodes.iter().map(|node| node.disk_bytes).sum());
}

#[tokio::test]
async fn a_large_index_has_its_final_size_when_status_first_says_settled() {
    let mut cluster = Cluster::new(3).await;
    let mut values = Values::default();
    values.overwrite(&cluster.client(), (0..12_000).map(|_| (long_key(1000), 1))).await;
    cluster.settled().await;
    let index_bytes = || files::allocated_bytes(&cluster.data_dir(0).join("index"));
    let settled_bytes = index_bytes();
    // This outlasts the interval between checkpoints.
    for _ in 0..28 {
        tokio::time::sleep(Duration::from_millis(250)).await;
        let bytes = index_bytes();
        assert!(bytes.abs_diff(settled_bytes) < bytes / 100, "{settled_bytes} became {bytes}");
    }
}

/// An empty server has all its quota free, and so does not yet say that it is full.
#[tokio::test]
async fn a_share_that_is_larger_than_the_whole_quota_is_refused() {
    let mut cluster = Cluster::formatted_sets(1, 3).await;
    cluster.tune(&[2], &[("capacity_bytes", 256 * KIB)]);
    cluster.open().await;
    cluster.recovered().await;
    let values = Values::write(&cluster.client_of(&[0]), [2 * MIB]).await;
    // Repair also gets the chance to exceed the quota.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let share_bytes = files::allocated_bytes(&cluster.data_dir(2).join("shares"));
    assert!(share_bytes <= 256 * KIB as u64, "its shares take {share_bytes} bytes");
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn the_blocks_of_deleted_overwritten_and_trimmed_values_are_freed() {
    let mut cluster = Cluster::uncached(5).await;
    let client = cluster.client();
    let kept = Values::write(&client, [MIB; 4]).await;
    cluster.settled().await;
    let before = cluster.disk_bytes();

    let mut deleted = Values::write(&client, [MIB; 32]).await;
    let mut last_append = 0;
    for _ in 0..32 {
        client.put(BUCKET, "overwritten", Value::fresh(MIB).bytes()).await.unwrap();
        last_append = client.append(Value::fresh(MIB).bytes()).await.unwrap();
    }
    assert!(cluster.disk_bytes() > before + 64 * MIB as u64);
    // One server misses the deletes, and must learn of them afterwards.
    cluster.kill(&[4]);
    deleted.delete_all(&client).await;
    client.put(BUCKET, "overwritten", "").await.unwrap();
    client.trim(last_append + 1).await.unwrap();
    cluster.start(&[4]);

    assert_eq!(cluster.settled().await.live_bytes, kept.live_bytes());
    let after = cluster.disk_bytes();
    assert!(after < before + 4 * MIB as u64, "{before} bytes have become {after}");
    kept.check(&client).await;
    deleted.check(&client).await;
}

#[tokio::test]
async fn a_full_cluster_refuses_values_serves_reads_and_deletes_and_recovers() {
    let mut cluster = Cluster::tuned(25, &[("capacity_bytes", 8 * MIB)]).await;
    let client = cluster.client();
    for round in 0..2 {
        let mut values = Values::default();
        let error = loop {
            assert!(values.live_bytes() < 2 * 13 * 8 * MIB as u64, "it never fills up");
            let (key, value) = (format!("{round}/{}", values.live_bytes()), Value::fresh(MIB));
            match client.put(BUCKET, &key, value.bytes()).await {
                Ok(_) => values.acknowledged(&key, Some(value)),
                Err(error) => {
                    values.acknowledged(&key, None);
                    break error;
                }
            }
        };
        assert!(error.status() == Some(507) && error.to_string().contains("full"), "{error}");
        // The bound allows for a busy machine, on which each share may have been as large as its
        // pack.
        assert!(values.live_bytes() >= 7 * MIB as u64, "full at {} bytes", values.live_bytes());
        values.check(&client).await;

        values.delete_all(&client).await;
        values.check(&client).await;
        let status = cluster
            .until(0, "room", |status| status.settled && status.nodes.iter().all(|node| !node.full))
            .await;
        assert_eq!(status.live_bytes, 0);
    }
}

#[tokio::test]
async fn a_trickle_of_writes_does_not_keep_dead_space() {
    let cluster = Cluster::new(5).await;
    let client = cluster.client();
    let trickle = async {
        loop {
            client.put(BUCKET, "heartbeat", "x").await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let shrink = async {
        let mut values = Values::write(&client, [2 * MIB; 80]).await;
        values.delete_some(&client, 0.6).await;
        eventually("the disks to shrink", async || {
            let ratio = cluster.disk_bytes() as f64 / values.live_bytes() as f64;
            ensure!(ratio < 2.5, "they hold {ratio:.2} times the live bytes");
            Ok(())
        })
        .await;
        values.check(&client).await;
    };
    tokio::select! {
        () = trickle => {}
        () = shrink => {}
    }
}

#[tokio::test]
async fn small_packs_are_merged_and_the_index_is_compacted_with_four_servers_away() {
    settles_with_four_servers_away(300, 2.5).await.unwrap();
}

#[tokio::test]
async fn long_keys_take_no_more_disk_than_the_formula_says_with_four_servers_away() {
    let formula = 21.0 / 9.0 + 21.0 * (500.0 + 60.0 + 50.0) / (64 * KIB) as f64;
    settles_with_four_servers_away(500, formula).await.unwrap();
}

#[tokio::test]
async fn keys_of_400_bytes_keep_the_promise_with_four_servers_away() {
    settles_with_four_servers_away(400, 2.5).await.unwrap();
}

#[tokio::test]
async fn a_trim_frees_most_of_what_idempotency_keys_took() {
    const APPENDS: u64 = 2000;
    let mut cluster = Cluster::tuned(1, &[("history_bytes", 10 * KIB)]).await;
    let client = cluster.client();
    let key = long_key(256);
    let first = client.append_once(&key, "").await.unwrap();
    for _ in 0..APPENDS / 50 {
        let append = async |_| client.append_once(&long_key(256), "").await.unwrap();
        join_all((0..50).map(append)).await;
    }
    client.trim(client.append("").await.unwrap()).await.unwrap();
    let each_bytes = cluster.settled().await.index_bytes / APPENDS;
    assert!(each_bytes < 150, "each trimmed append still takes {each_bytes} bytes");
    assert_eq!(client.append_once(&key, "").await.unwrap(), first);
}

/// Each gateway takes one value at a time, so that each has a pack to itself, which costs the most.
/// Only the shares and the index are counted, since all else stays the same as the data grows.
async fn settles_with_four_servers_away(key_bytes: usize, ratio: f64) -> anyhow::Result<()> {
    let mut cluster = Cluster::tuned(25, &[("history_bytes", 10 * KIB)]).await;
    cluster.kill(&[21, 22, 23, 24]);
    cluster.until(0, "four to be down", |status| status.spare_failures == 8).await;
    let write = async |id| {
        let (client, mut values) = (cluster.client_of(&[id]), Values::default());
        for _ in 0..80 {
            values.overwrite(&client, once((long_key(key_bytes), 64 * KIB))).await;
        }
        values
    };
    let all = join_all(cluster.running().into_iter().map(write)).await;
    let live_bytes = cluster.settled().await.live_bytes;
    let [shares, index] = ["shares", "index"].map(|part| ratio_of(&cluster, part, live_bytes));
    println!("shares take {shares:.3} times, and the index {index:.3}");
    all[0].check(&cluster.client()).await;
    ensure!(shares + index < ratio, "shares and index take {:.3} times", shares + index);
    Ok(())
}

/// What one part of the running servers' data directories takes, for each live byte.
fn ratio_of(cluster: &Cluster, part: &str, live_bytes: u64) -> f64 {
    let bytes = |id| files::allocated_bytes(&cluster.data_dir(id).join(part));
    cluster.running().into_iter().map(bytes).sum::<u64>() as f64 / live_bytes as f64
}
