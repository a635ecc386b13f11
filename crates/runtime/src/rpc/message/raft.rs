//! A message of the Raft protocol, in our own encoding. `consensus` converts it to and from the
//! Raft library's type, and checks it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::membership::RaftId;
use shardwright_core::recovery::Run;
use shardwright_core::voting::confirmation::Stamp;

/// A Raft message. The fields up to `context` are those of the library's message.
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
    /// The entries, encoded and compressed. If this is set, `entries` is empty.
    pub compressed: Option<Bytes>,
    /// In an append, the checksums of the entry at `index` and of a few before it, latest first.
    pub preceding: Vec<u32>,
    /// The leader's latest round of confirmation, or a follower's echo of it.
    pub round: Stamp,
    /// The end of the history that the sender knows to be committed.
    pub history: Lineage,
    /// The sender's run, which comes with a vote.
    pub run: Option<Run>,
}

/// Some bytes of an encoded [`RaftMessage`], which has this length and checksum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftPart {
    pub len: u32,
    pub checksum: u32,
    pub offset: u32,
    pub bytes: Bytes,
}
