//! Going through a head and a cluster side by side, a few thousand keys at a time.
//!
//! Whatever is known of a key is a [`Fact`], and the facts are sorted by key. So each *part* has all that
//! concerns its keys, with every version of them, and nothing else of any key is in memory.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shardwright_api::{Position, Tags, Version};

use super::archive::Archive;
use super::survey::{Reading, Readings};
use super::traces::{Trace, Traces};
use crate::format::{Entry, Slot};
use crate::index::Entries;
use crate::sorter::{Cursor, Sorter};

/// A part ends with the key that brings it to this many entries and facts.
const PART_ITEMS: usize = 8192;

/// Facts, under their append or their [whole key](Slot::whole_key).
pub type Facts = Sorter<Slot, Fact>;

#[derive(Serialize, Deserialize)]
pub enum Fact {
    /// The cluster has this value or marker.
    Own(Version, Tags),
    /// It cannot read the value at this position.
    Lost(Position),
    /// The head lacks this value.
    Lacking(Version),
    Trace(Trace),
    /// The first survey has read this of the value at a position.
    Read(Position, Reading),
    /// That found this current value, under a key that is named as kept.
    Before(Version),
    Kept(Slot),
    Missing(Slot),
}

/// All that is known of some appends and keys.
#[derive(Default)]
pub struct Part {
    /// The versions of both sides, in no order.
    pub archive: Archive,
    pub entries: BTreeMap<Slot, Entry>,
    pub values: BTreeMap<Slot, Version>,
    pub lost: BTreeSet<Position>,
    pub lacking: Vec<Version>,
    pub traces: Traces,
    pub earlier: Earlier,
}

/// What the restore has found and told of them, before it surveys them again.
#[derive(Default)]
pub struct Earlier {
    pub readings: Readings,
    /// The current values that the cluster had, under the keys that are named as kept.
    pub before: BTreeMap<Slot, Version>,
    pub kept: BTreeSet<Slot>,
    pub missing: BTreeSet<Slot>,
}

pub struct Parts {
    pub entries: Entries,
    pub facts: Cursor<Slot, Fact>,
}

impl Parts {
    pub async fn next(&mut self) -> Result<Option<Part>> {
        let (mut part, mut items, mut last) = (Part::default(), 0, None);
        loop {
            let (entry, fact) = (self.entries.peek(), self.facts.peek());
            let Some(slot) = entry.into_iter().chain(fact).min() else { break };
            if last.as_ref().is_some_and(|last| slot.whole_key() != *last) {
                break;
            }
            items += 1;
            if items == PART_ITEMS {
                last = Some(slot.whole_key());
            }
            if entry == Some(slot) {
                match self.entries.next().await? {
                    Some((Slot::Version(key, _), entry)) => {
                        part.archive.entry(key).or_default().push_head(entry)
                    }
                    other => part.entries.extend(other),
                }
            } else if let Some((slot, fact)) = self.facts.next().await? {
                part.add(slot, fact);
            }
        }
        Ok((items > 0).then_some(part))
    }
}

impl Part {
    fn add(&mut self, slot: Slot, fact: Fact) {
        let Part { archive, values, lost, lacking, traces, earlier, .. } = self;
        match fact {
            Fact::Own(version, tags) => {
                traces.tags.extend((!tags.is_empty()).then_some((version.position, tags)));
                match Slot::of(&version) {
                    Slot::Version(key, _) => archive.entry(key).or_default().own.push(version),
                    slot => _ = values.insert(slot, version),
                }
            }
            Fact::Lost(position) => _ = lost.insert(position),
            Fact::Lacking(version) => lacking.push(version),
            Fact::Trace(trace) => slot.key().into_iter().for_each(|key| traces.note(key, &trace)),
            Fact::Read(position, reading) => _ = earlier.readings.insert(position, reading),
            Fact::Before(version) => _ = earlier.before.insert(slot, version),
            Fact::Kept(slot) => _ = earlier.kept.insert(slot),
            Fact::Missing(slot) => _ = earlier.missing.insert(slot),
        }
    }
}
