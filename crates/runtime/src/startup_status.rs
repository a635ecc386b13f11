//! What a server tells its peers and its operator while it starts.

use std::time::Duration;

use shardwright_core::model::ids::Incarnation;
use shardwright_core::recovery::choice::Choice;

use crate::watch::Watch;

/// The progress of start-up, for the pings and the status of a server that is not running yet.
pub struct StartupStatus {
    /// The incarnation in the data directory, or 0 until that has been loaded.
    pub incarnation: Watch<Incarnation>,
    /// What keeps the server from starting, if it knows.
    pub obstacle: Watch<Option<String>>,
    /// How long a superseded voter must have run before it may restart in order to rejoin.
    pub retirement_delay: Watch<Duration>,
    /// The term that a voter must enter if its own is lower, since its history was kept after a fork.
    pub least_term: Watch<u64>,
    /// The last fork for which this voter has halted.
    pub choice: Watch<Option<Choice>>,
    /// How far the history of a voter goes that does not start, since it had halted for a fork.
    pub halted_position: Watch<Option<u64>>,
}

impl StartupStatus {
    pub(crate) fn new() -> StartupStatus {
        StartupStatus {
            incarnation: Watch::new(Incarnation::default()),
            obstacle: Watch::new(None),
            retirement_delay: Watch::new(Duration::ZERO),
            least_term: Watch::new(0),
            choice: Watch::new(None),
            halted_position: Watch::new(None),
        }
    }

    /// What keeps the server from starting, if it knows.
    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.get()
    }

    /// Sets the obstacle, and logs it if it is new.
    pub fn explain(&self, obstacle: String) {
        if self.obstacle().as_ref() != Some(&obstacle) {
            tracing::warn!(event = "cannot_start", "{obstacle}");
            self.obstacle.set(Some(obstacle));
        }
    }
}
