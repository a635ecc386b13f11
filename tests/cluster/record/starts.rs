//! What a start costs.

use anyhow::ensure;
use futures::{StreamExt, stream};
use rustix::process::Signal;

use super::{Encoder, RECORD, start, time, until_recorded};
use crate::harness::{BUCKET, Cluster, eventually};

const PLAYLISTS: usize = 100;

#[tokio::test]
async fn a_start_has_a_bounded_number_of_requests_under_way() {
    let cluster = Cluster::new(1).await;
    let (client, mut encoder) = (cluster.client(), Encoder::new(&cluster, 130));
    encoder.add(130).await;
    let playlist = client.get(BUCKET, "live/index.m3u8").await.unwrap().unwrap().bytes;
    let put = async |number| {
        client.put(BUCKET, &format!("live/{number}.m3u8"), playlist.clone()).await.unwrap();
    };
    stream::iter(1..PLAYLISTS).for_each_concurrent(16, put).await;

    // The first has to record them all, and the second only to sweep.
    for recorded in [130 * PLAYLISTS, 0] {
        let mut record = start(&cluster);
        let check = || {
            let open = std::fs::read_dir(format!("/proc/{}/fd", record.pid())).unwrap().count();
            assert!(open < 5 * PLAYLISTS, "it has {open} descriptors open");
        };
        eventually("all to be read", async || {
            check();
            RECORD.metric(&cluster, "lag_seconds").await?;
            ensure!(RECORD.metric(&cluster, "segments_total").await? == recorded as f64);
            Ok(())
        })
        .await;
        until_recorded(&cluster).await;
        check();
        assert!(record.stop(Signal::TERM).await.success());
        std::fs::remove_file(cluster.site.path("record.log")).unwrap();
    }
}

#[tokio::test]
async fn large_playlists_take_no_memory_once_they_have_been_recorded() {
    let cluster = Cluster::new(1).await;
    let encoder = Encoder::new(&cluster, 0);
    encoder.put("0.ts", "0;".into()).await;
    let segment = format!("#EXT-X-OWN:{}\n#EXTINF:2,\n0.ts\n", "x".repeat(30_000));
    let head = format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:{}\n", time(0));
    for number in 0..PLAYLISTS {
        encoder.put(&format!("{number}.m3u8"), head.clone() + &segment.repeat(100)).await;
    }
    let record = start(&cluster);
    until_recorded(&cluster).await;
    assert_eq!(RECORD.metric(&cluster, "segments_total").await.unwrap(), 100.0 * PLAYLISTS as f64);
    let status = std::fs::read_to_string(format!("/proc/{}/status", record.pid())).unwrap();
    let most_kb: u64 =
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    assert!(most_kb < 300_000, "it has taken {most_kb} kB, for playlists of 300,000");
}
