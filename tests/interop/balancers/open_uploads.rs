//! Uploads that stay open beside a live stream, and must not stop it.

use anyhow::ensure;

use super::order::{send_alone, start, write};
use super::{Balancer, PERSISTENT, Program, with_each_program};
use crate::harness::streams::Broadcast;
use crate::harness::{BUCKET, Cluster, eventually};

with_each_program!(a_dash_manifest_is_published_beside_a_long_recording,);

/// Begins an upload as ffmpeg does by default.
async fn begin(balancer: &Balancer, token: &str, key: &str) -> Broadcast {
    let headers = PERSISTENT.replace("keep-alive", "close");
    let mut upload = Broadcast::begin(&balancer.address, token, key, &headers).await;
    upload.send(b"x").await;
    upload
}

/// The upload goes on meanwhile, so no timeout ends it.
async fn until_stored_beside(upload: &mut Broadcast, cluster: &Cluster, key: &str, value: &str) {
    eventually(key, async || {
        upload.send(b"x").await;
        ensure!(cluster.client().get(BUCKET, key).await?.is_some_and(|it| it.bytes == value));
        Ok(())
    })
    .await;
}

async fn a_dash_manifest_is_published_beside_a_long_recording(program: Program) {
    let (cluster, token, balancer) = start(program).await;
    let mut recording = begin(&balancer, &token, "live/recording.ts").await;
    let mpd = "<MPD><SegmentTemplate media='chunk-$RepresentationID$-$Number%05d$.m4s'/></MPD>";
    send_alone(&balancer, &write("PUT", "s.mpd", &token, mpd)).await;
    until_stored_beside(&mut recording, &cluster, "live/s.mpd", mpd).await;
    assert_eq!(recording.finish().await, 200);
}

#[tokio::test]
async fn haproxy_stores_a_standbys_segment_while_the_first_encoders_upload_is_open() {
    let (cluster, token, balancer) = start(Program::Haproxy).await;
    let mut unfinished = begin(&balancer, &token, "live/1.m4s").await;
    send_alone(&balancer, &write("PUT", "1.m4s", &token, "standby")).await;
    until_stored_beside(&mut unfinished, &cluster, "live/1.m4s", "standby").await;
}
