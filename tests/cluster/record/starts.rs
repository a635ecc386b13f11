//! What a start costs.

use std::process::Command;

use anyhow::ensure;
use futures::{StreamExt, stream};
use rustix::process::Signal;

use super::{Encoder, PAGES, RECORD, clip, shown, start, time, until_recorded};
use crate::harness::{BUCKET, Cluster, Process, eventually, last_release, succeeds};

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

#[tokio::test]
async fn a_listing_that_passes_over_a_playlists_copies_finds_all_after_them() {
    let cluster = Cluster::new(1).await;
    let mut encoder = Encoder::new(&cluster, 3);
    let names = (0..1100).flat_map(|it| [format!("a.m3u8.copies/{it}"), format!("b{it}")]);
    let put = async |name: String| encoder.put(&name, String::new()).await;
    stream::iter(names).for_each_concurrent(32, put).await;
    Encoder { rendition: "a2", ..Encoder::new(&cluster, 3) }.add(1).await;
    encoder.add(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    assert_eq!(RECORD.metric(&cluster, "segments_total").await.unwrap(), 2.0);
}

#[tokio::test]
async fn a_record_of_the_last_release_goes_on_and_that_release_still_reads_it() {
    let cluster = Cluster::new(1).await;
    let earlier = |command: Command| {
        let mut earlier = Command::new(last_release());
        earlier.args(command.get_args()).env_clear();
        earlier
    };
    let mut encoder = Encoder::new(&cluster, 3);
    encoder.began_s = 100;
    let arguments = format!("{BUCKET}/live/ --metrics 127.0.0.1:0");
    let log = cluster.site.path("record.log");
    let mut record = Process::logged(&mut earlier(RECORD.command(&cluster, &arguments)), &log);
    encoder.add(3).await;
    eventually("its page", async || {
        ensure!(RECORD.metric(&cluster, "segments_total").await? == 3.0);
        Ok(())
    })
    .await;
    assert!(record.stop(Signal::TERM).await.success());
    std::fs::remove_file(log).unwrap();
    let pages = encoder.client.list_all(BUCKET, PAGES).await.unwrap();

    let _record = start(&cluster);
    for step in 0..4 {
        if step == 2 {
            // Its clock is set back.
            (encoder.run, encoder.began_s, encoder.count) = (2, 0, 0);
        }
        encoder.add(2).await;
        until_recorded(&cluster).await;
    }
    assert_eq!(encoder.client.list_all(BUCKET, PAGES).await.unwrap()[0].key, pages[0].key);
    encoder.end().await;
    succeeds(&mut clip(&cluster, "new", 100, 114)).await;
    succeeds(&mut earlier(clip(&cluster, "old", 0, 8))).await;
    for (name, expected) in [("new", "[1]100;102;104;106;108;110;112;."), ("old", "[2]0;2;4;6;.")] {
        assert_eq!(
            shown(&encoder.client, &format!("@/{name}/index.m3u8")).await.unwrap(),
            expected
        );
    }
}
