//! Writing, flushing and compacting in lanes, on real threads.

use super::*;

const IN_LANES: IndexSizes = IndexSizes { lanes: 3, merge_lanes: 3, has_threads: true, ..TINY };

#[test]
fn lanes_change_no_row_and_a_crash_among_them_returns_to_a_checkpoint() {
    for seed in 0..10 {
        let (disk, rng) = (MemoryDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        drop(create(&disk));
        let mut allowed = [Model::new(), Model::new()];
        for _ in 0..5 {
            let index = LsmIndex::open(disk.shared(), TEST_OWNER, IN_LANES).unwrap();
            let mut model = rows(&*index.view()).unwrap();
            assert!(allowed.contains(&model), "seed {seed}");
            disk.die_after(rng.random_range(0..10_000));
            loop {
                allowed[0] = model.clone();
                (0..5).for_each(|_| write_random(&index, &mut model, rng));
                allowed[1] = model.clone();
                index.seal();
                let compact = |_| (0..8).try_for_each(|_| index.compact().map(drop));
                match index.flush().and_then(compact).and_then(|()| rows(&*index.view())) {
                    Err(_) if disk.is_dead() => break,
                    found => assert!(found.as_ref() == Ok(&model), "seed {seed}"),
                }
            }
            drop(index);
            disk.crash();
        }
    }
}
