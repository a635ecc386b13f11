//! Telling a disk that has bad sectors from one that fails as a whole.
//!
//! The shares in bad sectors are repaired, and the store goes on. But if many files cannot be read, the
//! shares that it still reports are probably unreadable too. It then fails, unless those files can be
//! opened and a new one can be read back. A drive gets no such test, since its server does without it.

use std::io;

use parking_lot::Mutex;

use super::DIR;
use super::files::Files;
use super::segment::SegmentId;
use crate::{Result, StoreError};

/// With errors in this many segments at once, the disk itself is in doubt.
const MANY_SEGMENTS: usize = 16;
/// With errors in this many it has failed in any case. That bounds the memory of the quarantine.
const MOST_SEGMENTS: usize = 1024;
const PROBE: &str = "shares/probe";

pub struct Health {
    is_drive: bool,
    /// How many segments were failing when the disk last passed its test.
    tolerated: Mutex<usize>,
}

impl Health {
    pub fn new(is_drive: bool) -> Health {
        Health { is_drive, tolerated: Mutex::default() }
    }

    /// Fails if the disk should be given up, now that these segments have given errors.
    pub fn check(&self, files: &Files, failing: &[SegmentId]) -> Result<()> {
        let (count, mut tolerated) = (failing.len(), self.tolerated.lock());
        let has_only_bad_sectors = || {
            let closed = failing.iter().filter(|&&id| files.open(id).is_err());
            !self.is_drive
                && count < MOST_SEGMENTS
                && closed.count() < MANY_SEGMENTS
                && reads_back(files)
        };
        if count < MANY_SEGMENTS || count <= *tolerated || has_only_bad_sectors() {
            *tolerated = count;
            return Ok(());
        }
        Err(StoreError::Failed(format!(
            "{count} files under {DIR}/ are missing or cannot be read; none was removed, so check \
             the disk, its mount and the files' permissions, and start the server again"
        )))
    }
}

/// Whether the device returns what has just been written to it. One that is merely full passes.
fn reads_back(files: &Files) -> bool {
    let probe = || -> io::Result<bool> {
        let file = files.disk.create(PROBE)?;
        file.write_at(0, &[PROBE.as_bytes()])?;
        file.sync()?;
        file.drop_cache()?;
        Ok(file.read_at(0, PROBE.len())? == PROBE.as_bytes())
    };
    let passes = probe().unwrap_or_else(|error| StoreError::io(PROBE, error) == StoreError::Full);
    _ = files.disk.remove(PROBE).and_then(|()| files.disk.sync_dir(DIR));
    passes
}
