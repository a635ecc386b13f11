//! Ballast: a file that only reserves disk space. When something else has filled the disk, the
//! server shrinks this file so that the Raft log can still be written.
//!
//! Nothing reads it, so losing it loses only that reserve.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use shardwright_env::{Disk, File};

const NAME: &str = "ballast";

/// The length of the ballast.
pub fn len(disk: &dyn Disk) -> io::Result<u64> {
    open(disk)?.map_or(Ok(0), |file| file.size())
}

/// Lengthens the ballast to `bytes`, or as far towards that as the disk allows.
pub fn refill(disk: &dyn Disk, bytes: u64) -> io::Result<()> {
    let file = open(disk)?.map_or_else(|| disk.create(NAME), Ok)?;
    let start = file.size()?;
    // Zeros would reserve no space on a file system that compresses.
    let noise: Vec<u8> = (start..bytes).map(scramble).collect();
    file.write_at(start, &[&noise])?;
    file.sync()?;
    disk.sync_dir("")
}

/// Shrinks the ballast by up to `bytes`, but not below `kept_bytes`. Returns `false` if it was that
/// small already.
pub fn release(disk: &dyn Disk, bytes: u64, kept_bytes: u64) -> io::Result<bool> {
    let Some(file) = open(disk)? else { return Ok(false) };
    let len = file.size()?;
    if len > kept_bytes {
        file.truncate(len.saturating_sub(bytes).max(kept_bytes))?;
        // Without a sync, a power cut could undo the truncation after the freed space has been
        // used.
        file.sync()?;
    }
    Ok(len > kept_bytes)
}

fn open(disk: &dyn Disk) -> io::Result<Option<Arc<dyn File>>> {
    match disk.open(NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn scramble(offset: u64) -> u8 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = offset.wrapping_mul(ODD);
    ((mixed ^ mixed >> 32).wrapping_mul(ODD) >> 56) as u8
}

#[cfg(test)]
mod tests {
    use shardwright_env::MemoryDisk;

    use super::*;

    #[test]
    fn its_room_outlasts_a_crash_and_is_given_back_in_steps() {
        let disk = MemoryDisk::new(0);
        assert!(!release(&disk, 1, 0).unwrap());
        refill(&disk, 1000).unwrap();
        disk.crash();
        disk.set_capacity(Some(disk.used_bytes()));
        assert!(release(&disk, 600, 0).unwrap());
        assert_eq!((len(&disk).unwrap(), disk.space().unwrap().free_bytes), (400, 600));
        assert!(release(&disk, 600, 300).unwrap() && !release(&disk, 600, 300).unwrap());
        assert_eq!(len(&disk).unwrap(), 300);
        assert!(release(&disk, 600, 0).unwrap());
        assert!(!release(&disk, 600, 0).unwrap());
    }
}
