//! What a server keeps on disk: shares, the Raft log, the index.
//!
//! Everything here is synchronous, reaches the disk only through [`shardwright_env::Disk`], and has
//! no threads, clocks or randomness of its own, so the simulator runs it unchanged.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod archive;
pub mod ballast;
pub mod drive;
pub mod drive_number;
mod error;
pub mod frame;
pub mod frozen;
mod index;
pub mod note;
mod os_disk;
mod raft_log;
mod shares;

pub use error::{Result, StoreError};
pub use index::{COPY_OVERHEAD_BYTES, ImportedLevel, IndexSizes, IndexStats, LsmIndex, RowRange};
pub use os_disk::OsDisk;
pub use raft_log::{Base, DeadSegments, Entry, HardState, LogWrite, RaftLog, Recovered, births};
pub use shares::{
    Correction, Delivery, Origin, Rechecked, ScrubPace, ShareOptions, ShareStore, Usage, WouldBlock,
};

#[cfg(test)]
const TEST_OWNER: shardwright_core::model::ids::Owner = shardwright_core::model::ids::Owner {
    cluster: 1,
    server: shardwright_core::model::ids::ServerId(7),
};
