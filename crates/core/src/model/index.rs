//! The interface to the index: the ordered map on disk that holds the replicated state.
//!
//! The Raft log is the index's only write-ahead log. Writes stay in memory until a checkpoint.
//! After a crash the index reopens exactly at a checkpoint, and the Raft log is replayed from
//! there.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::lanes::Lanes;
use crate::model::ids::ServerId;
use crate::model::row_map::{self, HashedRow};

/// A key and its value.
pub type Row = (Bytes, Bytes);

/// A key and its new value, or `None` to remove it.
pub type Change = (Vec<u8>, Option<Vec<u8>>);

/// Why an operation on the index failed. Each variant says what the server does about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    /// Stored bytes are wrong or missing. The server treats this as a lost disk.
    #[error("the index is damaged: {0}")]
    Damaged(String),
    /// A file gives errors when it is read. While that lasts, the server treats it as damaged.
    #[error("the index cannot be read: {0}")]
    Unreadable(String),
    /// Rows pass their checksums but cannot be decoded, or contradict each other. Every voter would
    /// find the same, so the server stops without giving up its disk.
    #[error("the index makes no sense: {0}")]
    Invalid(String),
    /// The disk failed a request. The server stops.
    #[error("the index's disk failed: {0}")]
    Failed(String),
    /// There is no room. Nothing that was in the index is lost, and the server waits.
    #[error("the disk is full")]
    Full,
    /// Another release wrote the index. The server stops without giving up its disk.
    #[error("the index is in a format that this program does not know: {0}")]
    Unsupported(String),
    /// Another server wrote the index, perhaps one of another cluster. The server stops, and
    /// changes nothing.
    #[error("{0}")]
    Foreign(String),
    /// The answer is not in memory. Only a read that may not wait for the disk gets this.
    #[error("a row is not cached")]
    Uncached,
}

impl IndexError {
    /// For a caller that must not go on without rows which may yet be read.
    pub fn insisting(self) -> IndexError {
        if let IndexError::Unreadable(why) = self { IndexError::Failed(why) } else { self }
    }
}

/// The result of using the index.
pub type Result<T> = std::result::Result<T, IndexError>;

/// A snapshot of the index. It never shows later writes, however long it is kept.
pub trait View: Send + Sync {
    /// The value of a key.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Like [`View::get`], but fails with [`IndexError::Uncached`] instead of waiting for the disk.
    fn get_cached(&self, _key: &[u8]) -> Result<Option<Bytes>> {
        Err(IndexError::Uncached)
    }

    /// The rows with `from <= key < to`, in order.
    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_>;

    /// Like [`View::scan`], but with a `None` for each deleted row that it passes, so that the caller can
    /// give up among them. Their number differs from voter to voter.
    fn scan_with_gaps(
        &self,
        from: &[u8],
        to: &[u8],
    ) -> Box<dyn Iterator<Item = Result<Option<Row>>> + '_> {
        Box::new(self.scan(from, to).map(|row| row.map(Some)))
    }
}

/// The index. One task calls `write`, `seal` and [`Staged::install`], a second calls `flush`, and a
/// third calls `compact`. Any task may hold views.
pub trait Index: Send + Sync {
    /// The index as it is now. Cheap, and never waits for the disk.
    fn view(&self) -> Arc<dyn View>;

    /// Makes changes to distinct keys, all at once. Never waits for the disk.
    fn write_rows(&self, changes: &[HashedRow]);

    /// The same, for keys that have not been hashed.
    fn write(&self, changes: Vec<Change>) {
        let hashed = changes.iter().map(|(key, value)| HashedRow {
            hash: row_map::hash(key),
            key,
            value: value.as_deref(),
        });
        self.write_rows(&Vec::from_iter(hashed));
    }

    /// The lanes in which its writer may work.
    fn lanes(&self) -> Lanes {
        Lanes::ONE
    }

    /// From now on, the rows with such keys may be stored in a form that is smaller and slower.
    fn allow_dense_blocks(&self, _keys: KeyTest) {}

    /// Marks a checkpoint after the writes so far. Never waits for the disk.
    fn seal(&self);

    /// Makes the last checkpoint durable. If there is no room for it, nothing is lost: it returns
    /// `false`, and may be tried again.
    fn flush(&self) -> Result<bool>;

    /// Like [`Index::flush`], but only the oldest checkpoint that is not yet durable has to become so.
    /// Later ones go with it as far as there is ample room.
    fn flush_oldest(&self) -> Result<bool> {
        self.flush()
    }

    /// Whether a flush should wait for the running compaction, because it would take the space that
    /// compaction needs. Deletes make the index larger, and free nothing until they are compacted.
    fn must_compact_first(&self) -> Result<bool>;

    /// Takes one step of compaction, which changes no row, and frees the tables that no view uses
    /// any more. Returns `false` if there is nothing to do until the next flush, or no room to do
    /// it in.
    fn compact(&self) -> Result<bool>;

    /// Like [`Index::compact`], but once that has nothing to do, it also rewrites much to free little.
    fn compact_thoroughly(&self) -> Result<bool> {
        self.compact()
    }

    /// Removes the files of the damaged index that this one replaced. They are kept until the
    /// server has caught up, since until then they may hold the last copy of something.
    fn remove_replaced(&self) -> Result<()>;

    /// The last durable checkpoint, as tables for another server to copy.
    fn export(&self) -> Result<Arc<dyn Exported>>;

    /// Starts a copy of another server's checkpoint, which stays invisible until it is installed.
    /// It reuses the tables that earlier copies finished, even across a crash.
    fn stage(&self) -> Arc<dyn Staged>;

    /// Removes the tables that earlier copies left behind.
    fn discard_copies(&self);

    /// Reads and verifies about `bytes` more of the stored files. It wraps around at the end.
    fn scrub(&self, bytes: u64) -> Result<()>;

    /// The number of the oldest read from the disk that is under way. A disk that hangs shows by it.
    fn oldest_read(&self) -> Option<u64> {
        None
    }

    /// The bytes allocated on disk.
    fn disk_bytes(&self) -> u64;

    /// The bytes of the stored rows, without padding: a measure of what a snapshot would cost.
    fn stored_bytes(&self) -> u64;
}

/// Describes one table of a checkpoint. A table's bytes never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableInfo {
    /// The sorted run that it is part of. Rows in a higher run hide those in a lower one.
    pub run: u32,
    /// Its number on the server that it is copied from.
    pub id: u64,
    /// Its size.
    pub bytes: u64,
    /// The size of its table of contents, which is at its end and has the checksums of all the
    /// rest.
    pub contents_bytes: u32,
    /// The checksum of the table of contents.
    pub sum: u32,
}

/// A checkpoint that is being copied. Its tables stay on disk for as long as this is kept.
pub trait Exported: Send + Sync {
    /// Its rows.
    fn view(&self) -> Arc<dyn View>;

    /// Its tables, by run and then by key.
    fn tables(&self) -> &[TableInfo];

    /// Some bytes of `tables()[table]`. The receiver verifies them.
    fn read(&self, table: usize, offset: u64, len: usize) -> Result<Vec<u8>>;

    /// The size of its tables that compaction has since replaced, and that only this export keeps
    /// on disk.
    fn replaced_bytes(&self) -> u64;
}

/// A replacement for the whole index, copied from the checkpoints of another server.
pub trait Staged: Send + Sync {
    /// The server whose tables have been copied so far, if any, and their total size.
    fn held(&self) -> Option<(ServerId, u64)>;

    /// Makes the checkpoint with these tables the target of the copy, and removes the copies of any
    /// other tables. Returns the indexes in `tables` of those that are still to be copied.
    fn plan(&self, source: ServerId, tables: &[TableInfo]) -> Vec<usize>;

    /// Begins to copy one of the tables that [`Staged::plan`] returned.
    fn receive(&self, source: ServerId, table: &TableInfo) -> Result<Box<dyn IncomingTable>>;

    /// The rows of the checkpoint, once all its tables are here.
    fn view(&self) -> Result<Arc<dyn View>>;

    /// Replaces the index with that checkpoint, atomically and durably. Views taken earlier stay
    /// readable, and checkpoints marked earlier are forgotten. After [`IndexError::Full`] nothing
    /// has changed, and this may be tried again.
    fn install(&self) -> Result<()>;
}

/// Picks out some rows by their keys.
pub type KeyTest = fn(&[u8]) -> bool;

/// Says whether a row is well formed, given its key and its value. `None` is a tombstone.
pub type RowCheck = fn(&[u8], Option<&[u8]>) -> bool;

/// A table that is being copied. Dropping it, or any failure, leaves no trace of it.
pub trait IncomingTable: Send {
    /// Adds its next bytes.
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    /// Verifies the whole table and makes it durable. Fails with [`IndexError::Damaged`] if it has
    /// a wrong checksum or structure, and with [`IndexError::Invalid`] if a row fails the check.
    fn finish(self: Box<Self>, is_valid: RowCheck) -> Result<()>;
}
