//! All the store's methods, called concurrently from several threads.

use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use rand::Rng;

use super::*;

const PACKS: u64 = 3000;

/// Sets a flag when dropped, so that a panic in one thread ends the others.
struct Finish<'a>(&'a AtomicBool);

impl Drop for Finish<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

type Background<'a> = &'a (dyn Fn(&mut SmallRng) + Sync);

/// Does `work` while each background task is repeated on a thread of its own.
fn beside(tasks: &[Background], work: impl FnOnce()) {
    let finished = &AtomicBool::new(false);
    thread::scope(|scope| {
        for (task, seed) in tasks.iter().zip(0..) {
            scope.spawn(move || {
                let (_finish, mut rng) = (Finish(finished), SmallRng::seed_from_u64(seed));
                while !finished.load(SeqCst) {
                    task(&mut rng);
                    thread::yield_now();
                }
            });
        }
        let _finish = Finish(finished);
        work();
    });
}

#[test]
fn nor_do_hints_and_many_directories() {
    IS_SPREAD.set(true);
    reclaiming_disturbs_no_read_append_or_prune();
}

#[test]
fn reclaiming_disturbs_no_read_append_or_prune() {
    let disk = MemoryDisk::new(0);
    let (store, appended) = (&open(&disk), &AtomicU64::new(0));
    // Every fourth pack keeps layers 0 and 1 throughout. All else comes and goes.
    let recent = |rng: &mut SmallRng| appended.load(SeqCst).checked_sub(rng.random_range(1..30));
    let has_hints = IS_SPREAD.get();
    let tasks: [Background; 7] = [
        &|_| assert!(!has_hints || store.write_hints().is_ok()),
        &|_| assert!(store.recheck().unwrap().packs.is_empty()),
        &|_| assert!(store.reclaim(true).is_ok()),
        &|_| store.scrub(20_000).unwrap(),
        &|rng| recent(rng).into_iter().for_each(|it| assert_holds(store, it / 4 * 4, 1)),
        &|rng| recent(rng).into_iter().for_each(|it| prune(store, it)),
        &|_| {
            let promised = appended.load(SeqCst);
            let durable = open(&disk.durable_copy());
            (0..promised).step_by(4).for_each(|it| assert!(durable.level(pack(it)) >= Some(1)));
        },
    ];
    beside(&tasks, || {
        for number in 0..PACKS {
            store.append(&[mixed(number, 0..=3), mixed(number.saturating_sub(9), 0..=3)]).unwrap();
            appended.store(number + 1, SeqCst);
        }
    });

    (0..PACKS).for_each(|number| prune(store, number));
    settle(store);
    assert_eq!(store.take_damaged(), []);
    let durable = open(&disk.durable_copy());
    (0..PACKS).step_by(4).for_each(|number| assert_holds(&durable, number, 1));
}

fn prune(store: &ShareStore, number: u64) {
    store.prune_to(pack(number), number.is_multiple_of(4).then_some(1));
}

/// A reader may still have a file open when it is given to a new segment.
#[test]
fn writing_over_dead_files_disturbs_no_read_or_scrub() {
    const LENS: [usize; 1] = [5000];
    const LIVE_PACKS: u64 = 8;
    let disk = MemoryDisk::new(0);
    let (store, appended) = (&open(&disk), &AtomicU64::new(0));
    let read = |rng: &mut SmallRng| {
        let Some(number) = appended.load(SeqCst).checked_sub(rng.random_range(1..=LIVE_PACKS))
        else {
            return;
        };
        match store.read(pack(number), 0, ALL) {
            Some(found) => assert_eq!(found, layer(pack(number), 0, LENS[0])),
            None => assert!(number + LIVE_PACKS < appended.load(SeqCst), "{number} was lost"),
        }
    };
    let recheck = |_: &mut SmallRng| assert!(store.recheck().unwrap().packs.is_empty());
    let tasks: [Background; 4] = [&read, &read, &recheck, &|_| store.scrub(20_000).unwrap()];
    beside(&tasks, || {
        for number in 0..10 * PACKS {
            store.append(&[delivery(number, 0, &LENS)]).unwrap();
            appended.store(number + 1, SeqCst);
            store.prune_to(pack(number.wrapping_sub(LIVE_PACKS)), None);
            store.reclaim(false).unwrap();
        }
    });
    assert_eq!(store.take_damaged(), []);
}

/// A server's peers would otherwise not notice if its disk were replaced by that copy.
#[test]
fn a_copy_of_the_disk_that_lacks_a_share_of_either_writer_shows_less_progress() {
    const SHARES: u64 = 300;
    let disk = MemoryDisk::new(0);
    let (store, copies) = (&open(&disk), &Mutex::new(Vec::new()));
    let copy = |_: &mut SmallRng| {
        let copy = open(&disk.durable_copy());
        copies.lock().unwrap().push((copy.progress(), copy.packs()));
    };
    let write = |first: u64, append: fn(&ShareStore, &[Delivery]) -> Result<()>| {
        let write_one = |number| {
            append(store, &[delivery(number, 0, &[100])]).unwrap();
            (pack(number), store.progress())
        };
        (first..first + SHARES).map(write_one).collect::<Vec<_>>()
    };
    let mut acknowledged = Vec::new();
    beside(&[&copy], || {
        thread::scope(|scope| {
            let volumes = scope.spawn(|| write(SHARES, ShareStore::append_volumes));
            acknowledged = [write(0, ShareStore::append), volumes.join().unwrap()].concat();
        });
    });
    for (copied, held) in copies.lock().unwrap().iter() {
        for (pack, progress) in &acknowledged {
            assert!(copied < progress || held.binary_search(pack).is_ok(), "{pack} is missing");
        }
    }
}
