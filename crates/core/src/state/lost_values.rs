//! Finding the values that lie in lost packs, for `shardwright lost`.
//!
//! A pack's table of contents is lost with the pack, so its values can be found only by reading the
//! whole index. That takes one pass, however many packs are lost.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardwright_api::{Key, Name, Pending, Position, Step, UploadId, ValueName, upload_id_text};

use crate::model::ids::PackId;
use crate::model::index::Result;
use crate::model::losses::Fallback;
use crate::model::replays::Replay;
use crate::model::rows::{self, Extent, Value};
use crate::state::read::State;
use crate::state::sweep::cursor_at;

/// A page of the search ends once it has looked at this many extents, or found this many values.
const PAGE_EXTENTS: usize = 4096;
const PAGE_VALUES: usize = 256;

/// What is searched before the keys' values: replays, appends and pending uploads. Each comes before all
/// that its values can become. Parts are reached through their uploads and objects, since a part's own
/// row does not say which key it belongs to.
const TABLES: [(&[u8], &[u8]); 3] = [(b"vk", b"vl"), (b"a", b"b"), (b"u", b"v")];

/// A value that has bytes in some of the packs being searched for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    owner: Owner,
    /// Its length in bytes.
    pub size: u64,
    /// Its extents in those packs. An undecided write has none, since it cannot be read in any case.
    pub extents: Vec<Extent>,
}

/// A [`ValueName`] in a form that postcard can carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Owner {
    Object(Key, Position),
    Part(Key, UploadId, u16),
    Append(Position),
    Version(Key, Position),
}

/// What one page of a search has found, and the cursor of the next page.
pub type Suspects = (Vec<Suspect>, Option<Vec<u8>>);

impl Suspect {
    /// The value's name.
    pub fn name(self) -> ValueName {
        match self.owner {
            Owner::Object(Key { bucket, key }, Position(position)) => {
                ValueName::Object { bucket, key, position }
            }
            Owner::Version(Key { bucket, key }, Position(position)) => {
                ValueName::Version { bucket, key, position }
            }
            Owner::Part(Key { bucket, key }, upload, number) => {
                ValueName::Part { bucket, key, upload_id: upload_id_text(upload), number }
            }
            Owner::Append(Position(position)) => ValueName::Append { position },
        }
    }
}

impl State {
    /// One page of the values that have bytes in a range of packs, from the cursor `from` on. A page
    /// does not end inside an upload, so it may read up to 10,000 rows more than its limit.
    pub fn values_in(&self, packs: &RangeInclusive<PackId>, from: &[u8]) -> Result<Suspects> {
        let mut search = Search { packs, found: Vec::new(), seen_extents: 0 };
        for row in self.sweep(&TABLES, from, PAGE_EXTENTS) {
            let row = row?;
            if search.seen_extents >= PAGE_EXTENTS || search.found.len() >= PAGE_VALUES {
                return Ok((search.found, Some(cursor_at(&row)?)));
            }
            let (key, row) = row;
            match rows::pending_key_in(&key) {
                Some(key) => self.search_upload(&mut search, &key, &rows::decode(&row)?)?,
                None if key.starts_with(b"v") => {
                    self.search_replays(&mut search, rows::decode(&row)?)?
                }
                None => self.search_value(&mut search, &key, &rows::decode(&row)?)?,
            }
        }
        Ok((search.found, None))
    }

    /// The number of each [`Fallback`], and the extents that its write needs. Of several to one row this
    /// has only the last, since the earlier ones matter only if that is undone.
    pub fn fallbacks(&self) -> Result<Vec<(u64, Vec<Extent>)>> {
        let all = PackId::FIRST..=PackId::END;
        let mut search = Search { packs: &all, found: Vec::new(), seen_extents: 0 };
        let (mut rows_seen, mut writes) = (BTreeSet::new(), Vec::new());
        for row in self.view.scan(b"b", b"c") {
            let (key, row) = row?;
            let fallback: Fallback = rows::decode(&row)?;
            let row_key = fallback.row();
            if !rows_seen.insert(row_key.clone()) {
                continue;
            }
            let value = self.view.get(&row_key)?.map(|row| rows::decode(&row)).transpose()?;
            // An object is judged only once the later writes to its parts have been.
            if let Some(Value { layout: Some(layout), .. }) = &value {
                let parts = rows::part(layout.upload, 0)..rows::after_parts(layout.upload);
                if rows_seen.range(parts).next().is_some() {
                    continue;
                }
            }
            let extents = match (value.filter(|value| fallback.applies_to(value)), fallback) {
                (None, _) => Vec::new(),
                (Some(_), Fallback::Move { copy, .. }) => vec![copy],
                (Some(value), _) => self.extents_with_parts(&mut search, &value)?,
            };
            writes.push((rows::fallback_in(&key)?, extents));
        }
        Ok(writes)
    }

    fn extents_with_parts(&self, search: &mut Search, value: &Value) -> Result<Vec<Extent>> {
        let mut extents = search.extents_of(value);
        if let Some(layout) = &value.layout {
            for part in self.parts_of(layout.upload) {
                let (number, part) = part?;
                if layout.contains(number) {
                    extents.extend(search.extents_of(&part));
                }
            }
        }
        Ok(extents)
    }

    fn search_value(&self, search: &mut Search, row_key: &[u8], value: &Value) -> Result<()> {
        let extents = self.extents_with_parts(search, value)?;
        if !extents.is_empty() {
            let owner = match rows::name_in(row_key)? {
                Name::Key(key) => Owner::Object(key, value.info.position),
                Name::Versioned { key, .. } => Owner::Version(key, value.info.position),
                _ => Owner::Append(value.info.position),
            };
            search.found.push(Suspect { owner, size: value.info.size, extents });
        }
        Ok(())
    }

    fn search_upload(&self, search: &mut Search, key: &Key, pending: &Pending) -> Result<()> {
        search.seen_extents += 1;
        if self.is_undecided(key, |replay| replay.step() == Some((pending.upload, None)))? {
            return Ok(());
        }
        for part in self.parts_of(pending.upload) {
            let (number, part) = part?;
            let extents = search.extents_of(&part);
            if !extents.is_empty() {
                let owner = Owner::Part(key.clone(), pending.upload, number);
                search.found.push(Suspect { owner, size: part.info.size, extents });
            }
        }
        Ok(())
    }

    fn search_replays(&self, search: &mut Search, replays: Vec<Replay>) -> Result<()> {
        for replay in replays {
            let held: Option<Value> = self.get(&replay.held_row())?;
            let size = match replay.command.step() {
                Some(Step::Complete { layout, .. }) => {
                    layout.parts().last().map_or(0, |it| it.1.end)
                }
                _ => held.map_or(0, |value| value.info.size),
            };
            let was = replay.positions.first().copied().unwrap_or_default();
            let owner = match (replay.command.key().cloned(), replay.step()) {
                (Some(key), Some((upload, Some(number)))) => Owner::Part(key, upload, number),
                (Some(key), _) => Owner::Object(key, was),
                (None, _) => Owner::Append(was),
            };
            search.found.push(Suspect { owner, size, extents: Vec::new() });
        }
        Ok(())
    }

    fn parts_of(&self, upload: UploadId) -> impl Iterator<Item = Result<(u16, Value)>> {
        self.view.scan(&rows::part(upload, 0), &rows::after_parts(upload)).map(|row| {
            let (key, row) = row?;
            Ok((rows::number_in(&key)?, rows::decode(&row)?))
        })
    }
}

struct Search<'a> {
    packs: &'a RangeInclusive<PackId>,
    found: Vec<Suspect>,
    seen_extents: usize,
}

impl Search<'_> {
    fn extents_of(&mut self, value: &Value) -> Vec<Extent> {
        self.seen_extents += value.extents.len().max(1);
        let wanted = value.extents.iter().filter(|extent| self.packs.contains(&extent.pack));
        wanted.copied().collect()
    }
}
