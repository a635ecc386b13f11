//! Slowing down clients that will not slow down.
//!
//! A refused body still crosses the network, and a client that sends it again at once can spend
//! the whole server on refusals. All that we control is when it hears of them. So `SlowDown` is
//! prompt while refusals cost little beside the work that is done, and is held back beyond that.

use std::sync::atomic::{AtomicI64, Ordering};

/// What a request weighs beyond its body.
const REQUEST_BYTES: i64 = 4 << 10;
/// Refusals are prompt up to this much of what is served. At twice the load they are 100%, and
/// more whenever the server falters.
const PROMPT_PERCENT: i64 = 250;
/// The most that can be saved up, or owed. It covers the unevenness of large bodies.
const SWING_BYTES: i64 = 64 << 20;

pub struct Brake {
    /// What may yet be refused promptly.
    credit_bytes: AtomicI64,
}

impl Brake {
    pub fn new() -> Brake {
        Brake { credit_bytes: AtomicI64::new(SWING_BYTES) }
    }

    pub fn note_served(&self, body_bytes: u64) {
        self.add(weight(body_bytes) * PROMPT_PERCENT / 100);
    }

    /// Says whether to hold this refusal back.
    pub fn note_refused(&self, body_bytes: u64) -> bool {
        self.add(-weight(body_bytes)) <= 0
    }

    /// Returns the credit as it was.
    fn add(&self, bytes: i64) -> i64 {
        let add = |credit: i64| {
            Some((credit + bytes).clamp(-SWING_BYTES, SWING_BYTES)).filter(|&new| new != credit)
        };
        let (Ok(credit) | Err(credit)) =
            self.credit_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add);
        credit
    }
}

fn weight(body_bytes: u64) -> i64 {
    body_bytes.min(SWING_BYTES as u64) as i64 + REQUEST_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many refusals are held back, with so many of them for each of 1,000 requests served.
    fn held(brake: &Brake, refusals: usize) -> usize {
        let round = |_| {
            brake.note_served(1 << 20);
            (0..refusals).filter(|_| brake.note_refused(1 << 20)).count()
        };
        (0..1000).map(round).sum()
    }

    #[test]
    fn only_a_storm_is_held_back_and_only_while_it_lasts() {
        let brake = Brake::new();
        assert_eq!(held(&brake, 1), 0);
        assert!(held(&brake, 5) > 4800);
        assert!(held(&brake, 1) < 200);
        assert_eq!(held(&brake, 1), 0);
    }
}
