//! How long the idempotency keys of appends, and the completions of uploads, are remembered.
//!
//! From level 13 on, none is forgotten while it is *recent*, and a new one is refused if too many are.
//! Both kinds are forgotten in the order of the log, so it is enough to count the recent ones. They age
//! by the [`IdClock`], which a wrong clock can hold back but not put ahead.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::flaws::Flaw;
use crate::model::id_page::IdClock;
use crate::model::index::Result;
use crate::model::rows;
use crate::model::stored::Format;
use crate::state::read::State;

/// Clients are promised ten minutes. The rest allows for the clock's lag when a key is stored.
const RECENT_MS: u64 = 630_000;
/// Those that come within this time age together, from its end.
const PERIOD_MS: u64 = 30_000;
/// The most of each kind that may be recent. That carries 48,000 a second.
const MOST_RECENT: u64 = 32_000_000;
/// This many completions are remembered however old they are.
pub(crate) const COMPLETIONS: u64 = 1_000_000;

/// When each period began, and how many came in it. The oldest is first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recent(VecDeque<(u64, u64)>);

impl Recent {
    /// Begins with some whose ages are not known.
    pub(crate) fn of(count: u64, now_ms: u64) -> Recent {
        Recent([(now_ms, count.min(COMPLETIONS))].into())
    }

    fn has_ended(began_ms: u64, now_ms: u64) -> bool {
        now_ms.wrapping_sub(began_ms).cast_signed() >= (PERIOD_MS + RECENT_MS).cast_signed()
    }

    /// How many may not be forgotten yet.
    pub(crate) fn count(&self, now_ms: u64) -> u64 {
        if Flaw::ForgetKeysByCount.is_planted() {
            return 0;
        }
        let recent = self.0.iter().skip_while(|it| Recent::has_ended(it.0, now_ms));
        recent.map(|&(_, count)| count).fold(0, u64::saturating_add)
    }

    pub(crate) fn is_full(&self, now_ms: u64) -> bool {
        self.count(now_ms) >= MOST_RECENT
    }

    pub(crate) fn add(&mut self, now_ms: u64) {
        while self.0.pop_front_if(|it| Recent::has_ended(it.0, now_ms)).is_some() {}
        match self.0.back_mut().filter(|last| now_ms.wrapping_sub(last.0) < PERIOD_MS) {
            Some((_, count)) => *count = count.saturating_add(1),
            None => self.0.push_back((now_ms, 1)),
        }
    }
}

/// The completions that are remembered.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Completions {
    pub(crate) recent: Recent,
    /// Their numbers.
    pub(crate) numbers: Range<u64>,
    /// Those below this are from level 12, which used a million slots in turn. Some may be empty.
    pub(crate) first_of_level_13: u64,
}

impl Completions {
    /// The row that has the key of the completion with this number.
    pub(crate) fn row(&self, number: u64) -> Vec<u8> {
        rows::completion(if number < self.first_of_level_13 {
            number % COMPLETIONS
        } else {
            number
        })
    }
}

/// How many of its newest idempotency keys a state keeps, whatever the cap.
pub fn recent_keys(state: &State) -> Result<u64> {
    if state.meta.format < Format::V13 {
        return Ok(0);
    }
    let Some(recent) = state.view().get(rows::RECENT_KEYS)? else { return Ok(0) };
    let clock = state.view().get(rows::ID_CLOCK)?;
    let clock = clock.map_or(Ok(IdClock::default()), |row| rows::decode(&row))?;
    Ok(rows::decode::<Recent>(&recent)?.count(clock.at(state.meta.passed_ms)))
}
