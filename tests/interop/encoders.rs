//! Encoders that can set no header, and so have their token in the URL.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use shardwright_client::LogQuery;

use crate::aws::require;
use crate::harness::{BUCKET, Cluster, eventually, shardwright, succeeds};

pub const SEGMENTS: usize = 4;

/// A cluster, a token for `live/`, and a film to publish there in segments of one second.
pub struct Studio {
    pub cluster: Cluster,
    pub token: String,
    pub film: PathBuf,
    /// Where it is published to.
    pub address: String,
}

impl Studio {
    pub async fn new() -> Studio {
        require("ffmpeg", "ffmpeg", &["-version"]);
        let cluster = Cluster::new(3).await;
        let mut create = shardwright(&format!("token create --bucket {BUCKET} --prefix live/"));
        let token = succeeds(create.env("SHARDWRIGHT_CLUSTER", cluster.site.dir())).await;
        let film = cluster.site.path("film.mp4");
        let source = "-f lavfi -i testsrc2=size=320x180:rate=25 -c:v libx264 -preset ultrafast";
        succeeds(ffmpeg(&format!("{source} -g 25 -t {SEGMENTS}")).arg(&film)).await;
        Studio { address: cluster.endpoint(1).into(), cluster, token: token.trim().into(), film }
    }

    pub fn url(&self, name: &str) -> String {
        format!("http://encoder:{}@{}/{BUCKET}/live/{name}", self.token, self.address)
    }

    /// The media type and the bytes of an object. ffmpeg exits without waiting for its last writes.
    pub async fn stored(&self, name: &str) -> (String, Vec<u8>) {
        let (client, key) = (self.cluster.client(), format!("live/{name}"));
        let object = eventually(name, async || client.get(BUCKET, &key).await?.context("absent"));
        let object = object.await;
        (object.info.content_type.unwrap_or_default(), object.bytes.to_vec())
    }

    pub async fn assert_every_frame_is_stored(&self, directory: &str) {
        let mut joined = self.stored(&format!("{directory}/init.mp4")).await.1;
        for number in 1..=SEGMENTS {
            let (media_type, bytes) = self.stored(&format!("{directory}/{number}.m4s")).await;
            assert_eq!(media_type, "video/iso.segment");
            joined.extend(bytes);
        }
        let seen = self.cluster.site.path("seen.mp4");
        fs::write(&seen, joined).unwrap();
        let frames = async |path| succeeds(ffmpeg("-i").arg(path).args(["-f", "md5", "-"])).await;
        assert_eq!(frames(&seen).await, frames(&self.film).await);
    }

    async fn assert_manifest_hides_token(&self, name: &str, expected_type: &str) {
        let (media_type, bytes) = self.stored(name).await;
        assert_eq!(media_type, expected_type);
        let text = String::from_utf8(bytes).unwrap();
        assert!(!text.is_empty() && !text.contains(&self.token), "{text}");
    }
}

pub fn ffmpeg(arguments: &str) -> Command {
    let mut command = Command::new("ffmpeg");
    command.args(["-nostdin", "-loglevel", "error"]).args(arguments.split_whitespace());
    command.env("no_proxy", "127.0.0.1");
    command
}

#[tokio::test]
async fn ffmpegs_dash_muxer_publishes_with_a_token_in_its_url() {
    let studio = Studio::new().await;
    let dash = "-c copy -f dash -seg_duration 1 -method PUT \
        -init_seg_name init.mp4 -media_seg_name $Number$.m4s";
    for (directory, options) in [("challenged", ""), ("unasked", "-http_opts auth_type=basic")] {
        let manifest = format!("{directory}/stream.mpd");
        let mut command = ffmpeg("-i");
        command.arg(&studio.film).args(dash.split_whitespace()).args(options.split_whitespace());
        succeeds(command.arg(studio.url(&manifest))).await;
        studio.assert_every_frame_is_stored(directory).await;
        studio.assert_manifest_hides_token(&manifest, "application/dash+xml").await;
    }
}

#[tokio::test]
async fn ffmpegs_hls_muxer_loses_nothing_to_a_paused_server_and_its_last_playlist_stays() {
    let mut studio = Studio::new().await;
    let url = format!("http://{}/{BUCKET}/live", studio.cluster.endpoint(1));
    let mut command = ffmpeg("-i");
    command.arg(&studio.film).args("-c copy -f hls -hls_time 1 -method PUT".split(' '));
    command.args(["-headers", &format!("Authorization: Bearer {}\r\n", studio.token)]);
    command.args(["-hls_segment_filename", &format!("{url}/%d.ts")]);
    studio.cluster.pause(&[1]);
    succeeds(command.arg(format!("{url}/index.m3u8"))).await;
    studio.cluster.resume(&[1]);

    let client = studio.cluster.client();
    let keys = eventually("a playlist for each segment", async || {
        let lines = client.read_log(LogQuery::from(1)).await?.into_iter();
        let keys = lines.filter_map(|line| Some(line.key?.strip_prefix("live/")?.to_owned()));
        let keys: Vec<_> = keys.collect();
        ensure!(keys.len() == 2 * SEGMENTS, "{keys:?}");
        Ok(keys)
    })
    .await;
    assert_eq!(keys.last().unwrap(), "index.m3u8", "{keys:?}");
    let playlist = studio.stored("index.m3u8").await.1;
    assert!(playlist.ends_with(b"#EXT-X-ENDLIST\n"), "{}", String::from_utf8_lossy(&playlist));
}

#[tokio::test]
async fn shaka_packager_publishes_with_a_token_in_its_urls() {
    require("Shaka Packager", "packager", &["--version"]);
    let studio = Studio::new().await;
    let url = |name: &str| studio.url(&format!("shaka/{name}"));
    let stream = format!(
        "in={},stream=video,init_segment={},segment_template={},playlist_name=video.m3u8",
        studio.film.display(),
        url("init.mp4"),
        url("$Number$.m4s"),
    );
    let mut packager = Command::new("packager");
    packager.env("no_proxy", "127.0.0.1").args([&stream, "--segment_duration", "1"]);
    packager.args(["--mpd_output", &url("stream.mpd"), "--hls_playlist_type", "LIVE"]);
    succeeds(packager.args(["--hls_master_playlist_output", &url("master.m3u8")])).await;

    studio.assert_every_frame_is_stored("shaka").await;
    studio.assert_manifest_hides_token("shaka/stream.mpd", "application/dash+xml").await;
    for playlist in ["shaka/master.m3u8", "shaka/video.m3u8"] {
        studio.assert_manifest_hides_token(playlist, "application/vnd.apple.mpegurl").await;
    }
}
