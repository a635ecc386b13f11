//! Times share stores on a real disk: `share_timing DIR STORES SHARE_BYTES SHARES_A_COMMIT LEVEL`.
//!
//! The stores append side by side for two seconds. Then the first is read, restarted and settled.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use shardwright_core::model::ids::{BatchId, Owner, PackId, ServerId, SessionId};
use shardwright_core::model::seal::{Label, Sealed};
use shardwright_erasure::Level;
use shardwright_store::{Delivery, OsDisk, ShareOptions, ShareStore};

const OWNER: Owner = Owner { cluster: 1, server: ServerId(0) };
const APPENDING: Duration = Duration::from_secs(2);

fn open(dir: &Path) -> ShareStore {
    let disk = Arc::new(OsDisk::open(dir).expect("a directory"));
    ShareStore::open(disk, OWNER, rand::random(), ShareOptions::default()).expect("a store")
}

/// Appends for a while, and returns how long each commit took.
fn append(store: &ShareStore, share: &Bytes, shares: u64, level: Level) -> Vec<Duration> {
    let delivery = |sequence| {
        let pack = PackId { batch: BatchId { session: SessionId(100_000), sequence }, number: 0 };
        let bytes = |layer| share.slice(..share.len() / if layer == 0 { 1 } else { 11 });
        let seal = |layer| Sealed::new(Label { pack, owner: OWNER, layer }, bytes(layer));
        Delivery { pack, first_layer: 0, layers: (0..=level).map(seal).collect() }
    };
    let (start, mut times) = (Instant::now(), Vec::new());
    while start.elapsed() < APPENDING {
        let first = 100_000 + times.len() as u64 * shares;
        let deliveries: Vec<_> = (first..first + shares).map(delivery).collect();
        times.push(time(|| store.append(&deliveries).expect("room")).1);
    }
    times
}

fn time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn read_restart_and_settle(store: ShareStore, dir: &Path, share_bytes: usize) {
    let (packs, middle) = (store.packs(), share_bytes / 2..share_bytes / 2 + 1);
    let each = |read: &dyn Fn(PackId) -> Option<Sealed>| {
        let one = || read(*packs.choose(&mut rand::rng()).expect("a pack")).expect("a share");
        time(|| (0..20_000).for_each(|_| drop(one()))).1 / 20_000
    };
    let blocking = each(&|pack| store.read(pack, 0, middle.clone()));
    let cached = each(&|pack| store.read_cached(pack, 0, middle.clone()).expect("a warm cache"));
    let whole = each(&|pack| store.read(pack, 0, 0..usize::MAX));
    println!("read: a block {blocking:?}, or {cached:?} without waiting; layer 0 {whole:?}");

    drop(store);
    let (store, restart) = time(|| open(dir));
    println!("restart: {restart:?} for {} packs, {:?}", packs.len(), store.usage());
    packs
        .iter()
        .for_each(|&pack| store.prune_to(pack, (pack.batch.sequence % 2 == 0).then_some(0)));
    let settling = time(|| while store.reclaim(true).expect("room") {}).1;
    println!("settling after every other pack died: {settling:?}, {:?}", store.usage());
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = env::args().skip(1).collect();
    let [dir, stores, share_bytes, shares, level] = &args[..] else {
        return Err("usage: share_timing DIR STORES SHARE_BYTES SHARES_A_COMMIT LEVEL".into());
    };
    let (share_bytes, shares, level) = (share_bytes.parse()?, shares.parse()?, level.parse()?);
    let share: Bytes = rand::random_iter::<u8>().take(share_bytes).collect();
    fs::create_dir_all(dir)?;
    let dir = tempfile::tempdir_in(dir)?;
    let dirs: Vec<_> = (0..stores.parse()?).map(|i: u32| dir.path().join(i.to_string())).collect();
    let mut stores: Vec<_> = dirs.iter().map(|dir| open(dir)).collect();

    let mut times: Vec<_> = thread::scope(|scope| {
        let share = &share;
        let start = |store| scope.spawn(move || append(store, share, shares, level));
        let threads: Vec<_> = stores.iter().map(start).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no panic")).collect()
    });
    times.sort_unstable();
    let held_bytes: u64 = stores.iter().map(|store| store.usage().held_bytes).sum();
    println!(
        "append: {:.0} commits/s, {:.0} MB/s, median {:?}, p99 {:?}",
        times.len() as f64 / APPENDING.as_secs_f64(),
        held_bytes as f64 / 1e6 / APPENDING.as_secs_f64(),
        times[times.len() / 2],
        times[times.len() * 99 / 100],
    );
    read_restart_and_settle(stores.swap_remove(0), &dirs[0], share_bytes);
    Ok(())
}
