//! Dating writes, so that no date which a client holds matches a later value, even across a delete.
//!
//! A write is dated by the leader's [`Time`], and never before a time that is known to have passed. If
//! that time is in doubt, its [`Date`] has both bounds. An overwrite is dated no earlier than the value
//! before it, and a delete leaves that value's date in a tombstone until its second has passed. So an
//! object also knows whether it shares its second with an earlier value of its key.
//!
//! Before level 13 a write got only the latest time that it could be, so a client may hold a date that
//! lies ahead. A key hands that on from value to value until it has passed, but does not show it.
//!
//! A batch of an earlier build has no `Time`. Its writes get its gateway's date, as they always did.

use shardwright_api::{Date, Info, Time};

use super::Machine;
use crate::flaws::Flaw;
use crate::model::doubts::Doubts;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows;
use crate::model::stored::Format;

/// Two leaders' times, or one's at two moments, may differ by this much while all clocks are right.
const JITTER_MS: u64 = Time::TOLERANCE_MS;
/// If a majority says that the time has gone back by more than this, then too many clocks were fast
/// before. The majority is believed, or every date would stay ahead until the time had caught up.
const SET_BACK_MS: u64 = 60_000;
/// Each batch removes up to this many tombstones, and one more for each of its writes.
const TOMBSTONES_PER_BATCH: usize = 16;

/// Whether a write that is ordered at this time may get a date with two bounds.
pub(super) fn is_unsure(time: Time) -> bool {
    time.is_in_doubt() || time.spread_ms().is_some()
}

/// The date, moved on as far as it takes not to begin before `ms`.
pub(super) fn not_before(date: Date, ms: u64) -> Date {
    match date.latest_ms() > ms {
        true if date.is_in_doubt() => Date::between(date.earliest_ms().max(ms), date.latest_ms()),
        true => date,
        false => ms.into(),
    }
}

/// Moves `passed_ms` on for a batch that was ordered at `time`, and returns the date of its writes.
pub(super) fn note_time(passed_ms: &mut u64, time: Time) -> u64 {
    // A leader that has not heard a majority's clocks gives no lower bound.
    let is_set_back =
        time.earliest_ms > 0 && time.latest_ms.saturating_add(SET_BACK_MS) < *passed_ms;
    if time.earliest_ms > *passed_ms || is_set_back {
        *passed_ms = time.earliest_ms;
    }
    time.latest_ms.max(*passed_ms)
}

impl Machine {
    /// Takes note of the time at which a batch was ordered, and returns the date of its writes.
    pub(super) fn advance_time(&mut self, time: Time, writes: usize) -> Result<u64> {
        let before_ms = self.meta.passed_ms;
        let date_ms = note_time(&mut self.meta.passed_ms, time);
        self.skip_leap(before_ms)?;
        self.remove_passed_tombstones(TOMBSTONES_PER_BATCH + writes)?;
        self.note_doubt(time)?;
        Ok(date_ms)
    }

    /// Notes that what is ordered at `time` may be dated far ahead, if so.
    pub(super) fn note_doubt(&mut self, time: Time) -> Result<()> {
        let passed_ms = self.meta.passed_ms.max(time.earliest_ms);
        let date_ms =
            self.date_of_entry(time.latest_ms, Some(time)).latest_ms().max(time.latest_ms);
        match time.is_in_doubt() {
            true => self.change_doubts(|doubts| doubts.note_date(date_ms, passed_ms)),
            false => Ok(()),
        }
    }

    /// The date of the writes of an entry that was ordered by `latest_ms`.
    pub(super) fn date_of_entry(&self, latest_ms: u64, ordered: Option<Time>) -> Date {
        let has_bounds = self.has_bounds() && !Flaw::StoreLatestDate.is_planted();
        let unsure = ordered.filter(|&time| has_bounds && is_unsure(time));
        match unsure.map(|time| time.earliest_ms.max(self.meta.passed_ms)) {
            Some(ms) if ms.saturating_add(JITTER_MS) < latest_ms => Date::between(ms, latest_ms),
            _ => latest_ms.into(),
        }
    }

    /// That date as its lines have it.
    pub(super) fn line_date(&self, date: Date, ordered: Option<Time>) -> Date {
        match self.has_bounds() || self.meta.follows(Old::DoubtsAreNotNoted) {
            true => date,
            false => Date::of_level_12(date.to_bits(), ordered),
        }
    }

    /// Notes where level 13 begins, so that reads distrust only the dates from before it.
    pub(super) fn begin_bounded_dates(&mut self) -> Result<()> {
        if self.doubts()?.has_any() {
            self.buffer.put(rows::BOUNDED_FROM, &(self.meta.position + 1));
        }
        Ok(())
    }

    pub(super) fn doubts(&self) -> Result<Doubts> {
        Ok(self.buffer.get(rows::DOUBTS)?.unwrap_or_default())
    }

    pub(super) fn change_doubts(&mut self, change: impl FnOnce(&mut Doubts)) -> Result<()> {
        if !self.meta.follows(Old::DoubtsAreNotNoted) {
            let mut doubts = self.doubts()?;
            change(&mut doubts);
            self.buffer.put(rows::DOUBTS, &doubts);
        }
        Ok(())
    }

    /// Whether the date of this batch's writes may lie so far ahead that no retention may count from it.
    pub(super) fn is_date_in_doubt(&self, date_ms: u64) -> bool {
        let time = Time { earliest_ms: self.meta.passed_ms, latest_ms: date_ms };
        !self.meta.follows(Old::DoubtsAreNotNoted) && self.is_batch_timed && time.is_in_doubt()
    }

    /// The date of an object that is written to `row` at `date`, and whether it
    /// [shares its second](shardwright_api::Info::shares_second). A client may hold `replaced_ms` for the
    /// object that was there.
    pub(super) fn date_object(
        &mut self,
        row: &[u8],
        date: Date,
        replaced_ms: Option<u64>,
    ) -> Result<(Date, bool)> {
        if !self.is_batch_timed {
            return Ok((date, false));
        }
        let last_ms = replaced_ms.max(self.take_tombstone(&rows::tombstone_name(row))?);
        let Some(last_ms) = last_ms else { return Ok((date, false)) };
        let is_ahead = self.meta.follows(Old::DatesRunAhead)
            && last_ms > date.to_bits().saturating_add(JITTER_MS);
        let date =
            self.date_after(date, last_ms.saturating_add(if is_ahead { 1000 } else { 0 }))?;
        let shown_ms = if self.has_bounds() { date.earliest_ms() } else { date.to_bits() };
        let keeps_apart = !self.meta.follows(Old::SecondsAreNotKeptApart);
        Ok((date, keeps_apart && shown_ms / 1000 == last_ms / 1000))
    }

    /// Whether dates have bounds. Before that, each is a plain number, however large.
    fn has_bounds(&self) -> bool {
        self.meta.format >= Format::V13
    }

    /// The latest date that a client may hold for a value.
    pub(super) fn held_ms(&self, info: &Info) -> u64 {
        if self.has_bounds() { info.modified.held_ms() } else { info.modified.to_bits() }
    }

    /// The date of a write at `date` to a key for which a client may hold `held_ms`.
    pub(super) fn date_after(&mut self, date: Date, held_ms: u64) -> Result<Date> {
        if !self.has_bounds() {
            return Ok(date.to_bits().max(held_ms).into());
        }
        if held_ms <= date.earliest_ms().saturating_add(JITTER_MS) {
            return Ok(not_before(date, held_ms));
        }
        let date = date.behind(held_ms);
        if date.is_in_doubt() {
            self.change_doubts(|doubts| doubts.note_date(date.latest_ms(), date.earliest_ms()))?;
        }
        Ok(date)
    }

    /// The start of the earliest second in which a write can still be dated.
    fn open_second_ms(&self, passed_ms: u64) -> u64 {
        if self.meta.follows(Old::SecondsAreNotKeptApart) {
            passed_ms
        } else {
            passed_ms - passed_ms % 1000
        }
    }

    /// Remembers the date of an object that is deleted, unless every later date is in a later second.
    pub(super) fn leave_tombstone(&mut self, row: &[u8], date_ms: u64) -> Result<()> {
        let meta = &self.meta;
        let keeps_time = self.is_batch_timed || meta.passed_ms > 0;
        let may_recur = date_ms > meta.passed_ms
            || !self.meta.follows(Old::SecondsAreNotKeptApart)
                && date_ms >= self.open_second_ms(meta.passed_ms);
        if keeps_time && may_recur {
            let name = rows::tombstone_name(row);
            let date_ms = date_ms.max(self.take_tombstone(&name)?.unwrap_or(0));
            let meta = &mut self.meta;
            meta.tombstones += 1;
            meta.tombstones_from_ms = meta.tombstones_from_ms.min(date_ms);
            self.buffer.put(rows::tombstone(&name), &date_ms);
            self.buffer.put(rows::tombstone_by_date(date_ms, &name), &());
        }
        Ok(())
    }

    fn take_tombstone(&mut self, name: &[u8]) -> Result<Option<u64>> {
        if self.meta.tombstones == 0 {
            return Ok(None);
        }
        let Some(date_ms) = self.buffer.get(&rows::tombstone(name))? else { return Ok(None) };
        self.buffer.remove(rows::tombstone(name));
        self.buffer.remove(rows::tombstone_by_date(date_ms, name));
        self.meta.tombstones -= 1;
        Ok(Some(date_ms))
    }

    /// A scan is costly, so it waits until the first date, `from_ms`, is a second behind.
    pub(super) fn are_tombstones_due(&self, from_ms: u64, passed_ms: u64) -> bool {
        from_ms.saturating_add(1000) <= self.open_second_ms(passed_ms)
    }

    fn remove_passed_tombstones(&mut self, most: usize) -> Result<()> {
        let meta = &self.meta;
        let (from_ms, passed_ms) = (meta.tombstones_from_ms, self.open_second_ms(meta.passed_ms));
        if meta.tombstones == 0 || !self.are_tombstones_due(from_ms, meta.passed_ms) {
            return Ok(());
        }
        let view = self.view();
        let [from, to] = [from_ms, passed_ms].map(|ms| rows::tombstone_by_date(ms, b""));
        let mut passed = view.scan(&from, &to);
        for _ in 0..most {
            let Some((key, _)) = passed.next().transpose()? else {
                self.meta.tombstones_from_ms = passed_ms;
                break;
            };
            let (date_ms, name) = rows::tombstone_in(&key)?;
            self.meta.tombstones_from_ms = date_ms;
            self.take_tombstone(name)?;
        }
        Ok(())
    }
}
