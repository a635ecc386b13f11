//! Applying expiry's records: deleting what has expired, and updating the schedule of scans.

use shardwright_api::{Condition, Key, Name, Op, Pending, Position, Tags, Versioning, Writer};

use super::Machine;
use super::writes::Incoming;
use crate::model::doubts::Birth;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::record::{Expiry, ScannedRange, Unschedule};
use crate::model::rows::{self, Value};
use crate::model::schedule::{ExpiryRule, ExpiryTarget, JOINED_RUNS, Run, Schedule};
use crate::model::stamps::Stamps;
use crate::model::stored::Format;
use crate::model::versions;

/// The most runs that one record removes from the schedule of a rule that is no longer in force.
const UNSCHEDULED_RUNS: usize = 1024;

impl Machine {
    /// The leader expires nothing during a restore, but may have proposed a record just before it.
    pub(super) fn voids_expiry(&self) -> bool {
        self.meta.format >= Format::V13 && self.meta.backups.is_restore_running()
    }

    pub(super) fn expire(&mut self, mut expiry: Expiry) -> Result<()> {
        if self.voids_expiry() {
            // Its keys stay due.
            (expiry.keys, expiry.scanned) = Default::default();
        }
        self.reschedule_scanned(&expiry)?;
        expiry.ordered.map_or(Ok(()), |time| self.note_doubt(time))?;
        let mut ops = Vec::new();
        expiry.keys.iter().try_for_each(|key| self.delete_expired(&expiry, key, &mut ops))?;
        let date =
            self.line_date(self.date_of_entry(expiry.date_ms(), expiry.ordered), expiry.ordered);
        self.add_history(&ops, Some(Stamps::of(Writer::Expiry, date)));
        Ok(())
    }

    pub(super) fn reschedule_scanned(&mut self, expiry: &Expiry) -> Result<()> {
        let Expiry { nonce, rule, scanned, .. } = expiry;
        if self.meta.follows(Old::AnyExpiryIsTheLast) || expiry.may_follow(self.meta.last_expiry) {
            self.meta.last_expiry = *nonce;
        }
        // If the rule has been removed, the keys are not deleted. Their runs must then stay due, in
        // case it returns.
        if rule.is_in_force(&self.rules_of(&rule.bucket)) {
            let schedule = Schedule::of(rule);
            for range in scanned {
                self.reschedule(&schedule, range.clone())?;
            }
        }
        Ok(())
    }

    /// Deletes a key only if it still holds the same write, and a current rule says that it has
    /// expired by `time_ms`. The leader had that time from a majority of the voters.
    pub(super) fn delete_expired(
        &mut self,
        expiry: &Expiry,
        &(ref key, number): &(String, u64),
        ops: &mut Vec<Op>,
    ) -> Result<()> {
        let Expiry { rule: ExpiryRule { ref bucket, ref target, .. }, time_ms, .. } = *expiry;
        let Some(config) = self.rules_of(bucket).configs.get(bucket).cloned() else {
            return Ok(());
        };
        let has_ended = |start_ms, tags: &Tags| {
            let rules = config.rules_for(key).filter(|rule| rule.selects(tags));
            let mut lifetimes = rules.filter_map(|r| target.lifetime(r));
            lifetimes.any(|lifetime| lifetime.end_ms(start_ms) <= time_ms)
        };
        let is_over = |machine: &Machine, (birth, date_ms), tags: &Tags| -> Result<bool> {
            Ok(has_ended(date_ms, tags)
                || has_ended(machine.doubts()?.start_ms((birth, date_ms)), tags))
        };
        let key = Key { bucket: bucket.clone(), key: key.clone() };
        let replays = self.replays_of(&Name::Key(key.clone()))?;
        match target {
            ExpiryTarget::Object | ExpiryTarget::ObjectEndingIn(_) => {
                let row = rows::object(&key);
                let Some(Value { info, .. }) = self.buffer.get(&row)? else { return Ok(()) };
                let is_replaced = info.position != Position(number)
                    || replays.iter().any(|it| it.changes_object());
                let start = (Birth::Write(info.position), info.modified.latest_ms());
                if is_replaced || !is_over(self, start, &info.attributes.tags)? {
                    return Ok(());
                }
                if config.versioning == Versioning::Off {
                    self.free_object(bucket, &row, &Condition::Always)?
                        .expect("there is no condition");
                    // A rule with a date can delete an object whose own second has not passed.
                    if !self.meta.follows(Old::SecondsAreNotKeptApart)
                        || self.held_ms(&info) > time_ms
                    {
                        self.leave_tombstone(&row, self.held_ms(&info))?;
                    }
                    self.buffer.remove(row);
                } else {
                    let date = self.date_of_entry(expiry.date_ms(), expiry.ordered);
                    let incoming =
                        &mut Incoming { date, ..Incoming::without_value(expiry.date_ms()) };
                    self.replace(key.clone(), &Condition::Always, None, incoming)?;
                }
                self.add_expiry(Op::Delete { key }, time_ms, ops);
            }
            ExpiryTarget::Noncurrent(..) | ExpiryTarget::Marker(_) => {
                let row = versions::noncurrent_row(&key, Position(number));
                if let Some(version) = self.buffer.get::<Value>(&row)?
                    && let Some(start) = target.start(&key, &version)
                    && is_over(self, start, &version.info.attributes.tags)?
                    && !target.spares(&self.buffer, &key, &version, time_ms)?
                    && !replays.iter().any(|it| it.changes_object())
                {
                    let op = self.remove_version(&key, &version)?;
                    self.add_expiry(op, time_ms, ops);
                }
            }
            ExpiryTarget::Upload => {
                let row = rows::upload(&key, number);
                let Some(pending) = self.buffer.get::<Pending>(&row)? else { return Ok(()) };
                let may_be_complete = replays.iter().any(|it| it.step() == Some((number, None)));
                let start = (Birth::Upload(number), pending.begun_ms);
                if is_over(self, start, &Tags::new())? && !may_be_complete {
                    self.abort(bucket, row, pending)?;
                }
            }
        }
        Ok(())
    }

    /// Gives the next position to a delete that expiry has made.
    fn add_expiry(&mut self, op: Op, time_ms: u64, ops: &mut Vec<Op>) {
        self.meta.position += 1;
        self.note_expiry(&op, time_ms);
        ops.push(op);
    }

    /// Replaces the runs in a scanned range with one run. If the range ends inside a run, the rest
    /// of that run keeps its time.
    ///
    /// The result of a scan stays true, so it may be applied twice or late. It is ignored if the
    /// range no longer begins where a run does.
    fn reschedule(&mut self, schedule: &Schedule, range: ScannedRange) -> Result<()> {
        if !range.covers(&range.start) {
            return Ok(());
        }
        let view = self.view();
        let runs = schedule.in_key_order(&*view, &range.start, range.stop.as_deref());
        let mut runs: Vec<_> = runs.take(JOINED_RUNS + 2).collect::<Result<_>>()?;
        if runs.first().is_none_or(|first| first.start != range.start) {
            if !range.start.is_empty() {
                return Ok(());
            }
            runs.insert(0, Run::default());
        }
        let following = runs.pop_if(|last| !range.covers(&last.start));
        let Some(last) = runs.last().filter(|_| runs.len() <= JOINED_RUNS) else { return Ok(()) };
        runs.iter().for_each(|run| self.remove_run(schedule, run));
        if let (Some(start), None) = (range.stop.clone(), following) {
            self.put_run(schedule, Run { due_ms: last.due_ms, start });
        }
        if !range.is_whole() {
            self.put_run(schedule, Run { due_ms: range.due_ms, start: range.start });
        }
        Ok(())
    }

    /// Removes runs from the front of a schedule. If the rule returns before all are gone, the
    /// removed runs' keys belong to a first run without rows, which is due at once.
    pub(super) fn unschedule(&mut self, record: Unschedule) -> Result<()> {
        let Unschedule { nonce, rule, from } = record;
        self.meta.last_expiry = nonce;
        if !rule.is_in_force(&self.rules_of(&rule.bucket)) {
            let schedule = Schedule::of(&rule);
            let view = self.view();
            for run in schedule.in_key_order(&*view, &from, None).take(UNSCHEDULED_RUNS) {
                self.remove_run(&schedule, &run?);
            }
        }
        Ok(())
    }

    fn put_run(&mut self, schedule: &Schedule, run: Run) {
        self.buffer.put(schedule.by_key(&run.start), &run.due_ms);
        self.buffer.put(schedule.by_time(&run), &());
    }

    fn remove_run(&mut self, schedule: &Schedule, run: &Run) {
        self.buffer.remove(schedule.by_key(&run.start));
        self.buffer.remove(schedule.by_time(run));
    }
}
