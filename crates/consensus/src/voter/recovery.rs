//! What recovering from a restart needs of the Raft library, which assumes that no disk goes back.
//!
//! The core's [`Recovery`](shardwright_core::recovery::restart::Recovery) decides, and the
//! [driver](super::driver) carries its decisions out with the functions here.

use raft::eraftpb::{Message, MessageType};
use raft::{GetEntriesContext, ProgressState, Raft, StateRole};
use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::membership::{raft_id, server_of};
use shardwright_core::recovery::restart::RaftState;
use shardwright_core::recovery::tail::{self, LogEnd, Tail};
use shardwright_store::Entry;

use super::log::Log;
use super::wire;

pub(super) fn log_end(raft: &Raft<Log>) -> LogEnd {
    LogEnd { term: raft.raft_log.last_term(), index: raft.raft_log.last_index() }
}

fn last_committed(raft: &Raft<Log>) -> LogEnd {
    let (index, term) = raft.raft_log.commit_info();
    LogEnd { term, index }
}

pub(super) fn state(raft: &Raft<Log>) -> RaftState {
    let server = |id| (id != raft::INVALID_ID).then(|| server_of(id));
    let is_heard = raft.state == StateRole::Leader || !is_leader_overdue(raft);
    RaftState {
        term: raft.term,
        vote: server(raft.vote),
        end: log_end(raft),
        leader: server(raft.leader_id).filter(|_| is_heard),
    }
}

fn is_leader_overdue(raft: &Raft<Log>) -> bool {
    raft.election_elapsed >= raft.election_timeout()
}

/// Makes Raft a follower with no leader. Its election timer runs on, so that a stream of inquiries
/// cannot keep this server from standing.
pub(super) fn enter_term(raft: &mut Raft<Log>, term: u64, vote: Option<ServerId>) {
    let elapsed = raft.election_elapsed;
    raft.become_follower(term, raft::INVALID_ID);
    raft.election_elapsed = elapsed;
    if let Some(leader) = vote {
        // No incarnation has this id, so the vote blocks every candidate and elects none.
        raft.vote = raft_id(leader, Incarnation(u32::MAX));
    }
}

/// The entries of Raft's log that are not known to be committed.
pub(super) fn own_tail(raft: &Raft<Log>) -> Tail {
    let (log, context) = (&raft.raft_log, GetEntriesContext::empty(false));
    let entries = log.slice(log.committed + 1, log.last_index() + 1, None, context);
    let entries = entries.expect("entries stay in memory until they are committed");
    let entries = entries.into_iter().map(wire::stored_entry);
    Tail {
        committed: last_committed(raft),
        entries: entries
            .map(|Entry { term, kind, data, .. }| tail::Entry { term, kind, data })
            .collect(),
    }
}

/// Continues Raft's log with a fuller tail, if the two fit together. It is as if the leader that made
/// those entries had sent them, except that nobody is told so.
pub(super) fn append_tail(raft: &mut Raft<Log>, tail: &Tail) {
    let contains = |end: LogEnd| raft.raft_log.match_term(end.index, end.term);
    let Some((after, entries)) = tail.continuation(last_committed(raft), contains) else { return };
    let entries = entries.iter().cloned().zip(after.index + 1..);
    let entries: Vec<_> = entries
        .map(|(tail::Entry { term, kind, data }, index)| {
            wire::raft_entry(Entry { index, term, kind, data })
        })
        .collect();
    tracing::debug!("appended another voter's tail to the log");
    // This also ends a candidacy, whose requests named the log as it was.
    enter_term(raft, raft.term.max(tail.end().term), None);
    raft.raft_log.maybe_append(after.index, after.term, after.index, &entries);
}

/// A heartbeat tells a follower to commit entries that it has acknowledged. An old disk may lack them,
/// or have others in their place, so the heartbeat also names the term of the last.
pub(super) fn name_commit_term(raft: &Raft<Log>, heartbeat: &mut Message) {
    heartbeat.commit_term = raft.raft_log.term(heartbeat.commit).unwrap_or(0);
    if heartbeat.commit_term == 0 {
        heartbeat.commit = 0;
    }
}

/// Takes the commit index out of a heartbeat if this log lacks that entry. It then returns an empty
/// append that Raft will refuse, which tells the leader so.
pub(super) fn check_commit(raft: &Raft<Log>, heartbeat: &mut Message) -> Option<Message> {
    let (log, index, log_term) = (&raft.raft_log, heartbeat.commit, heartbeat.commit_term);
    if index <= log.committed || log_term > 0 && log.match_term(index, log_term) {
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
pub(super) fn forget_lost_entries(raft: &mut Raft<Log>, answer: &Message) -> bool {
    if answer.reject
        && answer.term == raft.term
        && raft.state == StateRole::Leader
        && let Some(follower) = raft.mut_prs().get_mut(answer.from)
        && follower.state != ProgressState::Snapshot
        && (1..=follower.matched).contains(&answer.index)
    {
        let was_probed = follower.state == ProgressState::Probe && answer.index == follower.matched;
        follower.become_probe();
        if !was_probed {
            raft.send_append(answer.from);
            return true;
        }
        tracing::warn!(
            event = "old_disk",
            server = server_of(answer.from).0,
            "a voter lacks entries that it has acknowledged, and is sent them again"
        );
        follower.matched = 0;
    }
    false
}
