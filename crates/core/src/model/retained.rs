//! How much of the clients' log the index still holds, and what is waiting to be removed.

use serde::{Deserialize, Serialize};
use shardwright_api::Position;

use crate::model::ids::COUNTER_LIMIT;

/// The bounds of what the index remembers of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Users have trimmed everything before this.
    pub trimmed_before: Position,
    /// Trimmed appends have really been removed before this.
    pub appends_from: Position,
    /// History has really been removed before this.
    pub history_from: Position,
    /// The size of the history that is left.
    pub history_bytes: u64,
    /// Idempotency keys have been forgotten before this.
    pub idempotency_from: Position,
    /// The number that are left.
    pub idempotency_keys: u64,
    /// The first [`PartGc`](crate::model::rows::PartGc) that is not done.
    pub part_gc_from: u64,
    /// It has dealt with the parts whose numbers are below this.
    pub part_gc_cursor: u32,
    /// The number of the next one to be queued.
    pub part_gc_to: u64,
}

impl Retained {
    /// The first position from which every line is known.
    pub fn oldest(&self) -> Position {
        self.trimmed_before.max(self.history_from)
    }

    /// Whether these can be the bounds of a log whose last position is `position`.
    pub(crate) fn is_sound(&self, position: Position) -> bool {
        let positions =
            [self.trimmed_before, self.appends_from, self.history_from, self.idempotency_from];
        let counters = [self.history_bytes, self.idempotency_keys, self.part_gc_to];
        positions.iter().all(|&first| first.saturating_sub(1) <= position)
            && counters.iter().all(|&counter| counter < COUNTER_LIMIT)
    }

    /// Whether there are parts that nobody wants, and that have not been freed yet.
    pub fn has_part_gc(&self) -> bool {
        self.part_gc_from < self.part_gc_to
    }

    /// Whether a [`crate::model::record::Record::Trim`] would have anything to do.
    pub fn needs_trim(&self, caps: Caps) -> bool {
        self.appends_from < self.trimmed_before
            || self.history_from < self.trimmed_before
            || self.history_bytes > caps.history_bytes
            || self.idempotency_keys > caps.idempotency_keys
            || self.has_part_gc()
    }
}

/// Limits on what the index remembers. They travel in the record, so all voters use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    /// The bytes of history.
    pub history_bytes: u64,
    /// The number of idempotency keys.
    pub idempotency_keys: u64,
}
