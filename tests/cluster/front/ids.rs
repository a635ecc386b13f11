//! The ids that a front gives to writes.

use std::process::Command;

use shardwright_client::Config;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::Origin;
use crate::harness::front::{Front, send_to};
use crate::harness::{BUCKET, Clocks, Request, Site, shardwright};
use crate::security::temporary_keys::{Temporary, parent};

#[tokio::test]
async fn signed_writes_are_stored_as_soon_as_a_fronts_clock_has_been_put_right() {
    let mut origin = Origin::new("").await;
    let (clocks, mut program) = (Clocks::new(&origin.cluster.site).await, Command::new("env"));
    clocks.give(9, &mut program);
    origin.run_front_under(&mut program, "").await;
    let put = async || {
        let put = Request::new("PUT", &origin.front.url(&format!("/{BUCKET}/index.m3u8")));
        put.signed(&origin.cluster.credentials()).chunked("#EXTM3U").send().await.0
    };
    clocks.set(9, 3600);
    assert_eq!(put().await, 400);
    drop(origin.send(&origin.put("1.ts", b"frames")).await);
    origin.front.until("stored_writes", 1).await;
    let copy = origin.signed("PUT", "2.ts", &[&format!("x-amz-copy-source: {BUCKET}/live/1.ts")]);
    assert_eq!(copy.send().await.0, 200);
    // Nor does a playlist count as older because the clock has gone back.
    for seconds in [0, 60, 0, -3600] {
        clocks.set(9, seconds);
        assert_eq!(put().await, 200, "{seconds}");
    }
}

/// They have the same host name and the same options.
#[tokio::test]
async fn a_playlist_can_move_to_a_front_whose_clock_is_behind() {
    let mut origin = Origin::new("").await;
    let (clocks, mut program) = (Clocks::new(&origin.cluster.site).await, Command::new("env"));
    let (site, server) = (Site::new(1).await, origin.cluster.endpoint(0));
    let other = Front::run(&site, &mut shardwright(&format!("front --endpoints {server}"))).await;
    clocks.give(9, &mut program);
    clocks.set(9, 60);
    origin.run_front_under(&mut program, "").await;
    for front in [&origin.front, &other] {
        let put = Request::new("PUT", &front.url(&format!("/{BUCKET}/live/index.m3u8")));
        let put = put.header(&format!("Authorization: Bearer {}", origin.token));
        assert_eq!(put.chunked("#EXTM3U").send().await.0, 200);
    }
}

#[tokio::test]
async fn temporary_keys_of_one_parent_may_race_for_a_playlist() {
    let origin = Origin::new("").await;
    let (parent, url) = (parent(&origin.cluster).await, format!("/{BUCKET}/live/index.m3u8"));
    let job = async |_| {
        let key = Temporary::new(&origin.cluster, &parent, "s3:PutObject", "live/").await;
        for _ in 0..25 {
            let put = Request::new("PUT", &origin.front.url(&url)).chunked("#EXTM3U");
            let (status, why) = key.send(put).await;
            assert_eq!(status, 200, "{why}");
        }
    };
    futures::future::join_all((0..8).map(job)).await;
}

/// The servers count them as one credential, and would find a long upload's id older than a sibling's.
#[tokio::test]
async fn open_writes_of_a_key_and_its_temporary_keys_have_different_senders() {
    let site = Site::new(1).await;
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = shardwright(&format!("front --endpoints {}", server.local_addr().unwrap()));
    let front = Front::run(&site, &mut command).await;
    let (mut senders, mut open) = (std::collections::BTreeSet::new(), Vec::new());
    // It is that of `id`, whose parent is `key`.
    let session = "x-amz-security-token: sws_AmlkAANrZXkJAQRwYWlsAAEBcAILAQEBAA";
    for (key, header) in [("key", "x-other: none"), ("id", session)] {
        let put = Request::new("PUT", &front.url(&format!("/b/{key}"))).header(header);
        let put = put.signed(&Config::new(key, "secret")).head(1);
        open.push(send_to(&front.address, put.as_bytes()).await);
        let id = loop {
            let (mut stream, _) = server.accept().await.unwrap();
            let mut head = String::new();
            while let (false, Ok(byte)) = (head.ends_with("\r\n\r"), stream.read_u8().await) {
                head.push(byte.into());
            }
            open.push(stream);
            let id = head.lines().find_map(|line| line.strip_prefix("shardwright-write-id: "));
            if let Some(id) = id.filter(|_| head.starts_with(&format!("PUT /b/{key} "))) {
                break id.to_owned();
            }
        };
        assert!(senders.insert(id.split(' ').nth(3).unwrap().to_owned()), "{key}: {id}");
    }
}
