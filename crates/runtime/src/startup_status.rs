//! What a server tells its peers and its operator while it starts.

use std::time::Duration;

use shardwright_core::model::ids::Incarnation;

use crate::watch::Watch;

/// What a server that is not running yet has to say for itself.
pub struct StartupStatus {
    /// It is 0 until a data directory has been loaded.
    pub incarnation: Watch<Incarnation>,
    pub obstacle: Watch<Option<String>>,
    /// How long this run must last before it may stop in order to rejoin.
    pub retirement_delay: Watch<Duration>,
}

impl StartupStatus {
    pub(crate) fn new() -> StartupStatus {
        StartupStatus {
            incarnation: Watch::new(Incarnation::default()),
            obstacle: Watch::new(None),
            retirement_delay: Watch::new(Duration::ZERO),
        }
    }

    /// What keeps the server from starting, if it knows.
    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.get()
    }

    pub fn explain(&self, obstacle: String) {
        if self.obstacle().as_ref() != Some(&obstacle) {
            tracing::warn!(event = "cannot_start", "{obstacle}");
            self.obstacle.set(Some(obstacle));
        }
    }
}
