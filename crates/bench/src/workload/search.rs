//! The searches: double or halve the rate until the limits are bracketed, then bisect.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{live, mix};
use crate::options::{Common, Search};
use crate::report::WRITE_LIMIT_MS;
use crate::stage::Bench;
use crate::tally::Tally;
use crate::{Report, Target, untimed};

const TRIAL_DURATION: Duration = Duration::from_secs(10);
const MIN_RATE: f64 = 1.0;
const FIRST_LIVE_MB_PER_S: f64 = 100.0;
const FIRST_MIX_WRITES_PER_S: f64 = 3000.0;

/// Runs a workload at one rate, and stops early once the limits can no longer be met.
type Trial = fn(&Target, &Common, f64, fn(&Tally) -> bool) -> Result<(Report, Arc<Bench>)>;

pub fn live(target: &Target, options: &Search) -> Result<Report> {
    run(target, options, live::trial, options.from.unwrap_or(FIRST_LIVE_MB_PER_S), "MB/s")
}

pub fn mix(target: &Target, options: &Search) -> Result<Report> {
    run(target, options, mix::trial, options.from.unwrap_or(FIRST_MIX_WRITES_PER_S), "writes/s")
}

fn run(target: &Target, options: &Search, trial: Trial, from: f64, unit: &str) -> Result<Report> {
    let common = &options.common;
    ensure!(
        common.shard.is_none() && common.start_at.is_none(),
        "a search cannot be sharded: run the workload with --shard at each rate instead"
    );
    let common = Common { duration: common.duration.or(Some(TRIAL_DURATION)), ..common.clone() };
    let mut trials = Vec::new();
    let mut best = None;
    let mut rate = from;
    loop {
        let (report, bench) = trial(target, &common, rate, should_abort)?;
        let missed = report.missed_limits();
        trials.push((rate, missed.is_empty()));
        if !common.quiet {
            let verdict =
                if missed.is_empty() { "met the limits".into() } else { missed.join(", ") };
            eprintln!("{rate:.1} {unit}: {verdict}");
        }
        // No rate makes up for a wrong answer.
        let next = next_rate(&trials, options.precision).filter(|_| report.is_correct());
        if missed.is_empty() || !report.is_correct() {
            best = Some(report.clone());
        }
        let Some(next) = next else {
            let workload = format!("{}-search", report.workload);
            return Ok(Report { workload, trials, ..best.unwrap_or(report) });
        };
        rate = next;
        untimed::let_settle(&bench)?;
    }
}

fn should_abort(second: &Tally) -> bool {
    second.failed + second.shed + second.wrong > 0 || second.slowest_write_ms() > WRITE_LIMIT_MS
}

fn next_rate(trials: &[(f64, bool)], precision: f64) -> Option<f64> {
    let rates = |met| trials.iter().filter(move |trial| trial.1 == met).map(|trial| trial.0);
    match (rates(true).reduce(f64::max), rates(false).reduce(f64::min)) {
        (Some(good), Some(bad)) => (bad / good > 1.0 + precision).then(|| (good * bad).sqrt()),
        (Some(good), None) => Some(good * 2.0),
        (None, bad) => bad.map(|bad| bad / 2.0).filter(|&rate| rate >= MIN_RATE),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(capacity: f64) -> Option<f64> {
        let mut trials = vec![(100.0, capacity >= 100.0)];
        while let Some(rate) = next_rate(&trials, 0.05) {
            trials.push((rate, capacity >= rate));
        }
        assert!(trials.len() <= 10, "{trials:?}");
        trials.iter().filter(|trial| trial.1).map(|trial| trial.0).reduce(f64::max)
    }

    #[test]
    fn the_search_ends_just_under_the_capacity() {
        for capacity in [7.0, 99.0, 100.0, 333.0, 1900.0] {
            assert!((capacity / 1.05..=capacity).contains(&search(capacity).unwrap()));
        }
        assert_eq!(search(0.0), None);
    }
}
