//! Building a pack: the values end to end, followed by their table of contents.

use bytes::Bytes;
use shardwright_core::model::contents;
use shardwright_core::model::record::{Action, Slice, Write};
use shardwright_core::model::seal::checksum;

/// The most writes in one batch. It bounds the size of a record, and the time to apply it.
pub(super) const MAX_WRITES: usize = 256;

/// One write and its value, on their way into a pack.
pub(super) struct PendingWrite {
    pub(super) action: Action,
    pub(super) value: Bytes,
    pub(super) checksum: u32,
}

impl PendingWrite {
    pub(super) fn new(action: Action, value: Bytes) -> PendingWrite {
        PendingWrite { action, checksum: checksum(&value), value }
    }

    /// A write that has no value.
    pub(super) fn valueless(action: Action) -> PendingWrite {
        PendingWrite::new(action, Bytes::new())
    }

    /// About what it adds to a record.
    pub(super) fn record_bytes(&self) -> u64 {
        postcard::experimental::serialized_size(&self.action).expect("an action encodes") as u64
    }
}

/// A pack, and the writes whose values are in it.
pub(super) struct Packed {
    pub(super) bytes: Bytes,
    pub(super) writes: Vec<Write>,
}

impl Packed {
    pub(super) fn new(pending: Vec<PendingWrite>) -> Packed {
        let mut values: Vec<Bytes> = pending.iter().map(|pending| pending.value.clone()).collect();
        let mut offset = 0;
        let write = |PendingWrite { action, value, checksum }| {
            let slice = Slice { number: 0, offset, len: value.len() as u32, checksum, hash: None };
            offset += slice.len;
            Write { action, slices: (slice.len > 0).then_some(slice).into_iter().collect() }
        };
        let writes: Vec<_> = pending.into_iter().map(write).collect();
        values.push(contents::encode(&writes).into());
        values.retain(|value| !value.is_empty());
        let bytes = if let [only] = &values[..] { only.clone() } else { values.concat().into() };
        Packed { bytes, writes }
    }
}
