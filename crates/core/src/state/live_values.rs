//! Finding which of a pack's values are still live, so that compaction can copy them.
//!
//! Each name in the pack's [table of contents](crate::model::contents) is looked up in the index.
//! If those values do not add up to the pack's live bytes, the caller falls back on
//! [`State::search`].

use std::collections::BTreeSet;

use shardwright_api::{Name, UploadId};

use crate::model::contents::{Entry, LiveExtent, LiveExtents, MAX_ENTRIES, PAGE_PACKS};
use crate::model::ids::{PackId, SetId};
use crate::model::index::{Result, Row};
use crate::model::rows::{self, ByPosition, Extent, Pack, Unlisted, Value};
use crate::model::versions;
use crate::state::read::State;
use crate::state::sweep::cursor_at;

/// How many extents one page of a search looks at. An empty value counts as one.
const SEARCH_EXTENTS: usize = 4096;

impl State {
    /// The [`State::live_extents`] of the first [`PAGE_PACKS`] of these packs.
    pub fn live_extents_in(
        &self,
        set: SetId,
        tables: &[(PackId, Vec<Entry>)],
    ) -> Result<Vec<LiveExtents>> {
        tables
            .iter()
            .take(PAGE_PACKS)
            .map(|(id, table)| self.live_extents(set, *id, table))
            .collect()
    }

    /// The live values of a pack, given its table of contents. It reads one row for each value that
    /// the pack ever had.
    pub fn live_extents(&self, set: SetId, id: PackId, entries: &[Entry]) -> Result<LiveExtents> {
        let Some(row) = self.view.get(&rows::pack(set, id))? else {
            return Ok(LiveExtents::default());
        };
        let (pack, unlisted): (Pack, Unlisted) = rows::decode(&row)?;
        let is_inside = |extent: &Extent| (extent.set, extent.pack) == (set, id);
        let mut found = Vec::new();
        for (name, offset) in entries.iter().take(MAX_ENTRIES) {
            let is_listed = |extent: &Extent| is_inside(extent) && extent.offset == *offset;
            let value = self.stored_as(name)?;
            found.extend(
                value.iter().flat_map(|value| LiveExtent::matching(name, value, is_listed)),
            );
        }
        match unlisted.clone() {
            Unlisted::Nothing | Unlisted::Versions { whole: None, .. } => {}
            Unlisted::Whole(name) | Unlisted::Versions { whole: Some(name), .. } => {
                let value = self.stored_as(&name)?;
                found.extend(
                    value.iter().flat_map(|value| LiveExtent::matching(&name, value, is_inside)),
                );
            }
            Unlisted::Appends { first, count } => {
                let table = ByPosition::Appends;
                let end = first.saturating_add(count.into());
                for row in self.view.scan(&table.key(first), &table.key(end)) {
                    let (key, row) = row?;
                    found.extend(LiveExtent::matching(
                        &rows::name_in(&key)?,
                        &rows::decode(&row)?,
                        is_inside,
                    ));
                }
            }
        }
        let in_order = |mut found: Vec<LiveExtent>| {
            found.sort_by_key(|live| live.extent.offset);
            found.dedup_by_key(|live| live.extent.offset);
            let found_bytes = found.iter().map(|live| u64::from(live.extent.len)).sum();
            let missing_bytes = u64::from(pack.live_bytes).saturating_sub(found_bytes);
            LiveExtents { found, missing_bytes }
        };
        let mut live_extents = in_order(found);
        if live_extents.missing_bytes > 0 {
            let names = entries.iter().take(MAX_ENTRIES).map(|entry| &entry.0);
            let mut seen = BTreeSet::new();
            for name in names.chain(unlisted.whole()).filter(|name| seen.insert(rows::value(name)))
            {
                for value in self.versions_under(name, &unlisted)? {
                    live_extents.found.extend(LiveExtent::matching(name, &value, is_inside));
                }
            }
            live_extents = in_order(live_extents.found);
        }
        let retained = &self.meta.retained;
        if live_extents.missing_bytes > 0 && retained.kept_from < retained.kept_to {
            let names = entries.iter().take(MAX_ENTRIES).map(|entry| &entry.0);
            for (name, value) in self.kept_under(names, &unlisted)? {
                live_extents.found.extend(LiveExtent::matching(&name, &value, is_inside));
            }
            live_extents = in_order(live_extents.found);
        }
        if live_extents.missing_bytes > 0 && retained.has_part_gc() {
            // A deleted value that waits for part GC is stored as a part, so the table's name for
            // it is stale.
            let newest = rows::part(UploadId::MAX - (retained.part_gc_to - 1), 0);
            let end = rows::after_parts(UploadId::MAX - retained.part_gc_from);
            live_extents.found.extend(page(self.view.scan(&newest, &end), is_inside)?.0);
            live_extents = in_order(live_extents.found);
        }
        Ok(live_extents)
    }

    fn stored_as(&self, name: &Name) -> Result<Option<Value>> {
        Ok(versions::locate(self.view(), name)?.map(|(_, value)| value))
    }

    /// The row of a pack, if it is live.
    pub fn pack(&self, set: SetId, id: PackId) -> Result<Option<Pack>> {
        self.view.get(&rows::pack(set, id))?.map(|row| rows::decode(&row)).transpose()
    }

    /// One page of a search of the whole index for the extents in some packs, from the row `from`
    /// onwards. This is the last resort, for packs whose tables of contents are wrong.
    pub fn search(&self, packs: &BTreeSet<PackId>, from: &[u8]) -> Result<Page> {
        let tables = rows::VALUES.into_iter().filter(|&(_, end)| from < end);
        let values = tables.flat_map(|(start, end)| self.view.scan(start.max(from), end));
        page(values, |extent| packs.contains(&extent.pack))
    }

    /// One page of the values that have a wanted extent, from the cursor `from` onwards.
    pub fn values_with(&self, is_wanted: impl Fn(&Extent) -> bool, from: &[u8]) -> Result<Values> {
        let [kept, _versions, appends, parts, _objects] = rows::VALUES;
        let (mut found, mut seen) = (Vec::new(), 0);
        for row in self.sweep(&[kept, appends, parts], from, SEARCH_EXTENTS) {
            let row = row?;
            if seen >= SEARCH_EXTENTS {
                return Ok((found, Some(cursor_at(&row)?)));
            }
            let (key, row) = row;
            let value: Value = rows::decode(&row)?;
            seen += value.extents.len().max(1);
            if value.extents.iter().any(&is_wanted) {
                found.push((rows::name_in(&key)?, value));
            }
        }
        Ok((found, None))
    }

    /// Whether each of these extents still belongs to its value.
    pub fn in_place(&self, live_extents: &[LiveExtent]) -> Result<Vec<bool>> {
        let is_in_place = |LiveExtent { name, extent, .. }: &LiveExtent| {
            Ok(self.stored_as(name)?.is_some_and(|value| value.extents.contains(extent)))
        };
        live_extents.iter().map(is_in_place).collect()
    }
}

/// What one page of a search has found, and the row at which the next begins.
type Page = (Vec<LiveExtent>, Option<Vec<u8>>);
/// The same, with whole values.
type Values = (Vec<(Name, Value)>, Option<Vec<u8>>);

fn page(
    values: impl Iterator<Item = Result<Row>>,
    is_wanted: impl Fn(&Extent) -> bool + Copy,
) -> Result<Page> {
    let mut found = Vec::new();
    let mut seen = 0;
    for row in values {
        let (key, row) = row?;
        if seen >= SEARCH_EXTENTS || found.len() >= MAX_ENTRIES {
            return Ok((found, Some(key.into())));
        }
        let value: Value = rows::decode(&row)?;
        seen += value.extents.len().max(1);
        if value.extents.iter().any(is_wanted) {
            found.extend(LiveExtent::matching(&rows::name_in(&key)?, &value, is_wanted));
        }
    }
    Ok((found, None))
}
