//! Finding the values in a pack without searching the index.
//!
//! A pack ends with a *table of contents*: the name and the offset of each value. It is only a hint.
//! Every name is looked up, and the index alone says which extents are live. So a table that is
//! wrong can hide values, which the pack's count of live bytes gives away, but can do no other harm.
//!
//! A gateway cannot list an append, whose name is its position. A pack with one value has no table
//! either: a large value's packs leave before its command is known, and a small one would have to be
//! copied just to add it. The pack's row says where those values are: see [`Unlisted`].

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardwright_api::{Command, Name, Position, Step, UploadId};
use shardwright_erasure::Shape;

use crate::flaws;
use crate::ids::{PackId, SetId};
use crate::index::{Result, Row};
use crate::query::State;
use crate::record::{Action, Write};
use crate::rows::{self, ByPosition, Extent, MAX_PACK_BYTES, Pack, Value};

/// No pack has more values. A volume's moves are one record, and clients' writes wait while it is applied.
pub const MAX_ENTRIES: usize = 1024;
/// No table is longer. That is room for the longest names.
pub const MAX_TABLE_BYTES: u32 = 2 << 20;
/// The most packs that one question is about.
pub const PAGE_PACKS: usize = 64;
/// How many extents, or values without any, one page of a search looks at.
const SEARCH_EXTENTS: usize = 4096;

/// A value's name, and where it starts in its pack.
pub type Entry = (Name, u32);

/// The values of a pack that its table of contents leaves out. This follows the [`Pack`] in its row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unlisted {
    /// There are none.
    #[default]
    Nothing,
    /// The pack has no table, and all of it belongs to this value.
    Whole(Name),
    /// Appends, which are among the `count` positions from `first` on.
    #[allow(missing_docs, reason = "said above")]
    Appends { first: Position, count: u32 },
}

/// A live extent, and the value that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    /// The value.
    pub name: Name,
    /// The extent.
    pub extent: Extent,
    /// When the value was written.
    pub modified_ms: u64,
}

impl Survivor {
    /// Whether its extent could be a value's. One that a peer sent may not.
    pub fn is_sound(&self, shape: Shape) -> bool {
        self.extent.is_sound(shape) && self.extent.len <= MAX_PACK_BYTES
    }
}

/// What was found of a pack's live values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivors {
    /// In the order of their offsets.
    pub found: Vec<Survivor>,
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
    flaws::spoil_table(&mut entries);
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

impl State {
    /// The [`State::survivors`] of each of some packs, or of as many as fit in one answer.
    pub fn survivors_in(
        &self,
        set: SetId,
        tables: &[(PackId, Vec<Entry>)],
    ) -> Result<Vec<Survivors>> {
        tables.iter().take(PAGE_PACKS).map(|(id, table)| self.survivors(set, *id, table)).collect()
    }

    /// The live values of a pack, given its table of contents. It reads one row for each value that
    /// the pack ever had.
    pub fn survivors(&self, set: SetId, id: PackId, entries: &[Entry]) -> Result<Survivors> {
        let Some(row) = self.view.get(&rows::pack(set, id))? else {
            return Ok(Survivors::default());
        };
        let (pack, unlisted): (Pack, Unlisted) = rows::decode(&row)?;
        let is_inside = |extent: &Extent| (extent.set, extent.pack) == (set, id);
        let mut found = Vec::new();
        for (name, offset) in entries.iter().take(MAX_ENTRIES) {
            let is_listed = |extent: &Extent| is_inside(extent) && extent.offset == *offset;
            let value = self.get(&rows::value(name))?;
            found.extend(value.iter().flat_map(|value| matching(name, value, is_listed)));
        }
        match unlisted {
            Unlisted::Nothing => {}
            Unlisted::Whole(name) => {
                let value = self.get(&rows::value(&name))?;
                found.extend(value.iter().flat_map(|value| matching(&name, value, is_inside)));
            }
            Unlisted::Appends { first, count } => {
                let (table, end) = (ByPosition::Appends, first.saturating_add(count.into()));
                for row in self.view.scan(&table.key(first), &table.key(end)) {
                    let (key, row) = row?;
                    found.extend(matching(&rows::name_in(&key)?, &rows::decode(&row)?, is_inside));
                }
            }
        }
        let in_order = |mut found: Vec<Survivor>| {
            found.sort_by_key(|survivor| survivor.extent.offset);
            found.dedup_by_key(|survivor| survivor.extent.offset);
            let found_bytes = found.iter().map(|survivor| u64::from(survivor.extent.len)).sum();
            let missing_bytes = u64::from(pack.live_bytes).saturating_sub(found_bytes);
            Survivors { found, missing_bytes }
        };
        let mut survivors = in_order(found);
        let retained = &self.head.retained;
        if survivors.missing_bytes > 0 && retained.has_sweeps() {
            // A deleted value that waits for a sweep has been given another name.
            let newest = rows::part(UploadId::MAX - (retained.sweeps_to - 1), 0);
            let end = rows::after_parts(UploadId::MAX - retained.sweeps_from);
            survivors.found.extend(page(self.view.scan(&newest, &end), is_inside)?.0);
            survivors = in_order(survivors.found);
        }
        Ok(survivors)
    }

    /// One page of a search of all values for the extents in some packs, from the row `from` on.
    /// Returns the row to go on from too. This is the last resort, for packs whose tables are wrong.
    pub fn search(&self, packs: &BTreeSet<PackId>, from: &[u8]) -> Result<Page> {
        let tables = rows::VALUES.into_iter().filter(|&(_, end)| from < end);
        let values = tables.flat_map(|(start, end)| self.view.scan(start.max(from), end));
        page(values, |extent| packs.contains(&extent.pack))
    }

    /// Whether each of these extents still belongs to its value.
    pub fn in_place(&self, survivors: &[Survivor]) -> Result<Vec<bool>> {
        let is_in_place = |Survivor { name, extent, .. }: &Survivor| {
            Ok(self.get(&rows::value(name))?.is_some_and(|value| value.extents.contains(extent)))
        };
        survivors.iter().map(is_in_place).collect()
    }
}

/// What one page of a search has found, and the row at which the next begins.
type Page = (Vec<Survivor>, Option<Vec<u8>>);

fn page(
    values: impl Iterator<Item = Result<Row>>,
    is_wanted: impl Fn(&Extent) -> bool + Copy,
) -> Result<Page> {
    let (mut found, mut seen) = (Vec::new(), 0);
    for row in values {
        let (key, row) = row?;
        if seen >= SEARCH_EXTENTS || found.len() >= MAX_ENTRIES {
            return Ok((found, Some(key.into())));
        }
        let value: Value = rows::decode(&row)?;
        seen += value.extents.len().max(1);
        if value.extents.iter().any(is_wanted) {
            found.extend(matching(&rows::name_in(&key)?, &value, is_wanted));
        }
    }
    Ok((found, None))
}

fn matching(
    name: &Name,
    value: &Value,
    is_wanted: impl Fn(&Extent) -> bool,
) -> impl Iterator<Item = Survivor> {
    let extents = value.extents.iter().filter(move |extent| is_wanted(extent));
    extents.map(|&extent| Survivor {
        name: name.clone(),
        extent,
        modified_ms: value.info.modified_ms,
    })
}
