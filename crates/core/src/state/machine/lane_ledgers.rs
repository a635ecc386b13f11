//! Writing the rows that keys share, once a run's writes are decided: history in lanes by entry, and
//! the pack table in lanes by pack.

use std::mem;
use std::sync::Arc;

use shardwright_api::{Op, Writer};

use super::PackChanges;
use super::lane_fork::{Base, spans_lanes};
use super::lane_keys::Decided;
use super::lane_run::Admitted;
use super::write_ids::NewId;
use crate::model::ids::{BatchId, Serial, SetId};
use crate::model::index::Result;
use crate::model::record::{RECORD_EXTENTS, Record};
use crate::model::row_map::RowMap;
use crate::model::session::Outcome;
use crate::model::set::{Set, Size};
use crate::model::stamps::Stamps;

/// One lane's part of that work.
pub(super) enum Part<'a> {
    History(&'a [Admitted<'a>]),
    /// The packs of the lane with this number, given the serial that each entry's follow.
    Packs(usize, &'a [Serial]),
}

/// What such a lane has done.
#[derive(Default)]
pub(super) struct Ledger {
    pub(super) changes: RowMap,
    pub(super) history_bytes: u64,
    pub(super) ops: Vec<Op>,
    pub(super) ids: Vec<NewId>,
    /// For each entry, unless all are as expected.
    pub(super) outcomes: Vec<Outcome>,
    /// For each entry, if there is a running hash.
    pub(super) absorbed: Vec<Vec<u8>>,
    pub(super) packs: PackChanges,
    /// By how much each set has grown. The numbers wrap.
    pub(super) growth: Vec<(SetId, Size)>,
}

impl Part<'_> {
    pub(super) fn write(self, base: &Base, all: &[Admitted], decided: &Decided) -> Result<Ledger> {
        match self {
            Part::History(entries) => write_history(base, entries, decided),
            Part::Packs(lane, serials) => write_packs(base, all.iter().zip(serials), decided, lane),
        }
    }
}

fn write_history(base: &Base, entries: &[Admitted], decided: &Decided) -> Result<Ledger> {
    let (mut fork, mut ledger, mut ops) = (base.fork(), Ledger::default(), Vec::new());
    fork.buffer.reserve(2 * entries.len());
    for entry in entries {
        let done = decided.of(entry);
        // Beyond that, a value's fate depends on the writes before it.
        if done.clone().map(|it| it.freed_extents).sum::<usize>() >= RECORD_EXTENTS {
            return Err(spans_lanes());
        }
        if !decided.is_as_expected {
            ledger.outcomes.push(Outcome::of(done.clone().map(|it| it.result)));
        }
        let (mut stamps, writes) = match entry.record {
            Record::Batch(batch) => (Stamps::at(entry.time_ms), &batch.writes[..]),
            Record::Expire(expiry) => (Stamps::of(Writer::Expiry, expiry.date_ms()), &[][..]),
            _ => (Stamps::at(0), &[][..]),
        };
        for (at, step) in done.enumerate() {
            if let Some(write) = writes.get(at) {
                stamps.attribute_from(ops.len(), write.action.writer());
            }
            ops.extend(step.op.clone());
            ledger.ids.extend(step.id);
            fork.absorbed.extend(&step.absorbed);
        }
        fork.meta.position = decided.positions[entry.numbers.end];
        fork.add_history(&ops, Some(stamps));
        ledger.ops.append(&mut ops);
        ledger.absorbed.extend(fork.meta.backups.point.map(|_| mem::take(&mut fork.absorbed)));
    }
    ledger.changes = base.join(fork, |meta, base| {
        ledger.history_bytes = meta.retained.history_bytes - base.retained.history_bytes;
        (meta.position, meta.retained.history_bytes) = (base.position, base.retained.history_bytes);
    })?;
    Ok(ledger)
}

/// A pack's row ends the same in whichever order its extents are freed.
fn write_packs<'a>(
    base: &Base,
    entries: impl Iterator<Item = (&'a Admitted<'a>, &'a Serial)>,
    decided: &Decided,
    lane: usize,
) -> Result<Ledger> {
    let lanes = base.machine.lanes.count;
    // The lowest bits of a session's numbers may all be the same.
    let spread = |BatchId { session, sequence }| session.0 ^ sequence ^ sequence >> 8;
    let is_own = |batch| spread(batch) as usize % lanes == lane;
    let (mut fork, sets) = (base.fork(), &base.machine.meta.sets);
    fork.deferred = None;
    fork.buffer.reserve(decided.positions.len() / lanes);
    let empty = Set::founded(fork.meta.numbering.last().shape);
    let sized =
        sets.iter().map(|(&id, set)| (id, Arc::new(Set { size: set.size, ..empty.clone() })));
    fork.meta.sets = sized.collect();
    for (entry, &last_serial) in entries.filter(|(entry, _)| entry.batch.is_some_and(is_own)) {
        if let Record::Batch(batch) = entry.record {
            fork.meta.position = decided.positions[entry.numbers.start];
            fork.set(batch.set).expect("it has a session").last_serial = last_serial;
            fork.add_packs(batch, entry.time_ms);
        }
    }
    let freed = decided.lanes.iter().flat_map(|lane| &lane.freed);
    fork.free(&Vec::from_iter(freed.filter(|extent| is_own(extent.pack.batch)).copied()))?;

    let mut ledger = Ledger { packs: mem::take(&mut fork.packs), ..Ledger::default() };
    for ((id, now), before) in mem::take(&mut fork.meta.sets).into_iter().zip(sets.values()) {
        let packs = now.size.packs.wrapping_sub(before.size.packs);
        let live_bytes = now.size.live_bytes.wrapping_sub(before.size.live_bytes);
        ledger.growth.push((id, Size { packs, live_bytes }));
    }
    ledger.changes = base.join(fork, |meta, base| meta.position = base.position)?;
    Ok(ledger)
}
