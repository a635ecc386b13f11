//! Getting one pack covered: which layers to send to which servers, and when to stop.
//!
//! Level L is a cover once N−L servers have it on disk. So a pack starts at a level that allows for
//! the servers that seem to be absent, plus some slack for stragglers. The level rises only if more
//! servers are [likely to be late](super::stragglers), or turn out to be absent or late.
//! Safety rests on the acknowledgements alone, and the
//! choice of level affects only cost and latency.

use std::ops::RangeInclusive;
use std::time::Duration;

use shardwright_erasure::{Level, Shape};

use crate::flaws::Flaw;
use crate::model::ids::Place;

/// The progress of one pack. Its vectors have an entry for each place in the set.
#[derive(Debug)]
pub struct Dispersal {
    shape: Shape,
    level: Level,
    /// The level sent to each server, in messages that are not known to have failed.
    sent: Vec<Option<Level>>,
    /// The level that each server has acknowledged.
    held: Vec<Option<Level>>,
    /// Whether each server is *absent*: it seems to be down or full, and so is sent nothing.
    absent: Vec<bool>,
}

impl Dispersal {
    /// Starts dispersing a pack. The level allows for the servers that are `absent`, and for up to
    /// `slack` stragglers.
    pub fn new(shape: Shape, absent: Vec<bool>, slack: Level) -> Dispersal {
        assert_eq!(absent.len(), shape.servers(), "each server of the set is absent or present");
        let none = vec![None; shape.servers()];
        let mut dispersal = Dispersal { shape, level: 0, sent: none.clone(), held: none, absent };
        // Each level costs more than the last, so the slack shrinks, and beyond F/2 absent there is none.
        let absent = dispersal.absent();
        let slack = if absent > shape.faults() / 2 { 0 } else { slack };
        dispersal.raise(absent + slack.min(shape.faults().saturating_sub(absent) / 3));
        dispersal
    }

    /// Sends nothing to the servers that have this level from an earlier attempt, or are still getting it.
    /// Returns their places.
    pub fn inherit(&mut self, earlier: &Dispersal) -> Vec<Place> {
        let level = Some(self.level);
        let is_kept = |&place: &Place| {
            earlier.held[place] >= level || !earlier.absent[place] && earlier.sent[place] >= level
        };
        let kept = Vec::from_iter(self.present().filter(is_kept));
        for &place in &kept {
            (self.sent[place], self.held[place]) = (level, earlier.held[place].min(level));
        }
        kept
    }

    /// Notes that whatever has not been acknowledged may never arrive.
    pub fn presume_lost(&mut self) {
        self.sent.clone_from(&self.held);
    }

    /// The level being sent.
    pub fn level(&self) -> Level {
        self.level
    }

    /// The approximate total size of all the shares of a pack of this length, at the level being
    /// sent.
    pub fn share_bytes(&self, pack_bytes: u64) -> u64 {
        self.share_bytes_at(self.level, pack_bytes)
    }

    /// The approximate size of one of those shares.
    pub fn bytes_per_share(&self, pack_bytes: u64) -> u64 {
        pack_bytes / (self.shape.threshold() - usize::from(self.level)) as u64
    }

    /// About how many more bytes [`Dispersal::give_up_on_silent`] would have sent.
    pub fn cost_of_giving_up(&self, pack_bytes: u64) -> u64 {
        let level = self.level.max(self.silent().min(self.shape.faults()));
        self.share_bytes_at(level, pack_bytes) - self.share_bytes(pack_bytes)
    }

    /// The part by which the shares would grow at a higher level.
    pub(super) fn growth_to(&self, level: Level) -> f64 {
        f64::from(level - self.level) / (self.shape.threshold() - usize::from(level)) as f64
    }

    /// The part by which [`Dispersal::give_up_on_silent`] would make them grow.
    pub fn growth_of_giving_up(&self) -> f64 {
        self.growth_to(self.level.max(self.silent().min(self.shape.faults())))
    }

    /// About how many bytes another attempt would send.
    pub fn cost_of_repeating(&self, pack_bytes: u64) -> u64 {
        self.bytes_per_share(pack_bytes) * u64::from(self.silent() - self.absent())
    }

    fn share_bytes_at(&self, level: Level, pack_bytes: u64) -> u64 {
        let present = self.shape.servers() - usize::from(self.absent());
        pack_bytes * present as u64 / (self.shape.threshold() - usize::from(level)) as u64
    }

    /// The places of the servers that do not seem to be absent.
    pub fn present(&self) -> impl Iterator<Item = Place> {
        Place::all(self.shape).filter(|&place| !self.absent[place])
    }

    /// The places of the others.
    pub fn left_out(&self) -> impl Iterator<Item = Place> {
        Place::all(self.shape).filter(|&place| self.absent[place])
    }

    /// The places of the present servers that have acknowledged nothing.
    pub(super) fn unheard(&self) -> impl Iterator<Item = Place> {
        self.present().filter(|&place| self.held[place].is_none())
    }

    /// Whether more than half of the servers have the level that is being sent.
    pub fn has_majority(&self) -> bool {
        self.silent() <= self.shape.faults()
    }

    /// The layers to send now, and to whom.
    pub fn sends(&mut self) -> Vec<(Place, RangeInclusive<Level>)> {
        let behind = |&place: &Place| self.sent[place] < Some(self.level);
        let places: Vec<Place> = self.present().filter(behind).collect();
        let send = |place: Place| {
            let first = self.sent[place].replace(self.level).map_or(0, |sent| sent + 1);
            (place, first..=self.level)
        };
        places.into_iter().map(send).collect()
    }

    /// Notes that a server has this level on disk.
    pub fn acknowledged(&mut self, place: Place, level: Option<Level>) {
        self.held[place] = self.held[place].max(level.min(Some(self.level)));
    }

    /// Notes that a server has refused its share or cannot be reached, and raises the level if need
    /// be.
    pub fn failed(&mut self, place: Place) {
        self.absent[place] = true;
        self.raise(self.absent());
    }

    /// The level at which the pack is covered, and the places that do not hold it.
    pub fn cover(&self) -> Option<(Level, Vec<Place>)> {
        if Flaw::CommitOnMajority.is_planted() && self.silent() <= self.shape.faults() {
            return Some((0, Vec::new()));
        }
        let level = self.shape.cover(&self.held)?;
        let absent =
            self.held.iter().zip(Place::all(self.shape)).filter(|&(&held, _)| held < Some(level));
        let absent: Vec<Place> = absent.map(|(_, place)| place).collect();
        assert!(absent.len() <= level.into(), "at most L servers lack a cover of level L");
        assert!(level <= self.level, "a cover counts only layers that were sent");
        Some((level, absent))
    }

    /// Whether over half of the servers that are not absent have acknowledged a share.
    pub fn have_most_answered(&self) -> bool {
        let answered = self.present().filter(|&place| self.held[place].is_some());
        2 * answered.count() > self.present().count()
    }

    /// Whether too many servers are absent for any level to be a cover.
    pub fn is_hopeless(&self) -> bool {
        self.absent() > self.shape.faults()
    }

    /// How long to wait for the silent servers before [`Dispersal::give_up_on_silent`], or `None`
    /// if giving up would not help. The wait grows with the bytes that giving up would cost, or a
    /// busy cluster would respond to slowness with more load.
    pub fn straggler_timeout(&self, unit: Duration) -> Option<Duration> {
        let silent = self.silent();
        let threshold = self.shape.threshold() as u32;
        let helps = silent > self.level && silent <= self.shape.faults();
        helps.then(|| unit * threshold / (threshold - u32::from(silent)))
    }

    /// Raises the level until the servers that have answered are enough for a cover.
    pub fn give_up_on_silent(&mut self) {
        self.raise(self.silent());
    }

    pub(super) fn raise(&mut self, level: Level) {
        self.level = self.level.max(level.min(self.shape.faults()));
    }

    fn absent(&self) -> Level {
        self.absent.iter().filter(|&&absent| absent).count() as Level
    }

    /// How many servers are absent, or have not yet acknowledged the current level.
    fn silent(&self) -> Level {
        let servers = self.held.iter().zip(&self.absent);
        servers.filter(|&(&held, &absent)| absent || held < Some(self.level)).count() as Level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_absent(absent: usize) -> Dispersal {
        Dispersal::new(Shape::new(25).unwrap(), (0..25).map(|place| place < absent).collect(), 2)
    }

    #[test]
    fn the_slack_shrinks_as_the_level_nears_f() {
        let levels = [0, 3, 6, 7, 10, 12].map(|absent| with_absent(absent).level());
        assert_eq!(levels, [2, 5, 8, 7, 10, 12]);
        assert!(with_absent(13).is_hopeless() && !with_absent(12).is_hopeless());
    }

    #[test]
    fn shares_grow_to_whole_copies_as_servers_go_away() {
        assert_eq!(
            [0, 3, 12].map(|absent| with_absent(absent).share_bytes(88)),
            [200, 242, 13 * 88]
        );
    }

    #[test]
    fn another_attempt_sends_only_to_those_that_have_not_acknowledged_its_level() {
        let mut first = with_absent(11);
        first.sends();
        (11..24).for_each(|place| first.acknowledged(Place(place), Some(11)));
        let (mut same, mut higher) = (with_absent(11), with_absent(12));
        assert_eq!(with_absent(11).inherit(&first).len(), 14);
        first.presume_lost();
        higher.inherit(&first);
        assert_eq!(higher.sends().len(), 13);
        same.inherit(&first);
        assert_eq!((same.sends(), same.cover()), (vec![(Place(24), 0..=11)], None));
        same.acknowledged(Place(24), Some(11));
        assert_eq!(same.cover().map(|it| it.0), Some(11));
    }

    #[test]
    fn late_servers_cost_further_layers_and_never_a_weaker_cover() {
        let mut dispersal = with_absent(0);
        assert_eq!(dispersal.sends().len(), 25);
        (4..25).for_each(|place| dispersal.acknowledged(Place(place), Some(2)));
        assert_eq!(dispersal.cover(), None, "21 servers at level 2 are not enough");

        dispersal.give_up_on_silent();
        assert!(dispersal.sends().iter().all(|(_, layers)| *layers == (3..=4)));
        (5..25).for_each(|place| dispersal.acknowledged(Place(place), Some(4)));
        assert_eq!(dispersal.cover(), None, "nor are 20 at level 4");
        dispersal.acknowledged(Place(4), Some(4));
        assert_eq!(dispersal.cover(), Some((4, [0, 1, 2, 3].map(Place).into())));
    }
}
