//! The latest changes to the other sets' pack tables, kept until their servers have asked for them.

use std::collections::{BTreeMap, VecDeque};

use shardwright_core::flaws::Flaw;
use shardwright_core::ids::{PackId, SetId};
use shardwright_core::rows::Pack;

use crate::order::Changes;

pub(crate) struct Backlist {
    /// The most that are kept for one set.
    limit: usize,
    /// The Raft index at which this began.
    start: u64,
    sets: BTreeMap<SetId, Recent>,
}

#[derive(Default)]
struct Recent {
    /// Each with the index at the end of the round of applying that made it.
    rows: VecDeque<(u64, PackId, Option<Pack>)>,
    /// The round of the last that was let go.
    forgotten: u64,
}

impl Backlist {
    pub(crate) fn new(start: u64, limit: usize) -> Backlist {
        Backlist { limit, start, sets: BTreeMap::new() }
    }

    /// The state has jumped, by changes that nobody here has seen.
    pub(crate) fn restart(&mut self, start: u64) {
        *self = Backlist::new(start, self.limit);
    }

    pub(crate) fn push(&mut self, applied: u64, set: SetId, id: PackId, pack: Option<Pack>) {
        let recent = self.sets.entry(set).or_default();
        let last = recent.rows.back().map_or(self.start, |&(last, ..)| last);
        assert!(applied >= last, "changes are kept in the order of the log");
        if recent.rows.len() == self.limit {
            recent.forgotten = recent.rows.pop_front().expect("the limit is at least 1").0;
        }
        recent.rows.push_back((applied, id, pack));
    }

    /// Lets go of the sets that are not `kept`.
    pub(crate) fn retain(&mut self, kept: impl Fn(SetId) -> bool) {
        self.sets.retain(|&set, _| kept(set));
    }

    /// What takes a set's table from `since` to `until`, the end of a round; unless some of it is
    /// forgotten. Another voter's rounds end elsewhere, so `since` may lie inside one of ours. That
    /// round's changes are then sent though some are known, which does no harm.
    pub(super) fn between(&self, set: SetId, since: u64, until: u64) -> Option<Changes> {
        let none = Recent::default();
        let Recent { rows, forgotten } = self.sets.get(&set).unwrap_or(&none);
        let after = |index| rows.partition_point(|&(applied, ..)| applied <= index);
        let rows = rows.range(after(since)..after(until));
        let is_whole = since >= self.start.max(*forgotten) || Flaw::FeedWithGaps.is_planted();
        is_whole.then(|| rows.map(|&(_, id, pack)| (id, pack)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_given_whole_or_not_at_all() {
        let (mut backlist, set) = (Backlist::new(10, 3), SetId(1));
        let count = |backlist: &Backlist, since, until| {
            backlist.between(set, since, until).map(|changes| changes.len())
        };
        assert_eq!([9, 10].map(|since| count(&backlist, since, 10)), [None, Some(0)]);
        for applied in [12, 12, 15, 20] {
            backlist.push(applied, set, PackId::from_bytes([0; 20]), None);
        }
        let found = [11, 12, 14, 15].map(|since| count(&backlist, since, 20));
        assert_eq!(found, [None, Some(2), Some(2), Some(1)]);
        assert_eq!(count(&backlist, 12, 15), Some(1));
    }
}
