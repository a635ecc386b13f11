//! The latest changes to the other sets' pack tables, kept until their servers have polled.
//!
//! The changes themselves are kept for seconds, which is enough for a subscriber that is running.
//! For one that was down, the relay remembers for much longer which *ranges* of pack ids have
//! changed. A pack's id counts up within its session, and it is mostly young packs that change, so
//! a few ranges have nearly all the changes. The subscriber then loads only those ranges from the
//! index.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{BatchId, PackId, SetId};
use shardwright_core::model::rows::Pack;
use shardwright_runtime::rpc::message::Changes;

/// One range of pack ids spans about `limit / 128` batches.
const RANGES_IN_LIMIT: usize = 128;
/// For all sets together, at most `16 * limit` ranges are remembered.
const RANGES_PER_ROW: usize = 16;
/// Finding a range in the index is taken to cost as much as reading this many rows.
const SEEK_ROWS: usize = 32;

pub(crate) struct ChangeLog {
    /// The most changes that are kept for one set.
    limit: usize,
    /// The Raft index from which changes have been recorded.
    start: u64,
    sets: BTreeMap<SetId, Recent>,
    /// For each range, named by its first batch, the Raft index of its last change.
    ranges: BTreeMap<(SetId, BatchId), u64>,
    /// Every range that has changed after this Raft index is in `ranges`.
    ranges_since: u64,
}

#[derive(Default)]
struct Recent {
    /// Each change, with the last Raft index of the round of applying that made it.
    rows: VecDeque<(u64, PackId, Option<Pack>)>,
    /// That index for the latest change that has been dropped.
    forgotten: u64,
}

impl ChangeLog {
    pub(crate) fn new(start: u64, limit: usize) -> ChangeLog {
        ChangeLog {
            limit,
            start,
            sets: BTreeMap::new(),
            ranges: BTreeMap::new(),
            ranges_since: start,
        }
    }

    /// Forgets everything, because a snapshot has brought changes that this voter did not see one
    /// by one.
    pub(crate) fn restart(&mut self, start: u64) {
        *self = ChangeLog::new(start, self.limit);
    }

    pub(crate) fn push(&mut self, applied: u64, set: SetId, id: PackId, pack: Option<Pack>) {
        let recent = self.sets.entry(set).or_default();
        let last = recent.rows.back().map_or(self.start, |&(last, ..)| last);
        assert!(applied >= last, "changes are kept in the order of the log");
        if recent.rows.len() == self.limit {
            recent.forgotten = recent.rows.pop_front().expect("the limit is at least 1").0;
        }
        recent.rows.push_back((applied, id, pack));

        self.ranges.insert((set, self.range_of(id.batch).start.batch), applied);
        if self.ranges.len() > self.limit * RANGES_PER_ROW {
            self.forget_older_ranges();
        }
    }

    /// Drops the changes of the sets that are not `kept`.
    pub(crate) fn retain(&mut self, kept: impl Fn(SetId) -> bool) {
        self.sets.retain(|&set, _| kept(set));
    }

    /// The changes that take a set's table from `since` to `until`, or `None` if some have been
    /// dropped. `until` must be the end of a round of applying.
    ///
    /// `since` may come from another voter, and so lie inside one of this voter's rounds. All of
    /// that round's changes are then sent. Only the last change to each pack is sent, so it does no
    /// harm if the subscriber has seen some of them already.
    pub(crate) fn between(&self, set: SetId, since: u64, until: u64) -> Option<Changes> {
        let none = Recent::default();
        let Recent { rows, forgotten } = self.sets.get(&set).unwrap_or(&none);
        if since < self.start.max(*forgotten) && !Flaw::FeedWithGaps.is_planted() {
            return None;
        }
        let after = |index| rows.partition_point(|&(applied, ..)| applied <= index);
        let mut latest = BTreeMap::new();
        latest.extend(rows.range(after(since)..after(until)).map(|&(_, id, pack)| (id, pack)));
        Some(latest.into_iter().collect())
    }

    /// Whether it knows which ranges have changed since a Raft index.
    pub(crate) fn knows_ranges(&self, since: u64) -> bool {
        since >= self.ranges_since
    }

    /// The first ranges from an id on that may have changed since a Raft index, and the id at which
    /// to look for more.
    pub(crate) fn changed(
        &self,
        set: SetId,
        since: u64,
        from: PackId,
    ) -> (Vec<Range<PackId>>, PackId) {
        if !self.knows_ranges(since) {
            return (vec![from..PackId::END], PackId::END);
        }
        let first = self.range_of(from.batch).start.batch;
        let known = self.ranges.range((set, first)..(set, PackId::END.batch));
        let mut changed = Vec::<Range<PackId>>::new();
        let mut cost = 0;
        for (&(_, batch), &applied) in known {
            let range = self.range_of(batch);
            if cost >= self.limit {
                return (changed, range.start);
            }
            cost += 1;
            match changed.last_mut() {
                _ if applied <= since => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => {
                    changed.push(range.start.max(from)..range.end);
                    cost += SEEK_ROWS;
                }
            }
        }
        (changed, PackId::END)
    }

    fn range_of(&self, batch: BatchId) -> Range<PackId> {
        let width = self.limit.div_ceil(RANGES_IN_LIMIT) as u64 * (batch.max_gap() / 2);
        let start = batch.sequence - batch.sequence % BatchId::ARRANGED % width;
        let id = |sequence| PackId { batch: BatchId { sequence, ..batch }, number: 0 };
        id(start)..id(start.saturating_add(width))
    }

    /// Forgets the older half of the ranges at once, so that they need not also be kept in order of
    /// age.
    fn forget_older_ranges(&mut self) {
        let mut rounds: Vec<u64> = self.ranges.values().copied().collect();
        let (_, &mut median, _) = rounds.select_nth_unstable(self.ranges.len() / 2);
        self.ranges.retain(|_, &mut applied| applied > median);
        self.ranges_since = median;
    }
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::SessionId;

    use super::*;

    const SET: SetId = SetId(1);

    fn id(session: u64, count: u64) -> PackId {
        let sequence = count * (BatchId::MAX_GAP / 2);
        PackId { batch: BatchId { session: SessionId(session), sequence }, number: 0 }
    }

    #[test]
    fn changes_are_given_whole_or_not_at_all() {
        let mut change_log = ChangeLog::new(10, 3);
        let count = |change_log: &ChangeLog, since, until| {
            change_log.between(SET, since, until).map(|changes| changes.len())
        };
        assert_eq!([9, 10].map(|since| count(&change_log, since, 10)), [None, Some(0)]);
        for (applied, sequence) in [12, 12, 15, 20].into_iter().zip(0..) {
            change_log.push(applied, SET, id(1, sequence), None);
        }
        let found = [11, 12, 14, 15].map(|since| count(&change_log, since, 20));
        assert_eq!(found, [None, Some(2), Some(2), Some(1)]);
        assert_eq!(count(&change_log, 12, 15), Some(1));
    }

    #[test]
    fn after_a_long_absence_only_the_ranges_that_changed_are_named() {
        // Each of five sessions writes a pack in every round, 150 times as many as the limit.
        let mut change_log = ChangeLog::new(0, 32_768);
        for round in 1..=1_000_000 {
            (1..=5).for_each(|session| change_log.push(round, SET, id(session, round), None));
        }
        change_log.push(1_000_000, SET, id(2, 300), None);
        change_log.push(1_000_000, SetId(2), id(6, 0), None);
        assert_eq!(change_log.between(SET, 512_000, 1_000_000), None);

        let mut expected: Vec<_> = (1..=5).map(|at| id(at, 512_000)..id(at, 1_000_192)).collect();
        expected.insert(1, id(2, 256)..id(2, 512));
        assert_eq!(change_log.changed(SET, 512_000, PackId::FIRST), (expected, PackId::END));
    }

    #[test]
    fn no_change_is_missed_when_ranges_are_forgotten_or_named_a_few_at_a_time() {
        let (mut change_log, changed_in) =
            (ChangeLog::new(0, 2), |round| id(round % 3, round * 7 % 50));
        for round in 1..200 {
            change_log.push(round, SET, changed_in(round), None);
            assert!(change_log.ranges.len() <= 2 * RANGES_PER_ROW);
            for since in 0..round {
                let (mut ranges, mut from) = (Vec::new(), PackId::FIRST);
                while from < PackId::END {
                    let (more, next) = change_log.changed(SET, since, from);
                    ranges.extend(more);
                    from = next;
                }
                let is_named = |at| ranges.iter().any(|range| range.contains(&changed_in(at)));
                assert!((since + 1..=round).all(is_named));
            }
        }
    }
}
