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

impl Tail {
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
