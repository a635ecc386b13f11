//! A message of the Raft protocol, in our own encoding. `consensus` converts it to and from the Raft
//! library's type, and checks it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::membership::RaftId;
use shardwright_core::recovery::Run;

/// One of Raft's messages.
#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: u8,
    pub from: RaftId,
    pub to: RaftId,
    pub term: u64,
    pub index: u64,
    pub log_term: u64,
    pub commit: u64,
    pub commit_term: u64,
    /// The hint that goes with a rejection.
    pub reject: Option<u64>,
    pub context: Bytes,
    /// The term, kind and data of the entries after `index`.
    pub entries: Vec<(u64, u8, Bytes)>,
    /// The same, encoded and compressed. If this is sent, it stands in their place.
    pub compressed: Option<Bytes>,
    pub round: u64,
    pub history: Lineage,
    pub run: Option<Run>,
}
