//! Copying one index's tables into another.

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::TableInfo;

use super::*;
use crate::index::builder::RunBuilder;
use crate::index::shared::State;
use crate::index::tree::Tree;

const SOURCE: Owner = Owner { server: ServerId(77), ..TEST_OWNER };

fn create_source(disk: &MemoryDisk) -> LsmIndex {
    LsmIndex::create(disk.shared(), SOURCE, TINY).unwrap()
}

/// A source with several levels, fresh runs and tombstones.
fn busy_source(rng: &mut SmallRng) -> (LsmIndex, Model) {
    let (source, mut model) = (create_source(&MemoryDisk::new(0)), Model::new());
    for turn in 0..60 {
        write_random(&source, &mut model, rng);
        checkpoint(&source);
        if turn < 57 {
            settle(&source);
        }
    }
    (source, model)
}

fn bytes_of(export: &dyn Exported, at: usize) -> Vec<u8> {
    export.read(at, 0, export.tables()[at].bytes as usize).unwrap()
}

fn receive(staged: &dyn Staged, table: &TableInfo, bytes: &[u8]) -> index::Result<()> {
    let mut arriving = staged.receive(SOURCE.server, table)?;
    bytes.chunks(300).try_for_each(|chunk| arriving.append(chunk))?;
    arriving.finish(|key, _| key != b"senseless")
}

/// Copies the tables that are lacking, and returns how many those were.
fn pass(staged: &dyn Staged, export: &dyn Exported) -> index::Result<usize> {
    let missing = staged.plan(SOURCE.server, export.tables());
    for &at in &missing {
        receive(staged, &export.tables()[at], &bytes_of(export, at))?;
    }
    Ok(missing.len())
}

/// Copies a snapshot of these rows, as far as installing it.
pub fn stage(index: &LsmIndex, rows: &Model) -> index::Result<Arc<dyn Staged>> {
    let (source, staged) = (create_source(&MemoryDisk::new(0)), index.stage());
    fill(&source, rows);
    pass(&*staged, &*source.export()?).map(|_| staged)
}

pub fn replace(index: &LsmIndex, rows: &Model) -> index::Result<()> {
    stage(index, rows)?.install()
}

#[test]
fn a_second_pass_fetches_only_what_is_new_and_the_copy_is_its_receivers_own() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let ((source, mut model), disk) = (busy_source(rng), MemoryDisk::new(0));
    let index = create(&disk);
    let (staged, first, first_rows) = (index.stage(), source.export().unwrap(), model.clone());
    while first.replaced_bytes() == 0 {
        write(&source, &mut model, [(key(rng.random_range(0..50)), None)]);
        checkpoint(&source);
        settle(&source);
    }
    // The tables that compaction has replaced are still there to copy.
    assert_eq!(pass(&*staged, &*first), Ok(first.tables().len()));
    assert_eq!(rows(&*staged.view().unwrap()), Ok(first_rows));
    assert_eq!(stored(&disk.copy()), Ok(Model::new()));

    let second = source.export().unwrap();
    let is_new = |table: &&TableInfo| first.tables().iter().all(|old| old.id != table.id);
    let new = second.tables().iter().filter(is_new).count();
    assert!(0 < new && new < second.tables().len());
    assert_eq!(pass(&*staged, &*second), Ok(new));
    staged.install().unwrap();
    drop(staged);
    index.discard_copies();
    index.scrub(u64::MAX).unwrap();
    assert_eq!(stored(&disk.durable_copy()), Ok(model));
    let files = disk.files().into_iter().filter(|(name, _)| name.ends_with(".table"));
    let inventory = index.shared.basis().unwrap().tree.inventory.len();
    assert_eq!(files.count(), second.tables().len() + inventory);
    for table in index.shared.basis().unwrap().tree.tables() {
        let file = disk.open(&files::table_path(table.id())).unwrap();
        assert_eq!(file.size().unwrap(), table.file_bytes(), "its receipt is gone");
    }
    assert!(matches!(LsmIndex::open(disk.shared(), SOURCE, TINY), Err(IndexError::Foreign(_))));
}

#[test]
fn a_copy_that_is_cut_short_by_crashes_resumes_and_is_installed_whole_or_not_at_all() {
    let (source, model) = busy_source(&mut SmallRng::seed_from_u64(0));
    let export = source.export().unwrap();
    for seed in 0..50 {
        let (disk, rng) = (MemoryDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        drop(create(&disk));
        // The process never runs long enough between crashes to finish the whole copy.
        let is_installed = (0..1000).any(|_| {
            let index = LsmIndex::open(disk.shared(), TEST_OWNER, TINY).unwrap();
            let found = rows(&*index.view()).unwrap();
            if !found.is_empty() {
                return found == model;
            }
            settle(&index);
            let staged = index.stage();
            disk.die_after(rng.random_range(0..3 * export.tables().len() as u64));
            let _ = pass(&*staged, &*export).and_then(|_| staged.install());
            drop((staged, index));
            if rng.random() {
                disk.crash()
            } else {
                disk.kill()
            }
            false
        });
        assert!(is_installed, "seed {seed}");
    }
}

#[test]
fn a_table_with_any_flipped_bit_is_refused_and_leaves_no_trace() {
    let ((_, source, _), disk) = (sample(), MemoryDisk::new(0));
    let (export, index) = (source.export().unwrap(), create(&disk));
    let (staged, files) = (index.stage(), disk.files());
    for (at, table) in export.tables().iter().enumerate() {
        for offset in 0..table.bytes as usize {
            let mut bytes = bytes_of(&*export, at);
            bytes[offset] ^= 1 << (offset % 8);
            assert!(is_damaged(receive(&*staged, table, &bytes)), "table {at}, byte {offset}");
        }
    }
    assert_eq!((staged.held(), disk.files()), (None, files));
}

#[test]
fn senseless_rows_missing_tables_and_overlapping_runs_are_never_installed() {
    let index = create(&MemoryDisk::new(0));
    let is_invalid = |outcome| matches!(outcome, Err(IndexError::Invalid(_)));
    assert!(is_invalid(replace(&index, &[("senseless".into(), Bytes::new())].into())));

    let (export, staged) = (sample().1.export().unwrap(), index.stage());
    staged.plan(SOURCE.server, export.tables());
    assert!(is_invalid(staged.install()));
    pass(&*staged, &*export).unwrap();
    let one_run =
        Vec::from_iter(export.tables().iter().map(|&table| TableInfo { run: 0, ..table }));
    assert_eq!(staged.plan(SOURCE.server, &one_run), [0; 0]);
    assert!(is_invalid(staged.install()));
    assert_eq!(rows(&*index.view()), Ok(Model::new()));
}

/// The checksums are valid, so only checking the keys' order can find this.
#[test]
fn a_table_whose_keys_do_not_ascend_is_refused() {
    // With large values each row has a block to itself, and three blocks make a block group.
    for value_bytes in [1, TINY.block_bytes] {
        let copy = |numbers: [u32; 5]| {
            let source = create_source(&MemoryDisk::new(0));
            let mut builder = RunBuilder::new(&source.shared.table_dir);
            for number in numbers {
                let entry = (key(number).into(), Some(vec![0; value_bytes].into()));
                builder.add_in_any_order(entry).unwrap();
            }
            let run = builder.finish().unwrap();
            let place = |tree: &mut Tree, _| tree.replace(vec![run]);
            source.shared.commit(None, &mut builder, place, State::begin_epoch).unwrap();
            pass(&*create(&MemoryDisk::new(0)).stage(), &*source.export().unwrap())
        };
        assert_eq!(copy([1, 2, 3, 4, 5]), Ok(1));
        for numbers in [[2, 1, 3, 4, 5], [1, 1, 3, 4, 5], [1, 2, 4, 3, 5], [1, 2, 3, 4, 1]] {
            assert!(is_damaged(copy(numbers)), "{numbers:?}");
        }
    }
}

#[test]
fn copies_outlast_a_full_disk_and_a_power_cut_and_go_when_discarded_or_when_the_source_changes() {
    let (export, disk) = (sample().1.export().unwrap(), MemoryDisk::new(0));
    let index = create(&disk);
    let (files, count) = (disk.files(), export.tables().len());
    let staged = index.stage();
    receive(&*staged, &export.tables()[0], &bytes_of(&*export, 0)).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    assert_eq!(pass(&*staged, &*export), Err(IndexError::Full));
    disk.set_capacity(None);
    drop((staged, index));
    disk.crash();
    let index = LsmIndex::open(disk.shared(), TEST_OWNER, TINY).unwrap();
    assert_eq!(pass(&*index.stage(), &*export), Ok(count - 1));
    index.discard_copies();
    assert_eq!(disk.files(), files);

    assert_eq!(pass(&*index.stage(), &*export), Ok(count));
    assert_eq!(index.stage().plan(ServerId(78), export.tables()).len(), count);
    assert_eq!(disk.files(), files);
}
