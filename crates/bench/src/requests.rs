//! A row for each request that was answered, so that a script can tell one server's clients from another's.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tally::Class;

/// The rows stay in memory until the stage ends, so that no request waits for a disk.
pub struct Requests {
    path: PathBuf,
    rows: Mutex<String>,
}

impl Requests {
    pub fn new(path: &Path) -> Requests {
        Requests { path: path.to_owned(), rows: Mutex::new("due_unix,class,ms,server\n".into()) }
    }

    pub fn note(&self, class: Class, due: Instant, server: &str) {
        let waited = due.elapsed();
        let due = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(waited).as_secs_f64();
        let ms = waited.as_secs_f64() * 1000.0;
        let _ = writeln!(self.rows.lock(), "{due:.4},{},{ms:.2},{server}", class.name());
    }

    pub fn save(&self) -> Result<()> {
        std::fs::write(&self.path, &*self.rows.lock())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
