//! A pack's *table of contents*: the name and the offset of each value, stored at the pack's end.
//! It lets compaction find a pack's values without searching the index.
//!
//! The table is only a hint. Every name is looked up, and the index alone says which extents are
//! live. A wrong table can hide values, but the pack's count of live bytes reveals that.
//!
//! Two kinds of value are not listed, and the pack's row names them instead ([`Unlisted`]). An
//! append is named by its position, which the gateway does not know yet. And a pack with a single
//! value has no table: a large value's packs are sent before its command is known, and a small
//! value would have to be copied just to add the table.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardwright_api::{Command, Name, Position, Step};
use shardwright_erasure::Shape;

use crate::flaws;

use crate::model::record::{Action, Write};
use crate::model::rows::{Extent, MAX_PACK_BYTES, Pack, Unlisted};
use crate::model::stored;

/// The most values in a pack. One record moves all of a volume's values, and clients' writes wait
/// while it is applied.
pub const MAX_ENTRIES: usize = 1024;
/// The largest table of contents. It has room for [`MAX_ENTRIES`] of the longest names.
pub const MAX_TABLE_BYTES: u32 = 2 << 20;
/// The most packs whose live values one query looks up.
pub const PAGE_PACKS: usize = 64;

/// A value's name, and where it starts in its pack.
pub type Entry = (Name, u32);

/// A live extent, and the value that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveExtent {
    /// The value's name.
    pub name: Name,
    /// The extent.
    pub extent: Extent,
    /// When the value was written, in milliseconds since 1970.
    pub modified_ms: u64,
}

impl LiveExtent {
    /// Whether a value could have this extent. Check one that a peer sent before using it.
    pub fn is_valid(&self, shape: Shape) -> bool {
        self.extent.is_valid(shape) && self.extent.len <= MAX_PACK_BYTES
    }
}

/// The live extents that were found in one pack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveExtents {
    /// The extents, in the order of their offsets.
    pub found: Vec<LiveExtent>,
    /// The pack's live bytes that these do not account for.
    pub missing_bytes: u64,
}

impl Action {
    /// The name of the value that it writes, if that is known before it is ordered.
    fn value_name(&self) -> Option<Name> {
        match self {
            Action::Client(command) => match command.plain() {
                Command::Put { key, .. } => Some(Name::Key(key.clone())),
                Command::Multipart { step, .. } => match **step {
                    Step::Part { upload, number, .. } => Some(Name::Part { upload, number }),
                    _ => None,
                },
                _ => None,
            },
            Action::Move { name, .. } => Some(name.clone()),
            _ => None,
        }
    }
}

/// The table of contents of the pack that these writes share. It is empty if the pack needs none.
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
    Some(stored::unmarked(&entries))
        .filter(|it| it.len() <= MAX_TABLE_BYTES as usize)
        .unwrap_or_default()
}

/// The entries of a table of contents. One that is malformed has none.
pub fn decode(bytes: &[u8]) -> Vec<Entry> {
    let count = postcard::from_bytes::<usize>(bytes).ok().filter(|&count| count <= MAX_ENTRIES);
    count.and_then(|_| postcard::from_bytes(bytes).ok()).unwrap_or_default()
}

/// Where the values may lie in a pack that has no row, so that it is not known where its table
/// begins. Fewer than `threshold` zeros follow the pack. Any bytes can look like a table, so these
/// are guesses; but they include every value of a pack that was written for moves.
pub fn guess_values(padded: &[u8], threshold: usize) -> Vec<Range<usize>> {
    /// Only keys that imitate a table can give more than one.
    const MOST_TABLES: usize = 4;
    let zeros = padded.iter().rev().take(threshold - 1).take_while(|&&byte| byte == 0).count();
    let least_len = padded.len() - zeros;
    let starts = least_len.saturating_sub(MAX_TABLE_BYTES as usize)..least_len;
    let tables = starts.rev().filter_map(|start| listed_at(padded, start, least_len));
    let whole = (least_len..=padded.len()).map(|len| 0..len);
    let guesses = tables.take(MOST_TABLES).flatten().chain(whole);
    guesses.filter(|range| (1..=MAX_PACK_BYTES as usize).contains(&range.len())).collect()
}

/// The values of a table that begins at `start`, lists all that precedes it, and ends its pack.
fn listed_at(padded: &[u8], start: usize, least_len: usize) -> Option<Vec<Range<usize>>> {
    let (count, mut rest) = postcard::take_from_bytes::<usize>(&padded[start..]).ok()?;
    if !(2..=MAX_ENTRIES).contains(&count) {
        return None;
    }
    let mut edges = Vec::new();
    for _ in 0..count {
        let window = &rest[..rest.len().min(MAX_TABLE_BYTES as usize / MAX_ENTRIES)];
        let ((_, offset), left) = postcard::take_from_bytes::<Entry>(window).ok()?;
        rest = &rest[window.len() - left.len()..];
        let offset = offset as usize;
        if offset >= start || edges.last().map_or(offset > 0, |&last| offset <= last) {
            return None;
        }
        edges.push(offset);
    }
    edges.push(start);
    let ends_pack = padded.len() - rest.len() >= least_len;
    ends_pack.then(|| edges.windows(2).map(|pair| pair[0]..pair[1]).collect())
}

impl Unlisted {
    /// The values of a batch's pack that its table omits. The batch's writes take positions from
    /// `first` onwards.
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

#[cfg(test)]
mod tests {
    use shardwright_api::Key;

    use super::*;

    const THRESHOLD: usize = 13;

    fn guesses(pack: &[u8]) -> Vec<Range<usize>> {
        let mut padded = pack.to_vec();
        padded.resize(pack.len().next_multiple_of(THRESHOLD), 0);
        guess_values(&padded, THRESHOLD)
    }

    #[test]
    fn the_values_of_a_pack_are_found_without_its_row() {
        let key = Key { bucket: "b".repeat(63), key: "k".repeat(1024) };
        let names =
            [Name::Key(key), Name::Position(Position(7)), Name::Part { upload: 2, number: 1 }];
        for (count, len) in (2..=14).chain([MAX_ENTRIES]).flat_map(|it| [(it, 1), (it, 128)]) {
            let ranges: Vec<_> = (0..count).map(|at| at * len..(at + 1) * len).collect();
            let entry = |(range, name): (&Range<usize>, &Name)| (name.clone(), range.start as u32);
            let entries: Vec<Entry> = ranges.iter().zip(names.iter().cycle()).map(entry).collect();
            let pack = [vec![0; count * len], stored::unmarked(&entries)].concat();
            let guesses = guesses(&pack);
            assert!(ranges.iter().all(|range| guesses.contains(range)), "{count} of {len} bytes");
        }
    }

    #[test]
    fn a_value_that_is_alone_is_found_even_if_it_ends_in_zeros_or_in_a_table() {
        let table: Vec<Entry> = [0, 1].map(|at| (Name::Position(Position(1)), at)).into();
        for len in 1..40 {
            for value in
                [vec![0; len], vec![9; len], [vec![9; len], stored::unmarked(&table)].concat()]
            {
                assert!(guesses(&value).contains(&(0..value.len())), "{value:?}");
            }
        }
    }
}
