//! What becomes of an end that is ignored.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use super::redundant::Encoder;
use super::{ENDLIST, get, playlist, send, to, up_to};
use crate::harness::streams::segment;
use crate::harness::{BUCKET, Clocks, Cluster, eventually, expect_failure};

#[tokio::test]
async fn an_ignored_ends_whole_segments_outlast_its_server_and_a_lagging_rivals_end() {
    let mut cluster = Cluster::new(1).await;
    let [a, b] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    a.put("a.m3u8", playlist(0..5, "")).await;
    b.put("a.m3u8", playlist(0..3, "")).await;
    assert_eq!(a.put("a.m3u8", playlist(0..6, ENDLIST)).await, "duplicate");
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.recovered().await;
    assert!(!get(&a.address, "a.m3u8").await.text().contains(ENDLIST));
    b.put("a.m3u8", playlist(0..4, ENDLIST)).await;
    let stored = get(&a.address, "a.m3u8").await;
    let verdict = async {
        ensure!(stored.text() != playlist(0..5, ENDLIST), "the last segment is not listed");
        ensure!(stored.text() == playlist(0..6, ENDLIST), "{}", stored.text());
        Ok(())
    };
    expect_failure("ignored-end-is-forgotten", "is not listed", verdict.await);
}

#[tokio::test]
async fn vod_encoders_that_are_restarted_in_turn_do_not_end_the_stream() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let run = async |encoder: &Encoder, first, last, last_s| {
        for number in first..=last {
            encoder.put(&format!("{number}.ts"), "segment").await;
        }
        let text = up_to(last, last_s, ENDLIST).replace(":600", ":600\n#EXT-X-PLAYLIST-TYPE:VOD");
        encoder.put("a.m3u8", text).await;
        get(&a.address, "a.m3u8").await.text().to_owned()
    };
    b.put("0.ts", "segment").await;
    assert!(run(&a, 0, 2, 0.4).await.ends_with("1.ts\n"));
    a.put("4.ts", "segment").await;
    assert!(run(&b, 1, 5, 0.4).await.ends_with("4.ts\n"));
    assert!(run(&a, 5, 8, 2.0).await.ends_with(&format!("8.ts\n{ENDLIST}")));
}

#[tokio::test]
async fn a_lagging_rivals_end_is_completed_by_the_one_that_was_ignored() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    a.put("a.m3u8", playlist(0..5, "")).await;
    b.put("a.m3u8", playlist(0..3, "")).await;
    assert_eq!(a.put("a.m3u8", playlist(0..6, ENDLIST)).await, "duplicate");
    b.put("a.m3u8", playlist(0..4, ENDLIST)).await;
    eventually("the last segment", async || {
        ensure!(get(&a.address, "a.m3u8").await.text() == playlist(0..6, ENDLIST));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn an_end_that_a_paused_server_has_kept_does_not_extend_the_next_show() {
    let mut cluster = Cluster::new(3).await;
    let leader = cluster.leader().await;
    let keeper = (leader + 1) % 3;
    let [mut a, b] = Encoder::pair(&cluster, [keeper, leader].map(|it| cluster.endpoint(it))).await;
    a.put("a.m3u8", playlist(0..5, "")).await;
    b.put("a.m3u8", playlist(0..3, "")).await;
    assert_eq!(a.put("a.m3u8", playlist(0..6, ENDLIST)).await, "duplicate");
    cluster.pause(&[keeper]);
    a.address.clone_from(&b.address);
    cluster.at(leader).delete(BUCKET, "live/a.m3u8").await.unwrap();
    for encoder in [&a, &b] {
        encoder.put("a.m3u8", playlist(0..2, ENDLIST)).await;
    }
    cluster.resume(&[keeper]);
    cluster.recovered().await;
    // This gives it the time to offer the old end.
    sleep(Duration::from_secs(3)).await;
    assert_eq!(get(&b.address, "a.m3u8").await.text(), playlist(0..2, ENDLIST));
}

/// Whether the stream is open until an encoder that has run all along puts this playlist.
async fn stays_open_for(encoder: &Encoder, next: String) -> Result<()> {
    let is_open = async || !get(&encoder.address, "a.m3u8").await.text().contains(ENDLIST);
    let was_open = is_open().await;
    encoder.put("a.m3u8", next).await;
    assert!(is_open().await);
    ensure!(was_open, "the stream was ended");
    Ok(())
}

#[tokio::test]
async fn an_encoder_that_stops_in_the_first_segment_does_not_end_the_stream() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    b.put("init.mp4", "init").await;
    a.put("0.ts", "stub").await;
    a.put("a.m3u8", up_to(0, 0.4, ENDLIST)).await;
    b.put("0.ts", "whole").await;
    let verdict = stays_open_for(&b, playlist(0..2, "")).await;
    expect_failure("unseen-encoder-is-ended", "was ended", verdict);
}

#[tokio::test]
async fn a_restart_that_is_hidden_in_a_slow_backlog_does_not_end_the_stream() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let listing =
        |segments, tail| playlist(segments, tail).replace(":600", ":1").replace(":2,", ":1,");
    // A's link fails for two seconds, and is then no faster than the stream.
    for second in 1..=30 {
        b.put("a.m3u8", listing(0..second, "")).await;
        match second {
            1 => _ = a.put("a.m3u8", listing(0..1, "")).await,
            4.. => _ = a.put("a.m3u8", listing(0..second - 2, "")).await,
            _ => {}
        }
        sleep(Duration::from_secs(1)).await;
    }
    a.put("a.m3u8", listing(0..29, ENDLIST)).await;
    b.put("a.m3u8", listing(0..31, ENDLIST)).await;
    let verdict = stays_open_for(&a, listing(29..32, "")).await;
    expect_failure("unseen-encoder-is-ended", "was ended", verdict);
}

#[tokio::test]
async fn a_restart_from_0_with_a_new_token_is_stored_or_refused() {
    let cluster = &Cluster::new(1).await;
    let [old, new] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    old.put("0.ts", "the first show").await;
    old.put("a.m3u8", playlist(0..1, ENDLIST)).await;
    let put = to(&new.address, "PUT", "0.ts").header(&new.authorization);
    let status = send(put, "the second show").await.status;
    let verdict = async {
        let is_stored = get(&new.address, "0.ts").await.text() == "the second show";
        ensure!(is_stored || status == 409, "it gets {status}, and is discarded");
        Ok(())
    };
    expect_failure("restart-from-0-is-discarded", "gets 200, and is discarded", verdict.await);
}

#[tokio::test]
async fn a_restart_from_0_is_refused_if_its_token_was_made_long_after_the_stored_segments() {
    let mut cluster = Cluster::formatted(1).await;
    let clocks = Clocks::open(&mut cluster).await;
    let [old, spare] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    let show = |filler| [("0.ts", segment(50, filler)), ("1.ts", vec![filler; 99])];
    for (name, body) in show(1) {
        old.put(name, body).await;
    }
    old.put("poster.jpg", "old").await;
    old.put("a.m3u8", playlist(0..2, ENDLIST)).await;
    clocks.set(0, 120);
    let [new, _] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    for ((name, stored), (_, other)) in show(1).into_iter().zip(show(2)) {
        let put = to(&new.address, "PUT", name).header(&new.authorization);
        assert_eq!(send(put, &other).await.status, 409, "{name}");
        assert_eq!(new.put(name, &stored).await, "duplicate");
        assert_eq!(spare.put(name, &other).await, "duplicate", "a backlog may be of any age");
        assert_eq!(get(&new.address, name).await.body, stored);
    }
    assert_eq!(new.put("poster.jpg", "new").await, "duplicate", "each start may send this");
}

#[tokio::test]
async fn a_stream_ends_if_a_lagging_rival_dies_before_it_has_caught_up_with_the_end() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let text = |end, tail| playlist(0..end, tail).replace(":600", ":4");
    a.put("a.m3u8", text(5, "")).await;
    b.put("a.m3u8", text(2, "")).await;
    a.put("a.m3u8", text(6, ENDLIST)).await;
    for end in 3..6 {
        sleep(Duration::from_millis(1500)).await;
        b.put("a.m3u8", text(end, "")).await;
    }
    eventually("the end", async || {
        ensure!(get(&a.address, "a.m3u8").await.text() == text(6, ENDLIST), "it has no end");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_lagging_rivals_end_does_not_shorten_a_manifest_that_has_no_timeline() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let ended = |seconds| format!(r#"<MPD mediaPresentationDuration="PT{seconds}.000S"></MPD>"#);
    for (name, first_s, last_s) in [("longer.mpd", 13, 20), ("shorter.mpd", 20, 13)] {
        for encoder in [&a, &b] {
            encoder.put(name, "<MPD type='dynamic' maxSegmentDuration='PT600S'></MPD>").await;
        }
        assert_eq!(a.put(name, ended(first_s)).await, "duplicate");
        assert_eq!(b.put(name, ended(last_s)).await, "");
    }
    eventually("the whole length", async || {
        ensure!(get(&a.address, "shorter.mpd").await.text() == ended(20), "it is cut short");
        Ok(())
    })
    .await;
    assert_eq!(get(&a.address, "longer.mpd").await.text(), ended(20));
}

#[tokio::test]
async fn a_manifest_with_no_timeline_ends_if_a_lagging_rival_dies() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let live = "<MPD type='dynamic' maxSegmentDuration='PT4S'></MPD>";
    let ended = r#"<MPD mediaPresentationDuration="PT20.000S" maxSegmentDuration="PT4S"></MPD>"#;
    // In the first stream the rival dies before the end.
    for name in ["early.mpd", "late.mpd"] {
        for (encoder, text) in [(&a, live), (&b, live), (&a, ended)] {
            encoder.put(name, text).await;
        }
    }
    for _ in 0..3 {
        sleep(Duration::from_millis(1500)).await;
        b.put("late.mpd", live).await;
    }
    let has_ended = async |name| {
        ensure!(get(&a.address, name).await.text() == ended, "{name} is live");
        Ok(())
    };
    eventually("the first end", async || has_ended("early.mpd").await).await;
    // The rival counts as gone after 8 s of silence.
    let end = eventually("the second end", async || has_ended("late.mpd").await);
    let verdict = timeout(Duration::from_secs(12), end).await.context("it has no end");
    expect_failure("lagging-spare-loses-the-end", "has no end", verdict);
}
