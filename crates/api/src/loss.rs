//! Values whose bytes cannot be rebuilt. These serialize to the JSON of `GET /shardwright/lost`.

use serde::{Deserialize, Serialize};

/// Why some bytes cannot be rebuilt, the less serious reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Loss {
    /// The servers that answer hold too little, but those that do not answer may hold the rest.
    /// Or so many shares are miscoded that the right ones have not been found.
    Unreachable,
    /// Every server has answered, and too little is left.
    Gone,
}

/// A value of which at least some bytes cannot be rebuilt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostValue {
    /// The most serious reason that applies to any of its bytes.
    pub state: Loss,
    /// Which value it is.
    #[serde(flatten)]
    pub name: ValueName,
    /// Its length in bytes.
    pub size: u64,
}

/// A value, named as its clients would name it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
#[allow(missing_docs, reason = "the fields are named as in requests")]
pub enum ValueName {
    /// An object, whether it was put whole or in parts, and the position of the write that made it.
    Object { bucket: String, key: String, position: u64 },
    /// A version that is not its key's current value. Its position works as its id.
    Version { bucket: String, key: String, position: u64 },
    /// A part of a multipart upload that has been neither completed nor aborted.
    Part { bucket: String, key: String, upload_id: String, number: u16 },
    /// A value that was appended to the log.
    Append { position: u64 },
}

/// One page of the search for lost values. A page may be empty although more follow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostPage {
    /// The values found: appends, then parts, then objects and their old versions by bucket and key.
    /// Each comes only once, but a part comes again as its object if its upload is completed meanwhile.
    pub values: Vec<LostValue>,
    /// What to pass to any server for the next page, unless this is the last.
    pub next: Option<String>,
}
