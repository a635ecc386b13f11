//! How much of the clients' log the index still holds, and what is waiting to be removed.

use serde::{Deserialize, Serialize};
use shardwright_api::Position;

use crate::model::ids::COUNTER_LIMIT;

/// The bounds of what the index holds of the clients' log. Removal is gradual, so what has been
/// removed can lag behind what clients have trimmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Clients have trimmed the log before this position.
    pub trimmed_before: Position,
    /// Appended values before this position have been removed from the index.
    pub appends_from: Position,
    /// History before this position has been removed from the index.
    pub history_from: Position,
    /// The size of the history that is left.
    pub history_bytes: u64,
    /// The idempotency keys of writes before this position have been forgotten.
    pub idempotency_from: Position,
    /// The number of idempotency keys that are still stored.
    pub idempotency_keys: u64,
    /// The number of the oldest [`PartGc`](crate::model::rows::PartGc) task that is not finished.
    pub part_gc_from: u64,
    /// That task has dealt with the parts whose numbers are below this.
    pub part_gc_cursor: u32,
    /// The number that the next such task will get.
    pub part_gc_to: u64,
    /// A restore has skipped to this position, so the history before it is to be removed.
    pub skipped_before: Position,
    /// The number of the oldest dead value that is [kept](crate::model::backups) for a snapshot.
    pub kept_from: u64,
    /// No snapshot needs those with numbers below this any more.
    pub released_before: u64,
    /// The number that the next will get.
    pub kept_to: u64,
}

impl Retained {
    /// The first position from which the log can still be read.
    pub fn oldest(&self) -> Position {
        self.unwanted_before().max(self.history_from)
    }

    /// The history before this position is removed even if it is within its cap.
    pub(crate) fn unwanted_before(&self) -> Position {
        self.trimmed_before.max(self.skipped_before)
    }

    /// Whether any kept values are waiting to be freed.
    pub(crate) fn has_released(&self) -> bool {
        self.kept_from < self.released_before
    }

    /// Whether these can be the bounds of a log whose last position is `position`.
    pub(crate) fn is_valid(&self, position: Position) -> bool {
        let positions = [
            self.trimmed_before,
            self.appends_from,
            self.history_from,
            self.idempotency_from,
            self.skipped_before,
        ];
        let counters = [self.history_bytes, self.idempotency_keys, self.part_gc_to, self.kept_to];
        positions.iter().all(|&first| first.saturating_sub(1) <= position)
            && counters.iter().all(|&counter| counter < COUNTER_LIMIT)
    }

    /// Whether any unwanted parts are waiting to be freed.
    pub fn has_part_gc(&self) -> bool {
        self.part_gc_from < self.part_gc_to
    }

    /// Whether a [`crate::model::record::Record::Trim`] would have anything to do.
    pub fn needs_trim(&self, caps: Caps) -> bool {
        self.appends_from < self.trimmed_before
            || self.history_from < self.unwanted_before()
            || self.history_bytes > caps.history_bytes
            || self.idempotency_keys > caps.idempotency_keys
            || self.has_part_gc()
            || self.has_released()
    }
}

/// Limits on what the index keeps. They travel in the record, so that all voters apply the same
/// ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    /// The most bytes of history.
    pub history_bytes: u64,
    /// The most idempotency keys. From level 13 on, [recent](super::repeats) ones stay beyond that.
    pub idempotency_keys: u64,
}
