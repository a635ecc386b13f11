//! What the replicated state remembers of losses beyond the fault bound, until they are settled.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardwright_api::{Key, Name, UploadId};

use crate::model::ids::{PackId, ServerId, SetId};
use crate::model::rows::{self, Extent, Value};

/// The part that every server has a copy of. In a cluster that has had no such loss it is the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// The Raft index at which an operator last let a set take values again, after more than F of its
    /// servers had lost their shares.
    pub reopened_at: BTreeMap<SetId, u64>,
    /// The Raft index at which the last recovery began, or 0 once an operator has given up what it lost.
    pub recovered_at: u64,
    /// How many [`Fallback`] rows there are.
    pub fallbacks: u64,
    /// How many there have ever been. That numbers them.
    pub fallbacks_made: u64,
    /// The voters that a restart has gone on without, each with the Raft index at which that was noted,
    /// until they have checked their logs against this history.
    pub overruled: BTreeMap<ServerId, u64>,
    /// How many [replays](super::replays) are undecided.
    pub replays: u64,
    /// How many there have ever been. That numbers them.
    pub replays_made: u64,
}

impl Losses {
    /// How many writes wait for the sets to say whether they have their bytes.
    pub fn undecided(&self) -> u64 {
        self.replays.saturating_add(self.fallbacks)
    }

    /// Whether a pack's shares must be kept although it is not in the pack table. The history that a
    /// recovery has lost may have committed it, and it may hold older values that were moved there.
    pub fn keeps(&self, pack: PackId) -> bool {
        pack.batch.session.0 < self.recovered_at
    }
}

/// How to undo a write that a recovery of format 10 applied without knowing that it was committed.
///
/// If it was, the bytes that it replaced may have been freed. If it was not, its own may have been. So
/// both stay live until the servers have said which they have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants say it")]
pub enum Fallback {
    /// An object was `written` in place of `previous`.
    Object { key: Key, written: Value, previous: Option<Value> },
    /// A part of an upload to `key` was `written` in place of `previous`.
    Part { key: Key, upload: UploadId, number: u16, written: Value, previous: Value },
    /// A value's extent `original` was moved to `copy`.
    Move { name: Name, original: Extent, copy: Extent },
    /// A part of an upload to `key` was `written` under a number that had none.
    NewPart { key: Key, upload: UploadId, number: u16, written: Value },
    /// An append or a completion was `written`, and an idempotency key answers its repeats.
    Receipt { name: Name, written: Value },
}

impl Fallback {
    /// The key of the row that the write changed.
    pub(crate) fn row(&self) -> Vec<u8> {
        match self {
            Fallback::Object { key, .. } => rows::object(key),
            Fallback::Part { upload, number, .. } | Fallback::NewPart { upload, number, .. } => {
                rows::part(*upload, *number)
            }
            Fallback::Move { name, .. } | Fallback::Receipt { name, .. } => rows::value(name),
        }
    }

    /// Whether that row, which now holds `value`, still has the bytes that the write gave it.
    pub(crate) fn applies_to(&self, value: &Value) -> bool {
        match self {
            Fallback::Object { written, .. }
            | Fallback::Part { written, .. }
            | Fallback::NewPart { written, .. }
            | Fallback::Receipt { written, .. } => {
                (&value.extents, &value.layout) == (&written.extents, &written.layout)
            }
            Fallback::Move { copy, .. } => value.extents.contains(copy),
        }
    }
}

/// What is to become of one [`Fallback`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// Its number.
    pub number: u64,
    /// Whether the write's bytes are gone, so that it is undone. Otherwise it stands.
    pub is_gone: bool,
}
