//! ffmpeg opens a connection for each write, has several open at once, and waits on none.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::ensure;
use shardwright_client::LogQuery;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::{playlist, run};
use crate::harness::{BUCKET, Cluster, eventually};

const SEGMENTS: u64 = 60;
const END: &str = "0\r\n\r\n";

/// It has at most one write open for each purpose.
struct Ffmpeg {
    address: String,
    token: String,
    connections: HashMap<&'static str, TcpStream>,
}

impl Ffmpeg {
    async fn new(cluster: &Cluster) -> Ffmpeg {
        let token = run(cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
        Ffmpeg { address: cluster.endpoint(0).into(), token, connections: HashMap::new() }
    }

    async fn send(&mut self, on: &'static str, text: &str) {
        if !self.connections.contains_key(on) {
            let stream = TcpStream::connect(&self.address).await.unwrap();
            stream.set_nodelay(true).unwrap();
            self.connections.insert(on, stream);
        }
        self.connections.get_mut(on).unwrap().write_all(text.as_bytes()).await.unwrap();
        if text == END {
            self.connections.remove(on);
        }
    }

    /// Sends all of a request but its end.
    async fn begin(&mut self, on: &'static str, method: &str, name: &str, value: &str) {
        let mut text = format!(
            "{method} /{BUCKET}/live/{name} HTTP/1.1\r\nTransfer-Encoding: chunked\r\nHost: h\r\n\
             User-Agent: Lavf/63.1.100\r\nConnection: close\r\nAuthorization: Bearer {}\r\n\r\n",
            self.token
        );
        if !value.is_empty() {
            text += &format!("{:x}\r\n{value}\r\n", value.len());
        }
        self.send(on, &text).await;
    }

    async fn write(&mut self, on: &'static str, method: &str, name: &str, value: &str) {
        self.begin(on, method, name, value).await;
        self.send(on, END).await;
    }

    async fn put_segment(&mut self, number: u64) {
        self.write("segments", "PUT", &format!("{number}.ts"), "value").await;
    }

    async fn list(&mut self, on: &'static str, segments: u64) {
        self.write(on, "PUT", "a.m3u8", &playlist(segments.saturating_sub(3)..segments, "")).await;
    }
}

/// The names in the log, once it has so many.
async fn written(cluster: &Cluster, count: u64) -> Vec<String> {
    eventually("the writes", async || {
        let lines = cluster.client().read_log(LogQuery::from(1)).await?;
        let names = lines.iter().filter_map(|line| line.key.as_deref()?.strip_prefix("live/"));
        let names = Vec::from_iter(names.map(String::from));
        ensure!(names.len() as u64 >= count, "the log has {}", names.len());
        Ok(names)
    })
    .await
}

#[tokio::test]
async fn a_fast_muxer_leaves_no_segment_undeleted_and_lists_none_early() {
    let cluster = Cluster::new(1).await;
    let mut ffmpeg = Ffmpeg::new(&cluster).await;
    for number in 0..SEGMENTS {
        ffmpeg.put_segment(number).await;
        ffmpeg.list("playlists", number + 1).await;
        ffmpeg.begin("deletes", "DELETE", &format!("{number}.ts"), "").await;
        if number % 20 == 0 {
            // The server catches up, with the delete still open.
            written(&cluster, 3 * number + 2).await;
        }
        ffmpeg.send("deletes", END).await;
    }
    let names = written(&cluster, 3 * SEGMENTS).await;
    let left = cluster.client().list_all(BUCKET, "live/").await.unwrap();
    assert_eq!(left.len(), 1, "segments are left: {names:?}");
    let versions = (0..names.len()).filter(|&at| names[at] == "a.m3u8");
    for (number, at) in versions.enumerate() {
        assert!(
            names[..at].contains(&format!("{number}.ts")),
            "{number} is listed early: {names:?}"
        );
    }
}

#[tokio::test]
async fn a_delete_follows_a_put_that_a_frozen_server_has_held_back() {
    let mut cluster = Cluster::new(1).await;
    let mut ffmpeg = Ffmpeg::new(&cluster).await;
    cluster.pause(&[0]);
    for name in (0..SEGMENTS).map(|number| format!("{number}.ts")) {
        ffmpeg.write("segments", "PUT", &name, &"x".repeat(10_000)).await;
        ffmpeg.write("deletes", "DELETE", &name, "").await;
    }
    cluster.resume(&[0]);
    let names = written(&cluster, 2 * SEGMENTS).await;
    assert!(cluster.client().list_all(BUCKET, "live/").await.unwrap().is_empty(), "{names:?}");
}

/// The DASH muxer opens a segment's request just after the playlists that list the one before.
#[tokio::test]
async fn playlists_do_not_wait_for_a_segment_that_was_opened_after_them() {
    let cluster = Cluster::new(1).await;
    let mut ffmpeg = Ffmpeg::new(&cluster).await;
    ffmpeg.begin("segments", "PUT", "0.ts", "value").await;
    for _ in 0..SEGMENTS {
        ffmpeg.list("playlists", 1).await;
    }
    ffmpeg.begin("sound", "PUT", "1.aac", "value").await;
    ffmpeg.send("segments", END).await;
    tokio::select! {
        _ = written(&cluster, 1 + SEGMENTS) => {}
        () = trickle(&mut ffmpeg, "sound", u64::MAX) => {}
    }
}

async fn trickle(ffmpeg: &mut Ffmpeg, on: &'static str, seconds: u64) {
    for _ in 0..seconds {
        sleep(Duration::from_secs(1)).await;
        ffmpeg.send(on, "1\r\nx\r\n").await;
    }
}

#[tokio::test]
async fn a_playlist_waits_for_a_segment_that_it_names_however_slow_and_passes_a_recording() {
    let cluster = Cluster::new(1).await;
    let mut ffmpeg = Ffmpeg::new(&cluster).await;
    ffmpeg.begin("recording", "PUT", "show.ts", "value").await;
    ffmpeg.begin("segments", "PUT", "0.ts", "value").await;
    ffmpeg.list("playlists", 1).await;
    for on in ["segments", "recording"].repeat(9) {
        trickle(&mut ffmpeg, on, 1).await;
    }
    ffmpeg.send("segments", END).await;
    tokio::select! {
        names = written(&cluster, 2) => assert_eq!(names, ["0.ts", "a.m3u8"]),
        () = trickle(&mut ffmpeg, "recording", u64::MAX) => {}
    }
}
