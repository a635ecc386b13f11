//! Telling an import from a live encoder when their objects have the same size, and perhaps the same key.
//!
//! An encoder writes by the clock, so its connection rests between segments or carries playlists.
//! An importer sends its next object as soon as it has an answer. Its writes are marked as bulk, which
//! makes them yield to the others.

use std::time::Duration;

use tokio::time::Instant;

/// Smaller writes are never bulk.
pub const LEAST_BYTES: u64 = 768 << 10;
/// An upload follows the last back to back if the rest between them exceeds by less than this the
/// time that the last waited for the server.
const GAP: Duration = Duration::from_millis(250);
/// A connection is bulk after this many such uploads, which is more than an encoder has to catch up on.
const STREAK: u8 = 6;

/// The recent uploads of one connection.
#[derive(Default)]
pub struct Streak {
    /// It rises with each large upload that follows back to back, and falls with each that does not.
    score: u8,
    /// When the last large upload was answered, and how long it had waited for the server.
    last: Option<(Instant, Duration)>,
    /// When the upload under way would have begun, had its client taken no time to send it.
    waiting_since: Option<Instant>,
}

impl Streak {
    /// Notes that an upload begins, and says whether it is bulk. One of unknown size is not, since
    /// an encoder may send a segment while it makes it, and so never rest.
    pub fn begin(&mut self, now: Instant, size: Option<u64>) -> bool {
        // An importer that takes servers in turn rests longer on each once it has been slowed.
        let factor = if self.score >= STREAK { 3 } else { 1 };
        let follows = self.last.is_some_and(|(at, waited)| now < at + GAP + factor * waited);
        self.score = match size {
            Some(LEAST_BYTES..) if follows => (self.score + 1).min(2 * STREAK),
            Some(LEAST_BYTES..) => self.score.saturating_sub(1),
            _ => 0,
        };
        self.score >= STREAK
    }

    /// Notes that some of the body has been taken in, and that it has so far `waited` this long for the server.
    pub fn received(&mut self, now: Instant, waited: Duration) {
        self.waiting_since = Some(now - waited);
    }

    /// Notes that a request with a large body has been answered.
    pub fn answered(&mut self, now: Instant) {
        self.last = Some((now, self.waiting_since.take().map_or(Duration::ZERO, |at| now - at)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the last of 20 rounds is bulk. A round has uploads of these sizes, of 100 ms each, and a rest.
    fn is_bulk(sizes: &[Option<u64>], rest_ms: u64) -> bool {
        let mut streak = Streak::default();
        let mut now = Instant::now();
        let mut is_bulk = false;
        for _ in 0..20 {
            is_bulk = false;
            for &size in sizes {
                is_bulk |= streak.begin(now, size);
                streak.received(now, Duration::ZERO);
                now += Duration::from_millis(100);
                streak.answered(now);
            }
            now += Duration::from_millis(rest_ms);
        }
        is_bulk
    }

    #[test]
    fn only_large_uploads_without_a_rest_are_bulk() {
        let segment = Some(4 << 20);
        assert!(is_bulk(&[segment], 10));
        assert!(!is_bulk(&[segment], 900), "an encoder rests");
        assert!(!is_bulk(&[segment, Some(1024)], 0), "or writes playlists");
        assert!(!is_bulk(&[None], 0), "or sends a segment while it makes it");
    }
}
