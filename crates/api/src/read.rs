//! What reads ask for, and what they get.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::{
    Attributes, Date, Etag, Key, Position, Refusal, Result, Stamp, UploadId, VersionId,
    VersionState,
};

/// A way to name a value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Name {
    /// What a key holds now.
    Key(Key),
    /// What was put or appended at a position.
    Position(Position),
    /// A part of an upload, or of the object that the upload became. Clients cannot name these.
    #[allow(missing_docs, reason = "said above")]
    Part { upload: UploadId, number: u16 },
    /// What was put under a key, or appended, at a position: while it lives, or a backup's snapshot has it.
    #[allow(missing_docs, reason = "said above")]
    Version { key: Option<Key>, position: Position },
    /// A key's version with this id, or else its latest. Reading a marker is refused as such.
    #[allow(missing_docs, reason = "said above")]
    Versioned { key: Key, id: Option<VersionId> },
}

/// A value's metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    /// The position of the write that made it.
    pub position: Position,
    /// Its length in bytes.
    pub size: u64,
    /// When it was written, by a majority of the voters' clocks.
    pub modified: Date,
    /// Whether an earlier value of its key was written in the same second. HTTP's dates have whole
    /// seconds, so that date then does not say which of them a client has.
    pub shares_second: bool,
    /// What its writer sent with it.
    pub attributes: Attributes,
    /// Only an object in a bucket with versions has this. See [`Info::state`].
    pub version: Option<Box<VersionState>>,
}

impl Info {
    /// Whether the second that clients are shown is that of no other value of its key.
    pub fn owns_its_second(&self) -> bool {
        self.modified.is_plain() && !self.shares_second
    }
}

/// An HTTP byte range, which means something only once the value's size is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named as in HTTP")]
pub enum Span {
    /// From `first` through `last`, or through the end.
    From { first: u64, last: Option<u64> },
    /// The last `length` bytes.
    Suffix { length: u64 },
}

impl Span {
    /// The bytes that this selects from a value of `size` bytes.
    pub fn within(self, size: u64) -> Result<Range<u64>, Refusal> {
        let range = match self {
            Span::From { first, last } => {
                first..last.map_or(size, |last| last.saturating_add(1).min(size))
            }
            Span::Suffix { length } => size.saturating_sub(length)..size,
        };
        if range.is_empty() { Err(Refusal::BadRange { size }) } else { Ok(range) }
    }
}

/// Says which bytes of a version to read: a range within it, which may be empty. It may be asked
/// about other versions than the one that is returned.
pub type Select<'a> = &'a (dyn Fn(&Info) -> Range<u64> + Sync);

/// A piece of a download that is longer than this counts against a budget until it is dropped.
pub const UNCOUNTED_PIECE_BYTES: usize = 4 << 10;

/// A value that is being read.
pub struct Download {
    /// The whole value.
    pub info: Info,
    /// The range of it that `body` yields.
    pub range: Range<u64>,
    /// Verified bytes. The first few megabytes have been fetched already, but a client that is
    /// slow to take them may need them fetched again. An error must cut the response short.
    pub body: BoxStream<'static, Result<Bytes>>,
}

/// A bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bucket {
    /// Its name.
    pub name: String,
    /// The position at which it was created, or 0 if that was long before format 11.
    pub created_at: Position,
    /// When it was created, in milliseconds since 1970.
    pub created_ms: u64,
}

/// Which keys to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListRequest {
    /// The bucket.
    pub bucket: String,
    /// Only keys that start with this.
    pub prefix: String,
    /// Unless empty: keys with this after the prefix are rolled up into common prefixes.
    pub delimiter: String,
    /// Only keys and common prefixes that sort after this.
    pub after: String,
    /// At most this many keys and common prefixes together.
    pub limit: usize,
}

/// One page of keys, in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Keys and their values.
    pub objects: Vec<(String, Info)>,
    /// Common prefixes.
    pub prefixes: Vec<String>,
    /// If there is more: the `after` of the next page.
    pub next: Option<String>,
}

/// Which lines of the log to read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogRequest {
    /// The first position.
    pub from: Position,
    /// At most this many lines.
    pub limit: usize,
    /// Return only appends and recoveries. Unlike other lines, they are not dropped when the history reaches its
    /// cap.
    pub appends_only: bool,
}

/// The lines that a reader of a part of the log is shown, besides those of trims and recoveries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogFilter {
    /// The appends, which outlast the history's cap.
    Appends,
    /// Those whose [`Op::bucket`] is one of these.
    Buckets(BTreeSet<String>),
}

impl LogFilter {
    /// No bucket has this name. Among a filter's, it says that the reader is also shown the lines of all
    /// earlier buckets of the others' names. A key that is limited to some buckets is not.
    pub const NAMESAKES: &str = "/";
}

impl Op {
    /// The key that it has changed.
    pub fn key(&self) -> Option<&Key> {
        match self {
            Op::Put { key, .. }
            | Op::Delete { key }
            | Op::DeleteVersion { key, .. }
            | Op::ChangeVersion { key, .. } => Some(key),
            Op::CreateBucket { .. }
            | Op::DeleteBucket { .. }
            | Op::Append { .. }
            | Op::Trim { .. }
            | Op::Recover { .. }
            | Op::RecoverInDoubt { .. } => None,
        }
    }

    /// The bucket whose readers are shown this line. Appends count as the reserved bucket's.
    pub fn bucket(&self) -> Option<&str> {
        match self {
            Op::CreateBucket { bucket } | Op::DeleteBucket { bucket } => Some(bucket),
            Op::Put { key, .. }
            | Op::Delete { key }
            | Op::DeleteVersion { key, .. }
            | Op::ChangeVersion { key, .. } => Some(&key.bucket),
            Op::Append { .. } => Some("shardwright"),
            // A trim or a recovery removes history from every reader, so every reader must see it.
            Op::Trim { .. } | Op::Recover { .. } | Op::RecoverInDoubt { .. } => None,
        }
    }
}

/// One write that took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// Its position in the log.
    pub position: Position,
    /// What it did.
    pub op: Op,
    /// The position that it had before a recovery replayed it.
    pub was: Option<Position>,
    /// Its time and its writer. Lines from before format 11 have none, nor have restored appends.
    pub stamp: Option<Stamp>,
}

/// What a write did. History is made of these, so this is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each mirrors the command of the same name")]
pub enum Op {
    CreateBucket {
        bucket: String,
    },
    DeleteBucket {
        bucket: String,
    },
    Put {
        key: Key,
        size: u64,
        etag: Etag,
    },
    Delete {
        key: Key,
    },
    Append {
        size: u64,
        etag: Etag,
    },
    Trim {
        before: Position,
    },
    /// `cluster recover` has given up whatever was written from `lost_from` on. The positions from
    /// there up to this line's are never used again.
    Recover {
        lost_from: Position,
    },
    /// The same, as format 10 wrote it. The lost history may have had other writes at the positions
    /// from `doubtful_from` on.
    RecoverInDoubt {
        lost_from: Position,
        doubtful_from: Position,
    },
    /// A version has been removed for good. If it was the latest, the next older one now is.
    DeleteVersion {
        key: Key,
        id: VersionId,
        written_at: Position,
        was_latest: bool,
    },
    /// What is kept beside a version has changed. Its bytes have not.
    ChangeVersion {
        key: Key,
        id: VersionId,
        written_at: Position,
    },
}
