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
//!
//! A move may take only some extents of a value, and in any order. So the entries are followed by the
//! [`Origin`] of each such piece, with which a recovery can put the value together again. A pack that
//! holds one has a table even if it holds nothing else. Tables from before format 11 end with their
//! entries.
//!
//! A pack's row says how many bytes its values take, and the table begins there. But [hash trees](tree)
//! lie between the values, so a pack that has any ends with a *footer*, which gives the table's length.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardwright_api::{Command, Info, Name, Position, Step};

use crate::flaws;

use crate::model::catalog::Catalog;
use crate::model::record::{Action, Write};
use crate::model::rows::{Extent, MAX_PACK_BYTES, Pack, Unlisted, Value};
use crate::model::stored::{self, Format};
use crate::model::tree;

/// The most values in a pack. One record moves all of a volume's values, and clients' writes wait
/// while it is applied.
pub const MAX_ENTRIES: usize = 1024;
/// The largest table of contents. It has room for [`MAX_ENTRIES`] of the longest names.
pub const MAX_TABLE_BYTES: u32 = 2 << 20;
/// The most packs whose live values one query looks up.
pub const PAGE_PACKS: usize = 64;

/// The length of a footer.
pub const FOOTER_BYTES: usize = 4;
/// The last byte of a footer. A table ends with a varint, and so with a byte below 128.
const FOOTER_MARK: u8 = 0xff;
/// An extent that is longer than this gets no tree, since its pack may have no room for one.
pub const MAX_BYTES_WITH_TREE: usize = MAX_PACK_BYTES as usize - (16 << 10);

/// A value's name, and where it starts in its pack.
pub type Entry = (Name, u32);

/// Which bytes of which write an extent holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// The write's position.
    pub position: Position,
    /// The MD5 of its whole value. Parts take no positions, so only this tells them apart.
    pub md5: [u8; 16],
    /// Where the extent starts in that value.
    pub start: u64,
}

/// A table of contents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// The values, in order.
    pub entries: Vec<Entry>,
    /// The offset and the origin of each piece of a larger value, or `None` in an old table.
    pub origins: Option<Vec<(u32, Origin)>>,
}

/// A live extent, and the value that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveExtent {
    /// The value's name.
    pub name: Name,
    /// The extent.
    pub extent: Extent,
    /// When the value was written, in milliseconds since 1970.
    pub modified_ms: u64,
    /// Which of the value's bytes it holds.
    pub origin: Origin,
    /// Whether it holds them all.
    pub is_whole: bool,
}

impl LiveExtent {
    /// The wanted extents of a value.
    pub fn matching(
        name: &Name,
        value: &Value,
        is_wanted: impl Fn(&Extent) -> bool,
    ) -> Vec<LiveExtent> {
        let Info { position, modified, ref attributes, .. } = value.info;
        let is_whole = value.extents.len() == 1;
        let mut origin = Origin { position, md5: attributes.etag.md5, start: 0 };
        let mut found = Vec::new();
        for &extent in &value.extents {
            if is_wanted(&extent) {
                found.push(LiveExtent {
                    name: name.lasting(&value.info),
                    extent,
                    modified_ms: modified.latest_ms(),
                    origin,
                    is_whole,
                });
            }
            origin.start += u64::from(extent.len);
        }
        found
    }

    /// Whether a value could have this extent. Check one that a peer sent before using it.
    pub fn is_valid(&self) -> bool {
        self.extent.is_valid() && self.extent.len <= MAX_PACK_BYTES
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
                Command::Place { position, .. } => Some(Name::Position(*position)),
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
pub fn encode(writes: &[Write], origins: &[(u32, Origin)]) -> Vec<u8> {
    let entry = |write: &Write| {
        let offset = write.slices.first()?.offset;
        Some((write.action.value_name()?, offset))
    };
    let mut entries: Vec<Entry> = writes.iter().filter_map(entry).collect();
    let lens = Vec::from_iter(writes.iter().flat_map(|write| &write.slices).map(|slice| slice.len));
    let room = match lens[..] {
        [_] if origins.is_empty() => return Vec::new(),
        [len] => MAX_PACK_BYTES.saturating_sub(len),
        _ => MAX_TABLE_BYTES,
    };
    if entries.is_empty() {
        return Vec::new();
    }
    if flaws::spoils_tables() {
        spoil(&mut entries);
    }
    Some(stored::unmarked(&(entries, origins)))
        .filter(|it| it.len() <= room as usize)
        .unwrap_or_default()
}

/// What follows a table of this length, in a pack that has trees.
pub fn footer(table_len: usize) -> [u8; FOOTER_BYTES] {
    let [low, middle, high, _] = (table_len as u32).to_le_bytes();
    [low, middle, high, FOOTER_MARK]
}

/// What follows a value of this length if it has a tree and is alone in its pack.
pub fn tail_len(value_len: usize) -> usize {
    match tree::stored_len(value_len) {
        tree_len @ 1.. if value_len <= MAX_BYTES_WITH_TREE => tree_len + FOOTER_BYTES,
        _ => 0,
    }
}

/// If these bytes end with a footer: those before its table, and that table.
pub fn split_at_table(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, &[low, middle, high, FOOTER_MARK]) = bytes.split_last_chunk()? else { return None };
    let table_len = u32::from_le_bytes([low, middle, high, 0]) as usize;
    Some(rest.split_at(rest.len().checked_sub(table_len)?))
}

/// Reads a table of contents, given its pack from [`Pack::value_bytes`] on. One that is malformed is empty.
pub fn decode(bytes: &[u8]) -> Table {
    let bytes = split_at_table(bytes).map_or(bytes, |(_, table)| table);
    let Some((entries, rest)) = take_list(bytes, MAX_ENTRIES) else { return Table::default() };
    Table { origins: take_list(rest, MAX_ENTRIES).map(|(origins, _)| origins), entries }
}

/// A list of at most `limit` items, and the bytes that follow it.
fn take_list<T: DeserializeOwned>(bytes: &[u8], limit: usize) -> Option<(Vec<T>, &[u8])> {
    postcard::from_bytes::<usize>(bytes).ok().filter(|&count| count <= limit)?;
    postcard::take_from_bytes(bytes).ok()
}

/// Where a value may lie in a pack, and its origin if the table gives one.
pub type Guess = (Range<usize>, Option<Origin>);

/// Where the values may lie in a pack that has no row, so that it is not known where its table
/// begins. Fewer than `threshold` zeros follow the pack. Any bytes can look like a table, so these
/// are guesses; but they include every value of a pack that was written for moves.
pub fn guess_values(padded: &[u8], threshold: usize) -> Vec<Guess> {
    /// Only keys that imitate a table can give more than one.
    const MOST_TABLES: usize = 4;
    let zeros = padded.iter().rev().take(threshold - 1).take_while(|&&byte| byte == 0).count();
    let least_len = padded.len() - zeros;
    let starts = least_len.saturating_sub(MAX_TABLE_BYTES as usize)..least_len;
    let tables = starts.rev().filter_map(|start| listed_at(padded, start, least_len));
    let whole = (least_len..=padded.len()).map(|len| (0..len, None));
    let guesses = tables.take(MOST_TABLES).flatten().chain(before_footer(&padded[..least_len]));
    let is_possible = |(range, _): &Guess| (1..=MAX_PACK_BYTES as usize).contains(&range.len());
    guesses.chain(whole).filter(is_possible).collect()
}

/// The values of a pack that ends with a footer. Any of them may be followed by its tree.
fn before_footer(pack: &[u8]) -> Vec<Guess> {
    let spans = match split_at_table(pack) {
        None => None,
        Some((values, [])) => Some(vec![(0..values.len(), None)]),
        Some((values, table)) => {
            let end = values.len() + table.len();
            listed_at(&pack[..end], values.len(), end)
        }
    };
    let guess = |(span, origin): Guess| {
        let without_tree = tree::extent_len(span.len()).map(|len| span.start..span.start + len);
        without_tree.into_iter().chain([span]).map(move |range| (range, origin))
    };
    spans.into_iter().flatten().flat_map(guess).collect()
}

/// The values of a table that begins at `start`, lists all that precedes it, and ends its pack.
fn listed_at(padded: &[u8], start: usize, least_len: usize) -> Option<Vec<Guess>> {
    let (count, mut rest) = postcard::take_from_bytes::<usize>(&padded[start..]).ok()?;
    if !(1..=MAX_ENTRIES).contains(&count) {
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
    let (origins, rest) = take_list::<(u32, Origin)>(rest, count).unwrap_or((Vec::new(), rest));
    let origin_at = |at: usize| origins.iter().find(|it| it.0 as usize == at).map(|it| it.1);
    let is_table = padded.len() - rest.len() >= least_len && count + origins.len() > 1;
    is_table.then(|| edges.windows(2).map(|pair| (pair[0]..pair[1], origin_at(pair[0]))).collect())
}

impl Unlisted {
    /// The values of a batch's pack that its table omits. The batch's writes take positions from
    /// `first` onwards.
    pub(crate) fn of(
        pack: &Pack,
        writes: &[Write],
        first: Position,
        (catalog, format): (&Catalog, Format),
    ) -> Unlisted {
        let is_append = |write: &Write| {
            matches!(write.action.command().map(Command::plain), Some(Command::Append { .. }))
        };
        if writes.iter().any(is_append) {
            return Unlisted::Appends { first, count: writes.len() as u32 };
        }
        let mut values = writes.iter().filter(|write| !write.slices.is_empty());
        let tail_len = (pack.len - pack.value_bytes) as usize;
        let has_only_tree = format >= Format::V13
            && values.clone().count() == 1
            && tail_len == self::tail_len(pack.value_bytes as usize);
        let name = (tail_len == 0 || has_only_tree).then(|| values.next()?.action.value_name());
        let mut keys = writes.iter().filter_map(|write| write.action.command()?.key());
        if keys.any(|key| catalog.versioning(&key.bucket).is_enabled()) {
            return Unlisted::Versions { first, count: writes.len() as u32, whole: name.flatten() };
        }
        name.flatten().map_or(Unlisted::Nothing, Unlisted::Whole)
    }

    /// The value that has all of a pack without a table.
    pub(crate) fn whole(&self) -> Option<&Name> {
        match self {
            Unlisted::Whole(name) => Some(name),
            Unlisted::Versions { whole, .. } => whole.as_ref(),
            Unlisted::Nothing | Unlisted::Appends { .. } => None,
        }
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
    use crate::model::ids::PackId;
    use crate::model::record::Slice;

    const THRESHOLD: usize = 13;

    fn guesses(pack: &[u8]) -> Vec<Range<usize>> {
        let mut padded = pack.to_vec();
        padded.resize(pack.len().next_multiple_of(THRESHOLD), 0);
        guess_values(&padded, THRESHOLD).into_iter().map(|(range, _)| range).collect()
    }

    #[test]
    fn a_piece_that_is_moved_alone_has_a_table_with_its_origin_and_old_tables_have_none() {
        let name = Name::Position(Position(7));
        let action = Action::Move { name: name.clone(), pack: PackId::FIRST, offset: 0 };
        let slices = vec![Slice { number: 0, offset: 0, len: 2, checksum: 0, hash: None }];
        let origin = Origin { position: Position(7), md5: [9; 16], start: 5 };
        let table = encode(&[Write { action, slices }], &[(0, origin)]);
        assert_eq!(table, [&[1, 1, 7, 0, 1, 0, 7][..], &[9; 16], &[5]].concat());

        let entries = vec![(name, 0)];
        assert_eq!(decode(&table[..4]), Table { entries: entries.clone(), origins: None });
        assert_eq!(decode(&table), Table { entries, origins: Some(vec![(0, origin)]) });
        let pack = [&[3, 3], &table[..]].concat();
        assert!(guess_values(&pack, THRESHOLD).contains(&(0..2, Some(origin))));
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
    fn the_table_and_the_values_of_a_pack_with_trees_are_found() {
        let (large, name) = (vec![7; 200_000], Name::Position(Position(7)));
        let with_tree = [large.clone(), tree::hash_and_tree(&large).1].concat();
        let alone = [&with_tree[..], &footer(0)].concat();
        assert_eq!(alone.len(), large.len() + tail_len(large.len()));
        assert_eq!(decode(&alone[large.len()..]), Table::default());
        assert!(guesses(&alone).contains(&(0..200_000)));

        let entries = Vec::from_iter([0, 200_224, 200_227].map(|at| (name.clone(), at)));
        let table = stored::unmarked(&(&entries, Vec::<(u32, Origin)>::new()));
        let pack = [&with_tree[..], &[1; 3], &with_tree, &table, &footer(table.len())].concat();
        assert_eq!(pack[pack.len() - 4..], [15, 0, 0, 0xff]);
        assert_eq!(decode(&pack[400_003..]), Table { entries, origins: Some(Vec::new()) });
        let guesses = guesses(&pack);
        assert!(
            [0..200_000, 200_224..200_227, 200_227..400_227].iter().all(|it| guesses.contains(it))
        );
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
