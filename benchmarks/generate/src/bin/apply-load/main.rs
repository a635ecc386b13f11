//! Feeds one voter's state machine and index the records of 1,000 gateways, as fast as it takes them.
//! There is no Raft and no network. It prints a line of JSON for each stretch of the run, one for the
//! whole run, and one for a restart after a kill.

mod aged;
mod live;

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use clap::Parser;
use shardwright_api::Name;
use shardwright_core::model::ids::{Owner, ServerId};
use shardwright_core::model::index::Index;
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::state::machine::{Committed, Machine};
use shardwright_core::state::read::State;
use shardwright_erasure::Shape;
use shardwright_store::{IndexSizes, LsmIndex, OsDisk};

use self::live::{Live, Load, attributes, mix};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The leader proposes about one trim for this many mutations.
const MUTATIONS_PER_TRIM: u64 = 10_000;
/// A voter takes no more entries while this much of its log is in no durable checkpoint.
const UNFLUSHED_BYTES: u64 = 192 << 20;
const LOOKUP_THREADS: u64 = 4;

#[derive(Parser)]
struct Options {
    /// An empty directory for the index.
    dir: PathBuf,
    #[command(flatten)]
    load: Load,
    /// How many mutations to apply.
    #[arg(long, default_value_t = 10_000_000)]
    mutations: u64,
    /// Apply for this long instead.
    #[arg(long, conflicts_with = "mutations")]
    seconds: Option<u64>,
    /// How many make a stretch.
    #[arg(long, default_value_t = 1_000_000)]
    stretch: u64,
    /// How many segments are looked up in a second meanwhile. Each answer is checked.
    #[arg(long, default_value_t = 0)]
    lookups: u64,
    /// How many old segments each stream has to begin with, and keeps.
    #[arg(long, default_value_t = 0)]
    aged: u64,
    /// The cap on history.
    #[arg(long, default_value_t = 64)]
    history_mib: u64,
    /// How many lanes to use.
    #[arg(long, default_value_t = 1)]
    lanes: usize,
    /// How much of the log makes a round. Each further lane adds twice as much.
    #[arg(long, default_value_t = 56)]
    round_kib: usize,
    /// The server's memory, by which caches and checkpoints are sized.
    #[arg(long, default_value_t = 1)]
    memory_gib: u64,
}

/// Some entries, and the turn and the position that they reach.
struct Round {
    entries: Vec<Committed>,
    turns: u64,
    position: u64,
}

impl Round {
    fn bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.data.len() as u64).sum()
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::Builder::new().name(name.into()).spawn(work).expect("a thread can be started")
}

/// The processor time so far in nanoseconds, by the threads' names without their numbers.
fn cpu_ns() -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let ns = read("schedstat").split(' ').next().and_then(|ns| ns.parse::<u64>().ok());
        let name = read("comm").trim_end_matches(|c: char| !c.is_alphabetic()).to_string();
        *sums.entry(name).or_default() += ns.unwrap_or(0);
    }
    sums
}

fn generate(options: &Options, shape: Shape) -> mpsc::Receiver<Round> {
    let (send, rounds) = mpsc::sync_channel(64);
    let caps = Caps { history_bytes: options.history_mib << 20, idempotency_keys: 1 << 20 };
    let (load, round_bytes) = (options.load, ((2 * options.lanes - 1) * options.round_kib) << 10);
    spawn("generate", move || {
        let (mut live, first) = Live::new(load, shape);
        let mut index = 0;
        let mut commit = |record: Record| {
            index += 1;
            Committed { index, term: 1, data: record.encode().into(), membership: None }
        };
        let mut entries = Vec::from_iter(first.into_iter().map(&mut commit));
        let mut trims = 0;
        while send.send(Round { entries, turns: live.turns(), position: live.position }).is_ok() {
            entries = Vec::new();
            let mut bytes = 0;
            while bytes < round_bytes {
                let is_due = trims < live.position / MUTATIONS_PER_TRIM;
                let entry = commit(if is_due { Record::Trim(caps) } else { live.next_record() });
                trims += u64::from(is_due);
                bytes += entry.data.len();
                entries.push(entry);
            }
        }
    });
    rounds
}

/// Applies rounds and makes checkpoints as a voter does.
struct Voter {
    machine: Machine,
    checkpoint_bytes: u64,
    /// The log since the last checkpoint, and that of each checkpoint which is not durable yet.
    dirty_bytes: u64,
    sealed_bytes: VecDeque<u64>,
    flush: mpsc::Sender<()>,
    flushed: mpsc::Receiver<()>,
    is_killed: Arc<AtomicBool>,
    compactor: JoinHandle<()>,
}

impl Voter {
    fn start(index: &Arc<LsmIndex>, shape: Shape, memory_gib: u64) -> Result<Voter> {
        let [(flush, asked), (tell, flushed), (wake, woken)] = [(); 3].map(|()| mpsc::channel());
        let is_killed = Arc::new(AtomicBool::new(false));
        let (flusher, compactor, stops) = (index.clone(), index.clone(), is_killed.clone());
        spawn("flush", move || {
            for () in asked {
                assert_eq!(flusher.flush(), Ok(true));
                let _ = (tell.send(()), wake.send(()));
            }
        });
        let compactor = spawn("compact", move || {
            for () in woken {
                while !stops.load(Ordering::Relaxed) && compactor.compact().expect("it works") {}
            }
        });
        Ok(Voter {
            machine: Machine::open(index.clone(), shape)?,
            checkpoint_bytes: memory_gib.min(4) << 23,
            dirty_bytes: 0,
            sealed_bytes: VecDeque::new(),
            flush,
            flushed,
            is_killed,
            compactor,
        })
    }

    fn apply(&mut self, round: &Round) -> Result<State> {
        self.dirty_bytes += round.bytes();
        self.machine.apply_round(&round.entries, |_| {})?;
        let (state, _) = self.machine.publish();
        ensure!(state.meta.position.0 == round.position, "a write was refused");
        while self.flushed.try_recv().is_ok()
            || self.dirty_bytes + self.sealed_bytes.iter().sum::<u64>() > UNFLUSHED_BYTES
                && self.flushed.recv().is_ok()
        {
            self.sealed_bytes.pop_front();
        }
        if self.dirty_bytes >= self.checkpoint_bytes && self.sealed_bytes.len() < 2 {
            self.checkpoint()?;
        }
        Ok(state)
    }

    fn checkpoint(&mut self) -> Result<()> {
        self.machine.checkpoint();
        self.sealed_bytes.push_back(std::mem::take(&mut self.dirty_bytes));
        Ok(self.flush.send(())?)
    }

    /// Ends at a checkpoint, and leaves undone whatever compaction is behind with.
    fn kill(mut self) -> Result<()> {
        self.checkpoint()?;
        self.is_killed.store(true, Ordering::Relaxed);
        drop(self.flush);
        self.compactor.join().expect("a panic ends the process");
        Ok(())
    }
}

/// Looks up random segments among the newer half of those that are kept.
fn look_up(load: Load, per_s: u64, thread: u64, published: &Weak<Mutex<(State, u64)>>) {
    let began = Instant::now();
    for first in (100 * thread..).step_by(100 * LOOKUP_THREADS as usize) {
        let due = Duration::from_secs_f64(first as f64 / per_s as f64);
        thread::sleep(due.saturating_sub(began.elapsed()));
        let Some(published) = published.upgrade() else { return };
        let (state, turns) = published.lock().expect("nothing panics").clone();
        for number in (first..first + 100).filter(|_| turns > 0) {
            let turn = turns - 1 - mix(number) % turns.min(load.streams * load.window / 2);
            let found = state.value(&Name::Key(load.segment(&load.prefix(turn), turn)));
            let found = found.map(|value| value.map(|value| value.info.attributes));
            assert_eq!(found, Ok(Ok(attributes(turn, false))));
        }
        LOOKUPS.fetch_add(100, Ordering::Relaxed);
    }
}

fn main() -> Result<()> {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::exit(1)
    }));
    // As in the server.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 30_000);
    let options = Options::parse();
    fs::create_dir_all(&options.dir)?;
    ensure!(fs::read_dir(&options.dir)?.next().is_none(), "the directory is not empty");
    let (shape, owner) = (Shape::new(25)?, Owner { cluster: 1, server: ServerId(0) });
    let sizes = IndexSizes {
        lanes: options.lanes,
        merge_lanes: options.lanes,
        ..IndexSizes::for_memory(options.memory_gib << 30)
    };
    let disk = Arc::new(OsDisk::open(&options.dir)?);
    let index = Arc::new(LsmIndex::create(disk.clone(), owner, sizes)?);
    if options.aged > 0 {
        aged::import(&index, options.load, options.aged, options.lanes)?;
    }
    let mut voter = Voter::start(&index, shape, options.memory_gib)?;
    let published = Arc::new(Mutex::new((voter.machine.publish().0, 0)));
    if let Options { load, lookups: per_s @ 1.., .. } = options {
        for thread in 0..LOOKUP_THREADS {
            let published = Arc::downgrade(&published);
            spawn("look-up", move || look_up(load, per_s, thread, &published));
        }
    }

    let whole = Stretch::begin(0, &voter.machine, &index);
    let mut stretch = whole.clone();
    let rounds = generate(&options, shape);
    for round in &rounds {
        let state = voter.apply(&round)?;
        *published.lock().expect("nothing panics") = (state, round.turns);
        if round.position >= stretch.position + options.stretch {
            let next = Stretch::begin(round.position, &voter.machine, &index);
            std::mem::replace(&mut stretch, next).report(&stretch, &index);
            let is_over = |seconds| whole.began.elapsed().as_secs() >= seconds;
            if options.seconds.map_or(round.position >= options.mutations, is_over) {
                break;
            }
        }
    }
    whole.report(&stretch, &index);

    // At worst, a restart replays all the log that may be unflushed. First it loads the write ids.
    let ids = voter.machine.publish().0.meta.write_ids.clone().count();
    drop((published, index));
    voter.kill()?;
    let began = Instant::now();
    let index = Arc::new(LsmIndex::open(disk, owner, sizes)?);
    let mut voter = Voter::start(&index, shape, options.memory_gib)?;
    let (mut replayed_bytes, mut reopen_ms) = (0, None);
    while replayed_bytes < UNFLUSHED_BYTES {
        let round = rounds.recv()?;
        voter.apply(&round)?;
        replayed_bytes += round.bytes();
        reopen_ms.get_or_insert(began.elapsed().as_millis());
    }
    let restart_ms = began.elapsed().as_millis();
    let line =
        serde_json::json!({ "write_ids": ids, "reopen_ms": reopen_ms, "restart_ms": restart_ms });
    println!("{line}");
    Ok(())
}

static LOOKUPS: AtomicU64 = AtomicU64::new(0);

/// The counters at the start of a stretch.
#[derive(Clone)]
struct Stretch {
    began: Instant,
    position: u64,
    in_lanes: u64,
    lookups: u64,
    table_bytes: u64,
    cpu_ns: BTreeMap<String, u64>,
}

impl Stretch {
    fn begin(position: u64, machine: &Machine, index: &LsmIndex) -> Stretch {
        let table_bytes = index.stats().flushed_bytes + index.stats().compacted_bytes;
        let lookups = LOOKUPS.load(Ordering::Relaxed);
        Stretch {
            began: Instant::now(),
            position,
            in_lanes: machine.steps_in_lanes(),
            lookups,
            table_bytes,
            cpu_ns: cpu_ns(),
        }
    }

    fn report(self, next: &Stretch, index: &LsmIndex) {
        let mutations = next.position - self.position;
        let per_s = |count: u64| (count as f64 / (next.began - self.began).as_secs_f64()) as u64;
        let cpu_us = BTreeMap::from_iter(next.cpu_ns.iter().map(|(name, ns)| {
            let ns = ns - self.cpu_ns.get(name).unwrap_or(&0);
            (name, (ns / mutations / 10) as f64 / 100.0)
        }));
        let line = serde_json::json!({
            "position": next.position,
            "mutations_per_s": per_s(mutations),
            "lookups_per_s": per_s(next.lookups - self.lookups),
            "percent_in_lanes": (next.in_lanes - self.in_lanes) * 100 / mutations,
            "cpu_us_each": cpu_us,
            "table_bytes_each": (next.table_bytes - self.table_bytes) / mutations,
            "index_mb": index.disk_bytes() / 1_000_000,
        });
        println!("{line}");
    }
}
