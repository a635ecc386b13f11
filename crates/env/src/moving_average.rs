//! An exponentially weighted moving average of durations.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// An exponentially weighted moving average of durations, which starts at zero.
///
/// It takes no lock, so hot paths can share one. If two threads update it at the same moment, one
/// sample may be lost, which an average can afford.
#[derive(Debug, Default)]
pub struct MovingAverage {
    nanos: AtomicU64,
}

impl MovingAverage {
    /// The current average.
    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }

    /// Moves the average towards `sample`, by the fraction `weight` of the distance. With a weight
    /// of 1/N, the average reflects about the last N samples.
    pub fn add(&self, sample: Duration, weight: f64) {
        let old = self.nanos.load(Relaxed) as f64;
        let new = old + (sample.as_nanos() as f64 - old) * weight;
        self.nanos.store(new as u64, Relaxed);
    }

    /// Lowers the average to `limit`, if it is higher.
    pub fn cap(&self, limit: Duration) {
        self.nanos.fetch_min(limit.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sample_moves_the_average_by_its_weight() {
        let average = MovingAverage::default();
        let ms = Duration::from_millis;
        average.add(ms(80), 0.25);
        assert_eq!(average.get(), ms(20));
        average.add(ms(4), 0.5);
        assert_eq!(average.get(), ms(12));
        average.cap(ms(20));
        assert_eq!(average.get(), ms(12));
        average.cap(ms(10));
        assert_eq!(average.get(), ms(10));
    }
}
