//! Whom to feed from the archive, while a leader can commit nothing until some followers have caught up.
//!
//! If nine have returned and one is needed, feeding all takes nine times as long. Windows do not
//! prevent that, since each connection gets an equal share of the leader's link and of its processor. So the
//! followers *race*. Each is timed over a *lap* of so many pages, and only those that would finish first go on.
//!
//! **Invariant: a follower rests only while enough others would finish sooner than it would at its last
//! pace.** So one that is slow, or that stops, keeps nobody waiting.

use std::time::Duration;

use shardwright_core::model::membership::RaftId;
use shardwright_env::Moment;

/// How fast one follower acknowledges pages.
#[derive(Default)]
pub(super) struct Pace {
    /// When its present lap began, unless it rests, and how many pages it has acknowledged since.
    began_at: Option<Moment>,
    pages: usize,
    last_lap: Option<Duration>,
}

impl Pace {
    /// Notes that it is being fed, and has acknowledged so many more pages.
    pub(super) fn run(&mut self, now: Moment, pages: usize, lap_pages: usize) {
        let began_at = *self.began_at.get_or_insert(now);
        self.pages += pages;
        if self.pages >= lap_pages {
            let last_lap = (now - began_at).mul_f64(lap_pages as f64 / self.pages as f64);
            *self = Pace { began_at: Some(now), pages: 0, last_lap: Some(last_lap) };
        }
    }

    /// Notes that it has no page to acknowledge, and gets none.
    pub(super) fn rest(&mut self, now: Moment) {
        *self = Pace { began_at: None, pages: 0, last_lap: self.lap(now) };
    }

    /// A measure of its time for so many entries, once it has run a lap.
    pub(super) fn time_for(&self, now: Moment, entries: u64) -> Option<u128> {
        Some(self.lap(now)?.as_micros() * u128::from(entries))
    }

    /// The present lap counts as soon as it is the slower.
    fn lap(&self, now: Moment) -> Option<Duration> {
        Some(self.last_lap?.max(self.began_at.map_or(Duration::ZERO, |at| now - at)))
    }
}

/// The followers that rest, of those with these times, if so many are needed.
pub(super) fn resting(times: impl Iterator<Item = (u128, RaftId)>, needed: usize) -> Vec<RaftId> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.into_iter().skip(needed.max(1)).map(|(_, id)| id).collect()
}
