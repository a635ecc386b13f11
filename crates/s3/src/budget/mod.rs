//! The memory that requests take outside the service, and how it is shared among clients.
//!
//! A fixed limit alone would let one client take everything and lock the others out. So each limit
//! here is max-min fair: clients wait in turn, and the one that holds the most is evicted first.
//! [`shardwright_api::fair`] defines a client and the turns, [`crate::transport::eviction`] chooses whom to
//! evict, and `pool` combines the two. A plain GET or PUT waits for no pool.

pub mod brake;
pub mod documents;
pub mod long_heads;
pub mod pool;
pub mod porch;
pub mod slow_uploads;
mod stalls;
mod unauthorised;
pub mod windows;

use std::sync::Arc;

use self::brake::Brake;
use self::long_heads::LongHeads;
use self::pool::Pool;
use self::porch::Porch;
use self::stalls::Stalls;
use self::unauthorised::Unauthorised;
use crate::limits::Limits;

const DOCUMENT_BYTES: usize = 128 << 20;
const PLAYLIST_BYTES: usize = 128 << 20;
const MONITORING_BYTES: usize = 32 << 20;

pub struct Budgets {
    /// For XML and JSON in either direction: bodies, listings and pages of the log.
    pub documents: Arc<Pool>,
    /// For playlists that are held whole, which listings must not keep waiting.
    pub playlists: Arc<Pool>,
    /// For status and metrics, which must be served even while listings fill `documents` and wait
    /// for a majority.
    pub monitoring: Arc<Pool>,
    /// For bodies that must be read before their signatures can be checked. Anyone can send those.
    pub held_bodies: Arc<Pool>,
    /// Counts the service's write memory that stalled uploads hold. It only evicts, and nobody
    /// waits for it.
    pub slow_uploads: Arc<Pool>,
    pub stalls: Stalls,
    pub unauthorised: Unauthorised,
    pub long_heads: LongHeads,
    pub brake: Brake,
    pub read_brake: Brake,
    pub porch: Porch,
}

impl Budgets {
    pub fn new(limits: Limits) -> Budgets {
        Budgets {
            documents: Pool::new(DOCUMENT_BYTES),
            playlists: Pool::new(PLAYLIST_BYTES),
            monitoring: Pool::new(MONITORING_BYTES),
            held_bodies: Pool::new(4 * limits.held_body_bytes),
            slow_uploads: Pool::new(limits.write_memory_bytes),
            stalls: Stalls::new(limits),
            unauthorised: Unauthorised::default(),
            long_heads: LongHeads::default(),
            brake: Brake::default(),
            read_brake: Brake::default(),
            porch: Porch::default(),
        }
    }
}
