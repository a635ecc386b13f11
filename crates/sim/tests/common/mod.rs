//! Running many seeds in a test.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::{env, fs};

use shardwright_sim::{Counts, Options, run_seeds};

/// Which of how many parts of a long test this is, from 1. The parts run side by side, each in its own process.
#[derive(Clone, Copy)]
pub struct Part(pub u64, pub u64);

impl Part {
    /// Its share of the first `seeds`.
    pub fn of(self, seeds: u64) -> Range<u64> {
        let Part(part, parts) = self;
        seeds * (part - 1) / parts..seeds * part / parts
    }

    /// Leaves what this part has reached in a file. The last part to end gets what all have reached.
    fn pool(self, test: &str, reached: &Counts) -> Option<BTreeSet<String>> {
        // The same build always reaches the same, so the files of an interrupted run are still true.
        let build = env::current_exe().and_then(fs::metadata).and_then(|it| it.modified()).unwrap();
        let id = BuildHasherDefault::<DefaultHasher>::new().hash_one((build, test, self.1));
        let dir = Path::new(env!("CARGO_TARGET_TMPDIR"));
        let file = |part| dir.join(format!("reached-{id:016x}-{part}"));
        let draft = file(self.0).with_extension("draft");
        fs::create_dir_all(dir).unwrap();
        fs::write(&draft, String::from_iter(reached.keys().map(|it| format!("{it}\n")))).unwrap();
        fs::rename(draft, file(self.0)).unwrap();
        let read = |part| fs::read_to_string(file(part)).ok();
        let all: String = (1..=self.1).map(read).collect::<Option<_>>()?;
        (1..=self.1).for_each(|part| _ = fs::remove_file(file(part)));
        Some(all.lines().map(String::from).collect())
    }
}

/// Marks a seed that has shown the known issue, among what the runs have reached.
const KNOWN_ISSUE: &str = "known issue in seed";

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
                totals.insert(format!("{KNOWN_ISSUE} {}", report.seed), 1);
                let note = "expected failure, known issue no-room-for-a-second-index\n";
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
///
/// Each part runs its share of the seeds, and the last to end does the rest.
pub fn passes_and_reaches(part: Part, seeds: u64, options: Options, expected: &[&str]) -> Counts {
    let (mut totals, mut next) = (passes(part.of(seeds), options), seeds);
    let Some(pooled) = part.pool(&format!("{seeds} {options:?}"), &totals) else { return totals };
    let shown = Vec::from_iter(pooled.iter().filter(|what| what.starts_with(KNOWN_ISSUE)));
    assert!(shown.len() <= 1, "only one seed of all the parts may show it: {shown:?}");
    let missing = Vec::from_iter(expected.iter().filter(|&&what| !pooled.contains(what)));
    while let Some(what) = missing.iter().find(|&&&what| !totals.contains_key(what)) {
        assert!(next < 10 * seeds, "no run reached `{what}`");
        println!("running more seeds from {next}, since none has reached `{what}`");
        add(&mut totals, passes(next..next + 50, options));
        next += 50;
    }
    totals
}

fn add(totals: &mut Counts, counts: Counts) {
    counts.into_iter().for_each(|(what, count)| *totals.entry(what).or_default() += count);
}
