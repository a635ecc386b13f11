//! Finding the values in a pack without searching the index.
//!
//! A pack ends with a *table of contents*: the name and the offset of each value. It is only a hint.
//! Every name is looked up, and the index alone says which extents are live. So a table that is
//! wrong can hide values, which the pack's count of live bytes gives away, but can do no other harm.
//!
//! A gateway cannot list an append, whose name is its position. A pack with one value has no table
//! either: a large value's packs leave before its command is known, and a small one would have to be
//! copied just to add it. The pack's row says where those values are: see [`Unlisted`].

use serde::{Deserialize, Serialize};
use shardwright_api::{Command, Name, Position, Step};
use shardwright_erasure::Shape;

use crate::flaws;

use crate::model::record::{Action, Write};
use crate::model::rows::{self, Extent, MAX_PACK_BYTES, Pack, Unlisted};

/// No pack has more values. A volume's moves are one record, and clients' writes wait while it is applied.
pub const MAX_ENTRIES: usize = 1024;
/// No table is longer. That is room for the longest names.
pub const MAX_TABLE_BYTES: u32 = 2 << 20;
/// The most packs that one question is about.
pub const PAGE_PACKS: usize = 64;

/// A value's name, and where it starts in its pack.
pub type Entry = (Name, u32);

/// A live extent, and the value that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveExtent {
    /// The value.
    pub name: Name,
    /// The extent.
    pub extent: Extent,
    /// When the value was written.
    pub modified_ms: u64,
}

impl LiveExtent {
    /// Whether its extent could be a value's. One that a peer sent may not.
    pub fn is_sound(&self, shape: Shape) -> bool {
        self.extent.is_sound(shape) && self.extent.len <= MAX_PACK_BYTES
    }
}

/// What was found of a pack's live values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveExtents {
    /// In the order of their offsets.
    pub found: Vec<LiveExtent>,
    /// The pack's live bytes that these do not account for.
    pub missing_bytes: u64,
}

impl Action {
    /// The name of the value that it writes, if that is known before it is ordered.
    fn value_name(&self) -> Option<Name> {
        match self {
            Action::Client(Command::Put { key, .. }) => Some(Name::Key(key.clone())),
            Action::Client(Command::Multipart { step, .. }) => match **step {
                Step::Part { upload, number, .. } => Some(Name::Part { upload, number }),
                _ => None,
            },
            Action::Move { name, .. } => Some(name.clone()),
            _ => None,
        }
    }
}

/// The table of contents of the one pack that these writes share. It is empty if there is no
/// need for one.
pub fn encode(writes: &[Write]) -> Vec<u8> {
    let entry = |write: &Write| {
        let offset = write.slices.first()?.offset;
        Some((write.action.value_name()?, offset))
    };
    let mut entries: Vec<Entry> = writes.iter().filter_map(entry).collect();
    if entries.is_empty() || writes.iter().filter(|write| !write.slices.is_empty()).count() == 1 {
        return Vec::new();
    }
    if flaws::spoils_tables() {
        spoil(&mut entries);
    }
    Some(rows::encode(&entries))
        .filter(|it| it.len() <= MAX_TABLE_BYTES as usize)
        .unwrap_or_default()
}

/// The entries of a table of contents. One that is malformed has none.
pub fn decode(bytes: &[u8]) -> Vec<Entry> {
    let count = postcard::from_bytes::<usize>(bytes).ok().filter(|&count| count <= MAX_ENTRIES);
    count.and_then(|_| postcard::from_bytes(bytes).ok()).unwrap_or_default()
}

impl Unlisted {
    /// What a pack of a batch leaves out. The batch's writes take positions from `first` on.
    pub(crate) fn of(pack: &Pack, writes: &[Write], first: Position) -> Unlisted {
        let is_append =
            |write: &Write| matches!(write.action, Action::Client(Command::Append { .. }));
        if writes.iter().any(is_append) {
            return Unlisted::Appends { first, count: writes.len() as u32 };
        }
        let mut values = writes.iter().filter(|write| !write.slices.is_empty());
        let name = (pack.value_bytes == pack.len).then(|| values.next()?.action.value_name());
        name.flatten().map_or(Unlisted::Nothing, Unlisted::Whole)
    }
}

/// For the simulator: leaves out a table's entries, repeats one, or swaps the names of two.
fn spoil(entries: &mut Vec<Entry>) {
    if let [first, .., last] = &mut entries[..] {
        match last.1 % 3 {
            0 => entries.clear(),
            1 => *last = first.clone(),
            _ => std::mem::swap(&mut first.0, &mut last.0),
        }
    }
}
