//! Making the reads of old values give way to writes, and to the reads of new ones.
//!
//! A segment that is not stored in time is lost, and a viewer at the live edge has little in its buffer.
//! An old value can be read again, and costs the most while servers are down. So in every link queue its
//! read is of a lower class. That costs nothing while the links keep up. When they do not, such reads are the
//! first to be late. They have a limiter of their own, so it is they that are then held back.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Client;
use shardwright_core::model::rows::Value;
use shardwright_env::{Class, Rank};

use super::Reader;
use crate::admission::Limiter;

/// The readers at the live edge have come before a value has this age.
const OLD: Duration = Duration::from_secs(5);
/// Reads of up to this size are all of one kind, and each further kind is four times as large.
const SHORT_BYTES: u64 = 256 << 10;

impl Reader {
    pub(super) fn age_of(&self, value: &Value) -> Duration {
        let now_ms = self.context.peers.time().guess_ms();
        Duration::from_millis(now_ms.saturating_sub(value.info.modified.latest_ms()))
    }

    pub(super) fn class_of(&self, value: &Value) -> Class {
        if self.age_of(value) >= OLD { Class::Old } else { Class::Live }
    }

    /// Whose permits a read takes. On a paced link each size of read has its own part of a limit. Otherwise a
    /// credential's long downloads, which cannot be shed once they have begun, would get all its short reads shed.
    pub(super) fn by_size(&self, client: Client, rank: Rank) -> Client {
        let size = (4 * rank.bytes / SHORT_BYTES).checked_ilog(4).unwrap_or(0);
        if self.context.peers.outbound.is_paced() { client.apart(size.into()) } else { client }
    }

    /// The limiter that admits a fetch.
    pub(super) fn limiter_for(&self, rank: Rank) -> &Arc<Limiter> {
        fitted([&self.limiter, &self.old_limiter], rank)
    }

    /// The limiter that admits an answer to a paced link.
    pub(super) fn answers_for(&self, rank: Rank) -> &Arc<Limiter> {
        fitted(self.answers.each_ref(), rank)
    }
}

/// One burst of new segments may take the link for longer than old values do, which have all the time before
/// and after it.
fn fitted([new, old]: [&Arc<Limiter>; 2], rank: Rank) -> &Arc<Limiter> {
    if rank.class == Class::Old {
        old.hold_to_link();
        return old;
    }
    new.fit_link();
    new
}
