//! How many bytes the cluster has lately stored in good time, which bounds the turnstile's window.
//!
//! The limiter refuses what exceeds its limit, so that must stay high enough for any burst. Servers
//! that are short of processors need seconds for so much. At the turnstile a burst only waits, so this
//! bound may fall much further. It follows Little's law too.
//!
//! No window makes a write quicker than it is alone, as on a slow disk. So that time is not counted.

use std::time::Duration;

/// Every gateway of a set may have this much in flight, and one more value.
const MIN_BYTES: u64 = 32 << 10;

pub(super) struct Pace {
    target: Duration,
    window_bytes: u64,
    max_bytes: u64,
    /// The bytes of all the writes that have been measured.
    delivered_bytes: u64,
    /// The shortest time that a write has taken, from the last one that was nearly alone.
    unloaded: Duration,
}

impl Pace {
    pub(super) fn new(target: Duration, max_bytes: u64) -> Pace {
        let (max_bytes, unloaded) = (max_bytes.max(MIN_BYTES), Duration::ZERO);
        Pace { target, window_bytes: max_bytes, max_bytes, delivered_bytes: 0, unloaded }
    }

    pub(super) fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    pub(super) fn narrow(&mut self, bytes: u64) {
        self.window_bytes = bytes.clamp(MIN_BYTES, self.window_bytes);
    }

    pub(super) fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    /// Takes in a write that has ended, and has left `other_bytes` in the window.
    pub(super) fn note(
        &mut self,
        bytes: u64,
        latency: Duration,
        delivered_before: u64,
        other_bytes: u64,
    ) {
        let passed_bytes = self.delivered_bytes - delivered_before;
        self.delivered_bytes += bytes;
        let was_alone = passed_bytes + other_bytes <= 2 * MIN_BYTES;
        self.unloaded = if was_alone { latency } else { self.unloaded.min(latency) };
        let lateness = latency.div_duration_f64(self.target + self.unloaded);
        // The writes of one batch end together, and the first of them has seen none pass.
        let concurrent_bytes = bytes + passed_bytes.max(other_bytes);
        let window_bytes = next_bound(self.window_bytes, bytes, concurrent_bytes, lateness);
        self.window_bytes = window_bytes.clamp(MIN_BYTES, self.max_bytes);
    }
}

/// A bound on the bytes in flight, after a request that took `lateness` times its target. A late one sets it
/// to what was delivered in the target's time, which is Little's law. A quick one raises it.
pub(super) fn next_bound(
    bound_bytes: u64,
    bytes: u64,
    concurrent_bytes: u64,
    lateness: f64,
) -> u64 {
    match lateness > 1.0 {
        true => (concurrent_bytes as f64 / lateness) as u64,
        false => (bound_bytes as f64 + bytes as f64 * (1.0 - lateness)) as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 64 << 10;
    const MAX_BYTES: u64 = 96 << 20;

    fn pace() -> Pace {
        Pace::new(Duration::from_millis(250), MAX_BYTES)
    }

    /// Stores batches of up to `offered` writes, each in the milliseconds that `time` gives for its
    /// size. Returns the size of the last.
    fn store(pace: &mut Pace, batches: usize, offered: u64, time: fn(u64) -> u64) -> u64 {
        let mut count = 0;
        for _ in 0..batches {
            count = offered.min(pace.window_bytes() / BYTES + 1);
            let (latency, before) = (Duration::from_millis(time(count)), pace.delivered_bytes());
            (0..count).rev().for_each(|left| pace.note(BYTES, latency, before, left * BYTES));
        }
        count
    }

    #[test]
    fn the_window_falls_to_what_is_stored_in_time_and_rises_again() {
        let mut pace = pace();
        assert_eq!(store(&mut pace, 2, 1000, |count| 20 * count), 13);
        assert_eq!(store(&mut pace, 10, 1000, |_| 10), 1000);
    }

    #[test]
    fn writes_that_are_slow_under_any_load_get_their_window_back() {
        assert_eq!(store(&mut pace(), 40, 100, |_| 600), 100);
    }

    #[test]
    fn a_late_write_that_was_alone_leaves_the_window_as_it_is() {
        let mut pace = pace();
        store(&mut pace, 3, 1, |_| 5000);
        assert_eq!(pace.window_bytes(), MAX_BYTES);
    }
}
