//! What a write is answered, and the headers by which its sender learns that the answer is final.

use serde::{Deserialize, Serialize};

use crate::{Position, VersionId};

/// The header in which every answer gives the cluster's level.
pub const LEVEL_HEADER: &str = "x-shardwright-level";
/// The header in which a client gives its own id of a write. Proxies leave it alone.
pub const ONCE_HEADER: &str = "x-shardwright-once";
/// With this header a request is not carried out, and calls off the write that has its id.
pub const CALL_OFF_HEADER: &str = "x-shardwright-call-off";
/// An answer with this header is the log's, so no other copy of the write can end differently.
pub const SETTLED_HEADER: &str = "x-shardwright-settled";

/// The state machine's answer to a write that has taken effect. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The write's position, or the id of the upload or the token that it has created.
    pub position: Position,
    /// In a bucket with versions: the one that it has added or changed, or the marker that it has removed.
    pub version: Option<VersionId>,
}

impl From<Position> for Receipt {
    fn from(position: Position) -> Receipt {
        Receipt { position, version: None }
    }
}
