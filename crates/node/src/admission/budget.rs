//! Memory for values in flight. A request that cannot have its share soon is refused, so that
//! overload shows as `SlowDown`, and not as queues that grow without end.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Error, Result};
use shardwright_host::Host;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const WAIT: Duration = Duration::from_millis(1000);
pub(super) const RECHECK: Duration = Duration::from_millis(5);

/// Memory that is given back when this is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

pub(crate) struct Budget {
    host: Host,
    total_bytes: u64,
    free: Arc<Semaphore>,
}

impl Budget {
    pub(crate) fn new(host: Host, total_bytes: u64) -> Budget {
        Budget { host, total_bytes, free: Arc::new(Semaphore::new(total_bytes as usize)) }
    }

    pub(crate) async fn reserve(&self, bytes: u64) -> Result<Reservation> {
        self.host.timeout(WAIT, self.wait_for(bytes)).await.ok_or(Error::Overloaded)
    }

    /// For work that has been admitted already, and so waits as long as it takes.
    pub(crate) async fn wait_for(&self, bytes: u64) -> Reservation {
        let acquire = self.free.clone().acquire_many_owned(bytes.min(self.total_bytes) as u32);
        acquire.await.expect("the semaphore is never closed")
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.total_bytes - self.free.available_permits() as u64
    }

    /// Whether more than `percent` of it is in use.
    pub(crate) fn is_over(&self, percent: u64) -> bool {
        self.used_bytes() * 100 > self.total_bytes * percent
    }

    /// It does not join the queue for memory, so it holds up none of those who need more to finish.
    pub(crate) async fn until_within(&self, percent: u64) {
        while self.is_over(percent) {
            self.host.sleep(RECHECK).await;
        }
    }

    pub(crate) fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        self.free.clone().try_acquire_many_owned(bytes.min(self.total_bytes) as u32).ok()
    }
}
