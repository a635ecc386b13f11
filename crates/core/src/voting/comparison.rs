//! Which voters must stop, given the digests of their states at one Raft index.
//!
//! Equal logs do not prove equal states: a bug or a flipped bit can make one voter apply an entry
//! differently. Only a majority with equal digests goes on. While absent voters could still make one,
//! all wait for them.
//!
//! A copy of an index has its source's errors. So the two are one witness, until the copy has been
//! compared whole. A majority of voters needs a majority of the witnesses too, unless it could be wrong
//! only if more than F were faulty.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use crate::model::ids::ServerId;
use crate::model::stored::Format;

/// The result of [`State::digest`](crate::state::read::State::digest).
pub type Digest = [u8; 32];

/// Some consecutive rows of the index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    /// The first key.
    pub from: Vec<u8>,
    /// Their least size.
    pub least_bytes: u64,
}

/// Where a voter's index has come from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copied {
    /// The voter that gave it.
    pub source: ServerId,
    /// The last Raft entry that it had then.
    pub index: u64,
}

/// The voters whose indexes are copies that have yet to be compared whole.
pub type Copies = BTreeMap<ServerId, Copied>;

/// What the leader asks each voter to hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The Raft index of the state.
    pub index: u64,
    /// The rows.
    pub slice: Slice,
    /// Whether the voters are tied. A leader that has yet to learn either says nothing.
    pub is_tied: Option<bool>,
    /// The copies that have just been compared whole.
    pub confirmed: Copies,
}

/// What the voters have answered about the same slice of their states.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The last Raft entry that each had applied.
    pub index: u64,
    /// The digests of those that answered.
    pub digests: BTreeMap<ServerId, Digest>,
}

/// What a comparison shows.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    /// Too few have answered, and those agree.
    Nothing,
    /// The states differ, and the silent voters would decide.
    Undecided,
    /// These must stop: those that differ from a majority, or all if there can be none.
    Outvoted(Vec<ServerId>),
}

impl Comparison {
    /// Counts the digests.
    pub fn finding(&self, shape: Shape, copies: &Copies, level: Format) -> Finding {
        let groups = self.digests.values().sorted().dedup_with_count();
        let Some((most, commonest)) = groups.max() else { return Finding::Nothing };
        let silent = self.silent(shape);
        if most == self.digests.len() {
            if most >= shape.threshold() { Finding::Outvoted(Vec::new()) } else { Finding::Nothing }
        } else if self.bears_out(commonest, shape, copies, level) {
            let others = self.digests.iter().filter(|&(_, digest)| digest != commonest);
            Finding::Outvoted(others.map(|(&voter, _)| voter).collect())
        } else if silent > 0 && most + silent >= shape.threshold() {
            Finding::Undecided
        } else {
            Finding::Outvoted(self.digests.keys().copied().collect())
        }
    }

    /// Whether all who answered agree, and would outvote the silent voters.
    pub fn is_conclusive(&self, shape: Shape, copies: &Copies, level: Format) -> bool {
        self.digests
            .values()
            .all_equal_value()
            .is_ok_and(|it| self.bears_out(it, shape, copies, level))
    }

    /// Whether this digest has a majority of the voters, and enough witnesses. One that is on both
    /// sides counts for the digest, since that difference arose after the copying.
    fn bears_out(&self, digest: &Digest, shape: Shape, copies: &Copies, level: Format) -> bool {
        let alike = || self.digests.keys().filter(|voter| self.digests[voter] == *digest);
        let witness = |&voter: &ServerId| witness(copies, voter);
        let (heard, silent) =
            (self.digests.keys().map(witness).unique().count(), self.silent(shape));
        let own = alike().map(witness).unique().count();
        // The silent are faulty in any case, so its witnesses cannot all have gone wrong as well. A
        // voter of the last release would not halt on this evidence.
        let is_beyond_bound = level >= Format::V13
            && own + silent > shape.faults().into()
            && own > (heard - own).max(1);
        alike().count() >= shape.threshold() && (2 * own > heard + silent || is_beyond_bound)
    }

    fn silent(&self, shape: Shape) -> usize {
        shape.servers().saturating_sub(self.digests.len())
    }
}

/// The voter that computed this one's state.
fn witness(copies: &Copies, voter: ServerId) -> ServerId {
    let earlier = |copy: &&Copied| copies.get(&copy.source).filter(|it| it.index <= copy.index);
    let chain = std::iter::successors(copies.get(&voter), earlier);
    // Voters that have copied each other at one index form a cycle, which its first member stands for.
    let sources = Vec::from_iter(chain.take(2 * copies.len()).map(|copy| copy.source));
    *sources.iter().skip(copies.len()).min().or(sources.last()).unwrap_or(&voter)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a voter's digest, and a dash is silence.
    fn comparison(answers: &str) -> Comparison {
        let answered = (0..).zip(answers.bytes()).filter(|&(_, letter)| letter != b'-');
        let digests = answered.map(|(id, letter)| (ServerId(id), [letter; 32])).collect();
        Comparison { index: 1, digests }
    }

    fn finding(answers: &str) -> Finding {
        after_copying(&[], answers)
    }

    /// Each pair is a voter and its source, in the order of the copying.
    fn copies(pairs: &[(u16, u16)]) -> Copies {
        let copy = |(&(to, from), index)| (ServerId(to), Copied { source: ServerId(from), index });
        pairs.iter().zip(1..).map(copy).collect()
    }

    fn after_copying(pairs: &[(u16, u16)], answers: &str) -> Finding {
        comparison(answers).finding(
            Shape::new(answers.len()).unwrap(),
            &copies(pairs),
            Format::CURRENT,
        )
    }

    fn outvoted(ids: &[u16]) -> Finding {
        Finding::Outvoted(ids.iter().map(|&id| ServerId(id)).collect())
    }

    #[test]
    fn a_copy_and_its_source_are_one_witness() {
        assert_eq!(after_copying(&[(2, 0)], "aba"), outvoted(&[0, 1, 2]));
        assert_eq!(after_copying(&[(2, 0)], "abb"), outvoted(&[0]));
        assert_eq!(after_copying(&[(2, 0)], "a-a"), outvoted(&[]));
        assert_eq!(after_copying(&[(2, 0), (0, 2)], "aba"), outvoted(&[0, 1, 2]));
        assert_eq!(after_copying(&[(2, 0), (0, 1)], "bba"), outvoted(&[0, 1, 2]));
        assert_eq!(after_copying(&[(1, 0)], "aaaab"), outvoted(&[4]));
        assert_eq!(after_copying(&[(1, 0), (2, 1)], "aaab-"), Finding::Undecided);
        // After a recovery, and after a move from three voters.
        assert_eq!(after_copying(&[(1, 0), (2, 0)], "aab"), outvoted(&[2]));
        let moved = [(0, 7), (1, 8), (2, 9), (3, 7), (4, 8)];
        assert_eq!(after_copying(&moved, "baaba"), outvoted(&[0, 3]));
    }

    #[test]
    fn one_copy_among_three_sound_voters_of_five_makes_no_tie() {
        let (shape, copies) = (Shape::new(5).unwrap(), &copies(&[(1, 0)]));
        let findings =
            [Format::V12, Format::V13].map(|it| comparison("aaab-").finding(shape, copies, it));
        assert_eq!(findings, [Finding::Undecided, outvoted(&[3])]);
        assert!(comparison("aaa--").is_conclusive(shape, copies, Format::V13));
        assert_eq!(after_copying(&[(1, 0)], "aaabb"), outvoted(&[0, 1, 2, 3, 4]));
    }

    #[test]
    fn no_errors_within_the_bound_outvote_a_sound_voter_while_others_are_silent() {
        let pairs = || (0..7).cartesian_product(0..7).filter(|(to, from)| to != from);
        for (wrong, silent) in [(1, 2), (2, 1), (1, 1)] {
            for copied in pairs().cartesian_product(pairs()).map(<[_; 2]>::from) {
                let mut states =
                    Vec::from_iter((0..7).map(|id| if id < wrong { 'b' } else { 'a' }));
                copied
                    .iter()
                    .for_each(|&(to, from)| states[usize::from(to)] = states[usize::from(from)]);
                states[7 - silent..].fill('-');
                let sound = Vec::from_iter((0..7).filter(|&it| states[usize::from(it)] == 'a'));
                let found = after_copying(&copied, &String::from_iter(states));
                assert!(sound.is_empty() || found != outvoted(&sound), "{wrong}, {copied:?}");
            }
        }
    }

    #[test]
    fn a_copy_is_not_confirmed_by_its_source_while_another_witness_is_silent() {
        let is_conclusive = |answers| {
            comparison(answers).is_conclusive(
                Shape::new(3).unwrap(),
                &copies(&[(2, 0)]),
                Format::CURRENT,
            )
        };
        assert_eq!(["aaa", "-aa", "a-a", "aab"].map(is_conclusive), [true, true, false, false]);
    }

    #[test]
    fn no_two_copies_let_one_voters_error_outvote_a_sound_voter() {
        for size in [3, 5] {
            let pairs = || (0..size).cartesian_product(0..size).filter(|(to, from)| to != from);
            for (first, second) in pairs().cartesian_product(pairs()) {
                let mut states = vec!['a'; size.into()];
                states[0] = 'b';
                for (to, from) in [first, second] {
                    states[usize::from(to)] = states[usize::from(from)];
                }
                let sound = Vec::from_iter((0..size).filter(|&it| states[usize::from(it)] == 'a'));
                let found = after_copying(&[first, second], &String::from_iter(states));
                assert!(sound.is_empty() || found != outvoted(&sound), "{first:?}, {second:?}");
            }
        }
    }

    #[test]
    fn only_a_majority_outvotes_and_the_silent_are_awaited() {
        assert_eq!(finding("aa-aa"), outvoted(&[]));
        assert_eq!(finding("abaab"), outvoted(&[1, 4]));
        assert_eq!(finding("aabbc"), outvoted(&[0, 1, 2, 3, 4]));
        assert_eq!(finding("a-b-a"), Finding::Undecided);
        assert_eq!(finding("a---b"), Finding::Undecided);
        assert_eq!(finding("a---a"), Finding::Nothing);
    }
}
