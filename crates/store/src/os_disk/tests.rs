use super::*;
use crate::StoreError;

#[test]
fn a_directory_has_one_user_at_a_time() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("a/b");
    let first = OsDisk::open(&dir).unwrap();
    assert_eq!(OsDisk::open(&dir).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    OsDisk::open(&dir).unwrap();
}

#[test]
fn a_drive_is_never_created_nor_followed_to_another_directory() {
    let parent = tempfile::tempdir().unwrap();
    let [dir, away] = ["drive", "away"].map(|name| parent.path().join(name));
    assert_eq!(OsDisk::open_drive(&dir).err().unwrap().kind(), ErrorKind::NotFound);
    fs::create_dir(&dir).unwrap();
    let drive = OsDisk::open_drive(&dir).unwrap();
    drive.create("file").unwrap();
    fs::rename(&dir, away).unwrap();
    fs::create_dir(&dir).unwrap();
    assert!(drive.create("file").is_err() && drive.list("").is_err());
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[test]
fn what_is_read_after_the_cache_is_dropped_comes_from_the_device() {
    let dir = tempfile::tempdir().unwrap();
    let disk = OsDisk::open(dir.path()).unwrap();
    let file = disk.create("file").unwrap();
    // A non-blocking read starts read-ahead, which now and then finishes in time. So this tries
    // many times.
    let was_dropped = (0..100).any(|_| {
        file.write_at(0, &[&[1; 4096]]).unwrap();
        file.sync().unwrap();
        file.drop_cache().unwrap();
        file.read_cached(0, 4096).is_err()
    });
    assert!(was_dropped || disk.is_in_memory);
}

#[test]
fn many_parts_are_written_end_to_end_and_reads_are_exact() {
    let dir = tempfile::tempdir().unwrap();
    let file = OsDisk::open(dir.path()).unwrap().create("file").unwrap();
    let bytes: Vec<u8> = (0..9000u32).map(|i| (i % 251) as u8).collect();
    file.write_at(5, &bytes.chunks(3).collect::<Vec<_>>()).unwrap();
    assert_eq!(file.read_at(5, 9000).unwrap(), bytes);
    assert!(file.read_at(5, 0).unwrap().is_empty());
    assert_eq!(file.read_at(6, 9000).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(file.read_cached(6, 9000).unwrap_err().kind(), ErrorKind::WouldBlock);
}

/// A disk with one open file, which holds `old`.
fn with_file() -> (tempfile::TempDir, OsDisk, Arc<dyn File>) {
    let dir = tempfile::tempdir().unwrap();
    let disk = OsDisk::open(dir.path()).unwrap();
    let file = disk.create("file").unwrap();
    file.write_at(0, &[b"old"]).unwrap();
    (dir, disk, file)
}

fn replace(dir: &Path, bytes: &[u8]) {
    fs::write(dir.join("draft"), bytes).unwrap();
    fs::rename(dir.join("draft"), dir.join("file")).unwrap();
}

#[track_caller]
fn assert_files(dir: &Path, expected: &[(&str, &str)]) {
    let read = |path: std::path::PathBuf| {
        (path.file_name().unwrap().to_str().unwrap().to_owned(), fs::read_to_string(path).unwrap())
    };
    let mut found: Vec<_> = fs::read_dir(dir).unwrap().map(|it| read(it.unwrap().path())).collect();
    found.sort();
    assert_eq!(Vec::from_iter(found.iter().map(|(name, text)| (&**name, &**text))), expected);
}

#[test]
fn what_is_synced_is_under_the_name_although_the_file_was_replaced() {
    let (dir, disk, file) = with_file();
    let reader = disk.open("file").unwrap();
    replace(dir.path(), b"old");
    file.write_at(3, &[b", new"]).unwrap();
    file.sync().unwrap();
    assert_files(dir.path(), &[("file", "old, new")]);

    replace(dir.path(), b"old");
    file.write_at(8, &[b"er"]).unwrap();
    file.sync().unwrap();
    assert_files(dir.path(), &[("file", "old, newer")]);
    assert_eq!(reader.read_at(5, 5).unwrap(), b"newer");

    replace(dir.path(), b"something else");
    file.sync().unwrap();
    assert_files(dir.path(), &[("file", "old, newer"), ("file.displaced-1", "something else")]);
}

/// The manifest of an empty index is such a file.
#[test]
fn a_file_in_another_mount_is_not_taken_for_an_earlier_state_because_it_ends_with_zeros() {
    let (dir, disk, file) = with_file();
    file.write_at(0, &[&[1; 100]]).unwrap();
    let theirs = [&[2][..], &[0; 99]].concat();
    fs::rename(dir.path().join("file"), dir.path().join("hidden")).unwrap();
    replace(dir.path(), &theirs);
    drop((disk, file));
    assert_eq!(fs::read(dir.path().join("file")).unwrap(), theirs);
}

#[test]
fn a_file_that_is_removed_while_it_is_written_fails_its_sync_and_is_saved_once() {
    let (dir, disk, file) = with_file();
    fs::remove_file(dir.path().join("file")).unwrap();
    file.sync().unwrap_err();
    drop((disk, file));
    assert_files(dir.path(), &[("file.displaced-1", "old")]);
}

#[test]
fn an_older_copy_that_is_renamed_after_the_last_sync_destroys_nothing() {
    let notices: [fn(OsDisk, Arc<dyn File>); 4] = [
        |disk, file| (disk.guard_names(), std::mem::forget((disk, file))).0,
        |disk, file| (_ = disk.open("file"), std::mem::forget((disk, file))).0,
        |disk, file| (drop(file), std::mem::forget(disk)).0,
        |disk, file| (drop(disk), std::mem::forget(file)).0,
    ];
    for notice in notices {
        let (dir, disk, file) = with_file();
        file.sync().unwrap();
        replace(dir.path(), b"ol");
        notice(disk, file);
        assert_files(dir.path(), &[("file", "old")]);
    }
}

#[test]
fn a_file_that_was_closed_lately_gives_way_only_to_a_copy_that_has_its_last_write() {
    let (dir, disk, file) = with_file();
    file.write_at(3, &[b", new"]).unwrap();
    drop(file);
    replace(dir.path(), b"old");
    disk.guard_names();
    assert_files(dir.path(), &[("file", "old, new")]);

    replace(dir.path(), b"OLD, new");
    disk.guard_names();
    assert_files(dir.path(), &[("file", "OLD, new"), ("file.displaced-1", "old, new")]);
}

#[test]
fn a_file_that_cannot_be_given_its_name_back_is_saved_before_it_is_closed() {
    let (dir, disk, file) = with_file();
    drop(file);
    // Not even root can open this to compare the two.
    fs::remove_file(dir.path().join("file")).unwrap();
    fs::create_dir(dir.path().join("file")).unwrap();
    (0..2).for_each(|_| disk.guard_names());
    fs::remove_dir(dir.path().join("file")).unwrap();
    assert_files(dir.path(), &[("file.displaced-1", "old")]);
}

#[test]
fn a_file_that_has_been_moved_away_fails_its_sync_and_is_not_put_over_another() {
    let (dir, _disk, file) = with_file();
    fs::rename(dir.path().join("file"), dir.path().join("away")).unwrap();
    let is_damage =
        || matches!(StoreError::sync("", file.sync().unwrap_err()), StoreError::Damaged(_));
    assert!(is_damage());
    replace(dir.path(), b"another");
    assert!(is_damage());
    assert_files(dir.path(), &[("away", "old"), ("file", "another")]);
}

#[test]
fn what_the_disk_itself_removes_or_renames_does_not_come_back() {
    let (dir, disk, file) = with_file();
    let draft = disk.create("draft").unwrap();
    draft.write_at(0, &[b"n"]).unwrap();
    disk.rename("draft", "file").unwrap();
    drop(file);
    disk.guard_names();
    assert_files(dir.path(), &[("file", "n")]);
    disk.remove("file").unwrap();
    drop((draft, disk));
    assert_files(dir.path(), &[]);
}

#[test]
fn a_directory_that_two_disks_reach_is_claimed_by_one() {
    let parent = tempfile::tempdir().unwrap();
    let [one, other] =
        ["one", "other"].map(|name| OsDisk::open(&parent.path().join(name)).unwrap());
    one.create_dir("inner").unwrap();
    std::os::unix::fs::symlink("../one/inner", parent.path().join("other/inner")).unwrap();
    (0..2).for_each(|_| one.claim_dir("inner").unwrap());
    assert_eq!(other.claim_dir("inner").unwrap_err().kind(), ErrorKind::ResourceBusy);
    drop(one);
    other.claim_dir("inner").unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_mount_point_counts_as_a_link() {
    let root = OsDisk::peek(Path::new("/")).unwrap();
    assert!(root.is_link("proc").unwrap() && !root.is_link("proc/self/task").unwrap());
}

#[test]
fn direct_and_cached_writes_make_the_same_file_in_any_order() {
    use rand::{Rng, RngCore, SeedableRng};
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), rand::rngs::SmallRng::seed_from_u64(1));
    let disk = OsDisk::open(dir.path()).unwrap();
    let (file, reader) = (disk.create("file").unwrap(), disk.open("file").unwrap());
    let (mut model, mut size) = (Vec::new(), 0);
    for turn in 0..100 {
        let start = model.len();
        let to_edge = 4096 - start % 4096;
        let lens = [1, 300, to_edge, 70_000, (2 << 20) - 4096 + to_edge, 5_000_000];
        let mut bytes = vec![0; lens[if turn < 12 { turn % 6 } else { rng.random_range(0..4) }]];
        rng.fill_bytes(&mut bytes);
        model.extend(&bytes);
        let (parts, end) = (Vec::from_iter(bytes.chunks(33_333)), model.len() as u64);
        if turn < 6 || rng.random_ratio(3, 4) {
            file.write_direct(start as u64, &parts).unwrap();
            size = end.next_multiple_of(4096);
        } else {
            file.write_at(start as u64, &parts).unwrap();
            size = end.max(size);
        }
        if rng.random_ratio(1, 8) {
            model.truncate(start + 1);
            size = model.len() as u64;
            file.truncate(size).unwrap();
        }
        let from = start.saturating_sub(rng.random_range(0..9000));
        assert!(reader.read_at(from as u64, model.len() - from).unwrap() == model[from..]);
        assert_eq!(reader.read_at(size - 1, 2).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
    model.resize(size as usize, 0);
    assert!(fs::read(dir.path().join("file")).unwrap() == model);
}

#[test]
fn direct_writes_follow_a_file_that_is_replaced_by_its_copy() {
    let dir = tempfile::tempdir().unwrap();
    let [path, copy] = ["file", "copy"].map(|name| dir.path().join(name));
    let file = OsDisk::open(dir.path()).unwrap().create("file").unwrap();
    file.write_direct(0, &[b"one "]).unwrap();
    fs::copy(&path, &copy).unwrap();
    fs::rename(&copy, &path).unwrap();
    for (offset, word) in [(4, b"two "), (8, b"more")] {
        file.write_direct(offset, &[word]).unwrap();
        file.sync().unwrap();
    }
    assert!(fs::read(path).unwrap().starts_with(b"one two more\0"));
}
