//! Remembering the ids of balancers' writes with their results, and forgetting them again.
//!
//! The [pages](crate::model::id_page) in the index are the truth. What is in memory is made from them
//! when it is first needed.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::{Sent, TokenRecord, TokenSerial, WriteId};

use super::Machine;
use super::buffer::WriteBuffer;
use super::id_table::{IdHash, IdTable};
use crate::flaws::Flaw;
use crate::model::forgotten::Forgotten;
use crate::model::id_page::{Brief, Held, IdClock, IdPage, PageHead, Remembered};
use crate::model::index::{IndexError, Result};
use crate::model::migration::Old;
use crate::model::row_map::RowMap;
use crate::model::rows;
use crate::model::stored::Format;

/// An id is remembered for this long, while there are no more than `USUAL_IDS`.
const USUAL_MS: u64 = 600_000;
const USUAL_IDS: u64 = 1_000_000;
/// Otherwise for at least this long, up to `MOST_IDS`. A balancer gives up after two minutes.
const LEAST_MS: u64 = 125_000;
const MOST_IDS: u64 = 64_000_000;
/// Forgetting interrupts the lanes. So ids are then forgotten only once the oldest is overdue by
/// `BULK_MS`, and this fraction of them at a time.
const BULK_DIVISOR: u64 = 1024;
const BULK_MS: u64 = 2000;
/// Forgetting an id takes about as long as applying this much of the log.
const ID_WEIGHT_BYTES: usize = 160;
/// About the most ids that one record forgets for lack of room.
const IDS_PER_RECORD: u64 = 1 << 16;
/// How many ids a lane loads at a time.
const LOADED_IDS: usize = 1 << 16;
/// How many old pages it decodes at a time.
const DECODED_PAGES: usize = 64;

/// An id that is about to enter a page.
#[derive(Clone, Copy)]
pub(super) struct NewId {
    id: WriteId,
    remembered: Remembered,
    ordered_ms: u64,
}

/// What is kept in memory of the pages.
#[derive(Default)]
pub(super) struct WriteIds {
    table: Option<Arc<IdTable>>,
    /// Once there is a table: the last page, and its number.
    last: Option<(u64, IdPage)>,
    /// Whether that has ids which its row lacks.
    is_unsaved: bool,
    /// The time of the first page, if it has been read.
    oldest_ms: Option<u64>,
    /// The clock's row, if it has been read.
    clock: Option<IdClock>,
}

impl WriteIds {
    /// A copy for a lane. The last page must have been saved.
    pub(super) fn for_reading(&self) -> WriteIds {
        WriteIds { table: self.table.clone(), clock: self.clock, ..WriteIds::default() }
    }

    fn table_mut(&mut self) -> Option<&mut IdTable> {
        self.table.as_mut().map(|table| Arc::get_mut(table).expect("the lanes have ended"))
    }

    pub(super) fn save(&mut self, buffer: &mut WriteBuffer) {
        if let (true, Some((number, page))) = (std::mem::take(&mut self.is_unsaved), &self.last) {
            buffer.put(rows::write_ids(*number), page);
        }
    }
}

impl Machine {
    /// What the write with this id was answered, if that is remembered.
    pub(super) fn recall(&mut self, id: &WriteId) -> Result<Option<Remembered>> {
        let numbers = self.meta.write_ids.clone();
        for number in self.id_table()?.pages(IdHash::of(id), &numbers) {
            match self.id_page(number)?.ids.iter().find(|(known, _)| known.digest == id.digest) {
                Some((_, Held::Apart)) => {
                    let brief = self.buffer.get::<Brief>(&rows::write_result(id))?;
                    return Ok(brief.map(Into::into));
                }
                Some(&(_, Held::Brief(brief))) => return Ok(Some(brief.into())),
                Some(&(_, Held::Whole(remembered))) => return Ok(Some(remembered)),
                None => {}
            }
        }
        Ok(None)
    }

    pub(super) fn remember_id(&mut self, id: WriteId, remembered: Remembered) -> Result<()> {
        if let (Some(series), Ok(_)) = (id.series, remembered.result) {
            self.buffer.put(rows::series(series), &id.sent);
        }
        if self.meta.follows(Old::IdsHaveNoPages) {
            self.buffer.put(rows::write_result(&id), &remembered.brief());
        }
        let new = NewId { id, remembered, ordered_ms: self.id_clock()?.at(self.meta.passed_ms) };
        match &mut self.deferred {
            Some(deferred) => deferred.id = Some(new),
            None => self.add_ids(&[new])?,
        }
        Ok(())
    }

    pub(super) fn add_ids(&mut self, new: &[NewId]) -> Result<()> {
        self.id_table()?;
        let Machine { write_ids: ids, meta, buffer, .. } = self;
        let has_pages = !meta.follows(Old::IdsHaveNoPages);
        let pages = Vec::from_iter(new.iter().map(|&NewId { id, remembered, ordered_ms }| {
            if !ids.last.as_ref().is_some_and(|(_, page)| has_pages && page.is_open(ordered_ms)) {
                ids.save(buffer);
                ids.last = None;
            }
            let (number, page) =
                ids.last.get_or_insert_with(|| (meta.write_ids.end, IdPage::new(ordered_ms)));
            page.ids.push((id, Held::in_format(meta.format, remembered)));
            ids.is_unsaved = true;
            meta.write_ids.end += 1;
            (IdHash::of(&id), *number)
        }));
        // In a loop of their own, the cache misses overlap.
        let table = ids.table_mut().expect("it was made above");
        pages.into_iter().for_each(|(hash, number)| table.insert(hash, number));
        Ok(())
    }

    pub(super) fn id_clock(&mut self) -> Result<IdClock> {
        if self.write_ids.clock.is_none() {
            self.write_ids.clock = Some(self.buffer.get(rows::ID_CLOCK)?.unwrap_or_default());
        }
        Ok(self.write_ids.clock.expect("it has been read"))
    }

    pub(super) fn set_id_clock(&mut self, clock: IdClock) {
        self.write_ids.clock = Some(clock);
        self.buffer.put(rows::ID_CLOCK, &clock);
    }

    /// Keeps the ids and the idempotency keys from ageing by a leap of the time, which was `before_ms` until this entry.
    pub(super) fn skip_leap(&mut self, before_ms: u64) -> Result<()> {
        if !self.meta.follows(Old::IdsAgeByLeaps)
            && IdClock::is_leap(before_ms, self.meta.passed_ms)
            && (self.meta.write_ids.end > 0 || self.counts_repeats()?)
        {
            let mut clock = self.id_clock()?;
            clock.skip(before_ms, self.meta.passed_ms);
            self.set_id_clock(clock);
        }
        Ok(())
    }

    fn id_page(&mut self, number: u64) -> Result<IdPage> {
        self.write_ids.save(&mut self.buffer);
        self.buffer.get(&rows::write_ids(number))?.ok_or_else(missing)
    }

    pub(super) fn id_table(&mut self) -> Result<&IdTable> {
        if self.write_ids.table.is_none() {
            self.load_ids()?;
        }
        Ok(self.write_ids.table.as_ref().expect("it has been loaded"))
    }

    fn load_ids(&mut self) -> Result<()> {
        let (view, numbers) = (self.view(), self.meta.write_ids.clone());
        let step = ((numbers.end - numbers.start) as usize / 1024).max(LOADED_IDS);
        let read = |from: u64| {
            let (mut hashes, mut last) = (Vec::new(), None);
            let to = numbers.end.min(from + step as u64);
            for row in view.scan(&rows::write_ids(from), &rows::write_ids(to)) {
                let (key, row) = row?;
                let (number, page) = (rows::position_in(&key)?.0, rows::decode::<IdPage>(&row)?);
                hashes.extend(page.ids.iter().map(|(id, _)| (IdHash::of(id), number)));
                last = Some((number, page));
            }
            Ok((hashes, last))
        };
        let (mut table, mut last, mut outcome) = (IdTable::new(&numbers), None, Ok(()));
        self.index.lanes().pipe(numbers.clone().step_by(step), read, |read| match read {
            Ok(_) if Flaw::ForgetIdsAtRestart.is_planted() => {}
            Ok((hashes, page)) => {
                hashes.into_iter().for_each(|(hash, number)| table.insert(hash, number));
                last = page.or(last.take());
            }
            Err(error) => outcome = Err(error),
        });
        outcome.map(|()| (self.write_ids.table, self.write_ids.last) = (Some(table.into()), last))
    }

    /// Forgets some of the ids that are too old or too many, before a batch of this many writes.
    pub(super) fn forget_write_ids(&mut self, writes: usize) -> Result<()> {
        let (first, now_ms) = (self.meta.write_ids.start, self.id_clock()?.at(self.meta.passed_ms));
        self.forget_pages(|machine, ordered_ms| {
            let (age_ms, Range { start, end }) =
                (now_ms.abs_diff(ordered_ms), &machine.meta.write_ids);
            ((start - first) as usize)
                < machine.ids_to_forget(age_ms, end - start, writes, *start > first)
        })
    }

    /// Forgets some of the ids below this number, however new they are.
    pub(super) fn forget_ids_before(&mut self, number: u64) -> Result<()> {
        let number = number.min(self.meta.write_ids.start + IDS_PER_RECORD);
        self.forget_pages(|machine, _| machine.meta.write_ids.start < number)
    }

    /// Forgets the first page for as long as that `is_due`, given its time.
    fn forget_pages(&mut self, is_due: impl Fn(&Machine, u64) -> bool) -> Result<()> {
        let forgotten = self.remove_pages(is_due)?;
        let Some(latest_ms) = forgotten.iter().map(|id| id.sent.ms).max() else { return Ok(()) };
        self.meta.forgotten_ms = self.meta.forgotten_ms.max(latest_ms);
        if let Some(table) = self.write_ids.table_mut() {
            table.sweep(&self.meta.write_ids);
        }
        if !self.meta.follows(Old::SendersShareRows) {
            self.bound_senders(&forgotten)?;
        }
        let lanes = &self.lanes;
        let count =
            if lanes.share(forgotten.len() * ID_WEIGHT_BYTES) { lanes.count as u64 } else { 1 };
        let in_lane = |lane| {
            let own = forgotten.iter().filter(|id| id.token % count == lane);
            traces_of(own.collect(), &self.buffer, self.meta.format)
        };
        for changes in lanes.map(0..count, in_lane) {
            self.buffer.extend(&changes?);
        }
        Ok(())
    }

    /// Returns the ids that they had.
    fn remove_pages(&mut self, is_due: impl Fn(&Machine, u64) -> bool) -> Result<Vec<WriteId>> {
        let Range { start: first, end } = self.meta.write_ids;
        if !self.oldest_id_ms()?.is_some_and(|oldest_ms| is_due(self, oldest_ms)) {
            return Ok(Vec::new());
        }
        self.write_ids.oldest_ms = None;
        let mut pages = Vec::new();
        for row in self.view().scan(&rows::write_ids(first), &rows::write_ids(end)) {
            let ((key, row), number) = (row?, self.meta.write_ids.start);
            let PageHead { ordered_ms, ids } = rows::decode(&row)?;
            if key != rows::write_ids(number) || !(1..=end - number).contains(&ids) {
                return Err(missing());
            }
            if !is_due(self, ordered_ms) {
                self.write_ids.oldest_ms = Some(ordered_ms);
                break;
            }
            self.buffer.remove(key);
            self.meta.write_ids.start += ids;
            self.write_ids.last.take_if(|(last, _)| *last == number);
            pages.push(row);
        }
        let decode = |some: &[Bytes]| {
            some.iter().map(|row| rows::decode(row)).collect::<Result<Vec<IdPage>>>()
        };
        let mut forgotten =
            Vec::with_capacity((self.meta.write_ids.start - first).min(1 << 17) as usize);
        for pages in self.lanes.map(pages.chunks(DECODED_PAGES), decode) {
            for (id, held) in pages?.iter().flat_map(|page| &page.ids) {
                if let Held::Apart = held {
                    self.buffer.remove(rows::write_result(id));
                }
                forgotten.push(*id);
            }
        }
        Ok(forgotten)
    }

    /// When the first page was begun, if there is one.
    pub(super) fn oldest_id_ms(&mut self) -> Result<Option<u64>> {
        if self.write_ids.oldest_ms.is_none() && !self.meta.write_ids.is_empty() {
            self.write_ids.oldest_ms = Some(self.id_page(self.meta.write_ids.start)?.ordered_ms);
        }
        Ok(self.write_ids.oldest_ms)
    }

    /// How many ids a batch of so many writes may forget, if there are `count` and the oldest has this age.
    pub(super) fn ids_to_forget(
        &self,
        age_ms: u64,
        count: u64,
        writes: usize,
        has_begun: bool,
    ) -> usize {
        let (slack_ms, slack_ids) =
            if has_begun { (0, 0) } else { (BULK_MS, count / BULK_DIVISOR) };
        let is_old = age_ms >= LEAST_MS + slack_ms;
        let has_pages = !self.meta.follows(Old::IdsHaveNoPages);
        if has_pages && count - slack_ids > if is_old { USUAL_IDS } else { MOST_IDS } {
            (count / BULK_DIVISOR) as usize + 2 * writes
        } else if age_ms >= USUAL_MS || !has_pages && count > USUAL_IDS {
            2 * writes
        } else {
            0
        }
    }
}

fn missing() -> IndexError {
    IndexError::Invalid("the id of a write is missing".into())
}

/// The changes to their tokens' and their series' rows when these ids are forgotten, oldest first.
fn traces_of(mut ids: Vec<&WriteId>, buffer: &WriteBuffer, format: Format) -> Result<RowMap> {
    let mut changes = RowMap::default();
    ids.sort_by_key(|id| id.token);
    for of_token in ids.chunk_by(|one, other| one.token == other.token) {
        if Old::SendersShareRows.holds_in(format) && is_listed(of_token[0].token, buffer)? {
            let row = rows::forgotten_writes(of_token[0].token);
            let mut forgotten: Forgotten = buffer.get(&row)?.unwrap_or_default();
            of_token.iter().for_each(|id| forgotten.add(id.sent));
            changes.insert(&row, Some(&rows::encode(&forgotten)));
        }
    }
    for id in ids {
        if let Some(row) = id.series.map(rows::series)
            && buffer.get::<Sent>(&row)? == Some(id.sent)
        {
            changes.insert(&row, None);
        }
    }
    Ok(changes)
}

/// Whether a token has a row. An access key always counts as listed, so its one row outlasts it.
pub(super) fn is_listed(token: TokenSerial, buffer: &WriteBuffer) -> Result<bool> {
    Ok(token >= shardwright_api::FIRST_KEY_SERIAL
        || buffer.get::<TokenRecord>(&rows::token(token))?.is_some())
}
