//! Segments that leave an input's playlist before they have been copied.

use anyhow::ensure;
use rustix::process::Signal;

use super::{
    JOIN, TIMELESS, dated, listing, log, metric, put, put_segments, says, start, time, until_has,
};
use crate::harness::{BUCKET, Cluster, Following, eventually, fails, shardwright, succeeds};

/// Adds segments up to an end, and lists the last three.
async fn add(cluster: &Cluster, from: u64, end: u64) {
    put_segments(cluster, "a", from..end).await;
    put(cluster, "a/index.m3u8", listing(TIMELESS, end - 3..end, &dated(TIMELESS * (end - 3))))
        .await;
}

#[tokio::test]
async fn what_is_listed_while_nothing_can_be_copied_is_published_afterwards() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    client.create_bucket("out").await.unwrap();
    let quota = async |objects: &str| {
        let arguments = format!("bucket quota out --objects {objects} --cluster");
        succeeds(shardwright(&arguments).arg(cluster.site.dir())).await;
    };
    let until_listed = async |number: u64| {
        eventually("the segment", async || {
            let text =
                client.get("out", "index.m3u8").await?.map(|it| it.bytes).unwrap_or_default();
            let text = String::from_utf8(text.into())?;
            ensure!(text.contains(&time(TIMELESS * number)), "{text}\n{}", log(&cluster));
            Ok(text)
        })
        .await
    };
    add(&cluster, 0, 3).await;
    let _join = JOIN
        .start(&cluster, &format!("out/ --input {BUCKET}/a/ --window 1d --metrics 127.0.0.1:0"));
    until_listed(2).await;
    quota("1").await;
    for end in [5, 7] {
        add(&cluster, end - 2, end).await;
        // It has read that version once an attempt that began after it has failed.
        let failures = metric(&cluster, "failures_total").await.unwrap();
        eventually("two failures", async || {
            ensure!(metric(&cluster, "failures_total").await? >= failures + 2.0);
            Ok(())
        })
        .await;
    }
    add(&cluster, 7, 9).await;
    quota("none").await;
    let joined = until_listed(8).await;
    assert!(
        joined.matches("#EXTINF").count() == 9 && !joined.contains("DISCONTINUITY\n"),
        "{joined}"
    );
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
