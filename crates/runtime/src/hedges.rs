//! One budget for all the bytes that a server moves a second time because an answer is late.
//!
//! A busy link looks like a slow peer. If every late answer caused a hedged read or extra layers,
//! the servers would add to their load just when they had the least capacity to spare. So hedges
//! may add only 3% to what the server moves anyway, much as gRPC and Finagle limit retries. That is
//! enough to work around one slow server. Once the budget is spent, a late answer is awaited for up
//! to 400 ms.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// For every 33 bytes that had to be moved, 1 byte may be hedged.
const BYTES_PER_HEDGED_BYTE: u64 = 33;
/// The most that the budget can hold. It covers the second or two until a paused peer counts as
/// down.
const MAX_BYTES: u64 = 8 << 20;

/// A token bucket of the bytes that may be hedged.
pub struct HedgeBudget(AtomicU64);

impl Default for HedgeBudget {
    fn default() -> HedgeBudget {
        HedgeBudget(AtomicU64::new(MAX_BYTES))
    }
}

impl HedgeBudget {
    /// How long an answer is waited for, if the budget does not allow a hedge any sooner.
    pub const LONGEST_WAIT: Duration = Duration::from_millis(400);

    /// Adds to the budget for bytes that had to be moved.
    pub fn earn(&self, bytes: u64) {
        self.update(|saved| Some(MAX_BYTES.min(saved + bytes / BYTES_PER_HEDGED_BYTE)));
    }

    /// Takes the bytes of a hedge from the budget, if it has them.
    pub fn try_spend(&self, bytes: u64) -> bool {
        self.update(|saved| saved.checked_sub(bytes))
    }

    fn update(&self, change: impl Fn(u64) -> Option<u64>) -> bool {
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, change).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_add_three_percent_however_many_answers_are_late() {
        let (budget, value_bytes) = (HedgeBudget::default(), 1 << 20);
        let is_hedged = |_: &u32| {
            budget.earn(value_bytes);
            budget.try_spend(value_bytes)
        };
        assert_eq!((0..1000).filter(is_hedged).count(), 8 + 30);
    }
}
