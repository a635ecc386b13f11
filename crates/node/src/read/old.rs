//! Making the reads of old values give way to writes, and to the reads of new ones.
//!
//! A segment that is not stored in time is lost, and a viewer at the live edge has little in its buffer.
//! An old value can be read again, and costs the most while servers are down. So in every link queue its
//! read counts as if it began `queue_delay_ms` later. That costs nothing while the links keep up, and
//! starves nobody. When they do not, such reads are the first to be late. They have a limiter of their
//! own, so it is they that are then held back.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::rows::Value;
use shardwright_env::{Moment, Rank};

use super::Reader;
use crate::admission::Limiter;

/// The readers at the live edge have come before a value has this age.
const OLD: Duration = Duration::from_secs(5);

/// What decides a client's read's place in the queues.
#[derive(Clone, Copy)]
pub(super) struct Urgency {
    rank: Rank,
    is_old: bool,
}

impl Urgency {
    pub(super) fn begun_at(self, began: Moment) -> Urgency {
        Urgency { rank: Rank { began, ..self.rank }, ..self }
    }
}

impl Reader {
    pub(super) fn age_of(&self, value: &Value) -> Duration {
        let now_ms = self.context.peers.time().guess_ms();
        Duration::from_millis(now_ms.saturating_sub(value.info.modified.latest_ms()))
    }

    pub(super) fn urgency_of(&self, value: &Value, rank: Rank) -> Urgency {
        Urgency { rank, is_old: self.age_of(value) >= OLD }
    }

    /// The limiter that admits a read, and its rank in the link queues.
    pub(super) fn queue_for(&self, Urgency { rank, is_old }: Urgency) -> (&Arc<Limiter>, Rank) {
        let later = Rank { began: rank.began + self.context.settings.queue_delay(), ..rank };
        if is_old { (&self.old_limiter, later) } else { (&self.limiter, rank) }
    }
}
