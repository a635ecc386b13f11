//! The share store, from outside: on a disk in memory that fails on demand, and on real files.

mod copies;
mod counting;
mod damage;
mod format;
mod history;
mod large;
mod model;
mod races;
mod space;
mod stories;
mod unreadable;

use std::cell::Cell;
use std::ops::RangeInclusive;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use shardwright_core::model::ids::{BatchId, Owner, PackId, ServerId, SessionId};
use shardwright_core::model::seal::{Label, Sealed};
use shardwright_env::MemoryDisk;
use shardwright_erasure::Level;
use shardwright_store::{Delivery, Result, ShareOptions, ShareStore};

const OWNER: Owner = Owner { cluster: 1, server: ServerId(7) };
const ALL: std::ops::Range<usize> = 0..usize::MAX;

fn pack(number: u64) -> PackId {
    PackId { batch: BatchId { session: SessionId(3), sequence: number }, number: 0 }
}

/// The bytes of a layer, which depend only on which it is.
fn layer(pack: PackId, layer: Level, len: usize) -> Sealed {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(pack.batch.sequence << 8 | u64::from(layer)).fill_bytes(&mut bytes);
    Sealed::new(Label { pack, owner: OWNER, layer }, Bytes::from(bytes))
}

fn delivery(number: u64, first_layer: Level, lens: &[usize]) -> Delivery {
    let pack = pack(number);
    let layers = lens.iter().zip(first_layer..).map(|(&len, at)| layer(pack, at, len)).collect();
    Delivery { pack, first_layer, layers }
}

/// A layer's length in the tests that mix sizes. Half of the upper layers are empty.
fn mixed_len(number: u64, layer: Level) -> usize {
    let draw = SmallRng::seed_from_u64(number * 31 + u64::from(layer)).next_u32() as usize;
    match layer {
        0 => [1, 300, 4096, 5042, 13_000][draw % 5],
        _ => [0, 0, 0, 1, 420, 4097][draw % 6],
    }
}

fn mixed(number: u64, layers: RangeInclusive<Level>) -> Delivery {
    let lens: Vec<_> = layers.clone().map(|layer| mixed_len(number, layer)).collect();
    delivery(number, *layers.start(), &lens)
}

fn mixed_layer(number: u64, at: Level) -> Sealed {
    layer(pack(number), at, mixed_len(number, at))
}

/// Checks that a pack of mixed sizes is held to at least `level`, and reads back right.
#[track_caller]
fn assert_holds(store: &ShareStore, number: u64, level: Level) {
    for at in 0..=level {
        let read = store.read(pack(number), at, ALL);
        assert!(read == Some(mixed_layer(number, at)), "layer {at} of pack {number}");
    }
}

fn open(disk: &MemoryDisk) -> ShareStore {
    try_open(disk).unwrap()
}

fn try_open(disk: &MemoryDisk) -> Result<ShareStore> {
    let mut options = ShareOptions::tiny();
    if IS_SPREAD.get() {
        (options.segment_bytes, options.directory_segments) = (4 << 10, 3);
    }
    ShareStore::open(disk.shared(), OWNER, next_run(), options)
}

fn next_run() -> u64 {
    thread_local!(static RUNS: Cell<u64> = const { Cell::new(0) });
    RUNS.set(RUNS.get() + 1);
    RUNS.get()
}

thread_local! {
    /// Whether this test's stores have many directories, and write hints.
    static IS_SPREAD: Cell<bool> = const { Cell::new(false) };
}

fn hint_some(store: &ShareStore) -> Result<bool> {
    if IS_SPREAD.get() { store.write_hints() } else { Ok(false) }
}

fn hint_all(store: &ShareStore) {
    assert!((0..100_000).any(|_| !store.write_hints().unwrap()), "hinting never ends");
}

fn directories(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.shared().list("shares").unwrap().into_iter();
    let numbered = names.filter(|name| name.len() == 4).map(|name| format!("shares/{name}"));
    numbered.chain(["shares".into()]).collect()
}

/// Does a round of rechecking.
fn recheck_all(store: &ShareStore) {
    while !store.recheck().unwrap().ends_round {}
}

fn forget_all(store: &ShareStore) {
    [store.packs(), store.packs_set_aside()]
        .concat()
        .into_iter()
        .for_each(|it| store.prune_to(it, None));
}

fn reclaim_all(store: &ShareStore, thorough: bool) {
    assert!((0..100_000).any(|_| !store.reclaim(thorough).unwrap()), "reclaiming never ends");
}

/// Frees everything that a server would once its repairs are complete.
fn settle(store: &ShareStore) {
    store.release_damaged();
    reclaim_all(store, true);
    while hint_some(store).unwrap() {}
    assert_eq!(store.usage().reclaim_bytes, 0);
}

/// Finishes the scrub's round, and does a whole one.
fn scrub_all(store: &ShareStore) {
    store.scrub(u64::MAX).unwrap();
    store.scrub(u64::MAX).unwrap();
}

fn segments(disk: &MemoryDisk) -> Vec<(String, u64)> {
    disk.files().into_iter().filter(|(path, _)| path.ends_with(".segment")).collect()
}

fn contents(disk: &MemoryDisk, path: &str) -> Vec<u8> {
    disk.contents(path).unwrap()
}
