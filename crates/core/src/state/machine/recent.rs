//! Counting the [recent](crate::model::repeats) idempotency keys and completions, and forgetting old
//! completions. `trim.rs` forgets old keys, since their cap is the leader's.

use shardwright_api::{Etag, Refusal};

use super::Machine;
use super::writes::Incoming;
use crate::model::index::Result;
use crate::model::repeats::{COMPLETIONS, Completions, Recent};
use crate::model::rows;
use crate::model::stored::Format;

/// Each completion forgets up to this many others, so that their number falls again after a burst.
const FORGOTTEN_PER_COMPLETION: usize = 2;

impl Machine {
    fn age_clock_ms(&mut self) -> Result<u64> {
        Ok(self.id_clock()?.at(self.meta.passed_ms))
    }

    /// Whether anything here ages by the clock.
    pub(super) fn counts_repeats(&self) -> Result<bool> {
        Ok(self.buffer.get::<Recent>(rows::RECENT_KEYS)?.is_some()
            || self.buffer.get::<Completions>(rows::COMPLETIONS)?.is_some())
    }

    /// The keys from before level 13 count as new, since nothing says how old they are.
    pub(super) fn begin_counting_keys(&mut self) -> Result<()> {
        let keys = self.meta.retained.idempotency_keys;
        if keys > 0 {
            let recent = Recent::of(keys, self.age_clock_ms()?);
            self.buffer.put(rows::RECENT_KEYS, &recent);
        }
        Ok(())
    }

    /// How many of the newest keys may not be forgotten.
    pub(super) fn recent_keys(&mut self) -> Result<u64> {
        let recent: Recent = self.buffer.get(rows::RECENT_KEYS)?.unwrap_or_default();
        Ok(recent.count(self.age_clock_ms()?))
    }

    /// Counts the new key of an append, or refuses it.
    pub(super) fn admit_key(&mut self, incoming: &Incoming) -> Result<Option<Refusal>> {
        if self.meta.format < Format::V13 {
            return Ok(None);
        }
        let mut recent: Recent = self.buffer.get(rows::RECENT_KEYS)?.unwrap_or_default();
        let refusal = self.refusal_for_repeats(&recent, incoming)?;
        if refusal.is_none() {
            recent.add(self.age_clock_ms()?);
            self.buffer.put(rows::RECENT_KEYS, &recent);
        }
        Ok(refusal)
    }

    /// Why a completion could not be remembered.
    pub(super) fn refusal_of_completion(&mut self, incoming: &Incoming) -> Result<Option<Refusal>> {
        match self.buffer.get::<Completions>(rows::COMPLETIONS)? {
            Some(completions) => self.refusal_for_repeats(&completions.recent, incoming),
            None => Ok(None),
        }
    }

    /// A write that a recovery replays may have been acknowledged, so it is never refused.
    fn refusal_for_repeats(
        &mut self,
        recent: &Recent,
        write: &Incoming,
    ) -> Result<Option<Refusal>> {
        let is_full = write.replayed_under.is_none() && recent.is_full(self.age_clock_ms()?);
        Ok(is_full.then_some(Refusal::TooManyToRemember))
    }

    /// Gives a key to the completion that is about to get the next position.
    pub(super) fn add_completion(&mut self, key: String, etag: Etag) -> Result<()> {
        let now_ms = self.age_clock_ms()?;
        let mut all = match self.buffer.get::<Completions>(rows::COMPLETIONS)? {
            Some(all) => all,
            None => self.completions_of_level_12(now_ms)?,
        };
        self.buffer.put(rows::idempotency(&key), &(self.meta.position + 1, etag));
        self.buffer.put(all.row(all.numbers.end), &key);
        all.numbers.end = all.numbers.end.saturating_add(1);
        all.recent.add(now_ms);

        let kept_from = all.numbers.end.saturating_sub(all.recent.count(now_ms).max(COMPLETIONS));
        for number in (all.numbers.start..kept_from).take(FORGOTTEN_PER_COMPLETION) {
            if let Some(oldest) = self.buffer.get::<String>(&all.row(number))? {
                self.buffer.remove(rows::idempotency(&oldest));
                self.buffer.remove(all.row(number));
            }
            all.numbers.start = number + 1;
        }
        self.buffer.put(rows::COMPLETIONS, &all);
        Ok(())
    }

    fn completions_of_level_12(&mut self, now_ms: u64) -> Result<Completions> {
        let Some(next) = self.buffer.get::<u64>(rows::NEXT_COMPLETION)? else {
            return Ok(Completions {
                recent: Recent::default(),
                numbers: 0..0,
                first_of_level_13: 0,
            });
        };
        self.buffer.remove(rows::NEXT_COMPLETION);
        let oldest = next % COMPLETIONS;
        let numbers = oldest..oldest + COMPLETIONS;
        let recent = Recent::of(COMPLETIONS, now_ms);
        Ok(Completions { recent, first_of_level_13: numbers.end, numbers })
    }
}
