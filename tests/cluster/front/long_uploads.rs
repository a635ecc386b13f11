//! Uploads that last for a whole show, and that the spool cannot keep.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use super::Origin;
use crate::harness::front::Front;
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{
    BUCKET, KIB, MIB, PATIENCE, Request, Site, Value, eventually, shardwright, succeeds,
};

impl Origin {
    async fn begin(&self, name: &str) -> Broadcast {
        Broadcast::begin(&self.front.address, &self.token, &format!("live/{name}"), "").await
    }
}

/// Like ffmpeg, this encoder has one thread, so it blocks on whichever upload is held back.
#[tokio::test]
async fn recordings_that_outgrow_the_spool_are_stored_and_hold_up_no_segment() {
    let origin = Origin::new("--spool 4M").await;
    let value = Value::fresh(12 * MIB).bytes();
    let names = ["high.ts", "middle.ts", "low.ts"];
    let mut recordings = futures::future::join_all(names.map(|name| origin.begin(name))).await;
    for (number, chunk) in value.chunks(MIB).enumerate() {
        for recording in &mut recordings {
            timeout(PATIENCE, recording.send(chunk)).await.unwrap();
        }
        drop(origin.send(&origin.put(&format!("{number}.ts"), &chunk[..300 * KIB])).await);
        origin.front.until("stored_writes", number + 1).await;
    }
    for (recording, name) in recordings.into_iter().zip(names) {
        assert_eq!(recording.finish().await, 200);
        assert!(origin.stored(name).await.unwrap() == value);
    }
    origin.front.until("spool_bytes", 0).await;
}

/// With `-hls_flags single_file`, ffmpeg opens two puts of its file. The earlier one stays empty.
#[tokio::test]
async fn a_single_file_is_offered_as_it_grows_and_never_overtakes_an_earlier_write() {
    let origin = Origin::new("--spool 4M").await;
    let value = Value::fresh(12 * MIB).bytes();
    let empty = origin.begin("index.ts").await;
    origin.front.until("spooled_writes", 1).await;
    let mut recording = origin.begin("index.ts").await;
    timeout(PATIENCE, recording.send(&value)).await.unwrap();
    let playlist = b"#EXTM3U\n#EXTINF:2,\n#EXT-X-BYTERANGE:9@0\nindex.ts\n";
    drop(origin.send(&origin.put("index.m3u8", playlist)).await);
    origin.front.until("stored_writes", 1).await;

    let recorded = tokio::spawn(recording.finish());
    // This gives it the time to overtake.
    sleep(Duration::from_secs(1)).await;
    assert_eq!((empty.finish().await, recorded.await.unwrap()), (200, 200));
    assert!(origin.stored("index.ts").await.unwrap() == value);
}

#[tokio::test]
async fn an_outage_with_a_full_spool_cuts_no_silent_upload_and_reorders_no_write() {
    const VERSIONS: usize = 8;
    let mut origin = Origin::new("--spool 4M").await;
    let mut idle = origin.send(&origin.put("first", b"x")).await;
    origin.front.until("stored_writes", 1).await;
    let mut silent = origin.begin("audio.m4s").await;
    silent.send(b"one").await;
    origin.cluster.kill(&[1, 2]);
    for version in 0..VERSIONS {
        let write = origin.put("now.jpg", &vec![7; MIB + version]);
        let mut encoder = origin.send(&write[..KIB]).await;
        origin.front.until("spooled_writes", version + 2).await;
        tokio::spawn(async move { encoder.write_all(&write[KIB..]).await.unwrap() });
    }
    // A client may be silent for a minute.
    sleep(Duration::from_secs(66)).await;
    assert!(origin.front.figure("held_back_writes").await > 0);
    origin.cluster.start(&[1, 2]);

    silent.send(b"two").await;
    assert_eq!(silent.finish().await, 200);
    idle.write_all(&origin.put("last", b"x")).await.unwrap();
    origin.front.until("stored_writes", VERSIONS + 3).await;
    assert_eq!(origin.stored("audio.m4s").await.unwrap(), "onetwo");
    let versions = origin.logged().await.into_iter().filter(|(name, _)| name == "now.jpg");
    assert!(versions.map(|(_, size)| size - MIB).eq(0..VERSIONS));
}

#[tokio::test]
async fn a_spool_that_an_outage_has_filled_with_rewrites_stores_them_all_in_order() {
    const KEYS: usize = 10;
    const VERSIONS: usize = 20;
    let mut origin = Origin::new("--spool 4M").await;
    drop(origin.send(&origin.put("first", b"x")).await);
    origin.front.until("stored_writes", 1).await;
    let mut open = Vec::new();
    for (version, key) in (0..VERSIONS).flat_map(|it| (0..KEYS).map(move |key| (it, key))) {
        let mut start = origin.put(&format!("{key}.jpg"), &vec![7; 300 * KIB + version]);
        let rest = start.split_off(KIB);
        open.push((origin.send(&start).await, rest));
    }
    origin.front.until("spooled_writes", KEYS * VERSIONS).await;
    // This gives the later ones the time to claim the spool's reserve, and they fill it first.
    sleep(Duration::from_secs(1)).await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    for (mut encoder, rest) in open.into_iter().rev() {
        tokio::spawn(async move { encoder.write_all(&rest).await });
    }
    eventually("a full spool", async || {
        ensure!(origin.front.figure("held_back_writes").await > (KEYS - 1) * VERSIONS);
        Ok(())
    })
    .await;
    origin.cluster.start(&all);
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.front.figure("failed_writes").await, 0);
    let logged = origin.logged().await;
    for name in (0..KEYS).map(|key| format!("{key}.jpg")) {
        let versions = logged.iter().filter(|put| put.0 == name).map(|put| put.1 - 300 * KIB);
        assert!(versions.eq(0..VERSIONS), "{name}");
    }
}

/// A server that reads each request whole, and answers as it would have when that began.
async fn answer_late(stream: TcpStream, is_serving: Arc<AtomicBool>) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            stream.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
        }
        let status = if is_serving.load(Ordering::Relaxed) { 200 } else { 503 };
        if let Some(length) = head.lines().find_map(|line| line.strip_prefix("content-length: ")) {
            stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.ok()?;
            stream.read_exact(&mut vec![0; length.parse().unwrap()]).await.ok()?;
        }
        let answer = format!("HTTP/1.1 {status} -\r\ncontent-length: 0\r\n\r\n");
        stream.write_all(answer.as_bytes()).await.ok()?;
    }
}

#[tokio::test]
async fn an_upload_is_not_left_to_an_attempt_that_began_in_an_outage() {
    let (site, is_serving) = (Site::new(1).await, Arc::new(AtomicBool::new(false)));
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let command = format!("front --spool 1M --endpoints {}", server.local_addr().unwrap());
    let front = Front::run(&site, &mut shardwright(&command)).await;
    let state = is_serving.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = server.accept().await {
            tokio::spawn(answer_late(stream, state.clone()));
        }
    });
    let put = Request::new("PUT", &front.url("/b/show.ts")).header("Authorization: Bearer token");
    let put = put.header(&format!("Content-Length: {}", 2 * MIB)).chunked(vec![7; 2 * MIB]);
    let end_outage = async {
        eventually("a failed health check", async || {
            ensure!(front.log().contains("avoiding a server"));
            Ok(())
        })
        .await;
        // By then a check that was only slow has failed too.
        sleep(Duration::from_secs(3)).await;
        is_serving.store(true, Ordering::Relaxed);
    };
    assert_eq!(tokio::join!(put.send(), end_outage).0.0, 200);
}

#[tokio::test]
async fn a_viewer_at_a_frozen_server_is_let_go_and_finds_the_upload_elsewhere() {
    let mut origin = Origin::new("").await;
    let mut stream = shardwright(&format!("bucket stream {BUCKET} live/ --cluster"));
    succeeds(stream.arg(origin.cluster.site.dir())).await;
    for id in origin.cluster.all() {
        eventually("a current catalog", async || Ok(origin.cluster.at(id).buckets().await?)).await;
    }
    let mut upload = origin.begin("1.m4s").await;
    upload.send(b"one").await;
    let url = origin.front.url(&format!("/{BUCKET}/live/1.m4s"));
    let bearer = format!("Authorization: Bearer {}", origin.token);
    let follow = async || {
        let mut viewer = Viewer::following(Request::get(&url).header(&bearer)).await;
        viewer.receives(b"one").await;
        viewer
    };
    let (viewer, sources) = eventually("a viewer at just one server", async || {
        let before = super::passing::count_gets(&origin.cluster).await;
        let viewer = follow().await;
        let after = super::passing::count_gets(&origin.cluster).await;
        let sources = Vec::from_iter((0..3).filter(|&id| after[id] != before[id]));
        ensure!(sources.len() == 1);
        Ok((viewer, sources))
    })
    .await;
    origin.cluster.pause(&sources);
    let began = Instant::now();
    let cut_off = async {
        viewer.breaks_within(b"").await;
        began.elapsed()
    };
    // The promise of five seconds counts from when the other servers serve.
    let others = origin.cluster.client_of(&origin.cluster.all_but(&sources));
    let served = async {
        eventually("a write", async || Ok(others.put(BUCKET, "other", "x").await?)).await;
        began.elapsed()
    };
    let (cut_off, served) = tokio::join!(cut_off, served);
    assert!(cut_off < served + Duration::from_secs(5), "{cut_off:?}, {served:?}");
    let viewer = follow().await;
    upload.send(b"two").await;
    assert_eq!(upload.finish().await, 200);
    viewer.ends_with(b"two").await;
}
