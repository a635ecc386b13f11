//! A front whose own queues are long.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Origin;
use crate::harness::front::send_to;
use crate::harness::{BUCKET, KIB, PATIENCE, Request, eventually};

/// Passes a connection's requests on after a second, and counts their bytes.
async fn queue(mut near: TcpStream, mut far: TcpStream, sent_bytes: Arc<AtomicUsize>) {
    let ((mut requests, mut to_front), (mut answers, mut to_server)) = (near.split(), far.split());
    let (enter, mut queue) = mpsc::unbounded_channel();
    let receive = async {
        let mut bytes = vec![0; 64 * KIB];
        while let Ok(count @ 1..) = requests.read(&mut bytes).await {
            sent_bytes.fetch_add(count, Ordering::Relaxed);
            _ = enter.send((Instant::now() + Duration::from_secs(1), bytes[..count].to_vec()));
        }
    };
    let deliver = async {
        while let Some((due, bytes)) = queue.recv().await {
            sleep_until(due).await;
            _ = to_server.write_all(&bytes).await;
        }
    };
    tokio::select! {
        () = receive => {}
        () = deliver => {}
        _ = copy(&mut answers, &mut to_front) => {}
    }
}

#[tokio::test]
async fn behind_a_deep_queue_no_server_counts_as_silent_and_few_segments_are_sent_twice() {
    const SEGMENTS: usize = 40;
    let mut origin = Origin::new("").await;
    let (mut links, sent_bytes) = (Vec::new(), Arc::<AtomicUsize>::default());
    for id in origin.cluster.all() {
        let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
        links.push(link.local_addr().unwrap().to_string());
        let (server, sent_bytes) = (origin.cluster.endpoint(id).to_owned(), sent_bytes.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = link.accept().await {
                let far = TcpStream::connect(&server).await.unwrap();
                tokio::spawn(queue(near, far, sent_bytes.clone()));
            }
        });
    }
    origin.run_front_for(&links, "").await;
    for number in 0..SEGMENTS {
        drop(origin.send(&origin.put(&format!("{number}/1.ts"), &[7; 50 * KIB])).await);
        sleep(Duration::from_millis(50)).await;
    }
    origin.front.until("stored_writes", SEGMENTS).await;
    let copies = sent_bytes.load(Ordering::Relaxed) / (50 * KIB);
    assert!(copies < SEGMENTS * 7 / 4, "{copies} were sent");
}

/// Each would cost about as much as a request that is served, and so keep an overloaded front overloaded.
#[tokio::test]
async fn requests_that_were_abandoned_in_a_pause_are_not_begun_and_those_of_encoders_are() {
    const EACH: usize = 200;
    let origin = Origin::new("").await;
    origin.front.process.pause();
    for number in 0..EACH {
        let url = origin.front.url(&format!("/{BUCKET}/live/{number}.json"));
        let put = Request::new("PUT", &url).signed(&origin.cluster.credentials()).head(1) + "x";
        drop(origin.send(put.as_bytes()).await);
        drop(origin.send(&origin.put(&format!("{number}.ts"), b"frames")).await);
    }
    sleep(Duration::from_secs(2)).await;
    origin.front.process.signal(Signal::CONT);
    origin.front.until("stored_writes", EACH).await;
    origin.front.until("failed_writes", EACH).await;
    assert!(origin.logged().await.iter().all(|(name, _)| name.ends_with(".ts")));
}

/// A pause stands in for a front that is too busy to accept.
#[tokio::test]
async fn an_encoder_stores_its_segments_though_a_crowd_has_filled_the_other_ports_queue() {
    const SEGMENTS: usize = 20;
    let origin = Origin::new("--listen-encoders 127.0.0.1:0").await;
    let own_port = eventually("the second port", async || {
        let log = origin.front.log();
        let (_, rest) = log.split_once("for encoders address=").context("it is not open")?;
        Ok(rest.split_once('\n').context("the line is not whole")?.0.to_owned())
    });
    let own_port = own_port.await;
    origin.front.process.pause();
    let connect = || timeout(Duration::from_secs(3), TcpStream::connect(&origin.front.address));
    while let Ok(client) = connect().await {
        client.unwrap().write_all(b"GET /b/k HTTP/1.1\r\nHost: h\r\n\r\n").await.unwrap();
    }
    for number in 0..SEGMENTS {
        for (name, value) in [(format!("{number}.ts"), 0), ("index.m3u8".into(), number)] {
            let put = origin.put(&name, value.to_string().as_bytes());
            timeout(PATIENCE, send_to(&own_port, &put)).await.expect("it cannot connect");
        }
    }
    origin.front.process.signal(Signal::CONT);
    origin.front.until("stored_writes", 2 * SEGMENTS).await;
    let playlist = origin.cluster.client().get(BUCKET, "live/index.m3u8").await.unwrap();
    assert_eq!(playlist.unwrap().bytes, (SEGMENTS - 1).to_string());
}
