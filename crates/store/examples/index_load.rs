//! Measures the index under a voter's work: a lookup and a change for each mutation.
//!
//!     cargo run --release -p shardwright-store --example index_load -- DIR KEYS STREAMS [SHRINK]
//!
//! Each stream writes its keys in order, as a live channel does. With as many streams as keys, the
//! order is random. The oldest three quarters of every stream are then deleted. Linux only.
//!
//! SHRINK divides the sizes of checkpoints, tables and levels. The tree then has the shape, and the
//! write amplification, of one with that many times more keys.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use shardwright_core::model::ids::{Owner, ServerId};
use shardwright_core::model::index::Index;
use shardwright_store::{IndexSizes, IndexStats, LsmIndex, OsDisk};

const OWNER: Owner = Owner { cluster: 1, server: ServerId(0) };

const BATCH: u64 = 100;
/// About 8 MB of writes.
const CHECKPOINT_MUTATIONS: u64 = 60_000;

fn key(number: u64, streams: u64) -> Vec<u8> {
    let stream = (number % streams).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!("o/live/{stream:016x}/1080p/segment-{:09}.ts", number / streams).into()
}

/// Half of it is as incompressible as a digest.
fn value(number: u64) -> Vec<u8> {
    let mut value = b"video/mp2t".repeat(8);
    SmallRng::seed_from_u64(number).fill_bytes(&mut value[..40]);
    value
}

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

fn peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim().into()
}

/// Returns the slowest batch, and the slowest listing from the start.
fn mutate(
    index: &LsmIndex,
    count: u64,
    streams: u64,
    put: bool,
    shrink: u64,
) -> (Duration, Duration) {
    let checkpoint_mutations = (CHECKPOINT_MUTATIONS / shrink).next_multiple_of(BATCH);
    let (mut slowest_batch, mut slowest_listing) = Default::default();
    std::thread::scope(|scope| {
        let (checkpoints, requests) = mpsc::sync_channel(0);
        let (flushes, flushed) = mpsc::channel();
        scope.spawn(move || {
            for () in requests {
                assert!(index.flush().unwrap());
                flushes.send(()).unwrap();
            }
        });
        scope.spawn(move || flushed.iter().for_each(|()| while index.compact().unwrap() {}));
        for first in (0..count).step_by(BATCH as usize) {
            let (began, view) = (Instant::now(), index.view());
            let changes = (first..first + BATCH).map(|number| {
                let key = key(number, streams);
                assert_eq!(view.get(&key).unwrap().is_none(), put);
                (key, put.then(|| value(number)))
            });
            index.write(changes.collect());
            slowest_batch = began.elapsed().max(slowest_batch);
            if (first + BATCH).is_multiple_of(checkpoint_mutations) || first + BATCH >= count {
                slowest_listing = list(index).max(slowest_listing);
                index.seal();
                checkpoints.send(()).unwrap();
            }
        }
    });
    (slowest_batch, slowest_listing)
}

fn list(index: &LsmIndex) -> Duration {
    let began = Instant::now();
    index.view().scan(b"o/", b"o0").take(1000).for_each(|row| drop(row.unwrap()));
    began.elapsed()
}

fn shrunk_sizes(shrink: u64) -> IndexSizes {
    let sizes = IndexSizes::default();
    IndexSizes {
        group_blocks: (sizes.group_blocks / shrink as usize).max(4),
        table_bytes: sizes.table_bytes / shrink,
        table_tombstones: sizes.table_tombstones / shrink,
        level_bytes: sizes.level_bytes / shrink,
        slack_bytes: sizes.slack_bytes / shrink,
        ..sizes
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [dir, keys, streams, rest @ ..] = &arguments[..] else {
        panic!("usage: DIR KEYS STREAMS [SHRINK]")
    };
    let shrink = rest.first().map_or(1, |shrink| shrink.parse().unwrap());
    let (dir, keys, streams): (_, u64, u64) =
        (Path::new(dir), keys.parse().unwrap(), streams.parse().unwrap());
    let disk = Arc::new(OsDisk::open(dir).unwrap());
    let mut index = LsmIndex::create(disk.clone(), OWNER, shrunk_sizes(shrink)).unwrap();
    for (phase, count, put) in [("put", keys, true), ("delete", keys * 3 / 4, false)] {
        let (began, cpu_before) = (Instant::now(), cpu_seconds());
        let (batch, listing) = mutate(&index, count, streams, put, shrink);
        let rate = count as f64 / began.elapsed().as_secs_f64();
        let cpu_us = (cpu_seconds() - cpu_before) * 1e6 / count as f64;
        let IndexStats { tables, levels, flushed_bytes, compacted_bytes } = index.stats();
        drop(index);
        let began = Instant::now();
        index = LsmIndex::open(disk.clone(), OWNER, shrunk_sizes(shrink)).unwrap();
        let opening = began.elapsed();
        println!("{phase}: {rate:.0}/s, {cpu_us:.2} us of CPU each, slowest batch {batch:.1?}");
        println!("  listing {:.1?} cold, {listing:.1?} at worst under load", list(&index));
        let amplification = 1.0 + compacted_bytes as f64 / flushed_bytes as f64;
        println!("  {tables} tables in {levels} levels, write amplification {amplification:.1}");
        let disk_mb = index.disk_bytes() / 1_000_000;
        println!("  {disk_mb} MB on disk, opens in {opening:.1?}, peak memory {}", peak_memory());
    }
}
