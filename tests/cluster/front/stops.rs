//! What a clean stop waits for, and what it does not.

use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::Origin;
use crate::harness::{BUCKET, MIB, Request, eventually};

impl Origin {
    async fn close_port(&self) {
        self.front.process.signal(Signal::TERM);
        eventually("the port to close", async || {
            ensure!(TcpStream::connect(&self.front.address).await.is_err());
            Ok(())
        })
        .await;
    }

    async fn begin_read(&self, path: &str) -> TcpStream {
        let get = Request::get(&self.front.url(path)).signed(&self.cluster.credentials());
        let mut reader = self.send(get.head(0).as_bytes()).await;
        let mut start = [0; 12];
        reader.read_exact(&mut start).await.unwrap();
        assert_eq!(&start, b"HTTP/1.1 200");
        reader
    }
}

#[tokio::test]
async fn a_stop_stores_the_writes_that_wait_at_the_limit_on_connections() {
    const SEGMENTS: usize = 200;
    let mut origin = Origin::new("").await;
    origin.run_front_under(Command::new("prlimit").arg("--nofile=400"), "").await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    for number in 0..SEGMENTS {
        drop(origin.send(&origin.put(&format!("{number}.ts"), b"frames")).await);
    }
    origin.close_port().await;
    // A busy connection may begin further writes for only 5 s.
    sleep(Duration::from_secs(6)).await;
    origin.cluster.start(&all);
    assert!(origin.front.process.exit().await.success());
    assert_eq!(origin.logged().await.len(), SEGMENTS);
}

#[tokio::test]
async fn a_stop_ends_a_followed_log_and_lets_a_download_finish() {
    let mut origin = Origin::new("").await;
    let client = origin.cluster.client();
    client.put(BUCKET, "film", vec![7; 16 * MIB]).await.unwrap();
    let mut follower = origin.begin_read("/shardwright/log?follow=true&from=1").await;
    let mut download = origin.begin_read(&format!("/{BUCKET}/film")).await;
    let write = async {
        loop {
            _ = client.append("line").await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let stop = async {
        origin.close_port().await;
        // Its socket is full meanwhile.
        sleep(Duration::from_secs(1)).await;
        let mut rest = Vec::new();
        _ = download.read_to_end(&mut rest).await;
        assert!(rest.len() > 16 * MIB, "the download was cut");
        tokio::spawn(async move { follower.read_to_end(&mut rest).await });
        assert!(origin.front.process.exit().await.success());
    };
    tokio::select! {
        () = stop => {}
        () = write => {}
    }
}
