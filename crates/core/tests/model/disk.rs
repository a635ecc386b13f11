//! What a server keeps on its disk, and the incarnations that follow from its committed entries.

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::{Membership, RaftId, raft_id, server_of};
use shardwright_core::model::record::Rejoin;
use shardwright_core::recovery::tail::{self, LogEnd, Tail};

/// What an entry says. A term and an index tell writes apart, unless their leader has gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payload {
    /// A client's write, or a new leader's first entry.
    Write,
    /// A write that is given to a resumed leader.
    OtherWrite,
    Rejoin(Rejoin),
    AddLearner(RaftId),
    RemoveLearner(RaftId),
    Swap(RaftId, RaftId),
    Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u64,
    pub payload: Payload,
}

/// Raft's durable state. Indexes count from 1, so an index is also the length of a prefix.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub id: RaftId,
    pub term: u64,
    pub vote: Option<RaftId>,
    pub log: Vec<Entry>,
    pub commit: usize,
}

/// The replicated state that a disk's committed entries give.
pub struct Incarnations {
    pub membership: Membership,
    /// The latest incarnation of each server.
    pub newest: Vec<RaftId>,
    /// For each server, the record that admitted that incarnation, unless it is the first.
    pub admitted_by: Vec<Option<Rejoin>>,
}

pub fn first_id(server: usize) -> RaftId {
    raft_id(ServerId(server as u16), Incarnation::FIRST)
}

pub fn index_of(id: RaftId) -> usize {
    server_of(id).0.into()
}

impl Disk {
    pub fn empty(id: RaftId) -> Disk {
        Disk { id, term: 0, vote: None, log: Vec::new(), commit: 0 }
    }

    /// The end of the prefix of this length.
    pub fn end_at(&self, index: usize) -> LogEnd {
        let term = self.log[..index].last().map_or(0, |entry| entry.term);
        LogEnd { term, index: index as u64 }
    }

    pub fn end(&self) -> LogEnd {
        self.end_at(self.log.len())
    }

    pub fn contains(&self, end: LogEnd) -> bool {
        end.index as usize <= self.log.len() && self.end_at(end.index as usize) == end
    }

    /// Raft's rule for appending: the log is cut only where its terms conflict with `entries`.
    pub fn merge(&mut self, after: usize, entries: &[Entry]) {
        for (at, entry) in (after..).zip(entries) {
            if self.log.get(at).is_none_or(|own| own.term != entry.term) {
                self.log.truncate(at);
                self.log.push(*entry);
            }
        }
        self.commit = self.commit.min(self.log.len());
    }

    pub fn tail(&self) -> Tail {
        let encode = |entry: &Entry| {
            let data = postcard::to_stdvec(&entry.payload).unwrap().into();
            tail::Entry { term: entry.term, kind: 0, data }
        };
        let entries = self.log[self.commit..].iter().map(encode).collect();
        Tail { committed: self.end_at(self.commit), entries }
    }

    /// Continues the log with another voter's tail, and returns whether the two fitted together.
    pub fn append_tail(&mut self, tail: &Tail) -> bool {
        let place = tail.continuation(self.end_at(self.commit), |end| self.contains(end));
        let Some((after, entries)) = place else { return false };
        let decode = |entry: &tail::Entry| Entry {
            term: entry.term,
            payload: postcard::from_bytes(&entry.data).unwrap(),
        };
        self.merge(after.index as usize, &entries.iter().map(decode).collect::<Vec<_>>());
        self.commit = self.commit.max(after.index as usize);
        true
    }

    /// As in the Raft library, a change of membership takes effect once it is committed.
    pub fn incarnations(&self, servers: usize) -> Incarnations {
        let mut newest: Vec<_> = (0..servers).map(first_id).collect();
        let mut membership = Membership { voters: newest.clone(), ..Membership::default() };
        let mut admitted_by = vec![None; servers];
        for entry in &self.log[..self.commit] {
            match entry.payload {
                Payload::Write | Payload::OtherWrite => {}
                Payload::Rejoin(rejoin @ Rejoin { server, replaces, .. }) => {
                    let at = usize::from(server.0);
                    if newest[at] == raft_id(server, replaces) {
                        newest[at] = raft_id(server, Incarnation(replaces.0 + 1));
                        admitted_by[at] = Some(rejoin);
                    }
                }
                Payload::AddLearner(id) => membership.learners.push(id),
                Payload::RemoveLearner(id) => membership.learners.retain(|&other| other != id),
                Payload::Swap(old, new) => {
                    membership.outgoing = membership.voters.clone();
                    membership.voters[index_of(old)] = new;
                    membership.learners.retain(|&other| other != new);
                }
                Payload::Finish => membership.outgoing.clear(),
            }
        }
        Incarnations { membership, newest, admitted_by }
    }
}
