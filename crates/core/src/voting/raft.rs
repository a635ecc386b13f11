//! What the rules may read of one voter's Raft state. They never change it.

use crate::model::membership::{Membership, RaftId};
use crate::model::quorum::Quorum;
use crate::recovery::restart::RaftState;
use crate::recovery::tail::LogEnd;

/// How a leader is sending its log to one follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replication {
    /// It sends one append at a time, until it finds where the two logs match.
    Probing,
    /// It sends entries as they come, without waiting for acknowledgements.
    Streaming,
    /// It has offered a snapshot, and sends no entries.
    Snapshot,
}

/// What a leader knows of one voter or learner, which may be itself.
#[derive(Clone, Copy, Debug)]
pub struct Replica {
    /// Its Raft id.
    pub id: RaftId,
    /// The last entry that it has acknowledged.
    pub matched: u64,
    /// The last that it is known to have, if only in memory.
    pub received: u64,
    /// The next entry to send it.
    pub next: u64,
    /// How entries are being sent to it.
    pub replication: Replication,
    /// Whether Raft would send it no append now.
    pub is_paused: bool,
}

/// One voter's Raft state in memory, whether or not it is durable yet.
pub trait RaftView {
    /// This voter's Raft id.
    fn id(&self) -> RaftId;
    /// Its term.
    fn term(&self) -> u64;
    /// Whether it believes that it leads that term.
    fn is_leader(&self) -> bool;
    /// The part of its state that recovery after a restart depends on.
    fn recovery_state(&self) -> RaftState;

    /// The index of the last entry in its log.
    fn last_index(&self) -> u64;
    /// Its commit index.
    fn committed(&self) -> u64;
    /// The last entry that it has handed to its state machine.
    fn applied(&self) -> u64;
    /// Whether it knows an entry of its present term to be committed.
    fn has_committed_in_term(&self) -> bool;
    /// Whether its log has an entry with this index and term.
    fn contains(&self, entry: LogEnd) -> bool;

    /// The last entry that has left memory. The log in memory begins after it.
    fn last_evicted(&self) -> u64;
    /// The size of the log in memory.
    fn log_bytes(&self) -> u64;
    /// The size of the entries in memory that follow this one.
    fn log_bytes_after(&self, index: u64) -> u64;

    /// Raft's configuration.
    fn membership(&self) -> Membership;
    /// The quorum with which it leads, if it does.
    fn quorum(&self) -> Quorum;
    /// One voter or learner, if it is in the configuration.
    fn replica(&self, id: RaftId) -> Option<Replica>;
    /// All voters and learners.
    fn replicas(&self) -> impl Iterator<Item = Replica>;
}
