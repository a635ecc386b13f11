//! Two ffmpegs under a redundant prefix, one of which stops in the middle of a segment.
//!
//! They take turns, and a segment has ten minutes of video, so nothing here depends on the time.

use std::process::Command;

use anyhow::ensure;

use crate::aws::require;
use crate::harness::{BUCKET, Cluster, Request, eventually, monitoring, shardwright, succeeds};

const FILM: &str = "-nostdin -loglevel error -f lavfi -i testsrc2=size=64x64:rate=0.1 -c:v libx264 \
                    -preset ultrafast -g 60 -method PUT";

#[tokio::test]
async fn the_stub_and_the_end_of_a_stopped_ffmpeg_give_way_to_the_others_stream() {
    require("ffmpeg", "ffmpeg", &["-version"]);
    let cluster = &Cluster::new(1).await;
    let run = async |line: String| {
        succeeds(shardwright(&line).arg("--cluster").arg(cluster.site.dir())).await
    };
    run(format!("bucket ingest {BUCKET} live/ --redundant")).await;
    run(format!("bucket open {BUCKET}")).await;
    let create = format!("token create --bucket {BUCKET} --prefix live/");
    let (a, b) = (run(create.clone()).await, run(create).await);
    // ffmpeg does not wait for its answers.
    let mut sent = 0;
    let mut publish = async |token: &str, target: &str, options: String, writes: u64| {
        let mut encoder = Command::new("ffmpeg");
        encoder.args(FILM.split(' ')).args(options.split(' '));
        encoder.args(["-headers", &format!("Authorization: Bearer {}\r\n", token.trim())]);
        succeeds(encoder.arg(format!("http://{target}"))).await;
        sent += writes;
        eventually("its writes", async || {
            let metrics = monitoring::watch(cluster, 0, "metrics").await;
            let series = metrics.lines().filter(|it| it.starts_with("shardwright_ingest_writes"));
            let done: u64 =
                series.filter_map(|it| it.rsplit(' ').next()?.parse::<u64>().ok()).sum();
            ensure!(done == sent, "{done} are done, not {sent}");
            Ok(())
        })
        .await
    };
    for (container, inits) in [("mpegts", 0), ("fmp4", 1)] {
        let target = format!("{}/{BUCKET}/live/{container}/a.m3u8", cluster.endpoint(0));
        let playlist = async || Request::get(&format!("http://{target}")).send().await.1;
        let hls = format!("-f hls -hls_time 600 -hls_segment_type {container}");
        publish(&b, &target, format!("-t 600 {hls} -hls_flags omit_endlist"), inits + 2).await;
        // Its stub has more bytes than the other's whole segment.
        publish(&a, &target, format!("-t 1100 -crf 1 {hls}"), inits + 4).await;
        let text = playlist().await;
        assert!(text.matches("#EXTINF").count() == 1 && !text.contains("ENDLIST"), "{text}");
        publish(&b, &target, format!("-t 1800 {hls}"), inits + 6).await;
        assert!(playlist().await.contains("ENDLIST"));
        let play = format!("-nostdin -loglevel error -i http://{target} -c copy -f framemd5 -");
        let frames = succeeds(Command::new("ffmpeg").args(play.split(' '))).await;
        assert_eq!(frames.lines().filter(|it| it.starts_with("0,")).count(), 180, "{container}");
    }
}
