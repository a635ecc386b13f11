//! Comparing the entries that Raft takes for the same, because they have one term and index.
//!
//! They can differ only if their leader went back in time, and each of its selves had a majority
//! confirm its own. Either may have been acknowledged then, so that is a fork of the history. The
//! [lineage](super::history) cannot show it, since both are in one epoch.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::seal::checksum;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::raft::RaftView;

use crate::voter::library::RaftNode;

/// How many of the entries before an append are compared. One would not do, since two selves may
/// well make the same entry after different ones.
const PRECEDING: usize = 4;

/// The checksums of the entries that an append follows, latest first, as far as they are in memory.
pub(super) fn preceding(raft: &RaftNode, message: &Message) -> Vec<u32> {
    if message.msg_type != MessageType::MsgAppend {
        return Vec::new();
    }
    let entries = (1..=message.index).rev().map_while(|index| raft.entry_in_memory(index));
    entries.take(PRECEDING).map(|entry| checksum(&entry.data)).collect()
}

/// An index at which this log differs from that of an append's sender, although Raft would find
/// that they match. `theirs` is the sender's [`preceding`].
pub(super) fn contradiction(raft: &RaftNode, message: &Message, theirs: &[u32]) -> Option<u64> {
    let after = LogEnd { term: message.log_term, index: message.index };
    let ours = if raft.contains(after) { preceding(raft, message) } else { Vec::new() };
    let earlier = ours.iter().zip(theirs).position(|(ours, theirs)| ours != theirs);
    let known = message.entries.iter().take_while(|sent| sent.index <= raft.last_index());
    let mut pairs = known.filter_map(|sent| Some((sent, raft.entry_in_memory(sent.index)?)));
    let later = pairs.find(|(sent, own)| sent.term == own.term && sent.data != own.data);
    earlier.map(|age| after.index - age as u64).or(later.map(|(sent, _)| sent.index))
}
