//! Clients whose credentials no server accepts.

use std::time::Duration;

use shardwright_client::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Origin;
use crate::harness::front::ffmpegs_put;
use crate::harness::{BUCKET, KIB, MIB, PATIENCE, Request};

async fn status_on(stream: &mut TcpStream) -> u16 {
    let mut line = [0; 12];
    timeout(PATIENCE, stream.read_exact(&mut line)).await.unwrap().unwrap();
    String::from_utf8_lossy(&line[9..]).parse().unwrap()
}

#[tokio::test]
async fn a_stranger_who_names_a_key_holds_up_none_of_its_writes() {
    let origin = Origin::new("").await;
    let key = origin.cluster.credentials();
    let forged = Config { secret_key: "x".into(), ..key.clone() };
    let head = |name: &str, key: &Config, bytes| {
        let url = origin.front.url(&format!("/{BUCKET}/live/{name}"));
        Request::new("PUT", &url).signed(key).head(bytes)
    };
    let mut recording = origin.send((head("show.ts", &key, 2) + "x").as_bytes()).await;
    origin.front.until("spooled_writes", 1).await;

    // Both would wait for the recording, and the second never ends.
    let text = "#EXTM3U\nshow.ts\n";
    for bytes in [text.len(), MIB] {
        let mut stranger = origin.send((head("a.m3u8", &forged, bytes) + text).as_bytes()).await;
        assert_eq!(status_on(&mut stranger).await, 403);
    }

    // No server can check this signature before the body has ended.
    let slow = head("1.ts", &forged, 2).replace("x-amz-content-sha256:", "other:");
    let _stranger = origin.send((slow.replace("x-amz-content-sha256;", "") + "x").as_bytes()).await;
    origin.front.until("spooled_writes", 2).await;
    let text = "#EXTM3U\n1.ts\n";
    let mut encoder = origin.send((head("a.m3u8", &key, text.len()) + text).as_bytes()).await;
    assert_eq!(status_on(&mut encoder).await, 200);
    recording.write_all(b"y").await.unwrap();
    assert_eq!(status_on(&mut recording).await, 200);
    assert_eq!(origin.front.figure("failed_writes").await, 2);
}

#[tokio::test]
async fn in_an_outage_strangers_leave_the_spool_to_an_encoder_that_has_been_accepted() {
    let mut origin = Origin::new("--spool 16M").await;
    drop(origin.send(&origin.put("0.ts", b"x")).await);
    origin.front.until("stored_writes", 1).await;
    origin.cluster.pause(&[0, 1, 2]);

    // Each of these would leave an answer in memory.
    let delete = "DELETE /b/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer made-up\r\n\r\n";
    let _deaf = origin.send(delete.repeat(200).as_bytes()).await;
    origin.front.until("spooled_writes", 33).await;
    sleep(Duration::from_millis(200)).await;
    assert_eq!(origin.front.figure("spooled_writes").await, 33);

    for number in 0..4 {
        let write = ffmpegs_put("made-up", &format!("{number}.ts"), &vec![0; 6 * MIB]);
        let mut stranger = origin.send(&[]).await;
        tokio::spawn(async move { stranger.write_all(&write).await });
    }
    origin.front.until("held_back_writes", 4).await;
    assert!(origin.front.figure("spool_bytes").await <= 3 * MIB);
    let segments = (1..=8).flat_map(|number| origin.put(&format!("{number}.ts"), &[7; 300 * KIB]));
    drop(timeout(PATIENCE, origin.send(&Vec::from_iter(segments))).await.unwrap());
    origin.front.until("spooled_writes", 33 + 4 + 8).await;
    origin.cluster.resume(&[0, 1, 2]);
    origin.front.until("stored_writes", 9).await;
}
