//! How the index holds the ids of balancers' writes: in pages, in the order in which they were applied.

use serde::{Deserialize, Serialize};
use shardwright_api::{Etag, Position, Receipt, Refusal, Seal, WriteId};

/// What a write was answered, and what tells its value from another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Remembered {
    pub(crate) result: Result<Receipt, Refusal>,
    pub(crate) etag: Option<Etag>,
    pub(crate) seal: Option<Seal>,
}

/// The same without a version or a seal, which is all that was kept before format 12.
pub(crate) type Brief = (Result<Position, Refusal>, Option<Etag>);

impl Remembered {
    pub(crate) fn brief(self) -> Brief {
        (self.result.map(|it| it.position), self.etag)
    }
}

impl From<Brief> for Remembered {
    fn from((result, etag): Brief) -> Remembered {
        Remembered { result: result.map(Receipt::from), etag, seal: None }
    }
}

/// How a page holds an answer. The first two variants are encoded like format 11's `Option<Brief>`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Held {
    /// Before format 11, a page had one id, whose result was in a row of its own.
    Apart,
    Brief(Brief),
    Whole(Remembered),
}

const MOST_IDS: usize = 16;
/// The ids in a page were ordered within this time.
const SPAN_MS: u64 = 1000;

/// Ids with consecutive numbers. Its row is named by the first.
#[derive(Serialize, Deserialize)]
pub(crate) struct IdPage {
    /// When the first was ordered, by the [`IdClock`].
    pub(crate) ordered_ms: u64,
    pub(crate) ids: Vec<(WriteId, Held)>,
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

/// The time by which ids age. It follows the time that is known to have passed, but not its leaps.
/// After an outage, or once the clocks agree again, the copies of a write are still on their way.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct IdClock {
    /// How far it is behind. The number wraps.
    behind_ms: u64,
    /// No [sender](super::forgotten) is due before this day.
    pub(crate) swept_day: u64,
}

impl IdClock {
    /// The most that it moves between two batches.
    const LONGEST_STEP_MS: u64 = 10_000;

    pub(crate) fn at(self, passed_ms: u64) -> u64 {
        passed_ms.wrapping_sub(self.behind_ms)
    }

    pub(crate) fn is_leap(from_ms: u64, to_ms: u64) -> bool {
        to_ms.checked_sub(from_ms).is_none_or(|step_ms| step_ms > Self::LONGEST_STEP_MS)
    }

    pub(crate) fn skip(&mut self, from_ms: u64, to_ms: u64) {
        let step_ms = to_ms.saturating_sub(from_ms).min(Self::LONGEST_STEP_MS);
        self.behind_ms = to_ms.wrapping_sub(self.at(from_ms).wrapping_add(step_ms));
    }
}
