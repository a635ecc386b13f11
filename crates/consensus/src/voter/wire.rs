//! Converting between the Raft library's types and our own encodings.
//!
//! The library's Protocol Buffers parser is never given bytes from the network, other than the
//! changes of membership that a leader wrote.

use bytes::Bytes;
use protobuf::ProtobufEnum;
use raft::eraftpb::{self, ConfState, EntryType, Message, MessageType};
use shardwright_core::model::ids::{COUNTER_LIMIT, ServerId};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::membership::{Membership, RaftId, server_of};
use shardwright_core::recovery::Run;
use shardwright_core::voting::confirmation::Stamp;
use shardwright_env::MAX_FRAME_BYTES;
use shardwright_runtime::rpc::message::RaftMessage;
use shardwright_store::{Base, Entry};

/// Fewer bytes of entries than this have too little in common to be worth compressing.
const MIN_COMPRESSED_BYTES: usize = 512;

/// One of Raft's messages, and what it says of its sender.
pub(super) struct Received {
    pub(super) message: Message,
    /// The checksums of the entries before those of an append, latest first.
    pub(super) preceding: Vec<u32>,
    /// The leader's latest round of confirmation, or a follower's echo of it.
    pub(super) round: Stamp,
    /// The end of what the sender knows to be committed.
    pub(super) history: Lineage,
    /// The sender's run, which comes with a vote.
    pub(super) run: Option<Run>,
}

/// Compresses a round's entries once for all followers. The leader sends every entry to each
/// follower, so its link limits the rate of writes, and keys that are written together compress
/// well.
#[derive(Default)]
pub(super) struct Compressor {
    /// The index before the entries last sent, their number and their last term, which identify
    /// them.
    last: (u64, usize, u64),
    compressed: Option<Bytes>,
}

impl Compressor {
    /// Entries are compressed when they are sent for the second time in a row. So those that only a
    /// lagging follower needs, which may be gigabytes, cost Raft's task nothing.
    pub(super) fn compress(&mut self, mut message: RaftMessage) -> RaftMessage {
        let entries = &message.entries;
        let bytes: usize = entries.iter().map(|(.., data)| data.len()).sum();
        let Some(&(term, ..)) = entries.last().filter(|_| bytes >= MIN_COMPRESSED_BYTES) else {
            return message;
        };
        let name = (message.index, entries.len(), term);
        if std::mem::replace(&mut self.last, name) != name {
            self.compressed = None;
            return message;
        }
        let compress = || {
            tracing::debug!("compressed a round's entries");
            let encoded = postcard::to_stdvec(entries).expect("entries serialize");
            lz4_flex::compress_prepend_size(&encoded).into()
        };
        message.compressed = Some(self.compressed.get_or_insert_with(compress).clone());
        message.entries = Vec::new();
        message
    }
}

fn decompress(compressed: &[u8]) -> Option<Vec<(u64, u8, Bytes)>> {
    let (len, block) = lz4_flex::block::uncompressed_size(compressed).ok()?;
    let encoded = (len <= MAX_FRAME_BYTES).then(|| lz4_flex::decompress(block, len))?.ok()?;
    postcard::from_bytes(&encoded).ok()
}

/// Puts one of the library's messages into our encoding.
pub(super) fn encode(
    mut message: Message,
    round: Stamp,
    history: Lineage,
    run: Option<Run>,
) -> RaftMessage {
    if message.msg_type == MessageType::MsgSnapshot {
        let offered = message.get_snapshot().get_metadata();
        (message.index, message.log_term) = (offered.index, offered.term);
    }
    let entries = message.take_entries().into_iter();
    RaftMessage {
        kind: message.msg_type as u8,
        from: message.from,
        to: message.to,
        term: message.term,
        index: message.index,
        log_term: message.log_term,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject.then_some(message.reject_hint),
        context: message.context,
        entries: entries.map(|entry| (entry.term, entry.entry_type as u8, entry.data)).collect(),
        compressed: None,
        preceding: Vec::new(),
        round,
        history,
        run,
    }
}

/// Whether a message's indexes and terms agree with each other. The library assumes that they do,
/// and panics otherwise.
fn is_valid(sent: &RaftMessage, kind: MessageType) -> bool {
    let numbers = [sent.term, sent.index, sent.commit, sent.reject.unwrap_or(0)];
    let entry_terms = sent.entries.iter().map(|&(term, ..)| term);
    let terms = [sent.log_term].into_iter().chain(entry_terms.clone()).chain([sent.term]);
    // The library gives term 0 to every index that its log lacks, so that term would match them.
    let has_terms = entry_terms.chain([sent.term]).all(|term| term > 0)
        && (kind != MessageType::MsgAppend || sent.index == 0 || sent.log_term > 0);
    sent.from != raft::INVALID_ID
        && sent.from != sent.to
        && numbers.iter().all(|&number| number < COUNTER_LIMIT)
        && terms.is_sorted()
        && has_terms
}

/// Converts a message for the library, or returns `None` if `sender` could not have sent it.
pub(super) fn decode(mut sent: RaftMessage, sender: ServerId) -> Option<Received> {
    if let Some(compressed) = &sent.compressed {
        sent.entries = decompress(compressed)?;
    }
    let kind = MessageType::from_i32(sent.kind.into())?;
    let between_servers = matches!(
        kind,
        MessageType::MsgAppend
            | MessageType::MsgAppendResponse
            | MessageType::MsgHeartbeat
            | MessageType::MsgHeartbeatResponse
            | MessageType::MsgRequestPreVote
            | MessageType::MsgRequestPreVoteResponse
            | MessageType::MsgRequestVote
            | MessageType::MsgRequestVoteResponse
            | MessageType::MsgSnapshot
            | MessageType::MsgTimeoutNow
    );
    if !between_servers || !is_valid(&sent, kind) || server_of(sent.from) != sender {
        return None;
    }
    let entries = sent.entries.into_iter().zip(sent.index + 1..);
    let entries =
        entries.map(|((term, kind, data), index)| raft_entry(Entry { index, term, kind, data }));
    let message = Message {
        msg_type: kind,
        from: sent.from,
        to: sent.to,
        term: sent.term,
        index: sent.index,
        log_term: sent.log_term,
        commit: sent.commit,
        commit_term: sent.commit_term,
        reject: sent.reject.is_some(),
        reject_hint: sent.reject.unwrap_or(0),
        context: sent.context,
        entries: entries.collect(),
        ..Message::default()
    };
    let RaftMessage { preceding, round, history, run, .. } = sent;
    Some(Received { message, preceding, round, history, run })
}

/// The encoded record in an entry of the Raft log, unless the entry is empty or changes the
/// membership.
pub fn record_bytes(entry: &Entry) -> Option<&Bytes> {
    (entry.kind == EntryType::EntryNormal as u8 && !entry.data.is_empty()).then_some(&entry.data)
}

pub(super) fn raft_entry(Entry { index, term, kind, data }: Entry) -> eraftpb::Entry {
    let is_change = kind == EntryType::EntryConfChangeV2 as u8;
    let entry_type = if is_change { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    eraftpb::Entry { entry_type, term, index, data, ..eraftpb::Entry::default() }
}

pub(super) fn stored_entry(entry: eraftpb::Entry) -> Entry {
    Entry { index: entry.index, term: entry.term, kind: entry.entry_type as u8, data: entry.data }
}

pub(super) fn conf_state(membership: &Membership) -> ConfState {
    let Membership { voters, outgoing, learners } = membership.clone();
    ConfState { voters, voters_outgoing: outgoing, learners, ..ConfState::default() }
}

pub(super) fn membership(state: ConfState) -> Membership {
    let sorted = |mut ids: Vec<RaftId>| {
        ids.sort_unstable();
        ids
    };
    Membership {
        voters: sorted(state.voters),
        outgoing: sorted(state.voters_outgoing),
        learners: sorted(state.learners),
    }
}

/// What Raft needs to know of a snapshot. The rows never pass through it.
pub(super) fn snapshot(base: Base, membership: &Membership) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (base.index, base.term);
    metadata.set_conf_state(conf_state(membership));
    snapshot
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_taken(change: fn(&mut RaftMessage)) -> bool {
        let append = Message {
            msg_type: MessageType::MsgAppend,
            from: 1 << 16,
            to: 1 << 16 | 1,
            term: 5,
            index: 9,
            log_term: 3,
            ..Message::default()
        };
        let mut append = encode(append, Stamp::default(), Lineage::default(), None);
        append.entries = vec![(3, 0, Bytes::new()), (5, 0, Bytes::new())];
        change(&mut append);
        decode(append, ServerId(0)).is_some()
    }

    /// An append of 50 entries of a term, each with the same bytes.
    fn round(term: u64) -> RaftMessage {
        let (msg_type, from, to) = (MessageType::MsgAppend, 1 << 16, 1 << 16 | 1);
        let append = Message { msg_type, from, to, term, ..Message::default() };
        let mut append = encode(append, Stamp::default(), Lineage::default(), None);
        append.entries = vec![(term, 0, vec![term as u8; 100].into()); 50];
        append
    }

    #[test]
    fn a_round_is_compressed_for_all_followers_but_the_first_and_arrives_as_it_was() {
        let mut compressor = Compressor::default();
        let entries = |append: RaftMessage| decode(append, ServerId(0)).unwrap().message.entries;
        let is_short = [1, 1, 1, 2, 2, 1].map(|term| {
            let sent = compressor.compress(round(term));
            let bytes = postcard::to_stdvec(&sent).unwrap().len();
            assert_eq!(entries(sent), entries(round(term)));
            bytes < 500
        });
        assert_eq!(is_short, [false, true, true, false, true, false]);
        assert!(!is_taken(|append| append.compressed = Some(vec![0xff; 9].into())));
    }

    #[test]
    fn a_message_whose_numbers_disagree_never_reaches_the_library() {
        assert!(is_taken(|_| ()));
        assert!(is_taken(|first| (first.index, first.log_term) = (0, 0)));
        let mistakes: [fn(&mut RaftMessage); 8] = [
            |append| append.log_term = 0,
            |append| append.log_term = 4,
            |append| append.entries.reverse(),
            |append| append.term = 4,
            |append| append.term = u64::MAX,
            |append| append.index = u64::MAX - 1,
            |append| append.from = 0,
            |append| append.to = append.from,
        ];
        assert_eq!(mistakes.map(is_taken), [false; 8]);
    }
}
