//! Which voters must stop, given the digests of their states at one Raft index.
//!
//! Equal logs do not prove equal states: a bug or a flipped bit can make one voter apply an entry
//! differently. Only a majority with equal digests goes on. While absent voters could still make one,
//! all wait for them.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use crate::model::ids::ServerId;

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

/// What the leader asks each voter to hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The Raft index of the state.
    pub index: u64,
    /// The rows.
    pub slice: Slice,
    /// Whether the voters are tied. A leader that has yet to learn either says nothing.
    pub is_tied: Option<bool>,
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
    pub fn finding(&self, shape: Shape) -> Finding {
        let groups = self.digests.values().sorted().dedup_with_count();
        let Some((most, commonest)) = groups.max() else { return Finding::Nothing };
        let silent = shape.servers().saturating_sub(self.digests.len());
        if most >= shape.threshold() {
            let others = self.digests.iter().filter(|&(_, digest)| digest != commonest);
            Finding::Outvoted(others.map(|(&voter, _)| voter).collect())
        } else if most == self.digests.len() {
            Finding::Nothing
        } else if most + silent >= shape.threshold() {
            Finding::Undecided
        } else {
            Finding::Outvoted(self.digests.keys().copied().collect())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a voter's digest, and a dash is silence.
    fn finding(answers: &str) -> Finding {
        let answered = (0..).zip(answers.bytes()).filter(|&(_, letter)| letter != b'-');
        let digests = answered.map(|(id, letter)| (ServerId(id), [letter; 32])).collect();
        Comparison { index: 1, digests }.finding(Shape::new(5).unwrap())
    }

    #[test]
    fn only_a_majority_outvotes_and_the_silent_are_awaited() {
        let outvoted =
            |ids: &[u16]| Finding::Outvoted(ids.iter().map(|&id| ServerId(id)).collect());
        assert_eq!(finding("aa-aa"), outvoted(&[]));
        assert_eq!(finding("abaab"), outvoted(&[1, 4]));
        assert_eq!(finding("aabbc"), outvoted(&[0, 1, 2, 3, 4]));
        assert_eq!(finding("a-b-a"), Finding::Undecided);
        assert_eq!(finding("a---b"), Finding::Undecided);
        assert_eq!(finding("a---a"), Finding::Nothing);
    }
}
