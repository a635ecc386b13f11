//! Old packs are merged into volumes, while clients read, overwrite and delete, and servers fail.

use std::iter::repeat_n;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::Condition;

use super::proxy::Proxy;
use crate::harness::monitoring::total;
use crate::harness::{Cluster, KIB, MIB, UNCACHED, Values, eventually};
use crate::history::{Mix, Recorder, Traffic};

async fn await_merge(cluster: &mut Cluster) {
    cluster.serving().await;
    let merged = async || total(cluster, &cluster.running(), "merged_bytes_total").await;
    let before = merged().await;
    eventually("a merge", async || {
        ensure!(merged().await > before, "nothing more has been merged");
        Ok(())
    })
    .await;
}

async fn await_packs(cluster: &Cluster, most: u64) -> u64 {
    eventually("fewer packs", async || {
        let packs = total(cluster, &[0], "set_packs").await;
        ensure!(packs <= most, "there are {packs}, which is more than {most}");
        Ok(packs)
    })
    .await
}

/// Writes some keys, and then overwrites each just once, while its first value is being merged. The
/// second value stays, so a move that undoes it is seen in the end.
async fn write_twice(recorder: &Recorder, round: usize) {
    const KEYS: usize = 1500;
    // The second pass takes the keys in another order than the first, which is the order of
    // merging.
    for stride in [1, 701] {
        let put = async |turn: usize| {
            let key = format!("twice/{round}/{}", turn * stride % KEYS);
            recorder.put(recorder.any_server(), &key, 4 * KIB, Condition::Always).await;
        };
        stream::iter(0..KEYS).for_each_concurrent(16, put).await;
    }
}

#[tokio::test]
async fn merging_goes_on_in_an_outage_and_its_small_volumes_are_joined_afterwards() {
    // A volume holds 3 MiB with all five servers, and 1 MiB with three.
    let sizes = [("volume_share_bytes", MIB), ("pack_bytes", 64 * KIB), ("log_keep_ms", 0)];
    let tuning = [&UNCACHED[..], &sizes, &[("merge_after_ms", 1000)]].concat();
    let mut cluster = Cluster::tuned(5, &tuning).await;
    cluster.kill(&[3, 4]);
    cluster.settled().await;
    let values = Values::write(&cluster.client(), repeat_n(32 * KIB, 48 * 32)).await;
    assert!(await_packs(&cluster, 48 * 3 / 2).await >= 48, "a share has outgrown its limit");
    values.check(&cluster.client()).await;

    cluster.start(&[3, 4]);
    await_packs(&cluster, 16 * 3 / 2).await;
    cluster.settled().await;
    cluster.assert_disk_under(2.1, values.live_bytes());
    assert_eq!(total(&cluster, &cluster.all(), "searched_pages_total").await, 0);
    cluster.depend_on(&[3, 4]);
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn merging_survives_crashes_and_a_lost_disk_among_readers_overwrites_and_deletes() {
    let merging = [("merge_after_ms", 0), ("volume_bytes", 256 * KIB), ("segment_bytes", MIB)];
    let mut cluster = Cluster::tuned(5, &[&UNCACHED[..], &merging].concat()).await;
    let recorder = Recorder::new(&cluster, Duration::from_secs(10));
    let mix = Mix {
        clients: 16,
        pause: Duration::from_millis(10),
        segment_bytes: 16 * KIB,
        segments_kept: 60,
        segment_share: 0.5,
    };
    let traffic = Traffic::start(&recorder, mix);
    for (round, loses_disk) in [false, true, false].into_iter().enumerate() {
        write_twice(&recorder, round).await;
        await_merge(&mut cluster).await;
        let doomed = cluster.leader_and_others(2).await;
        cluster.kill(&doomed);
        // These volumes have upper layers, which are pruned once the others have been repaired.
        await_merge(&mut cluster).await;
        cluster.wipe(&doomed[..usize::from(loses_disk)]);
        cluster.start(&doomed);
        cluster.recovered().await;
    }
    traffic.finish().await;
    cluster.settled().await;
    let doomed = cluster.leader_and_others(2).await;
    cluster.kill(&doomed);
    cluster.serving().await;
    recorder.read_everything(&cluster.running()).await;
    recorder.check(&cluster.running()).await;
}

/// A share takes several timeouts to cross a link, and waits in its connection, since nothing paces it.
///
/// A call may be silent for half a timeout. That must cover the time between two pings, the third of a
/// second for which the sockets hide the end of a share, and the sync of that share.
#[tokio::test]
async fn volumes_are_merged_and_repaired_over_slow_links_that_are_not_paced() {
    let mut cluster = Cluster::uncached(3).await;
    let all = cluster.all();
    let values = Values::write(&cluster.client(), repeat_n(2 * MIB, 8)).await;
    cluster.settled().await;
    cluster.kill(&all);
    cluster.tune(&all, &[("merge_after_ms", 1000), ("request_timeout_ms", 2000)]);
    let _proxy = Proxy::with_rate(&cluster, Some(MIB)).await;
    cluster.start(&all);
    cluster.serving().await;
    await_packs(&cluster, 3).await;

    cluster.kill(&[2]);
    cluster.wipe(&[2]);
    cluster.start(&[2]);
    cluster.rejoined(2, 2).await;
    cluster.recovered().await;
    assert!(total(&cluster, &[2], "repaired_bytes_total").await >= values.live_bytes() / 2);
}
