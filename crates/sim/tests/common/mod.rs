//! Running many seeds in a test.

use std::ops::Range;

use shardwright_sim::{Counts, Options, run_seeds};

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

pub fn passes(seeds: Range<u64>, options: Options) -> Counts {
    let (mut totals, mut failures) = (Counts::new(), Vec::new());
    run_seeds(seeds, options, threads(), |report| {
        report
            .counts
            .into_iter()
            .for_each(|(what, count)| *totals.entry(what).or_default() += count);
        failures.extend(report.failure.map(|failure| (report.seed, failure)));
        failures.is_empty()
    });
    assert!(failures.is_empty(), "{options:?}: {failures:#?}");
    totals
}
