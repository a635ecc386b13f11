//! An index of many tables: no start, flush or read may touch them all.

use std::io;
use std::sync::Weak;

use shardwright_core::model::ids::ServerId;
use shardwright_env::{File, Space, Stamp};

use super::*;

const KEYS: u32 = 20_000;

/// A disk that counts how it is used.
struct Counting {
    disk: Arc<dyn Disk>,
    opened: Mutex<Vec<Weak<dyn File>>>,
    listings: Mutex<u32>,
}

impl Counting {
    fn over(disk: &MemoryDisk) -> Arc<Counting> {
        Arc::new(Counting { disk: disk.shared(), opened: Mutex::default(), listings: 0.into() })
    }

    fn note(&self, file: io::Result<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
        file.inspect(|file| self.opened.lock().push(Arc::downgrade(file)))
    }

    fn open_files(&self) -> usize {
        self.opened.lock().iter().filter(|file| file.strong_count() > 0).count()
    }
}

impl Disk for Counting {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.note(self.disk.create(path))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.note(self.disk.open(path))
    }

    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        self.disk.stamp(path)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        self.disk.create_dir(path)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        *self.listings.lock() += 1;
        self.disk.list(path)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.disk.sync_dir(path)
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }
}

fn open(disk: &MemoryDisk) -> LsmIndex {
    LsmIndex::open(disk.shared(), TEST_OWNER, TINY).unwrap()
}

/// Some hundreds of tables, all in the bottom level.
fn large(owner: Owner, salt: u32) -> (MemoryDisk, LsmIndex, Model) {
    let disk = MemoryDisk::new(0);
    let index = LsmIndex::create(disk.shared(), owner, TINY).unwrap();
    let model: Model = (0..KEYS).map(|n| (key(n).into(), key(n * 77 + salt).into())).collect();
    fill(&index, &model);
    assert!(index.stats().tables > 300);
    (disk, index, model)
}

fn path_of_table_with(index: &LsmIndex, number: u32) -> String {
    let tree = index.shared.basis().unwrap().tree;
    files::table_path(tree.levels[tree::LEVELS - 1].table_for(&key(number)).unwrap().id())
}

#[test]
fn a_start_opens_few_tables_and_policy_them_all_keeps_few_open() {
    let (disk, _, model) = large(TEST_OWNER, 0);
    let counting = Counting::over(&disk);
    let index = LsmIndex::open(counting.clone(), TEST_OWNER, TINY).unwrap();
    assert!(counting.opened.lock().len() < index.stats().tables / 10);
    assert_eq!(rows(&*index.view()), Ok(model));
    index.scrub(u64::MAX).unwrap();
    assert!(counting.open_files() <= TINY.open_files);
}

#[test]
fn the_manifest_stays_small_and_upkeep_never_lists_the_directory() {
    let (disk, _, mut model) = large(TEST_OWNER, 0);
    let (counting, rng) = (Counting::over(&disk), &mut SmallRng::seed_from_u64(0));
    let index = LsmIndex::open(counting.clone(), TEST_OWNER, TINY).unwrap();
    let mut inventories = BTreeMap::new();
    for _ in 0..300 {
        write_random(&index, &mut model, rng);
        checkpoint(&index);
        settle(&index);
        index.scrub(300).unwrap();
        assert!(disk.contents(files::MANIFEST).unwrap().len() < 800);
        inventories.insert(index.shared.basis().unwrap().tree.inventory[0].id(), ());
    }
    assert!((2..100).contains(&inventories.len()), "{}", inventories.len());
    assert_eq!(*counting.listings.lock(), 1);
    assert_eq!(disk.files().len(), index.stats().tables + 1);
    assert_eq!(stored(&disk.durable_copy()), Ok(model));
}

#[test]
fn an_index_of_many_tables_does_not_list_them_all_after_every_few_edits() {
    let (disk, _, mut model) = large(TEST_OWNER, 0);
    let sizes = IndexSizes { manifest_edits: 1, ..TINY };
    let index = LsmIndex::open(disk.shared(), TEST_OWNER, sizes).unwrap();
    let (rng, mut inventories) = (&mut SmallRng::seed_from_u64(0), BTreeMap::new());
    for _ in 0..300 {
        write_random(&index, &mut model, rng);
        checkpoint(&index);
        settle(&index);
        inventories.insert(index.shared.basis().unwrap().tree.inventory[0].id(), ());
    }
    assert!(inventories.len() < 50, "{}", inventories.len());
}

#[test]
fn a_view_reads_tables_that_were_replaced_before_it_opened_them() {
    let (disk, _, old) = large(TEST_OWNER, 0);
    let index = open(&disk);
    let view = index.view();
    write(&index, &mut old.clone(), (0..KEYS).map(|n| (key(n), None)));
    checkpoint(&index);
    settle(&index);
    assert_eq!(index.stats().tables, 0);
    assert_eq!(rows(&*view), Ok(old));
    drop(view);
    settle(&index);
    assert_eq!(disk.files().len(), 1);
}

#[test]
fn a_table_that_a_start_does_not_open_is_still_not_believed() {
    let stranger = Owner { server: ServerId(99), ..TEST_OWNER };
    let (disk, index, _) = large(TEST_OWNER, 0);
    let path = path_of_table_with(&index, 5);
    let read = || open(&disk).view().get(&key(5));

    disk.plant_file(&path, &large(TEST_OWNER, 1).0.contents(&path).unwrap());
    assert!(is_damaged(read()) && is_damaged(open(&disk).scrub(u64::MAX)));
    disk.plant_file(&path, &large(stranger, 1).0.contents(&path).unwrap());
    assert!(matches!(read(), Err(IndexError::Foreign(_))));
    assert!(matches!(open(&disk).scrub(u64::MAX), Err(IndexError::Foreign(_))));
    disk.lose_file(&path);
    assert!(is_damaged(LsmIndex::open(disk.shared(), TEST_OWNER, TINY)));
}

#[test]
fn every_flipped_bit_in_an_inventory_or_a_section_is_found() {
    let sizes = IndexSizes { group_blocks: 1, manifest_edits: 1, ..TINY };
    let disk = MemoryDisk::new(0);
    let index = LsmIndex::create(disk.shared(), TEST_OWNER, sizes).unwrap();
    fill(&index, &(0..60).map(|n| (key(n).into(), key(n).into())).collect());
    let tree = index.shared.basis().unwrap().tree;
    assert!(!tree.inventory.is_empty() && tree.tables().any(|table| table.contents.has_sections));
    let mut all = Vec::new();
    for (name, len) in disk.files() {
        all.extend(disk.contents(&name).unwrap());
        for offset in 0..len {
            disk.flip_bit(&name, offset, 0);
            assert!(is_damaged((0..40).try_for_each(|_| index.scrub(300))), "{name} {offset}");
            disk.flip_bit(&name, offset, 0);
        }
    }
    assert_eq!(format!("{:08x}", checksum(&all)), "a77da2f8", "their format is pinned");
}

#[test]
fn the_scrub_keeps_its_place_through_restarts_and_a_full_check_does_not() {
    let (disk, index, _) = large(TEST_OWNER, 0);
    let (early, late) = (path_of_table_with(&index, 0), path_of_table_with(&index, KEYS - 1));
    let tenth_bytes = index.stored_bytes() / 10;
    disk.flip_bit(&late, IN_FIRST_BLOCK, 0);
    assert!(is_damaged((0..12).try_for_each(|_| open(&disk).scrub(tenth_bytes))));
    disk.flip_bit(&late, IN_FIRST_BLOCK, 0);
    disk.flip_bit(&early, IN_FIRST_BLOCK, 0);
    assert_eq!(open(&disk).scrub(100), Ok(()));
    assert!(is_damaged(open(&disk).scrub(u64::MAX)));
}

#[test]
fn the_tables_of_a_large_level_are_larger() {
    let (disk, _, mut model) = large(TEST_OWNER, 0);
    let one_level = IndexSizes { level_bytes: u64::MAX, ..TINY };
    let index = LsmIndex::open(disk.shared(), TEST_OWNER, one_level).unwrap();
    let before = index.stats().tables;
    for value in 0..2 {
        write(&index, &mut model, (0..KEYS).map(|n| (key(n), Some(vec![value; 100]))));
        checkpoint(&index);
        settle(&index);
    }
    // There is five times as much in them.
    assert!(index.stats().tables < 3 * before, "{} from {before}", index.stats().tables);
    assert_eq!(rows(&*index.view()), Ok(model));
}

#[test]
fn fresh_runs_are_compacted_in_the_pauses_of_a_long_compaction() {
    let (disk, index, mut model) = large(TEST_OWNER, 0);
    let rng = &mut SmallRng::seed_from_u64(0);
    // The level above the bottom is too large, and each of its tables lies above many.
    let sparse = |n: u32| (Bytes::from(key(n * 50)), Bytes::from(vec![1; 200]));
    let levels: [RowRange; 2] =
        [Box::new(model.clone().into_iter()), Box::new((0..KEYS / 50).map(sparse))];
    let level = |rows| ImportedLevel { raw_bytes: u64::MAX, ranges: vec![rows] };
    index.import(levels.map(level).into()).unwrap();
    model.extend((0..KEYS / 50).map(sparse));

    let bottom = || index.shared.basis().unwrap().tree.levels[tree::LEVELS - 1].clone();
    let (untouched, mut fresh_compactions) = (bottom(), 0);
    assert_eq!(index.compact(), Ok(true));
    while bottom().is(&untouched) {
        write(&index, &mut model, [(key(rng.random_range(0..2000)), None)]);
        write(&index, &mut model, [(key(rng.random_range(0..2000)), Some(vec![2]))]);
        checkpoint(&index);
        let fresh_runs = || index.shared.basis().unwrap().tree.fresh.len();
        let before = fresh_runs();
        assert_eq!(index.compact(), Ok(true));
        fresh_compactions += u32::from(fresh_runs() < before);
        assert_shows(&*index.view(), &model, rng);
    }
    assert!(fresh_compactions > 0);
    settle(&index);
    assert_eq!(stored(&disk.durable_copy()), Ok(model));
}
