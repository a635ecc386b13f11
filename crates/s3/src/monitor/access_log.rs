//! The access log's file. Requests only queue their lines, and a thread of its own writes them.
//!
//! If the disk is slow or full, lines are dropped and counted. A request never waits for the log.

use std::fs::{
    File, OpenOptions, {self},
};
use std::io::{
    Write, {self},
};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use prometheus::IntCounter;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;

/// A typical line has 250 bytes, and the longest 7 KiB.
const QUEUED_LINES: usize = 8192;
/// The writer lets lines gather for this long, so that requests seldom have to wake it.
const BATCH_DELAY: Duration = Duration::from_millis(20);

/// A file that gets one line for each request. Clones write to the same file.
#[derive(Clone)]
pub struct AccessLog {
    lines: SyncSender<Vec<u8>>,
    dropped: IntCounter,
}

impl AccessLog {
    /// Opens the file for appending. If it is later renamed or removed, a new one takes its place.
    pub fn open(path: &Path) -> io::Result<AccessLog> {
        let (lines, queue) = sync_channel(QUEUED_LINES);
        let dropped = dropped_counter();
        let writer = Writer { path: path.into(), file: append_to(path)?, dropped: dropped.clone() };
        thread::Builder::new().name("access-log".into()).spawn(move || writer.run(&queue))?;
        Ok(AccessLog { lines, dropped })
    }

    pub(super) fn push(&self, line: Vec<u8>) {
        if self.lines.try_send(line).is_err() {
            self.dropped.inc();
        }
    }

    /// A server without an access log has the same metrics, at zero.
    pub(super) fn metrics(log: Option<&AccessLog>) -> Vec<MetricFamily> {
        log.map_or_else(dropped_counter, |log| log.dropped.clone()).collect()
    }
}

fn dropped_counter() -> IntCounter {
    let help = "Lines that the access log lacks, because its disk was slow or failed.";
    IntCounter::new("shardwright_access_log_dropped_total", help).expect("the name is valid")
}

struct Writer {
    path: PathBuf,
    file: File,
    dropped: IntCounter,
}

impl Writer {
    fn run(mut self, queue: &Receiver<Vec<u8>>) {
        let mut is_failing = false;
        while let Ok(first) = queue.recv() {
            thread::sleep(BATCH_DELAY);
            let rest = queue.try_iter().take(QUEUED_LINES);
            let lines: Vec<_> = [first].into_iter().chain(rest).collect();
            // A failed write may have left half a line, so start a new one.
            let separator: &[u8] = if is_failing { b"\n" } else { b"" };
            let outcome = self.write(&[separator, &lines.concat()].concat());
            if let Err(error) = &outcome {
                self.dropped.inc_by(lines.len() as u64);
                if !is_failing {
                    tracing::warn!(event = "access_log_failed", %error, "cannot write the access log");
                }
            }
            is_failing = outcome.is_err();
        }
    }

    fn write(&mut self, text: &[u8]) -> io::Result<()> {
        let inode = self.file.metadata()?.ino();
        if !fs::metadata(&self.path).is_ok_and(|named| named.ino() == inode) {
            self.file = append_to(&self.path)?;
        }
        self.file.write_all(text)
    }
}

fn append_to(path: &Path) -> io::Result<File> {
    OpenOptions::new().create(true).append(true).open(path)
}
