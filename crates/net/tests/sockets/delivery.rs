//! Frames between honest servers, which may start, stop and stall.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use shardwright_env::{Lane, MAX_FRAME_BYTES, Network};
use shardwright_net::{Authority, Options};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frames_of_every_size_arrive_whole_on_every_lane() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start(A).await, cluster.start(B).await);
    let mut bytes = vec![0; MAX_FRAME_BYTES];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    let bytes = Bytes::from(bytes);
    for lane in [Lane::Order, Lane::Write, Lane::Read, Lane::Background] {
        for len in [0, 1, 16_380, 16_384, 256 << 10, 1_000_003, MAX_FRAME_BYTES] {
            assert!(a.mesh.send(B, lane, vec![bytes.slice(..len / 3), bytes.slice(len / 3..len)]));
            assert!(b.next().await == Event::Frame(A, lane, bytes.slice(..len)));
            assert!(b.send(A, lane, bytes.slice(..len)));
            assert!(a.next().await == Event::Frame(B, lane, bytes.slice(..len)));
        }
    }
}

/// Relays connections to `to`. Returns its address, and the count of those that are open.
async fn counting_relay(to: String) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, open) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
    let count = open.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, count) = (TcpStream::connect(&to).await.unwrap(), count.clone());
            count.fetch_add(1, SeqCst);
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
                count.fetch_sub(1, SeqCst);
            });
        }
    });
    (address.to_string(), open)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_that_dial_together_lose_nothing_and_settle_on_one_connection() {
    for _ in 0..10 {
        let cluster = Cluster::new();
        let (mut of_a, mut of_b) = (cluster.options(A), cluster.options(B));
        let (to_a, open_to_a) = counting_relay(of_a.listen.clone()).await;
        let (to_b, open_to_b) = counting_relay(of_b.listen.clone()).await;
        of_a.peers.insert(B, to_b);
        of_b.peers.insert(A, to_a);
        let (a, b) = (Server::start(of_a).await, Server::start(of_b).await);
        let sent: BTreeSet<Bytes> = (0..100).map(|i| vec![i; 20_000].into()).collect();
        for frame in &sent {
            assert!(a.send(B, Lane::Write, frame.clone()) && b.send(A, Lane::Write, frame.clone()));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let mut servers = [a, b];
        for server in &mut servers {
            let mut missing = sent.clone();
            while !missing.is_empty() {
                let Event::Frame(_, _, frame) = server.next().await else { panic!("it broke") };
                assert!(missing.remove(&frame));
            }
        }
        until(|| open_to_a.load(SeqCst) + open_to_b.load(SeqCst) == 1).await;
    }
}

#[tokio::test]
async fn a_dead_peer_is_reported_and_refused_until_it_returns() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    for _ in 0..2 {
        assert!(a.send(B, Lane::Order, "lost"));
        assert_eq!(a.next().await, Event::Broken(B, Lane::Order));
        assert!(!a.send(B, Lane::Order, "refused"));

        let mut b = cluster.start(B).await;
        until(|| a.send(B, Lane::Order, "welcome")).await;
        assert_eq!(b.next().await, Event::Frame(A, Lane::Order, "welcome".into()));
        drop(b);
        assert_eq!(a.next().await, Event::Broken(B, Lane::Order));
    }
}

#[tokio::test]
async fn a_restarted_peer_takes_over_from_its_half_open_connection() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let mut connections = Vec::new();
    for _ in 0..3 {
        let mut b = cluster.call_as(B).await;
        b.write_all(b"\x02\0\0\0hi").await.unwrap();
        assert_eq!(a.next().await, Event::Frame(B, Lane::Write, "hi".into()));
        assert!(a.send(B, Lane::Write, "ho"));
        let mut answer = [0; 6];
        soon(b.read_exact(&mut answer)).await.unwrap();
        assert_eq!(&answer, b"\x02\0\0\0ho");
        connections.push(b);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_peer_that_stops_reading_delays_no_other_and_is_dropped() {
    let cluster = Cluster::new();
    let (mut a, mut c) = (cluster.start(A).await, cluster.start(C).await);
    let mut b = cluster.call_as(B).await;
    b.write_all(&[0; 4]).await.unwrap();
    a.next().await;

    let megabyte = Bytes::from(vec![7; 1 << 20]);
    until(|| !a.send(B, Lane::Write, megabyte.clone())).await;
    assert!(a.send(C, Lane::Write, megabyte.clone()));
    assert!(c.next().await == Event::Frame(A, Lane::Write, megabyte));
    assert_eq!(a.next().await, Event::Broken(B, Lane::Write));
}

#[tokio::test]
async fn a_peer_that_never_answers_the_handshake_is_given_up() {
    let cluster = Cluster::new();
    let _paused = TcpListener::bind(cluster.addresses[&B]).await.unwrap();
    let mut a = cluster.start(A).await;
    assert!(a.send(B, Lane::Read, "lost"));
    assert_eq!(a.next().await, Event::Broken(B, Lane::Read));
}

#[tokio::test]
async fn delayed_frames_never_arrive_early() {
    let cluster = Cluster::new();
    let a = Server::start(Options { delay: Duration::from_millis(40), ..cluster.options(A) }).await;
    let mut b = cluster.start(B).await;
    for _ in 0..3 {
        let sent_at = Instant::now();
        assert!(a.send(B, Lane::Order, "late"));
        assert_eq!(b.next().await, Event::Frame(A, Lane::Order, "late".into()));
        assert!(sent_at.elapsed() > Duration::from_millis(19));
    }
}

#[tokio::test]
async fn no_delayed_frame_is_forgotten_however_it_falls_between_the_others() {
    let cluster = Cluster::new();
    let a = Server::start(Options { delay: Duration::from_millis(1), ..cluster.options(A) }).await;
    let mut b = cluster.start(B).await;
    for pause_us in (0..1000).step_by(5) {
        for lane in [Lane::Order, Lane::Write] {
            assert!(a.send(B, lane, "late"));
            std::thread::sleep(Duration::from_micros(pause_us));
            tokio::task::yield_now().await;
        }
        let events = [b.next().await, b.next().await];
        assert!(events.contains(&Event::Frame(A, Lane::Order, "late".into())));
        assert!(events.contains(&Event::Frame(A, Lane::Write, "late".into())));
    }
}

#[tokio::test]
async fn a_saved_authority_can_certify_another_server() {
    let cluster = Cluster::new();
    let saved = Authority::from_pem(cluster.authority.cert_pem(), &cluster.authority.key_pem());
    let credentials = saved.unwrap().issue(B).unwrap();
    let b = Server::start(Options { credentials, ..cluster.options(B) }).await;
    let mut a = cluster.start(A).await;
    assert!(b.send(A, Lane::Order, "hi"));
    assert_eq!(a.next().await, Event::Frame(B, Lane::Order, "hi".into()));
}
