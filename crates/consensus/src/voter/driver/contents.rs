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
/// Even its sender may lack them, since the next leader may overwrite its log before it is sent.
pub(super) fn preceding(raft: &RaftNode, message: &Message) -> Vec<u32> {
    let after = LogEnd { term: message.log_term, index: message.index };
    if message.msg_type != MessageType::MsgAppend || !raft.contains(after) {
        return Vec::new();
    }
    let entries = (1..=message.index).rev().map_while(|index| raft.entry_in_memory(index));
    entries.take(PRECEDING).map(|entry| checksum(&entry.data)).collect()
}

/// An index at which this log differs from that of an append's sender, although Raft would find
/// that they match. `theirs` is the sender's [`preceding`].
pub(super) fn contradiction(raft: &RaftNode, message: &Message, theirs: &[u32]) -> Option<u64> {
    let ours = preceding(raft, message);
    let earlier = ours.iter().zip(theirs).position(|(ours, theirs)| ours != theirs);
    let known = message.entries.iter().take_while(|sent| sent.index <= raft.last_index());
    let mut pairs = known.filter_map(|sent| Some((sent, raft.entry_in_memory(sent.index)?)));
    let later = pairs.find(|(sent, own)| sent.term == own.term && sent.data != own.data);
    earlier.map(|age| message.index - age as u64).or(later.map(|(sent, _)| sent.index))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use raft::eraftpb::Entry;
    use shardwright_core::model::membership::Membership;
    use shardwright_store::Recovered;

    use super::*;
    use crate::voter::log::Log;

    const IDS: [u64; 5] = [1 << 16, 1 << 16 | 1, 1 << 16 | 2, 1 << 16 | 3, 1 << 16 | 4];

    fn voter(server: usize) -> RaftNode {
        let membership = Membership { voters: IDS.to_vec(), ..Membership::default() };
        let log = Log::new(Recovered::default(), Vec::new(), &membership, Duration::ZERO);
        RaftNode::new(IDS[server], log, 0, 10)
    }

    /// A message to server 0.
    fn message(msg_type: MessageType, from: usize, term: u64) -> Message {
        Message { msg_type, from: IDS[from], to: IDS[0], term, ..Message::default() }
    }

    #[test]
    fn an_append_that_leaves_after_its_sender_was_deposed_contradicts_nothing() {
        let (mut leader, mut follower) = (voter(0), voter(1));
        leader.set_election_elapsed(10);
        leader.tick(0);
        for vote in [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse] {
            [1, 2].into_iter().for_each(|from| leader.step(message(vote, from, 1)));
        }
        leader.propose_first(b"first leader".into());
        follower.append_after(LogEnd::default(), &leader.entries(0, 2));
        leader.step(Message { index: 2, ..message(MessageType::MsgAppendResponse, 1, 1) });

        // The leader makes an append, and has its log overwritten before that is sent.
        leader.propose(vec![Entry::default()]);
        let entry = |index, data: &'static str| Entry {
            term: 2,
            index,
            data: data.into(),
            ..Entry::default()
        };
        let entries = vec![entry(1, ""), entry(2, "second leader")].into();
        leader.step(Message { entries, ..message(MessageType::MsgAppend, 2, 2) });
        let sent = leader.ready().take_persisted_messages();
        let late = sent.iter().find(|sent| (sent.to, sent.index) == (IDS[1], 2)).unwrap();
        assert_eq!(contradiction(&follower, late, &preceding(&leader, late)), None);

        let mut other_self = voter(0);
        let entries = [entry(1, ""), entry(2, "another")].map(|it| Entry { term: 1, ..it });
        other_self.append_after(LogEnd::default(), &entries);
        assert_eq!(contradiction(&follower, late, &preceding(&other_self, late)), Some(2));
    }
}
