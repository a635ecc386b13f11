//! What a front's backlog does: its files pass its playlists, which then come all at once.

use std::time::Duration;

use anyhow::ensure;

use super::tracks::{VIDEO, manifest, set};
use super::viewer::Viewer;
use super::{
    END, TIMELESS, between, dated, listing, log, metric, put, put_segments, start, text, time,
    until_acted_on, until_has,
};
use crate::harness::{BUCKET, Cluster, eventually};

const OPTIONS: &str = "--window 1d --metrics 127.0.0.1:0";

/// Stores a run's init segment, if it begins here, and its segments.
async fn store(cluster: &Cluster, run: &str, numbers: std::ops::Range<u64>) {
    if numbers.start == 0 {
        put(cluster, "a/init.mp4", run).await;
    }
    for number in numbers {
        put(cluster, &format!("a/{number}.ts"), format!("{run}:{number};")).await;
    }
}

/// Lists four segments of a run that has begun so many segments into the stream, if it has dates.
async fn list(cluster: &Cluster, began: Option<u64>, end: u64) {
    let first = end.saturating_sub(4);
    let date = began.map(|it| dated((it + first) * TIMELESS)).unwrap_or_default();
    let top = format!("#EXT-X-MAP:URI=\"init.mp4\"\n{date}");
    put(cluster, "a/index.m3u8", listing(TIMELESS, first..end, &top)).await;
    until_acted_on(cluster).await;
}

#[tokio::test]
async fn a_run_gets_neither_the_segments_nor_the_init_segment_of_the_next() {
    for (second, expected) in [
        (2, "[x]x:0;x:1;x:2;x:3;x:4;x:5;|[y]y:0;y:1;"),
        (7, "[x]x:0;x:1;x:2;|[y]y:0;y:1;y:2;y:3;y:4;y:5;y:6;"),
    ] {
        for is_dated in [true, false] {
            let cluster = Cluster::new(1).await;
            let (_join, mut viewer) = (start(&cluster, OPTIONS), Viewer::new(&cluster, "index"));
            store(&cluster, "x", 0..3).await;
            list(&cluster, is_dated.then_some(0), 3).await;
            viewer.until_shown(&cluster, "x:2;").await;
            store(&cluster, "x", 3..6).await;
            store(&cluster, "y", 0..second).await;
            for (began, end) in (4..=6).map(|it| (0, it)).chain((1..=second).map(|it| (6, it))) {
                list(&cluster, is_dated.then_some(began), end).await;
            }
            viewer.until_shown(&cluster, &format!("y:{};", second - 1)).await;
            assert_eq!(viewer.shown(), expected);
        }
    }
}

#[tokio::test]
async fn an_intro_that_opens_each_run_is_shown_each_time() {
    let cluster = Cluster::new(1).await;
    let (_join, mut viewer) = (start(&cluster, OPTIONS), Viewer::new(&cluster, "index"));
    put(&cluster, "a/0.ts", "intro;").await;
    for run in ["x", "y"] {
        for end in 1..=3 {
            store(&cluster, run, (end - 1).max(1)..end).await;
            let playlist = listing(TIMELESS, 0..end, "");
            let cut = if end > 1 { "0.ts\n#EXT-X-DISCONTINUITY\n" } else { "0.ts\n" };
            put(&cluster, "a/index.m3u8", playlist.replace("0.ts\n", cut)).await;
            until_acted_on(&cluster).await;
        }
        viewer.until_shown(&cluster, &format!("{run}:2;")).await;
    }
    assert_eq!(viewer.shown(), "intro;|x:1;x:2;|intro;|y:1;y:2;");
}

/// The manifest of a run that has begun so many segments into the stream, with these segments of video and audio.
fn both(began: u64, seconds: u64, numbers: std::ops::Range<u64>) -> String {
    let head = format!("type='dynamic' availabilityStartTime='{}'", time(began * seconds));
    let sets = [("v", VIDEO), ("s", "audioSamplingRate='1'>")]
        .map(|(kind, more)| set(kind, more, seconds, numbers.clone()));
    manifest(&head, &sets.concat())
}

/// The bytes of the output's segments of one kind, with `|` before each period.
async fn periods(cluster: &Cluster, kind: &str) -> anyhow::Result<String> {
    let (client, mut shown) = (cluster.client(), String::new());
    for base in between(&text(&client, "out/stream.mpd").await?, "\"copies\">", "<") {
        shown += "|";
        for copy in client.list_all(BUCKET, &format!("out/{base}{kind}/")).await? {
            shown += &text(&client, &copy.key).await?;
        }
    }
    Ok(shown)
}

async fn until_periods(cluster: &Cluster, expected: &str) {
    eventually(expected, async || {
        let shown = periods(cluster, "v").await?;
        ensure!(shown == expected, "{shown}\n{}", log(cluster));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn one_lost_segment_stops_no_track_although_each_manifest_adds_just_one() {
    for lost in ["a/v", "a/s"] {
        let cluster = Cluster::new(1).await;
        let (_join, mut number) = (start(&cluster, OPTIONS), 0);
        eventually("another period", async || {
            for track in ["a/v", "a/s"] {
                put_segments(&cluster, track, (track != lost || number != 1).then_some(number))
                    .await;
            }
            number += 1;
            put(&cluster, "a/stream.mpd", both(0, 1, 0..number)).await;
            until_has(&cluster, "out/stream.mpd", "<Period").await;
            until_acted_on(&cluster).await;
            let shown = periods(&cluster, &lost[2..]).await?;
            ensure!(
                shown.matches('|').count() == 2 && shown.contains(":2;"),
                "{shown}\n{}",
                log(&cluster)
            );
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_period_gets_no_file_of_the_next_run() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, OPTIONS);
    let store = async |run: &str, numbers: std::ops::Range<u64>| {
        if numbers.start == 0 {
            put(&cluster, "a/init.mp4", run).await;
        }
        for (number, kind) in numbers.flat_map(|it| [(it, "v"), (it, "s")]) {
            put(&cluster, &format!("a/{kind}/{number}.ts"), format!("{run}:{number};")).await;
        }
    };
    let list = async |began, end| {
        let text =
            both(began, TIMELESS, 0..end).replace(" media=", " initialization='init.mp4' media=");
        put(&cluster, "a/stream.mpd", text).await;
        until_acted_on(&cluster).await;
    };
    store("x", 0..2).await;
    list(0, 2).await;
    until_has(&cluster, "out/stream.mpd", "<Period").await;
    store("x", 2..6).await;
    store("y", 0..4).await;
    for (began, end) in (3..=6).map(|it| (0, it)).chain((1..=4).map(|it| (6, it))) {
        list(began, end).await;
    }
    until_periods(&cluster, "|x:0;x:1;|y:0;y:1;y:2;y:3;").await;
    assert!(metric(&cluster, "skips_total").await.unwrap() > 0.0);
}

#[tokio::test]
async fn a_change_to_an_encoder_whose_backlog_came_sooner_leaves_nothing_out() {
    let cluster = Cluster::new(1).await;
    let (_join, mut viewer) = (start(&cluster, OPTIONS), Viewer::new(&cluster, "index"));
    // The first segment is long, so that neither encoder is taken for silent. The others last a second.
    let start = time(0);
    let add = async |name: &str, number: u64, ends: bool| {
        put_segments(&cluster, name, [number]).await;
        put_segments(&cluster, &format!("{name}/v"), [number]).await;
        let top = format!("#EXT-X-PROGRAM-DATE-TIME:{start}\n");
        let mut playlist = listing(TIMELESS, 0..1, &top);
        playlist.extend((1..=number).map(|it| format!("#EXTINF:1,\n{it}.ts\n")));
        put(&cluster, &format!("{name}/index.m3u8"), playlist + if ends { END } else { "" }).await;
        let short = "<S d='1'/>".repeat(number as usize) + "</SegmentTimeline>";
        let video = set("v", VIDEO, TIMELESS, 0..1).replace("</SegmentTimeline>", &short);
        let kind = if ends { "static" } else { "dynamic" };
        let head = format!("type='{kind}' availabilityStartTime='{start}'");
        put(&cluster, &format!("{name}/stream.mpd"), manifest(&head, &video)).await;
        until_acted_on(&cluster).await;
    };
    add("a", 0, false).await;
    viewer.until_shown(&cluster, "a:0;").await;
    until_has(&cluster, "out/stream.mpd", "<Period").await;
    add("b", 0, false).await;
    // What they encode in this time waits in their fronts.
    tokio::time::sleep(Duration::from_secs(5)).await;
    for number in 1..=4 {
        add("b", number, false).await;
    }
    add("a", 1, true).await;
    add("b", 5, false).await;
    viewer.until_shown(&cluster, "b:5;").await;
    assert_eq!(viewer.shown(), "a:0;a:1;|b:2;b:3;b:4;b:5;");
    until_periods(&cluster, "|a/v:0;a/v:1;|b/v:2;b/v:3;b/v:4;b/v:5;").await;
}
