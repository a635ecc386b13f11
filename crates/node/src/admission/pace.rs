//! How many bytes to have in flight: the one rule by which every window and limit moves.
//!
//! A request shows how many bytes the cluster delivers in the target's time, by Little's law. If it was late,
//! the window falls to that. If it was quick, the window returns to that, and then grows slowly.
//!
//! Less in flight helps only if it lowers the delay. So if the window has fallen to a few requests and they are
//! late all the same, as on a slow disk, their time is not counted until one is quicker.

use std::time::Duration;

pub(super) struct Pace {
    target: Duration,
    window_bytes: u64,
    /// The window that late requests have taken away, and quick ones may give back at once.
    former_bytes: u64,
    min_bytes: u64,
    max_bytes: u64,
    /// The bytes of all the requests that have been measured.
    delivered_bytes: u64,
    /// The shortest time that a request has taken, from the last one that was nearly alone.
    unloaded: Duration,
    /// The round trips of a request, which are known before any has been alone.
    network_time: Duration,
}

impl Pace {
    pub(super) fn new(target: Duration, min_bytes: u64, max_bytes: u64) -> Pace {
        let max_bytes = max_bytes.max(min_bytes);
        Pace {
            target,
            window_bytes: max_bytes,
            former_bytes: max_bytes,
            min_bytes,
            max_bytes,
            delivered_bytes: 0,
            unloaded: Duration::ZERO,
            network_time: Duration::ZERO,
        }
    }

    pub(super) fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    pub(super) fn is_narrowed(&self) -> bool {
        self.window_bytes < self.max_bytes
    }

    pub(super) fn set_network_time(&mut self, time: Duration) {
        self.network_time = time;
    }

    /// Lowers the window, from which it can only grow slowly.
    pub(super) fn narrow(&mut self, bytes: u64) {
        self.window_bytes = bytes.clamp(self.min_bytes, self.window_bytes);
        self.former_bytes = bytes.clamp(self.min_bytes, self.former_bytes);
    }

    pub(super) fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    /// Counts a request whose time says nothing.
    pub(super) fn pass(&mut self, bytes: u64) {
        self.delivered_bytes += bytes;
    }

    /// Takes in a request that has ended, and has left `other_bytes` in the window.
    pub(super) fn note(
        &mut self,
        bytes: u64,
        latency: Duration,
        delivered_before: u64,
        other_bytes: u64,
    ) {
        let passed_bytes = self.delivered_bytes - delivered_before;
        self.delivered_bytes += bytes;
        let was_alone = passed_bytes + other_bytes <= 2 * self.min_bytes;
        self.unloaded = if was_alone { latency } else { self.unloaded.min(latency) };
        let lateness = latency.div_duration_f64(self.target + self.unloaded.max(self.network_time));
        let in_time = |beside_bytes: u64| ((bytes + beside_bytes) as f64 / lateness) as u64;
        let window_bytes = if lateness > 1.0 {
            // The requests of one batch end together, and the first of them has seen none pass.
            // One more goes in than fits. Unless that is taken off, a window of a few values stops
            // falling, and no request is ever alone to show that it could rise.
            in_time(passed_bytes.max(other_bytes)).saturating_sub(bytes)
        } else {
            let grown_bytes = self.window_bytes + (bytes as f64 * (1.0 - lateness)) as u64;
            grown_bytes.max(in_time(passed_bytes).min(self.former_bytes))
        };
        self.window_bytes = window_bytes.clamp(self.min_bytes, self.max_bytes);
        self.former_bytes = self.former_bytes.max(self.window_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 64 << 10;
    const MAX_BYTES: u64 = 96 << 20;

    fn pace() -> Pace {
        Pace::new(Duration::from_millis(250), 256 << 10, MAX_BYTES)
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
        assert_eq!(store(&mut pace, 2, 1000, |count| 20 * count), 12);
        assert_eq!(store(&mut pace, 10, 1000, |_| 10), 1000);
    }

    #[test]
    fn writes_that_are_slow_under_any_load_get_their_window_back() {
        assert_eq!(store(&mut pace(), 40, 100, |_| 600), 100);
    }

    const SEGMENT_BYTES: u64 = 1_000_000;

    /// Offers four segments at a time, which take 400 ms however many they are. Returns how many were let in.
    fn store_segments(pace: &mut Pace) -> u64 {
        let count = 4.min(pace.window_bytes() / SEGMENT_BYTES + 1);
        let (latency, before) = (Duration::from_millis(400), pace.delivered_bytes());
        for left in (0..count).rev() {
            pace.note(SEGMENT_BYTES, latency, before, left * SEGMENT_BYTES);
        }
        count
    }

    #[test]
    fn a_few_large_writes_that_are_always_a_little_late_get_their_window_back() {
        let mut pace = pace();
        let counts = Vec::from_iter((0..20).map(|_| store_segments(&mut pace)));
        assert_eq!(counts[10..], [4; 10]);
    }

    #[test]
    fn a_long_network_does_not_narrow_the_window() {
        let mut pace = pace();
        pace.set_network_time(Duration::from_millis(400));
        assert!((0..20).all(|_| store_segments(&mut pace) == 4));
    }

    /// One quick batch is remembered, and then other work delays every batch alike.
    #[test]
    fn a_delay_that_no_window_shortens_never_leaves_one_value_in_a_pack() {
        let mut pace = pace();
        store(&mut pace, 1, 100, |_| 10);
        let counts = Vec::from_iter((0..20).map(|_| store(&mut pace, 1, 100, |_| 600)));
        assert!(counts.iter().all(|&count| count > 4), "{counts:?}");
    }

    #[test]
    fn a_late_write_that_was_alone_leaves_the_window_as_it_is() {
        let mut pace = pace();
        store(&mut pace, 3, 1, |_| 5000);
        assert_eq!(pace.window_bytes(), MAX_BYTES);
    }

    #[test]
    fn what_a_stall_has_taken_returns_with_the_next_batch_but_not_what_was_given_up() {
        let mut pace = pace();
        store(&mut pace, 5, 40, |_| 25);
        store(&mut pace, 1, 40, |_| 500);
        assert!(store(&mut pace, 1, 200, |_| 25) < 40);
        assert_eq!(store(&mut pace, 1, 200, |_| 25), 200);
        pace.narrow(20 * BYTES);
        assert!(store(&mut pace, 2, 200, |_| 25) <= 42);
    }
}
