//! Memory for values in flight. A request that cannot have its share soon is refused, so that
//! overload shows as `SlowDown`, and not as queues that grow without end.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::fair::{self, Semaphore, Sharing};
use shardwright_api::{Client, Error, Result};
use shardwright_env::Env;

const WAIT: Duration = Duration::from_millis(1000);
const RECHECK: Duration = Duration::from_millis(5);

/// Memory that is given back when this is dropped.
pub type Reservation = fair::Permit;

pub struct Budget {
    env: Env,
    total_bytes: u64,
    semaphore: Arc<Semaphore>,
}

impl Budget {
    /// Clients take turns, and any of them may have all of it.
    pub fn new(env: Env, total_bytes: u64) -> Budget {
        Budget { env, total_bytes, semaphore: Semaphore::new(total_bytes, Sharing::Turns) }
    }

    /// A party that is alone may have about `percent` of it, and leaves room for the next.
    pub fn with_threshold(env: Env, total_bytes: u64, percent: u64) -> Budget {
        let semaphore = Semaphore::new(total_bytes, Sharing::Threshold(factor(percent)));
        Budget { env, total_bytes, semaphore }
    }

    /// Memory for the server's own work, which is served in order of arrival.
    pub async fn reserve(&self, bytes: u64) -> Result<Reservation> {
        self.reserve_for(Client::default(), bytes).await
    }

    pub async fn reserve_for(&self, client: Client, bytes: u64) -> Result<Reservation> {
        let mut reservation = self.semaphore.permit(client);
        self.grow(&mut reservation, bytes).await?;
        Ok(reservation)
    }

    pub async fn grow(&self, reservation: &mut Reservation, bytes: u64) -> Result<()> {
        let grown = reservation.grow(bytes.min(self.total_bytes));
        self.env.timeout(WAIT, grown).await.ok_or(Error::Overloaded)
    }

    /// For work that has been admitted already, and so waits as long as it takes.
    pub async fn wait_for(&self, bytes: u64) -> Reservation {
        let mut reservation = self.semaphore.permit(Client::default());
        reservation.grow(bytes.min(self.total_bytes)).await;
        reservation
    }

    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        let mut reservation = self.semaphore.permit(Client::default());
        reservation.try_grow(bytes.min(self.total_bytes)).then_some(reservation)
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn used_bytes(&self) -> u64 {
        self.semaphore.used_bytes()
    }

    /// Whether more than `percent` of it is in use.
    pub fn is_over(&self, percent: u64) -> bool {
        self.used_bytes() * 100 > self.total_bytes * percent
    }

    /// Whether a client's party has under `percent` of the memory that the other parties have left.
    pub fn is_within(&self, client: Client, percent: u64) -> bool {
        self.semaphore.is_under_threshold(client, factor(percent))
    }

    /// It does not join the queue for memory, so it holds up none of those who need more to finish.
    pub async fn until_within(&self, client: Client, percent: u64) {
        while !self.is_within(client, percent) {
            self.env.sleep(RECHECK).await;
        }
    }
}

/// The ratio of a party's memory to the free memory, when it has `percent` of the two together.
fn factor(percent: u64) -> f64 {
    percent as f64 / (100 - percent) as f64
}
