//! No byte is lost when files cannot be read, or are missing for a while.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use shardwright_env::ReadFault;
use shardwright_store::StoreError;

use super::*;

const READS_FAIL: ReadFault = ReadFault { under: "shares/", open_chance: 0.0, read_chance: 1.0 };
const OPENS_FAIL: ReadFault = ReadFault { under: "shares/", open_chance: 1.0, read_chance: 0.0 };
const PACKS: u64 = 12;

fn filled(disk: &MemoryDisk, packs: u64) -> ShareStore {
    let store = open(disk);
    (0..packs).for_each(|number| store.append(&[mixed(number, 0..=3)]).unwrap());
    store
}

/// Does all that a server's background tasks would, even if it thought that it lacked nothing.
fn tend(store: &ShareStore) {
    scrub_all(store);
    recheck_all(store);
    settle(store);
}

fn away(path: &str) -> String {
    format!("{path}.away")
}

#[test]
fn what_cannot_be_read_is_not_vouched_for_and_is_taken_back() {
    for (fault, restarts) in
        [READS_FAIL, OPENS_FAIL].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let disk = MemoryDisk::new(0);
        let mut store = filled(&disk, PACKS);
        disk.set_read_fault(Some(fault));
        if restarts {
            store = open(&disk);
        }
        assert_eq!(store.read(pack(0), 0, ALL), None);
        tend(&store);
        assert_eq!(store.packs(), []);
        assert!(store.usage().unreadable_files > 0);

        disk.set_read_fault(None);
        recheck_all(&store);
        (0..PACKS).for_each(|number| assert_holds(&store, number, 3));
        tend(&store);
        assert_eq!((store.usage().unreadable_files, store.progress()), (0, PACKS));
        let store = open(&disk.durable_copy());
        (0..PACKS).for_each(|number| assert_holds(&store, number, 3));
    }
}

#[test]
fn a_bad_sector_goes_once_its_layer_is_replaced_or_dead() {
    for is_replaced in [true, false] {
        let disk = MemoryDisk::new(0);
        let store = open(&disk);
        store.append(&[delivery(1, 0, &[20_000]), delivery(2, 0, &[100])]).unwrap();
        let (path, _) = segments(&disk).remove(0);
        disk.break_sector(&path, 10_000);
        tend(&store);
        assert_eq!((store.packs(), store.take_damaged()), (vec![pack(2)], vec![pack(1)]));
        assert!(disk.contents(&path).is_some());

        match is_replaced {
            true => store.append(&[delivery(1, 0, &[20_000])]).unwrap(),
            false => store.prune_to(pack(1), None),
        }
        tend(&store);
        assert!(disk.contents(&path).is_none());
        assert_eq!(store.read(pack(2), 0, ALL), Some(layer(pack(2), 0, 100)));
    }
}

#[test]
fn a_segment_that_cannot_be_listed_serves_what_it_can_and_is_never_removed() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    [1, 2].into_iter().for_each(|it| store.append(&[delivery(it, 0, &[5000])]).unwrap());
    let (path, len) = segments(&disk).remove(0);
    disk.break_sector(&path, len - 1);
    let store = open(&disk);
    assert_eq!(store.packs(), [pack(1)]);
    forget_all(&store);
    tend(&store);
    assert_eq!((store.packs(), store.usage().unreadable_files), (vec![], 1));
    assert_eq!(segments(&disk), [(path.clone(), len)]);

    // Only an operator can say that it is not needed.
    disk.lose_file(&path);
    tend(&store);
    assert_eq!(store.usage().unreadable_files, 0);
}

#[test]
fn a_layer_that_is_found_late_is_not_mistaken_for_the_empty_one_before_it() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[100])]).unwrap();
    open(&disk).append(&[delivery(1, 1, &[0, 5000])]).unwrap();
    let (path, _) = segments(&disk).remove(1);
    disk.flip_bit(&path, 1000, 0);
    let store = open(&disk);
    assert_eq!(store.level(pack(1)), Some(1));
    disk.flip_bit(&path, 1000, 0);
    recheck_all(&store);
    assert_eq!(store.read(pack(1), 2, ALL), Some(layer(pack(1), 2, 5000)));
}

#[test]
fn many_unreadable_files_stop_the_store_and_change_nothing() {
    let disk = MemoryDisk::new(0);
    let store = filled(&disk, 100);
    let before = disk.files();
    disk.set_read_fault(Some(READS_FAIL));
    assert!(matches!(store.scrub(u64::MAX), Err(StoreError::Failed(_))));
    assert!(matches!(store.recheck(), Err(StoreError::Failed(_))));
    assert!(matches!(try_open(&disk), Err(StoreError::Failed(_))));
    assert_eq!(disk.files(), before);
    disk.set_read_fault(None);
    let store = open(&disk);
    (0..100).for_each(|number| assert_holds(&store, number, 3));
}

#[test]
fn bad_sectors_in_many_files_do_not_stop_a_disk_that_works() {
    let disk = MemoryDisk::new(0);
    let store = filled(&disk, 100);
    segments(&disk).iter().for_each(|(path, _)| disk.break_sector(path, 100));
    scrub_all(&store);
    assert!(store.usage().unreadable_files >= 16);
    let store = open(&disk);
    scrub_all(&store);
    (0..100).for_each(|number| store.append(&[mixed(number, 0..=3)]).unwrap());
    tend(&store);
    (0..100).for_each(|number| assert_holds(&store, number, 3));
}

#[test]
fn a_file_that_vanishes_is_missed_without_a_read_or_a_scrub() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[100])]).unwrap();
    disk.lose_file(&segments(&disk)[0].0);
    recheck_all(&store);
    assert_eq!((store.packs(), store.take_damaged()), (vec![], vec![pack(1)]));
}

#[test]
fn files_that_were_missing_at_the_start_are_taken_back_beside_the_new_ones() {
    let disk = MemoryDisk::new(0);
    filled(&disk, PACKS);
    let missing = segments(&disk);
    missing.iter().for_each(|(path, _)| disk.move_file(path, &away(path)));
    let store = open(&disk);
    (PACKS..2 * PACKS).for_each(|number| store.append(&[mixed(number, 0..=3)]).unwrap());
    // Upper layers that come back first must wait for the lower ones.
    for (path, _) in missing.iter().rev() {
        disk.move_file(&away(path), path);
        recheck_all(&store);
        reclaim_all(&store, true);
    }
    for store in [&store, &open(&disk.durable_copy())] {
        (0..2 * PACKS).for_each(|number| assert_holds(store, number, 3));
    }
}

#[test]
fn a_file_that_is_copied_back_slowly_is_left_alone_and_synced() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[20_000])]).unwrap();
    let (path, _) = segments(&disk).remove(0);
    let bytes = contents(&disk, &path);
    disk.lose_file(&path);
    let store = open(&disk);
    let copy = disk.shared().create(&path).unwrap();
    for (chunk, offset) in bytes.chunks(3000).zip((0..).step_by(3000)) {
        recheck_all(&store);
        reclaim_all(&store, true);
        copy.write_at(offset, &[chunk]).unwrap();
    }
    recheck_all(&store);
    assert_eq!((store.packs(), open(&disk.durable_copy()).packs()), (vec![pack(1)], vec![pack(1)]));
}

#[test]
fn a_kill_just_after_a_failed_sync_leaves_nothing_believed_that_is_not_durable() {
    for seed in 0..50 {
        let disk = MemoryDisk::new(seed);
        let store = filled(&disk, 1);
        disk.die_in_failed_sync(Some("shares/"));
        store.append(&[delivery(1, 0, &[100])]).unwrap_err();
        disk.kill();
        let believed = open(&disk).read(pack(1), 0, ALL);
        disk.crash();
        assert_eq!(open(&disk).read(pack(1), 0, ALL), believed, "seed {seed}");
    }
}

/// Transient faults of every kind, during appends, pruning, reclaiming and restarts.
struct Run {
    rng: SmallRng,
    disk: MemoryDisk,
    /// The store, or `None` while it cannot be opened.
    store: Option<ShareStore>,
    promised: BTreeMap<u64, Option<Level>>,
    missing: Vec<String>,
}

impl Run {
    fn disturb(&mut self) {
        let mut chance = || *[0.0, 0.3, 1.0].choose(&mut self.rng).unwrap();
        let fault = ReadFault { under: "", open_chance: chance(), read_chance: chance() };
        match self.rng.random_range(0..6) {
            0 => self.disk.set_read_fault(Some(fault)),
            1 | 2 => self.disk.set_read_fault(None),
            3 if let Some((path, _)) = segments(&self.disk).choose(&mut self.rng) => {
                self.disk.move_file(path, &away(path));
                self.missing.push(path.clone());
            }
            4 => self.return_files(),
            _ => self.store = None,
        }
    }

    fn return_files(&mut self) {
        self.missing.drain(..).for_each(|path| self.disk.move_file(&away(&path), &path));
    }

    fn work(&mut self) -> Result<()> {
        let Run { rng, disk, promised, .. } = self;
        let Some(store) = &self.store else {
            if rng.random() {
                disk.crash()
            } else {
                disk.kill()
            }
            self.store = Some(try_open(disk)?);
            return Ok(());
        };
        let number = rng.random_range(0..2 * PACKS);
        let (promised, level) = (promised.entry(number).or_default(), rng.random_range(0..4));
        match rng.random_range(0..14) {
            0..4 => {
                store.append(&[mixed(number, 0..=level)])?;
                *promised = store.level(pack(number)).max(*promised);
            }
            4..6 => {
                store.prune_to(pack(number), level.checked_sub(1));
                *promised = level.checked_sub(1).min(*promised);
            }
            6 => _ = store.read(pack(number), level, ALL),
            7 => store.scrub(rng.random_range(0..40_000))?,
            8..10 => _ = store.recheck()?,
            _ => _ = store.reclaim(rng.random())?,
        }
        hint_some(store).map(drop)
    }
}

#[test]
fn nor_does_any_with_many_directories_and_hints() {
    IS_SPREAD.set(true);
    no_passing_fault_loses_a_layer();
}

#[test]
fn no_passing_fault_loses_a_layer() {
    for seed in 0..1000 {
        println!("seed {seed}");
        let (rng, disk) = (SmallRng::seed_from_u64(seed), MemoryDisk::new(seed));
        let mut run =
            Run { rng, disk, store: None, promised: BTreeMap::new(), missing: Vec::new() };
        for _ in 0..300 {
            if run.rng.random_ratio(1, 4) {
                run.disturb();
            } else if run.work().is_err() {
                run.store = None;
            }
        }
        run.disk.set_read_fault(None);
        run.return_files();
        let running = run.store.filter(|store| store.recheck().is_ok());
        let store = running.unwrap_or_else(|| open(&run.disk));
        (0..2).for_each(|_| recheck_all(&store));
        for store in [&store, &open(&run.disk.durable_copy())] {
            for (&number, level) in &run.promised {
                level.iter().for_each(|&level| assert_holds(store, number, level));
            }
        }
        forget_all(&store);
        settle(&store);
        assert_eq!(run.disk.used_bytes(), 0);
    }
}
