//! The part of the service's memory for writes that is taken by uploads which barely move.
//!
//! The service gets most memory back from a slow upload by storing what has arrived. But it keeps
//! up to 64 KiB of each, and a thousand of those would leave no room for any other write. So they
//! may have half of that memory, and beyond it the client that has the most is evicted.
//!
//! That client could come straight back, and a new upload has its memory for a second before it
//! counts as slow. So a client that has over a quarter may begin only a few uploads at a time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use s3s::S3Result;
use shardwright_api::Error;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::client::{Client, Level};
use super::pool::{Pool, Reservation};
use crate::connections::Connection;
use crate::reply::error::from_service;

/// How many uploads, not yet known to be slow, all throttled clients together may have.
const THROTTLED_UPLOADS: usize = 8;
/// How long the list of throttled clients is used before it is worked out again.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

pub struct SlowUploads {
    pool: Arc<Pool>,
    throttle_bytes: usize,
    throttled: Mutex<Throttled>,
    permits: Semaphore,
}

struct Throttled {
    groups: Vec<Vec<u64>>,
    expires_at: Instant,
}

/// An upload whose body is arriving.
pub struct Arriving<'a> {
    connection: &'a Arc<Connection>,
    permit: Option<SemaphorePermit<'a>>,
    reservation: Option<Reservation>,
}

impl SlowUploads {
    pub fn new(write_memory_bytes: usize) -> SlowUploads {
        SlowUploads {
            pool: Pool::new(write_memory_bytes),
            throttle_bytes: write_memory_bytes / 4,
            throttled: Mutex::new(Throttled { groups: Vec::new(), expires_at: Instant::now() }),
            permits: Semaphore::new(THROTTLED_UPLOADS),
        }
    }

    fn is_throttled(&self, connection: &Connection) -> bool {
        if self.pool.used_bytes() <= self.throttle_bytes {
            return false;
        }
        let (client, now) = (connection.client(), Instant::now());
        let mut throttled = self.throttled.lock();
        if now >= throttled.expires_at {
            let groups = groups_over(self.throttle_bytes, &self.pool.usage());
            *throttled = Throttled { groups, expires_at: now + THROTTLE_PERIOD };
        }
        throttled.groups.iter().any(|group| client.group(Level::Url).starts_with(group))
    }
}

/// The groups that have more than `limit_bytes`. A presigned URL that does is not held against the
/// key that signed it, but a key cannot escape by spreading its uploads over many URLs.
fn groups_over(limit_bytes: usize, usage: &[(Client, usize)]) -> Vec<Vec<u64>> {
    let mut groups: Vec<Vec<u64>> = Vec::new();
    for level in [Level::Url, Level::Credential] {
        let mut totals = HashMap::new();
        for (client, bytes) in usage {
            if !groups.iter().any(|group| group == client.group(Level::Url)) {
                *totals.entry(client.group(level)).or_insert(0) += bytes;
            }
        }
        totals.retain(|_, bytes| *bytes > limit_bytes);
        groups.extend(totals.into_keys().map(Vec::from));
    }
    groups
}

impl<'a> Arriving<'a> {
    /// Fails with `SlowDown` if the client is throttled, and has begun enough uploads for now.
    pub fn begin(connection: &'a Arc<Connection>) -> S3Result<Arriving<'a>> {
        let uploads = &connection.budgets.slow_uploads;
        let permit = uploads.is_throttled(connection).then(|| uploads.permits.try_acquire());
        let permit = permit.transpose().map_err(|_| from_service(Error::Overloaded))?;
        Ok(Arriving { connection, permit, reservation: None })
    }

    /// Records how much memory the service cannot get back from this upload.
    pub fn keeps(&mut self, bytes: usize) {
        if bytes == 0 {
            self.reservation = None;
            return;
        }
        let pool = &self.connection.budgets.slow_uploads.pool;
        let reservation = self.reservation.get_or_insert_with(|| pool.open(self.connection));
        reservation.resize(bytes);
        reservation.mark_slow();
        self.permit = None;
        pool.evict();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_throttled_for_many_urls_but_not_for_one() {
        let anonymous = Client::anonymous([10, 0, 0, 1].into());
        let url = |signature| anonymous.with(Some("key"), Some(signature));
        let (a, b) = (url("a"), url("b"));
        assert_eq!(groups_over(10, &[(a, 11), (b, 6)]), [a.group(Level::Url)]);
        assert_eq!(groups_over(10, &[(a, 6), (b, 6)]), [a.group(Level::Credential)]);
    }
}
