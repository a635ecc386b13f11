//! The roster: which sets have been added to or removed from a cluster's directory, as an empty
//! file for each.
//!
//! `sets/3.added` is made when set 3's files are complete, and `sets/3.removed` when the cluster
//! has said that it is gone. A running `cluster up` polls these files, and the next one reads them
//! when it resumes the cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use shardwright_core::model::ids::SetId;

pub const NAME: &str = "sets";

#[derive(Default, PartialEq)]
pub struct Roster {
    pub added: BTreeSet<SetId>,
    pub removed: BTreeSet<SetId>,
}

impl Roster {
    pub fn read(cluster_dir: &Path) -> Result<Roster> {
        let path = cluster_dir.join(NAME);
        let mut roster = Roster::default();
        let entries = match fs::read_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(roster),
            entries => entries.with_context(|| format!("cannot read {}", path.display()))?,
        };
        for entry in entries {
            let name = entry?.file_name();
            let (set, event) =
                name.to_str().and_then(|name| name.split_once('.')).unwrap_or_default();
            match (set.parse(), event) {
                (Ok(set), "added") => roster.added.insert(SetId(set)),
                (Ok(set), "removed") => roster.removed.insert(SetId(set)),
                _ => continue,
            };
        }
        Ok(roster)
    }
}

/// An exclusive lock on the roster and `cluster.json`. Dropping it releases the lock.
pub struct RosterLock {
    path: PathBuf,
    lock: File,
}

impl RosterLock {
    /// Takes the lock, waiting for any other command that holds it.
    pub fn take(cluster_dir: &Path) -> Result<RosterLock> {
        let path = cluster_dir.join(NAME);
        let open = || {
            fs::create_dir_all(&path)?;
            File::open(cluster_dir)?.sync_all()?;
            let lock = File::open(&path)?;
            lock.lock().map(|()| lock)
        };
        let lock = open().with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(RosterLock { path, lock })
    }

    pub fn note_added(&self, set: SetId) -> Result<()> {
        self.note(set, "added")
    }

    pub fn note_removed(&self, set: SetId) -> Result<()> {
        self.note(set, "removed")
    }

    fn note(&self, set: SetId, event: &str) -> Result<()> {
        let path = self.path.join(format!("{}.{event}", set.0));
        let written = File::create(&path).and_then(|_| self.lock.sync_all());
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
