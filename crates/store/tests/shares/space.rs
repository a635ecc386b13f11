//! Blocks are really freed, on a real file system.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rand::Rng;
use shardwright_store::OsDisk;

use super::counting::CountingDisk;
use super::*;

const MIB: u64 = 1 << 20;
/// The share of a lone 64 KiB value among 25 servers, at level 2.
const LENS: [usize; 3] = [5042, 420, 497];

fn open_real(dir: &Path, segment_bytes: u64) -> ShareStore {
    let options = ShareOptions { segment_bytes, open_files: 4, ..ShareOptions::default() };
    ShareStore::open(Arc::new(OsDisk::open(dir).unwrap()), OWNER, 0, options).unwrap()
}

fn allocated_bytes(dir: &Path) -> u64 {
    let files = fs::read_dir(dir.join("shares")).unwrap();
    files.map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum()
}

fn append_all(store: &ShareStore, numbers: std::ops::Range<u64>) {
    store.append(&numbers.map(|number| delivery(number, 0, &LENS)).collect::<Vec<_>>()).unwrap();
}

#[track_caller]
fn assert_settles_tight(store: &ShareStore, dir: &Path) {
    settle(store);
    let (allocated, held) = (allocated_bytes(dir), store.usage().held_bytes);
    assert!(allocated <= held + held / 50 + MIB, "{allocated} bytes allocated for {held} held");
}

#[test]
fn any_pattern_of_deletion_settles_within_two_percent() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path(), 8 * MIB);
    (0..40).for_each(|batch| append_all(&store, batch * 500..(batch + 1) * 500));
    let rng = &mut SmallRng::seed_from_u64(0);
    let patterns: [&mut dyn FnMut(u64) -> Option<Level>; 6] = [
        &mut |_| Some(1),
        &mut |number| (number % 25 != 0).then_some(0),
        &mut |number| (number > 3000).then_some(0),
        &mut |_| rng.random_bool(0.5).then_some(0),
        &mut |number| (number % 1001 == 0).then_some(0),
        &mut |_| None,
    ];
    for pattern in patterns {
        (0..20_000).for_each(|number| store.prune_to(pack(number), pattern(number)));
        let packs = store.packs();
        assert_settles_tight(&store, dir.path());
        for pack in packs {
            assert_eq!(store.read(pack, 0, ALL), Some(layer(pack, 0, LENS[0])));
        }
    }
}

#[test]
fn upper_layers_that_lie_beside_layer_0_are_freed_too() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path(), 8 * MIB);
    append_all(&store, 0..2000);
    (0..2000).for_each(|number| store.prune_to(pack(number), None));
    settle(&store);

    // Those packs were short-lived, so the store expects these to be. But they are only pruned, and
    // never deleted.
    append_all(&store, 2000..5000);
    (2000..5000).for_each(|number| store.prune_to(pack(number), Some(0)));
    let before = store.usage();
    assert_settles_tight(&store, dir.path());
    let copied_bytes = store.usage().written_bytes - before.written_bytes;
    assert!(copied_bytes >= before.held_bytes, "the layers were kept apart after all");

    drop(store);
    let store = open_real(dir.path(), 8 * MIB);
    for pack in (2000..5000).map(pack) {
        assert_eq!(store.read(pack, 0, ALL), Some(layer(pack, 0, LENS[0])));
    }
}

#[test]
fn a_frugal_store_frees_the_waste_that_an_idle_one_keeps() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path(), 8 * MIB);
    append_all(&store, 0..1000);
    (0..50).for_each(|number| store.prune_to(pack(number), None));
    settle(&store);
    assert!(store.usage().waste_bytes > 50 * LENS[0] as u64);
    store.set_frugal(true);
    assert!(store.usage().reclaim_bytes > 0);
    settle(&store);
    assert!(store.usage().waste_bytes < 8 * LENS[0] as u64);
}

#[test]
fn the_small_segments_of_many_restarts_are_merged() {
    let disk = MemoryDisk::new(0);
    (0..50).for_each(|number| open(&disk).append(&[delivery(number, 0, &[10])]).unwrap());
    let store = open(&disk);
    settle(&store);
    assert_eq!((segments(&disk).len(), store.packs().len()), (1, 50));
}

#[test]
fn under_load_waste_is_bounded_though_every_segment_keeps_something() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path(), MIB);
    for batch in 0..200 {
        append_all(&store, batch * 100..(batch + 1) * 100);
        for number in batch.saturating_sub(10) * 100..batch.saturating_sub(9) * 100 {
            store.prune_to(pack(number), (number % 10 == 0).then_some(1));
        }
        reclaim_all(&store, false);
        let held = store.usage().held_bytes;
        assert!(allocated_bytes(dir.path()) < held + held * 27 / 100 + 5 * MIB);
    }
    assert_settles_tight(&store, dir.path());
}

#[test]
fn under_load_deleting_the_oldest_first_copies_nothing() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    for number in 0..300 {
        append_all(&store, number..number + 1);
        store.prune_to(pack(number), Some(0));
        store.prune_to(pack(number.wrapping_sub(50)), None);
        let before = segments(&disk);
        reclaim_all(&store, false);
        assert!(segments(&disk).iter().all(|segment| before.contains(segment)));
    }
    let spare_bytes = 2 * (ShareOptions::tiny().segment_bytes + 6000);
    assert!(disk.used_bytes() < 60 * 5042 + spare_bytes);
}

#[test]
fn under_load_appends_free_no_blocks_and_emptied_files_are_used_again() {
    let disk = CountingDisk::new(MemoryDisk::new(0).shared(), true);
    let options = ShareOptions { segment_bytes: 256 << 10, ..ShareOptions::tiny() };
    let store = ShareStore::open(Arc::new(disk.clone()), OWNER, 0, options).unwrap();
    let (rng, mut frees) = (&mut SmallRng::seed_from_u64(0), 0);
    // About 200 segments are filled. A few packs in each last, so none of them dies by itself.
    for number in 0..10_000u64 {
        store.append(&[delivery(number, 0, &[rng.random_range(2000..8000)])]).unwrap();
        assert_eq!(disk.take_counts().frees, 0, "append {number} waited for blocks to be freed");
        if number % 20 != 0 {
            store.prune_to(pack(number.wrapping_sub(100)), None);
        }
        if store.usage().waste_bytes > store.usage().held_bytes / 12 + 4 * options.segment_bytes {
            store.reclaim_steadily().unwrap();
        }
        reclaim_all(&store, false);
        frees += disk.take_counts().frees;
    }
    assert!(frees < 20, "files were removed or cut {frees} times");
    assert!((0..10_000).step_by(20).all(|number| store.read(pack(number), 0, ALL).is_some()));
}

/// Writes packs, deleting each after two more, and stops at the first error. Returns how many were
/// stored.
fn stream(store: &ShareStore, packs: u64) -> u64 {
    let step = |&number: &u64| {
        store.prune_to(pack(number.wrapping_sub(2)), None);
        store.reclaim(false).is_ok() && store.append(&[delivery(number, 0, &LENS)]).is_ok()
    };
    (0..packs).take_while(step).count() as u64
}

#[test]
fn under_load_dead_files_are_written_over_and_at_rest_they_are_freed() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path(), 16 << 10);
    stream(&store, 4);
    let path = dir.path().join("shares/0000000000000001-7-0000000001-0000000000000000.segment");
    let first = fs::File::open(&path).unwrap();
    stream(&store, 22);
    assert!(!path.exists());
    assert_eq!(first.metadata().unwrap().nlink(), 1, "it lives on under another name");
    store.packs().into_iter().for_each(|pack| store.prune_to(pack, None));
    settle(&store);
    assert!(store.usage().disk_bytes < 16 << 10);
}

#[test]
fn a_crash_while_a_file_is_written_over_leaves_only_sound_layers() {
    for (operations, seed) in (0..150).flat_map(|at| (0..8).map(move |seed| (at, seed))) {
        let disk = MemoryDisk::new(seed);
        let store = open(&disk);
        disk.die_after(operations);
        let stored = stream(&store, 30);
        disk.crash();
        let store = open(&disk);
        assert!(stored == 0 || store.level(pack(stored - 1)) == Some(2));
        for pack in store.packs() {
            assert_eq!(store.read(pack, 0, ALL), Some(layer(pack, 0, LENS[0])));
        }
    }
}

#[test]
fn shares_of_volumes_are_not_copied_when_the_young_packs_around_them_die() {
    let store = open(&MemoryDisk::new(0));
    for number in 0..50 {
        store.append(&[delivery(number, 0, &[5000])]).unwrap();
        store.append_volumes(&[delivery(100 + number, 0, &[5000])]).unwrap();
    }
    let written_bytes = store.usage().written_bytes;
    (0..50).for_each(|number| store.prune_to(pack(number), None));
    settle(&store);
    assert_eq!(store.usage().written_bytes, written_bytes);
}

#[test]
fn a_segment_is_nearly_dead_once_it_is_closed_and_an_eighth_of_it_is_left() {
    let store = open(&MemoryDisk::new(0));
    store.append(&Vec::from_iter((0..20).map(|number| delivery(number, 0, &[1000])))).unwrap();
    store.append(&[delivery(20, 0, &[1000])]).unwrap();
    (4..=20).for_each(|number| store.prune_to(pack(number), None));
    assert!(!store.has_nearly_dead_segment());
    (2..4).for_each(|number| store.prune_to(pack(number), None));
    assert!(store.has_nearly_dead_segment());
    while store.reclaim_steadily().unwrap() {}
    assert!(!store.has_nearly_dead_segment());
}
