//! A share store with as many files and shares as a year of volumes, for `benchmarks/share-store`.
//!
//! - `share_scale fill DIR SHARES` stores that many, 13 to a segment, without syncing.
//! - `share_scale start DIR SHARES` opens the store, checks it, and prints what that cost as JSON.
//! - `share_scale use DIR SHARES` does the same, and then reads, runs the upkeep and deletes some.
//!
//! The shares have 16 bytes and not 5 MiB. Neither a start nor the upkeep reads any.

use std::sync::Arc;
use std::time::Instant;
use std::{env, fs};

use shardwright_core::model::ids::{BatchId, Owner, PackId, ServerId, SessionId};
use shardwright_core::model::seal::{Label, Sealed};
use shardwright_store::{Delivery, OsDisk, ShareOptions, ShareStore};

#[path = "../tests/shares/counting.rs"]
mod counting;

use counting::CountingDisk;

const OWNER: Owner = Owner { cluster: 1, server: ServerId(0) };
const SHARES_IN_SEGMENT: u64 = 13;
/// The servers of a set take turns at writing volumes, so ids do not arrive in order.
const SESSIONS: u64 = 25;
const UPKEEP_ROUNDS: u32 = 200;
const READS: u64 = 10_000;
const DELETED_SEGMENTS: u64 = 1000;

fn pack(number: u64) -> PackId {
    let session = SessionId(1000 + number % SESSIONS);
    PackId { batch: BatchId { session, sequence: number / SESSIONS }, number: 0 }
}

fn share(number: u64) -> Sealed {
    let label = Label { pack: pack(number), owner: OWNER, layer: 0 };
    Sealed::new(label, number.to_le_bytes().repeat(2).into())
}

fn fill(store: &ShareStore, shares: u64) {
    let delivery = |it| Delivery { pack: pack(it), first_layer: 0, layers: vec![share(it)] };
    for first in (0..shares).step_by(SHARES_IN_SEGMENT as usize) {
        let numbers = first..shares.min(first + SHARES_IN_SEGMENT);
        store.append(&numbers.map(delivery).collect::<Vec<_>>()).expect("room");
        store.write_hints().expect("room");
    }
}

/// The first number on a line of one of this process's files in `/proc`.
fn proc_number(file: &str, line: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).expect("Linux");
    let rest = text.lines().find_map(|it| it.strip_prefix(line)).expect("that line");
    rest.split_whitespace().next().and_then(|it| it.parse().ok()).expect("a number")
}

fn cpu_seconds(work: impl FnOnce()) -> f64 {
    let before_ns = proc_number("schedstat", "");
    work();
    (proc_number("schedstat", "") - before_ns) as f64 / 1e9
}

fn measure(store: &ShareStore, disk: &CountingDisk, shares: u64) -> Vec<(&'static str, f64)> {
    assert!((0..shares).all(|it| store.level(pack(it)) == Some(0)), "a share is missing");
    assert_eq!(store.usage().held_bytes, 16 * shares);
    for number in (0..READS).map(|it| it * shares / READS) {
        assert_eq!(store.read(pack(number), 0, 0..16), Some(share(number)));
    }
    let open_files = disk.take_counts().most_open;
    let upkeep_s = cpu_seconds(|| {
        for _ in 0..UPKEEP_ROUNDS {
            store.reclaim(true).expect("a sound disk");
            while !store.recheck().expect("a sound disk").ends_round {}
            assert_eq!(store.usage().reclaim_bytes, 0);
        }
    });
    let names = disk.take_counts().names;
    let deleting_s = cpu_seconds(|| {
        (0..DELETED_SEGMENTS * SHARES_IN_SEGMENT).for_each(|it| store.prune_to(pack(it), None));
        while store.reclaim(true).expect("a sound disk") {}
    });
    vec![
        ("most_open_files", open_files as f64),
        ("upkeep_round_cpu_ms", upkeep_s * 1e3 / f64::from(UPKEEP_ROUNDS)),
        ("upkeep_round_names", names as f64 / f64::from(UPKEEP_ROUNDS)),
        ("free_segment_cpu_us", deleting_s * 1e6 / DELETED_SEGMENTS as f64),
    ]
}

fn main() {
    let [_, command, dir, shares] = &env::args().collect::<Vec<_>>()[..] else {
        panic!("usage: share_scale fill|start|use DIR SHARES");
    };
    let shares = shares.parse().expect("a number of shares");
    let real = Arc::new(OsDisk::open(dir.as_ref()).expect("a directory"));
    let disk = CountingDisk::new(real, command != "fill");
    let options = ShareOptions { segment_bytes: 256, ..ShareOptions::default() };
    let (began, mut store) = (Instant::now(), None);
    let cpu_s = cpu_seconds(|| {
        store = Some(ShareStore::open(Arc::new(disk.clone()), OWNER, rand::random(), options));
    });
    let store = store.expect("it has run").expect("a store");
    if command == "fill" {
        return fill(&store, shares);
    }
    let counts = disk.take_counts();
    let mut figures = vec![
        ("start_s", began.elapsed().as_secs_f64()),
        ("start_cpu_s", cpu_s),
        ("start_opens", counts.opens as f64),
        ("start_reads", counts.reads as f64),
        ("start_device_mb", proc_number("io", "read_bytes:") as f64 / 1e6),
        ("memory_mib", proc_number("status", "VmRSS:") as f64 / 1024.0),
        ("peak_memory_mib", proc_number("status", "VmHWM:") as f64 / 1024.0),
    ];
    match command.as_str() {
        "use" => figures.extend(measure(&store, &disk, shares)),
        _ => assert!((0..shares).all(|it| store.level(pack(it)) == Some(0)), "a share is missing"),
    }
    let fields: Vec<_> = figures.iter().map(|(name, it)| format!("\"{name}\": {it:.2}")).collect();
    println!("{{{}}}", fields.join(", "));
}
