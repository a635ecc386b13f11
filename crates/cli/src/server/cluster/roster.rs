//! The roster: which sets have been added to or removed from a cluster's directory, as an empty
//! file for each.
//!
//! `sets/3.added` is made when set 3's files are complete, and `sets/3.removed` when the cluster
//! has said that it is gone. A running `cluster up` polls these files, and the next one reads them
//! when it resumes the cluster. `sets/left-HOST:PORT` is an S3 address that `cluster replace` has left.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use shardwright_core::model::ids::SetId;

pub const NAME: &str = "sets";
const LEFT: &str = "left-";

#[derive(Default, PartialEq)]
pub struct Roster {
    pub added: BTreeSet<SetId>,
    pub removed: BTreeSet<SetId>,
    left: BTreeSet<String>,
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
            roster.left.extend(name.to_str().and_then(|it| it.strip_prefix(LEFT)).map(Into::into));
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

    pub fn has_left(&self, host: &str, port: NonZero<u16>) -> bool {
        self.left.contains(&format!("{host}:{port}"))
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
        self.note(&format!("{}.added", set.0))
    }

    pub fn note_removed(&self, set: SetId) -> Result<()> {
        self.note(&format!("{}.removed", set.0))
    }

    pub fn note_left(&self, host: &str, port: NonZero<u16>) -> Result<()> {
        self.note(&format!("{LEFT}{host}:{port}"))
    }

    fn note(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        let written = File::create(&path).and_then(|_| self.lock.sync_all());
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
