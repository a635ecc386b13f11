//! Epoch-locked encoders that stop, lag or lose a segment.

use anyhow::ensure;

use super::viewer::Viewer;
use super::{END, Encoder, TIMELESS, listing, put, put_segments, start};
use crate::harness::{Cluster, eventually};

#[tokio::test]
async fn a_backlog_that_comes_after_the_others_is_not_shown_again() {
    // The second encoder stopped just before the first, or long before.
    for end in [8, 4] {
        let cluster = Cluster::new(1).await;
        let mut viewer = Viewer::new(&cluster, "index");
        for name in ["b", "a"] {
            put_segments(&cluster, name, 0..2).await;
            put(&cluster, &format!("{name}/index.m3u8"), listing(TIMELESS, 0..2, "")).await;
        }
        let _join = start(&cluster, "--epoch-locked");
        viewer.until_shown(&cluster, "a:1;").await;
        put_segments(&cluster, "a", 2..9).await;
        put_segments(&cluster, "b", 2..end).await;
        put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..9, "") + END).await;
        viewer.until_shown(&cluster, "a:7;").await;
        put(&cluster, "b/index.m3u8", listing(TIMELESS, 0..end, "") + END).await;
        viewer.until(&cluster, "the end", |it| it.has_ended() || it.seen().len() > 9).await;
        assert_eq!(viewer.shown(), String::from_iter((0..9).map(|it| format!("a:{it};"))));
    }
}

#[tokio::test]
async fn a_stop_inside_a_segment_costs_only_the_parts_up_to_the_next_key_frame() {
    let cluster = Cluster::new(1).await;
    let [mut a, mut b] = ["a", "b"].map(|it| Encoder {
        parts: 3,
        are_parts_independent: false,
        ..Encoder::new(&cluster, it, TIMELESS)
    });
    let mut viewer = Viewer::new(&cluster, "index");
    b.add(4).await;
    let last = a.add(4).await;
    let _join = start(&cluster, "--epoch-locked");
    viewer.until_shown(&cluster, &last).await;
    a.end().await;
    viewer.until_shown(&cluster, &b.add(4).await).await;
    assert_eq!(viewer.shown(), "[a1]a1:0.0;a1:0.1;a1:0.2;a1:1.0;|[b1]b1:2.0;b1:2.1;");
}

#[tokio::test]
async fn a_segment_that_both_have_lost_is_passed_over_while_they_run() {
    let cluster = Cluster::new(1).await;
    let mut viewer = Viewer::new(&cluster, "index");
    let add = async |number| {
        for name in ["a", "b"] {
            put_segments(&cluster, name, Some(number).filter(|&it| it != 1)).await;
            let playlist = listing(1, 0..number + 1, "#EXT-X-PLAYLIST-TYPE:EVENT\n");
            put(&cluster, &format!("{name}/index.m3u8"), playlist).await;
        }
    };
    add(0).await;
    let _join = start(&cluster, "--epoch-locked");
    viewer.until_shown(&cluster, ":0;").await;
    let mut number = 0;
    eventually("the stream to go on", async || {
        number += 1;
        add(number).await;
        viewer.look().await?;
        ensure!(viewer.seen().len() > 1);
        Ok(())
    })
    .await;
    assert!(viewer.seen()[1].3.ends_with(":2;"), "{}", viewer.shown());
}
