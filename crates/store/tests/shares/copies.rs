//! Files that somebody copies or puts back, and what the store needs to know before it removes one.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use shardwright_store::{Origin, OsDisk};

use super::*;

/// Packs of this length fill a segment each.
const LEN: usize = 20_000;

fn with_one_segment(disk: &MemoryDisk) -> (ShareStore, String, Vec<u8>) {
    let store = open(disk);
    store.append(&[delivery(1, 0, &[LEN])]).unwrap();
    let (path, _) = segments(disk).remove(0);
    let bytes = contents(disk, &path);
    (store, path, bytes)
}

/// Does all that a server's background tasks would if it lacked nothing, but for the scrub.
fn tend(store: &ShareStore) {
    (0..2).for_each(|_| recheck_all(store));
    settle(store);
}

#[track_caller]
fn assert_survives(disk: &MemoryDisk, number: u64, len: usize) {
    let read = open(&disk.durable_copy()).read(pack(number), 0, ALL);
    assert!(read == Some(layer(pack(number), 0, len)), "pack {number} is lost");
}

fn open_real(dir: &Path) -> ShareStore {
    let disk = Arc::new(OsDisk::open(dir).unwrap());
    ShareStore::open(disk, OWNER, next_run(), ShareOptions::tiny()).unwrap()
}

fn open_drive(disk: &MemoryDisk) -> ShareStore {
    let options = ShareOptions { drive_id: Some(5), ..ShareOptions::tiny() };
    ShareStore::open(disk.shared(), OWNER, next_run(), options).unwrap()
}

#[test]
fn a_file_that_is_copied_to_another_directory_stays_in_both() {
    for (restarts, removed) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let disk = MemoryDisk::new(0);
        let (mut store, path, bytes) = with_one_segment(&disk);
        let paths = [path.replace("shares/", "shares/0001/"), path];
        disk.shared().create_dir("shares/0001").unwrap();
        disk.shared().sync_dir("shares").unwrap();
        disk.plant_file(&paths[0], &bytes);
        if restarts {
            store = open(&disk);
        }
        tend(&store);
        assert_eq!(segments(&disk).len(), 2);
        disk.lose_file(&paths[removed]);
        tend(&store);
        assert_eq!(store.read(pack(1), 0, ALL), Some(layer(pack(1), 0, LEN)));
        assert_survives(&disk, 1, LEN);
    }
}

#[test]
fn a_file_that_is_put_back_is_not_dropped_for_a_copy_that_has_rotted_unnoticed() {
    for has_rotted in [false, true] {
        let disk = MemoryDisk::new(0);
        let (store, path, bytes) = with_one_segment(&disk);
        store.make_own(pack(1)).unwrap();
        tend(&store);
        if has_rotted {
            disk.flip_bit(&segments(&disk)[0].0, 1000, 0);
        }
        disk.plant_file(&path, &bytes);
        tend(&store);
        assert_eq!(segments(&disk).len(), 1);
        assert_survives(&disk, 1, LEN);
    }
}

#[test]
fn a_dead_file_that_has_been_replaced_is_read_and_not_removed_or_overwritten() {
    for is_spare in [false, true] {
        let disk = MemoryDisk::new(0);
        let store = open(&disk);
        store.append(&[delivery(1, 0, &[16_280])]).unwrap();
        let (path, _) = segments(&disk).remove(0);
        let old = contents(&disk, &path);
        store.append(&[delivery(2, 0, &[LEN])]).unwrap();
        let whole = contents(&disk, &path);
        assert!(whole.len() > old.len(), "both packs are in one segment");

        disk.plant_file(&path, &old);
        let store = open(&disk);
        store.prune_to(pack(1), None);
        if is_spare {
            reclaim_all(&store, false);
            assert!(disk.contents(&path).is_some(), "it is kept as a spare");
        }
        disk.plant_file(&path, &whole);
        store.append(&[delivery(3, 0, &[LEN])]).unwrap();
        reclaim_all(&store, true);
        tend(&store);
        assert_eq!(store.read(pack(2), 0, ALL), Some(layer(pack(2), 0, LEN)));
    }
}

#[test]
fn a_file_that_is_copied_slowly_from_another_disk_is_left_alone_until_it_is_whole() {
    let (_, path, bytes) = with_one_segment(&MemoryDisk::new(0));
    let disk = MemoryDisk::new(1);
    let mut store = open_drive(&disk);
    let copy = disk.shared().create(&path).unwrap();
    for (chunk, offset) in bytes.chunks(3000).zip((0..).step_by(3000)) {
        tend(&store);
        store = open_drive(&disk);
        tend(&store);
        copy.write_at(offset, &[chunk]).unwrap();
    }
    tend(&store);
    assert_eq!(store.read(pack(1), 0, ALL), Some(layer(pack(1), 0, LEN)));
}

#[test]
fn layers_that_were_copied_from_another_disk_do_not_become_the_stores_own_by_reclaiming() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[100]), delivery(2, 0, &[LEN])]).unwrap();
    let (path, _) = segments(&disk).remove(0);
    let store = open_drive(&disk);
    store.prune_to(pack(2), None);
    tend(&store);
    assert!(disk.contents(&path).is_none());
    assert_eq!(open_drive(&disk.copy()).origin(pack(1)), Origin::Copied);
    store.make_own(pack(1)).unwrap();
    assert_eq!((store.origin(pack(1)), store.verify(pack(1))), (Origin::Own, Ok(Some(0))));
}

#[test]
fn nothing_is_appended_to_a_segment_that_has_been_moved_away() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path());
    store.append(&[delivery(1, 0, &[100])]).unwrap();
    for file in fs::read_dir(dir.path().join("shares")).unwrap().map(Result::unwrap) {
        fs::rename(file.path(), dir.path().join(file.file_name())).unwrap();
    }
    store.append(&[delivery(2, 0, &[100])]).unwrap();
    drop(store);
    assert_eq!(open_real(dir.path()).packs(), [pack(2)]);
}

#[test]
fn a_disk_is_not_vacated_until_a_displaced_segment_on_it_has_been_read() {
    let disk = MemoryDisk::new(0);
    let (_, path, _) = with_one_segment(&disk);
    disk.move_file(&path, &format!("{path}.displaced-1"));
    let store = open(&disk);
    (0..2).for_each(|_| assert!(store.why_not_vacated().unwrap().is_some()));
    tend(&store);
    assert_eq!(store.packs(), [pack(1)]);
    forget_all(&store);
    assert_eq!(store.why_not_vacated(), Ok(None));
}

#[test]
fn a_stores_own_file_is_not_removed_for_one_that_was_copied_from_another_disk() {
    let elsewhere = MemoryDisk::new(0);
    let store = open(&elsewhere);
    [2, 1].into_iter().for_each(|number| store.append(&[delivery(number, 0, &[LEN])]).unwrap());
    let (path, _) = segments(&elsewhere).remove(1);
    let disk = MemoryDisk::new(1);
    open_drive(&disk).append(&[delivery(1, 0, &[LEN])]).unwrap();
    disk.plant_file(&path, &contents(&elsewhere, &path));
    let store = open_drive(&disk);
    (0..2).for_each(|_| tend(&store));
    if disk.contents(&path).is_some() {
        disk.lose_file(&path);
    }
    assert_survives(&disk, 1, LEN);
}

#[test]
fn a_disk_is_not_vacated_while_segments_lie_in_a_directory_that_is_not_read() {
    for directory in ["shares/shares", "shares.old"] {
        let disk = MemoryDisk::new(0);
        let (_, path, bytes) = with_one_segment(&disk);
        disk.shared().create_dir(directory).unwrap();
        disk.plant_file(&path.replace("shares", directory), &bytes);
        disk.lose_file(&path);
        assert!(open(&disk).why_not_vacated().unwrap().unwrap().contains(directory));
    }
}

#[test]
fn a_copy_of_the_label_of_shares_does_not_keep_a_disk_from_being_vacated() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    disk.plant_file(&format!("shares/{:016x}-{}-shares.label", OWNER.cluster, OWNER.server), &[]);
    assert_eq!(store.why_not_vacated(), Ok(None));
}

/// Starts a store on a copy of its segment that lacks the last pack. `put_back` then gets the
/// store, the segment's path and the real bytes.
fn assert_real_file_is_read(put_back: impl Fn(&ShareStore, &Path, &[u8])) {
    let dir = tempfile::tempdir().unwrap();
    let store = open_real(dir.path());
    store.append(&Vec::from_iter((1..30).map(|number| delivery(number, 0, &[10])))).unwrap();
    let mut files = fs::read_dir(dir.path().join("shares")).unwrap().map(|it| it.unwrap().path());
    let path = files.find(|it| it.extension().unwrap() == "segment").unwrap();
    let old = fs::read(&path).unwrap();
    store.append(&[delivery(30, 0, &[10])]).unwrap();
    let real = fs::read(&path).unwrap();
    drop(store);

    fs::write(&path, old).unwrap();
    let store = open_real(dir.path());
    assert!(fs::metadata(&path).unwrap().len() > real.len() as u64, "its footer makes it longer");
    fs::remove_file(&path).unwrap();
    put_back(&store, &path, &real);
    (0..2).for_each(|_| recheck_all(&store));
    assert_eq!(store.packs().len(), 30);
    tend(&store);
    drop(store);
    assert_eq!(open_real(dir.path()).packs().len(), 30);
}

#[test]
fn a_file_that_is_put_back_is_read_although_it_is_shorter_than_the_older_copy() {
    assert_real_file_is_read(|_, path, real| fs::write(path, real).unwrap());
}

/// This is how `mv` from another file system does it, after which there is no other copy.
#[test]
fn a_file_that_is_put_back_slowly_is_not_taken_for_an_older_copy() {
    assert_real_file_is_read(|store, path, real| {
        let mut file = fs::File::create_new(path).unwrap();
        for chunk in real.chunks(500) {
            file.write_all(chunk).unwrap();
            tend(store);
        }
    });
}

#[test]
fn an_older_copy_over_a_closed_segment_is_noticed_without_a_read() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[100])]).unwrap();
    let (path, _) = segments(&disk).remove(0);
    let old = contents(&disk, &path);
    store.append(&[delivery(2, 0, &[LEN])]).unwrap();
    disk.plant_file(&path, &old);
    (0..2).for_each(|_| recheck_all(&store));
    assert_eq!(store.packs(), [pack(1)]);
    assert!(store.take_damaged().contains(&pack(2)));
    assert_eq!(store.take_failed_count(), 1, "the first share has passed its check");
}

#[test]
fn a_file_that_two_stores_list_under_one_name_is_not_taken_for_two_copies() {
    let (store, path, bytes) = with_one_segment(&MemoryDisk::new(0));
    let disk = MemoryDisk::new(1);
    drop(open_drive(&disk));
    disk.plant_file(&path, &bytes);
    let drive = open_drive(&disk);
    assert!(store.may_share_file(&drive, pack(1)));
    store.make_own(pack(1)).unwrap();
    assert!(!store.may_share_file(&drive, pack(1)));
}
