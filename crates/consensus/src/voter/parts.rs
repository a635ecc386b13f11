//! Sending an append in parts, if one entry is larger than its follower's window.
//!
//! As one frame it would hold up the pings and heartbeats behind it for as long as the link takes.

use std::collections::BTreeMap;

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::seal::checksum;
use shardwright_env::MAX_FRAME_BYTES;
use shardwright_runtime::rpc::message::{RaftMessage, RaftPart};

/// What is left to send of one append.
pub(super) struct Split {
    /// The index of its last entry.
    pub(super) last_index: u64,
    rest: RaftPart,
}

impl Split {
    pub(super) fn new(append: &RaftMessage, last_index: u64) -> Split {
        let bytes = Bytes::from(postcard::to_stdvec(append).expect("a message serializes"));
        let (len, checksum) = (bytes.len() as u32, checksum(&bytes));
        Split { last_index, rest: RaftPart { len, checksum, offset: 0, bytes } }
    }

    /// Takes the next part, of at most this size.
    pub(super) fn next(&mut self, most_bytes: u64) -> RaftPart {
        let bytes = self.rest.bytes.split_to(self.rest.bytes.len().min(most_bytes as usize));
        let offset = self.rest.offset;
        self.rest.offset += bytes.len() as u32;
        RaftPart { offset, bytes, ..self.rest }
    }

    pub(super) fn rest_bytes(&self) -> u64 {
        self.rest.bytes.len() as u64
    }
}

/// The parts that have come of the latest such append. If one is lost, so is the append.
#[derive(Default)]
pub(super) struct Joiner {
    /// Its sender, length and checksum.
    name: Option<(ServerId, u32, u32)>,
    parts: BTreeMap<u32, Bytes>,
}

impl Joiner {
    /// Takes a part, and returns the append if that is now whole.
    pub(super) fn take(&mut self, from: ServerId, part: RaftPart) -> Option<RaftMessage> {
        let (name, len) = (Some((from, part.len, part.checksum)), part.len as usize);
        if std::mem::replace(&mut self.name, name) != name {
            self.parts.clear();
        }
        if len > MAX_FRAME_BYTES || part.bytes.is_empty() {
            return None;
        }
        self.parts.insert(part.offset, part.bytes);
        if self.parts.values().map(Bytes::len).sum::<usize>() < len {
            return None;
        }
        let whole = Vec::from_iter(std::mem::take(&mut self.parts).into_values()).concat();
        (checksum(&whole) == part.checksum).then(|| postcard::from_bytes(&whole).ok())?
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Message;

    use super::*;
    use crate::voter::wire;

    #[test]
    fn parts_join_in_any_order_but_not_with_one_that_differs() {
        let mut append =
            wire::encode(Message::default(), Default::default(), Default::default(), None);
        append.entries = vec![(1, 0, Bytes::from_iter(0..=255))];
        let mut split = Split::new(&append, 1);
        let [first, second, third] = [100, 100, 1000].map(|bytes| split.next(bytes));
        assert_eq!(split.rest_bytes(), 0);
        let join = |parts: &[&RaftPart]| {
            let mut joiner = Joiner::default();
            parts.iter().find_map(|&part| Some(joiner.take(ServerId(0), part.clone())?.entries))
        };
        assert_eq!(join(&[&third, &first, &first, &second]), Some(append.entries));
        assert_eq!(join(&[&first, &third]), None);
        let other = RaftPart { bytes: vec![7; 100].into(), ..second };
        assert_eq!(join(&[&first, &other, &third]), None);
    }
}
