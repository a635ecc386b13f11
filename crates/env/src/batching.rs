//! The one rule for how long packs and Raft's rounds wait for company.
//!
//! Batching saves processor time and costs latency. So a server batches only as far as its own tasks
//! wait for their turn. Longer batches shorten that wait, which keeps the rule stable. See
//! `journal/decisions/batching.md`.

use std::time::Duration;

/// Up to this [lateness](crate::Runtime::lateness), batches are as short as they get. A timer is a
/// millisecond late even on an idle server.
const UNLOADED: Duration = Duration::from_micros(1400);
/// From this one on they are as long as they get. Requests begin to miss their limits a little above it.
const LOADED: Duration = Duration::from_micros(2200);
/// The shortest batching time, as a part of the longest.
const SHORTEST: f64 = 0.1;

pub(crate) fn batching_time(longest: Duration, lateness: Duration) -> Duration {
    let load = lateness.saturating_sub(UNLOADED).div_duration_f64(LOADED - UNLOADED).min(1.0);
    longest.mul_f64(SHORTEST + (1.0 - SHORTEST) * load)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_are_gathered_longer_as_tasks_wait_longer() {
        let at = |late_us| batching_time(Duration::from_secs(1), Duration::from_micros(late_us));
        assert_eq!(
            [0, 1400, 1800, 2200, 9000].map(|it| at(it).as_millis()),
            [100, 100, 550, 1000, 1000]
        );
    }
}
