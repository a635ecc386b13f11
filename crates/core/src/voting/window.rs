//! How much a leader may have in its log uncommitted.
//!
//! Its successor commits nothing until a majority has those entries, however slow the links are. So
//! they are limited to what the links have lately carried in half a second. The limit grows with
//! every commit, and so does not bound the rate.

/// Commits are remembered for about this many ticks of 20 ms.
const MEMORY_TICKS: u64 = 25;

/// What one leader has lately committed.
pub struct Window {
    least_bytes: u64,
    recent_bytes: u64,
}

impl Window {
    /// After a rest, the limit is `least_bytes`.
    pub fn new(least_bytes: u64) -> Window {
        Window { least_bytes, recent_bytes: 0 }
    }

    /// Notes that entries of this size have been committed.
    pub fn note_commit(&mut self, bytes: u64) {
        self.recent_bytes += bytes;
    }

    /// Advances time by one tick.
    pub fn tick(&mut self) {
        self.recent_bytes -= self.recent_bytes / MEMORY_TICKS;
    }

    /// How much may be added to what is uncommitted.
    pub fn room_bytes(&self, uncommitted_bytes: u64) -> u64 {
        (self.least_bytes + self.recent_bytes).saturating_sub(uncommitted_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_opens_within_a_second_though_commits_take_100_ms_and_closes_after_a_rest() {
        let mut window = Window::new(512 << 10);
        for _ in 0..7 {
            window.note_commit(window.room_bytes(0));
            (0..5).for_each(|_| window.tick());
        }
        assert!(window.room_bytes(16 << 20) > 0);
        (0..250).for_each(|_| window.tick());
        assert_eq!(window.room_bytes(520 << 10), 0);
    }
}
