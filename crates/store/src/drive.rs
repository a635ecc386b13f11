//! The label that makes a directory one of a server's drives.
//!
//! Only an operator's command writes a label. A server uses no directory without one, so it never
//! writes to the empty mount point of a drive that failed to mount. The label names the server but
//! not the path, so a server's drives may change places.

use std::io::ErrorKind;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;

use crate::{Result, StoreError, note};

/// The name of the file that holds the label.
pub const LABEL: &str = "drive";
/// An operator creates this empty file to have the server move its shares off the drive.
pub const RETIRING: &str = "retiring";
/// The server gives that file this name when it has done so.
pub const RETIRED: &str = "retired";
const WRITE_TEST: &str = "write-test";

/// What a drive says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// A random number, which tells this drive from another that is mounted in its place.
    pub id: u64,
    /// Its shares are to be moved elsewhere.
    pub is_retiring: bool,
    /// They have been moved, and the drive must not be used again.
    pub is_retired: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredLabel {
    id: u64,
}

/// Labels a directory, which the caller has found to be empty. `id` must be a random number.
pub fn write_label(disk: &dyn Disk, owner: Owner, id: u64) -> Result<()> {
    note::save(disk, owner, LABEL, &StoredLabel { id })
}

/// Reads the label, if there is one. It fails if the drive belongs to another server.
pub fn read_label(disk: &dyn Disk, owner: Owner) -> Result<Option<Label>> {
    let Some(StoredLabel { id }) = note::load(disk, owner, LABEL)? else { return Ok(None) };
    let names = disk.list("").map_err(|error| StoreError::io(".", error))?;
    let has = |wanted| names.iter().any(|name| name == wanted);
    Ok(Some(Label { id, is_retiring: has(RETIRING), is_retired: has(RETIRED) }))
}

/// Fails unless the drive can make a small write durable. A drive that is merely full passes.
pub fn test_write(disk: &dyn Disk, owner: Owner) -> Result<()> {
    match note::save(disk, owner, WRITE_TEST, &()) {
        Err(StoreError::Full) => Ok(()),
        outcome => outcome,
    }
}

/// Fails if the drive's `shares/` is that of the data directory. The store's lock shows that too, but
/// two mounts by NFS or FUSE may not share their locks.
pub fn refuse_alias(drive: &dyn Disk, data_dir: &dyn Disk, random: u64) -> Result<()> {
    let path = format!("shares/alias-test-{random:016x}");
    let is_alias = drive.create(&path).is_ok() && data_dir.stamp(&path).is_ok();
    _ = drive.remove(&path);
    let why = "its shares/ is in use by the data directory, which reaches it by another path";
    if is_alias { Err(StoreError::Failed(why.into())) } else { Ok(()) }
}

/// Records that a retiring drive holds nothing that is needed.
pub fn mark_retired(disk: &dyn Disk) -> Result<()> {
    disk.rename(RETIRING, RETIRED).map_err(|error| StoreError::io(RETIRING, error))?;
    disk.sync_dir("").map_err(|error| StoreError::sync(RETIRED, error))
}

/// Lets a drive that has been retired be used again.
pub fn take_back(disk: &dyn Disk) -> Result<()> {
    for name in [RETIRING, RETIRED] {
        match disk.remove(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed.map_err(|error| StoreError::io(name, error))?,
        }
    }
    disk.sync_dir("").map_err(|error| StoreError::sync(RETIRED, error))
}
