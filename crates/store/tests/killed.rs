//! The index and the Raft log on real files, in a process that is killed again and again.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::{Incarnation, Owner, ServerId};
use shardwright_core::model::index::{Change, Index};
use shardwright_env::Disk;
use shardwright_store::{Base, Entry, IndexSizes, LogWrite, LsmIndex, OsDisk, RaftLog};

/// Set in the process that is to be killed, which is this same test.
const DIR_VARIABLE: &str = "SHARDWRIGHT_KILLED_DIR";
const OWNER: Owner = Owner { cluster: 1, server: ServerId(0) };
const KEYS: u64 = 20_000;
/// Each round rewrites one key in this many.
const STRIDE: u64 = 5;

fn changes(round: u64) -> impl Iterator<Item = Change> {
    let value =
        move |key: u64| (key / STRIDE + round).is_multiple_of(4).then(|| format!("{round:0200}"));
    let keys = (round % STRIDE..KEYS).step_by(STRIDE as usize);
    keys.map(move |key| (format!("{key:08}").into(), value(key).map(Vec::from)))
}

fn lock(dir: &Path) -> Arc<dyn Disk> {
    Arc::new(OsDisk::open(dir).unwrap())
}

fn open_index(disk: &Arc<dyn Disk>) -> LsmIndex {
    LsmIndex::open(disk.clone(), OWNER, IndexSizes::default()).unwrap()
}

fn open_log(disk: &Arc<dyn Disk>) -> (RaftLog, u64, u64) {
    let (log, recovered) = RaftLog::open(disk.clone(), OWNER).unwrap();
    (log, recovered.base.index, recovered.base.index + recovered.entries.len() as u64)
}

fn last_round(index: &LsmIndex) -> u64 {
    let round = index.view().get(b"round").unwrap();
    round.map_or(0, |round| u64::from_le_bytes(round[..].try_into().unwrap()))
}

/// Logs a round, applies it, makes a checkpoint and compacts the log, as a voter does.
fn work_until_killed(dir: &Path) {
    let disk = lock(dir);
    let (mut log, ..) = open_log(&disk);
    let index = Arc::new(open_index(&disk));
    let compacted = index.clone();
    std::thread::spawn(move || {
        loop {
            while compacted.compact().unwrap() {}
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    for round in last_round(&index) + 1.. {
        let entry = Entry { index: round, term: 1, kind: 0, data: vec![7; 100_000].into() };
        let compact = LogWrite::Compact(Base { index: round - 1, term: 1 });
        log.commit(&[compact, LogWrite::Entries(vec![entry])]).unwrap();
        let mark = (b"round".to_vec(), Some(round.to_le_bytes().to_vec()));
        index.write(changes(round).chain([mark]).collect());
        index.seal();
        index.write(vec![(b"round".to_vec(), Some(b"unsealed".to_vec()))]);
        assert!(index.flush().unwrap());
        println!("\nflushed {round}");
    }
}

#[test]
fn a_killed_process_keeps_what_it_made_durable() {
    if let Some(dir) = std::env::var_os(DIR_VARIABLE) {
        return work_until_killed(dir.as_ref());
    }
    let dir = tempfile::tempdir().unwrap();
    RaftLog::create(lock(dir.path()), OWNER, Incarnation::FIRST, Base::default()).unwrap();
    LsmIndex::create(lock(dir.path()), OWNER, IndexSizes::default()).unwrap();
    for kill in 0..40 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("--nocapture").env(DIR_VARIABLE, dir.path()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
        let mut rounds = lines.filter_map(|line| line.strip_prefix("flushed ")?.parse().ok());
        let seen: Option<u64> = rounds.nth(2);
        std::thread::sleep(Duration::from_micros(kill * 310));
        child.kill().unwrap();
        child.wait().unwrap();
        let flushed = rounds.last().unwrap_or(seen.expect("the process died by itself"));

        let disk = lock(dir.path());
        let index = open_index(&disk);
        let round = last_round(&index);
        let (_, base, last) = open_log(&disk);
        assert!(flushed <= round && (base..=last).contains(&round));
        let expected = (round.saturating_sub(STRIDE) + 1..=round).flat_map(changes);
        let mut expected: Vec<_> =
            expected.filter_map(|(key, value)| Some((key, value?))).collect();
        expected.sort();
        let view = index.view();
        let rows = view.scan(b"0", b"9").map(Result::unwrap);
        assert!(rows.map(|(key, value)| (key.to_vec(), value.to_vec())).eq(expected));
    }
}
