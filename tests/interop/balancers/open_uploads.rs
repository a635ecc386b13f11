//! Uploads that stay open beside a live stream, and must not stop it.

use anyhow::ensure;

use super::Balancer;
use super::order::{FFMPEG, send_alone, start, write};
use crate::harness::streams::Broadcast;
use crate::harness::{BUCKET, Cluster, eventually};

/// Begins an upload as ffmpeg does.
async fn begin(balancer: &Balancer, token: &str, key: &str) -> Broadcast {
    let mut upload = Broadcast::begin(&balancer.address, token, key, FFMPEG).await;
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

#[tokio::test]
async fn a_dash_manifest_is_published_beside_a_long_recording() {
    let (cluster, token, balancer) = start().await;
    let mut recording = begin(&balancer, &token, "live/recording.ts").await;
    let mpd = "<MPD><SegmentTemplate media='chunk-$RepresentationID$-$Number%05d$.m4s'/></MPD>";
    send_alone(&balancer, &write("PUT", "s.mpd", &token, mpd)).await;
    until_stored_beside(&mut recording, &cluster, "live/s.mpd", mpd).await;
    assert_eq!(recording.finish().await, 200);
}
