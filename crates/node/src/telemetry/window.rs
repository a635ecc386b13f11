//! A sliding window over counters that only increase.

use std::collections::VecDeque;
use std::time::Duration;

use shardwright_api::Tally;
use shardwright_env::Moment;

/// How far back the status looks at traffic.
pub(crate) const WINDOW: Duration = Duration::from_secs(10);
/// Half the time between readings, so that the window is as often too long as too short.
const LEEWAY: Duration = Duration::from_millis(125);

#[derive(Default)]
pub(crate) struct Window(VecDeque<(Moment, Tally)>);

impl Window {
    /// Takes in a reading, and returns what has been counted in the window that it ends.
    pub(crate) fn advance(&mut self, now: Moment, reading: Tally) -> Tally {
        self.0.retain(|&(at, _)| now.saturating_sub(at) <= WINDOW + LEEWAY);
        self.0.push_back((now, reading));
        reading.since(self.0[0].1)
    }
}
