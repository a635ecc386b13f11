//! What a backup's objects are called, and what they hold. This is a stored format.
//!
//! | name | holds |
//! |---|---|
//! | `heads/NUMBER-BRANCH-POSITION-SERIAL-DIGEST` | a [`Manifest`] |
//! | `receipts/` and the same | nothing: it is written after the manifest, so that the loss of that shows |
//! | `floors/` and the same, then `-DIGEST` | the manifest of the oldest head that a prune has kept, with no parent |
//! | `pages/NUMBER-RANDOM-DIGEST` | [`Record`]s |
//! | `data/NUMBER-RANDOM-DIGEST` | the bytes of several small values, or some of a large one; points; credentials |
//!
//! NUMBER is that of the head for which the object was written. A final DIGEST is that of its bytes.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{BucketConfig, ClusterIdentity, Digest, Key, Point, Position, Version};
use shardwright_client::Metadata;

use crate::progress::Amount;

pub const FORMAT: u32 = 1;
pub const HEADS: &str = "heads/";
pub const RECEIPTS: &str = "receipts/";
pub const FLOORS: &str = "floors/";
pub const PAGES: &str = "pages/";
pub const DATA: &str = "data/";

/// A head's name. Heads sort from the oldest to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeadName {
    /// One more than that of any head which its run saw. Two runs at once may take the same.
    pub number: u64,
    /// A source that does not continue any head begins the next branch.
    pub branch: u64,
    /// The position of the last write in it.
    pub position: Position,
    /// The serial number of its point.
    pub serial: u64,
    /// The digest of its manifest.
    pub digest: Digest,
}

impl HeadName {
    pub(crate) fn parse(text: &str) -> Option<HeadName> {
        let [number, branch, position, serial, digest] = *Vec::from_iter(text.split('-')) else {
            return None;
        };
        let name = HeadName {
            number: number.parse().ok()?,
            branch: branch.parse().ok()?,
            position: position.parse().ok()?,
            serial: serial.parse().ok()?,
            digest: digest.parse().ok()?,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for HeadName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let HeadName { number, branch, position, serial, digest } = self;
        write!(f, "{}-{branch}-{position}-{serial}-{digest}", padded(*number))
    }
}

/// A head's number as names begin with it, so that they sort by it.
pub fn padded(number: u64) -> String {
    format!("{number:010}")
}

/// One head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) format: u32,
    /// It keeps two manifests of one state from having one name.
    pub(crate) nonce: u64,
    /// The cluster that it was taken from.
    pub cluster: ClusterIdentity,
    /// The point of that cluster's history.
    pub point: Point,
    /// An earlier head, all of which that history includes.
    pub parent: Option<HeadName>,
    /// Whether the parent was restored into that history, and so has other positions and points.
    pub(crate) is_after_restore: bool,
    /// Whether the pages list every value, and not only the changes since the parent.
    pub is_base: bool,
    pub(crate) pages: Vec<Piece>,
    /// The points between the parent's and this one, as far as the cluster still had them.
    pub(crate) points: Vec<Piece>,
    /// The same for the digests of the log's lines.
    pub(crate) lines: Vec<Piece>,
    pub(crate) trimmed_before: Position,
    pub(crate) buckets: BTreeMap<String, Arc<BucketConfig>>,
    /// The credentials and revocations, without any secret.
    pub(crate) access: Piece,
    /// The secrets, encrypted.
    pub(crate) secrets: Option<Piece>,
    /// The values that were copied for it.
    pub copied: Amount,
    /// The values that the cluster had at this point, but could not read.
    pub lacking: Vec<Version>,
}

impl Manifest {
    /// What it refers to, other than its pages and their values.
    pub(crate) fn attachments(&self) -> impl Iterator<Item = &Piece> {
        self.points.iter().chain(&self.lines).chain([&self.access]).chain(&self.secrets)
    }
}

/// A run of bytes in one of the backup's objects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    pub object: Arc<str>,
    pub offset: u64,
    pub len: u64,
    pub digest: Digest,
}

/// One entry of a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Value(Entry),
    Deleted(Key),
}

/// A value, and where the backup has its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub version: Version,
    pub headers: Metadata,
    /// Its bytes, in order. None is empty.
    pub pieces: Vec<Piece>,
}

/// A place that holds one value at a time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slot {
    /// A position in the log.
    Append(Position),
    /// A key.
    Object(Key),
}

impl Slot {
    /// The slot that a version was written to.
    pub fn of(version: &Version) -> Slot {
        version.key.clone().map_or(Slot::Append(version.position), Slot::Object)
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Slot::Append(position) => write!(f, "the append at position {position}"),
            Slot::Object(Key { bucket, key }) => write!(f, "{bucket}/{}", key.escape_debug()),
        }
    }
}
