//! One voter's Raft state as plain fields, which a test sets as it likes.

use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::{Membership, RaftId, raft_id, server_of};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::restart::RaftState;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::raft::{RaftView, Replica, Replication};

/// The size of every entry.
pub const ENTRY_BYTES: u64 = 64 << 10;

/// The Raft id of a server's first incarnation.
pub fn id(server: u16) -> RaftId {
    raft_id(ServerId(server), Incarnation::FIRST)
}

pub struct PlainRaft {
    pub id: RaftId,
    pub term: u64,
    pub is_leader: bool,
    /// The term of each entry, from index 1.
    pub log: Vec<u64>,
    pub committed: u64,
    /// How many of the committed entries are not yet applied.
    pub unapplied: u64,
    pub membership: Membership,
    pub quorum: Quorum,
    pub replicas: Vec<Replica>,
}

impl PlainRaft {
    /// A follower in term 0 with an empty log, in a set of `servers`.
    pub fn new(me: u16, servers: u16) -> PlainRaft {
        let voters: Vec<_> = (0..servers).map(id).collect();
        let replication = Replication::Streaming;
        let replica =
            |&id| Replica { id, matched: 0, received: 0, next: 1, replication, is_paused: false };
        PlainRaft {
            id: id(me),
            term: 0,
            is_leader: false,
            log: Vec::new(),
            committed: 0,
            unapplied: 0,
            quorum: Quorum::Wide,
            replicas: voters.iter().map(replica).collect(),
            membership: Membership { voters, ..Membership::default() },
        }
    }

    /// The entry at an index, which has term 0 if the log lacks it.
    pub fn entry(&self, index: u64) -> LogEnd {
        let term = self.log.get((index as usize).wrapping_sub(1));
        LogEnd { term: term.copied().unwrap_or(0), index }
    }
}

impl RaftView for PlainRaft {
    fn id(&self) -> RaftId {
        self.id
    }

    fn term(&self) -> u64 {
        self.term
    }

    fn is_leader(&self) -> bool {
        self.is_leader
    }

    fn recovery_state(&self) -> RaftState {
        let leader = self.is_leader.then(|| server_of(self.id));
        RaftState {
            id: self.id,
            term: self.term,
            vote: leader,
            end: self.entry(self.last_index()),
            committed: self.entry(self.committed),
            leader,
        }
    }

    fn last_index(&self) -> u64 {
        self.log.len() as u64
    }

    fn committed(&self) -> u64 {
        self.committed
    }

    fn applied(&self) -> u64 {
        self.committed - self.unapplied
    }

    fn has_committed_in_term(&self) -> bool {
        self.entry(self.committed).term == self.term
    }

    fn contains(&self, entry: LogEnd) -> bool {
        self.entry(entry.index) == entry
    }

    fn last_evicted(&self) -> u64 {
        0
    }

    fn log_bytes(&self) -> u64 {
        self.log_bytes_after(0)
    }

    fn log_bytes_after(&self, index: u64) -> u64 {
        self.last_index().saturating_sub(index) * ENTRY_BYTES
    }

    fn membership(&self) -> Membership {
        self.membership.clone()
    }

    fn quorum(&self) -> Quorum {
        self.quorum
    }

    fn replica(&self, id: RaftId) -> Option<Replica> {
        self.replicas().find(|replica| replica.id == id)
    }

    fn replicas(&self) -> impl Iterator<Item = Replica> {
        self.replicas.iter().copied()
    }
}
