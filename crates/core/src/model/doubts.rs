//! How old a write is at least, if it was dated while the time was in doubt.
//!
//! The latest time that it could be may lie years ahead, if one clock was fast. Once the clocks agree
//! again, the leader notes a [`Ceiling`], and expiry counts the write's age from that.

use serde::{Deserialize, Serialize};
use shardwright_api::{Position, Time, UploadId};

use crate::model::index::{Result, View};
use crate::model::meta::ClusterMeta;
use crate::model::rows;

const MOST_CEILINGS: usize = 64;
const CEILING_INTERVAL_MS: u64 = 1000;

/// All writes and uploads up to these had been ordered by this time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ceiling {
    position: Position,
    upload: UploadId,
    ms: u64,
}

/// What began a lifetime.
#[derive(Clone, Copy)]
pub(crate) enum Birth {
    Write(Position),
    Upload(UploadId),
}

/// What is known of the dates that were given in doubt. This is a row of the index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    /// This had passed when the last of them was given. Clocks that say less are all slow.
    floor_ms: u64,
    /// The latest of them.
    ahead_ms: u64,
    /// In the order of the log.
    ceilings: Vec<Ceiling>,
}

impl Doubts {
    /// Those of a state.
    pub fn read(view: &dyn View) -> Result<Doubts> {
        view.get(rows::DOUBTS)?.map_or_else(|| Ok(Doubts::default()), |row| rows::decode(&row))
    }

    /// Whether the time has ever been in doubt.
    pub(crate) fn has_any(&self) -> bool {
        self.ahead_ms > 0
    }

    /// Whether a date may be one of those that were given in doubt.
    pub(crate) fn covers(&self, date_ms: u64) -> bool {
        self.has_any() && date_ms <= self.ahead_ms
    }

    /// The ceiling to propose, if a date may lie ahead. `now` must have been read after `meta`.
    pub fn next_ceiling(&self, meta: &ClusterMeta, now: Time) -> Option<Ceiling> {
        let new = Ceiling { position: meta.position, upload: meta.last_upload, ms: now.latest_ms };
        (!now.is_in_doubt() && self.gains_by(new)).then_some(new)
    }

    fn gains_by(&self, new: Ceiling) -> bool {
        (self.floor_ms..self.ahead_ms).contains(&new.ms)
            && self.ceilings.last().is_none_or(|last| {
                (last.position < new.position || last.upload < new.upload)
                    && last.ms.saturating_add(CEILING_INTERVAL_MS) <= new.ms
            })
    }

    pub(crate) fn note_date(&mut self, date_ms: u64, passed_ms: u64) {
        self.floor_ms = self.floor_ms.max(passed_ms);
        self.ahead_ms = self.ahead_ms.max(date_ms);
    }

    /// If there are then too many, it drops the one whose loss adds the smallest part to an age.
    pub(crate) fn add(&mut self, new: Ceiling) {
        if self.gains_by(new) {
            self.ceilings.push(new);
        }
        let all = &self.ceilings;
        if all.len() > MOST_CEILINGS {
            let loss = |&at: &usize| {
                let since = |ms: u64| u128::from(ms.saturating_sub(all[at - 1].ms));
                (since(all[at + 1].ms) << 32) / since(new.ms).max(1)
            };
            let least = (1..all.len() - 1).min_by_key(loss).expect("there are many");
            self.ceilings.remove(least);
        }
    }

    /// When a lifetime that is dated `date_ms` had surely begun.
    pub(crate) fn start_ms(&self, (birth, date_ms): (Birth, u64)) -> u64 {
        let first_after = self.ceilings.iter().find(|ceiling| match birth {
            Birth::Write(position) => position <= ceiling.position,
            Birth::Upload(upload) => upload <= ceiling.upload,
        });
        first_after.filter(|_| date_ms <= self.ahead_ms).map_or(date_ms, |it| date_ms.min(it.ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_ceilings_are_kept_and_an_age_is_never_overstated_nor_halved() {
        let (mut doubts, last) = (Doubts::default(), 100_000);
        doubts.note_date(u64::MAX, 0);
        for second in 1..=last {
            doubts.add(Ceiling { position: Position(second), upload: 0, ms: second * 1000 });
        }
        assert_eq!(doubts.ceilings.len(), MOST_CEILINGS);
        for second in 1..=last {
            let start_s = doubts.start_ms((Birth::Write(Position(second)), u64::MAX)) / 1000;
            assert!((second..=second.midpoint(last)).contains(&start_s), "{second}: {start_s}");
        }
    }
}
