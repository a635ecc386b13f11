//! How long one class of requests usually waits, and so when one of them is late.
//!
//! The estimate comes from the middle of the recent waits. Their tail would rise with the very
//! stalls that a hedge is for.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

const KEPT_WAITS: usize = 256;
/// With fewer waits than this, nothing is late.
const LEAST_WAITS: usize = 4;
/// Beyond so many, the waits are sorted only once for this many new ones.
const SORT_EVERY: usize = 16;
/// No request is late until it has waited this much longer than the median, and a quarter of that.
const LEAST_EXCESS: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Usual {
    waits: Mutex<Waits>,
    /// It is 0 while it is not known.
    late_us: AtomicU64,
    median_us: AtomicU64,
}

#[derive(Default)]
struct Waits {
    ring: Vec<Duration>,
    count: usize,
}

impl Usual {
    pub fn late_after(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.late_us.load(Relaxed))).filter(|it| !it.is_zero())
    }

    /// It is zero while it is not known.
    pub fn median(&self) -> Duration {
        Duration::from_micros(self.median_us.load(Relaxed))
    }

    pub fn add(&self, wait: Duration) {
        let mut sorted = {
            let Waits { ring, count } = &mut *self.waits.lock();
            match ring.get_mut(*count % KEPT_WAITS) {
                Some(oldest) => *oldest = wait,
                None => ring.push(wait),
            }
            *count += 1;
            if *count < LEAST_WAITS || *count > SORT_EVERY && !count.is_multiple_of(SORT_EVERY) {
                return;
            }
            ring.clone()
        };
        sorted.sort_unstable();
        let [median, high] = [50, 80].map(|percent| sorted[sorted.len() * percent / 100]);
        // If the tail is exponential, 97% of the waits are shorter than this.
        let late = median + (3 * (high - median)).max(median / 4 + LEAST_EXCESS);
        self.median_us.store(median.as_micros() as u64, Relaxed);
        self.late_us.store(late.as_micros() as u64, Relaxed);
    }
}
