//! Telling a Raft log that was restored by copying files from one that has stayed in place.
//!
//! A note lists the times at which the log's segments were created, and its own. No copying tool can
//! set those, and neither a change of owner nor a new inode number alters them. The note is replaced
//! often, so that a copy is recognised even if it is written into the files that are there. It also
//! has the log's progress, for a copy that is written into the log's files and not into the note.
//!
//! A missing or damaged note is no evidence. Nor does this see a snapshot of a block device, or
//! anything on a file system that keeps no such times.

use std::io::ErrorKind;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;

use super::{RaftLog, segment};
use crate::{Result, StoreError, note};

/// The note's name in the data directory.
pub const NOTE: &str = "raft-births";

#[derive(Serialize, Deserialize)]
struct Births {
    note: Option<u64>,
    /// The segments' numbers, each with its time.
    segments: Vec<(u64, Option<u64>)>,
}

/// Whether the log, or the directory that it is in, is a copy of the one that was recorded.
pub fn is_copy(disk: &dyn Disk, owner: Owner, log: &RaftLog) -> Result<bool> {
    let Some(born) = birth(disk, NOTE)? else { return Ok(false) };
    let recorded: Births = match note::load(disk, owner, NOTE) {
        Ok(Some(recorded)) => recorded,
        Ok(None) | Err(StoreError::Damaged(_)) => return Ok(false),
        Err(error) => return Err(error),
    };
    // The note of an earlier release ends before the progress.
    let progress = match note::load::<(Births, u64)>(disk, owner, NOTE) {
        Ok(Some((_, progress))) => progress,
        Ok(None) | Err(StoreError::Damaged(_)) => 0,
        Err(error) => return Err(error),
    };
    let newest = recorded.segments.last().map(|&(number, _)| number);
    let is_other = |found: &(u64, Option<u64>)| {
        Some(found.0) <= newest && found.1.is_some() && !recorded.segments.contains(found)
    };
    let has_gone_back = log.progress() < progress;
    Ok(has_gone_back || recorded.note != Some(born) || of_segments(disk)?.iter().any(is_other))
}

/// Records the present files as the originals, with a [progress](RaftLog::progress) that the log has
/// reached. The log may be written meanwhile.
pub fn record(disk: &dyn Disk, owner: Owner, progress: u64) -> Result<()> {
    if birth(disk, "")?.is_none() {
        return Ok(());
    }
    let mut segments = of_segments(disk)?;
    segments.retain(|(_, born)| born.is_some());
    let make = |draft: &str| Ok((Births { note: birth(disk, draft)?, segments }, progress));
    note::save_made(disk, owner, NOTE, make)
}

/// Whether there is a note.
pub fn are_recorded(disk: &dyn Disk) -> Result<bool> {
    Ok(birth(disk, NOTE)?.is_some())
}

/// Removes the note durably.
pub fn forget(disk: &dyn Disk) -> Result<()> {
    if are_recorded(disk)? {
        disk.remove(NOTE).map_err(|error| StoreError::io(NOTE, error))?;
        disk.sync_dir("").map_err(|error| StoreError::sync(NOTE, error))?;
    }
    Ok(())
}

fn of_segments(disk: &dyn Disk) -> Result<Vec<(u64, Option<u64>)>> {
    let with_birth = |number| Ok((number, birth(disk, &segment::path(number))?));
    segment::list(disk)?.into_iter().map(with_birth).collect()
}

fn birth(disk: &dyn Disk, path: &str) -> Result<Option<u64>> {
    match disk.birth(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        born => born.map_err(|error| StoreError::io(path, error)),
    }
}
