//! Finding expired objects, without an index of keys by time and without rescanning whole buckets.
//!
//! The keys under a lifecycle rule are divided into *runs* of about a thousand. For each run, the
//! [`schedule`] holds only the time at which to scan it again. That is when
//! its oldest object expires, or when an object written just after the last scan would, whichever
//! is sooner. So writes do no work for expiry, and a run in which nothing expires is scanned once
//! per lifetime.
//!
//! The schedule is in the index, so it takes no memory and survives a change of leader. The
//! leader's [`Search`] scans the runs that are due, and one record deletes what it found and
//! updates their times. A wrong schedule can delay an expiry by at most one lifetime, and can never
//! cause one.
//!
//! [`Search`] and [`ScheduleCleanup`] keep only a cursor in memory. They rely on each step's record
//! being applied before the next step, and on no other server changing the schedule meanwhile.

use shardwright_api::{Key, LifecycleRule, Lifetime, Pending, Versioning};

use crate::model::catalog::Catalog;
use crate::model::doubts::{Birth, Doubts};
use crate::model::index::{Result, View};
use crate::model::record::RECORD_EXTENTS;
use crate::model::schedule::{self, ExpiryRule, JOINED_RUNS, Run, Schedule};

use crate::model::record::{Expiry, ScannedRange, Unschedule};
use crate::model::rows::{self, ByKey, Value};
use crate::model::schedule::ExpiryTarget;
use crate::voting::disk_budget::RecordLimit;

/// A step stops scanning after this many ranges, or after `STEP_ROWS` rows.
const STEP_RANGES: usize = 32;
const STEP_ROWS: u64 = 32 << 10;
/// A record is full at this many keys, `RECORD_BYTES` of keys or `RECORD_EXTENTS` extents, so that
/// it is quick to send and to apply.
pub(super) const RECORD_KEYS: usize = 2048;
const RECORD_BYTES: usize = 128 << 10;
/// What a record takes beside its keys, roughly.
const RECORD_OVERHEAD_BYTES: usize = 256;
/// If keys are not sorted by age, something in every run is always about to expire. So a run is
/// scanned at most ten times per lifetime, and an object may stay for a tenth longer than its rule
/// says.
const READS_PER_LIFETIME: u64 = 10;
const MIN_RESCAN_MS: u64 = 500;

impl ExpiryRule {
    /// Whether it expires the current values of a bucket with versions.
    pub(super) fn adds_markers(&self, catalog: &Catalog) -> bool {
        matches!(self.table(), ByKey::Objects)
            && catalog.versioning(&self.bucket) != Versioning::Off
    }

    fn table(&self) -> ByKey {
        match self.target {
            ExpiryTarget::Object | ExpiryTarget::ObjectEndingIn(_) => ByKey::Objects,
            ExpiryTarget::Upload => ByKey::Uploads,
            ExpiryTarget::Noncurrent(..) | ExpiryTarget::Marker(_) => ByKey::Versions,
        }
    }

    fn life_in(
        &self,
        view: &dyn View,
        doubts: &Doubts,
        (key, row): (&[u8], &[u8]),
        now_ms: u64,
    ) -> Result<Life> {
        let (start, number, extents) = match self.target {
            ExpiryTarget::Object | ExpiryTarget::ObjectEndingIn(_) => {
                let Value { info, extents, .. } = rows::decode(row)?;
                (
                    (Birth::Write(info.position), info.modified.latest_ms()),
                    info.position.0,
                    extents.len(),
                )
            }
            ExpiryTarget::Upload => {
                let Pending { begun_ms, upload, .. } = rows::decode(row)?;
                ((Birth::Upload(upload), begun_ms), upload, 0)
            }
            ExpiryTarget::Noncurrent(..) | ExpiryTarget::Marker(_) => {
                let key = Key {
                    bucket: self.bucket.clone(),
                    key: self.table().key_in(&self.bucket, key)?,
                };
                return self.life_of_version(view, doubts, &key, &rows::decode(row)?, now_ms);
            }
        };
        Ok(Life { end_ms: self.lifetime.end_ms(doubts.start_ms(start)), number, extents })
    }

    /// A version that is spared is looked at again after another lifetime, or at midnight if that is sooner.
    fn life_of_version(
        &self,
        view: &dyn View,
        doubts: &Doubts,
        key: &Key,
        version: &Value,
        now_ms: u64,
    ) -> Result<Life> {
        let start_ms = self.target.start(key, version).map(|start| doubts.start_ms(start));
        let mut end_ms = start_ms.map_or(u64::MAX, |start_ms| self.lifetime.end_ms(start_ms));
        if end_ms <= now_ms && self.target.spares(view, key, version, now_ms)? {
            end_ms = self.lifetime.end_ms(now_ms).min(Lifetime::Days(0).end_ms(now_ms));
        }
        // Counting a newer version costs about as much as freeing an extent.
        let newer = if let ExpiryTarget::Noncurrent(_, newer) = self.target { newer } else { 0 };
        let extents = version.extents.len() + usize::from(newer);
        Ok(Life { end_ms, number: version.info.position.0, extents })
    }

    /// When to rescan a run that is scanned at `now_ms`, if its first remaining object expires at
    /// `first_end_ms`.
    fn due_ms(&self, now_ms: u64, first_end_ms: u64) -> u64 {
        let min_wait_ms = match self.lifetime {
            Lifetime::Seconds(_) => MIN_RESCAN_MS.max(self.lifetime.end_ms(0) / READS_PER_LIFETIME),
            // Such objects expire together, at a midnight, so they cause no extra scans.
            Lifetime::Days(_) | Lifetime::Until(_) => MIN_RESCAN_MS,
        };
        first_end_ms.min(self.lifetime.end_ms(now_ms)).max(now_ms.saturating_add(min_wait_ms))
    }
}

/// What expiry needs to know of an object or an upload.
struct Life {
    end_ms: u64,
    /// The object's position or the upload's id, which distinguishes it from others with the same
    /// key.
    number: u64,
    /// How many extents the record that deletes it will free. Parts are left to part GC.
    extents: usize,
}

/// The leader's search for what has expired under one rule.
pub struct Search {
    rule: ExpiryRule,
    /// If there are any, only a value that one of these selects by its tags can expire.
    filters: Vec<LifecycleRule>,
    /// Whether an old value may come under the rule at any time: by new tags, or by becoming current again.
    has_latecomers: bool,
    /// As of the current step.
    doubts: Doubts,
    schedule: Schedule,
    /// No run is due earlier than this one. Without it, every step would scan the tombstones of all
    /// the rows that earlier steps have removed.
    cursor: Run,
    /// No run is due before this.
    idle_until_ms: u64,
    read_rows: u64,
    record_bytes: usize,
}

impl Search {
    /// A search that continues from the schedule in the index.
    pub fn new(rule: ExpiryRule) -> Search {
        let idle_until_ms = if let Lifetime::Until(end_ms) = rule.lifetime { end_ms } else { 0 };
        let schedule = Schedule::of(&rule);
        let (cursor, record_bytes) = (Run::default(), RECORD_BYTES);
        Search {
            rule,
            filters: Vec::new(),
            has_latecomers: false,
            doubts: Doubts::default(),
            schedule,
            cursor,
            idle_until_ms,
            read_rows: 0,
            record_bytes,
        }
    }

    /// The same, but it heeds the tags that the rule has, and its bucket's versioning, in this catalog.
    pub fn filtered(rule: ExpiryRule, catalog: &Catalog) -> Search {
        let all =
            catalog.configs.get(&rule.bucket).into_iter().flat_map(|config| &config.lifecycle);
        let mut filters = Vec::from_iter(all.filter(|it| rule.stands_for(it)));
        if filters.iter().any(|it| it.tags.is_empty()) {
            filters.clear();
        }
        let has_latecomers = !filters.is_empty() || rule.adds_markers(catalog);
        Search {
            has_latecomers,
            filters: filters.into_iter().cloned().collect(),
            ..Search::new(rule)
        }
    }

    fn selects(&self, row: &[u8]) -> Result<bool> {
        if self.filters.is_empty() {
            return Ok(true);
        }
        let tags = rows::info_in(row)?.attributes.tags;
        Ok(self.filters.iter().any(|filter| filter.selects(&tags)))
    }

    /// Runs that may have latecomers are scanned ten times in a lifetime of seconds, and otherwise at
    /// every midnight.
    fn due_ms(&self, now_ms: u64, first_end_ms: u64) -> u64 {
        match self.rule.lifetime {
            _ if !self.has_latecomers => self.rule.due_ms(now_ms, first_end_ms),
            Lifetime::Seconds(_) => self.rule.due_ms(now_ms, now_ms),
            Lifetime::Days(_) | Lifetime::Until(_) => Lifetime::Days(0).end_ms(now_ms),
        }
    }

    /// Keeps the next records to what the voters have room for.
    pub fn fit(&mut self, limit: RecordLimit) {
        self.record_bytes = (limit.joined_bytes() as usize).clamp(1, RECORD_BYTES);
    }

    /// Whether a step may have something to do.
    pub fn is_due(&self, now_ms: u64) -> bool {
        self.idle_until_ms <= now_ms
    }

    pub(super) fn rule(&self) -> &ExpiryRule {
        &self.rule
    }

    pub(super) fn idle_until_ms(&self) -> u64 {
        self.idle_until_ms
    }

    /// How many objects' or uploads' rows it has read in all.
    pub fn read_rows(&self) -> u64 {
        self.read_rows
    }

    /// Scans a bounded number of the runs that are due, and redivides them into runs of `run_keys`
    /// keys. `view` must be about as recent as `now_ms`. Returns the record to propose, if anything
    /// has changed.
    pub fn step(
        &mut self,
        view: &dyn View,
        now_ms: u64,
        run_keys: usize,
        nonce: u64,
    ) -> Result<Option<Expiry>> {
        let mut records = self.steps(view, now_ms, run_keys, &mut { RECORD_KEYS })?;
        Ok(records.pop().map(|expiry| Expiry { nonce, ..expiry }))
    }

    /// The same, but it goes on with further records until `budget` is spent, of which a full one takes
    /// `RECORD_KEYS`. They have no nonces.
    pub(super) fn steps(
        &mut self,
        view: &dyn View,
        now_ms: u64,
        run_keys: usize,
        budget: &mut usize,
    ) -> Result<Vec<Expiry>> {
        self.doubts = Doubts::read(view)?;
        let has_rows = view.get(&self.schedule.by_key(&[]))?.is_some();
        let due = if has_rows {
            self.due_runs(view, now_ms, STEP_RANGES * budget.div_ceil(RECORD_KEYS))?
        } else {
            self.cursor = Run::default();
            vec![Run::default()]
        };
        let mut found = Found { max_bytes: self.record_bytes, ..Found::default() };
        let mut records = Vec::new();
        for run in due {
            let mut next = Some(run);
            while let Some(run) = next.filter(|run| *budget > 0 && !found.has_read(&run.start)) {
                next = self.read(view, run, now_ms, run_keys, &mut found)?;
                next.take_if(|rest| rest.due_ms > now_ms);
                if found.load() >= RECORD_KEYS {
                    records.push(found.end_record(&self.rule, now_ms, budget));
                }
            }
        }
        records.push(found.end_record(&self.rule, now_ms, budget));
        self.read_rows += found.earlier_rows;
        // If all the keys fit in one run, its time is kept only in memory, so that an idle rule
        // proposes no records.
        if let [whole] = &found.scanned[..]
            && whole.is_whole()
        {
            self.idle_until_ms = whole.due_ms;
            records[0].scanned.retain(|_| has_rows);
        }
        records.retain(|it| !it.keys.is_empty() || !it.scanned.is_empty());
        Ok(records)
    }

    /// The runs that have been due for longest. If there are none, the search goes idle.
    fn due_runs(&mut self, view: &dyn View, now_ms: u64, most: usize) -> Result<Vec<Run>> {
        let list = |first: &Run| -> Result<Vec<Run>> {
            self.schedule.in_time_order(view, first).take(most).collect()
        };
        let now = Run { due_ms: now_ms, start: Vec::new() };
        let mut runs = list(&self.cursor)?;
        let first = runs.first().cloned().unwrap_or(Run { due_ms: u64::MAX, start: Vec::new() });
        runs.retain(|run| run.due_ms <= now_ms);
        // A run that is due over a lifetime from now was scheduled by a clock that was ahead. Scan
        // it now.
        if let Some(due_ms) = self.due_ms(now_ms, u64::MAX).checked_add(1)
            && runs.is_empty()
        {
            runs = list(&Run { due_ms, start: Vec::new() })?;
        }
        if runs.is_empty() {
            self.idle_until_ms = first.due_ms;
        }
        self.cursor = first.min(now);
        Ok(runs)
    }

    /// Scans `run_keys` rows from the start of a run, ignoring where the run used to end. So runs
    /// that have grown are split, and those that have shrunk are joined. Returns the run that
    /// follows.
    fn read(
        &self,
        view: &dyn View,
        run: Run,
        now_ms: u64,
        run_keys: usize,
        found: &mut Found,
    ) -> Result<Option<Run>> {
        let rule = &self.rule;
        let later = self.schedule.in_key_order(view, &[&run.start[..], &[0]].concat(), None);
        let later: Vec<_> = later.take(JOINED_RUNS).collect::<Result<_>>()?;
        let read_already = found.scanned.iter().map(|read| &read.start);
        let limits = read_already.chain(later.get(JOINED_RUNS - 1).map(|last| &last.start));
        let mut stop = limits.filter(|&limit| *limit > run.start).min().cloned();

        let stem = rule.table().start(&rule.bucket, &rule.prefix);
        let row_at = |start: &Vec<u8>| [&stem[..], start].concat();
        let end = stop.as_ref().map_or_else(|| rows::after_all(&stem), row_at);
        let mut first_end_ms = u64::MAX;
        for (count, row) in view.scan(&row_at(&run.start), &end).enumerate() {
            let (key, row) = row?;
            if count == run_keys || found.is_full() {
                stop = Some(key[stem.len()..].into());
                break;
            }
            found.rows += 1;
            if matches!(&rule.target, ExpiryTarget::ObjectEndingIn(end) if !key.ends_with(end.as_bytes()))
                || !self.selects(&row)?
            {
                continue;
            }
            let life = rule.life_in(view, &self.doubts, (&key, &row), now_ms)?;
            if life.end_ms > now_ms {
                first_end_ms = first_end_ms.min(life.end_ms);
                continue;
            }
            // In an upload's row, a prefix with a zero byte can match past the end of the key.
            let key = rule.table().key_in(&rule.bucket, &key)?;
            if key.starts_with(&rule.prefix) {
                found.push(key, &life);
            }
        }
        let rest = stop.clone().map(|start| {
            let around = later.iter().rfind(|later| later.start <= start).unwrap_or(&run);
            Run { due_ms: around.due_ms, start }
        });
        let due_ms = self.due_ms(now_ms, first_end_ms);
        found.scanned.push(ScannedRange { start: run.start, stop, due_ms });
        Ok(rest)
    }
}

/// What a step has found for its current record.
#[derive(Default)]
struct Found {
    keys: Vec<(String, u64)>,
    bytes: usize,
    max_bytes: usize,
    extents: usize,
    rows: u64,
    /// This includes the `earlier_ranges` of the records that it has ended.
    scanned: Vec<ScannedRange>,
    earlier_ranges: usize,
    earlier_rows: u64,
}

impl Found {
    fn push(&mut self, key: String, life: &Life) {
        self.extents += life.extents;
        self.bytes += key.len();
        self.keys.push((key, life.number));
    }

    fn is_full(&self) -> bool {
        self.keys.len() >= RECORD_KEYS
            || self.bytes >= self.max_bytes
            || self.extents >= RECORD_EXTENTS
    }

    fn has_read(&self, start: &[u8]) -> bool {
        self.scanned.iter().any(|read| read.covers(start))
    }

    /// How near the record is to the nearest of its limits, where `RECORD_KEYS` means at it.
    fn load(&self) -> usize {
        let loads = [
            self.bytes * RECORD_KEYS / self.max_bytes,
            self.extents * RECORD_KEYS / RECORD_EXTENTS,
            self.rows as usize * RECORD_KEYS / STEP_ROWS as usize,
            (self.scanned.len() - self.earlier_ranges) / STEP_RANGES * RECORD_KEYS,
        ];
        loads.into_iter().fold(self.keys.len(), usize::max)
    }

    fn end_record(&mut self, rule: &ExpiryRule, time_ms: u64, budget: &mut usize) -> Expiry {
        self.bytes += RECORD_OVERHEAD_BYTES;
        *budget = budget.saturating_sub(self.load());
        let scanned = self.scanned[self.earlier_ranges..].to_vec();
        self.earlier_ranges = self.scanned.len();
        self.earlier_rows += self.rows;
        (self.bytes, self.extents, self.rows) = (0, 0, 0);
        Expiry {
            nonce: 0,
            ordered: None,
            time_ms,
            rule: rule.clone(),
            keys: std::mem::take(&mut self.keys),
            scanned,
        }
    }
}

/// The leader's search for the schedules of rules that are no longer in force.
#[derive(Default)]
pub struct ScheduleCleanup {
    /// The row at which the search continues.
    from: Vec<u8>,
}

impl ScheduleCleanup {
    /// The record that removes the next runs of such a schedule, or `None` once all are gone. It
    /// reads one row of each schedule that is still needed.
    pub fn step(
        &mut self,
        view: &dyn View,
        catalog: &Catalog,
        nonce: u64,
    ) -> Result<Option<Unschedule>> {
        while let Some((rule, from)) = schedule::first_from(view, &self.from)? {
            let schedule = Schedule::of(&rule);
            if !rule.is_in_force(catalog) {
                self.from = schedule.by_key(&from);
                return Ok(Some(Unschedule { nonce, rule, from }));
            }
            self.from = rows::after_all(&schedule.by_key(&[]));
        }
        Ok(None)
    }
}
