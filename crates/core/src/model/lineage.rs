//! Telling whether two servers have committed the same history.
//!
//! Beyond the fault bound, two majorities can each commit entries that the other never sees. Raft
//! would let one overwrite the other, or even splice them, since both may have used the same terms.
//! To detect that, a history is divided into *epochs*. An epoch begins with each new term, and
//! another with the random nonce that each leader commits as its first record. An epoch's id is a
//! hash that covers the id before it, and all the entries of an epoch come from one leader. Two
//! histories are therefore equal up to an index exactly when they have the same epoch there.
//!
//! When an operator keeps one of two histories, its terms skip ahead to the next *era*. So whatever
//! conflicts with it, and is of an earlier era, has been given up.

use std::sync::Arc;

use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};

/// The replicated state keeps every epoch, two for each election. A summary has at most this many of
/// the latest, and as many from where its receiver is thought to be.
const SUMMARY_EPOCHS: usize = 512;

/// Elections alone never get from one multiple of this to the next.
const ERA_TERMS: u64 = 1 << 32;

/// A run of committed entries from one leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    start: u64,
    term: u64,
    #[serde(with = "postcard::fixint::le")]
    id: u64,
}

impl Epoch {
    /// Stands for the first epochs, if they were dropped before format 11. No real one has its id and term.
    const FORGOTTEN: Epoch = Epoch { start: 0, term: 0, id: 1 };

    /// Stands for a run of epochs that a summary leaves out.
    fn left_out(start: u64) -> Epoch {
        Epoch { start, term: 0, id: 2 }
    }

    /// The hash that covers it and all epochs before it.
    pub fn id(&self) -> u64 {
        self.id
    }

    fn era(&self) -> u64 {
        self.term / ERA_TERMS
    }
}

impl std::fmt::Display for Epoch {
    /// Servers that show the same text have the same history, as far as the shorter one goes.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.id)
    }
}

/// A summary of a committed history, or of its latest part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    last_index: u64,
    /// The epochs before `current`, oldest first.
    earlier: Arc<Vec<Epoch>>,
    current: Epoch,
}

/// How two histories are related.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// One is a prefix of the other.
    Consistent,
    /// Each has committed an entry that the other has not, at or before this index.
    Diverged(u64),
    /// The other summary does not reach back far enough to tell. Its sender has a longer one that
    /// would.
    Unknown,
}

impl Default for Lineage {
    /// The history that has no entries.
    fn default() -> Lineage {
        Lineage::ending(0, Epoch::default())
    }
}

impl Lineage {
    /// The history whose last entry has this index and is in this epoch.
    pub fn ending(last_index: u64, current: Epoch) -> Lineage {
        Lineage { last_index, earlier: Arc::default(), current }
    }

    /// The index of the last entry.
    pub fn last_index(&self) -> u64 {
        self.last_index
    }

    /// The epoch of the last entry.
    pub fn current(&self) -> Epoch {
        self.current
    }

    /// Adds the next committed entry. `nonce` is the leader's random number, if the entry holds
    /// one.
    pub fn extend(&mut self, term: u64, nonce: Option<u64>) {
        self.last_index += 1;
        if term == self.current.term && nonce.is_none() {
            return;
        }
        let parts = [self.current.id, self.last_index, term, nonce.unwrap_or(0)];
        let id = checksum(CrcAlgorithm::Crc64Nvme, parts.map(u64::to_le_bytes).as_flattened());
        Arc::make_mut(&mut self.earlier).push(self.current);
        self.current = Epoch { start: self.last_index, term, id };
    }

    /// Keeps only the 1,024 earlier epochs that formats 7 to 10 kept, and notes if any are missing.
    pub(crate) fn forget_as_before_format_11(&mut self) {
        let excess = self.earlier.len().saturating_sub(1024);
        let is_cut = self.earlier.get(excess).is_some_and(|first| first.start > 0);
        if is_cut && self.earlier[..excess] != [Epoch::FORGOTTEN] {
            Arc::make_mut(&mut self.earlier).splice(..excess, [Epoch::FORGOTTEN]);
        }
    }

    /// Begins an epoch at a later index, with no entries in between. Only `cluster recover` does
    /// this.
    pub fn skip_to(&mut self, index: u64, term: u64, nonce: u64) {
        assert!(index > self.last_index, "a history only grows");
        self.last_index = index - 1;
        self.extend(term, Some(nonce));
    }

    /// The part of this summary that a server needs for a comparison, if it has committed up to
    /// `index`.
    pub fn since(&self, index: u64) -> Lineage {
        if index >= self.current.start {
            return Lineage::ending(self.last_index, self.current);
        }
        let first = self.earlier.partition_point(|epoch| epoch.start <= index).saturating_sub(1);
        let (end, latest) = (first + SUMMARY_EPOCHS, self.first_of_latest());
        let earlier = match self.earlier.get(end..latest) {
            Some([next, ..]) => {
                let gap = [Epoch::left_out(next.start)];
                [&self.earlier[first..end], &gap, &self.earlier[latest..]].concat()
            }
            _ => self.earlier[first..].to_vec(),
        };
        Lineage { earlier: Arc::new(earlier), ..*self }
    }

    /// Like [`Lineage::since`], but as long as a summary may be, in case the server has gone back.
    pub fn amply_since(&self, index: u64) -> Lineage {
        let is_old = self.earlier.get(self.first_of_latest()).is_some_and(|it| index < it.start);
        self.since(if is_old { index } else { 0 })
    }

    fn first_of_latest(&self) -> usize {
        self.earlier.len().saturating_sub(SUMMARY_EPOCHS)
    }

    /// Its epochs, oldest first.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.earlier.iter().filter(|epoch| epoch.term > 0 || epoch.id == 0).chain([&self.current])
    }

    /// The epochs that a client is told: the first and the last of those from this index on.
    pub fn told_since(&self, index: u64) -> Vec<Epoch> {
        let mut epochs = Vec::from_iter(self.since(index).epochs().copied());
        if epochs.len() > 2 * SUMMARY_EPOCHS {
            epochs.drain(SUMMARY_EPOCHS..epochs.len() - SUMMARY_EPOCHS);
        }
        epochs
    }

    /// A summary that stands for this history, once it is known not to continue `other`. It conflicts
    /// with every history that has reached the last epoch of `other`, however short that is.
    pub fn as_rival_of(&self, other: &Lineage) -> Lineage {
        let start = other.current.start;
        // The two may end in one epoch, if its leader has gone back in time.
        let id = self.current.id ^ u64::from(self.current.id == other.current.id);
        Lineage::ending(self.last_index, Epoch { start, id, ..self.current })
    }

    /// Compares this history, which is summarised in full, with another.
    pub fn compare(&self, other: &Lineage) -> Relation {
        let index = self.last_index.min(other.last_index);
        match (self.epoch_at(index), other.epoch_at(index)) {
            (Some(Epoch::FORGOTTEN), _) | (_, Some(Epoch::FORGOTTEN)) => Relation::Consistent,
            (Some(ours), Some(theirs)) if ours != theirs => Relation::Diverged(index),
            (_, None) => Relation::Unknown,
            _ => Relation::Consistent,
        }
    }

    /// The first term of the era after this history's.
    pub fn next_era(&self) -> u64 {
        (self.current.era() + 1).saturating_mul(ERA_TERMS)
    }

    /// The index from which this history has gone on after `other` was given up, if it was.
    pub fn kept_over(&self, other: &Lineage) -> Option<u64> {
        if self.current.era() <= other.current.era() || self.compare(other) == Relation::Consistent
        {
            return None;
        }
        let first = self.earlier.iter().find(|epoch| epoch.era() > other.current.era());
        Some(first.unwrap_or(&self.current).start)
    }

    /// Whether this history has an entry at `index`, in the epoch with this id, if it remembers.
    pub fn has(&self, index: u64, epoch_id: u64) -> Option<bool> {
        match index <= self.last_index {
            true => self
                .epoch_at(index)
                .filter(|&it| it != Epoch::FORGOTTEN)
                .map(|epoch| epoch.id == epoch_id),
            false => Some(false),
        }
    }

    fn epoch_at(&self, index: u64) -> Option<Epoch> {
        let before = &self.earlier[..self.earlier.partition_point(|epoch| epoch.start <= index)];
        let epoch = if self.current.start <= index { self.current } else { *before.last()? };
        (epoch != Epoch::left_out(epoch.start)).then_some(epoch)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// An entry's term, and the leader that made it.
    type Entry = (u64, Option<u64>);

    /// Adds the entries of some leaders. Each commits an empty entry, then its nonce, then others.
    fn grow(random: &mut StdRng, log: &mut Vec<Entry>, lineage: &mut Lineage) {
        for _ in 0..random.random_range(0..3) {
            let term = lineage.current.term + 1;
            let leader = random.random();
            for count in 0..random.random_range(1..5) {
                log.push((term, (count > 0).then_some(leader)));
                lineage.extend(term, (count == 1).then_some(leader));
            }
        }
    }

    #[test]
    fn summaries_compare_as_the_whole_logs_do() {
        let mut random = StdRng::seed_from_u64(1);
        let mut forks = 0;
        for _ in 0..2000 {
            let (mut log, mut ours) = (Vec::new(), Lineage::default());
            grow(&mut random, &mut log, &mut ours);
            let (mut other_log, mut theirs) = (log.clone(), ours.clone());
            // The last common leader may have got further on one side.
            if let Some(&last @ (term, Some(_))) = log.last().filter(|_| random.random()) {
                log.push(last);
                ours.extend(term, None);
            }
            grow(&mut random, &mut log, &mut ours);
            grow(&mut random, &mut other_log, &mut theirs);
            let is_prefix = log.starts_with(&other_log) || other_log.starts_with(&log);
            let expected = match is_prefix {
                true => Relation::Consistent,
                false => Relation::Diverged(log.len().min(other_log.len()) as u64),
            };
            assert_eq!(ours.compare(&theirs.since(ours.last_index)), expected);
            assert_eq!(theirs.compare(&ours.since(theirs.last_index)), expected);
            let has_theirs = ours.has(theirs.last_index, theirs.current.id);
            assert_eq!(has_theirs, Some(log.starts_with(&other_log)));
            forks += usize::from(!is_prefix);
        }
        assert!(forks > 500);
    }

    #[test]
    fn only_a_rival_from_before_the_operators_choice_has_been_given_up() {
        let grown = |from: &Lineage, term, nonce, entries| {
            let mut lineage = from.clone();
            lineage.extend(term, Some(nonce));
            (1..entries).for_each(|_| lineage.extend(term, None));
            lineage
        };
        let common = grown(&Lineage::default(), 1, 1, 3);
        let (halted, short) = (grown(&common, 2, 2, 2), grown(&common, 2, 3, 1));
        let long = grown(&grown(&short, 3, 4, 50), 9, 5, 1);
        let kept = grown(&halted, halted.next_era() + 1, 6, 2);
        let [later, new_rival] = [7, 8].map(|nonce| grown(&kept, halted.next_era() + 2, nonce, 2));
        let since = |ours: &Lineage, it: &Lineage| ours.kept_over(&it.since(it.last_index));
        assert_eq!([&short, &long].map(|it| since(&later, it)), [Some(6); 2]);
        assert_eq!([&common, &halted, &kept, &new_rival].map(|it| since(&later, it)), [None; 4]);
        assert_eq!([since(&halted, &short), since(&long, &kept)], [None; 2]);
    }

    /// A history with a leader in each of these terms.
    fn led(from: &Lineage, terms: std::ops::Range<u64>, nonce: u64) -> Lineage {
        let mut lineage = from.clone();
        terms.for_each(|term| lineage.extend(term, Some(nonce)));
        lineage
    }

    #[test]
    fn a_fork_is_found_after_any_number_of_elections_by_a_summary_of_bounded_size() {
        for fork in [2, 511, 512, 513, 2500, 4487, 4488, 4489, 4990] {
            let common = led(&Lineage::default(), 1..fork, 1);
            let (rival, ahead) = (led(&common, fork..fork + 1, 2), led(&common, fork..5000, 3));
            assert_eq!(ahead.compare(&rival.since(u64::MAX)), Relation::Diverged(fork));
            assert_eq!(ahead.has(fork, rival.current.id), Some(false));
            assert_eq!(ahead.has(fork - 1, common.current.id), Some(true));
            for summary in [ahead.since(fork - 1), ahead.amply_since(fork - 1)] {
                assert!(summary.earlier.len() <= 2 * SUMMARY_EPOCHS + 1);
                assert_eq!(rival.compare(&summary), Relation::Diverged(fork));
                assert_eq!(common.compare(&summary), Relation::Consistent);
            }
        }
    }

    #[test]
    fn a_client_is_told_the_first_and_last_512_epochs() {
        for count in [1024, 1025, 1026, 3000] {
            let lineage = led(&Lineage::default(), 1..count, 1);
            let all = Vec::from_iter(lineage.epochs().copied());
            assert_eq!(lineage.told_since(0), [&all[..512], &all[all.len() - 512..]].concat());
        }
    }

    #[test]
    fn a_summary_that_lacks_the_receivers_epoch_says_nothing() {
        let behind = led(&Lineage::default(), 1..2000, 1);
        let ahead = led(&behind, 2000..5000, 1);
        for guess in [0, 2000, 4999] {
            assert_eq!(behind.compare(&ahead.since(guess)), Relation::Unknown);
        }
    }

    #[test]
    fn epochs_that_an_earlier_format_dropped_keep_no_server_out() {
        let (empty, mut old) = (Lineage::default(), led(&Lineage::default(), 1..2000, 1));
        old.forget_as_before_format_11();
        assert_eq!(old.epochs().count(), 1025);
        let ahead = led(&old, 2000..5000, 1);
        assert_eq!(empty.compare(&ahead.since(0)), Relation::Consistent);
        assert_eq!(ahead.compare(&empty), Relation::Consistent);
        assert_eq!((ahead.has(0, 0), ahead.has(1999, old.current.id)), (None, Some(true)));
    }
}
