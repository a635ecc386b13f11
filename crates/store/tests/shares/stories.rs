//! What each call promises, one case at a time.

use shardwright_core::model::seal::whole_blocks;
use shardwright_store::{StoreError, WouldBlock};

use super::*;

#[test]
fn a_range_reads_as_its_whole_blocks_with_their_sums() {
    let store = open(&MemoryDisk::new(0));
    // So long that its sums lie too far from some of its blocks to be read with them.
    let len = 100_000;
    store.append(&[delivery(1, 0, &[len])]).unwrap();
    let whole = layer(pack(1), 0, len).bytes;
    let label = Label { pack: pack(1), owner: OWNER, layer: 0 };
    for range in [0..0, 0..1, 4095..4097, 8192..12_288, 50_000..50_001, 99_999..200_000, ALL] {
        let blocks = whole_blocks(range.clone(), len);
        let sealed = store.read(pack(1), 0, range).unwrap();
        assert_eq!(sealed.open(label, blocks.start), Ok(&whole.slice(blocks)));
    }
    assert_eq!(store.read(pack(1), 1, ALL), None);
    assert_eq!(store.read_cached(pack(2), 0, ALL), Ok(None));
}

#[test]
fn a_cached_read_never_opens_a_file() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[100, 0])]).unwrap();
    let store = open(&disk);
    assert_eq!(store.read_cached(pack(1), 0, ALL), Err(WouldBlock));
    assert_eq!(store.read_cached(pack(1), 1, ALL), Ok(Some(layer(pack(1), 1, 0))));
    assert_eq!(store.take_damaged(), []);
}

#[test]
fn an_append_costs_a_write_and_a_sync_for_each_stream_with_bytes() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.append(&[delivery(0, 0, &[10, 10])]).unwrap();
    let operations = |deliveries: &[Delivery]| {
        let before = disk.operations();
        store.append(deliveries).unwrap();
        disk.operations() - before
    };
    assert_eq!(operations(&[delivery(1, 0, &[10, 0, 0]), delivery(2, 0, &[10])]), 2);
    assert_eq!(operations(&[delivery(3, 0, &[10, 10]), delivery(4, 0, &[10, 0, 10])]), 4);
    assert_eq!(operations(&[delivery(2, 0, &[10, 10])]), 2);
    assert_eq!(operations(&[delivery(1, 0, &[10, 0]), delivery(5, 1, &[10])]), 0);
    assert_eq!((store.level(pack(1)), store.level(pack(5))), (Some(2), None));
}

#[test]
fn pruning_never_rewrites_layer_0() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    (0..40).for_each(|number| store.append(&[delivery(number, 0, &[5042, 420, 497])]).unwrap());
    let before = segments(&disk);
    (0..40).for_each(|number| store.prune_to(pack(number), Some(0)));
    settle(&store);
    assert!(segments(&disk).iter().all(|segment| before.contains(segment)));
    assert!(disk.used_bytes() < 40 * (5042 + 80));
}

#[test]
fn a_restart_reads_no_layers_of_closed_segments() {
    let disk = MemoryDisk::new(0);
    open(&disk).append(&[delivery(1, 0, &[20_000])]).unwrap();
    disk.flip_bit(&segments(&disk)[0].0, 10_000, 0);
    let store = open(&disk);
    assert_eq!(store.level(pack(1)), Some(0));
    assert_eq!(store.read(pack(1), 0, 0..10).map(|sealed| sealed.bytes.len()), Some(4096));
    assert_eq!(store.read(pack(1), 0, ALL), None);
    assert_eq!((store.level(pack(1)), store.take_damaged()), (None, vec![pack(1)]));
}

#[test]
fn a_full_disk_refuses_appends_and_is_emptied_without_any_room() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    (0..20).for_each(|number| store.append(&[mixed(number, 0..=2)]).unwrap());
    disk.set_capacity(Some(0));
    assert_eq!(store.append(&[mixed(20, 0..=2)]), Err(StoreError::Full));
    assert_holds(&store, 19, 2);

    (0..20).for_each(|number| store.prune_to(pack(number), None));
    settle(&store);
    assert_eq!(disk.used_bytes(), 0);
    assert_eq!(open(&disk.durable_copy()).progress(), 20);
    disk.set_capacity(None);
    store.append(&[mixed(20, 0..=2)]).unwrap();
    assert_holds(&open(&disk.durable_copy()), 20, 2);
}

#[test]
fn after_a_failed_sync_nothing_is_acknowledged() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    disk.fail_sync_after(0);
    for _ in 0..2 {
        assert!(matches!(store.append(&[mixed(1, 0..=0)]), Err(StoreError::Failed(_))));
    }
    assert!(matches!(store.reclaim(true), Err(StoreError::Failed(_))));
    assert_eq!((store.level(pack(1)), store.progress()), (None, 0));
}

#[test]
fn the_power_may_fail_at_any_point_of_reclaiming() {
    for (operations, seed) in (0..).flat_map(|it| (0..4).map(move |seed| (it, seed))) {
        let disk = MemoryDisk::new(seed);
        let store = open(&disk);
        (0..16).for_each(|number| store.append(&[mixed(number, 0..=3)]).unwrap());
        (0..16).for_each(|number| store.prune_to(pack(number), (number % 2 == 0).then_some(2)));
        disk.die_after(operations);
        while store.reclaim(true) == Ok(true) {}
        let finished = !disk.is_dead();

        disk.crash();
        let store = open(&disk);
        (0..16).step_by(2).for_each(|number| assert_holds(&store, number, 2));
        assert_eq!(store.progress(), 16);
        if finished {
            return assert!(operations > 20);
        }
    }
}

#[test]
fn an_append_costs_one_sync_only_while_packs_die_young() {
    const LENS: [usize; 3] = [600, 50, 60];
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let operations = |number| {
        let before = disk.operations();
        store.append(&[delivery(number, 0, &LENS)]).unwrap();
        let spent = disk.operations() - before;
        assert_eq!(open(&disk.durable_copy()).level(pack(number)), Some(2));
        spent
    };
    operations(0);
    let apart = operations(1);
    store.prune_to(pack(0), None);
    assert_eq!(operations(2), apart / 2);
    assert_eq!(operations(3), apart, "one death pays for one append");

    store.prune_to(pack(2), Some(0));
    assert_eq!(operations(4), apart, "pruning is no death");
    (5..500).for_each(|number| store.append(&[delivery(number, 0, &LENS)]).unwrap());
    store.prune_to(pack(1), None);
    assert!(operations(500) >= apart, "that pack was old");
}
