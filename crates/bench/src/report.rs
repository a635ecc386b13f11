//! The result of a run: a summary for people, and a line of JSON for scripts and for merging.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::stage::{Bench, Outcome};
use crate::tally::{Class, Served, Tally};

pub(crate) const P99_LIMIT_MS: f64 = 250.0;
pub(crate) const WRITE_LIMIT_MS: f64 = 2000.0;

/// What a run measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The workload's name.
    pub workload: String,
    /// When the measured window began, in seconds since 1970.
    pub began_unix: f64,
    /// Its length.
    pub seconds: f64,
    /// The requests of that window, and the wrong answers of the whole run.
    pub tally: Tally,
    /// How many keys were read back correctly afterwards.
    pub read_back: u64,
    /// How many should have been, but got no answer.
    pub unreadable: u64,
    /// For a workload with latency limits, the MB/s that all shards together were to write.
    pub offered_mb_per_s: Option<f64>,
    /// For `overwrite`, the bytes of the values that it left behind.
    pub live_bytes: Option<u64>,
    /// For `live-import`, how the import fared. The rest of the report is about the live traffic.
    pub import: Option<Imported>,
    /// For a search, each rate tried and whether it met the limits.
    pub trials: Vec<(f64, bool)>,
    /// The run was stopped early, having already missed the limits.
    pub abandoned: bool,
    /// For one shard of a run, its index and the number of shards.
    pub shard: Option<(usize, usize)>,
}

/// What a bulk import achieved beside another workload. The latency limits do not apply to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Imported {
    /// Its requests in the measured window.
    pub tally: Tally,
    /// The longest that any one writer went without a success.
    pub longest_wait: Duration,
}

impl Report {
    pub(crate) fn new<T>(workload: &str, bench: &Bench, outcome: &Outcome<T>) -> Report {
        Report {
            workload: workload.to_owned(),
            began_unix: outcome.began.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
            seconds: outcome.measured.as_secs_f64(),
            tally: outcome.tally.clone(),
            abandoned: outcome.abandoned,
            shard: bench.common.shard.map(|shard| (shard.index, shard.count)),
            ..Report::default()
        }
    }

    /// Adds up the outputs of all the shards of one run, each ending in its line of JSON.
    pub fn merge(outputs: &[String]) -> Result<Report> {
        let mut shards =
            outputs.iter().map(|output| Report::parse(output)).collect::<Result<Vec<_>>>()?;
        shards.sort_by_key(|report| report.shard);
        let first = shards.first().context("there is nothing to merge")?;
        let mut total = Report {
            workload: first.workload.clone(),
            began_unix: first.began_unix,
            offered_mb_per_s: first.offered_mb_per_s,
            ..Report::default()
        };
        for (index, report) in shards.iter().enumerate() {
            ensure!(
                report.shard == Some((index, shards.len())),
                "each shard is needed, exactly once"
            );
            let alike = (&report.workload, report.offered_mb_per_s)
                == (&total.workload, total.offered_mb_per_s);
            ensure!(alike, "the shards ran different workloads");
            // Otherwise the limits would be judged at less than the rate that the report names.
            let throughout = report.offered_mb_per_s.is_none() || report.seconds == first.seconds;
            ensure!(throughout, "the shards ran for different times: give them one --duration");
            let apart = (report.began_unix - total.began_unix).abs();
            ensure!(apart < 1.0, "the shards began {apart:.0} s apart: give them one --start-at");
            total.seconds = total.seconds.max(report.seconds);
            total.tally.add(&report.tally);
            if let Some(import) = &report.import {
                let sum = total.import.get_or_insert_default();
                sum.tally.add(&import.tally);
                sum.longest_wait = sum.longest_wait.max(import.longest_wait);
            }
            total.read_back += report.read_back;
            total.unreadable += report.unreadable;
            total.live_bytes = report.live_bytes.map(|bytes| bytes + total.live_bytes.unwrap_or(0));
        }
        Ok(total)
    }

    fn parse(output: &str) -> Result<Report> {
        let line = output.trim_end().lines().last().unwrap_or_default();
        let json: Value = serde_json::from_str(line).context("an output does not end in JSON")?;
        Report::deserialize(&json["raw"]).context("an output is not from a run with --shard")
    }

    /// Whether every answer was right, and everything that was to be read back could be.
    pub fn is_correct(&self) -> bool {
        self.tally.wrong == 0 && self.unreadable == 0
    }

    /// The ways in which the run fell short of the main job's limits.
    pub fn missed_limits(&self) -> Vec<String> {
        if self.abandoned {
            // The tally would mislead: it counts the requests that stopping cut off as failed.
            return vec!["stopped early, after a failure or a write of over 2 s".to_owned()];
        }
        let Tally { failed, shed, wrong, .. } = self.tally;
        let slowest = self.tally.slowest_write_ms();
        let p99s = self.tally.classes.iter().map(|(class, served)| {
            let p99 = served.latency.ms(0.99);
            (p99 >= P99_LIMIT_MS, format!("{} p99 was {p99:.0} ms", class.name()))
        });
        let others = [
            (slowest > WRITE_LIMIT_MS, format!("a write took {slowest:.0} ms")),
            (failed + shed > 0, format!("{} requests failed", failed + shed)),
            (wrong > 0, format!("{wrong} answers were wrong")),
            (self.unreadable > 0, format!("{} keys could not be read back", self.unreadable)),
            (self.tally.requests(self.main_class()) == 0, "nothing was served".to_owned()),
        ];
        p99s.chain(others).filter(|(missed, _)| *missed).map(|(_, how)| how).collect()
    }

    fn main_class(&self) -> Class {
        if self.workload == "get" { Class::Get } else { Class::Put }
    }

    /// Requests and megabytes a second.
    fn rates(&self, served: &Served) -> (f64, f64) {
        let per_second = |total: f64| (total / self.seconds * 10.0).round() / 10.0;
        (per_second(served.requests as f64), per_second(served.bytes as f64 / 1e6))
    }

    /// The workload's figure. A search that found no good rate scores nothing.
    fn main_rates(&self) -> (f64, f64) {
        let found_none = !self.trials.is_empty() && !self.missed_limits().is_empty();
        let rates = |class| {
            let served = self.tally.classes.get(&class).filter(|_| !found_none);
            served.map_or((0.0, 0.0), |served| self.rates(served))
        };
        let (per_s, mb_per_s) = rates(self.main_class());
        let deletes_per_s = if self.workload == "order" { rates(Class::Delete).0 } else { 0.0 };
        (per_s + deletes_per_s, mb_per_s)
    }

    fn import_mb_per_s(&self, import: &Imported) -> f64 {
        import.tally.classes.get(&Class::Put).map_or(0.0, |served| self.rates(served).1)
    }

    /// The report as one line of JSON. A shard's includes the histograms that merging needs.
    pub fn to_json(&self) -> Value {
        let describe = |(class, served): (&Class, &Served)| {
            let (per_s, mb_per_s) = self.rates(served);
            let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|at| served.latency.ms(at));
            let figures = json!({"requests": served.requests, "per_s": per_s, "mb_per_s": mb_per_s,
                "p50_ms": p50, "p99_ms": p99, "p999_ms": p999, "max_ms": max});
            (*class, figures)
        };
        let (per_s, mb_per_s) = self.main_rates();
        let import = self.import.as_ref().map(|import| {
            json!({
                "mb_per_s": self.import_mb_per_s(import),
                "slow_downs": import.tally.slow_downs,
                "retries": import.tally.retries,
                "failed": import.tally.failed + import.tally.failed_unmeasured,
                "longest_wait_s": import.longest_wait.as_secs_f64(),
            })
        });
        let tally = &self.tally;
        json!({
            "workload": self.workload,
            "began_unix": self.began_unix,
            "seconds": self.seconds,
            "figure": {"per_s": per_s, "mb_per_s": mb_per_s},
            "classes": tally.classes.iter().map(describe).collect::<BTreeMap<_, _>>(),
            "limits_met": self.missed_limits().is_empty(),
            "slowest_write_ms": tally.slowest_write_ms(),
            "wrong": tally.wrong,
            "failed": tally.failed,
            "failed_unmeasured": tally.failed_unmeasured,
            "shed": tally.shed,
            "retries": tally.retries,
            "slow_downs": tally.slow_downs,
            "slow_down_p99_ms": tally.slow_down_latency.ms(0.99),
            "read_back": self.read_back,
            "unreadable": self.unreadable,
            "offered_mb_per_s": self.offered_mb_per_s,
            "live_bytes": self.live_bytes,
            "import": import,
            "trials": self.trials,
            "raw": self.shard.map(|_| self),
        })
    }

    fn write_table(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = ["requests", "per s", "MB/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms"];
        writeln!(f, "{:10}{}", "", columns.map(|column| format!("{column:>10}")).concat())?;
        for (class, served) in &self.tally.classes {
            let (per_s, mb_per_s) = self.rates(served);
            let latencies =
                [0.5, 0.99, 0.999, 1.0].map(|at| format!("{:>10.1}", served.latency.ms(at)));
            let name = class.name();
            let requests = served.requests;
            writeln!(
                f,
                "{name:10}{requests:>10}{per_s:>10.1}{mb_per_s:>10.1}{}",
                latencies.concat()
            )?;
        }
        Ok(())
    }

    fn write_import(&self, f: &mut fmt::Formatter<'_>, import: &Imported) -> fmt::Result {
        let Tally { slow_downs, retries, failed, failed_unmeasured, .. } = import.tally;
        writeln!(
            f,
            "the import: {:.1} MB/s, {slow_downs} SlowDown, {retries} retries, {} failed; \
             a writer went {:.1} s without a success",
            self.import_mb_per_s(import),
            failed + failed_unmeasured,
            import.longest_wait.as_secs_f64(),
        )?;
        let examples = &import.tally.failed_examples;
        examples.iter().try_for_each(|example| writeln!(f, "  failed: {example}"))
    }

    fn write_troubles(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { failed, failed_unmeasured, shed, slow_downs, retries, wrong, .. } = self.tally;
        writeln!(f, "{wrong} wrong answers, {failed} failed requests, {retries} retries")?;
        if failed_unmeasured > 0 {
            writeln!(f, "{failed_unmeasured} more failed outside the window")?;
        }
        if slow_downs > 0 {
            let p99 = self.tally.slow_down_latency.ms(0.99);
            writeln!(f, "{slow_downs} SlowDown answers (p99 {p99:.1} ms), {shed} not retried")?;
        }
        if self.read_back + self.unreadable > 0 {
            writeln!(f, "{} keys read back, {} unreadable", self.read_back, self.unreadable)?;
        }
        self.tally
            .wrong_examples
            .iter()
            .try_for_each(|example| writeln!(f, "  WRONG: {example}"))?;
        self.tally.failed_examples.iter().try_for_each(|example| writeln!(f, "  failed: {example}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (per_s, mb_per_s) = self.main_rates();
        let Report { workload, seconds, .. } = self;
        writeln!(f, "{workload}: {mb_per_s:.1} MB/s, {per_s:.0} a second, over {seconds:.1} s\n")?;
        self.write_table(f)?;
        writeln!(f)?;
        self.write_troubles(f)?;
        if let Some(import) = &self.import {
            self.write_import(f, import)?;
        }
        if let Some(bytes) = self.live_bytes {
            writeln!(f, "{bytes} live bytes left in place")?;
        }
        match (self.offered_mb_per_s, self.missed_limits().join(", ").as_str()) {
            (None, _) => Ok(()),
            (Some(offered), "") => writeln!(f, "limits met at {offered:.1} MB/s offered"),
            (Some(offered), how) => {
                writeln!(f, "limits MISSED at {offered:.1} MB/s offered: {how}")
            }
        }
    }
}
