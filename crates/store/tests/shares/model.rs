//! Seeded runs of every call and every fault, against a model of what has been promised.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use shardwright_store::StoreError;

use super::*;

const PACKS: u64 = 24;
const TOP: Level = 4;

struct Run {
    rng: SmallRng,
    disk: MemoryDisk,
    store: ShareStore,
    /// The layers that were acknowledged and not forgotten.
    levels: BTreeMap<u64, Level>,
    progress: u64,
    /// Whether some of the appends are of volumes.
    has_volumes: bool,
}

impl Run {
    fn step(&mut self) {
        let mut outcome = Ok(());
        match self.rng.random_range(0..100) {
            0..35 => outcome = self.append(),
            35..55 => self.prune_to(),
            55..83 => outcome = self.store.reclaim(self.rng.random()).map(drop),
            83..86 => outcome = self.store.scrub(self.rng.random_range(0..40_000)),
            86..88 => self.restart(),
            88..92 => self.disk.die_after(self.rng.random_range(0..8)),
            92..94 => self.disk.fail_sync_after(self.rng.random_range(0..4)),
            94..96 => self.fill_disk(),
            96..99 => self.disk.set_capacity(None),
            _ => self.rot_and_notice(),
        }
        match outcome.and_then(|()| hint_some(&self.store).map(drop)) {
            Err(StoreError::Failed(_)) => self.restart(),
            _ if self.disk.is_dead() => self.restart(),
            Ok(()) | Err(StoreError::Full) => {}
            Err(error) => panic!("{error}"),
        }
        self.check();
    }

    fn append(&mut self) -> Result<()> {
        let mut wanted: Vec<_> = (0..self.rng.random_range(1..5))
            .map(|_| {
                let first = self.rng.random_range(0..=2 * TOP).saturating_sub(TOP);
                (first, self.rng.random_range(first..=TOP), self.rng.random_range(0..PACKS))
            })
            .collect();
        let deliveries = wanted.iter().map(|&(first, last, number)| mixed(number, first..=last));
        let is_volume = self.has_volumes && self.rng.random();
        let append = if is_volume { ShareStore::append_volumes } else { ShareStore::append };
        append(&self.store, &deliveries.collect::<Vec<_>>())?;

        let before = self.levels.clone();
        wanted.sort_unstable();
        for (first, last, number) in wanted {
            let level = self.levels.get(&number).copied();
            if first.checked_sub(1) <= level {
                self.levels.insert(number, level.map_or(last, |level| level.max(last)));
            }
        }
        self.progress += u64::from(is_volume || self.levels != before);
        Ok(())
    }

    fn prune_to(&mut self) {
        let number = self.rng.random_range(0..PACKS);
        let level = self.rng.random_range(0..=TOP).checked_sub(1);
        self.store.prune_to(pack(number), level);
        let kept = self.levels.remove(&number).min(level);
        self.levels.extend(kept.map(|level| (number, level)));
    }

    fn fill_disk(&mut self) {
        self.disk.set_capacity(Some(self.disk.used_bytes() + self.rng.random_range(0..9000)));
    }

    /// Restarts, at times dying again on the way up. Whatever is then held counts as promised.
    fn restart(&mut self) {
        self.store = loop {
            if self.rng.random() {
                self.disk.crash()
            } else {
                self.disk.kill()
            }
            if self.rng.random_ratio(1, 4) {
                self.disk.die_after(self.rng.random_range(0..8));
            }
            match try_open(&self.disk) {
                Ok(store) => break store,
                Err(error) => assert!(self.disk.is_dead(), "{error}"),
            }
        };
        self.check_promises(&self.store);
        self.levels = self.held();
        self.progress = self.store.progress();
    }

    /// Damages a file, and has the scrub find it and reclaiming clear it away.
    fn rot_and_notice(&mut self) {
        self.disk.kill();
        self.disk.set_capacity(None);
        self.store = open(&self.disk);
        (self.levels, self.progress) = (self.held(), self.store.progress());
        self.append().unwrap();

        let files = self.disk.files();
        match files.choose(&mut self.rng) {
            Some((path, len)) if *len > 0 && self.rng.random_ratio(3, 4) => {
                // Listings are a small part of a file, at its two ends.
                let near = self.rng.random_range(0..*len.min(&40));
                let offsets = [near, len - 1 - near, self.rng.random_range(0..*len)];
                self.disk.flip_bit(path, *offsets.choose(&mut self.rng).unwrap(), 3);
            }
            Some((path, _)) => self.disk.lose_file(path),
            None => {}
        }
        scrub_all(&self.store);
        let held = self.held();
        let lost = self.levels.iter().filter(|&(number, level)| held.get(number) != Some(level));
        let lost: Vec<_> = lost.map(|(&number, _)| pack(number)).collect();
        assert_eq!(self.store.take_damaged(), lost);
        self.levels = held;

        // The scrub checks only held layers, so remove every pruned layer, or a corrupt one could
        // return at a restart.
        let held: Vec<_> = self.levels.iter().map(|(&it, &level)| mixed(it, 0..=level)).collect();
        forget_all(&self.store);
        settle(&self.store);
        directories(&self.disk).iter().for_each(|it| self.disk.shared().sync_dir(it).unwrap());
        self.store.append(&held).unwrap();
        self.progress += u64::from(!held.is_empty());
    }

    fn held(&self) -> BTreeMap<u64, Level> {
        let level = |pack: PackId| (pack.batch.sequence, self.store.level(pack).unwrap());
        self.store.packs().into_iter().map(level).collect()
    }

    fn check(&mut self) {
        assert_eq!(self.held(), self.levels);
        assert_eq!(self.store.progress(), self.progress);
        let lens = self.levels.iter().flat_map(|(&number, &level)| {
            (0..=level).map(move |layer| mixed_len(number, layer) as u64)
        });
        let usage = self.store.usage();
        assert_eq!(usage.held_bytes, lens.sum::<u64>());
        assert_eq!(usage.disk_bytes, self.disk.used_bytes());
        if self.rng.random_ratio(1, 4) {
            self.check_promises(&self.store);
            self.check_promises(&open(&self.disk.durable_copy()));
        }
        assert_eq!(self.store.take_damaged(), []);
    }

    fn check_promises(&self, store: &ShareStore) {
        assert!(store.progress() >= self.progress);
        for number in 0..PACKS {
            let level = store.level(pack(number));
            assert!(level >= self.levels.get(&number).copied(), "pack {number} lost layers");
            level.into_iter().for_each(|level| assert_holds(store, number, level));
        }
    }
}

#[test]
fn nor_does_any_with_many_directories_and_hints() {
    IS_SPREAD.set(true);
    no_fault_loses_a_promised_layer_or_shows_a_torn_one();
}

#[test]
fn no_fault_loses_a_promised_layer_or_shows_a_torn_one() {
    run_seeds(false, false);
}

#[test]
fn nor_does_any_among_appends_of_volumes() {
    run_seeds(true, false);
}

#[test]
fn nor_does_any_among_direct_appends() {
    run_seeds(false, true);
}

fn run_seeds(has_volumes: bool, streams: bool) {
    for seed in 0..400 {
        println!("seed {seed}");
        let disk = MemoryDisk::new(seed);
        let (rng, store) = (SmallRng::seed_from_u64(seed), open(&disk));
        let mut run = Run { rng, disk, store, levels: BTreeMap::new(), progress: 0, has_volumes };
        for turn in 0..300 {
            run.store.set_streaming(streams && turn % 40 < 30);
            run.step();
        }

        run.disk.kill();
        run.disk.set_capacity(None);
        let store = open(&run.disk);
        settle(&store);
        run.check_promises(&store);
        forget_all(&store);
        settle(&store);
        assert_eq!(run.disk.used_bytes(), 0);
    }
}
