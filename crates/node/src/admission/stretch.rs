//! Widening the links' window while writes wait for something else than the links.
//!
//! A value keeps its place in that window until most holders have synced it. With slow disks, the window would
//! therefore leave the links idle. So it is stretched while there is a line and they are, and no longer. The
//! turnstile's own [pace](super::pace) looks after the disks.

use std::time::Duration;

use shardwright_env::Moment;

/// The part of the time for which the busier direction is to be in use. Links that are the limit are fuller.
const AIMED_USE: f64 = 0.5;
/// The window then has what the links carry in a second, by default.
const MOST: f64 = 8.0;

pub(super) struct Stretch {
    factor: f64,
    /// When it was last set, and for how long each direction had been busy by then.
    noted: (Moment, [Duration; 2]),
}

impl Stretch {
    pub(super) fn new(now: Moment, busy_times: [Duration; 2]) -> Stretch {
        Stretch { factor: 1.0, noted: (now, busy_times) }
    }

    /// By how much to multiply the window. It changes once in a `period` at most.
    pub(super) fn factor(
        &mut self,
        (now, period): (Moment, Duration),
        busy_times: [Duration; 2],
        has_line: impl FnOnce() -> bool,
    ) -> f64 {
        if now >= self.noted.0 + period {
            let (then, before) = std::mem::replace(&mut self.noted, (now, busy_times));
            let busy = [0, 1]
                .map(|way| busy_times[way].saturating_sub(before[way]))
                .into_iter()
                .fold(Duration::ZERO, Duration::max);
            let change = AIMED_USE / busy.div_duration_f64(now - then);
            let most_change = if has_line() { 2.0 } else { 1.0 };
            self.factor = (self.factor * change.min(most_change)).clamp(1.0, MOST);
        }
        self.factor
    }
}
