//! What can go wrong on a disk, grouped by the caller's remedy.

use std::io::{self, ErrorKind};

use shardwright_core::model::ids::Owner;
use shardwright_env::Displaced;

/// The outcome of work on a disk.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why work on a disk failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Stored bytes are wrong or missing. They must be fetched again from other servers.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// A file could be opened, but not read. That may be a bad sector, or may pass. The file is kept, and
    /// counts as damaged for as long as it lasts.
    #[error("stored data cannot be read: {0}")]
    Unreadable(String),
    /// The disk is full. Nothing was lost, and the call may be repeated.
    #[error("the disk is full")]
    Full,
    /// A sync or some other call failed, so what is on the disk is unknown. The server stops.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// A later release wrote this. The server refuses to start, and touches nothing.
    #[error("stored data is in a format that this program does not know: {0}")]
    Unsupported(String),
    /// Another server wrote this, perhaps of another cluster. The server stops, and touches nothing.
    #[error("{path} belongs to {owner}; nothing was changed, so check which disk is mounted here")]
    Foreign {
        /// The file.
        path: String,
        /// Whose it is.
        owner: Owner,
    },
}

impl StoreError {
    /// Classifies an error from any call on `path` but a sync.
    pub fn io(path: &str, error: io::Error) -> StoreError {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StoreError::Full,
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
                StoreError::Damaged(format!("{path}: {error}"))
            }
            _ => StoreError::Failed(format!("{path}: {error}")),
        }
    }

    /// Classifies an error from reading the open file at `path`.
    pub fn read(path: &str, error: io::Error) -> StoreError {
        let is_the_disks = error.kind() != ErrorKind::OutOfMemory;
        match StoreError::io(path, error) {
            StoreError::Failed(why) if is_the_disks => StoreError::Unreadable(why),
            error => error,
        }
    }

    /// For a caller that must not go on without bytes which may yet be read.
    pub fn insisting(self) -> StoreError {
        if let StoreError::Unreadable(why) = self { StoreError::Failed(why) } else { self }
    }

    /// The error for a failed sync of `path`. Even a full disk is final here: the kernel may have
    /// dropped the pages that it could not write, and a second sync would report success. A file
    /// that has been moved away counts as missing.
    pub fn sync(path: &str, error: io::Error) -> StoreError {
        if error.get_ref().is_some_and(|cause| cause.is::<Displaced>()) {
            return StoreError::Damaged(format!("{path}: {error}"));
        }
        StoreError::Failed(format!("syncing {path}: {error}"))
    }

    /// Whether it is from [`StoreError::sync`], and final.
    pub fn is_failed_sync(&self) -> bool {
        matches!(self, StoreError::Failed(why) if why.starts_with("syncing "))
    }
}
