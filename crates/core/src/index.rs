//! The ordered map that holds the replicated state, as the state machine needs it.
//!
//! The Raft log is the index's only journal. Writes stay in memory until a checkpoint, and a crash
//! takes the index back to exactly one checkpoint, from which the log is replayed.

use std::sync::Arc;

use bytes::Bytes;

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
}

/// The result of using the index.
pub type Result<T> = std::result::Result<T, IndexError>;

/// The index at one moment. Later writes do not show, however long it is kept.
pub trait View: Send + Sync {
    /// The value of a key.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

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

    /// Starts building a replacement, out of sight. A crash, or dropping it, leaves no trace.
    fn stage(&self) -> Result<Box<dyn Staged>>;

    /// Reads about `bytes` more of the stored files and checks them, going round for ever.
    fn scrub(&self, bytes: u64) -> Result<()>;

    /// The bytes allocated on disk.
    fn disk_bytes(&self) -> u64;

    /// The bytes of the stored rows, without padding: a measure of what a snapshot would cost.
    fn stored_bytes(&self) -> u64;
}

/// A replacement for the whole index, filled from a snapshot.
pub trait Staged: Send {
    /// Adds rows. Keys ascend, within a call and from one call to the next.
    fn extend(&mut self, rows: Vec<Row>) -> Result<()>;

    /// Writes out the last rows. If this or [`Staged::extend`] fails, the replacement is of no use.
    fn finish(&mut self) -> Result<()>;

    /// Replaces the index, atomically and durably. Views taken earlier stay readable, and
    /// checkpoints marked earlier are forgotten. If a replacement that was finished gets
    /// [`IndexError::Full`], nothing has changed, and this may be tried again.
    fn install(&mut self) -> Result<()>;
}
