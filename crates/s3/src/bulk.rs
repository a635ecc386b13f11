//! Telling an import from a live encoder when their objects have the same size, and perhaps the same key.
//!
//! An encoder writes by the clock, so its connection rests between segments or carries playlists.
//! An importer sends its next object as soon as it has an answer. Its writes are marked as bulk, which
//! makes them yield to the others.

use std::time::Duration;

use tokio::time::Instant;

/// Smaller writes are never bulk.
pub const LEAST_BYTES: u64 = 768 << 10;
/// An upload that begins this soon after the last one ended follows it back to back.
const GAP: Duration = Duration::from_millis(250);
/// A connection is bulk after this many such uploads, which is more than an encoder has to catch up on.
const STREAK: u8 = 6;

/// The recent uploads of one connection.
#[derive(Default)]
pub struct Streak {
    /// It rises with each large upload that follows back to back, and falls with each that does not.
    score: u8,
    /// When the last upload began and ended.
    last: Option<(Instant, Instant)>,
}

impl Streak {
    /// Notes that an upload begins, and says whether it is bulk. One of unknown size is not, since
    /// an encoder may send a segment while it makes it, and so never rest.
    pub fn begin(&mut self, now: Instant, size: Option<u64>) -> bool {
        let follows = self.last.is_some_and(|(began, ended)| {
            // An importer that spreads its writes over servers rests longer when it has been slowed.
            let gap = if self.score >= STREAK { GAP + 2 * (ended - began) } else { GAP };
            now < ended + gap
        });
        self.score = match size {
            Some(LEAST_BYTES..) if follows => (self.score + 1).min(2 * STREAK),
            Some(LEAST_BYTES..) => self.score.saturating_sub(1),
            _ => 0,
        };
        self.last = Some((now, now));
        self.score >= STREAK
    }

    /// Notes that a large upload has been answered.
    pub fn end(&mut self, now: Instant) {
        if let Some((_, ended)) = &mut self.last {
            *ended = now;
        }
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
                now += Duration::from_millis(100);
                streak.end(now);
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
