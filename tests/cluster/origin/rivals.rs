//! What one encoder's stop, restart or late start must not do to the other's stream.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use super::redundant::Encoder;
use super::{ENDLIST, get, playlist, run, send, to, up_to};
use crate::harness::front::send_to;
use crate::harness::streams::segment;
use crate::harness::{BUCKET, Cluster, Request, eventually, expect_failure};

fn event(segments: Range<u64>, tail: &str) -> String {
    playlist(segments, tail).replace(":600", ":600\n#EXT-X-PLAYLIST-TYPE:EVENT")
}

#[tokio::test]
async fn an_event_keeps_its_beginning_when_a_late_encoder_restarts_and_ends_last() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for (encoder, own, tail, stored) in [
        (&b, 0..4, "", playlist(0..4, "")),
        (&a, 0..4, "", playlist(0..4, "")),
        (&b, 4..5, "", playlist(0..4, "")),
        (&b, 4..6, "", playlist(0..6, "")),
        (&a, 0..7, ENDLIST, playlist(0..6, "")),
        (&b, 4..8, ENDLIST, playlist(0..8, ENDLIST)),
    ] {
        encoder.put("a.m3u8", playlist(own, tail)).await;
        assert_eq!(get(&a.address, "a.m3u8").await.text(), stored);
    }
}

#[tokio::test]
async fn an_event_keeps_its_beginning_when_restarts_look_like_a_sliding_window() {
    let cluster = &Cluster::new(1).await;
    let [a, _] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    a.put("a.m3u8", event(0..3, "")).await;
    for (own, tail) in [(2..3, ""), (3..4, ""), (4..5, ""), (4..6, ""), (5..8, ENDLIST)] {
        a.put("a.m3u8", event(own.clone(), tail)).await;
        assert_eq!(get(&a.address, "a.m3u8").await.text(), event(0..own.end, tail));
    }
}

#[tokio::test]
async fn an_event_keeps_its_beginning_across_a_gap_that_no_encoder_fills() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    a.put("a.m3u8", event(0..2, "")).await;
    assert_eq!(b.put("a.m3u8", event(4..5, "")).await, "duplicate");
    a.put("a.m3u8", event(0..3, "")).await;
    a.put("a.m3u8", event(0..3, ENDLIST)).await;
    assert_eq!(b.put("a.m3u8", event(4..6, "")).await, "merged");
    let marked = event(0..6, "").replace("#EXTINF:2,\n3.ts", "#EXT-X-GAP\n#EXTINF:2,\ngap.ts");
    assert_eq!(get(&a.address, "a.m3u8").await.text(), marked);
}

#[tokio::test]
async fn a_merged_playlist_keeps_its_date_ranges_and_ends_with_no_hint() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let range = "#EXT-X-DATERANGE:ID=\"ad\",START-DATE=\"2027-01-01T10:00:00Z\",DURATION=120\n";
    let text = |own, tail| playlist(own, tail).replacen("#EXTINF", &format!("{range}#EXTINF"), 1);
    a.put("a.m3u8", text(2..5, "")).await;
    let hint =
        "#EXT-X-PART:DURATION=1,URI=\"6.0.ts\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"6.1.ts\"\n";
    assert_eq!(b.put("a.m3u8", text(0..6, hint)).await, "merged");
    b.put("a.m3u8", text(0..6, ENDLIST)).await;
    assert_eq!(a.put("a.m3u8", text(2..5, ENDLIST)).await, "merged");
    let stored = get(&a.address, "a.m3u8").await;
    let stored = stored.text();
    assert!(stored.contains(range) && stored.ends_with(&format!("5.ts\n{ENDLIST}")), "{stored}");
}

#[tokio::test]
async fn a_playlist_with_no_type_keeps_its_beginning_across_a_gap() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for (encoder, own, tail) in
        [(&a, 0..2, ""), (&b, 0..2, ""), (&a, 0..2, ENDLIST), (&b, 4..6, "")]
    {
        encoder.put("a.m3u8", playlist(own, tail)).await;
    }
    let gap = "#EXT-X-GAP\n#EXTINF:2,\ngap.ts\n".repeat(2);
    let marked = playlist(0..6, "").replace("#EXTINF:2,\n2.ts\n#EXTINF:2,\n3.ts\n", &gap);
    assert_eq!(get(&a.address, "a.m3u8").await.text(), marked);
    // It proves to be a sliding window.
    assert_eq!(b.put("a.m3u8", playlist(5..7, "")).await, "");
    // All that it lists would have left the window during this gap.
    assert_eq!(b.put("a.m3u8", playlist(90..91, "")).await, "");
}

#[tokio::test]
async fn a_stream_goes_on_although_both_encoders_have_restarted_during_one_outage() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let text = |own, tail| event(own, tail).replace(":600", ":4");
    for (name, encoder) in ["a.m3u8", "b.m3u8"].into_iter().flat_map(|it| [(it, &a), (it, &b)]) {
        encoder.put(name, text(0..2, "")).await;
    }
    sleep(Duration::from_secs(9)).await;
    // The backlogs come in this order. In the second stream neither encoder comes back.
    for name in ["b.m3u8", "a.m3u8"] {
        a.put(name, text(0..3, ENDLIST)).await;
        assert_eq!(b.put(name, text(0..4, ENDLIST)).await, "duplicate");
    }
    b.put("a.m3u8", text(4..5, "")).await;
    a.put("a.m3u8", text(3..6, "")).await;
    eventually("the end", async || {
        ensure!(get(&a.address, "b.m3u8").await.text() == text(0..4, ENDLIST), "it has no end");
        Ok(())
    })
    .await;
    let stored = get(&a.address, "a.m3u8").await;
    assert!(stored.text().starts_with(&text(0..2, "")) && stored.text().ends_with("5.ts\n"));
}

#[tokio::test]
async fn a_manifest_resumes_after_an_end_and_is_not_held_up_by_a_slow_track() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    assert_eq!(a.put("a.mpd", "<MPD type='static'></MPD>").await, "");
    assert_eq!(b.put("a.mpd", "<MPD type='dynamic'></MPD>").await, "");

    let track = |length, repeats| {
        format!("<SegmentTimeline><S d='{length}' r='{repeats}'/></SegmentTimeline>")
    };
    let manifest =
        |repeats| format!("<MPD type='dynamic'>{}{}</MPD>", track(2, repeats), track(50, 0));
    assert_eq!(a.put("b.mpd", manifest(30)).await, "");
    assert_eq!(b.put("b.mpd", manifest(31)).await, "");
}

#[tokio::test]
async fn one_buckets_ignored_ends_do_not_keep_anothers_stream_from_ending() {
    let cluster = &Cluster::new(1).await;
    run(cluster, "bucket create greedy").await;
    run(cluster, "bucket ingest greedy live/ --redundant").await;
    let padding = "#".repeat((8 << 20) - 9000);
    for text in [playlist(0..1, ""), playlist(0..1, ENDLIST) + &padding] {
        let token = run(cluster, "token create --bucket greedy --prefix live/").await;
        for number in 0..4 {
            let url = format!("http://{}/greedy/live/{number}.m3u8", cluster.endpoint(0));
            let put = Request::new("PUT", &url).header(&format!("Authorization: Bearer {token}"));
            send(put, &text).await.text();
        }
    }
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    a.put("a.m3u8", playlist(0..1, "").replace(":600", ":2")).await;
    b.put("a.m3u8", playlist(0..1, ENDLIST).replace(":600", ":2")).await;
    eventually("the end", async || {
        ensure!(get(&a.address, "a.m3u8").await.text().ends_with(ENDLIST), "it has no end");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn no_cache_may_keep_a_redundant_segment_that_is_read_while_it_is_written() {
    let cluster = &Cluster::new(1).await;
    run(cluster, &format!("bucket stream {BUCKET} live/")).await;
    let [a, _] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let put = to(&a.address, "PUT", "1.ts").header(&a.authorization).head(1 << 20);
    let _open = send_to(&a.address, &[put.as_bytes(), &segment(5, 1)].concat()).await;
    let read = to(&a.address, "GET", "1.ts").header("Prefer: wait=20").head(0);
    let (mut viewer, mut head) = (send_to(&a.address, read.as_bytes()).await, String::new());
    while !head.ends_with("\r\n\r\n") {
        head.push(viewer.read_u8().await.unwrap().into());
    }
    assert!(head.contains("provisional") && head.contains("control: max-age=1\r"), "{head}");
}

#[tokio::test]
async fn an_encoder_that_writes_its_only_playlist_at_its_stop_does_not_end_the_stream() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for (encoder, name, frames) in [(&a, "0.ts", 50), (&b, "0.ts", 50), (&a, "1.ts", 10)] {
        encoder.put(name, segment(frames, 1)).await;
    }
    let vod = |text: String| text.replace(":600", ":2\n#EXT-X-PLAYLIST-TYPE:VOD");
    assert_eq!(a.put("a.m3u8", vod(up_to(1, 0.4, ENDLIST))).await, "duplicate");
    // This outlasts the silence after which an ignored end is published.
    for number in 1..20 {
        assert_eq!(b.put(&format!("{number}.ts"), segment(50, 1)).await, "");
        let open = vod(playlist(0..1, "")).replace("VOD", "EVENT");
        assert_eq!(get(&a.address, "a.m3u8").await.text(), open);
        sleep(Duration::from_millis(400)).await;
    }
    let whole = vod(playlist(0..20, ENDLIST));
    assert_eq!(b.put("a.m3u8", &whole).await, "");
    assert_eq!(get(&a.address, "a.m3u8").await.text(), whole);

    // Here the other encoder never ends, nor goes on.
    assert_eq!(b.put("b.m3u8", &whole).await, "duplicate");
    eventually("the end", async || {
        ensure!(get(&a.address, "b.m3u8").await.text() == whole, "it has no end");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_gap_is_filled_by_an_encoder_that_stays_behind() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    // A misses three segments, and B then restarts.
    for (encoder, own) in [(&a, 0..2), (&b, 0..5), (&b, 6..7), (&a, 0..7)] {
        encoder.put("a.m3u8", event(own, "")).await;
    }
    assert_eq!(get(&a.address, "a.m3u8").await.text(), event(0..7, ""));
    a.put("a.m3u8", event(0..8, ENDLIST)).await;
    b.put("a.m3u8", event(6..8, ENDLIST)).await;
    assert_eq!(get(&a.address, "a.m3u8").await.text(), event(0..8, ENDLIST));
}

#[tokio::test]
async fn a_gap_is_filled_from_byte_ranges_and_from_a_greater_target_duration() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for (name, info, target) in [
        ("ranges.m3u8", "#EXTINF:2,\n#EXT-X-BYTERANGE:9@0", ":600"),
        ("target.m3u8", "#EXTINF:2,", ":601"),
    ] {
        let text = |own| event(own, "").replace("#EXTINF:2,", info);
        for (encoder, own) in [(&a, 0..2), (&b, 0..5), (&b, 6..8)] {
            encoder.put(name, text(own)).await;
        }
        assert!(get(&a.address, name).await.text().contains("gap.ts"));
        a.put(name, text(0..7).replace(":600", target)).await;
        let verdict = async {
            ensure!(get(&a.address, name).await.text().contains("5.ts"), "{name} keeps its gap");
            Ok(())
        };
        expect_failure("marked-gap-stays", "keeps its gap", verdict.await);
    }
}
