//! Files that are missing, outdated or another server's are neither trusted nor destroyed.

use shardwright_core::model::ids::ServerId;
use shardwright_env::ReadFault;

use super::*;

type Files = BTreeMap<String, Vec<u8>>;

const STRANGERS: [Owner; 2] =
    [Owner { cluster: 0xbad, ..TEST_OWNER }, Owner { server: ServerId(99), ..TEST_OWNER }];

fn files(disk: &MemoryDisk) -> Files {
    let read = |(name, _): (String, u64)| (name.clone(), disk.contents(&name).unwrap());
    disk.files().into_iter().map(read).collect()
}

/// Shows these files in place of those that are there, as mounting a volume would.
fn mount(disk: &MemoryDisk, files: &Files) {
    disk.files().iter().for_each(|(name, _)| disk.lose_file(name));
    for (name, bytes) in files {
        disk.plant_file(name, bytes);
    }
}

fn open(disk: &MemoryDisk) -> index::Result<LsmIndex> {
    LsmIndex::open(disk.shared(), TEST_OWNER, TINY)
}

/// Gives every key of the sample a new value, and marks a checkpoint.
fn overwrite(index: &LsmIndex, model: &mut Model, value: u8) {
    write(index, model, (0..100).map(|n| (key(n), Some(vec![value; 10]))));
    index.seal();
}

fn files_of(owner: Owner) -> Files {
    let disk = MemoryDisk::new(0);
    let index = LsmIndex::create(disk.shared(), owner, TINY).unwrap();
    replace(&index, &(0..1000).map(|n| (key(n).into(), key(n).into())).collect()).unwrap();
    files(&disk)
}

fn is_refused_as<T>(outcome: index::Result<T>, owner: Owner) -> bool {
    let names_owner =
        |error: &IndexError| error.to_string().contains(&format!("belongs to {owner}"));
    outcome.as_ref().is_err_and(names_owner) && !is_damaged(outcome)
}

#[test]
fn an_index_whose_files_vanish_and_return_is_as_it_was() {
    let (disk, _, model) = sample();
    let whole = files(&disk);
    for absent in whole.keys().map(String::as_str).chain(["index/"]) {
        let mut rest = whole.clone();
        rest.retain(|name, _| !name.starts_with(absent));
        mount(&disk, &rest);
        assert!(open(&disk).is_err() && files(&disk) == rest, "{absent}");
        mount(&disk, &whole);
        assert_eq!(stored(&disk).as_ref(), Ok(&model));
    }
    let blank = MemoryDisk::new(0);
    assert!(open(&blank).is_err() && blank.list("").unwrap().is_empty());
}

/// A server rejoins if its index stays unreadable, but a file that cannot be opened must only stop it.
#[test]
fn a_file_that_fails_to_open_is_neither_damaged_nor_unreadable() {
    for chance in [0.05, 0.2, 1.0] {
        let (disk, ..) = sample();
        disk.set_read_fault(Some(ReadFault { under: "", open_chance: chance, read_chance: 0.0 }));
        let scrub = |_| open(&disk).and_then(|index| index.scrub(u64::MAX)).err();
        let errors = Vec::from_iter((0..100).filter_map(scrub));
        assert!(!errors.is_empty());
        assert!(errors.iter().all(|error| matches!(error, IndexError::Failed(_))), "{errors:?}");
    }
}

#[test]
fn a_read_that_fails_is_not_damage_and_loses_nothing() {
    let (disk, _, mut durable) = sample();
    let mut failures = 0;
    for round in 0..250 {
        let (before, mut model) = (files(&disk), durable.clone());
        let chance = [0.001, 0.01, 0.1, 1.0][usize::from(round % 4)];
        disk.set_read_fault(Some(ReadFault {
            under: "",
            open_chance: chance,
            read_chance: chance,
        }));
        let opened = open(&disk);
        assert!(files(&disk) == before);
        let outcome = opened.and_then(|index| {
            assert_eq!(rows(&*index.view())?, model);
            overwrite(&index, &mut model, round);
            index.flush()?;
            durable = model;
            while index.compact()? {}
            index.scrub(u64::MAX)
        });
        assert!(
            matches!(outcome, Ok(()) | Err(IndexError::Failed(_) | IndexError::Unreadable(_))),
            "{outcome:?}"
        );
        failures += u32::from(outcome.is_err());
        disk.set_read_fault(None);
        assert_eq!(stored(&disk).as_ref(), Ok(&durable));
    }
    assert!((100..250).contains(&failures), "{failures}");
}

#[test]
fn an_index_with_a_bad_sector_in_any_file_can_be_replaced_and_such_a_table_is_kept() {
    for bad in files(&sample().0).into_keys() {
        let (disk, ..) = sample();
        let bytes = disk.contents(&bad);
        disk.break_sector(&bad, 0);
        let checked = open(&disk).and_then(|index| index.scrub(u64::MAX));
        assert!(matches!(checked, Err(IndexError::Unreadable(_))), "{bad}: {checked:?}");
        let index = LsmIndex::create(disk.shared(), TEST_OWNER, TINY).unwrap();
        index.remove_replaced().unwrap();
        assert_eq!(stored(&disk), Ok(Model::default()));
        assert!(disk.contents(&bad) == bytes || bad == "index/manifest", "{bad}");
    }
}

/// The server may yet find that the manifest is older than its Raft log, and refuse it.
#[test]
fn tables_that_the_manifest_does_not_name_stay_until_the_index_is_in_use() {
    let (disk, index, mut model) = sample();
    let old = files(&disk);
    write(&index, &mut model, [(key(1), None)]);
    checkpoint(&index);
    let mut mixed = files(&disk);
    mixed.extend(old.clone());
    mixed.insert("index/lost+found".into(), Vec::new());
    mount(&disk, &mixed);

    let index = open(&disk).unwrap();
    assert!(files(&disk) == mixed);
    settle(&index);
    assert!(files(&disk).keys().filter(|name| !old.contains_key(*name)).eq(["index/lost+found"]));
}

/// A checkpoint that is reported durable lets the Raft log forget the entries before it.
#[test]
fn no_checkpoint_is_made_in_a_directory_that_has_been_swapped() {
    let swaps = [Files::new(), files(&sample().0), files_of(STRANGERS[0])];
    for other in swaps {
        let (disk, index, mut model) = sample();
        write(&index, &mut model, [(key(1), None)]);
        checkpoint(&index);
        let (own, durable) = (files(&disk), model.clone());
        mount(&disk, &other);
        overwrite(&index, &mut model, 1);
        assert!(index.flush().is_err() && replace(&index, &model).is_err());
        assert!(files(&disk) == other);
        mount(&disk, &own);
        assert_eq!(stored(&disk), Ok(durable));
    }
}

#[test]
fn tables_that_were_written_while_the_directory_was_away_are_not_committed() {
    let (disk, index, model) = sample();
    let own = files(&disk);
    mount(&disk, &Files::new());
    let staged = stage(&index, &model).unwrap();
    mount(&disk, &own);
    assert!(staged.install().is_err());
    assert_eq!(stored(&disk), Ok(model));
}

#[test]
fn another_servers_files_are_refused_and_left_untouched() {
    for owner in STRANGERS {
        let whole = files_of(owner);
        let mut headless = whole.clone();
        headless.remove("index/manifest");
        let (disk, ..) = sample();
        let mut mixed = whole.clone();
        mixed.extend(files(&disk));
        for found in [whole, headless, mixed] {
            mount(&disk, &found);
            assert!(is_refused_as(open(&disk), owner));
            assert!(is_refused_as(LsmIndex::create(disk.shared(), TEST_OWNER, TINY), owner));
            assert!(files(&disk) == found);
        }
    }
}

/// After a rollback the same names are given out again, here to tables of the same keys.
#[test]
fn a_table_from_another_copy_does_not_pass_for_the_one_with_its_name() {
    let [one, other] = [1, 2].map(|value| {
        let (disk, index, mut model) = sample();
        overwrite(&index, &mut model, value);
        checkpoint(&index);
        files(&disk)
    });
    let (disk, ..) = sample();
    let mut swapped = 0;
    for (name, bytes) in other.iter().filter(|&(name, bytes)| one[name] != *bytes) {
        let mut mixed = one.clone();
        mixed.insert(name.clone(), bytes.clone());
        mount(&disk, &mixed);
        assert!(is_damaged(open(&disk)), "{name}");
        swapped += 1;
    }
    assert!(swapped >= 3);
}

#[test]
fn a_name_is_not_given_out_again_after_a_restart() {
    let (disk, index, mut model) = sample();
    let old = files(&disk);
    replace(&index, &Model::new()).unwrap();
    let index = open(&disk).unwrap();
    overwrite(&index, &mut model, 1);
    checkpoint(&index);
    assert!(files(&disk).keys().filter(|name| old.contains_key(*name)).eq(["index/manifest"]));
}

#[test]
fn a_replaced_index_is_kept_through_any_crash_until_it_is_given_up() {
    for operations in 0..60 {
        let (disk, _, mut model) = sample();
        let old = files(&disk);
        disk.die_after(operations);
        if let Ok(index) = LsmIndex::create(disk.shared(), TEST_OWNER, TINY) {
            overwrite(&index, &mut model, 1);
            index.flush().and_then(|_| index.compact()).ok();
        }
        disk.crash();
        drop(create(&disk));
        let index = open(&disk).unwrap();
        settle(&index);
        let found = files(&disk);
        assert!(old.values().all(|old| found.values().any(|bytes| bytes == old)), "{operations}");
        index.remove_replaced().unwrap();
        assert!(files(&disk).keys().eq(["index/manifest"]));
    }
}
