//! The Raft log through crashes, rot and full disks.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shardwright_env::MemoryDisk;

use super::*;
use crate::TEST_OWNER as OWNER;
use crate::frame::{self, Place};

fn entry(index: u64, len: usize) -> Entry {
    Entry { index, term: 1, kind: 0, data: vec![index as u8 | 1; len].into() }
}

fn append(index: u64, len: usize) -> [LogWrite; 1] {
    [LogWrite::Entries(vec![entry(index, len)])]
}

fn compact(index: u64) -> [LogWrite; 1] {
    [LogWrite::Compact(Base { index, term: 1 })]
}

/// What the log should hold, and its progress.
#[derive(Clone, Debug, Default, PartialEq)]
struct Model(Recovered, u64);

impl Model {
    fn of(disk: &MemoryDisk) -> Result<Model> {
        RaftLog::open(disk.shared(), OWNER).map(|(log, recovered)| Model(recovered, log.progress()))
    }

    fn random_write(&mut self, rng: &mut SmallRng) -> LogWrite {
        let Recovered { hard_state, base, entries } = &mut self.0;
        let last = base.index + entries.len() as u64;
        let term = rng.random_range(0..1000);
        match rng.random_range(0..40) {
            0 => {
                *base = Base { index: rng.random_range(last.saturating_sub(9)..last + 9), term };
                entries.clear();
                LogWrite::Reset(*base)
            }
            1..5 => {
                let index = rng.random_range(base.index.saturating_sub(2)..last + 2);
                if index > base.index {
                    *base = Base { index, term };
                    entries.retain(|entry| entry.index > index);
                }
                LogWrite::Compact(Base { index, term })
            }
            5..12 => {
                *hard_state = HardState { term, vote: rng.random(), commit: last };
                LogWrite::HardState(*hard_state)
            }
            choice => {
                let first =
                    rng.random_range(if choice < 16 { base.index } else { last }..=last) + 1;
                let make = |index| {
                    let data = (0..rng.random_range(0..300)).map(|_| rng.random::<u8>()).collect();
                    Entry { index, term, kind: rng.random(), data }
                };
                let new: Vec<_> = (first..=first + term % 4).map(make).collect();
                entries.retain(|entry| entry.index < first);
                entries.extend(new.clone());
                LogWrite::Entries(new)
            }
        }
    }

    fn random_commit(&mut self, rng: &mut SmallRng) -> Vec<LogWrite> {
        self.1 += 1;
        (0..rng.random_range(0..4)).map(|_| self.random_write(rng)).collect()
    }
}

/// Commits until the disk dies. Returns the states that it may have been left in.
fn work(log: &mut RaftLog, disk: &MemoryDisk, mut model: Model, rng: &mut SmallRng) -> Vec<Model> {
    let mut refused = Vec::new();
    loop {
        let cramped = rng.random_ratio(1, 8);
        disk.set_capacity(cramped.then(|| disk.used_bytes() + rng.random_range(0..200)));
        let mut next = model.clone();
        match log.commit(&next.random_commit(rng)) {
            Ok(()) => (model, refused) = (next, Vec::new()),
            Err(StoreError::Full) => refused.push(next),
            Err(StoreError::Failed(_)) => return [vec![model, next], refused].concat(),
            Err(error) => panic!("{error}"),
        }
        assert!(log.scrub(rng.random_range(0..900)).is_ok() || disk.is_dead());
    }
}

#[test]
fn crashes_kills_failed_syncs_and_full_disks_leave_a_whole_commit() {
    for seed in 0..600 {
        let (disk, rng) = (MemoryDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        RaftLog::create(disk.shared(), OWNER, Incarnation::FIRST, Base::default()).unwrap();
        let mut allowed = vec![Model::default()];
        for _ in 0..20 {
            if rng.random_ratio(1, 3) {
                disk.die_after(rng.random_range(0..4));
                RaftLog::open(disk.shared(), OWNER).ok();
                disk.crash();
            }
            let (mut log, recovered) =
                RaftLog::open(disk.shared(), OWNER).unwrap_or_else(|e| panic!("seed {seed}: {e}"));
            let model = Model(recovered, log.progress());
            assert!(allowed.contains(&model), "seed {seed}");
            assert_eq!(Model::of(&disk.durable_copy()).as_ref(), Ok(&model), "seed {seed}");

            log.limit_segment_bytes(rng.random_range(1..3000));
            let sync_fails = rng.random_ratio(1, 5);
            match sync_fails {
                true => disk.fail_sync_after(rng.random_range(0..30)),
                false => disk.die_after(rng.random_range(0..80)),
            }
            allowed = work(&mut log, &disk, model, rng);
            assert!(log.commit(&[]).is_err(), "seed {seed}: it went on after a failure");
            disk.set_capacity(None);
            if rng.random() { disk.crash() } else { disk.kill() }
        }
    }
}

/// A log of several segments.
fn sample() -> (MemoryDisk, RaftLog) {
    let disk = MemoryDisk::new(0);
    let mut log =
        RaftLog::create(disk.shared(), OWNER, Incarnation::FIRST, Base::default()).unwrap();
    log.limit_segment_bytes(200);
    (1..=22).for_each(|index| log.commit(&append(index, 20)).unwrap());
    assert!(disk.files().len() >= 4);
    (disk, log)
}

fn is_damaged<T>(outcome: Result<T>) -> bool {
    matches!(outcome, Err(StoreError::Damaged(_)))
}

#[test]
fn a_flipped_bit_before_the_last_commit_is_damage() {
    let (disk, mut log) = sample();
    let whole = Model::of(&disk.durable_copy()).unwrap();
    let last_start = log.tip.segment.end;
    log.limit_segment_bytes(1000);
    log.commit(&append(23, 20)).unwrap();
    for segment in log.segments().copied().collect::<Vec<_>>() {
        for offset in 0..segment.end {
            let flip = || disk.flip_bit(&segment::path(segment.number), offset, offset as u8 % 8);
            flip();
            let opened = Model::of(&disk.durable_copy());
            if segment.number == log.tip.segment.number && offset >= last_start {
                assert_eq!(opened.as_ref(), Ok(&whole));
            } else {
                assert!(is_damaged(opened), "segment {}, byte {offset}", segment.number);
            }
            assert!(is_damaged((0..60).try_for_each(|_| log.scrub(70))));
            flip();
            log.scrub(u64::MAX).unwrap();
        }
    }
}

#[test]
fn a_lost_end_is_damage_where_the_log_can_tell_it_from_a_torn_write() {
    let (disk, mut log) = sample();
    log.limit_segment_bytes(1000);
    log.commit(&append(23, 20)).unwrap();
    log.commit(&append(24, 20)).unwrap();
    let last_start = log.tip.segment.end;
    log.commit(&append(25, 20)).unwrap();
    let Segment { number, end, file_bytes, .. } = log.tip.segment;
    let path = segment::path(number);
    for offset in last_start..end {
        let copy = disk.copy();
        copy.flip_bit(&path, offset, 0);
        assert!(is_damaged(Model::of(&copy)), "a flipped bit in byte {offset}");
    }
    for len in last_start..file_bytes {
        let copy = disk.copy();
        copy.open(&path).unwrap().truncate(len).unwrap();
        assert!(is_damaged(Model::of(&copy)), "a file cut to {len} bytes");
    }
    assert!(Model::of(&disk.copy()).is_ok());
}

#[test]
fn any_missing_segments_are_damage() {
    let files = sample().0.files();
    for lost in 1..1u32 << files.len() {
        let (disk, mut log) = sample();
        let lost_files = files.iter().enumerate().filter(|(at, _)| lost >> at & 1 == 1);
        lost_files.for_each(|(_, (path, _))| disk.lose_file(path));
        assert!(is_damaged(log.scrub(1)) && is_damaged(Model::of(&disk)), "{lost:b}");
    }
    assert!(is_damaged(Model::of(&MemoryDisk::new(0))));
}

#[test]
fn an_interrupted_create_leaves_the_old_log_the_new_one_or_none() {
    let base = Base { index: 7, term: 3 };
    let (old, new) = (Model::of(&sample().0), Ok(Model(Recovered { base, ..<_>::default() }, 0)));
    for seed in 0..400 {
        let disk = MemoryDisk::new(seed);
        disk.restore(&sample().0.image());
        disk.die_after(seed % 20);
        let created = RaftLog::create(disk.shared(), OWNER, Incarnation::FIRST, base).is_ok();
        disk.crash();
        let found = Model::of(&disk);
        assert!(found == new || !created && (found == old || is_damaged(found)), "seed {seed}");
    }
}

#[test]
fn most_commits_are_two_writes_and_one_sync_and_compaction_frees_the_rest() {
    let disk = MemoryDisk::new(0);
    let mut log =
        RaftLog::create(disk.shared(), OWNER, Incarnation::FIRST, Base::default()).unwrap();
    let hard_state = HardState { term: 4, vote: 2, commit: 0 };
    log.commit(&[LogWrite::HardState(hard_state)]).unwrap();
    let before = disk.operations();
    disk.fail_sync_after(2000 + 150);
    (1..=2000).for_each(|index| log.commit(&append(index, 10_000)).unwrap());
    disk.fail_sync_after(u64::MAX);
    assert!(disk.operations() - before < 2000 * 3 + 150);

    log.commit(&compact(1000)).unwrap();
    assert!(log.disk_bytes() < 12_000_000);
    log.commit(&compact(2000)).unwrap();
    assert!(log.disk_bytes() <= SEGMENT_BYTES);
    assert_eq!(disk.files().iter().map(|(_, len)| len).sum::<u64>(), log.disk_bytes());
    disk.crash();
    let base = Base { index: 2000, term: 1 };
    assert_eq!(Model::of(&disk), Ok(Model(Recovered { hard_state, base, entries: vec![] }, 2003)));
}

#[test]
fn nonsense_under_good_checksums_never_panics() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..20_000 {
        let (disk, rng) = (MemoryDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        disk.create_dir(DIR).unwrap();
        for number in 0..rng.random_range(1..3) {
            let mut tip = Tip::create(&disk, OWNER, number).unwrap();
            for _ in 0..rng.random_range(0..3) {
                let byte = |_| if rng.random_ratio(1, 9) { 255 } else { rng.random_range(0..3) };
                let body: Vec<u8> = (0..24).map(byte).collect();
                tip.append([COMMIT, COMMIT, LINK, 0][rng.random_range(0..4)], &body, 0).unwrap();
            }
        }
        let opened = Model::of(&disk);
        outcomes.insert(opened.is_ok());
        match opened {
            Ok(Model(Recovered { base, entries, .. }, _)) => {
                assert!(entries.iter().zip(base.index + 1..).all(|(e, index)| e.index == index));
            }
            other => assert!(is_damaged(other), "seed {seed}"),
        }
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_newer_format_is_refused_and_left_alone() {
    let (disk, log) = sample();
    let Segment { number, end, .. } = log.tip.segment;
    let header =
        frame::header_of_version(2, Place { owner: OWNER, file: number, offset: end }, COMMIT, &[]);
    disk.open(&segment::path(number)).unwrap().write_at(end, &[&header]).unwrap();
    let before = disk.operations();
    assert!(matches!(Model::of(&disk), Err(StoreError::Unsupported(_))));
    assert_eq!(disk.operations(), before);
}

#[test]
fn the_format_is_pinned() {
    let disk = MemoryDisk::new(0);
    let mut log =
        RaftLog::create(disk.shared(), OWNER, Incarnation::FIRST, Base { index: 5, term: 1 })
            .unwrap();
    log.limit_segment_bytes(40);
    let hard_state = LogWrite::HardState(HardState { term: 2, vote: 3, commit: 4 });
    log.commit(&[hard_state, LogWrite::Entries(vec![entry(6, 2)])]).unwrap();
    log.commit(&append(7, 1)).unwrap();

    let frames = |number: u64, frames: &[(u8, &[u8])]| {
        let mut bytes = Vec::new();
        for (kind, body) in frames {
            let place = Place { owner: OWNER, file: number, offset: bytes.len() as u64 };
            bytes.extend(frame::encode(place, *kind, body));
        }
        let file = disk.open(&format!("raft/000000000{number}.log")).unwrap();
        assert_eq!(file.read_at(0, file.size().unwrap() as usize).unwrap(), bytes);
    };
    let created: &[u8] = &[1, 0, 0, 0, 0, 5, 1, 5, 0, 0, 0];
    let second: &[u8] = &[1, 1, 2, 3, 4, 5, 1, 6, 0, 35, 1, 1, 0, 2, 7, 7];
    frames(0, &[(b'C', created), (b'C', second), (b'L', &[])]);
    frames(1, &[(b'C', &[1, 2, 2, 3, 4, 5, 1, 7, 0, 0, 1, 1, 0, 1, 7]), (b'S', &[])]);
}

#[test]
fn nothing_is_committed_to_a_log_that_an_older_copy_has_been_written_into() {
    for restarts in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(crate::OsDisk::open(dir.path()).unwrap());
        let base = Base::default();
        let mut log = RaftLog::create(disk.clone(), OWNER, Incarnation::FIRST, base).unwrap();
        log.commit(&append(1, 100)).unwrap();
        let path = dir.path().join(segment::path(0));
        let old = std::fs::read(&path).unwrap();
        log.commit(&append(2, 100)).unwrap();
        if restarts {
            log = RaftLog::open(disk.clone(), OWNER).unwrap().0;
        }
        std::fs::write(&path, old).unwrap();
        assert!(matches!(log.commit(&append(3, 100)), Err(StoreError::Damaged(_))));
        assert_eq!(RaftLog::open(disk, OWNER).unwrap().1.entries, [entry(1, 100)]);
    }
}
