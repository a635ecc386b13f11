//! A limit on the memory for values in flight. A request that cannot get its memory within a second
//! is refused, so overload shows as `SlowDown` and not as queues that grow without end.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::fair::{self, Semaphore, Sharing};
use shardwright_api::{Client, Error, Result};
use shardwright_env::Env;

/// How long a request waits for memory before it is refused.
const WAIT: Duration = Duration::from_millis(1000);
/// How often [`Budget::until_within`] looks at the memory in use.
const RECHECK: Duration = Duration::from_millis(5);

/// Memory that is given back when this is dropped.
pub type Reservation = fair::Permit;

/// A number of bytes that requests reserve and give back. A reservation that asks for more than the
/// total gets the total.
pub struct Budget {
    env: Env,
    total_bytes: u64,
    semaphore: Arc<Semaphore>,
}

impl Budget {
    /// A budget in which waiting clients are served in turn, and any one of them may have all of
    /// it.
    pub fn new(env: Env, total_bytes: u64) -> Budget {
        Budget::shared(env, total_bytes, Sharing::Turns)
    }

    /// A budget of which one principal may have about `percent`, so that there is memory left for
    /// the next.
    pub fn with_threshold(env: Env, total_bytes: u64, percent: u64) -> Budget {
        Budget::shared(env, total_bytes, Sharing::Threshold(factor(percent)))
    }

    /// The same, but any one presigned URL may have all of its principal's part.
    pub fn with_principal_threshold(env: Env, total_bytes: u64, percent: u64) -> Budget {
        Budget::shared(env, total_bytes, Sharing::PrincipalThreshold(factor(percent)))
    }

    fn shared(env: Env, total_bytes: u64, sharing: Sharing) -> Budget {
        Budget { env, total_bytes, semaphore: Semaphore::new(total_bytes, sharing) }
    }

    /// Reserves memory for the server's own work, which is served in order of arrival.
    pub async fn reserve(&self, bytes: u64) -> Result<Reservation> {
        self.reserve_for(Client::default(), bytes).await
    }

    /// Reserves memory for a client, or fails if none comes free within a second.
    pub async fn reserve_for(&self, client: Client, bytes: u64) -> Result<Reservation> {
        let mut reservation = self.semaphore.permit(client);
        self.grow(&mut reservation, bytes).await?;
        Ok(reservation)
    }

    /// Adds to a reservation, or fails if no memory comes free within a second.
    pub async fn grow(&self, reservation: &mut Reservation, bytes: u64) -> Result<()> {
        let most_bytes = self.total_bytes.saturating_sub(reservation.bytes());
        let grown = reservation.grow(bytes.min(most_bytes));
        self.env.timeout(WAIT, grown).await.ok_or(Error::Overloaded)
    }

    /// Reserves memory however long that takes. It is for work that has been admitted already.
    pub async fn wait_for(&self, bytes: u64) -> Reservation {
        self.wait_as(Client::default(), bytes).await
    }

    /// The same, but the memory counts as this client's.
    pub async fn wait_as(&self, client: Client, bytes: u64) -> Reservation {
        let mut reservation = self.semaphore.permit(client);
        reservation.grow(bytes.min(self.total_bytes)).await;
        reservation
    }

    /// Reserves memory only if it is free now.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        let mut reservation = self.semaphore.permit(Client::default());
        reservation.try_grow(bytes.min(self.total_bytes)).then_some(reservation)
    }

    /// The size of the budget.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The sum of all reservations.
    pub fn used_bytes(&self) -> u64 {
        self.semaphore.used_bytes()
    }

    /// Whether more than `percent` of the budget is in use.
    pub fn is_over(&self, percent: u64) -> bool {
        self.used_bytes() * 100 > self.total_bytes * percent
    }

    /// Whether a client's principal has under `percent` of the memory that other principals have
    /// left.
    pub fn is_within(&self, client: Client, percent: u64) -> bool {
        self.semaphore.is_under_threshold(client, factor(percent))
    }

    /// Waits until [`Budget::is_within`] holds. It polls instead of queueing for memory, so it does
    /// not delay uploads that need more memory to finish.
    pub async fn until_within(&self, client: Client, percent: u64) {
        while !self.is_within(client, percent) {
            self.env.sleep(RECHECK).await;
        }
    }
}

/// The ratio of a principal's memory to the free memory, when it has `percent` of the two together.
fn factor(percent: u64) -> f64 {
    percent as f64 / (100 - percent) as f64
}
