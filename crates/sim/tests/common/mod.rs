//! Running many seeds in a test.

use std::io::Write;
use std::ops::Range;

use shardwright_sim::{Counts, Options, run_seeds};

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

pub fn passes(seeds: Range<u64>, options: Options) -> Counts {
    let (mut totals, mut failures) = (Counts::new(), Vec::new());
    // That known issue is rare, so a second seed with it is news.
    let mut has_shown = false;
    run_seeds(seeds, options, threads(), |report| {
        add(&mut totals, report.counts);
        match report.failure {
            Some(failure) if !has_shown && shows_a_voter_without_room(&failure) => {
                has_shown = true;
                let note = "expected failure, journal/bug-no-room-for-a-second-index.md\n";
                std::io::stderr().write_all(note.as_bytes()).unwrap();
            }
            failure => failures.extend(failure.map(|failure| (report.seed, failure))),
        }
        failures.is_empty()
    });
    assert!(failures.is_empty(), "{options:?}: {failures:#?}");
    totals
}

/// A run fails with these words only if its disks showed that known issue's cause before the deletes.
fn shows_a_voter_without_room(failure: &str) -> bool {
    failure.contains("waiting for deletes to free a voter that had less room than most")
}

/// Sees that the first `seeds` pass, and that they reach all that is `expected`. Some things happen
/// in only a few seeds of hundreds, and any change to the servers shifts those. So while something
/// is missing more seeds are run, up to ten times as many, and they must pass too.
pub fn passes_and_reaches(seeds: u64, options: Options, expected: &[&str]) -> Counts {
    let (mut totals, mut next) = (passes(0..seeds, options), seeds);
    while let Some(what) = expected.iter().find(|&&what| !totals.contains_key(what)) {
        assert!(next < 10 * seeds, "no run reached `{what}`");
        add(&mut totals, passes(next..next + 50, options));
        next += 50;
    }
    totals
}

fn add(totals: &mut Counts, counts: Counts) {
    counts.into_iter().for_each(|(what, count)| *totals.entry(what).or_default() += count);
}
