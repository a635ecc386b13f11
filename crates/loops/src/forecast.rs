//! How long each kind of disk work has lately taken. A sync takes microseconds on one file system and
//! milliseconds on another, and so does applying a round with a warm index and with a cold one.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A loop does the work whose mean time is less than this.
const SHORT: Duration = Duration::from_micros(300);
/// The mean is of about this many runs.
const MEMORY: u32 = 16;

#[derive(Default)]
pub(crate) struct Forecast(Mutex<BTreeMap<TypeId, Duration>>);

impl Forecast {
    pub fn is_short(&self, kind: TypeId) -> bool {
        self.0.lock().get(&kind).is_some_and(|&mean| mean < SHORT)
    }

    /// Does the work. A new kind counts as long until a dozen runs have shown otherwise.
    pub fn time(&self, kind: TypeId, work: impl FnOnce()) {
        let began = Instant::now();
        work();
        let taken = began.elapsed();
        let mut means = self.0.lock();
        let mean = means.entry(kind).or_insert(2 * SHORT);
        *mean = (*mean * (MEMORY - 1) + taken) / MEMORY;
    }
}
