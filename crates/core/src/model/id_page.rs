//! How the index holds the ids of balancers' writes: in pages, in the order in which they were applied.

use serde::{Deserialize, Serialize};
use shardwright_api::{Etag, Position, Refusal, WriteId};

/// What a write was answered, and the tag of its value.
pub(crate) type Remembered = (Result<Position, Refusal>, Option<Etag>);

const MOST_IDS: usize = 16;
/// The ids in a page were ordered within this time.
const SPAN_MS: u64 = 1000;

/// Ids with consecutive numbers. Its row is named by the first.
#[derive(Serialize, Deserialize)]
pub(crate) struct IdPage {
    /// When the first was ordered.
    pub(crate) ordered_ms: u64,
    /// Before format 11, a page had one id, whose result was in a row of its own.
    pub(crate) ids: Vec<(WriteId, Option<Remembered>)>,
}

/// The start of a page's row.
#[derive(Deserialize)]
pub(crate) struct PageHead {
    pub(crate) ordered_ms: u64,
    pub(crate) ids: u64,
}

impl IdPage {
    pub(crate) fn new(ordered_ms: u64) -> IdPage {
        IdPage { ordered_ms, ids: Vec::with_capacity(MOST_IDS) }
    }

    /// Whether the next id joins this page, if it is the last.
    pub(crate) fn is_open(&self, now_ms: u64) -> bool {
        self.ids.len() < MOST_IDS
            && now_ms.checked_sub(self.ordered_ms).is_some_and(|age_ms| age_ms < SPAN_MS)
    }
}
