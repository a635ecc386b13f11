//! Tracks and playlists that are not plain audio or video, and what else an encoder writes as it runs.

use std::time::{Duration, Instant};

use anyhow::ensure;

use super::viewer::Viewer;
use super::{
    TIMELESS, between, listing, log, put, put_segments, start, text, until_acted_on, until_has,
};
use crate::harness::{BUCKET, Cluster, eventually};

const RUNNING: &str = "type='dynamic' minimumUpdatePeriod='PT900S'";
pub const VIDEO: &str = "height='360'>";

/// An adaptation set whose files are `KIND/NUMBER.ts`. `more` closes its tag.
pub fn set(kind: &str, more: &str, seconds: u64, numbers: std::ops::Range<u64>) -> String {
    let first = numbers.start;
    let slots =
        String::from_iter(numbers.map(|it| format!("<S t='{}' d='{seconds}'/>", it * seconds)));
    format!(
        "<AdaptationSet {more}<SegmentTemplate media='{kind}/$Number$.ts' startNumber='{first}'>\
         <SegmentTimeline>{slots}</SegmentTimeline></SegmentTemplate><Representation id='{kind}'/></AdaptationSet>"
    )
}

pub fn manifest(head: &str, period: &str) -> String {
    format!("<MPD {head}><Period id='0'>{period}</Period></MPD>")
}

#[tokio::test]
async fn slow_subtitles_and_previews_hold_up_neither_the_video_nor_a_takeover() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "");
    let trick =
        "height='90'><EssentialProperty schemeIdUri='http://dashif.org/guidelines/trickmode'/>";
    let slow =
        [("t", trick), ("i", "height='90' mimeType='image/jpeg'>"), ("s", "mimeType='text/vtt'>")];
    let add = async |name: &str, head: &str, number: u64| {
        put_segments(&cluster, &format!("{name}/v"), [number]).await;
        let mut sets = set("v", VIDEO, 600, 0..number + 1);
        for (kind, more) in slow {
            put_segments(&cluster, &format!("{name}/{kind}"), (number == 2).then_some(0)).await;
            sets += &set(kind, more, 1800, 0..(number + 1) / 3);
        }
        put(&cluster, &format!("{name}/stream.mpd"), manifest(head, &sets)).await;
    };
    for number in 0..5 {
        add("a", RUNNING, number).await;
        let joined =
            until_has(&cluster, "out/stream.mpd", &format!("d=\"600\" r=\"{number}\"")).await;
        assert_eq!(
            joined.matches("d=\"1800\"").count(),
            if number < 2 { 0 } else { 3 },
            "{joined}"
        );
        assert!(joined.contains("minimumUpdatePeriod=\"PT600.000S\""), "{joined}");
    }
    add("a", "type='static'", 5).await;
    until_has(&cluster, "out/stream.mpd", "d=\"600\" r=\"5\"").await;
    add("b", RUNNING, 0).await;
    until_has(&cluster, "out/stream.mpd", "start=\"PT3600.000S\"").await;
}

#[tokio::test]
async fn subtitles_that_are_listed_long_before_any_video_do_not_delay_its_period() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    let head = format!("{RUNNING} availabilityStartTime='2100-01-01T00:00:00Z'");
    let subtitles = set("s", "mimeType='text/vtt'>", 600, 0..5);
    put_segments(&cluster, "a/s", 0..5).await;
    put(&cluster, "a/stream.mpd", manifest(&head, &subtitles)).await;
    until_acted_on(&cluster).await;
    put_segments(&cluster, "a/v", [0]).await;
    put(&cluster, "a/stream.mpd", manifest(&head, &(set("v", VIDEO, 600, 0..1) + &subtitles)))
        .await;
    let joined = until_has(&cluster, "out/stream.mpd", "height").await;
    assert_eq!(between(&joined, " start=\"", "\""), ["PT0.000S"], "{joined}");
}

#[tokio::test]
async fn a_dead_encoder_is_left_in_its_videos_time_whatever_its_subtitles_last() {
    for options in ["", "--epoch-locked"] {
        let cluster = Cluster::new(1).await;
        let add = async |name: &str, number: u64| {
            put_segments(&cluster, &format!("{name}/v"), [number]).await;
            let sets =
                set("v", VIDEO, 1, 600..number + 1) + &set("s", "mimeType='text/vtt'>", 600, 0..1);
            put(&cluster, &format!("{name}/stream.mpd"), manifest(RUNNING, &sets)).await;
        };
        for name in ["b", "a"] {
            put_segments(&cluster, &format!("{name}/s"), [0]).await;
            add(name, 600).await;
        }
        let _join = start(&cluster, options);
        until_has(&cluster, "out/stream.mpd", "<Period").await;
        let mut number = 600;
        eventually("the other's video", async || {
            number += 1;
            add("b", number).await;
            ensure!(log(&cluster).contains(&format!("goes on from {BUCKET}/b/")));
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_segment_that_all_encoders_have_lost_is_passed_over_while_their_audio_goes_on() {
    for options in ["", "--epoch-locked"] {
        let cluster = Cluster::new(1).await;
        let add = async |number: u64| {
            for name in ["a", "b"] {
                put_segments(&cluster, &format!("{name}/v"), Some(number).filter(|&it| it != 1))
                    .await;
                put_segments(&cluster, &format!("{name}/s"), [number]).await;
                let sets = set("v", VIDEO, 1, 0..number + 1)
                    + &set("s", "audioSamplingRate='1'>", 1, 0..number + 1);
                put(&cluster, &format!("{name}/stream.mpd"), manifest(RUNNING, &sets)).await;
            }
        };
        add(0).await;
        let _join = start(&cluster, options);
        until_has(&cluster, "out/stream.mpd", "<Period").await;
        let mut number = 0;
        eventually("another period", async || {
            number += 1;
            add(number).await;
            ensure!(
                text(&cluster.client(), "out/stream.mpd").await?.matches("<Period").count() > 1
            );
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn events_keys_and_clocks_are_taken_from_each_version_and_events_move_with_their_period() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "");
    let list = async |name: &str, head: &str, numbers, version: u64| {
        let period = format!("<EventStream timescale='10'><Event id='{version}'/></EventStream>")
            + &set(
                "v",
                &format!("{VIDEO}<ContentProtection value='key-{version}'/>"),
                600,
                numbers,
            );
        let clocks = format!(
            "<UTCTiming schemeIdUri='urn:mpeg:dash:utc:direct:2014' value='frozen'/>\
             <UTCTiming value='https://time.example/{version}'/></MPD>"
        );
        put(
            &cluster,
            &format!("{name}/stream.mpd"),
            manifest(head, &period).replace("</MPD>", &clocks),
        )
        .await;
        until_has(&cluster, "out/stream.mpd", &format!("<Event id=\"{version}\"")).await
    };
    put_segments(&cluster, "a/v", [0]).await;
    for version in 1..3 {
        let joined = list("a", RUNNING, 0..1, version).await;
        assert_eq!(
            between(&joined, " value=\"", "\""),
            [format!("key-{version}"), format!("https://time.example/{version}")]
        );
    }
    list("a", "type='static'", 0..1, 3).await;
    put_segments(&cluster, "b/v", [2]).await;
    let joined = list("b", RUNNING, 2..3, 4).await;
    assert_eq!(
        between(&joined, "presentationTimeOffset=\"", "\""),
        ["0", "12000", "1200"],
        "{joined}"
    );
}

#[tokio::test]
async fn parts_that_are_ranges_of_a_growing_file_do_not_count_against_their_encoder() {
    let cluster = Cluster::new(1).await;
    let mut viewer = Viewer::new(&cluster, "index");
    let mut playlist = listing(TIMELESS, 0..1, "#EXT-X-PART-INF:PART-TARGET=3\n");
    put_segments(&cluster, "a", [0]).await;
    put(&cluster, "a/index.m3u8", &playlist).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, "a:0;").await;
    put_segments(&cluster, "b", [0]).await;
    put(&cluster, "b/index.m3u8", listing(TIMELESS, 0..1, "")).await;
    // That is longer than a part is waited for.
    let (began, mut parts) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(9) {
        playlist += &format!("#EXT-X-PART:DURATION=3,URI=\"1.ts\",BYTERANGE=\"1@{parts}\"\n");
        put(&cluster, "a/index.m3u8", &playlist).await;
        parts += 1;
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    put(&cluster, "a/1.ts", "x".repeat(parts)).await;
    put(&cluster, "a/index.m3u8", playlist + "#EXTINF:100,\n1.ts\n").await;
    viewer.until(&cluster, "another segment", |it| it.seen().len() > 1).await;
    assert!(viewer.shown().starts_with("a:0;x"), "{}", viewer.shown());
}

#[tokio::test]
async fn a_copied_i_frame_of_mpeg_ts_begins_with_its_files_tables() {
    let cluster = Cluster::new(1).await;
    let packet = |start: &str| format!("{start:.<188}");
    let tables = packet("G@\0\x10\0\0") + &packet("GP\0\x10\0\x02");
    let frame = |label: &str| packet(&format!("GA\0\x10\0\0\x01{label}"));
    put(&cluster, "a/0.ts", format!("{tables}{}{}", frame("first"), frame("second"))).await;
    let top = "#EXT-X-I-FRAMES-ONLY\n#EXT-X-BYTERANGE:188@564\n";
    put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..1, top)).await;
    let _join = start(&cluster, "");
    let mut viewer = Viewer::new(&cluster, "index");
    viewer.until_shown(&cluster, "second").await;
    assert_eq!(viewer.shown(), tables + &frame("second"));
}
