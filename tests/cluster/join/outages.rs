//! Segments that leave an input's playlist before they have been copied.

use anyhow::ensure;
use rustix::process::Signal;

use super::viewer::Viewer;
use super::{
    JOIN, TIMELESS, between, dated, listing, log, metric, put, put_segments, says, start, time,
    until_acted_on, until_has,
};
use crate::harness::{
    BUCKET, Cluster, Following, Process, eventually, fails, shardwright, succeeds,
};

/// Adds segments up to an end, and lists the last three.
async fn add(cluster: &Cluster, from: u64, end: u64) {
    put_segments(cluster, "a", from..end).await;
    put(cluster, "a/index.m3u8", listing(TIMELESS, end - 3..end, &dated(TIMELESS * (end - 3))))
        .await;
}

/// Joins `a/` into a bucket of its own, whose quota can hold up all copies.
async fn start_apart(cluster: &Cluster) -> Process {
    cluster.client().create_bucket("out").await.unwrap();
    JOIN.start(cluster, &format!("out/ --input {BUCKET}/a/ --window 1d --metrics 127.0.0.1:0"))
}

async fn quota(cluster: &Cluster, objects: &str) {
    let arguments = format!("bucket quota out --objects {objects} --cluster");
    succeeds(shardwright(&arguments).arg(cluster.site.dir())).await;
}

async fn until_listed(cluster: &Cluster, number: u64) -> String {
    eventually("the segment", async || {
        let found = cluster.client().get("out", "index.m3u8").await?;
        let text = String::from_utf8(found.map(|it| it.bytes).unwrap_or_default().into())?;
        ensure!(text.contains(&time(TIMELESS * number)), "{text}\n{}", log(cluster));
        Ok(text)
    })
    .await
}

/// It has read a version once an attempt that began after it has failed.
async fn until_read(cluster: &Cluster) {
    let failures = metric(cluster, "failures_total").await.unwrap();
    eventually("two failures", async || {
        ensure!(metric(cluster, "failures_total").await? >= failures + 2.0);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn what_is_listed_while_nothing_can_be_copied_is_published_afterwards() {
    let cluster = Cluster::new(1).await;
    add(&cluster, 0, 3).await;
    let _join = start_apart(&cluster).await;
    until_listed(&cluster, 2).await;
    quota(&cluster, "1").await;
    for end in [5, 7] {
        add(&cluster, end - 2, end).await;
        until_read(&cluster).await;
    }
    add(&cluster, 7, 9).await;
    quota(&cluster, "none").await;
    let joined = until_listed(&cluster, 8).await;
    assert!(
        joined.matches("#EXTINF").count() == 9 && !joined.contains("DISCONTINUITY\n"),
        "{joined}"
    );
}

#[tokio::test]
async fn so_it_is_if_the_next_run_has_been_listed_by_then() {
    let cluster = Cluster::new(1).await;
    add(&cluster, 0, 3).await;
    let _join = start_apart(&cluster).await;
    until_listed(&cluster, 2).await;
    quota(&cluster, "1").await;
    for (from, end) in [(3, 5), (5, 7), (20, 23), (23, 25)] {
        add(&cluster, from, end).await;
        until_read(&cluster).await;
    }
    quota(&cluster, "none").await;
    let joined = until_listed(&cluster, 24).await;
    let expected = Vec::from_iter((0..7).chain(20..25).map(|it| time(TIMELESS * it)));
    assert_eq!(between(&joined, "DATE-TIME:", "\n"), expected);
}

#[tokio::test]
async fn a_segment_whose_name_is_used_again_before_it_can_be_copied_is_left_out() {
    const RING: u64 = 5;
    let cluster = Cluster::new(1).await;
    let store = async |number: u64| {
        put(&cluster, &format!("a/{}.ts", number % RING), number.to_string()).await;
    };
    let add = async |from: u64, end: u64| {
        let mut playlist = listing(TIMELESS, end - 3..end - 3, &dated(TIMELESS * (end - 3)));
        playlist
            .extend((end - 3..end).map(|it| format!("#EXTINF:{TIMELESS},\n{}.ts\n", it % RING)));
        for number in from..end {
            store(number).await;
        }
        put(&cluster, "a/index.m3u8", playlist).await;
    };
    add(0, 3).await;
    let _join = start_apart(&cluster).await;
    until_listed(&cluster, 2).await;
    quota(&cluster, "1").await;
    for end in [5, 7, 9] {
        add(end - 2, end).await;
        until_read(&cluster).await;
    }
    // No playlist says that this has replaced segment 4.
    store(9).await;
    until_read(&cluster).await;
    quota(&cluster, "none").await;
    let joined = until_listed(&cluster, 8).await;
    let mut held = Vec::new();
    for uri in joined.lines().filter(|it| !it.starts_with('#')) {
        let bytes = cluster.client().get("out", uri).await.unwrap().unwrap().bytes;
        held.push(str::from_utf8(&bytes).unwrap().parse::<u64>().unwrap());
    }
    let expected = [0, 1, 2, 5, 6, 7, 8];
    assert_eq!(held, expected, "{joined}");
    assert_eq!(between(&joined, "DATE-TIME:", "\n"), expected.map(|it| time(TIMELESS * it)));
    says(&cluster, "lacks segments before its segment 3").await;
}

#[tokio::test]
async fn what_was_listed_while_no_join_ran_is_reported_and_no_clip_crosses_it() {
    let cluster = Cluster::new(1).await;
    add(&cluster, 0, 3).await;
    let mut join = start(&cluster, "--window 1d");
    until_has(&cluster, "out/index.m3u8", "copies/2-").await;
    assert!(join.stop(Signal::TERM).await.success());
    add(&cluster, 3, 8).await;
    let _join = start(&cluster, "--window 1d");
    until_has(&cluster, "out/index.m3u8", &time(7 * TIMELESS)).await;
    let clip = |from: u64| {
        let span = format!("--from {} --to {}", time(from * TIMELESS), time(8 * TIMELESS));
        Following("clip")
            .command(&cluster, &format!("{BUCKET}/out/index.m3u8 {BUCKET}/clip/ {span}"))
    };
    let said = fails(&mut clip(0)).await;
    assert!(said.contains("has segments missing between its segments 2 and 3"), "{said}");
    succeeds(&mut clip(5)).await;
    says(&cluster, "index.m3u8 lacks segments before its segment 3").await;
}

#[tokio::test]
async fn a_backlog_whose_segments_all_pass_its_playlists_is_published_across_a_restart() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "--window 1d");
    put_segments(&cluster, "a", 0..4).await;
    put(&cluster, "a/index.m3u8", listing(TIMELESS, 2..4, &dated(2 * TIMELESS))).await;
    let mut viewer = Viewer::new(&cluster, "index");
    viewer.until_shown(&cluster, "a:3;").await;
    put_segments(&cluster, "a", 4..6).await;
    for number in 0..2 {
        put(&cluster, &format!("a/{number}.ts"), format!("again:{number};")).await;
    }
    for (numbers, from, last) in [(3..6, 3, "a:5;"), (0..1, 6, "again:0;"), (0..2, 6, "again:1;")] {
        put(&cluster, "a/index.m3u8", listing(TIMELESS, numbers, &dated(from * TIMELESS))).await;
        viewer.until_shown(&cluster, last).await;
    }
    assert_eq!(viewer.shown(), "a:2;a:3;a:4;a:5;|again:0;again:1;");
}

#[tokio::test]
async fn a_runs_last_segment_that_came_late_is_not_taken_for_the_next_runs() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "--window 1d --metrics 127.0.0.1:0");
    let mut viewer = Viewer::new(&cluster, "index");
    for run in 0..2 {
        let list = async |end| {
            put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..end, &dated(2 * run * TIMELESS)))
                .await;
        };
        put(&cluster, "a/0.ts", format!("{run}:0;")).await;
        list(1).await;
        viewer.until_shown(&cluster, &format!("{run}:0;")).await;
        list(2).await;
        until_acted_on(&cluster).await;
        put(&cluster, "a/1.ts", format!("{run}:1;")).await;
        viewer.until_shown(&cluster, &format!("{run}:1;")).await;
    }
    assert_eq!(viewer.shown(), "0:0;0:1;|1:0;1:1;");
}

#[tokio::test]
async fn segments_that_are_first_sent_half_written_and_a_file_that_is_listed_again_are_kept() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "--window 1d --metrics 127.0.0.1:0");
    put(&cluster, "a/empty.ts", "-;").await;
    let names = ["0", "1", "2", "3", "empty", "5", "6", "7", "empty", "9", "10"];
    for (number, name) in names.iter().enumerate() {
        put(&cluster, &format!("a/{}.ts", number + 1), "half").await;
        put(&cluster, &format!("a/{number}.ts"), format!("{name};")).await;
        let first = number.saturating_sub(2);
        let mut playlist = listing(TIMELESS, first as u64..first as u64, "");
        playlist.extend(
            names[first..=number].iter().map(|it| format!("#EXTINF:{TIMELESS},\n{it}.ts\n")),
        );
        put(&cluster, "a/index.m3u8", playlist).await;
        until_acted_on(&cluster).await;
    }
    let mut viewer = Viewer::new(&cluster, "index");
    viewer.until_shown(&cluster, "10;").await;
    assert_eq!(viewer.shown(), "0;1;2;3;-;5;6;7;-;9;10;");
}

#[tokio::test]
async fn a_run_that_replaces_all_the_last_ones_files_before_its_last_playlist_is_kept() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "--window 1d");
    let mut viewer = Viewer::new(&cluster, "index");
    put_segments(&cluster, "a", 0..4).await;
    put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..4, &dated(0))).await;
    viewer.until_shown(&cluster, "a:3;").await;
    put_segments(&cluster, "a", [4]).await;
    for number in 0..4 {
        put(&cluster, &format!("a/{number}.ts"), format!("again:{number};")).await;
    }
    for (end, from, last) in [(5, 0, "a:4;"), (4, 5, "again:3;")] {
        put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..end, &dated(from * TIMELESS))).await;
        viewer.until_shown(&cluster, last).await;
    }
    let shown = viewer.shown();
    assert!(shown.ends_with("a:4;|again:0;again:1;again:2;again:3;"), "{shown}");
}
