//! How servers find an upload that is still arriving, and fetch its bytes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::{Key, Position};
use shardwright_core::model::ids::ServerId;

/// A request for news of uploads is answered after this long, even if there is none.
pub const STREAM_HOLD: Duration = Duration::from_millis(500);

/// A key of one particular bucket, and not of a later bucket with the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamKey {
    pub key: Key,
    pub bucket_created_at: Position,
}

/// One upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub gateway: ServerId,
    pub random: u64,
}

/// What a gateway says of its upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    Arriving,
    /// Its client has sent nothing for a while, or has ended it early.
    Stalled,
    /// It takes no new readers.
    Over,
}

/// How an upload has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamEnd {
    /// Its bytes are the value at this position.
    Committed { position: Position, size: u64 },
    /// It has failed or lost, or its outcome cannot be learned.
    Broken,
}

/// The next bytes of an upload.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StreamPart {
    /// The value's headers, if the part is from offset 0.
    pub headers: Vec<u8>,
    pub bytes: Bytes,
    pub checksum: u32,
    /// No more bytes can be fetched, though the value may have more.
    pub is_evicted: bool,
    /// It is given only with the last bytes that can be fetched.
    pub end: Option<StreamEnd>,
}
