//! What the mesh costs: two servers on one thread bounce frames off each other over loopback.
//!
//! `cargo run --release -p shardwright-net --example echo`

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Inbox, Lane, Network};
use shardwright_net::{Authority, Error, Limits, Mesh, Options};

/// The servers' allocator. With glibc's, page faults are a large part of the cost.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Echo {
    mesh: Weak<Mesh>,
    frames: Arc<AtomicU64>,
}

impl Inbox for Echo {
    fn receive(&self, from: ServerId, lane: Lane, frame: Bytes) {
        self.frames.fetch_add(1, Relaxed);
        if let Some(mesh) = self.mesh.upgrade() {
            assert!(mesh.send(from, lane, vec![frame]));
        }
    }

    fn broken(&self, _: ServerId, _: Lane) {}
}

async fn frames_per_second(bytes: usize, in_flight: usize, delay: Duration) -> Result<f64, Error> {
    let (authority, frames) = (Authority::generate()?, Arc::<AtomicU64>::default());
    let start = async |me: ServerId, peers| {
        let listen = "127.0.0.1:0".into();
        let (credentials, limits) = (authority.issue(me)?, Limits::default());
        let mesh = Mesh::bind(Options { me, listen, peers, credentials, delay, limits }).await?;
        mesh.start(Arc::new(Echo { mesh: Arc::downgrade(&mesh), frames: frames.clone() }));
        Ok::<_, Error>(mesh)
    };
    // The first only answers, so it needs no address for the second.
    let first = start(ServerId(0), [].into()).await?;
    let second = start(ServerId(1), [(ServerId(0), first.local_addr().to_string())].into()).await?;
    for _ in 0..in_flight {
        assert!(second.send(ServerId(0), Lane::Write, vec![vec![7; bytes].into()]));
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    let (before, started) = (frames.load(Relaxed), Instant::now());
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok((frames.load(Relaxed) - before) as f64 / started.elapsed().as_secs_f64())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    println!("frame bytes  in flight  µs a frame   MB/s");
    let loads = [(100, 1), (100, 100), (8 << 10, 1), (8 << 10, 32), (128 << 10, 4), (4 << 20, 2)];
    for (bytes, in_flight) in loads {
        let rate = frames_per_second(bytes, in_flight, Duration::ZERO).await?;
        let (micros, megabytes) = (1e6 / rate, rate * bytes as f64 / 1e6);
        println!("{bytes:11} {in_flight:10} {micros:11.2} {megabytes:6.0}");
    }
    for delay in [1, 2, 10].map(Duration::from_millis) {
        let rate = frames_per_second(100, 1, delay).await?;
        println!("a delay of {delay:?} gives a round trip of {:.2} ms", 2e3 / rate);
    }
    Ok(())
}
