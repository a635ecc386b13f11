//! Corrupt or mangled files may lose layers, but never give a wrong answer.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::*;

/// Flips a bit in the first stored copy of a layer.
fn rot(disk: &MemoryDisk, sealed: &Sealed) {
    let find = |(path, _): (String, u64)| {
        let offset = contents(disk, &path).windows(64).position(|it| it == &sealed.bytes[..64])?;
        Some((path, offset as u64))
    };
    let (path, offset) = segments(disk).into_iter().find_map(find).unwrap();
    disk.flip_bit(&path, offset, 0);
}

#[test]
fn a_rotten_copy_does_not_shadow_the_repaired_one() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let share = [delivery(1, 0, &[20_000, 20_000, 100])];
    store.append(&share).unwrap();
    rot(&disk, &share[0].layers[1]);
    assert_eq!(store.read(pack(1), 1, ALL), None);
    assert_eq!((store.level(pack(1)), store.take_damaged()), (Some(0), vec![pack(1)]));
    store.append(&share).unwrap();
    assert_eq!(open(&disk).read(pack(1), 1, ALL).as_ref(), Some(&share[0].layers[1]));
}

#[test]
fn a_rotten_copy_in_a_later_segment_does_not_shadow_it_either() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[1000]), delivery(2, 0, &[20_000])]).unwrap();
    store.append(&[delivery(3, 0, &[1000])]).unwrap();
    store.prune_to(pack(2), None);
    settle(&store);
    // The copy of pack 1 is now in a segment made after the one that takes appends.
    rot(&disk, &layer(pack(1), 0, 1000));
    assert_eq!(store.read(pack(1), 0, ALL), None);
    store.append(&[delivery(1, 0, &[1000])]).unwrap();
    store.reclaim(true).unwrap();
    assert_eq!(open(&disk).read(pack(1), 0, ALL), Some(layer(pack(1), 0, 1000)));
}

#[test]
fn known_rot_is_kept_until_it_is_replaced_but_never_believed_again() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[100]), delivery(2, 0, &[20_000])]).unwrap();
    rot(&disk, &layer(pack(1), 0, 100));
    assert_eq!(store.read(pack(1), 0, ALL), None);
    let (rotten, _) = segments(&disk).remove(0);
    reclaim_all(&store, false);
    assert_eq!(open(&disk.durable_copy()).packs(), [pack(2)], "even under load");
    settle(&store);
    let restarted = disk.durable_copy();
    let store_after_restart = open(&restarted);
    assert_eq!(store_after_restart.packs(), [pack(2)]);
    settle(&store_after_restart);

    // Once it is replaced it goes, even under load, and its marker with it.
    for (disk, store) in [(&disk, &store), (&restarted, &store_after_restart)] {
        assert!(disk.contents(&rotten).is_some());
        store.append(&[delivery(1, 0, &[100])]).unwrap();
        reclaim_all(store, false);
        let stem = rotten.strip_suffix("segment").unwrap();
        assert!(!disk.files().iter().any(|(path, _)| path.starts_with(stem)));
        assert_eq!(open(&disk.durable_copy()).packs(), [pack(1), pack(2)]);
    }
}

#[test]
fn a_damaged_segment_is_kept_for_what_it_may_contain() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[100])]).unwrap();
    let (path, _) = segments(&disk).remove(0);
    disk.flip_bit(&path, 0, 0);
    let store = open(&disk);
    reclaim_all(&store, true);
    assert_eq!((store.packs(), segments(&disk).len()), (vec![], 1));
    settle(&store);
    assert_eq!(segments(&disk), []);
}

#[test]
fn the_scrub_returns_to_old_data_though_appends_outrun_it() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    for number in 0..50 {
        store.append(&[delivery(number, 0, &[20_000])]).unwrap();
        if number % 2 == 1 {
            store.scrub(20_000).unwrap();
        }
        if number == 10 {
            rot(&disk, &layer(pack(0), 0, 20_000));
        }
    }
    assert_eq!(store.take_damaged(), [pack(0)]);
}

#[test]
fn layers_above_a_gap_do_not_count() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[100, 20_000])]).unwrap();
    store.append(&[delivery(1, 2, &[100])]).unwrap();
    disk.lose_file(&segments(&disk)[1].0);
    assert_eq!(open(&disk).level(pack(1)), Some(0));
}

#[test]
fn a_rotten_frame_costs_only_its_batch() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[100])]).unwrap();
    let (path, second_frame) = segments(&disk).remove(0);
    store.append(&[delivery(2, 0, &[100])]).unwrap();
    store.append(&[delivery(3, 0, &[100])]).unwrap();
    disk.flip_bit(&path, second_frame + 7, 7);
    assert_eq!(open(&disk.durable_copy()).packs(), [pack(1), pack(3)]);

    // If the scrub comes before a restart, it costs nothing.
    scrub_all(&store);
    reclaim_all(&store, false);
    assert_eq!(open(&disk.durable_copy()).packs(), [pack(1), pack(2), pack(3)]);
}

#[test]
fn a_rotten_footer_costs_nothing() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[20_000])]).unwrap();
    let (path, len) = segments(&disk).remove(0);
    for back in 1..45 {
        let disk = disk.durable_copy();
        disk.flip_bit(&path, len - back, 0);
        let store = open(&disk);
        settle(&store);
        assert_eq!(store.read(pack(1), 0, ALL), Some(layer(pack(1), 0, 20_000)));
    }
}

#[test]
fn appends_leave_a_segment_that_has_gone_missing() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(1, 0, &[100])]).unwrap();
    disk.lose_file(&segments(&disk)[0].0);
    scrub_all(&store);
    assert_eq!(store.take_damaged(), [pack(1)]);
    store.append(&[delivery(1, 0, &[100])]).unwrap();
    assert_eq!(open(&disk.durable_copy()).packs(), [pack(1)]);
}

fn mangle(disk: &MemoryDisk, rng: &mut SmallRng) {
    let files = segments(disk);
    let (path, _) = files.choose(rng).unwrap();
    let (mut bytes, other) = (contents(disk, path), contents(disk, &files.choose(rng).unwrap().0));
    let near = rng.random_range(0..=bytes.len().min(120));
    let start = *[near, bytes.len() - near, rng.random_range(0..=bytes.len())].choose(rng).unwrap();
    let end = bytes.len().min(start + rng.random_range(1..200));
    match rng.random_range(0..7) {
        0 => bytes.truncate(start),
        1 => bytes[start..end].fill(*[0, 1, 255].choose(rng).unwrap()),
        2 => rng.fill_bytes(&mut bytes[start..end]),
        3 => drop(bytes.drain(start..end)),
        4 => bytes.extend(other),
        5 => bytes = other,
        _ => bytes.copy_within(start..end, 0),
    }
    disk.shared().create(path).unwrap().write_at(0, &[&bytes]).unwrap();
}

#[test]
fn mangled_files_never_yield_wrong_bytes_and_are_mended() {
    let original = MemoryDisk::new(0);
    let store = open(&original);
    let shares: Vec<_> = (0..20).map(|number| mixed(number, 0..=3)).collect();
    shares.chunks(2).for_each(|some| store.append(some).unwrap());

    for seed in 0..3000 {
        println!("seed {seed}");
        let (disk, rng) = (original.durable_copy(), &mut SmallRng::seed_from_u64(seed));
        let running = rng.random_bool(0.5).then(|| open(&disk));
        (0..rng.random_range(1..4)).for_each(|_| mangle(&disk, rng));
        let store = running.unwrap_or_else(|| open(&disk));
        for (number, at) in (0..20).flat_map(|number| (0..=3).map(move |at| (number, at))) {
            let read = rng.random_bool(0.5).then(|| store.read(pack(number), at, ALL)).flatten();
            assert!(read.is_none_or(|read| read == mixed_layer(number, at)));
        }
        scrub_all(&store);
        settle(&store);
        store.append(&shares).unwrap();
        let store = open(&disk);
        (0..20).for_each(|number| assert_holds(&store, number, 3));
    }
}

#[test]
fn a_miscoded_layer_that_has_been_replaced_does_not_return_after_a_crash() {
    for is_reclaimed in [false, true] {
        let (disk, right) = (MemoryDisk::new(0), [layer(pack(1), 0, 300)]);
        let store = open(&disk);
        // The segment for volumes is older than the one with the wrong layer.
        store.append_volumes(&[delivery(2, 0, &[100])]).unwrap();
        let label = Label { pack: pack(1), owner: OWNER, layer: 0 };
        let layers = vec![Sealed::new(label, vec![7; 300].into())];
        store.append(&[Delivery { pack: pack(1), first_layer: 0, layers }]).unwrap();
        assert_eq!(store.correct(pack(1), &right), Ok(shardwright_store::Correction::Replaced));
        assert_eq!(store.correct(pack(1), &right), Ok(shardwright_store::Correction::Needless));
        if is_reclaimed {
            reclaim_all(&store, false);
        }
        disk.crash();
        let has_wrong = |(path, _): &(String, u64)| {
            contents(&disk, path).windows(300).any(|window| window == [7; 300])
        };
        assert_eq!(segments(&disk).iter().any(has_wrong), !is_reclaimed);
        assert_eq!(open(&disk).read(pack(1), 0, ALL).as_ref(), right.first());
    }
}

#[test]
fn a_stream_keeps_the_scrub_only_from_young_segments_and_only_while_it_lasts() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.set_streaming(true);
    (0..20).for_each(|number| store.append(&[delivery(number, 0, &[20_000])]).unwrap());
    [2, 18].into_iter().for_each(|number| rot(&disk, &layer(pack(number), 0, 20_000)));
    scrub_all(&store);
    assert_eq!(store.take_damaged(), [pack(2)]);
    store.set_streaming(false);
    scrub_all(&store);
    assert_eq!(store.take_damaged(), [pack(18)]);
}

#[test]
fn a_restart_does_not_take_the_zeros_of_a_direct_write_for_damage() {
    let disk = MemoryDisk::new(0);
    let options = ShareOptions::default();
    let open = || ShareStore::open(disk.shared(), OWNER, next_run(), options).unwrap();
    let store = open();
    store.set_streaming(true);
    store.append(&[delivery(0, 0, &[5000])]).unwrap();
    assert_eq!(segments(&disk)[0].1, 8192);
    disk.crash();
    let usage = open().usage();
    assert_eq!((usage.held_bytes, usage.reclaim_bytes), (5000, 0));
}
