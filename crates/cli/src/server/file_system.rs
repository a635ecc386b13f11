//! Which file systems a voter's data directory may be on.
//!
//! On a full disk the Raft log overwrites blocks that it has allocated, and takes more by shortening
//! the ballast. Btrfs needs new blocks for the first, and frees none for the second.

use std::fs::File;
use std::path::Path;

use super::config::Config;

const BTRFS_MAGIC: u32 = 0x9123_683e;

/// What is wrong with the file system of a server's data directory, which need not exist yet.
pub(super) fn objection(config: &Config) -> Option<&'static str> {
    let is_voter = config.voters.is_empty();
    (is_voter && is_btrfs(&config.data_dir)).then_some(
        "a voter's data directory must not be on btrfs, where a full disk stops elections, and so \
         reads; use ext4 or XFS",
    )
}

fn is_btrfs(path: &Path) -> bool {
    let nearest = path.ancestors().find_map(|dir| rustix::fs::fstatfs(File::open(dir).ok()?).ok());
    nearest.is_some_and(|stat| stat.f_type as u32 == BTRFS_MAGIC)
}
