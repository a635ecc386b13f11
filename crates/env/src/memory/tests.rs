//! The disk in memory loses what a real one may, and nothing else.

use std::collections::BTreeSet;

use super::*;

fn write(disk: &MemoryDisk, path: &str, bytes: &[u8]) -> Arc<dyn File> {
    let file = disk.create(path).unwrap();
    file.write_at(0, &[bytes]).unwrap();
    file.sync().unwrap();
    file
}

fn read(disk: &MemoryDisk, path: &str) -> Option<Vec<u8>> {
    let file = disk.open(path).ok()?;
    Some(file.read_at(0, file.size().unwrap() as usize).unwrap())
}

#[test]
fn a_crash_keeps_what_was_synced_and_drops_keeps_or_tears_the_rest() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let disk = MemoryDisk::new(seed);
        let file = write(&disk, "a", &[1; 100]);
        disk.sync_dir("").unwrap();
        file.write_at(100, &[&[2; 1000]]).unwrap();
        assert_eq!(read(&disk.durable_copy(), "a").unwrap(), [1; 100]);
        disk.crash();
        assert!(file.size().is_err());
        let bytes = read(&disk, "a").unwrap();
        assert_eq!(bytes[..100], [1; 100]);
        seen.insert(match bytes.len() {
            _ if bytes.windows(2).any(|pair| pair == [0, 2]) => "reordered",
            100 => "dropped",
            1100 if !bytes.contains(&0) => "kept",
            _ => "cut",
        });
    }
    assert_eq!(seen.len(), 4);
}

#[test]
fn an_unsynced_rename_is_kept_or_lost_whole() {
    let outcomes = (0..50).map(|seed| {
        let disk = MemoryDisk::new(seed);
        write(&disk, "a", b"old");
        disk.sync_dir("").unwrap();
        write(&disk, "b", b"new");
        disk.rename("b", "a").unwrap();
        disk.crash();
        read(&disk, "a").unwrap()
    });
    assert_eq!(BTreeSet::from_iter(outcomes), [b"new".to_vec(), b"old".to_vec()].into());
}

#[test]
fn a_directory_is_durable_only_once_its_parent_is_synced() {
    let disk = MemoryDisk::new(0);
    disk.create_dir("d").unwrap();
    write(&disk, "d/a", b"x");
    disk.sync_dir("d").unwrap();
    disk.kill();
    assert_eq!(disk.durable_copy().files(), []);
    disk.sync_dir("").unwrap();
    assert_eq!(disk.durable_copy().files(), [("d/a".to_string(), 1)]);
}

#[test]
fn it_dies_at_the_chosen_operation_until_restarted() {
    let disk = MemoryDisk::new(0);
    disk.die_after(2);
    let file = disk.create("a").unwrap();
    file.write_at(0, &[b"x"]).unwrap();
    assert!(file.sync().is_err() && disk.list("").is_err() && disk.is_dead());
    disk.kill();
    assert_eq!(read(&disk, "a").unwrap(), b"x");
}

#[test]
fn it_fills_up_fails_a_sync_rots_and_rolls_back() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(4));
    let file = write(&disk, "a", &[0; 3]);
    let image = disk.image();
    assert_eq!(file.write_at(3, &[&[9; 2]]).unwrap_err().kind(), ErrorKind::StorageFull);
    disk.fail_sync_after(0);
    assert!(file.sync().is_err() && file.sync().is_ok());
    disk.flip_bit("a", 1, 2);
    disk.lose_file("a");
    assert_eq!((read(&disk, "a"), file.read_at(0, 3).unwrap()), (None, vec![0, 4, 0]));
    disk.restore(&image);
    assert_eq!(read(&disk, "a").unwrap(), [0; 3]);
}

#[test]
fn a_power_cut_brings_removed_bytes_back_only_if_their_room_is_still_free() {
    let used_after_crash = |seed, other_bytes| {
        let disk = MemoryDisk::new(seed);
        disk.set_capacity(Some(200));
        write(&disk, "removed", &[1; 100]);
        let shortened = write(&disk, "shortened", &[1; 100]);
        disk.sync_dir("").unwrap();
        disk.remove("removed").unwrap();
        shortened.truncate(10).unwrap();
        disk.set_other_bytes(other_bytes);
        disk.crash();
        disk.used_bytes()
    };
    assert!((0..50).any(|seed| used_after_crash(seed, 0) == 200));
    assert!((0..50).all(|seed| used_after_crash(seed, 190) == 10));
}

#[test]
fn a_dead_process_cannot_touch_its_successors_files() {
    let disk = MemoryDisk::new(0);
    let dead = disk.for_process();
    disk.kill();
    disk.for_process().create("file").unwrap();
    assert!(dead.remove("file").is_err());
    assert_eq!(disk.list("").unwrap(), ["file"]);
}

#[test]
fn the_cache_hides_what_a_failed_sync_lost_until_it_is_dropped() {
    let mut losses = 0;
    for seed in 0..20 {
        let disk = MemoryDisk::new(seed);
        let file = write(&disk, "a", &[1; 100]);
        disk.sync_dir("").unwrap();
        file.write_at(100, &[&[2; 1000]]).unwrap();
        disk.fail_sync_after(0);
        file.sync().unwrap_err();
        disk.kill();

        let file = disk.open("a").unwrap();
        file.sync().unwrap();
        assert_eq!(file.read_at(100, 1000).unwrap(), [2; 1000]);
        let durable = read(&disk.durable_copy(), "a").unwrap();
        losses += usize::from(durable.contains(&0));
        file.drop_cache().unwrap();
        assert_eq!(read(&disk, "a").unwrap(), durable);
    }
    assert!(losses > 0);
}

#[test]
fn a_moved_directory_keeps_its_open_files_and_replaces_what_is_in_its_way() {
    let disk = MemoryDisk::new(0);
    disk.create_dir("dir").unwrap();
    let file = disk.create("dir/old").unwrap();
    assert!(disk.move_entry("dir", "aside"));
    assert!(!disk.move_entry("dir", "aside"));
    file.write_at(0, &[b"abc"]).unwrap();

    disk.create_dir("dir").unwrap();
    disk.create("dir/new").unwrap();
    assert!(disk.move_entry("aside", "dir"));
    assert_eq!(disk.files(), [("dir/old".to_string(), 3)]);
}

#[test]
fn the_room_in_use_is_that_of_the_files_whatever_happens_to_them() {
    let (disk, rng) = (MemoryDisk::new(0), &mut SmallRng::seed_from_u64(0));
    for _ in 0..20_000 {
        let [path, other] = [(); 2].map(|()| ["a", "b", "c"][rng.random_range(0..3)]);
        let len = rng.random_range(0..100);
        let _ = match rng.random_range(0..10) {
            0 | 1 => disk.create(path).map(drop),
            2 | 3 => disk.open(path).and_then(|file| file.write_at(len, &[b"bytes"])),
            4 => disk.open(path).and_then(|file| file.truncate(len).and_then(|()| file.sync())),
            5 | 6 => disk.rename(path, other),
            7 => disk.remove(path),
            8 => disk.sync_dir(""),
            _ => {
                disk.crash();
                Ok(())
            }
        };
        assert_eq!(disk.used_bytes(), disk.files().iter().map(|file| file.1).sum::<u64>());
    }
}
