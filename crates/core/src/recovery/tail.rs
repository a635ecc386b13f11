//! The end of a Raft log, in a form that one voter can hand to another without a leader.
//!
//! Raft has a voter refuse any candidate whose log is less complete than its own. A restarted voter
//! must also refuse those that lack what it has forgotten, and it learns of that from other voters'
//! logs. If it merely noted how far those logs go, the owner of the fullest would have a veto, and
//! could block every election by being too faulty to win one. So a voter takes another's log into
//! account only once it holds a copy of the *tail*: the entries that are not known to be committed.
//!
//! A tail is small, because a leader limits its uncommitted entries. The committed entries before
//! it need not be copied, because some sound voter has them all. That voter can append any tail to
//! its log, and so can always satisfy the others.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::ids::COUNTER_LIMIT;

/// The term and the index of a log's last entry. The greater of two belongs to the more complete
/// log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogEnd {
    /// The term of the last entry.
    pub term: u64,
    /// The index of the last entry.
    pub index: u64,
}

/// One entry of a tail.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The term of the leader that made it.
    pub term: u64,
    /// Whether it is a record or a change of membership, in Raft's numbering.
    pub kind: u8,
    /// Its contents.
    pub data: Bytes,
}

/// The entries of one log that follow its commit index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tail {
    /// The last entry that the log's owner knew to be committed.
    pub committed: LogEnd,
    /// All the entries after that.
    pub entries: Vec<Entry>,
}

/// A tail without the entries that its receiver already has.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rest {
    /// The last entry that the sender knew to be committed.
    committed: LogEnd,
    /// The entries after the receiver's last, which stands in the place of the committed one.
    later: Tail,
}

impl Rest {
    /// The end of the log that this was taken from.
    pub fn end(&self) -> LogEnd {
        self.later.end()
    }

    /// The size of its entries.
    pub fn bytes(&self) -> usize {
        self.later.bytes()
    }

    /// Whether a log could have ended like this.
    pub fn is_well_formed(&self) -> bool {
        self.later.is_well_formed() && self.committed <= self.later.committed
    }

    /// The sender's tail, from the later of the two voters' commits. Two logs with one entry in common
    /// agree on all before it. The result is `None` if the receiver's `own` tail has none any more.
    pub fn joined_to(&self, own: &Tail) -> Option<Tail> {
        let Some(shared) = own.count_through(self.later.committed) else {
            return self.later.after(own.committed);
        };
        let entries = [&own.entries[..shared], &self.later.entries].concat();
        let whole = Tail { committed: own.committed, entries };
        Some(whole.after(self.committed).unwrap_or(whole))
    }
}

impl Tail {
    /// What a log that ends at `held` lacks of this tail, if that is one of its entries.
    pub fn rest(&self, held: LogEnd) -> Option<Rest> {
        Some(Rest { committed: self.committed, later: self.after(held)? })
    }

    fn after(&self, end: LogEnd) -> Option<Tail> {
        Some(Tail { committed: end, entries: self.entries[self.count_through(end)?..].to_vec() })
    }

    /// How many entries it has up to this one, if it has that or begins after it.
    fn count_through(&self, end: LogEnd) -> Option<usize> {
        let count = usize::try_from(end.index.checked_sub(self.committed.index)?).ok()?;
        let term = self.entries.get(..count)?.last().map_or(self.committed.term, |it| it.term);
        (term == end.term).then_some(count)
    }

    /// The tail of a log that ends with this committed entry.
    pub fn empty(committed: LogEnd) -> Tail {
        Tail { committed, entries: Vec::new() }
    }

    /// The end of the log that this was taken from.
    pub fn end(&self) -> LogEnd {
        let term = self.entries.last().map_or(self.committed.term, |entry| entry.term);
        LogEnd { term, index: self.committed.index + self.entries.len() as u64 }
    }

    /// The size of its entries.
    pub fn bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.data.len()).sum()
    }

    /// Whether a log could have ended like this. Check a tail from the network before using it.
    pub fn is_well_formed(&self) -> bool {
        let terms = || self.entries.iter().map(|entry| entry.term);
        self.committed.index < COUNTER_LIMIT
            && self.end().term < COUNTER_LIMIT
            && (self.committed.index == 0) == (self.committed.term == 0)
            && terms().all(|term| term > 0)
            && [self.committed.term].into_iter().chain(terms()).is_sorted()
    }

    /// Where this tail joins a less complete log, and the entries that then replace the rest of
    /// that log. `committed` is the log's last committed entry, and `contains` says whether it has
    /// a given later entry.
    ///
    /// The result is `None` if the log lacks the committed entry before the tail, or if the tail
    /// contradicts a committed entry, as a deposed leader's can.
    pub fn continuation(
        &self,
        committed: LogEnd,
        contains: impl Fn(LogEnd) -> bool,
    ) -> Option<(LogEnd, &[Entry])> {
        let Some(known) = committed.index.checked_sub(self.committed.index + 1) else {
            let fits = committed == self.committed || contains(self.committed);
            return fits.then_some((self.committed, &self.entries));
        };
        let (last_known, rest) = self.entries.get(known as usize..)?.split_first()?;
        (last_known.term == committed.term).then_some((committed, rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tail(committed: (u64, u64), terms: &[u64]) -> Tail {
        let entries = terms.iter().map(|&term| Entry { term, kind: 0, data: Bytes::new() });
        let committed = LogEnd { term: committed.0, index: committed.1 };
        Tail { committed, entries: entries.collect() }
    }

    /// The index after which a tail continues a log with these terms, and how many entries it adds.
    fn continuation(tail: &Tail, log: &[u64], commit: usize) -> Option<(u64, usize)> {
        let committed = LogEnd { term: log[commit - 1], index: commit as u64 };
        let contains = |end: LogEnd| log.get(end.index as usize - 1) == Some(&end.term);
        tail.continuation(committed, contains).map(|(after, entries)| (after.index, entries.len()))
    }

    #[test]
    fn a_tail_continues_only_a_log_that_reaches_it_and_has_committed_nothing_against_it() {
        let tail = tail((1, 2), &[1, 3, 3]);
        assert_eq!(tail.end(), LogEnd { term: 3, index: 5 });
        assert_eq!(continuation(&tail, &[1], 1), None);
        assert_eq!(continuation(&tail, &[1, 2], 1), None);
        assert_eq!(continuation(&tail, &[1, 1], 1), Some((2, 3)));
        assert_eq!(continuation(&tail, &[1, 1, 2], 2), Some((2, 3)));
        assert_eq!(continuation(&tail, &[1, 1, 1, 2], 3), Some((3, 2)));
        assert_eq!(continuation(&tail, &[1, 1, 1, 2], 4), None);
        assert_eq!(continuation(&tail, &[1; 6], 6), None);
    }

    #[test]
    fn the_rest_of_a_tail_gives_the_senders_log_or_nothing() {
        // Each term has one leader, so these agree on all before an entry that they share.
        let logs: [&[u64]; 4] = [&[1, 1, 1, 1], &[1, 1, 2, 2], &[1, 1, 2, 4, 4], &[1, 3, 3]];
        let logs = Vec::from_iter(logs.iter().flat_map(|it| (1..=it.len()).map(|len| &it[..len])));
        let of =
            |log: &[u64], commit: usize| tail((log[commit - 1], commit as u64), &log[commit..]);
        let states =
            || logs.iter().flat_map(|&log| (1..=log.len()).map(move |commit| (log, commit)));
        for (sent, sent_commit) in states() {
            for asked in &logs {
                let rest = of(sent, sent_commit).rest(of(asked, 1).end());
                assert_eq!(rest.is_some(), sent.starts_with(asked) && asked.len() >= sent_commit);
                let Some(rest) = rest else { continue };
                assert!(rest.is_well_formed());
                for (own, commit) in states() {
                    let fits = own.starts_with(asked) && sent.starts_with(&own[..commit]);
                    let expected = fits.then(|| of(sent, sent_commit.max(commit)));
                    assert_eq!(rest.joined_to(&of(own, commit)), expected);
                }
            }
        }
    }

    #[test]
    fn a_tail_that_no_log_could_have_is_recognised() {
        assert!(tail((0, 0), &[1, 1, 2]).is_well_formed());
        let impossible = [
            tail((0, 3), &[1]),
            tail((0, 0), &[0]),
            tail((2, 3), &[1]),
            tail((1, 3), &[3, 2]),
            tail((1, 3), &[u64::MAX]),
            tail((1, u64::MAX), &[1]),
        ];
        assert!(!impossible.iter().any(Tail::is_well_formed));
    }
}
