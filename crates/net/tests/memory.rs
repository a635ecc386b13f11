//! What an address and an idle connection cost on the heap. The allocator counts for the whole
//! process, so this test has one to itself. With `--nocapture` it prints the figures.

use std::alloc::System;
use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Lane, Network};
use shardwright_net::{Limits, Options};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

use crate::harness::*;

#[expect(dead_code, reason = "this test needs only a part of it")]
#[path = "sockets/harness.rs"]
mod harness;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

fn heap_bytes() -> usize {
    let stats = ALLOCATOR.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

/// Sends bursts of large and of small frames both ways on every lane, to make each buffer grow.
async fn work(a: &mut Server, id: ServerId, other: &mut Server) {
    for lane in [Lane::Order, Lane::Write, Lane::Read, Lane::Background] {
        for (count, len) in [(200, 100), (3, 300_000)] {
            let frame = Bytes::from(vec![7; len]);
            assert!((0..count).all(|_| a.send(id, lane, frame.clone())));
            for _ in 0..count {
                assert!(other.next().await == Event::Frame(A, lane, frame.clone()));
                assert!(other.send(A, lane, frame.clone()));
            }
            for _ in 0..count {
                assert!(a.next().await == Event::Frame(id, lane, frame.clone()));
            }
        }
    }
}

#[tokio::test]
async fn addresses_and_idle_connections_are_small() {
    let cluster = Cluster::new();
    let limits = Limits { idle: Duration::MAX, ..Limits::default() };
    let mut a = Server::start(Options { limits, ..cluster.options(A) }).await;
    let before = heap_bytes();
    (3..1003).for_each(|id| a.mesh.locate(ServerId(id), "10.100.100.100:7000"));
    let address_bytes = (heap_bytes() - before) / 1000;

    let mut others = Vec::new();
    for id in (3..29).map(ServerId) {
        let other = Server::start(cluster.newcomer(id)).await;
        a.locate(id, &other);
        others.push((id, other));
    }
    // The first also pays for what is allocated once.
    let ((id, first), rest) = others.split_first_mut().unwrap();
    work(&mut a, *id, first).await;
    let before = heap_bytes();
    for (id, other) in rest {
        work(&mut a, *id, other).await;
    }
    let end_bytes = (heap_bytes() - before) / 200;

    println!("an address: {address_bytes} bytes; one end of an idle connection: {end_bytes} bytes");
    assert!(address_bytes < 100 && end_bytes < 20 << 10);
}
