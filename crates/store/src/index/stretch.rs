//! Dividing a compaction into ranges of keys that can be merged side by side.

use std::ops::Range;

use bytes::Bytes;

use super::plan::Job;
use super::run::Run;
use super::table::Table;

/// A stretch merges about this many tables' worth. Its last table is seldom full.
const TABLES_IN_STRETCH: u64 = 2;

/// A part of a compaction. It never ends inside a table of the level.
pub struct Stretch {
    /// It takes the keys of the upper runs from this one on.
    pub from: Bytes,
    /// And before this one, unless it is the last.
    pub to: Option<Bytes>,
    /// The tables of the level that it rewrites or keeps.
    pub tables: Range<usize>,
}

/// The next stretches of `rest`, up to one for each lane. There are none if it has too little to
/// share, or if they might not fit in `room_bytes`.
pub fn divide(
    rest: &Stretch,
    job: &Job,
    lower: &Run,
    lanes: usize,
    table_bytes: u64,
    room_bytes: u64,
) -> Option<Vec<Stretch>> {
    // The tables that will be read, by their first keys.
    let mut inputs: Vec<&Table> = Vec::new();
    for table in job.upper.iter().flat_map(|run| run.tables_from(&rest.from)) {
        let below = lower.overlapping(table.first_key().max(&rest.from), table.last_key());
        inputs.extend(below.iter().chain([table]).map(|table| &**table));
    }
    inputs.sort_unstable_by_key(|table| (table.first_key(), table.id()));
    inputs.dedup_by_key(|table| table.id());
    let input_bytes: u64 = inputs.iter().map(|table| table.file_bytes()).sum();

    let (mut from, mut first) = (rest.from.clone(), rest.tables.start);
    let (mut stretches, mut bytes) = (Vec::new(), 0);
    for table in inputs {
        let cut = &table.contents.first_key;
        let end = lower.len() - lower.tables_from(cut).len();
        let is_between_tables = lower.get(end).is_none_or(|next| cut <= next.first_key());
        let is_due = bytes / TABLES_IN_STRETCH >= table_bytes && *cut > from && end >= first;
        if is_due && is_between_tables {
            stretches.push(Stretch { from, to: Some(cut.clone()), tables: first..end });
            (from, first, bytes) = (cut.clone(), end, 0);
        }
        bytes += table.contents.raw_bytes;
    }
    stretches.push(Stretch { from, to: None, tables: first..lower.len() });
    stretches.truncate(lanes);
    (stretches.len() > 1 && input_bytes <= room_bytes).then_some(stretches)
}
