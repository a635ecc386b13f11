//! `record` and `clip`, between a real encoder and a real player.

use crate::aws::{configured, require, url};
use crate::harness::{Cluster, binary, succeeds};

async fn clip_what_ffmpeg_writes(segments: &str) {
    require("ffmpeg", "ffmpeg", &["-version"]);
    let mut cluster = Cluster::new(1).await;
    cluster.serving().await;
    let mut script = configured(&cluster, "python3");
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/record_ffmpeg.py"));
    succeeds(script.arg(binary()).arg(cluster.site.dir()).arg(url(&cluster, 0)).arg(segments))
        .await;
}

#[tokio::test]
async fn ffmpeg_decodes_every_frame_of_a_clip_of_fragmented_mp4() {
    clip_what_ffmpeg_writes("fmp4").await;
}

#[tokio::test]
async fn ffmpeg_decodes_every_frame_of_a_clip_of_transport_streams() {
    clip_what_ffmpeg_writes("mpegts").await;
}
