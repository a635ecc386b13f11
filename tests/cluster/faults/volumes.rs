//! Volumes of tens of MiB are read and repaired without any reader having to fetch one whole.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::ensure;
use shardwright_client::Loss;
use shardwright_core::model::seal::{BLOCK_BYTES, Sealed, checksum};
use tokio::time::Instant;

use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, KIB, MIB, UNCACHED, Values, eventually, files};
use crate::lost_values::{listed_as_gone, lose_shares, object_keys, only_these_are_unreadable};

const SEGMENT_BYTES: usize = 512 * KIB;
/// Until a value is this old, a reader may ask the gateway that wrote it instead of the holders.
const NEW: Duration = Duration::from_secs(3);
const REQUESTS: &str = r#"peer_reads_total{for="clients"}"#;
const BYTES: &str = r#"share_read_bytes_total{for="clients"}"#;

/// These tests count requests, so a busy machine must not cause any by hedging.
fn tuning() -> Vec<(&'static str, usize)> {
    [&UNCACHED[..], &[("hedge_ms", 5000)]].concat()
}

/// Writes values through server 0, and restarts its set to have them merged into one volume. After
/// a restart of all, no server has any value in memory.
async fn write_volume(cluster: &mut Cluster, count: usize, bytes: usize) -> Values {
    let (client, mut values) = (cluster.client_of(&[0]), Values::default());
    // Merging may leave packs of unequal sizes alone, so each value gets an equal pack of its own.
    for _ in 0..count {
        values.write_more(&client, [bytes]).await;
    }
    let (running, written) = (cluster.running_in(0), Instant::now());
    cluster.kill(&running);
    cluster.tune(&cluster.all(), &[("merge_after_ms", 0)]);
    cluster.start(&running);
    cluster.serving().await;
    eventually("one volume", async || {
        let packs = total(cluster, &[0], r#"set_packs{set="0"}"#).await;
        ensure!(packs == 1, "there are {packs} packs");
        Ok(())
    })
    .await;
    cluster.settled().await;
    tokio::time::sleep_until(written + NEW).await;
    values
}

/// Reads a value through a server. Returns how many servers of the first set were asked for it, and
/// how many bytes of shares they read.
async fn cost(cluster: &Cluster, values: &Values, key: &str, through: usize) -> (usize, usize) {
    let holders = cluster.running_in(0);
    let sample = async || {
        let of = async |&id: &usize| total(cluster, &[id], REQUESTS).await;
        let requests = futures::future::join_all(holders.iter().map(of)).await;
        (requests, total(cluster, &holders, BYTES).await)
    };
    let before = sample().await;
    values.read(&cluster.at(through), key).await.unwrap();
    let after = sample().await;
    let asked = before.0.iter().zip(&after.0).filter(|(before, after)| before != after).count();
    (asked, (after.1 - before.1) as usize)
}

fn assert_memory_under_a_gibibyte(cluster: &Cluster) {
    for id in cluster.running() {
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(id))).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_kib: usize = peak.trim().trim_end_matches(" kB").parse().unwrap();
        assert!(peak_kib < MIB, "server {id} has used {peak_kib} KiB");
    }
}

#[tokio::test]
async fn a_cold_read_asks_at_most_two_servers_through_any_set() {
    let mut cluster = Cluster::formatted_sets(2, 5).await;
    cluster.tune(&cluster.all(), &tuning());
    cluster.open().await;
    cluster.recovered().await;
    // Some of these values cross from one fragment to the next.
    let values = write_volume(&mut cluster, 40, SEGMENT_BYTES).await;
    for (key, turn) in values.keys().zip(0..) {
        for through in [turn % 5, 5 + turn % 5] {
            let (asked, bytes) = cost(&cluster, &values, key, through).await;
            assert!((1..=2).contains(&asked), "server {through} asked {asked} servers");
            assert!(bytes <= SEGMENT_BYTES + 4 * BLOCK_BYTES, "they read {bytes} bytes");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_volume_is_read_and_refilled_with_twelve_of_twenty_five_down() {
    let mut cluster = Cluster::tuned(25, &tuning()).await;
    cluster.kill(&[24]);
    let values = write_volume(&mut cluster, 120, SEGMENT_BYTES).await;

    // Server 24 makes a majority, but has no room for a share. That leaves twelve holders of level 1.
    cluster.tune(&[24], &[("capacity_bytes", 1)]);
    cluster.start(&[24]);
    cluster.serving().await;
    let holders: Vec<_> = (0..24).step_by(2).collect();
    cluster.kill(&holders);
    cluster.serving().await;
    for key in values.keys().take(20) {
        let (_, bytes) = cost(&cluster, &values, key, 1).await;
        assert!(bytes < 24 * MIB, "{bytes} bytes were read for one value");
    }
    let decodes = total(&cluster, &[1], r#"decodes_total{from="shares"}"#).await;
    assert!(decodes > 0, "no read needed the upper layers");
    values.check(&cluster.client()).await;

    // Its share is rebuilt from those twelve.
    cluster.kill(&[24]);
    cluster.tune(&[24], &[("capacity_bytes", 0)]);
    cluster.start(&[24]);
    cluster.settled().await;
    assert_memory_under_a_gibibyte(&cluster);

    // The others return, two of them with empty disks, and must then do without the first twelve.
    cluster.wipe(&holders[..2]);
    cluster.start(&holders);
    cluster.settled().await;
    assert_memory_under_a_gibibyte(&cluster);
    cluster.kill(&(1..24).step_by(2).collect::<Vec<_>>());
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_miscoded_share_of_a_volume_is_read_around_and_then_replaced() {
    // Each of the three fragments has four values and a little of the table of contents: 512 blocks.
    const VALUE_BYTES: usize = SEGMENT_BYTES - KIB;
    let mut cluster = Cluster::tuned(5, &tuning()).await;
    let values = write_volume(&mut cluster, 12, VALUE_BYTES).await;
    let sums_bytes = Sealed::sums_len(4 * VALUE_BYTES + 1);

    // The first block of the volume is changed, with its checksum. That is salted by an exclusive or.
    let mut victim = None;
    for key in values.keys() {
        let value = cluster.client().get(BUCKET, key).await.unwrap().unwrap().bytes;
        let (right, wrong) = (&value[..BLOCK_BYTES], [0; BLOCK_BYTES]);
        for id in cluster.all() {
            for (path, bytes) in files::contents(&cluster.data_dir(id).join("shares")) {
                let mut starts = sums_bytes..sums_bytes + KIB;
                let is_start = |&at: &usize| bytes.get(at..at + BLOCK_BYTES) == Some(right);
                let Some(start) = starts.find(is_start).filter(|_| victim.is_none()) else {
                    continue;
                };
                let sum = u32::from_le_bytes(*bytes[start - sums_bytes..].first_chunk().unwrap());
                let sum = sum ^ checksum(right) ^ checksum(&wrong);
                let file = files::edit(&path);
                file.write_all_at(&sum.to_le_bytes(), (start - sums_bytes) as u64).unwrap();
                file.write_all_at(&wrong, start as u64).unwrap();
                victim = Some((id, key));
            }
        }
    }
    let (id, key) = victim.expect("a plain fragment begins with a value");

    let (_, bytes) = cost(&cluster, &values, key, 0).await;
    assert!(bytes > VALUE_BYTES * 3, "the value passed its checksum");
    assert!(bytes < 4 * MIB, "{bytes} bytes were read for one value");
    assert!(total(&cluster, &cluster.all(), "miscoded_reads_total").await > 0);
    let logs: String = cluster.all().into_iter().map(|id| cluster.log(id)).collect();
    let reports: Vec<_> = logs.lines().filter(|it| it.contains("holds a miscoded share")).collect();
    let names_the_holder = |report: &&str| report.ends_with(&format!("server={id}"));
    assert!(!reports.is_empty() && reports.iter().all(names_the_holder), "{reports:?}");

    // That server gets a share that the cluster can depend on, with no help.
    cluster.until(id, "a correction", |status| status.nodes[id].damaged_shares > 0).await;
    cluster.kill(&[id]);
    cluster.start(&[id]);
    cluster.recovered().await;
    cluster.depend_on(&[id]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn values_that_can_be_read_from_a_lost_volume_are_not_listed_and_are_moved_to_safety() {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = write_volume(&mut cluster, 8, 64 * KIB).await;
    let mut survivor = None;
    for key in values.keys() {
        let value = cluster.client().get(BUCKET, key).await.unwrap().unwrap().bytes;
        let has_it = |&id: &usize| {
            let contents = files::contents(&cluster.data_dir(id).join("shares"));
            contents.iter().any(|(_, bytes)| bytes.windows(value.len()).any(|it| it == value))
        };
        survivor = survivor.or_else(|| cluster.all().into_iter().find(has_it));
    }
    let survivor = survivor.expect("a plain fragment holds a whole value");
    let others = cluster.all_but(&[survivor]);
    lose_shares(&mut cluster, &others);
    cluster.serving().await;
    cluster.reopen(0).await;

    let lost = listed_as_gone(&cluster).await;
    let keys = object_keys(&lost, Loss::Gone);
    assert!(only_these_are_unreadable(&cluster, &values, &keys).await < 8);

    // Deleting what is listed ends the loss, and the rest no longer depend on one server.
    for key in keys {
        cluster.client().delete(BUCKET, key).await.unwrap();
        values.acknowledged(key, None);
    }
    cluster.settled().await;
    cluster.kill(&[survivor]);
    values.check(&cluster.client()).await;
}
