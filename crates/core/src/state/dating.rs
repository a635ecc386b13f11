//! The dates in answers: none of those that clients are shown may lie in the future.
//!
//! From level 13 on, a write is stored with the [bounds](Date) on its time, and needs little here. Before
//! that it got only the latest time that it could be, which one fast clock can put years ahead. So its
//! earliest time is found when it is read: from its line of history, or else from its bucket's creation.
//! The present would not do, since a program that compares dates would miss all that changed before it.

use shardwright_api::{Date, Info, Line, Name, Op, Position, Present, Time};

use crate::flaws::Flaw;
use crate::model::catalog::Catalog;
use crate::model::doubts::{Birth, Doubts};
use crate::model::index::{Result, View};
use crate::model::rows::{self, ByPosition};
use crate::model::stamps;
use crate::model::stored::{self, Format};
use crate::state::read::State;

/// Gives the dates of one answer their bounds.
pub struct Dater<'a> {
    catalog: &'a Catalog,
    view: Option<&'a dyn View>,
    doubts: Doubts,
    /// Writes from this position on were stored with their bounds.
    bounded_from: Position,
    /// A date after this may lie in the future, and one after that surely does.
    horizon_ms: u64,
    far_horizon_ms: u64,
}

impl<'a> Dater<'a> {
    /// That of a voter.
    pub fn of(state: &'a State, now: Present) -> Result<Dater<'a>> {
        let State { meta, .. } = state;
        let (view, doubts) = (state.view(), Doubts::read(state.view())?);
        let bounded_from = match (meta.format >= Format::V13, doubts.has_any()) {
            (true, true) => {
                view.get(rows::BOUNDED_FROM)?.map_or(Ok(Position(0)), |it| rows::decode(&it))?
            }
            (true, false) => Position(0),
            (false, _) => Position::MAX,
        };
        let [passed_ms, latest_ms] = match now {
            Present::Known(time) => [time.earliest_ms, time.latest_ms],
            Present::Unknown { .. } => [0, u64::MAX],
        }
        .map(|ms| ms.max(meta.passed_ms));
        Ok(Dater {
            view: Some(view),
            doubts,
            bounded_from,
            far_horizon_ms: latest_ms.saturating_add(Time::TOLERANCE_MS),
            ..Dater::without_index(&meta.catalog, passed_ms)
        })
    }

    /// That of a subscriber at level 12, to which voters send dates as they are stored.
    pub fn without_index(catalog: &'a Catalog, passed_ms: u64) -> Dater<'a> {
        let horizon_ms = passed_ms.saturating_add(Time::TOLERANCE_MS);
        let (doubts, bounded_from) = (Doubts::default(), Position::MAX);
        Dater { catalog, view: None, doubts, bounded_from, horizon_ms, far_horizon_ms: u64::MAX }
    }

    pub(super) fn date_named(&self, name: &Name, info: &mut Info) -> Result<()> {
        match name {
            Name::Key(key) | Name::Versioned { key, .. } | Name::Version { key: Some(key), .. } => {
                self.date_value(Some(&key.bucket), info)
            }
            Name::Position(_) | Name::Version { key: None, .. } => self.date_value(None, info),
            Name::Part { .. } => Ok(()),
        }
    }

    pub(super) fn date_listed(&self, bucket: &str, listed: &mut [(String, Info)]) -> Result<()> {
        listed.iter_mut().try_for_each(|(_, info)| self.date_value(Some(bucket), info))
    }

    pub(super) fn date_value(&self, bucket: Option<&str>, info: &mut Info) -> Result<()> {
        let Info { position, modified, .. } = *info;
        let (earliest_ms, latest_ms) = (modified.earliest_ms(), modified.latest_ms());
        if self.is_suspect(position, modified) {
            info.modified = self.bounds_of(position, latest_ms, bucket)?;
        } else if modified.is_in_doubt() && modified.held_ms() == earliest_ms {
            info.modified = Date::between(earliest_ms, self.ceiling_ms(position, latest_ms));
        }
        Ok(())
    }

    /// Dates a line of the log. An append reads the same whether it comes from history or from its value.
    pub(super) fn date_line(&self, Line { position, op, stamp, .. }: &mut Line) -> Result<()> {
        let Some(date) = stamp.as_mut().map(|stamp| &mut stamp.time) else { return Ok(()) };
        let is_append = matches!(op, Op::Append { .. });
        if date.is_in_doubt() {
            *date = Date::between(date.earliest_ms(), date.latest_ms());
        } else if self.is_ahead(*position, *date) || is_append && self.is_suspect(*position, *date)
        {
            let found = self.bounds_of(*position, date.latest_ms(), op.bucket())?;
            *date = match found.is_in_doubt() {
                true => Date::between(found.earliest_ms(), found.latest_ms()),
                false => found,
            };
        }
        Ok(())
    }

    /// A write that could have had bounds, and has none, was dated by a majority. A reader that knows less must
    /// not change that date.
    fn horizon_ms(&self, position: Position) -> u64 {
        if position < self.bounded_from { self.horizon_ms } else { self.far_horizon_ms }
    }

    fn is_ahead(&self, position: Position, date: Date) -> bool {
        date.is_plain() && date.latest_ms() > self.horizon_ms(position)
    }

    /// Whether a date that was stored as one time may be later than its write.
    fn is_suspect(&self, position: Position, date: Date) -> bool {
        let may_be_in_doubt = position < self.bounded_from && self.doubts.covers(date.latest_ms());
        (self.is_ahead(position, date) || date.is_plain() && may_be_in_doubt)
            && !Flaw::ShowStoredDates.is_planted()
    }

    fn ceiling_ms(&self, position: Position, date_ms: u64) -> u64 {
        self.doubts.start_ms((Birth::Write(position), date_ms))
    }

    /// The bounds on a write for which only `date_ms` was stored. Clients may have been shown that.
    fn bounds_of(&self, position: Position, date_ms: u64, bucket: Option<&str>) -> Result<Date> {
        let is_before = |ms: u64| ms.saturating_add(Time::TOLERANCE_MS) < date_ms;
        let earliest_ms =
            match self.line_at(position)?.filter(|&line| !self.is_ahead(position, line)) {
                Some(line) if line.is_in_doubt() => line.earliest_ms(),
                // It has inherited the date of an earlier value.
                Some(line) if is_before(line.latest_ms()) => return Ok(line.behind(date_ms)),
                None if date_ms > self.horizon_ms(position)
                    || is_before(self.ceiling_ms(position, date_ms)) =>
                {
                    0
                }
                _ => return Ok(date_ms.into()),
            };
        let created_ms = self.creation_ms(bucket, position)?;
        Ok(Date::between(earliest_ms.max(created_ms), date_ms).behind(date_ms))
    }

    /// A time that had passed when a bucket was created, if that was before this position.
    fn creation_ms(&self, bucket: Option<&str>, before: Position) -> Result<u64> {
        let entry = bucket.and_then(|bucket| self.catalog.buckets.get(bucket));
        let Some(entry) = entry.filter(|it| it.created_at < before) else { return Ok(0) };
        Ok(self.bounds_of(entry.created_at, entry.created_ms, None)?.earliest_ms())
    }

    /// The date of the line at a position, if history has that.
    fn line_at(&self, position: Position) -> Result<Option<Date>> {
        let (Some(view), table) = (self.view, ByPosition::History) else { return Ok(None) };
        let Some((key, row)) = view.scan(&table.key(position), &table.end()).next().transpose()?
        else {
            return Ok(None);
        };
        let (ops, rest) = stored::take::<Vec<Op>>(&row)?;
        let has_it = position.saturating_add(ops.len() as u64) > rows::position_in(&key)?;
        Ok(stamps::read(rest, ops.len()).filter(|_| has_it).map(|(date, _)| date))
    }
}
