//! An operator's choice between two histories, until the one that was kept has an entry of the next
//! [era](crate::model::lineage) to show for it.
//!
//! A voter saves a [`Choice`] when it halts, and runs again only if an operator has kept or emptied
//! its log. It then says so in its pings. A voter that the operator could not reach says nothing.
//!
//! **Invariant: until the new era has begun, a chosen voter takes entries only from chosen voters, and
//! votes for no other.** So no entry of a history that was given up can get into their logs, and
//! they need not halt when they meet one. Any other voter may still help them to a majority.

use serde::{Deserialize, Serialize};

use super::restart::Message;
use super::tail::LogEnd;
use crate::model::lineage::Lineage;

/// What a voter knows of the fork for which it halted. It is stored, and sent in pings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// The first term of the era after that of the voter's history.
    era: u64,
    /// The term in which it goes on, which is beyond the eras of both histories.
    pub least_term: u64,
    /// The last index of its history, and the id of the epoch there, if the other history lacks that.
    end: Option<(u64, u64)>,
}

impl Choice {
    /// For a voter with the history `ours`, which halts for `theirs`.
    pub fn between(ours: &Lineage, theirs: &Lineage) -> Choice {
        // Both sides are in one epoch if its leader has gone back in time.
        let is_distinct = theirs.current().id() != ours.as_rival_of(ours).current().id();
        Choice {
            era: ours.next_era(),
            least_term: ours.next_era().max(theirs.next_era()),
            end: is_distinct.then(|| (ours.last_index(), ours.current().id())),
        }
    }

    /// Whether a history is from before this choice.
    pub fn is_after(&self, history: &Lineage) -> bool {
        history.next_era() <= self.era
    }

    /// Whether a history has all that the voter had when it halted. If that was kept, so is this one.
    pub fn is_continued_by(&self, history: &Lineage) -> bool {
        self.end.is_some_and(|(index, epoch_id)| history.has(index, epoch_id) == Some(true))
    }

    /// What a voter says in its pings. If its log was emptied, it names no history.
    pub fn announced(self, ours: &Lineage) -> Choice {
        Choice { end: self.end.filter(|_| self.is_continued_by(ours)), ..self }
    }

    /// Whether a peer is chosen too, by what it has `announced` or by its history.
    pub fn includes(&self, announced: Option<Choice>, theirs: &Lineage) -> bool {
        announced.is_some_and(|it| it.least_term >= self.era) || !self.is_after(theirs)
    }

    /// Whether a leader of this term was elected since the choice.
    pub fn predates(&self, term: u64) -> bool {
        term >= self.era
    }

    /// Whether a chosen voter whose log or tail ends at `held` may take this from one that is not.
    pub fn allows(&self, message: &Message, held: LogEnd) -> bool {
        let offered = match message {
            Message::FromLeader(_, findings)
            | Message::FromInquiry(_, findings)
            | Message::Answer(_, findings) => findings.end,
            Message::Holds(end) | Message::Committed(end) => *end,
            Message::Tail(tail) => tail.end(),
            Message::Rest(rest) => rest.end(),
            Message::Outline(outline) => outline.end,
            Message::Recover(..)
            | Message::FetchPieces(..)
            | Message::Pieces(..)
            | Message::Inquire { .. }
            | Message::Fetch(_)
            | Message::CheckVote(_)
            | Message::VoteStands(_)
            | Message::Canvass(_)
            | Message::Agrees(..)
            | Message::Rival(_) => return true,
        };
        offered <= held || self.predates(offered.term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(from: &Lineage, term: u64, nonce: u64) -> Lineage {
        let mut lineage = from.clone();
        lineage.extend(term, Some(nonce));
        lineage
    }

    #[test]
    fn only_a_history_that_has_the_disputed_part_of_a_kept_one_continues_it() {
        let common = grown(&Lineage::default(), 1, 1);
        let (kept, rival) = (grown(&common, 2, 2), grown(&common, 2, 3));
        let choice = Choice::between(&kept, &rival);
        let continues = |it: &Lineage| choice.announced(&kept).is_continued_by(it);
        assert_eq!([&grown(&kept, 3, 4), &common, &rival].map(continues), [true, false, false]);

        let emptied = Choice::between(&rival, &kept).announced(&Lineage::default());
        assert!(!emptied.is_continued_by(&rival) && choice.includes(Some(emptied), &common));
        assert!(!Choice::between(&kept, &kept.as_rival_of(&kept)).is_continued_by(&kept));
    }

    #[test]
    fn the_choice_after_an_earlier_fork_counts_for_nothing() {
        let first = grown(&Lineage::default(), 1, 1);
        let earlier = Choice::between(&first, &grown(&Lineage::default(), 1, 2));
        let [kept, rival] = [3, 4].map(|nonce| grown(&first, earlier.least_term + 1, nonce));
        assert!(!earlier.is_after(&kept));
        assert!(!Choice::between(&kept, &rival).includes(Some(earlier), &rival));
    }

    #[test]
    fn the_bytes_of_a_choice_do_not_change() {
        let choice = Choice { era: 1, least_term: 2, end: Some((3, 4)) };
        assert_eq!(postcard::to_allocvec(&choice).unwrap(), [1, 2, 1, 3, 4]);
    }
}
