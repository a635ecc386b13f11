//! A point in a committed history, small enough to stamp on whatever was done by that history.

use serde::{Deserialize, Serialize};

use crate::model::ids::Generation;
use crate::model::lineage::Lineage;
use crate::recovery::disaster::predates;

/// One committed entry, and with it all those before it. Points of one history sort by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryPoint {
    /// The entry's Raft index.
    pub index: u64,
    /// The id of its epoch.
    #[serde(with = "postcard::fixint::le")]
    pub epoch: u64,
    /// See [`Lineage::next_era`].
    pub next_era: u64,
}

/// What a history has made of a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The history goes through it.
    Continued,
    /// An operator has given it up, by a recovery or by choosing a side of a fork.
    GivenUp,
    /// The history has another entry in its place, or has not got that far.
    Lacked,
    /// Too little of the history is known to tell.
    Unknown,
}

impl HistoryPoint {
    /// The end of a history.
    pub fn of(history: &Lineage) -> HistoryPoint {
        let (index, epoch) = (history.last_index(), history.current().id());
        HistoryPoint { index, epoch, next_era: history.next_era() }
    }

    /// Its fate in a committed history of this generation, of which only the end may be known.
    pub fn fate_in(&self, history: &Lineage, generation: Generation) -> Fate {
        let is_given_up = predates(self.index, generation) || history.next_era() > self.next_era;
        match history.has(self.index, self.epoch) {
            Some(true) => Fate::Continued,
            _ if is_given_up => Fate::GivenUp,
            Some(false) => Fate::Lacked,
            None => Fate::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(from: &Lineage, term: u64, nonce: u64, entries: usize) -> Lineage {
        let mut lineage = from.clone();
        (0..entries).for_each(|count| lineage.extend(term, (count == 0).then_some(nonce)));
        lineage
    }

    #[test]
    fn a_point_is_lacked_by_every_other_history_until_it_is_given_up() {
        let copied = grown(&Lineage::default(), 1, 1, 5);
        let real = grown(&copied, 2, 2, 5);
        let fate = |generation, history: &Lineage| {
            HistoryPoint::of(&real).fate_in(history, Generation(generation))
        };
        let later = grown(&real, 3, 3, 5);
        assert_eq!([fate(0, &real), fate(0, &later)], [Fate::Continued; 2]);
        assert_eq!(fate(0, &later.since(later.last_index())), Fate::Unknown);

        let overtaken = grown(&grown(&copied, 2, 4, 9), 3, 5, 5);
        for old in [&copied, &grown(&copied, 2, 4, 1), &overtaken] {
            assert_eq!(fate(0, old), Fate::Lacked);
            assert_eq!(fate(1, old), Fate::GivenUp);
            assert_eq!(fate(0, &grown(old, old.next_era(), 6, 1)), Fate::GivenUp);
        }
    }
}
