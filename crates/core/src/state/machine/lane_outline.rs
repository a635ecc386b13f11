//! Which entries may be decided in lanes by key.
//!
//! A *run* is a sequence of entries in which no write depends on a write to another key, except for its
//! position. Any other entry is applied in its turn, on one thread, with all rows before it. **So a rule
//! that spans keys needs only to be left out of [`steps`].**

use hashbrown::HashTable;
use shardwright_api::{Command, Name};

use super::dates;
use super::{Committed, Machine, Payload};
use crate::flaws::Flaw;
use crate::model::id_page::IdClock;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::record::{Action, Batch, Expiry, Record};
use crate::model::row_map;
use crate::model::rows::{self, ByKey};
use crate::model::schedule::ExpiryTarget;

pub(super) struct Decoded<'a> {
    pub(super) entry: &'a Committed,
    pub(super) payload: Option<Payload>,
    /// Its writes, if it may be part of a run.
    pub(super) steps: Option<Vec<Step>>,
}

/// All that the serial thread needs to know of a write, or of a key that has expired.
pub(super) struct Step {
    /// The checksum of its key. Keys that share a tombstone share this too.
    pub(super) key: u64,
    /// Whether it is expected to take a position.
    pub(super) takes_position: bool,
    /// Hashes of its id and its series.
    id: Option<u64>,
    series: Option<u64>,
}

impl Decoded<'_> {
    pub(super) fn new(entry: &Committed) -> Decoded<'_> {
        let payload = entry.payload();
        let steps = if let Some(Payload::Record(record)) = &payload { steps(record) } else { None };
        Decoded { entry, payload, steps }
    }

    pub(super) fn record(&self) -> Option<&Record> {
        match self.payload.as_ref()? {
            Payload::Record(record) | Payload::Earlier(_, record) => Some(record),
            Payload::Empty | Payload::Membership(_) => None,
        }
    }
}

fn steps(record: &Record) -> Option<Vec<Step>> {
    match record {
        Record::Batch(Batch { ordered: Some(time), .. })
        | Record::Expire(Expiry { ordered: Some(time), .. })
            if dates::is_unsure(*time) =>
        {
            None
        }
        Record::Batch(batch) if batch.ordered.is_some() && batch.is_valid() => {
            batch.writes.iter().map(|write| step(&write.action)).collect()
        }
        Record::Expire(expiry) if expiry.rule.target != ExpiryTarget::Upload => {
            let row = |key| ByKey::Objects.start(&expiry.rule.bucket, key);
            Some(expiry.keys.iter().map(|(key, _)| Step::new(&row(key), true)).collect())
        }
        Record::Watermarks(..) | Record::Release(..) => Some(Vec::new()),
        _ => None,
    }
}

fn step(action: &Action) -> Option<Step> {
    match action {
        Action::Client(command) => step_of_command(command),
        Action::Move { name: Name::Key(key) | Name::Versioned { key, .. }, .. } => {
            Some(Step::new(&rows::object(key), false))
        }
        _ => None,
    }
}

fn step_of_command(command: &Command) -> Option<Step> {
    match command {
        Command::Put { key, .. } | Command::Delete { key, .. } | Command::Version { key, .. } => {
            Some(Step::new(&rows::object(key), true))
        }
        Command::Limited { by, .. } if by.as_restorer().is_some() => None,
        Command::Limited { command, .. } => step_of_command(command),
        Command::Disown { key } => Some(Step::new(&rows::object(key), false)),
        Command::Once { id, command } | Command::Sealed { id, command, .. } => Some(Step {
            id: Some(row_map::hash(&id.digest)),
            series: id.series.map(|series| row_map::hash(&series)),
            ..step_of_command(command).filter(|inner| inner.id.is_none())?
        }),
        _ => None,
    }
}

impl Step {
    fn new(row: &[u8], takes_position: bool) -> Step {
        Step { key: rows::object_checksum(row), takes_position, id: None, series: None }
    }

    /// `number` counts the steps of its run.
    pub(super) fn lane(&self, number: usize, lanes: usize) -> usize {
        let by = if Flaw::SplitKeyAmongLanes.is_planted() { number } else { self.key as usize };
        by % lanes
    }
}

impl Machine {
    /// How many of the next entries form a run.
    pub(super) fn run_length(&mut self, entries: &[Decoded]) -> Result<usize> {
        let clock = self.id_clock()?;
        let oldest_id_ms = self.oldest_id_ms()?.unwrap_or(clock.at(self.meta.passed_ms));
        let meta = &self.meta;
        let is_usual = !meta.follows(Old::OneLane)
            && meta.losses.replays == 0
            && meta.term < meta.lineage.next_era()
            && meta.retained.skipped_before <= meta.position + 1
            && self.tail.is_none();
        let (mut passed_ms, mut ids) = (meta.passed_ms, meta.write_ids.end - meta.write_ids.start);
        // An id may occur only once, and a series only with one key.
        let mut claims: HashTable<(u64, u64)> = HashTable::with_capacity(entries.len().min(4096));
        let mut claim = |hash: u64, owner: u64| {
            let claimed = claims.entry(hash, |it| it.0 == hash, |it| it.0).or_insert((hash, owner));
            claimed.get().1 == owner
        };
        let joins = |it: &&Decoded| {
            let Some(steps) = it.steps.as_ref().filter(|_| is_usual && it.entry.term == meta.term)
            else {
                return false;
            };
            if let Some(Record::Batch(Batch { ordered: Some(time), .. })) = it.record() {
                let before_ms = passed_ms;
                dates::note_time(&mut passed_ms, *time);
                // The time may move less, since some batches may not be admitted.
                let age_at = |passed_ms| clock.at(passed_ms).abs_diff(oldest_id_ms);
                let age_ms = age_at(passed_ms).max(age_at(meta.passed_ms));
                if passed_ms < before_ms
                    || !meta.follows(Old::IdsAgeByLeaps)
                        && IdClock::is_leap(meta.passed_ms, passed_ms)
                    || meta.tombstones > 0
                        && self.are_tombstones_due(meta.tombstones_from_ms, passed_ms)
                    || self.ids_to_forget(age_ms, ids, 1, false) > 0
                {
                    return false;
                }
            }
            steps.iter().all(|step| {
                ids += u64::from(step.id.is_some());
                step.id.is_none_or(|id| claim(id, ids))
                    && step.series.is_none_or(|series| claim(series, step.key))
            })
        };
        Ok(entries.iter().take_while(joins).count())
    }
}
