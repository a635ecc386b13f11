//! The command line: it runs many seeds and summarises them, or replays one with its log.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use shardwright_erasure::Shape;
use shardwright_sim::{Counts, Flaw, Options, Schedule, run_seeds};

/// Runs whole Shardwright clusters through faults, in virtual time, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed to run.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Runs only this seed, and prints all that happens.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
    /// The size of every set. By default each seed picks its own.
    #[arg(long, value_parser = parse_shape)]
    servers: Option<Shape>,
    /// The number of sets in every cluster. By default each seed picks its own.
    #[arg(long)]
    sets: Option<NonZeroUsize>,
    /// Plants a deliberate bug in the servers, to check that it is caught.
    #[arg(long, value_parser = parse_flaw)]
    flaw: Option<Flaw>,
    /// Leaves every value that is deleted or replaced to part GC, as only large ones are.
    #[arg(long)]
    defer_frees: bool,
    /// Gives packs wrong tables of contents.
    #[arg(long)]
    spoil_tables: bool,
    /// Flips bits in the servers' memory: in uploads, coders, merges, repairs and caches.
    #[arg(long)]
    flip_bits: bool,
    /// Has peers send garbled frames too. Only a panic in a server then counts as a failure.
    #[arg(long)]
    garble: bool,
    /// Ends every run with voters that fill.
    #[arg(long)]
    fill: bool,
    /// Gives servers drives in every run, and not just in one of four.
    #[arg(long)]
    drives: bool,
    /// Stalls servers for moments too. Only sets of nine or more replace a leader for that.
    #[arg(long)]
    stalls: bool,
    /// Makes packs so large that values get hash trees.
    #[arg(long, conflicts_with = "fill")]
    large_packs: bool,
    /// Gives the servers `trust_disks_after_boot`.
    #[arg(long)]
    trust_disks: bool,
    /// Begins every run with this targeted schedule.
    #[arg(long)]
    schedule: Option<Schedule>,
    /// How many seeds run at once. By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Gives up after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
}

fn parse_shape(text: &str) -> Result<Shape, Box<dyn std::error::Error + Send + Sync>> {
    Ok(Shape::new(text.parse()?)?)
}

fn parse_flaw(text: &str) -> Result<Flaw, String> {
    let named = Flaw::ALL.into_iter().find(|flaw| format!("{flaw:?}") == text);
    named.ok_or_else(|| format!("the flaws are {:?}", Flaw::ALL))
}

impl Arguments {
    fn replay_command(&self, seed: u64) -> String {
        let servers = self.servers.map(|shape| format!(" --servers {}", shape.servers()));
        let sets = self.sets.map(|sets| format!(" --sets {sets}"));
        let flaw = self.flaw.map(|flaw| format!(" --flaw {flaw:?}"));
        let defer_frees = self.defer_frees.then(|| " --defer-frees".into());
        let spoil = self.spoil_tables.then(|| " --spoil-tables".into());
        let flips = self.flip_bits.then(|| " --flip-bits".into());
        let garble = self.garble.then(|| " --garble".into());
        let fill = self.fill.then(|| " --fill".into());
        let drives = self.drives.then(|| " --drives".into());
        let stalls = self.stalls.then(|| " --stalls".into());
        let large = self.large_packs.then(|| " --large-packs".into());
        let trust = self.trust_disks.then(|| " --trust-disks".into());
        let schedule = self.schedule.map(|schedule| format!(" --schedule {schedule:?}"));
        let options: String = [
            servers,
            sets,
            flaw,
            defer_frees,
            spoil,
            flips,
            garble,
            fill,
            drives,
            stalls,
            large,
            trust,
            schedule,
        ]
        .into_iter()
        .flatten()
        .collect();
        let features = if cfg!(feature = "flaws") { " --features flaws" } else { "" };
        format!("cargo run --release -p shardwright-sim{features} -- --replay {seed}{options}")
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let seeds = match arguments.replay {
        Some(seed) => seed..seed.saturating_add(1),
        None => arguments.from..arguments.from.saturating_add(arguments.seeds),
    };
    let options = Options {
        shape: arguments.servers,
        sets: arguments.sets.map(usize::from),
        flaw: arguments.flaw,
        defer_frees: arguments.defer_frees,
        spoil_tables: arguments.spoil_tables,
        flip_bits: arguments.flip_bits,
        garble: arguments.garble,
        fill: arguments.fill,
        drives: arguments.drives,
        stalls: arguments.stalls,
        large_packs: arguments.large_packs,
        trust_disks: arguments.trust_disks,
        schedule: arguments.schedule,
        verbose: arguments.replay.is_some(),
    };
    if options.needs_flaws() && !cfg!(feature = "flaws") {
        eprintln!("error: build with `--features flaws` to use --flaw or --defer-frees");
        return ExitCode::FAILURE;
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (started, mut simulated) = (Instant::now(), Duration::ZERO);
    let (mut totals, mut ran, mut failed) = (Counts::new(), 0, 0);
    let mut fingerprint = 0;
    run_seeds(seeds, options, arguments.threads.unwrap_or(cores).max(1), |report| {
        (ran, simulated) = (ran + 1, simulated + report.elapsed);
        fingerprint ^= report.fingerprint;
        report
            .counts
            .into_iter()
            .for_each(|(what, count)| *totals.entry(what).or_default() += count);
        if let Some(failure) = report.failure {
            failed += 1;
            println!(
                "seed {} failed: {failure}\n  {}",
                report.seed,
                arguments.replay_command(report.seed)
            );
        }
        if ran % 10_000 == 0 {
            eprintln!("{ran} seeds in {:.0?}", started.elapsed());
        }
        failed < arguments.max_failures
    });
    totals.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    let (hours, took) = (simulated.as_secs_f64() / 3600.0, started.elapsed());
    println!("fingerprint of all runs: {fingerprint:016x}");
    println!("{ran} seeds, {failed} failed; {hours:.1} hours simulated in {took:.1?}");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
