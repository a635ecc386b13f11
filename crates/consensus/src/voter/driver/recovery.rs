//! The changes to Raft's state that recovering from a restart needs. The library assumes that a
//! disk never loses a write, and a restarted voter's disk may be an old copy.
//!
//! The core's [`Recovery`](shardwright_core::recovery::restart::Recovery) decides, and the driver
//! carries its decisions out with the functions here.

use raft::eraftpb::Message;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::raft_id;
use shardwright_core::recovery::tail::{self, LogEnd, Tail};
use shardwright_core::voting::raft::RaftView;
use shardwright_store::Entry;

use crate::voter::library::RaftNode;
use crate::voter::wire;

/// Makes Raft a follower with no leader. Its election timer runs on, so that a stream of inquiries
/// cannot keep this server from standing.
pub(super) fn enter_term(raft: &mut RaftNode, term: u64, vote: Option<ServerId>) {
    // No incarnation has this id, so the vote blocks every candidate and elects none.
    raft.enter_term(term, vote.map(|leader| raft_id(leader, Incarnation(u32::MAX))));
}

/// The entries of Raft's log that are not known to be committed.
pub(super) fn own_tail(raft: &RaftNode) -> Tail {
    let entries = raft.entries(raft.committed(), raft.last_index());
    let entries = entries.into_iter().map(wire::stored_entry);
    Tail {
        committed: raft.last_committed(),
        entries: entries
            .map(|Entry { term, kind, data, .. }| tail::Entry { term, kind, data })
            .collect(),
    }
}

/// Continues Raft's log with a fuller tail, if the two fit together. It is as if the leader that
/// made those entries had sent them, except that nobody is told so.
pub(super) fn append_tail(raft: &mut RaftNode, tail: &Tail) {
    let contains = |end: LogEnd| raft.contains(end);
    let Some((after, entries)) = tail.continuation(raft.last_committed(), contains) else { return };
    let entries = entries.iter().cloned().zip(after.index + 1..);
    let entries: Vec<_> = entries
        .map(|(tail::Entry { term, kind, data }, index)| {
            wire::raft_entry(Entry { index, term, kind, data })
        })
        .collect();
    tracing::debug!("appended another voter's tail to the log");
    // This also ends a candidacy, whose requests named the log as it was.
    enter_term(raft, raft.term().max(tail.end().term), None);
    raft.append_after(after, &entries);
}

/// A heartbeat tells a follower to commit entries that it has acknowledged. An old disk may lack
/// them, or have others in their place, so the heartbeat also names the term of the last.
pub(super) fn name_commit_term(raft: &RaftNode, heartbeat: &mut Message) {
    heartbeat.commit_term = raft.term_at(heartbeat.commit);
    if heartbeat.commit_term == 0 {
        heartbeat.commit = 0;
    }
}
