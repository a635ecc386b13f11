//! A store remembers in which history it was used, whatever part of it is left.

use shardwright_core::model::point::HistoryPoint;
use shardwright_store::note;

use super::*;

fn point(index: u64) -> HistoryPoint {
    HistoryPoint { index, epoch: 0xe9, next_era: 1 << 32 }
}

fn marks(disk: &MemoryDisk) -> Vec<String> {
    disk.files().into_iter().map(|(path, _)| path).filter(|it| it.ends_with("history")).collect()
}

#[test]
fn a_stamp_is_durable_with_its_batch_and_is_found_by_a_scan_a_footer_or_a_hint() {
    let disk = MemoryDisk::new(0);
    let options = ShareOptions { directory_segments: 1, ..ShareOptions::tiny() };
    for index in 1..5 {
        let store = ShareStore::open(disk.shared(), OWNER, index, options).unwrap();
        assert_eq!(store.history_in_doubt(), (index > 1).then(|| point(index - 1)));
        store.end_doubt(point(index - 1), None);
        store.follow_history(point(index));
        store.append(&[delivery(index, 0, &[5])]).unwrap();
        disk.crash();
    }
    for run in 5..8 {
        let store = ShareStore::open(disk.shared(), OWNER, run, options).unwrap();
        assert_eq!(store.history_in_doubt(), Some(point(4)));
        store.follow_history(point(9));
        store.append(&[delivery(run, 0, &[5])]).unwrap();
        hint_all(&store);
    }
}

#[test]
fn the_stamp_and_the_mark_are_pinned_and_the_mark_outlasts_the_segments() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.follow_history(point(3));
    store.mark_history().unwrap();
    assert_eq!(marks(&disk), [""; 0]);
    store.append(&[delivery(1, 0, &[5])]).unwrap();
    let stamp = [0, 3, 0xe9, 0, 0, 0, 0, 0, 0, 0, 0x80, 0x80, 0x80, 0x80, 0x10];
    assert_eq!(contents(&disk, &segments(&disk)[0].0)[33..48], stamp);

    store.follow_history(point(26));
    store.mark_history().and_then(|()| store.sync_history()).unwrap();
    forget_all(&store);
    settle(&store);
    disk.crash();
    let mark = contents(&disk, "shares/0000000000000001-7-mark.history");
    assert_eq!(mark[24..], [&[0, 26], &stamp[2..]].concat());
    assert_eq!(open(&disk).history_in_doubt(), Some(point(26)));
}

#[test]
fn a_shorter_history_takes_over_only_from_one_that_was_given_up() {
    for (successor, expected) in [(None, 9), (Some(point(1)), 2)] {
        let disk = MemoryDisk::new(0);
        let store = open(&disk);
        store.follow_history(point(9));
        store.append(&[delivery(1, 0, &[5])]).unwrap();
        let store = open(&disk);
        store.end_doubt(point(9), successor);
        store.follow_history(point(2));
        store.append(&[delivery(2, 0, &[5])]).unwrap();
        assert_eq!(open(&disk).history_in_doubt(), Some(point(expected)));
    }
}

#[test]
fn the_note_of_version_10_counts_until_a_mark_has_replaced_it() {
    for (drive_id, path) in
        [(None, "shares/0000000000000001-7-shares.history"), (Some(5), "history")]
    {
        let disk = MemoryDisk::new(0);
        let options = ShareOptions { drive_id, ..ShareOptions::tiny() };
        let open = || ShareStore::open(disk.shared(), OWNER, 0, options).unwrap();
        open().append(&[delivery(1, 0, &[5])]).unwrap();
        // The index, no earlier epochs, and the last one's start, term and id.
        let lineage: [u8; 12] = [8, 0, 2, 1, 0xe9, 0, 0, 0, 0, 0, 0, 0];
        note::save(&disk, OWNER, path, &lineage).unwrap();
        let store = open();
        assert_eq!((store.history_in_doubt(), store.level(pack(1))), (Some(point(8)), Some(0)));
        store.mark_history().and_then(|()| store.sync_history()).unwrap();
        assert!(disk.contents(path).is_none());
        assert_eq!(open().history_in_doubt(), Some(point(8)));
    }
}

#[test]
fn a_segment_that_comes_back_begins_a_doubt_that_outlasts_a_restart() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.follow_history(point(5));
    store.append(&[delivery(1, 0, &[5])]).unwrap();
    let (path, _) = segments(&disk).remove(0);
    disk.move_file(&path, "shares/away");
    let store = ShareStore::open(disk.shared(), OWNER, u64::MAX, ShareOptions::tiny()).unwrap();
    store.follow_history(point(9));
    store.append(&[delivery(2, 0, &[5])]).unwrap();

    disk.move_file("shares/away", &path);
    store.recheck().unwrap();
    assert_eq!(store.history_in_doubt(), Some(point(5)));
    store.mark_history().unwrap();
    assert_eq!(open(&disk).history_in_doubt(), Some(point(5)));
}
