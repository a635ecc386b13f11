//! Building a pack: the values end to end, each large one with its hash tree, and then their table of contents.

use bytes::Bytes;
use shardwright_api::Checksummed;
use shardwright_core::bit_flips::Site;
use shardwright_core::model::contents::{self, LiveExtent, Origin};
use shardwright_core::model::ids::SetId;
use shardwright_core::model::record::{Action, Write};
use shardwright_core::model::seal::{checksum, extend_checksum};
use shardwright_core::model::stored::{self, Format};
use shardwright_runtime::context::Context;
use shardwright_runtime::settings::Settings;

use super::hashed::Hashed;

/// The most writes in one batch. It bounds the size of a record, and the time to apply it.
pub(super) const MAX_WRITES: usize = 256;
/// A value of this many units gains from interleaving.
const MIN_UNITS: u64 = 8;

/// One write and its value, on their way into a pack.
#[derive(Clone)]
pub(super) struct PendingWrite {
    action: Action,
    /// The checksum that the action had when it arrived.
    checksum: u32,
    pub(super) value: Hashed,
    /// Its origin, if it is a piece of a larger one.
    pub(super) origin: Option<Origin>,
}

impl PendingWrite {
    pub(super) fn new(action: Action, value: Hashed) -> PendingWrite {
        PendingWrite { checksum: checksum_of(&action), action, value, origin: None }
    }

    /// Whether it is as it arrived.
    pub(super) fn is_intact(&self) -> bool {
        self.value.is_intact() && checksum_of(&self.action) == self.checksum
    }

    /// A write that points a value at this copy of one of its extents.
    pub(super) fn moving((live, value): (LiveExtent, Bytes), level: Format) -> PendingWrite {
        let LiveExtent { name, extent, origin, is_whole, .. } = live;
        assert_eq!(value.len(), extent.len as usize, "a move copies the whole of its extent");
        let action = Action::Move { name, pack: extent.pack, offset: extent.offset };
        let value = Checksummed { bytes: value, checksum: extent.checksum };
        let origin = (!is_whole).then_some(origin);
        PendingWrite {
            origin,
            ..PendingWrite::new(action, Hashed::moved(value, extent.hash, level))
        }
    }

    /// A write that has no value.
    pub(super) fn valueless(action: Action) -> PendingWrite {
        PendingWrite::new(action, Hashed::default())
    }

    /// About what it adds to a record.
    pub(super) fn record_bytes(&self) -> u64 {
        size_in_record(&self.action)
    }
}

/// A batch's writes, and the checksums that their actions arrived with.
pub(super) struct Writes {
    pub(super) all: Vec<Write>,
    pub(super) checksums: Vec<u32>,
}

impl Writes {
    /// The unit by which to interleave their pack in a set, or 0 if no value would gain. One that takes
    /// over half of the pack lies in most rows anyway, and one of a few units would lie in few either way.
    pub(super) fn unit(&self, context: &Context, set: SetId, pack_len: usize) -> u64 {
        let Settings { interleave_bytes: unit, interleave_from_servers, .. } = context.settings;
        let gaining = MIN_UNITS * unit..=pack_len as u64 / 2;
        let mut slices = self.all.iter().flat_map(|write| &write.slices);
        let is_worth = slices.any(|slice| gaining.contains(&slice.len.into()))
            && context.peers.span(set).shape.servers() as u64 >= interleave_from_servers;
        if is_worth { unit } else { 0 }
    }

    /// Whether a copy of them has the actions that arrived.
    pub(super) fn vouch_for(&self, copy: &[Write]) -> bool {
        copy.iter().map(|write| checksum_of(&write.action)).eq(self.checksums.iter().copied())
    }
}

pub(super) fn size_in_record(action: &impl serde::Serialize) -> u64 {
    postcard::experimental::serialized_size(action).expect("an action encodes") as u64
}

pub(super) fn checksum_of(action: &impl serde::Serialize) -> u32 {
    checksum(&stored::unmarked(action))
}

/// A pack, and the writes whose values are in it.
pub(super) struct Packed {
    pub(super) pack: Checksummed,
    pub(super) writes: Writes,
}

impl Packed {
    pub(super) fn new(pending: Vec<PendingWrite>) -> Packed {
        let (mut offset, mut origins, mut values) = (0, Vec::new(), Vec::new());
        let checksums = pending.iter().map(|pending| pending.checksum).collect();
        let write = |PendingWrite { action, value, origin, .. }| {
            let slices = Vec::from_iter((value.len() > 0).then(|| value.slice(0, offset)));
            origins.extend(origin.map(|origin| (offset, origin)));
            offset += value.stored_len() as u32;
            values.extend((value.len() > 0).then_some(value));
            Write { action, slices }
        };
        let writes: Vec<_> = pending.into_iter().map(write).collect();
        let pack = lay_out(&values, contents::encode(&writes, &origins));
        Packed { pack, writes: Writes { all: writes, checksums } }
    }
}

fn lay_out(values: &[Hashed], mut table: Vec<u8>) -> Checksummed {
    if let ([value], []) = (values, &table[..])
        && let Some(pack) = value.alone()
    {
        return pack;
    }
    if values.iter().any(Hashed::has_tree) {
        table.extend(contents::footer(table.len()));
    }
    let pieces = values.iter().flat_map(Hashed::pieces).chain([Checksummed::new(table.into())]);
    join(pieces.filter(|piece| !piece.bytes.is_empty()).collect())
}

/// Puts values end to end. The checksum comes from theirs, so it shows any change since they arrived.
fn join(mut values: Vec<Checksummed>) -> Checksummed {
    if values.len() <= 1 {
        return values.pop().unwrap_or_default();
    }
    let extend = |sum, it: &Checksummed| extend_checksum(sum, it.checksum, it.bytes.len() as u32);
    let bytes = Vec::from_iter(values.iter().map(|value| &value.bytes[..])).concat();
    Checksummed { bytes: Site::Join.expose(bytes.into()), checksum: values.iter().fold(0, extend) }
}
