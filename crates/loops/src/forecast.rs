//! How long each kind of disk work has lately taken. A sync takes microseconds on one file system and
//! milliseconds on another, and so does applying a round with a warm index and with a cold one.
//!
//! Work that seldom waits for a device only computes, as a task does. So a loop may spend longer on it.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::ClockId;

use crate::appetite::cpu_time;

/// A loop does the work whose mean time is less than this.
const SHORT: Duration = Duration::from_micros(300);
/// The same, for work of which less than [`SELDOM`] waits.
const SHORT_COMPUTING: Duration = Duration::from_millis(2);
/// Work whose mean is less than this is spared the two system calls that tell computing from waiting. Its long
/// runs count as waits.
const TINY: Duration = Duration::from_micros(150);
/// This part of the runs may only have been preempted.
const SELDOM: f32 = 0.25;
/// The means are of about this many runs.
const MEMORY: u32 = 16;

#[derive(Default)]
pub(crate) struct Forecast(Mutex<BTreeMap<TypeId, Kind>>);

struct Kind {
    mean: Duration,
    /// The part of its runs that were off the processor for most of their time. One very long run counts
    /// as many of those, since the mean hides it among calls that find nothing to do.
    waiting: f32,
}

impl Forecast {
    pub fn is_short(&self, kind: TypeId) -> bool {
        self.0.lock().get(&kind).is_some_and(Kind::is_short)
    }

    /// Does the work.
    pub fn time(&self, kind: TypeId, work: impl FnOnce()) {
        let thread_time = || cpu_time(ClockId::ThreadCPUTime);
        let is_tiny = self.0.lock().get(&kind).is_some_and(|it| it.mean < TINY);
        let (began, computed_before) = (Instant::now(), (!is_tiny).then(thread_time));
        work();
        let taken = began.elapsed();
        let computed = match computed_before {
            Some(before) => thread_time().saturating_sub(before),
            None if taken < SHORT => taken,
            None => Duration::ZERO,
        };
        self.0.lock().entry(kind).or_insert(Kind::NEW).add(taken, computed);
    }
}

impl Kind {
    /// A new kind counts as long until a dozen runs have shown otherwise.
    const NEW: Kind = Kind { mean: SHORT.saturating_mul(2), waiting: 2.0 * SELDOM };

    fn is_short(&self) -> bool {
        self.mean < if self.waiting < SELDOM { SHORT_COMPUTING } else { SHORT }
    }

    fn add(&mut self, taken: Duration, computed: Duration) {
        self.mean = (self.mean * (MEMORY - 1) + taken) / MEMORY;
        self.waiting += (f32::from(computed < taken / 2) - self.waiting) / MEMORY as f32;
        if computed > 2 * SHORT_COMPUTING {
            self.waiting = 1.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_computes_for_a_millisecond_but_does_not_wait_that_long() {
        let is_short = |runs_us: &[[u64; 2]]| {
            let mut kind = Kind::NEW;
            let runs = runs_us.iter().cycle().take(100).map(|run| run.map(Duration::from_micros));
            runs.for_each(|[taken, computed]| kind.add(taken, computed));
            kind.is_short()
        };
        assert!(is_short(&[[200, 10]]) && is_short(&[[1000, 990]]));
        assert!(!is_short(&[]) && !is_short(&[[1000, 100]]) && !is_short(&[[3000, 3000]]));
        assert!(!is_short(&[[1000, 100], [100, 100]]));
        assert!(!is_short(&[&[[10, 10]; 9][..], &[[10_000, 10_000]]].concat()));
        assert!(is_short(&[&[[1000, 1000]; 9][..], &[[4000, 1000]]].concat()));
    }
}
