//! Laying values end to end, followed by their table of contents.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::contents;
use shardwright_core::record::{Action, Origin, Slice, Write};
use shardwright_core::seal::checksum;

/// Keeps a record, and the time to apply it, small.
pub(super) const MAX_WRITES: usize = 256;

/// One write and its value, on their way into a pack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub(super) action: Action,
    pub(crate) value: Bytes,
    pub(super) checksum: u32,
    /// Only a write that has been forwarded has this.
    pub(super) origin: Option<Origin>,
}

impl Parcel {
    pub(super) fn new(action: Action, value: Bytes) -> Parcel {
        Parcel { action, checksum: checksum(&value), value, origin: None }
    }

    /// A write that has no value.
    pub(super) fn bare(action: Action) -> Parcel {
        Parcel::new(action, Bytes::new())
    }
}

/// A pack, and the writes whose values are in it.
pub(super) struct Packed {
    pub(super) bytes: Bytes,
    pub(super) writes: Vec<Write>,
}

impl Packed {
    pub(super) fn new(parcels: Vec<Parcel>) -> Packed {
        let mut values: Vec<Bytes> = parcels.iter().map(|parcel| parcel.value.clone()).collect();
        let mut offset = 0;
        let write = |Parcel { action, value, checksum, origin }| {
            let slice = Slice { number: 0, offset, len: value.len() as u32, checksum };
            offset += slice.len;
            Write { action, slices: (slice.len > 0).then_some(slice).into_iter().collect(), origin }
        };
        let writes: Vec<_> = parcels.into_iter().map(write).collect();
        values.push(contents::encode(&writes).into());
        values.retain(|value| !value.is_empty());
        let bytes = if let [only] = &values[..] { only.clone() } else { values.concat().into() };
        Packed { bytes, writes }
    }
}
