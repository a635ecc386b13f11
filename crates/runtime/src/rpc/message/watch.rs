//! How a server asks a voter to tell it of puts to some keys, for the reads that wait for them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_api::Key;
use shardwright_core::model::seal::checksum;

/// The most keys that one server may watch. It is four times its limit on client connections.
pub const MAX_WATCHED_KEYS: usize = 65_536;

/// A poll that has nothing to report is answered after this long, to show that the voter is there.
pub const POLL_HOLD: Duration = Duration::from_secs(1);

/// A 64-bit hash of a bucket and a key. A collision costs only a needless read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash(u32, u32);

impl KeyHash {
    pub fn of(key: &Key) -> KeyHash {
        KeyHash(checksum(key.bucket.as_bytes()), checksum(key.key.as_bytes()))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WatchRequest {
    /// A random number that names the registration.
    pub registration: u64,
    /// Updates and polls are each numbered from 0. The first update begins the registration.
    pub sequence: u64,
    pub action: WatchAction,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WatchAction {
    /// Change the set of watched keys, and answer at once.
    Update { add: Vec<KeyHash>, remove: Vec<KeyHash> },
    /// Answer when a watched key has been put, or after [`POLL_HOLD`].
    Poll,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WatchReply {
    /// For a poll, the watched keys that have been put since the last poll was answered.
    pub written: Vec<KeyHash>,
    /// The Raft index of the catalog's last change, in a state that includes those puts.
    pub catalog_changed_at: u64,
}
