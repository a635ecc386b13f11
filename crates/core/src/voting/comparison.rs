//! Which voters must stop, given the digests of their states at one Raft index.
//!
//! Equal logs do not prove equal states: a bug or a flipped bit can make one voter apply an entry
//! differently. Only the largest group of equal digests goes on. If that is no majority, it cannot
//! commit, so writes stop until enough voters that agree with it return.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use crate::model::ids::ServerId;

/// The result of [`State::digest`](crate::state::read::State::digest).
pub type Digest = [u8; 32];

/// What the voters have answered about the same slice of their states.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The last Raft entry that each had applied.
    pub index: u64,
    /// The digests of those that answered.
    pub digests: BTreeMap<ServerId, Digest>,
}

impl Comparison {
    /// The voters outside the largest group, or all if there is a tie. A minority's answers decide nothing.
    pub fn dissenters(&self, shape: Shape) -> Option<Vec<ServerId>> {
        let groups = self.digests.values().sorted().dedup_with_count();
        let winner = groups.max_set_by_key(|&(size, _)| size).into_iter().exactly_one().ok();
        let dissenters =
            self.digests.iter().filter(|&(_, digest)| winner.is_none_or(|it| it.1 != digest));
        (self.digests.len() > shape.faults().into()).then(|| dissenters.map(|it| *it.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a voter's digest, and a dash is silence.
    fn dissenters(answers: &str) -> Option<String> {
        let answered = (0..).zip(answers.bytes()).filter(|&(_, letter)| letter != b'-');
        let digests = answered.map(|(id, letter)| (ServerId(id), [letter; 32])).collect();
        let found = Comparison { index: 1, digests }.dissenters(Shape::new(5).unwrap())?;
        Some(found.iter().map(|it| it.0).join(""))
    }

    #[test]
    fn only_the_one_largest_group_goes_on() {
        assert_eq!(dissenters("aa-aa").unwrap(), "");
        assert_eq!(dissenters("abaab").unwrap(), "14");
        assert_eq!(dissenters("a-b-a").unwrap(), "2");
        assert_eq!(dissenters("aabbc").unwrap(), "01234");
        assert_eq!(dissenters("a---b"), None);
    }
}
