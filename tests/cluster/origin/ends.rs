//! What becomes of an end that is ignored.

use anyhow::ensure;

use super::redundant::Encoder;
use super::{ENDLIST, get, playlist, up_to};
use crate::harness::{Cluster, expect_failure};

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
