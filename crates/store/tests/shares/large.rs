//! A store of many segments: its directories, its hints, the cost of its upkeep, and its scrub.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use shardwright_env::Disk;
use shardwright_store::frame::{self, HEADER_BYTES, Place};
use shardwright_store::{OsDisk, ScrubPace, StoreError};

use super::counting::CountingDisk;
use super::*;

/// A layer of this length fills a segment.
const LEN: usize = 300;

fn open_on(disk: Arc<dyn Disk>, directory_segments: usize) -> Result<ShareStore> {
    let options = ShareOptions { segment_bytes: 256, directory_segments, ..ShareOptions::tiny() };
    ShareStore::open(disk, OWNER, next_run(), options)
}

fn reopen(disk: &MemoryDisk) -> ShareStore {
    open_on(disk.shared(), 8).unwrap()
}

fn add(store: &ShareStore, numbers: std::ops::Range<u64>) {
    numbers.for_each(|number| store.append(&[delivery(number, 0, &[LEN])]).unwrap());
    hint_all(store);
}

/// A disk with a segment for each pack, in the order of their paths.
fn filled(packs: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    add(&reopen(&disk), 0..packs);
    disk
}

#[track_caller]
fn assert_holds_only(store: &ShareStore, numbers: impl Iterator<Item = u64>) {
    let packs: Vec<_> = numbers.map(pack).collect();
    assert_eq!(store.packs(), packs);
    packs.iter().for_each(|&it| assert_eq!(store.read(it, 0, ALL), Some(layer(it, 0, LEN))));
}

fn hint_files(disk: &MemoryDisk) -> Vec<(String, u64)> {
    disk.files().into_iter().filter(|(path, _)| path.ends_with(".hints")).collect()
}

#[test]
fn directories_are_bounded_in_size_and_are_used_again() {
    let disk = MemoryDisk::new(0);
    let store = reopen(&disk);
    for number in 0..1000 {
        add(&store, number..number + 1);
        // One pack in fifty is kept, so hardly any directory ever becomes empty.
        let old = number.wrapping_sub(20);
        store.prune_to(pack(old), (old % 50 == 0).then_some(0));
        reclaim_all(&store, number % 3 == 0);
    }
    let mut counts = BTreeMap::<String, usize>::new();
    for (path, _) in segments(&disk) {
        *counts.entry(path.rsplit_once('/').unwrap().0.into()).or_default() += 1;
    }
    assert!(counts.values().all(|&count| count <= 8), "{counts:?}");
    assert!(directories(&disk).len() <= 10, "{:?}", directories(&disk));
    hint_all(&store);
    let hint_bytes: u64 = hint_files(&disk).iter().map(|it| it.1).sum();
    assert!(hint_bytes < 2 * 50 * segments(&disk).len() as u64, "{hint_bytes} bytes of hints");
    assert_eq!(store.usage().disk_bytes, disk.used_bytes());
}

#[test]
fn a_start_reads_a_file_for_each_directory_and_upkeep_does_not_grow() {
    let costs = [2048, 8192].map(|packs| {
        let memory = MemoryDisk::new(0);
        let disk = CountingDisk::new(memory.shared(), false);
        add(&open_on(Arc::new(disk.clone()), 256).unwrap(), 0..packs);
        disk.take_counts();
        let store = open_on(Arc::new(disk.clone()), 256).unwrap();
        let start = disk.take_counts();
        assert!(start.opens <= packs / 256 + 32, "{start:?}");
        assert_holds_only(&store, 0..packs);
        scrub_all(&store);
        assert!(disk.take_counts().most_open <= 3);

        recheck_all(&store);
        assert!(!store.reclaim(true).unwrap() && !store.write_hints().unwrap());
        let upkeep = disk.take_counts();
        (upkeep.opens, upkeep.names - packs / 256)
    });
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn rechecking_comes_to_every_directory_in_turn() {
    let disk = MemoryDisk::new(0);
    let store = open_on(Arc::new(CountingDisk::new(disk.shared(), false)), 2).unwrap();
    add(&store, 0..600);
    let (path, _) = segments(&disk).pop().unwrap();
    disk.move_file(&path, &format!("{path}.away"));
    (0..3).for_each(|_| recheck_all(&store));
    assert_holds_only(&store, 0..599);
    disk.move_file(&format!("{path}.away"), &path);
    recheck_all(&store);
    assert_holds_only(&store, 0..600);
}

#[test]
fn a_segment_may_be_put_back_into_any_directory() {
    for restarts in [false, true] {
        let disk = filled(30);
        let (path, _) = segments(&disk).remove(20);
        let (bytes, name) = (contents(&disk, &path), path.rsplit_once('/').unwrap().1);
        disk.lose_file(&path);
        let mut store = reopen(&disk);
        assert_holds_only(&store, (0..30).filter(|&it| it != 20));
        disk.plant_file(&format!("shares/{name}"), &bytes);
        match restarts {
            true => store = reopen(&disk),
            false => recheck_all(&store),
        }
        assert_holds_only(&store, 0..30);
    }
}

#[test]
fn the_files_of_another_server_are_refused_in_any_directory() {
    let disk = filled(30);
    let running = reopen(&disk);
    disk.plant_file("shares/0002/0000000000000002-7-0000000001-0000000000000000.segment", b"");
    let before = disk.files();
    assert!(matches!(running.recheck(), Err(StoreError::Foreign { .. })));
    assert!(matches!(open_on(disk.shared(), 8), Err(StoreError::Foreign { .. })));
    assert_eq!(disk.files(), before);
}

#[test]
fn a_hint_does_not_vouch_for_a_file_that_was_cut_overwritten_or_replaced() {
    let harms: [fn(&std::path::Path); 3] = [
        |path| fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap(),
        |path| fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap(),
        |path| {
            // As a copying tool leaves it when the power fails: the right length and times.
            let (stat, copy) = (fs::metadata(path).unwrap(), path.with_extension("copy"));
            let file = fs::File::create(&copy).unwrap();
            file.set_len(stat.len()).unwrap();
            file.set_modified(stat.modified().unwrap()).unwrap();
            fs::rename(copy, path).unwrap();
        },
    ];
    for harm in harms {
        let dir = tempfile::tempdir().unwrap();
        let open = || open_on(Arc::new(OsDisk::open(dir.path()).unwrap()), 8).unwrap();
        add(&open(), 0..12);
        let files = fs::read_dir(dir.path().join("shares")).unwrap().map(|it| it.unwrap().path());
        let first = files.filter(|path| path.extension() == Some("segment".as_ref())).min();
        // A file system's clock may tick only every 10 ms.
        std::thread::sleep(Duration::from_millis(30));
        harm(&first.unwrap());
        assert_holds_only(&open(), 1..12);
    }
}

#[test]
fn a_hint_does_not_vouch_for_known_rot() {
    let disk = filled(12);
    disk.flip_bit(&segments(&disk)[0].0, 100, 0);
    let store = reopen(&disk);
    assert_eq!(store.read(pack(0), 0, ALL), None);
    reclaim_all(&store, true);
    assert_holds_only(&reopen(&disk), 1..12);
}

#[test]
fn hints_that_are_rotten_cut_unreadable_or_lost_cost_nothing_and_are_written_again() {
    let original = filled(12);
    let (path, len) = hint_files(&original).remove(0);
    for (offset, way) in (0..len).flat_map(|offset| (0..4).map(move |way| (offset, way))) {
        let disk = original.copy();
        match way {
            0 => disk.flip_bit(&path, offset, offset as u8 % 8),
            1 => disk.open(&path).unwrap().truncate(offset).unwrap(),
            2 => disk.break_sector(&path, offset),
            _ => disk.lose_file(&path),
        }
        let store = reopen(&disk);
        settle(&store);
        add(&store, 12..14);
        let counting = CountingDisk::new(disk.shared(), true);
        let store = open_on(Arc::new(counting.clone()), 8).unwrap();
        assert_eq!(counting.take_counts().opens, 3, "two files of hints, and the last segment");
        assert_holds_only(&store, 0..14);
    }
}

#[test]
fn a_wrong_hint_with_a_valid_checksum_destroys_nothing() {
    let disk = filled(12);
    let (path, _) = hint_files(&disk).remove(0);
    let bytes = contents(&disk, &path);
    // The first hint keeps its name and stamp, but says that its segment is empty.
    let (head, _) = postcard::take_from_bytes::<[u64; 5]>(&bytes[HEADER_BYTES..]).unwrap();
    let lie = postcard::to_stdvec(&(head, 0u64)).unwrap();
    disk.plant_file(&path, &frame::encode(Place { owner: OWNER, file: 0, offset: 0 }, b'H', &lie));
    let store = reopen(&disk);
    assert_eq!(store.level(pack(0)), None);
    assert!(matches!(store.reclaim(true), Err(StoreError::Failed(_))));
    assert_holds_only(&reopen(&disk.durable_copy()), 0..12);
}

#[test]
fn the_power_may_fail_at_any_point_of_adding_directories_hints_and_the_scrubs_place() {
    for (operations, seed) in (0..).flat_map(|it| (0..4).map(move |seed| (it, seed))) {
        let disk = MemoryDisk::new(seed);
        let (store, mut stored) = (reopen(&disk), 0);
        disk.die_after(operations);
        let outcome = (0..30).try_for_each(|number| {
            store.append(&[delivery(number, 0, &[LEN])])?;
            stored += 1;
            store.prune_to(pack(number.wrapping_sub(10)), (number % 4 == 2).then_some(0));
            store.scrub(1)?;
            store.write_hints()?;
            store.reclaim(number % 2 == 0).map(drop)
        });
        disk.crash();
        let store = reopen(&disk);
        let kept = (0..stored).filter(|number| number % 4 == 0 || number + 10 >= stored);
        kept.for_each(|number| assert_eq!(store.level(pack(number)), Some(0)));
        assert_holds_only(&store, store.packs().iter().map(|it| it.batch.sequence));
        if outcome.is_ok() {
            return assert!(operations > 300);
        }
    }
}

#[test]
fn the_scrub_goes_round_though_the_server_keeps_restarting_and_appends_outrun_it() {
    let disk = filled(40);
    let mut next = 40;
    for rotten in [39, 0] {
        disk.flip_bit(&segments(&disk)[rotten].0, 100, 0);
        let is_found = (0..20).any(|_| {
            disk.crash();
            let store = reopen(&disk);
            add(&store, next..next + 5);
            next += 5;
            (0..4).for_each(|_| store.scrub(1).unwrap());
            store.take_damaged().contains(&pack(rotten as u64))
        });
        assert!(is_found, "pack {rotten}");
    }
}

#[test]
fn the_scrub_keeps_its_pace_and_finishes_a_large_store_in_time() {
    const LARGE: usize = 20_000;
    let second = Duration::from_secs(1);
    for (least_bytes_per_s, seconds) in [(1, 990..=1001), (8000, 245..=255)] {
        let disk = MemoryDisk::new(0);
        let store = open(&disk);
        (0..100).for_each(|number| store.append(&[delivery(number, 0, &[LARGE])]).unwrap());
        disk.flip_bit(&segments(&disk)[99].0, 100, 0);
        let pace = ScrubPace { least_bytes_per_s, longest_round: 1010 * second };
        let found_after = (1..5000).find(|&elapsed| {
            // What it has checked is deleted, which must not slow it down.
            if elapsed == 200 {
                (0..15).for_each(|number| store.prune_to(pack(number), None));
                settle(&store);
            }
            store.scrub_at(pace, second).unwrap();
            !store.take_damaged().is_empty()
        });
        assert!(seconds.contains(&found_after.unwrap()), "{found_after:?}");
    }
}
