//! The index against a plain map, and through crashes and rot.

mod lanes;
mod large;
mod transfer;
mod untrusted;

use std::collections::BTreeMap;
use std::thread;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shardwright_core::model::index::Change;
use shardwright_core::model::seal::checksum;
use shardwright_env::MemoryDisk;

use self::transfer::{replace, stage};
use super::builder::RunBuilder;
use super::*;
use crate::TEST_OWNER;

/// So small that a few thousand keys fill several levels, and the caches overflow.
const TINY: IndexSizes = IndexSizes {
    block_bytes: 100,
    group_blocks: 3,
    table_bytes: 1000,
    table_growth: 4,
    table_tombstones: 40,
    level_bytes: 300,
    level_ratio: 8,
    slack_bytes: 200,
    max_fresh_runs: 24,
    manifest_edits: 12,
    open_files: 4,
    section_cache_bytes: 64 << 10,
    block_cache_bytes: 64 << 10,
    filter_cache_bytes: 64 << 10,
    lanes: 1,
    merge_lanes: 1,
    job_bytes: 100,
    has_threads: false,
};

/// An offset in a table.
const IN_FIRST_BLOCK: u64 = crate::frame::HEADER_BYTES as u64 + 10;

type Model = BTreeMap<Bytes, Bytes>;

fn key(number: u32) -> Vec<u8> {
    format!("key/{number:06}").into()
}

fn create(disk: &MemoryDisk) -> LsmIndex {
    LsmIndex::create(disk.shared(), TEST_OWNER, TINY).unwrap()
}

fn rows(view: &dyn View) -> index::Result<Model> {
    view.scan(b"", b"\xff").collect()
}

fn stored(disk: &MemoryDisk) -> index::Result<Model> {
    rows(&*LsmIndex::open(disk.shared(), TEST_OWNER, TINY)?.view())
}

fn write(index: &LsmIndex, model: &mut Model, changes: impl IntoIterator<Item = Change>) {
    let changes: BTreeMap<_, _> = changes.into_iter().collect();
    for (key, value) in changes.clone() {
        match value {
            Some(value) => model.insert(key.into(), value.into()),
            None => model.remove(&key[..]),
        };
    }
    index.write(changes.into_iter().collect());
}

/// Scattered changes, or a range of puts or of deletes.
fn write_random(index: &LsmIndex, model: &mut Model, rng: &mut SmallRng) {
    let (start, style) = (rng.random_range(0..2000u32), rng.random_range(0..4));
    let change = |step: u32| {
        let number = if style < 2 { start + step } else { rng.random_range(0..2000) };
        let put = if style < 2 { style == 0 } else { rng.random_ratio(2, 3) };
        let len = if rng.random_ratio(1, 50) { 400 } else { rng.random_range(0..20) };
        (key(number), put.then(|| (0..len).map(|_| rng.random()).collect()))
    };
    write(index, model, (0..start % 90).map(change));
}

fn checkpoint(index: &LsmIndex) {
    index.seal();
    assert_eq!(index.flush(), Ok(true));
}

fn settle(index: &LsmIndex) {
    while index.compact().unwrap() {}
}

/// Does `work` while another thread compacts, as in a server.
fn beside_compaction(index: &LsmIndex, work: impl FnOnce() + Send) {
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            settle(index);
            thread::yield_now();
        }
    });
}

/// Makes the index one run of these rows.
fn fill(index: &LsmIndex, rows: &Model) {
    let ranges: Vec<RowRange> = vec![Box::new(rows.clone().into_iter())];
    index.import(vec![ImportedLevel { raw_bytes: 0, ranges }]).unwrap();
}

fn assert_shows(view: &dyn View, model: &Model, rng: &mut SmallRng) {
    for _ in 0..20 {
        let key = key(rng.random_range(0..2100));
        assert_eq!(view.get(&key).unwrap().as_ref(), model.get(&key[..]));
    }
    let [from, to] = [(); 2].map(|()| key(rng.random_range(0..2100)));
    let expected = model.iter().filter(|(key, _)| from[..] <= key[..] && key[..] < to[..]);
    let expected = expected.map(|(key, value)| Ok((key.clone(), value.clone())));
    assert!(view.scan(&from, &to).eq(expected));
}

#[test]
fn views_keep_their_moment_through_writes_compactions_and_installs() {
    let mut deepest = 0;
    for seed in 0..18 {
        let (disk, rng) = (MemoryDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        let (index, mut model) = (create(&disk), Model::new());
        let mut views = vec![(index.view(), model.clone()); 8];
        // The first seeds race the compactor. The rest wait for it, so that the shapes of their
        // trees do not depend on timing.
        let is_race = seed < 12;
        let mut work = || {
            for _ in 0..800 {
                match rng.random_range(0..200) {
                    0 => {
                        model = views[0].1.clone();
                        replace(&index, &model).unwrap();
                    }
                    1..30 => index.seal(),
                    30..60 => assert_eq!(index.flush(), Ok(true)),
                    60..70 => views[rng.random_range(0..8)] = (index.view(), model.clone()),
                    70..80 => index.scrub(2000).unwrap(),
                    _ => write_random(&index, &mut model, rng),
                }
                assert_shows(&*index.view(), &model, rng);
                let (old_view, old_model) = &views[rng.random_range(0..8)];
                assert_shows(&**old_view, old_model, rng);
                if !is_race {
                    settle(&index);
                    let tree = index.shared.basis().unwrap().tree;
                    deepest = deepest.max(tree.levels.iter().filter(|run| !run.is_empty()).count());
                }
            }
        };
        if is_race {
            beside_compaction(&index, work)
        } else {
            work()
        }
        settle(&index);
    }
    assert!(deepest >= 3);
}

#[test]
fn a_crash_returns_to_exactly_one_checkpoint() {
    for seed in 0..100 {
        let (disk, rng) = (MemoryDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        drop(create(&disk));
        let mut allowed = vec![Model::new()];
        for _ in 0..10 {
            let index = LsmIndex::open(disk.shared(), TEST_OWNER, TINY)
                .unwrap_or_else(|e| panic!("seed {seed}: {e}"));
            let mut model = rows(&*index.view()).unwrap();
            assert!(allowed.contains(&model), "seed {seed}");
            assert_eq!(stored(&disk.durable_copy()).as_ref(), Ok(&model), "seed {seed}");
            allowed = vec![model.clone()];
            match rng.random_ratio(1, 5) {
                true => disk.fail_sync_after(rng.random_range(0..100)),
                false => disk.die_after(rng.random_range(0..600)),
            }
            loop {
                write_random(&index, &mut model, rng);
                index.seal();
                let install = rng.random_ratio(1, 15);
                model.retain(|_, _| !install || rng.random());
                allowed.push(model.clone());
                write_random(&index, &mut model, rng);
                let outcome = if install {
                    model = allowed[1].clone();
                    replace(&index, &model)
                } else {
                    let steps = rng.random_range(0..4);
                    let compacted = (0..steps).try_for_each(|_| index.compact().map(drop));
                    compacted.and_then(|()| index.flush()).map(|flushed| assert!(flushed))
                };
                match outcome {
                    Ok(()) => allowed.remove(0),
                    Err(IndexError::Failed(_)) => break,
                    Err(error) => panic!("seed {seed}: {error}"),
                };
            }
            drop(index);
            if rng.random() { disk.crash() } else { disk.kill() }
        }
    }
}

#[test]
fn an_install_voids_a_flush_that_began_before_it() {
    let disk = MemoryDisk::new(0);
    let index = create(&disk);
    let epoch = index.shared.basis().unwrap().epoch;
    let mut builder = RunBuilder::new(&index.shared.table_dir);
    builder.add(&key(1), Some(b""), 0).unwrap();
    replace(&index, &Model::new()).unwrap();
    index
        .shared
        .commit(Some(epoch), &mut builder, |tree, run| tree.fresh.push(run), |_| ())
        .unwrap();
    drop(builder);
    assert_eq!(rows(&*index.view()), Ok(Model::new()));
    assert_eq!(disk.files().len(), 1);
}

#[test]
fn a_flush_compacts_when_compaction_is_far_behind() {
    let index = create(&MemoryDisk::new(0));
    for number in 0..100 {
        index.write(vec![(key(number), Some(vec![]))]);
        checkpoint(&index);
        assert!(index.shared.basis().unwrap().tree.fresh.len() <= TINY.max_fresh_runs);
    }
}

#[test]
fn flushed_memtables_are_freed_without_the_compactor() {
    let index = create(&MemoryDisk::new(0));
    let _long_kept = index.view();
    for number in 0..10 {
        index.write(vec![(key(number), Some(vec![]))]);
        checkpoint(&index);
        assert!(index.shared.state.lock().retired.len() <= 2);
    }
}

#[test]
fn a_full_disk_loses_nothing_and_is_recovered_from() {
    let (disk, rng) = (MemoryDisk::new(0), &mut SmallRng::seed_from_u64(0));
    let (index, mut model) = (create(&disk), Model::new());
    let (mut refusals, mut cramped) = (0, false);
    while refusals < 100 || !cramped {
        write_random(&index, &mut model, rng);
        index.seal();
        disk.set_capacity(Some(disk.used_bytes() + rng.random_range(0..5000)));
        refusals += u32::from(!index.flush().unwrap());
        assert_shows(&*index.view(), &model, rng);
        settle(&index);
        cramped |= plan::next(&index.shared.basis().unwrap().tree, &TINY, u64::MAX).is_some();
    }
    disk.set_capacity(None);
    checkpoint(&index);
    settle(&index);
    let named = index.shared.basis().unwrap().tree.ids().len();
    drop(index);
    assert_eq!(disk.files().iter().filter(|(name, _)| name.ends_with(".table")).count(), named);
    disk.crash();
    assert_eq!(stored(&disk), Ok(model));
}

#[test]
fn a_flush_of_over_an_eighth_of_the_free_space_waits_until_compaction_has_ended() {
    let disk = MemoryDisk::new(0);
    let (index, mut model) = (create(&disk), Model::new());
    write(&index, &mut model, [(key(0), Some(vec![]))]);
    checkpoint(&index);
    write(&index, &mut model, (1..2000).map(|n| (key(n), None)));
    index.seal();
    let sealed_bytes = 2000 * key(0).len() as u64;
    let waits_with = |free_bytes| {
        disk.set_capacity(Some(disk.used_bytes() + free_bytes));
        index.must_compact_first().unwrap()
    };
    assert!(!waits_with(9 * sealed_bytes));
    assert!(waits_with(7 * sealed_bytes));
    settle(&index);
    assert!(!waits_with(7 * sealed_bytes));
}

#[test]
fn an_install_that_found_no_room_can_be_repeated() {
    let disk = MemoryDisk::new(0);
    let index = create(&disk);
    let model: Model = (0..500).map(|n| (key(n).into(), key(n).into())).collect();
    let staged = stage(&index, &model).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    assert_eq!(staged.install(), Err(IndexError::Full));
    assert_eq!(stored(&disk.copy()), Ok(Model::new()));
    disk.set_capacity(None);
    staged.install().unwrap();
    drop(staged);
    assert_eq!(stored(&disk.durable_copy()), Ok(model));
}

#[test]
fn scattered_deletes_empty_an_index_that_nearly_fills_its_disk() {
    // With one level, every compaction rewrites all of it.
    empty_a_full_index(IndexSizes { level_bytes: u64::MAX, ..TINY });
    // These levels may hold more tombstones than there is room for.
    empty_a_full_index(IndexSizes { level_ratio: 2, ..TINY });
}

fn empty_a_full_index(sizes: IndexSizes) {
    let (disk, rng) = (MemoryDisk::new(0), &mut SmallRng::seed_from_u64(0));
    let index = LsmIndex::create(disk.shared(), TEST_OWNER, sizes).unwrap();
    let mut model: Model = (0..2000).map(|n| (key(n).into(), key(rng.random()).into())).collect();
    fill(&index, &model);
    let full_bytes = disk.used_bytes();
    disk.set_capacity(Some(full_bytes + full_bytes / 8));
    for first in 0..40 {
        write(&index, &mut model, (first..2000).step_by(40).map(|n| (key(n), None)));
        checkpoint(&index);
        while index.compact().unwrap() {
            assert_shows(&*index.view(), &model, rng);
        }
        assert_eq!(stored(&disk.durable_copy()).as_ref(), Ok(&model));
    }
    assert!(disk.used_bytes() < full_bytes / 10, "{} bytes are left", disk.used_bytes());
}

#[test]
fn long_keys_that_come_one_at_a_time_do_not_each_keep_a_table_on_a_small_disk() {
    let sizes = IndexSizes { block_bytes: 1000, ..TINY };
    let (disk, rng) = (MemoryDisk::new(0), &mut SmallRng::seed_from_u64(0));
    disk.set_capacity(Some(512 << 10));
    let index = LsmIndex::create(disk.shared(), TEST_OWNER, sizes).unwrap();
    let mut model = Model::new();
    for _ in 0..300 {
        write(&index, &mut model, [((0..300).map(|_| rng.random()).collect(), Some(vec![]))]);
        checkpoint(&index);
        settle(&index);
    }
    let grown_bytes = index.stored_bytes();
    fill(&index, &model);
    let least_bytes = index.stored_bytes();
    assert!(grown_bytes < least_bytes + least_bytes / 4, "{grown_bytes} bytes for {least_bytes}");
}

#[test]
fn garbage_goes_by_itself() {
    let disk = MemoryDisk::new(0);
    let (index, mut model) = (create(&disk), Model::new());
    let mut change = |numbers: &mut dyn Iterator<Item = u32>, value: Option<Vec<u8>>| {
        for numbers in numbers.collect::<Vec<_>>().chunks(100) {
            write(&index, &mut model, numbers.iter().map(|&n| (key(n), value.clone())));
            checkpoint(&index);
        }
        settle(&index);
        assert!(index.shared.state.lock().retired.is_empty());
        assert!(index.shared.state.lock().retired_tables.is_empty());
        let tree = index.shared.basis().unwrap().tree;
        tree.tables().map(|table| table.contents.raw_bytes).sum::<u64>()
    };
    let full_bytes = change(&mut (0..3000), Some(vec![1; 200]));
    assert!(change(&mut (0..9000).map(|n| n * 7 % 3000), Some(vec![2; 200])) < full_bytes * 3 / 2);
    assert!(change(&mut (0..3000).filter(|n| n % 10 > 0), None) < full_bytes * 3 / 20);
    assert_eq!(change(&mut (0..3000).step_by(10), None), 0);
    drop(index);
    assert_eq!(disk.files().len(), 1);
}

/// A settled index of a few tables, some with tombstones.
fn sample() -> (MemoryDisk, LsmIndex, Model) {
    let disk = MemoryDisk::new(0);
    let (index, mut model) = (create(&disk), Model::new());
    fill(&index, &(0..100).map(|n| (key(n).into(), key(n * 77).into())).collect());
    model.extend(rows(&*index.view()).unwrap());
    write(&index, &mut model, [(key(3), None), (key(70), Some(vec![9])), (key(99), None)]);
    checkpoint(&index);
    assert!(plan::next(&index.shared.basis().unwrap().tree, &TINY, u64::MAX).is_none());
    (disk, index, model)
}

fn is_damaged<T>(outcome: index::Result<T>) -> bool {
    matches!(outcome, Err(IndexError::Damaged(_)))
}

#[test]
fn every_flipped_bit_is_found_and_none_changes_an_answer() {
    let (disk, running, model) = sample();
    for (name, len) in disk.files() {
        for offset in 0..len {
            disk.flip_bit(&name, offset, offset as u8 % 8);
            assert!(is_damaged((0..40).try_for_each(|_| running.scrub(300))), "{name} {offset}");
            match LsmIndex::open(disk.durable_copy().shared(), TEST_OWNER, TINY) {
                Err(error) => assert!(is_damaged::<()>(Err(error))),
                Ok(index) => {
                    let view = index.view();
                    let found = rows(&*view);
                    assert!(found.as_ref() == Ok(&model) || is_damaged(found));
                    for key in (0..100).map(key) {
                        let found = view.get(&key);
                        assert!(found == Ok(model.get(&key[..]).cloned()) || is_damaged(found));
                    }
                }
            }
            disk.flip_bit(&name, offset, offset as u8 % 8);
        }
    }
    running.scrub(u64::MAX).unwrap();
}

#[test]
fn the_scrub_returns_to_old_tables_though_new_ones_come_faster_than_it_reads() {
    let (disk, index, mut model) = sample();
    let mut overwrite_and_scrub = |_| {
        write(&index, &mut model, (1000..1100).map(|n| (key(n), Some(key(n * 77)))));
        checkpoint(&index);
        settle(&index);
        index.scrub(300)
    };
    (0..50).try_for_each(&mut overwrite_and_scrub).unwrap();
    // No write falls in the oldest table, so no compaction will read it.
    let oldest = index.shared.basis().unwrap().tree.ids().pop_first().unwrap();
    disk.flip_bit(&files::table_path(oldest), IN_FIRST_BLOCK, 0);
    assert!(is_damaged((0..200).try_for_each(overwrite_and_scrub)));
}

#[test]
fn a_missing_or_shortened_file_is_damage() {
    for (name, len) in sample().0.files() {
        for kept_bytes in [None, Some(0), Some(len - 1)] {
            let (disk, index, _) = sample();
            match kept_bytes {
                None => disk.lose_file(&name),
                Some(len) => disk.open(&name).unwrap().truncate(len).unwrap(),
            }
            assert!(is_damaged(index.scrub(u64::MAX)) && is_damaged(stored(&disk)), "{name}");
        }
    }
}

#[test]
fn compaction_reports_rot_rather_than_dropping_rows() {
    let (disk, index, mut model) = sample();
    disk.flip_bit(&files::table_path(0), IN_FIRST_BLOCK, 0);
    let fault = loop {
        write(&index, &mut model, (0..100).map(|n| (key(n), Some(vec![1]))));
        checkpoint(&index);
        if let Err(fault) = index.compact() {
            break fault;
        }
    };
    assert!(matches!(fault, IndexError::Damaged(_)));
}

#[test]
fn the_format_is_pinned() {
    let (disk, ..) = sample();
    let describe = |(name, len): (String, u64)| {
        let bytes = disk.open(&name).unwrap().read_at(0, len as usize).unwrap();
        format!("{name} {len} {:08x}", checksum(&bytes))
    };
    let files: Vec<_> = disk.files().into_iter().map(describe).collect();
    assert_eq!(
        files,
        [
            "index/0000000000.table 986 d833e23f",
            "index/0000000001.table 1000 6f68ddc4",
            "index/0000000002.table 276 43b6dcfc",
            "index/0000000003.table 141 4e614a62",
            "index/manifest 72 722c5c81"
        ]
    );
}

#[test]
fn checkpoints_that_do_not_fit_together_are_flushed_one_at_a_time() {
    let (disk, mut model, mut rng) = (MemoryDisk::new(0), Model::new(), SmallRng::seed_from_u64(0));
    let index = create(&disk);
    let checkpoints = [1, 2].map(|number| {
        let value = (0..10_000).map(|_| rng.random()).collect();
        write(&index, &mut model, [(key(number), Some(value))]);
        index.seal();
        model.clone()
    });
    disk.set_capacity(Some(disk.used_bytes() + 15_000));
    assert_eq!(index.flush(), Ok(false));
    for rows in checkpoints {
        assert_eq!(index.flush_oldest(), Ok(true));
        assert_eq!(stored(&disk), Ok(rows));
        disk.set_capacity(None);
    }
}
