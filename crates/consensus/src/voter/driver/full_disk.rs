//! Keeping entries flowing to a follower whose disk is full.
//!
//! Such a follower acknowledges nothing, but it can still apply committed entries from memory, and
//! so serve reads. The Raft library would stop sending to it.

use raft::eraftpb::{Message, MessageType};
use shardwright_api::RoomFor;
use shardwright_core::model::membership::server_of;
use shardwright_core::voting::raft::{RaftView, Replication};

use crate::voter::library::RaftNode;
use crate::voter::shared::Shared;

/// Whether a follower's message says nothing about its disk, and so need not wait for a write.
/// Reads wait for the answers to heartbeats, and a refusal makes the leader send the entries that
/// the follower lacks.
pub(super) fn promises_nothing(message: &Message) -> bool {
    match message.msg_type {
        MessageType::MsgHeartbeatResponse => true,
        MessageType::MsgAppendResponse => message.reject,
        _ => false,
    }
}

/// Makes an append begin after the entry at `index`, if it carries that entry.
pub(super) fn skip_entries_through(index: u64, append: &mut Message) {
    if let Some(at) = append.entries.iter().position(|entry| entry.index == index) {
        append.index = index;
        append.log_term = append.entries[at].term;
        append.entries = append.entries.as_slice()[at + 1..].into();
    }
}

/// Makes the leader's next probe of such a follower begin at that follower's commit index, up to
/// which the two logs match. Otherwise it would never get further than one append past the last
/// acknowledgement. Other followers are left alone, since their acknowledgements pace their
/// catch-up.
pub(super) fn probe_after_commit(shared: &Shared, raft: &mut RaftNode, answer: &Message) {
    let is_current = answer.msg_type == MessageType::MsgHeartbeatResponse
        && raft.is_leader()
        && answer.term == raft.term()
        && answer.commit <= raft.committed();
    if is_current
        && let Some(peer) = raft.replica(answer.from)
        && peer.replication == Replication::Probing
        && let (report, _) = shared.context.peers.report_of(server_of(answer.from))
        && report.status.waits_for_room == Some(RoomFor::Log)
    {
        raft.skip_through(peer.id, answer.commit);
    }
}
