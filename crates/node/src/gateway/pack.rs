//! Laying values end to end.

use bytes::Bytes;
use shardwright_core::record::{Action, Slice, Write};
use shardwright_core::seal::checksum;

/// Keeps a record, and the time to apply it, small.
const MAX_WRITES: usize = 256;

/// A pack, and the writes whose values are in it.
pub(super) struct Packed {
    pub(super) bytes: Bytes,
    pub(super) writes: Vec<Write>,
}

/// How many values of these lengths go into a pack of `pack_bytes`. The first always does.
pub(super) fn fitting(lens: impl Iterator<Item = usize>, pack_bytes: usize) -> usize {
    let mut total = 0;
    let fits = |&(at, len): &(usize, usize)| {
        total += len;
        at == 0 || total <= pack_bytes
    };
    lens.take(MAX_WRITES).enumerate().take_while(fits).count()
}

impl Packed {
    pub(super) fn new(values: Vec<(Action, Bytes)>) -> Packed {
        let bytes = match &values[..] {
            [(_, only)] => only.clone(),
            _ => values.iter().map(|(_, value)| &value[..]).collect::<Vec<_>>().concat().into(),
        };
        let mut offset = 0;
        let write = |(action, value): (Action, Bytes)| {
            let slice =
                Slice { number: 0, offset, len: value.len() as u32, checksum: checksum(&value) };
            offset += slice.len;
            Write { action, slices: (slice.len > 0).then_some(slice).into_iter().collect() }
        };
        Packed { bytes, writes: values.into_iter().map(write).collect() }
    }
}
