//! What recovering from a restart needs of the Raft library, which assumes that no disk goes back.
//!
//! The core's [`Recovery`](shardwright_core::recovery::restart::Recovery) decides, and the
//! [driver](super::driver) carries its decisions out with the functions here.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::{raft_id, server_of};
use shardwright_core::recovery::restart::RaftState;
use shardwright_core::recovery::tail::{self, LogEnd, Tail};
use shardwright_store::Entry;

use crate::voter::library::{RaftNode, Replication};
use crate::voter::wire;

pub(super) fn state(raft: &RaftNode) -> RaftState {
    let is_heard = raft.is_leader() || !raft.is_election_overdue();
    RaftState {
        term: raft.term(),
        vote: raft.vote(),
        end: raft.log_end(),
        leader: raft.leader().filter(|_| is_heard),
    }
}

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

/// Continues Raft's log with a fuller tail, if the two fit together. It is as if the leader that made
/// those entries had sent them, except that nobody is told so.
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

/// A heartbeat tells a follower to commit entries that it has acknowledged. An old disk may lack them,
/// or have others in their place, so the heartbeat also names the term of the last.
pub(super) fn name_commit_term(raft: &RaftNode, heartbeat: &mut Message) {
    heartbeat.commit_term = raft.term_at(heartbeat.commit);
    if heartbeat.commit_term == 0 {
        heartbeat.commit = 0;
    }
}

/// Takes the commit index out of a heartbeat if this log lacks that entry. It then returns an empty
/// append that Raft will refuse, which tells the leader so.
pub(super) fn check_commit(raft: &RaftNode, heartbeat: &mut Message) -> Option<Message> {
    let (index, log_term) = (heartbeat.commit, heartbeat.commit_term);
    if index <= raft.committed() || log_term > 0 && raft.contains(LogEnd { term: log_term, index })
    {
        return None;
    }
    heartbeat.commit = 0;
    let append = Message { msg_type: MessageType::MsgAppend, index, log_term, ..heartbeat.clone() };
    (log_term > 0).then_some(append)
}

/// Has the leader forget how far a follower had got, if that refuses entries which follow some that it
/// has acknowledged. Raft would ignore the refusal as a late one, and never repair an old disk.
///
/// The refusal may indeed be late. The leader would then stop waiting for a sound follower, which could
/// cost that a snapshot. So it first probes at the last entry that was acknowledged, and forgets only if
/// that is refused too. Returns whether it has sent that probe, in which case Raft must not see the refusal.
pub(super) fn forget_lost_entries(raft: &mut RaftNode, answer: &Message) -> bool {
    if answer.reject
        && answer.term == raft.term()
        && raft.is_leader()
        && let Some(follower) = raft.replica(answer.from)
        && follower.replication != Replication::Snapshot
        && (1..=follower.matched).contains(&answer.index)
    {
        let was_probed =
            follower.replication == Replication::Probing && answer.index == follower.matched;
        raft.restart_probe(answer.from);
        if !was_probed {
            raft.send_append(answer.from);
            return true;
        }
        tracing::warn!(
            event = "old_disk",
            server = server_of(answer.from).0,
            "a voter lacks entries that it has acknowledged, and is sent them again"
        );
        raft.forget_acknowledgements(answer.from);
    }
    false
}
