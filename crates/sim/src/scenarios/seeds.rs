//! The seeds that a scenario is played on.
//!
//! Each run has a name: its seed, after the size of its sets if the scenario has several, as in `5:7`.
//! With `SCENARIO=5:7` in the environment only that run is played, and all that happens is printed.
//! `SCENARIO_SEEDS=1000..1040` replaces the usual seeds, and `SCENARIO_SEEDS=200` means `0..200`.

use std::cell::Cell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

use crate::cluster::Cluster;
use crate::plan::RunPlan;
use crate::{Counts, Options, simulate, trace};

thread_local! {
    static EXTRA: Cell<&'static [u64]> = const { Cell::new(&[]) };
    static PART: Cell<(usize, usize)> = const { Cell::new((1, 1)) };
}

/// Adds seeds, on which it once failed, to the usual ones of the calling test.
pub(super) fn also_on(seeds: &'static [u64]) {
    EXTRA.set(seeds);
}

/// Has the calling test play only one of so many parts of its seeds, so that a long one can use several
/// cores.
pub(super) fn only_part(part: usize, parts: usize) {
    PART.set((part, parts));
}

fn chosen_run() -> Option<String> {
    std::env::var("SCENARIO").ok()
}

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("SCENARIO_SEEDS").ok()?;
    let (first, end) = text.split_once("..").unwrap_or(("0", &text));
    let number = |text: &str| text.parse().expect("SCENARIO_SEEDS is a number or a range");
    Some(number(first)..number(end))
}

/// The seeds of the runs whose names begin with `prefix`. As a rule, those are the first `usual`.
fn seeds(prefix: &str, usual: u64) -> Vec<u64> {
    match (chosen_run(), chosen_seeds()) {
        (Some(run), _) => Vec::from_iter(run.strip_prefix(prefix).and_then(|it| it.parse().ok())),
        (None, Some(seeds)) => seeds.collect(),
        (None, None) => (0..usual).chain(EXTRA.get().iter().copied()).collect(),
    }
}

/// Plays each of those [`seeds`], and says how each failed that did.
pub(super) fn failures(prefix: &str, usual: u64, mut play: impl FnMut(u64)) -> Vec<String> {
    let failure = |seed| {
        trace::begin(chosen_run().is_some());
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| play(seed)));
        trace::finish();
        let verdict = if outcome.is_ok() { "passes".into() } else { trace::last_panic() };
        let line = format!("SCENARIO={prefix}{seed} {verdict}");
        // A long search may be ended before its summary.
        chosen_seeds().inspect(|_| println!("{line}"));
        outcome.is_err().then_some(line)
    };
    let (part, parts) = PART.get();
    seeds(prefix, usual).into_iter().skip(part - 1).step_by(parts).filter_map(failure).collect()
}

pub(super) fn assert_none(failures: &[String]) {
    assert!(failures.is_empty(), "{} runs fail:\n{}", failures.len(), failures.join("\n"));
}

/// Whether each run that [`assert_none`] has listed shows the symptom. Any other message is one run's.
pub(super) fn all_show(message: &str, symptom: &str) -> bool {
    const NEXT_RUN: &str = "\nSCENARIO=";
    let runs = message.split_once(NEXT_RUN).map_or(message, |(_, runs)| runs);
    runs.split(NEXT_RUN).all(|run| run.contains(symptom))
}

/// Sees that `play` passes on every seed.
pub(super) fn each_seed(usual: u64, play: impl FnMut(u64)) {
    assert_none(&failures("", usual, play));
}

/// Sees that a scenario passes on the cluster, with its random settings, that a seed calls for.
pub(super) fn passes<F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    options: Options,
    scenario: impl FnOnce(RunPlan, Arc<Cluster>) -> F,
) -> Counts {
    let report = simulate(seed, Options { verbose: chosen_run().is_some(), ..options }, scenario);
    if let Some(failure) = report.failure {
        panic!("{failure}");
    }
    report.counts
}
