//! What is not known to be whole is not published.

use anyhow::ensure;
use rustix::process::Signal;

use super::{
    CLIP, Encoder, PAGES, RECORD, assert_empty, clip, span, start, until_recorded, until_shown,
};
use crate::harness::{BUCKET, Cluster, eventually, fails, succeeds};

#[tokio::test]
async fn a_growing_clip_waits_for_a_record_that_is_behind_at_a_restart() {
    let cluster = Cluster::new(1).await;
    let (record, mut encoder) = (start(&cluster), Encoder::new(&cluster, 1));
    encoder.add(1).await;
    until_recorded(&cluster).await;
    let _clip = CLIP.start(&cluster, &span("again", 0, None));
    until_shown(&cluster, "@/again/index.m3u8", "[1]0;").await;

    record.pause();
    encoder.restart(0);
    // Its first playlist begins at a high number, and after a pause.
    encoder.add(5).await;
    CLIP.says(&cluster, "waiting for `record`").await;
    record.signal(Signal::CONT);
    until_shown(&cluster, "@/again/index.m3u8", "[1]0;|[2]10;").await;
}

#[tokio::test]
async fn the_end_of_a_run_that_nobody_recorded_is_missing_although_the_next_begins_at_zero() {
    // `record` comes back to the next run's segments, or to a playlist that has none yet.
    for listed in [2, 0] {
        let cluster = Cluster::new(1).await;
        // Only the second copy serves metrics, so that the log has one address.
        let mut record = RECORD.start(&cluster, &format!("{BUCKET}/live/"));
        let mut encoder = Encoder::new(&cluster, 3);
        encoder.add(2).await;
        eventually("the record", async || {
            ensure!(!encoder.client.list_all(BUCKET, PAGES).await?.is_empty());
            Ok(())
        })
        .await;
        assert!(record.stop(Signal::TERM).await.success());
        encoder.add(3).await;
        encoder.restart(0);
        encoder.add(listed).await;
        let _record = start(&cluster);
        until_recorded(&cluster).await;
        encoder.add(1).await;
        until_recorded(&cluster).await;
        let said = fails(&mut clip(&cluster, "out", 0, 12)).await;
        assert!(said.contains("missing between its segments 1 and 0"), "{said}");
        assert_empty(&cluster.client(), "out/").await;
        succeeds(&mut clip(&cluster, "out", 10, 12)).await;
    }
}

#[tokio::test]
async fn a_later_runs_file_does_not_stand_in_for_one_without_a_fingerprint() {
    let cluster = Cluster::new(1).await;
    let (client, mut encoder) = (cluster.client(), Encoder::new(&cluster, 4));
    let refuses = async |name: &str, from_s| {
        let said = fails(&mut clip(&cluster, "out", from_s, from_s + 2)).await;
        assert!(said.contains(&format!("{name} is missing: its key was written after")), "{said}");
        assert_empty(&client, "out/").await;
    };
    encoder.add(4).await;
    client.delete(BUCKET, "live/index-1-0.m4s").await.unwrap();
    encoder.put("index-1-1.m4s", "later".into()).await;
    refuses("index-1-1.m4s", 2).await;

    let _record = start(&cluster);
    until_recorded(&cluster).await;
    encoder.put("index-1-0.m4s", "later".into()).await;
    refuses("index-1-0.m4s", 0).await;
    refuses("index-1-1.m4s", 2).await;
    succeeds(&mut clip(&cluster, "out", 4, 8)).await;
}
