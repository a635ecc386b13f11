//! The ordered map that holds the replicated state, as the state machine needs it.
//!
//! The Raft log is the index's only journal. Writes stay in memory until a checkpoint, and a crash
//! takes the index back to exactly one checkpoint, from which the log is replayed.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::ids::ServerId;

/// A key and its value.
pub type Row = (Bytes, Bytes);

/// A key and its new value, or `None` to remove it.
pub type Change = (Vec<u8>, Option<Vec<u8>>);

/// Why the index cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    /// Stored bytes are wrong or missing. This is a lost disk.
    #[error("the index is damaged: {0}")]
    Damaged(String),
    /// Rows pass their checksums and make no sense. Every voter would find the same, so the server
    /// stops without giving up its disk.
    #[error("the index makes no sense: {0}")]
    Invalid(String),
    /// The disk failed a request. The server stops.
    #[error("the index's disk failed: {0}")]
    Failed(String),
    /// There is no room. Nothing that was in the index is lost, and the server waits.
    #[error("the disk is full")]
    Full,
    /// Another release wrote it. The server stops without giving up its disk.
    #[error("the index is in a format that this program does not know: {0}")]
    Unsupported(String),
    /// Another server wrote it, perhaps of another cluster. The server stops, and leaves it alone.
    #[error("{0}")]
    Foreign(String),
    /// The answer is not in memory. Only a read that may not wait for the disk gets this.
    #[error("a row is not cached")]
    Uncached,
}

/// The result of using the index.
pub type Result<T> = std::result::Result<T, IndexError>;

/// The index at one moment. Later writes do not show, however long it is kept.
pub trait View: Send + Sync {
    /// The value of a key.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// The same, or else [`IndexError::Uncached`]. Never waits for the disk.
    fn get_cached(&self, _key: &[u8]) -> Result<Option<Bytes>> {
        Err(IndexError::Uncached)
    }

    /// The rows with `from <= key < to`, in order.
    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_>;
}

/// The index. One task writes, seals and installs, another flushes, and a third compacts. Any may
/// hold views.
pub trait Index: Send + Sync {
    /// The index as it is now. Cheap, and never waits for the disk.
    fn view(&self) -> Arc<dyn View>;

    /// Makes changes to distinct keys, all at once. Never waits for the disk.
    fn write(&self, changes: Vec<Change>);

    /// Marks a checkpoint after the writes so far. Never waits for the disk.
    fn seal(&self);

    /// Makes the last checkpoint durable. If there is no room for it, nothing is lost: it returns
    /// `false`, and may be tried again.
    fn flush(&self) -> Result<bool>;

    /// Whether a flush should wait for the compaction that is under way, lest it take the room that
    /// compaction needs. Deletes add to the index, and free nothing until they are compacted.
    fn must_compact_first(&self) -> Result<bool>;

    /// Takes one step of compaction, which changes no row, and frees what views have let go of.
    /// Returns `false` if there is nothing to do until the next flush, or no room to do it in.
    fn compact(&self) -> Result<bool>;

    /// Removes the files of the index that this one was created in place of. They are kept until
    /// the server has caught up, since until then they may hold the last copy of something.
    fn remove_replaced(&self) -> Result<()>;

    /// The last durable checkpoint, as tables for another server to copy.
    fn export(&self) -> Result<Arc<dyn Exported>>;

    /// Starts copying a replacement, out of sight. It begins with the tables that earlier
    /// replacements finished, whether those were dropped or ended in a crash.
    fn stage(&self) -> Arc<dyn Staged>;

    /// Removes the tables of such earlier replacements.
    fn discard_copies(&self);

    /// Reads about `bytes` more of the stored files and checks them, going round for ever.
    fn scrub(&self, bytes: u64) -> Result<()>;

    /// The bytes allocated on disk.
    fn disk_bytes(&self) -> u64;

    /// The bytes of the stored rows, without padding: a measure of what a snapshot would cost.
    fn stored_bytes(&self) -> u64;
}

/// One table of a checkpoint. Its bytes never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableInfo {
    /// The sorted run that it is part of. Rows in a higher run hide those in a lower one.
    pub run: u32,
    /// Its number at its source.
    pub id: u64,
    /// How much there is to copy.
    pub bytes: u64,
    /// How many of the last bytes are its table of contents, from which all the rest is verified.
    pub contents_bytes: u32,
    /// Their checksum.
    pub sum: u32,
}

/// A checkpoint that is being copied. Its tables stay on disk for as long as this is kept.
pub trait Exported: Send + Sync {
    /// Its rows.
    fn view(&self) -> Arc<dyn View>;

    /// Its tables, by run and then by key.
    fn tables(&self) -> &[TableInfo];

    /// Some bytes of the table at this place in that list. They are not verified.
    fn read(&self, table: usize, offset: u64, len: usize) -> Result<Vec<u8>>;

    /// The size of those of its tables that the index has replaced since.
    fn replaced_bytes(&self) -> u64;
}

/// A replacement for the whole index, copied from the checkpoints of another server.
pub trait Staged: Send + Sync {
    /// Whose tables it holds, if any, and their size.
    fn held(&self) -> Option<(ServerId, u64)>;

    /// Aims at the checkpoint that has these tables, and removes the copies of any others. Returns
    /// the places in the list of those that it lacks.
    fn plan(&self, source: ServerId, tables: &[TableInfo]) -> Vec<usize>;

    /// Begins the copy of one of those.
    fn receive(&self, source: ServerId, table: &TableInfo) -> Result<Box<dyn IncomingTable>>;

    /// The rows of the checkpoint, once all its tables are here.
    fn view(&self) -> Result<Arc<dyn View>>;

    /// Replaces the index with that checkpoint, atomically and durably. Views taken earlier stay
    /// readable, and checkpoints marked earlier are forgotten. After [`IndexError::Full`] nothing
    /// has changed, and this may be tried again.
    fn install(&self) -> Result<()>;
}

/// Whether a key may have this value, or this tombstone.
pub type RowCheck = fn(&[u8], Option<&[u8]>) -> bool;

/// A table that is being copied. Dropping it, or any failure, leaves no trace of it.
pub trait IncomingTable: Send {
    /// Adds its next bytes.
    fn append(&mut self, bytes: &[u8]) -> Result<()>;

    /// Verifies all of it and makes it durable. It is [`IndexError::Damaged`] if it fails a checksum
    /// or is no table, and [`IndexError::Invalid`] if a row is not sound.
    fn finish(self: Box<Self>, is_sound: RowCheck) -> Result<()>;
}
