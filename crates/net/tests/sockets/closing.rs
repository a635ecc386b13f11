//! Connections that are closed to save room lose nothing, and are not taken for broken ones.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rand::prelude::*;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;
use shardwright_net::{Limits, Options};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::harness::*;

const FAR: ServerId = ServerId(999);

const IMPATIENT: Limits =
    Limits { connections: 100, idle: Duration::from_millis(3), handshakes: 256, records: u64::MAX };

#[tokio::test]
async fn idle_links_go_away_except_within_the_set() {
    let cluster = Cluster::new();
    let a = Server::start(Options { limits: IMPATIENT, ..cluster.options(A) }).await;
    let (mut b, mut far) = (cluster.start(B).await, Server::start(cluster.newcomer(FAR)).await);
    a.locate(FAR, &far);
    let metrics = tokio::runtime::Handle::current().metrics();
    assert!(a.send(B, Lane::Read, "near"));
    b.next().await;
    let tasks = metrics.num_alive_tasks();
    for _ in 0..3 {
        assert!(a.send(FAR, Lane::Read, "far"));
        assert_eq!(far.next().await, Event::Frame(A, Lane::Read, "far".into()));
        until(|| (a.mesh.links(), far.mesh.links()) == (1, 0)).await;
        until(|| metrics.num_alive_tasks() <= tasks).await;
    }
    assert_eq!((a.mesh.connections(), b.mesh.connections()), (1, 1));
    assert!([a, b, far].iter().all(Server::has_heard_nothing));
}

/// The close marker's bytes are spelled out in order to pin them.
#[tokio::test]
async fn a_frame_that_crosses_a_close_marker_arrives() {
    let cluster = Cluster::new();
    let limits = Limits { connections: 0, ..Limits::default() };
    let mut a = Server::start(Options { limits, ..cluster.options(A) }).await;
    let (mut far, mut last_words) = (cluster.call_as(FAR).await, Vec::new());
    soon(far.read_to_end(&mut last_words)).await.unwrap();
    assert_eq!(last_words, b"\xff\xff\xff\xff");
    far.write_all(b"\x04\0\0\0late").await.unwrap();
    far.shutdown().await.unwrap();
    assert_eq!(a.next().await, Event::Frame(FAR, Lane::Write, "late".into()));
    until(|| a.mesh.links() == 0).await;
    assert!(a.has_heard_nothing());
}

#[tokio::test]
async fn what_is_queued_when_a_close_marker_comes_is_still_sent() {
    let cluster = Cluster::new();
    let mut a =
        Server::start(Options { delay: Duration::from_millis(200), ..cluster.options(A) }).await;
    let (mut far, mut last_words) = (cluster.call_as(FAR).await, Vec::new());
    far.write_all(&[0; 4]).await.unwrap();
    a.next().await;
    assert!(a.send(FAR, Lane::Write, "wait"));
    far.write_all(&[0xff; 4]).await.unwrap();
    far.shutdown().await.unwrap();
    soon(far.read_to_end(&mut last_words)).await.unwrap();
    assert_eq!(last_words, b"\x04\0\0\0wait\xff\xff\xff\xff");
    until(|| a.mesh.links() == 0).await;
    assert!(a.has_heard_nothing());
}

/// Each server sends numbered frames to others at random moments, and each must arrive once.
async fn chatter(servers: u16, limits: Limits) {
    let (cluster, rng) = (Cluster::new(), &mut StdRng::seed_from_u64(3));
    let mut all = Vec::new();
    for id in (0..servers).map(ServerId) {
        all.push((id, Server::start(Options { limits, ..cluster.newcomer(id) }).await));
    }
    for (id, server) in &all {
        all.iter().for_each(|(_, other)| other.locate(*id, server));
    }
    let mut missing = vec![BTreeSet::new(); all.len()];
    for number in 0..1500_u32 {
        let from = rng.random_range(0..all.len());
        let to = (from + rng.random_range(1..all.len())) % all.len();
        let frame = Bytes::from(number.to_le_bytes().repeat(rng.random_range(1..1000)));
        let lane = *[Lane::Order, Lane::Write, Lane::Read, Lane::Background].choose(rng).unwrap();
        assert!(all[from].1.send(all[to].0, lane, frame.clone()));
        missing[to].insert(frame);
        if rng.random() {
            sleep(Duration::from_millis(rng.random_range(0..4))).await;
        }
    }
    for ((_, server), missing) in all.iter_mut().zip(&mut missing) {
        while !missing.is_empty() {
            let Event::Frame(_, _, frame) = server.next().await else { panic!("it broke") };
            assert!(missing.remove(&frame));
        }
    }
    until(|| all.iter().all(|(_, server)| server.mesh.links() == 0)).await;
    assert!(all.iter().all(|(_, server)| server.has_heard_nothing()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn idle_closes_that_race_with_frames_lose_nothing() {
    chatter(2, IMPATIENT).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn closes_for_room_that_race_with_frames_lose_nothing() {
    chatter(5, Limits { connections: 2, idle: Duration::from_millis(50), ..Limits::default() })
        .await;
}

#[tokio::test]
async fn the_least_recently_used_connection_outside_the_set_makes_room() {
    let cluster = Cluster::new();
    let limits = Limits { connections: 2, idle: Duration::MAX, ..Limits::default() };
    let mut a = Server::start(Options { limits, ..cluster.options(A) }).await;
    let mut callers = vec![cluster.start(B).await];
    for id in (100..103).map(ServerId) {
        callers.push(Server::start(Options { limits, ..cluster.newcomer(id) }).await);
    }
    for caller in [0, 1, 2, 1, 3].map(|i| &callers[i]) {
        caller.locate(A, &a);
        assert!(caller.send(A, Lane::Read, "hi"));
        assert!(matches!(a.next().await, Event::Frame(..)));
    }
    until(|| callers.iter().map(|caller| caller.mesh.connections()).eq([1, 1, 0, 1])).await;
    until(|| a.mesh.connections() == 3).await;
    assert!(a.has_heard_nothing() && callers.iter().all(Server::has_heard_nothing));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn closes_for_fresh_keys_that_race_with_frames_lose_nothing() {
    chatter(2, Limits { records: 20, idle: Duration::from_millis(50), ..Limits::default() }).await;
}

#[tokio::test]
async fn the_dialler_takes_fresh_keys_whichever_end_has_worn_them() {
    let cluster = Cluster::new();
    let limits = Limits { records: 20, ..Limits::default() };
    let mut a = Server::start(Options { limits, ..cluster.options(A) }).await;
    let mut b = Server::start(Options { limits, ..cluster.options(B) }).await;
    let frame = Bytes::from(vec![1; 21 << 14]);
    for answer in [false, true] {
        let request = if answer { Bytes::new() } else { frame.clone() };
        assert!(a.send(B, Lane::Write, request.clone()));
        assert!(b.next().await == Event::Frame(A, Lane::Write, request));
        if answer {
            assert!(b.send(A, Lane::Write, frame.clone()));
            assert!(a.next().await == Event::Frame(B, Lane::Write, frame.clone()));
        }
        until(|| a.mesh.connections() + b.mesh.connections() == 0).await;
    }
    assert!(a.has_heard_nothing() && b.has_heard_nothing());
}
