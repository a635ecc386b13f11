//! How long the server's tasks wait for their turn, as a timer finds it.
//!
//! A timer is late by whatever holds up any task: the queue of the loops, other programs on the same
//! processors, and a host that takes them away. Work elsewhere on the machine does not count.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(50);
/// The average covers about this many ticks. That is as long as the time between the bursts of a live
/// stream, so that the lateness is already known when the next burst comes.
const MEMORY_TICKS: u64 = 40;
/// One long stall is no sign of load, so a tick counts as at most this late.
const LATEST: Duration = Duration::from_millis(15);

/// A moving average, in nanoseconds.
#[derive(Default)]
pub(crate) struct Lateness(AtomicU64);

impl Lateness {
    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    pub async fn watch(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            tokio::time::sleep(TICK).await;
            self.note(began.elapsed().saturating_sub(TICK));
        }
    }

    fn note(&self, late: Duration) {
        let kept = self.0.load(Relaxed) * (MEMORY_TICKS - 1);
        self.0.store((kept + late.min(LATEST).as_nanos() as u64) / MEMORY_TICKS, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_lateness_shows_and_one_stall_hardly_does() {
        let (lateness, ms) = (Lateness::default(), Duration::from_millis);
        lateness.note(ms(5000));
        assert!(lateness.get() < ms(1) / 2);
        (0..100).for_each(|_| lateness.note(ms(4)));
        assert!((ms(3)..ms(4)).contains(&lateness.get()));
        (0..100).for_each(|_| lateness.note(ms(0)));
        assert!(lateness.get() < ms(1) / 2);
    }
}
