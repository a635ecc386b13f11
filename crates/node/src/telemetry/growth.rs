//! How fast a size has grown over the last day, from a bounded number of readings.
//!
//! An index rises and falls as it compacts, and its clients have their busy hours. So the rate is
//! the slope of a line fitted to a whole day's readings, and not the difference of two.

use std::collections::VecDeque;
use std::time::Duration;

use shardwright_env::Moment;

const SPAN: Duration = Duration::from_secs(24 * 3600);
const MAX_READINGS: usize = 128;
/// Fewer readings than this give no rate.
const MIN_READINGS: usize = 5;

pub(crate) struct Growth {
    scanned: VecDeque<(Moment, u64)>,
    /// The time between readings. It doubles whenever they have become too many.
    interval: Duration,
    bytes_per_s: f64,
}

impl Default for Growth {
    fn default() -> Growth {
        Growth { scanned: VecDeque::new(), interval: Duration::from_secs(1), bytes_per_s: 0.0 }
    }
}

impl Growth {
    pub(crate) fn note(&mut self, now: Moment, bytes: u64) {
        if self.scanned.back().is_some_and(|&(at, _)| now.saturating_sub(at) < self.interval) {
            return;
        }
        self.scanned.retain(|&(at, _)| now.saturating_sub(at) <= SPAN);
        if self.scanned.len() == MAX_READINGS {
            self.scanned = self.scanned.iter().copied().step_by(2).collect();
            self.interval *= 2;
        }
        self.scanned.push_back((now, bytes));
        self.bytes_per_s = if self.scanned.len() < MIN_READINGS { 0.0 } else { self.slope() };
    }

    /// How long the size takes to grow by this much, if it grows.
    pub(crate) fn seconds_to_add(&self, bytes: u64) -> Option<u64> {
        (self.bytes_per_s >= 1.0).then(|| (bytes as f64 / self.bytes_per_s) as u64)
    }

    /// The slope of the least-squares line through the readings.
    fn slope(&self) -> f64 {
        let (first_at, first_bytes) = self.scanned[0];
        let points = self.scanned.iter().map(|&(at, bytes)| {
            (at.saturating_sub(first_at).as_secs_f64(), bytes as f64 - first_bytes as f64)
        });
        let mean_s = points.clone().map(|(s, _)| s).sum::<f64>() / self.scanned.len() as f64;
        let covariance: f64 = points.clone().map(|(s, bytes)| (s - mean_s) * bytes).sum();
        covariance / points.map(|(s, _)| (s - mean_s).powi(2)).sum::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_last_day_whatever_compaction_does() {
        let mut growth = Growth::default();
        let day_s = SPAN.as_secs();
        for s in (0..3 * day_s).step_by(7) {
            let kept_bytes = 5000 * s.min(day_s) + 1000 * s.saturating_sub(day_s);
            let garbage_bytes = s % 3600 * 2000;
            growth.note(Duration::from_secs(s), kept_bytes + garbage_bytes);
            assert!(growth.scanned.len() <= MAX_READINGS);
        }
        let seconds = growth.seconds_to_add(1_000_000).unwrap();
        assert!((950..1050).contains(&seconds), "{seconds}");

        (3 * day_s..5 * day_s).for_each(|s| growth.note(Duration::from_secs(s), 7));
        assert_eq!(growth.seconds_to_add(1), None);
    }
}
