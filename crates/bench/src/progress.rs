//! Each second's figures: a line on standard error, and a row in the timeline.

use std::fmt::Write as _;
use std::fs;
use std::io::{self, LineWriter, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};

use crate::tally::{Class, Tally};

pub struct Progress {
    quiet: bool,
    timeline: Option<LineWriter<fs::File>>,
    /// A full disk should not cut a run short, so the error waits for its end.
    written: io::Result<()>,
}

impl Progress {
    pub fn new(quiet: bool, timeline: Option<&Path>) -> Result<Progress> {
        let create = |path: &Path| {
            fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let timeline = timeline.map(create).transpose()?.map(LineWriter::new);
        let mut progress = Progress { quiet, timeline, written: Ok(()) };
        let mut header = "unix_time,second,failed,shed,slow_downs,retries,wrong".to_owned();
        for class in Class::ALL {
            for column in ["requests", "mb", "p50_ms", "p99_ms", "max_ms"] {
                let _ = write!(header, ",{}_{column}", class.name());
            }
        }
        progress.write_line(&header);
        Ok(progress)
    }

    pub fn print(&self, phase: &str, second: u64, tally: &Tally) {
        if self.quiet {
            return;
        }
        let mut line = format!("{second:>4}s {phase:<20}");
        for (class, served) in tally.classes.iter().filter(|(class, _)| **class <= Class::Delete) {
            let _ = write!(line, " | {} {:>6}/s", class.name(), served.requests);
            if *class != Class::Delete {
                let (mb, p99) = (served.bytes as f64 / 1e6, served.latency.ms(0.99));
                let _ = write!(line, " {mb:>7.1} MB/s  p99 {p99:>6.1} ms");
            }
        }
        let Tally { failed, slow_downs, retries, wrong, .. } = *tally;
        let troubles =
            [(retries, "retries"), (slow_downs, "SlowDown"), (failed, "failed"), (wrong, "WRONG")];
        for (count, name) in troubles.into_iter().filter(|(count, _)| *count > 0) {
            let _ = write!(line, " | {count} {name}");
        }
        eprintln!("{line}");
    }

    pub fn write_row(&mut self, second: u64, tally: &Tally) {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let Tally { failed, shed, slow_downs, retries, wrong, .. } = tally;
        let mut row = format!("{now:.3},{second},{failed},{shed},{slow_downs},{retries},{wrong}");
        for class in Class::ALL {
            let _ = match tally.classes.get(&class) {
                Some(served) => {
                    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| served.latency.ms(at));
                    let mb = served.bytes as f64 / 1e6;
                    write!(row, ",{},{mb:.3},{p50},{p99},{max}", served.requests)
                }
                None => write!(row, ",0,0,,,"),
            };
        }
        self.write_line(&row);
    }

    fn write_line(&mut self, line: &str) {
        if let (Some(timeline), Ok(())) = (&mut self.timeline, &self.written) {
            self.written = writeln!(timeline, "{line}");
        }
    }

    pub fn finish(self) -> Result<()> {
        self.written.context("cannot write the timeline")
    }
}
