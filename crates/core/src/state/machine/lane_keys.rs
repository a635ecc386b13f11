//! Deciding a run's writes in lanes by key.
//!
//! A write's rows hold its position, which depends on the verdicts of all earlier writes. So the lanes
//! guess that none is refused. If one is, they start again with the verdicts that they found, and with
//! their rows now cached. Once the verdicts bear the guess out, each write has had the very rows and
//! position that it would have had on one thread.

use std::collections::BTreeMap;
use std::mem;

use shardwright_api::{Op, Position, Receipt, Refusal};

use super::buckets::UsageChange;
use super::lane_fork::{Base, Deferred, spans_lanes};
use super::lane_run::Admitted;
use super::quotas::Demand;
use super::write_ids::NewId;
use super::writes::Incoming;
use crate::model::index::Result;
use crate::model::record::Record;
use crate::model::row_map::RowMap;
use crate::model::rows::Extent;

/// A verdict seldom depends on a position, so the second guess is nearly always right.
const GUESSES: usize = 3;
/// Each thread has this many lanes of keys, so that a slow one holds the others up less.
const LANES_PER_THREAD: usize = 2;

pub(super) struct Decided {
    pub(super) lanes: Vec<Lane>,
    /// For each step, its lane and its place there.
    places: Vec<(usize, usize)>,
    /// The last position before each step, and after the last step.
    pub(super) positions: Vec<Position>,
    /// Whether each write got the result that its session was given in advance.
    pub(super) is_as_expected: bool,
}

/// What one lane has done.
#[derive(Default)]
pub(super) struct Lane {
    done: Vec<Done>,
    /// The steps for which the guess was wrong.
    misjudged: Vec<usize>,
    has_other_results: bool,
    pub(super) changes: RowMap,
    pub(super) freed: Vec<Extent>,
    pub(super) usage: BTreeMap<String, UsageChange>,
    pub(super) demands: BTreeMap<String, Demand>,
    /// If it has changed any tombstones: how many more there are, and the bound on their dates.
    pub(super) tombstones: Option<(i64, u64)>,
}

/// What one step has done, beside changing rows.
pub(super) struct Done {
    pub(super) result: std::result::Result<Receipt, Refusal>,
    pub(super) op: Option<Op>,
    pub(super) id: Option<NewId>,
    pub(super) absorbed: Vec<u8>,
    pub(super) freed_extents: usize,
}

impl Decided {
    pub(super) fn of(&self, entry: &Admitted) -> impl Iterator<Item = &Done> + Clone {
        self.places[entry.numbers.clone()].iter().map(|&(lane, at)| &self.lanes[lane].done[at])
    }
}

/// Decides these entries, which follow the position `last`.
pub(super) fn decide(base: &Base, entries: &[Admitted], last: Position) -> Result<Decided> {
    let threads = &base.machine.lanes;
    let mut jobs = vec![Vec::new(); threads.count * LANES_PER_THREAD];
    let (mut places, mut guess) = (Vec::new(), Vec::new());
    for entry in entries {
        for (step, number) in entry.steps.iter().zip(entry.numbers.clone()) {
            let lane = step.lane(number, jobs.len());
            places.push((lane, jobs[lane].len()));
            jobs[lane].push((entry, number));
            guess.push(step.takes_position);
        }
    }
    for attempt in 0..GUESSES {
        let mut positions = vec![last];
        guess
            .iter()
            .for_each(|&takes| positions.push(positions[positions.len() - 1] + u64::from(takes)));
        let lanes = threads.map(&jobs, |steps| decide_lane(base, steps, &positions));
        let lanes = lanes.into_iter().collect::<Result<Vec<_>>>()?;
        if lanes.iter().all(|lane| lane.misjudged.is_empty()) {
            let is_as_expected = attempt == 0 && !lanes.iter().any(|lane| lane.has_other_results);
            return Ok(Decided { lanes, places, positions, is_as_expected });
        }
        lanes.iter().flat_map(|lane| &lane.misjudged).for_each(|&number| guess[number] ^= true);
    }
    Err(spans_lanes())
}

fn decide_lane(base: &Base, steps: &[(&Admitted, usize)], positions: &[Position]) -> Result<Lane> {
    let (mut fork, mut lane, mut ops) = (base.fork(), Lane::default(), Vec::new());
    fork.buffer.reserve(steps.len() * 3 / 2);
    lane.done.reserve(steps.len());
    for &(entry, number) in steps {
        let (meta, at) = (&mut fork.meta, number - entry.numbers.start);
        (meta.applied, meta.passed_ms, meta.position) =
            (entry.index, entry.passed_ms, positions[number]);
        fork.is_batch_timed = matches!(entry.record, Record::Batch(_));
        let expected = Ok(positions[number + 1].into());
        let result = match entry.record {
            Record::Batch(batch) => {
                let write = &batch.writes[at];
                let set = base.machine.meta.sets.get(&batch.set).ok_or_else(spans_lanes)?;
                let session = set.sessions.get(&batch.id.session).ok_or_else(spans_lanes)?;
                let incoming = Incoming::new(batch, &write.slices, entry.time_ms, session.server);
                fork.apply_write(write.action.clone(), incoming, &mut ops)?
            }
            Record::Expire(expiry) => {
                fork.delete_expired(expiry, &expiry.keys[at], &mut ops).map(|()| expected)?
            }
            _ => unreachable!("no other record has steps"),
        };
        if fork.meta.position != positions[number + 1] {
            lane.misjudged.push(number);
        }
        lane.has_other_results |= result != expected;
        lane.done.push(Done {
            result,
            op: ops.pop(),
            id: fork.deferred.as_mut().and_then(|deferred| deferred.id.take()),
            absorbed: mem::take(&mut fork.absorbed),
            freed_extents: mem::take(&mut fork.freed_extents),
        });
    }
    lane.usage = mem::take(&mut fork.usage_changes);
    Deferred { freed: lane.freed, demands: lane.demands, .. } =
        fork.deferred.take().unwrap_or_default();
    let more = fork.meta.tombstones.wrapping_sub(base.machine.meta.tombstones).cast_signed();
    let tombstones = (more, fork.meta.tombstones_from_ms);
    lane.changes = base.join(fork, |meta, base| {
        (meta.applied, meta.passed_ms, meta.position) =
            (base.applied, base.passed_ms, base.position);
        (meta.tombstones, meta.tombstones_from_ms) = (base.tombstones, base.tombstones_from_ms);
    })?;
    lane.tombstones = lane.changes.since(0).any(|row| row.key[0] == b'd').then_some(tombstones);
    Ok(lane)
}
