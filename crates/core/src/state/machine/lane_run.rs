//! The serial thread's part in applying a [run](super::lane_outline) in lanes.

use std::ops::Range;
use std::sync::Arc;

use shardwright_api::Op;

use super::lane_fork::{Base, spans_lanes};
use super::lane_keys::{self, Decided};
use super::lane_ledgers::{Ledger, Part};
use super::lane_outline::{Decoded, Step};
use super::{Machine, PackChanges, dates};
use crate::model::ids::{BatchId, Serial};
use crate::model::index::{Result, View};
use crate::model::meta::ClusterMeta;
use crate::model::record::{Batch, Record};
use crate::model::session::Outcome;

/// An entry whose writes are to be applied, with what they need to know of the entries before it.
pub(super) struct Admitted<'a> {
    pub(super) index: u64,
    pub(super) record: &'a Record,
    pub(super) steps: &'a [Step],
    /// The numbers of its steps in the run.
    pub(super) numbers: Range<usize>,
    pub(super) passed_ms: u64,
    /// This and the next are for batches.
    pub(super) batch: Option<BatchId>,
    pub(super) time_ms: u64,
}

/// A run that has changed nothing yet.
struct Prepared<'a> {
    meta: ClusterMeta,
    entries: Vec<Admitted<'a>>,
    decided: Decided,
    ledgers: Vec<Ledger>,
}

impl Machine {
    /// Returns `false`, and has changed nothing, if the run must be applied serially after all.
    pub(super) fn apply_run(
        &mut self,
        run: &[Decoded],
        show: &mut dyn FnMut(&[Op]),
    ) -> Result<bool> {
        self.id_table()?;
        let view = self.view();
        // If the index has failed, the serial thread will find that too.
        let Ok(Prepared { meta, entries, decided, mut ledgers }) = self.prepare(run, view) else {
            return Ok(false);
        };
        let before = std::mem::replace(&mut self.meta, meta);
        self.store(&decided, &mut ledgers)?;
        self.finish_entries(&entries, &decided, &mut ledgers)?;
        self.steps_in_lanes += decided.positions.len() as u64 - 1;
        ledgers.iter().for_each(|ledger| show(&ledger.ops));
        let (mut lanes, mut before) = (decided.lanes.into_iter(), Some(before));
        self.lanes.map(ledgers.into_iter().map(|it| (it, lanes.next(), before.take())), drop);
        Ok(true)
    }

    fn prepare<'a>(&self, run: &'a [Decoded], view: Arc<dyn View>) -> Result<Prepared<'a>> {
        let mut clerk = Machine::new(self.index.clone(), self.meta.clone(), view.clone());
        let base = Base::new(self, view);
        let decide = |entries: Vec<Admitted<'a>>| {
            let decided = lane_keys::decide(&base, &entries, self.meta.position);
            (entries, decided)
        };
        // The lanes start on the guess that every batch is admitted.
        let ((mut entries, mut decided), serials) = self.lanes.both(
            || decide(self.line_up(run.iter())),
            || run.iter().map(|it| clerk.admit_entry(it)).collect::<Result<Vec<_>>>(),
        );
        let serials = serials?;
        if serials.contains(&None) {
            let admitted = run.iter().zip(&serials).filter_map(|(it, serial)| serial.map(|_| it));
            (entries, decided) = decide(self.line_up(admitted));
        }
        let (decided, serials) = (decided?, Vec::from_iter(serials.into_iter().flatten()));
        let mut tombstones = decided.lanes.iter().filter_map(|lane| lane.tombstones);
        if tombstones.any(|(_, from_ms)| self.are_tombstones_due(from_ms, clerk.meta.passed_ms))
            || !self.are_quotas_settled(&decided.lanes)?
        {
            return Err(spans_lanes());
        }
        let history = entries.chunks(entries.len() / self.lanes.count + 1).map(Part::History);
        let parts = (0..self.lanes.count).map(|lane| Part::Packs(lane, &serials)).chain(history);
        let ledgers = self.lanes.map(parts, |part| part.write(&base, &entries, &decided));
        let ledgers = ledgers.into_iter().collect::<Result<_>>()?;
        Ok(Prepared { meta: clerk.meta, entries, decided, ledgers })
    }

    /// Dates these entries, and numbers their steps.
    fn line_up<'a>(&self, admitted: impl Iterator<Item = &'a Decoded<'a>>) -> Vec<Admitted<'a>> {
        let (mut passed_ms, mut end) = (self.meta.passed_ms, 0);
        Vec::from_iter(admitted.map(|it| {
            let (record, steps) = it.record().zip(it.steps.as_deref()).expect("it is in a run");
            let (mut batch, mut time_ms) = (None, 0);
            if let Record::Batch(Batch { id, ordered: Some(time), .. }) = *record {
                (batch, time_ms) = (Some(id), dates::note_time(&mut passed_ms, time));
            }
            let numbers = end..end + steps.len();
            end = numbers.end;
            Admitted { index: it.entry.index, record, steps, numbers, passed_ms, batch, time_ms }
        }))
    }

    /// Settles an entry's session, covers, time and serials. A batch gets the outcome that is expected
    /// of it. Returns `None` if it is not admitted, and otherwise the serial that its packs follow.
    fn admit_entry(&mut self, it: &Decoded) -> Result<Option<Serial>> {
        let (record, steps) = it.record().zip(it.steps.as_deref()).expect("it is in a run");
        self.begin_entry(it.entry.index, it.entry.term, self.meta.format, Some(record))?;
        match record {
            Record::Batch(batch) => {
                return Ok(self.admit(batch).map(|_| self.expect(batch, steps)));
            }
            Record::Expire(_) if self.voids_expiry() => return Err(spans_lanes()),
            Record::Expire(_) => self.meta.position += steps.len() as u64,
            _ => self.apply_record(record.clone())?,
        }
        Ok(Some(Serial(0)))
    }

    fn expect(&mut self, batch: &Batch, steps: &[Step]) -> Serial {
        dates::note_time(&mut self.meta.passed_ms, batch.ordered.expect("it is in a run"));
        let results = steps.iter().map(|step| {
            self.meta.position += u64::from(step.takes_position);
            Ok(self.meta.position)
        });
        let outcome = Outcome::Applied(results.collect());
        self.give_outcome(batch, outcome);
        let last = &mut self.set(batch.set).expect("it has a session").last_serial;
        std::mem::replace(last, Serial(last.0 + batch.packs.len() as u64))
    }

    /// Writes the lanes' rows to the index, and adds up their counts.
    fn store(&mut self, decided: &Decided, ledgers: &mut [Ledger]) -> Result<()> {
        let packs = Vec::from_iter(ledgers.iter_mut().map(|it| std::mem::take(&mut it.packs)));
        let (index, lanes, ledgers) = (self.index.clone(), self.lanes.clone(), &*ledgers);
        let write_rows = || {
            let of_keys = decided.lanes.iter().map(|lane| &lane.changes);
            let changes = of_keys.chain(ledgers.iter().map(|ledger| &ledger.changes));
            let mut rows = Vec::with_capacity(changes.clone().map(|it| it.insertions()).sum());
            changes.for_each(|it| rows.extend(it.since(0)));
            index.write_rows(&rows);
        };
        let mut all_packs = std::mem::take(&mut self.packs);
        let add_packs =
            || all_packs.append(&mut PackChanges::from_iter(packs.into_iter().flatten()));
        let add_ids = || ledgers.iter().try_for_each(|ledger| self.add_ids(&ledger.ids));
        let ((), ((), added)) = lanes.both(write_rows, || lanes.both(add_packs, add_ids));
        added?;
        self.packs = all_packs;
        self.view();

        for lane in &decided.lanes {
            lane.usage.iter().for_each(|(bucket, &change)| self.change_usage(bucket, change));
            if let Some((more, from_ms)) = lane.tombstones {
                self.meta.tombstones = self.meta.tombstones.wrapping_add_signed(more);
                self.meta.tombstones_from_ms = self.meta.tombstones_from_ms.min(from_ms);
            }
        }
        for ledger in ledgers {
            self.meta.retained.history_bytes += ledger.history_bytes;
            for &(set, growth) in &ledger.growth {
                let size = &mut self.set(set).expect("no run removes a set").size;
                size.packs = size.packs.wrapping_add(growth.packs);
                size.live_bytes = size.live_bytes.wrapping_add(growth.live_bytes);
            }
        }
        self.save_usage()
    }

    /// Does what is left to do for each entry in turn. Usually that is nothing.
    fn finish_entries(
        &mut self,
        entries: &[Admitted],
        decided: &Decided,
        ledgers: &mut [Ledger],
    ) -> Result<()> {
        let outcomes = ledgers.iter_mut().flat_map(|ledger| ledger.outcomes.drain(..));
        for (entry, outcome) in entries.iter().zip(outcomes) {
            if let Record::Batch(batch) = entry.record {
                let session = self.session(batch.set, batch.id.session).expect("no run closes one");
                session.amend(batch.id.sequence, outcome);
            }
        }
        let absorbed = ledgers.iter().flat_map(|ledger| &ledger.absorbed);
        for (entry, absorbed) in entries.iter().zip(absorbed) {
            self.meta.position = decided.positions[entry.numbers.end];
            self.absorbed.extend(absorbed);
            self.extend_running_hash()?;
        }
        self.meta.position = *decided.positions.last().expect("one precedes the first step");
        for entry in entries.iter().filter(|entry| entry.batch.is_none()) {
            if let Record::Expire(expiry) = entry.record {
                self.reschedule_scanned(expiry)?;
            }
        }
        Ok(())
    }
}
