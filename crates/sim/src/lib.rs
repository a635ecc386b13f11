//! A deterministic simulator: whole clusters of the production server, on one thread, from a seed.
//!
//! The servers are `shardwright_node` with its Raft, its Raft log, its `index` and its share store,
//! unchanged. Only what is behind `shardwright_env` is replaced: time and tasks (`world`,
//! `runtime`), the `network` and the disks.
//!
//! There are two kinds of run. In a random one, a seed picks a `plan`, in which `client`s make
//! requests while `faults` are injected, and the `check`s hold the cluster to its promises. In one
//! of the `scenarios`, a script reproduces a particular bug. See the crate's `README.md`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod check;
mod client;
mod cluster;
mod drives;
mod faults;
mod forgotten;
mod garble;
mod history;
mod index;
mod network;
mod operator;
mod plan;
mod rng;
mod runtime;
#[cfg(test)]
mod scenarios;
mod sets;
mod trace;
mod world;

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
pub use shardwright_core::flaws::Flaw;
use shardwright_erasure::Shape;

use crate::cluster::Cluster;
pub use crate::faults::Schedule;
use crate::plan::RunPlan;
use crate::rng::SimRng;
pub use crate::trace::Counts;
use crate::world::World;

/// Here it serves the command and all the tests.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A correct run takes far fewer turns for each server, so reaching this means a busy loop.
const MAX_TURNS_PER_SERVER: u64 = 2_000_000;

/// The choices that the caller fixes. The seed decides the rest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// The size of each set.
    pub shape: Option<Shape>,
    /// The number of sets, with those that are added on the way.
    pub sets: Option<usize>,
    /// A deliberate bug to plant in the servers.
    pub flaw: Option<Flaw>,
    /// Whether every value that is deleted or replaced is left to part GC, as only large ones are.
    pub defer_frees: bool,
    /// Whether packs get wrong tables of contents.
    pub spoil_tables: bool,
    /// Whether bits flip in the servers' memory.
    pub flip_bits: bool,
    /// Whether peers also send garbled frames. Only a panic in a server then counts as a failure.
    pub garble: bool,
    /// Whether every run ends with voters that fill.
    pub fill: bool,
    /// Whether every run gives servers drives. Otherwise one seed in four does.
    pub drives: bool,
    /// Whether servers also stall for moments. Only sets of nine or more replace a leader for that.
    pub stalls: bool,
    /// Whether packs are so large that values get hash trees.
    pub large_packs: bool,
    /// Whether the servers have `trust_disks_after_boot`, which is off by default.
    pub trust_disks: bool,
    /// The targeted schedule that every run begins with.
    pub schedule: Option<Schedule>,
    /// Whether to print everything that happens.
    pub verbose: bool,
}

impl Options {
    /// Whether these options change the servers' code, which only a build with the `flaws` feature
    /// can do.
    pub fn needs_flaws(&self) -> bool {
        self.flaw.is_some() || self.defer_frees || self.spoil_tables || self.flip_bits
    }
}

/// How a run went. The same seed and options give the same report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The seed of the run.
    pub seed: u64,
    /// What went wrong: a kind, a colon and the details.
    pub failure: Option<String>,
    /// A digest of every turn taken and every frame sent.
    pub fingerprint: u64,
    /// How long it took, in virtual time.
    pub elapsed: Duration,
    /// Counts of the faults injected, the answers given, and the servers' code paths reached.
    pub counts: Counts,
}

/// Runs one seed, on this thread.
pub fn run(seed: u64, options: Options) -> Report {
    simulate(seed, options, |mut plan, cluster| {
        plan.has_streams = seed % 5 == 2;
        if options.drives || seed % 4 == 3 {
            cluster.install_drives();
        }
        plan.play(cluster)
    })
}

/// Builds the cluster that a seed calls for, and runs the event loop until `scenario` has finished.
fn simulate<F>(
    seed: u64,
    options: Options,
    scenario: impl FnOnce(RunPlan, Arc<Cluster>) -> F,
) -> Report
where
    F: Future<Output = ()> + Send + 'static,
{
    trace::begin(options.verbose);
    plant(seed, options);
    let mut rng = SimRng::new(seed);
    let plan = RunPlan::random(&mut rng, options);
    let world = World::new(rng);
    let cluster = Cluster::new(world.clone(), plan.shape, plan.sets, plan.settings.clone());
    *cluster.merge_lanes.lock() = 1 + seed as usize % 3;
    if options.garble {
        cluster.network.garble();
    }
    let max_turns = MAX_TURNS_PER_SERVER * (plan.shape.servers() * plan.sets) as u64;
    let mut played = Box::pin(world.launch(scenario(plan, cluster.clone())));
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| {
        while (&mut played).now_or_never().is_none() {
            assert!(world.turns() < max_turns, "no progress: something is spinning");
            (0..64).for_each(|_| _ = world.turn());
        }
    }));
    let failure = outcome.err().map(|_| trace::last_panic());
    let failure = failure.filter(|failure| !options.garble || garble::is_crash(failure));
    let (fingerprint, elapsed) = (world.fingerprint(), world.now());
    cluster.tear_down();
    let counts = trace::finish();
    let failure = failure.or_else(|| false_alarm(options, &counts));
    Report { seed, failure, fingerprint, elapsed, counts }
}

/// A check that refuses right bytes may only delay some work, which no other check would notice.
fn false_alarm(options: Options, counts: &Counts) -> Option<String> {
    let has = |start| counts.keys().any(|what| what.starts_with(start));
    let has_cause = options.flip_bits || options.garble || has("fault: miscoded share");
    (has("server: bytes have changed in this server's memory") && !has_cause)
        .then(|| "false alarm: a server reports faulty memory, and no bit has flipped".into())
}

#[cfg(feature = "flaws")]
fn plant(seed: u64, options: Options) {
    shardwright_core::bit_flips::choose_by(options.flip_bits.then(|| faults::memory::flips(seed)));
    shardwright_core::flaws::plant(options.flaw);
    shardwright_core::flaws::defer_frees(options.defer_frees);
    shardwright_core::flaws::spoil_tables(options.spoil_tables);
}

#[cfg(not(feature = "flaws"))]
fn plant(_seed: u64, options: Options) {
    assert!(!options.needs_flaws(), "these options need `--features flaws`: {options:?}");
}

/// Runs seeds on several threads, and hands over each report, until `take` returns `false`.
pub fn run_seeds(
    seeds: Range<u64>,
    options: Options,
    threads: usize,
    take: impl FnMut(Report) -> bool + Send,
) {
    let (next, wanted, take) =
        (AtomicU64::new(seeds.start), AtomicBool::new(true), Mutex::new(take));
    let work = || {
        while wanted.load(Ordering::Relaxed) {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return;
            }
            let report = run(seed, options);
            wanted.fetch_and(take.lock()(report), Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
}
