//! An encoder that uses its names again gets no file of another run into a clip.

use anyhow::ensure;

use super::{Encoder, RECORD, assert_empty, clip, shown, start, time, until_recorded};
use crate::harness::{Cluster, eventually, expect_failure, fails, run, succeeds};

fn encoder(cluster: &Cluster, window: u64) -> Encoder {
    Encoder { overwrites: true, ..Encoder::new(cluster, window) }
}

async fn assert_refused(cluster: &Cluster, name: &str, from_s: u64, to_s: u64) {
    let said = fails(&mut clip(cluster, "out", from_s, to_s)).await;
    assert!(said.contains(&format!("{name} is missing: its key was written")), "{said}");
    assert_empty(&cluster.client(), "out/").await;
}

async fn assert_shown(cluster: &Cluster, from_s: u64, to_s: u64, expected: &str) {
    succeeds(&mut clip(cluster, &format!("at-{from_s}"), from_s, to_s)).await;
    let playlist = format!("@/at-{from_s}/index.m3u8");
    assert_eq!(shown(&cluster.client(), &playlist).await.unwrap(), expected);
}

#[tokio::test]
async fn a_segment_that_never_came_is_not_taken_from_the_run_before() {
    let cluster = Cluster::new(1).await;
    let mut encoder = encoder(&cluster, 3);
    encoder.add(2).await;
    encoder.restart(0);
    encoder.count = 1;
    encoder.add(1).await;
    encoder.end().await;
    assert_refused(&cluster, "index-1-0.m4s", 4, 8).await;
    assert_refused(&cluster, "index-1-init.mp4", 6, 8).await;
}

#[tokio::test]
async fn uploads_that_fail_for_longer_than_the_window_cost_just_their_own_segments() {
    let cluster = Cluster::new(1).await;
    let (_record, mut encoder) = (start(&cluster), encoder(&cluster, 3));
    for _ in 0..3 {
        encoder.add(2).await;
        until_recorded(&cluster).await;
    }
    // The run dies with one more segment, which it has not listed.
    encoder.put("index-1-6.m4s", "12;".into()).await;
    encoder.restart(8);
    encoder.put("index-1-init.mp4", "2".into()).await;
    for fails in [true, false, true, true, true, false, true, false] {
        encoder.count += u64::from(fails);
        encoder.add(u64::from(!fails)).await;
        if !fails || encoder.count == 4 {
            encoder.end().await;
            until_recorded(&cluster).await;
        }
    }
    for number in [0, 2, 3, 4, 6] {
        let from_s = 20 + 2 * number;
        assert_refused(&cluster, &format!("index-1-{number}.m4s"), from_s, from_s + 2).await;
    }
    for from_s in [22, 30, 34] {
        assert_shown(&cluster, from_s, from_s + 2, &format!("[2]{from_s};.")).await;
    }
}

#[tokio::test]
async fn the_last_runs_init_segment_is_not_taken_for_any_segment_of_the_next() {
    let cluster = Cluster::new(1).await;
    let (_record, mut encoder) = (start(&cluster), encoder(&cluster, 3));
    encoder.add(3).await;
    until_recorded(&cluster).await;
    encoder.restart(0);
    encoder.put("index-1-0.m4s", "6;".into()).await;
    encoder.count = 1;
    for _ in 0..3 {
        encoder.add(1).await;
        encoder.end().await;
        until_recorded(&cluster).await;
    }
    assert_refused(&cluster, "index-1-init.mp4", 6, 8).await;
    assert_refused(&cluster, "index-1-init.mp4", 12, 14).await;
}

#[tokio::test]
async fn a_last_segment_or_a_file_of_ranges_that_the_next_run_has_overwritten_is_missing() {
    let date = time(0);
    let head = format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:{date}\n");
    for (segments, name) in [
        ("#EXTINF:2,\n0.ts\n#EXTINF:2,\n1.ts\n", "1.ts"),
        ("#EXTINF:2,\n0.ts\n", "0.ts"),
        ("#EXTINF:2,\n#EXT-X-BYTERANGE:2@0\n0.ts\n", "0.ts"),
    ] {
        let cluster = Cluster::new(1).await;
        let encoder = encoder(&cluster, 3);
        encoder.put("0.ts", "0;".into()).await;
        encoder.put("1.ts", "2;".into()).await;
        encoder.put("index.m3u8", format!("{head}{segments}#EXT-X-ENDLIST\n")).await;
        encoder.put(name, "9;".into()).await;
        assert_refused(&cluster, name, 0, 4).await;
        let _record = start(&cluster);
        until_recorded(&cluster).await;
        assert_refused(&cluster, name, 0, 4).await;
    }
}

#[tokio::test]
async fn segments_that_overtake_each_other_are_kept() {
    let cluster = Cluster::new(1).await;
    let (_record, mut encoder) = (start(&cluster), encoder(&cluster, 8));
    encoder.put("index-1-init.mp4", "1".into()).await;
    for numbers in [&[1, 0][..], &[3], &[2], &[5, 4]] {
        for number in numbers {
            encoder.put(&format!("index-1-{number}.m4s"), format!("{};", 2 * number)).await;
        }
        if numbers != [3] {
            for _ in 0..2 {
                encoder.count += 1;
                // The first version lists two segments, and the others add one.
                if encoder.count > 1 {
                    encoder.list("").await;
                }
            }
            until_recorded(&cluster).await;
        }
    }
    assert_shown(&cluster, 0, 12, "[1]0;2;4;6;8;10;.").await;
}

#[tokio::test]
async fn a_second_segment_that_overtakes_the_first_is_kept_though_each_has_its_own_version() {
    for is_recorded in [false, true] {
        let cluster = Cluster::new(1).await;
        let (record, mut encoder) = (is_recorded.then(|| start(&cluster)), encoder(&cluster, 8));
        for (name, bytes) in [("init.mp4", "1"), ("1.m4s", "2;"), ("0.m4s", "0;")] {
            encoder.put(&format!("index-1-{name}"), bytes.into()).await;
        }
        for count in 1..=2 {
            encoder.count = count;
            encoder.list("").await;
            if record.is_some() {
                until_recorded(&cluster).await;
            }
        }
        assert_shown(&cluster, 0, 4, "[1]0;2;.").await;
    }
}

/// Only the first playlist's ETag shows that one run has not written both segments.
#[tokio::test]
async fn a_segment_is_not_taken_from_a_run_that_nobody_watched_and_that_nothing_overwrote() {
    let cluster = Cluster::new(1).await;
    let mut encoder = encoder(&cluster, 3);
    encoder.add(1).await;
    encoder.restart(2);
    encoder.count = 1;
    encoder.add(1).await;
    assert_refused(&cluster, "index-1-0.m4s", 4, 8).await;
}

/// The log has just the same lines as if one run had written all, and the playlist no longer has its beginning.
#[tokio::test]
async fn nor_is_it_if_all_uploads_of_the_next_run_have_failed_until_its_playlist_slid() {
    let cluster = Cluster::new(1).await;
    let mut encoder = encoder(&cluster, 3);
    encoder.add(3).await;
    encoder.restart(2);
    encoder.count = 3;
    encoder.add(2).await;
    let (status, ..) = run(&mut clip(&cluster, "out", 12, 18)).await;
    let shown = shown(&cluster.client(), "@/out/index.m3u8").await;
    let verdict = || {
        ensure!(!status.success(), "it has published {shown:?}");
        Ok(())
    };
    expect_failure("clip-guesses", "]4;14;16;.", verdict());
}

#[tokio::test]
async fn a_segment_that_comes_after_the_next_has_been_listed_is_kept() {
    let cluster = Cluster::new(1).await;
    let (_record, mut encoder) = (start(&cluster), encoder(&cluster, 8));
    encoder.add(3).await;
    until_recorded(&cluster).await;
    encoder.count += 1;
    encoder.add(1).await;
    // It has read that version once it has got to a later playlist.
    Encoder { rendition: "other", ..Encoder::new(&cluster, 8) }.add(1).await;
    until_recorded_count(&cluster, 4).await;
    encoder.put("index-1-3.m4s", "6;".into()).await;
    encoder.add(1).await;
    until_recorded(&cluster).await;
    assert_shown(&cluster, 0, 12, "[1]0;2;4;6;8;10;.").await;
}

async fn until_recorded_count(cluster: &Cluster, count: u32) {
    eventually("the segments", async || {
        ensure!(RECORD.metric(cluster, "segments_total").await? >= count.into());
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn an_advertisement_that_was_stored_beforehand_is_kept_each_time_that_it_is_shown() {
    let cluster = Cluster::new(1).await;
    let (_record, encoder) = (start(&cluster), encoder(&cluster, 0));
    encoder.put("ad.ts", "ad;".into()).await;
    let names = ["0", "1", "ad", "3", "4", "5", "6", "ad", "8"];
    for (number, name) in names.iter().enumerate() {
        if *name != "ad" {
            encoder.put(&format!("{name}.ts"), format!("{name};")).await;
        }
        let first = number.saturating_sub(2);
        let mut text = format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n");
        text += &format!("#EXT-X-PROGRAM-DATE-TIME:{}\n", time(2 * first as u64));
        for at in first..=number {
            let is_cut = names[at.saturating_sub(1)..=at].contains(&"ad");
            text += if is_cut { "#EXT-X-DISCONTINUITY\n" } else { "" };
            text += &format!("#EXTINF:2,\n{}.ts\n", names[at]);
        }
        encoder.put("index.m3u8", text + "#EXT-X-ENDLIST\n").await;
        until_recorded(&cluster).await;
    }
    assert_shown(&cluster, 0, 18, "0;1;|ad;|3;4;5;6;|ad;|8;.").await;
}
