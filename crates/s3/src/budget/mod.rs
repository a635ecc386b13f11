//! The memory that requests take outside the service, and how it is shared among clients.
//!
//! A fixed limit alone would let one client take everything and lock the others out. So each limit
//! here, like that on connections, is max-min fair: clients wait their turn, and when one has to
//! give way it is the one that has the most. [`shardwright_api::fair`] says who counts as one
//! client and whose turn it is, `eviction` says who gives way, and `pool` joins the two. A plain
//! GET or a prompt PUT takes nothing from any pool.

pub mod documents;
pub mod pool;
pub mod slow_uploads;

use std::sync::Arc;

use self::pool::Pool;
use crate::limits::Limits;

const DOCUMENT_BYTES: usize = 128 << 20;
const MONITORING_BYTES: usize = 32 << 20;

pub struct Budgets {
    /// For XML and JSON in either direction: bodies, listings and pages of the log.
    pub documents: Arc<Pool>,
    /// For status and metrics. They have their own, since they must be served while listings are
    /// waiting for a majority.
    pub monitoring: Arc<Pool>,
    /// For bodies that are read before their signatures can be checked. They have their own, since
    /// anyone can send them.
    pub held_bodies: Arc<Pool>,
    /// For counting what slow uploads keep of the service's memory. Nobody waits for this one.
    pub slow_uploads: Arc<Pool>,
}

impl Budgets {
    pub fn new(limits: Limits) -> Budgets {
        Budgets {
            documents: Pool::new(DOCUMENT_BYTES),
            monitoring: Pool::new(MONITORING_BYTES),
            held_bodies: Pool::new(4 * limits.held_body_bytes),
            slow_uploads: Pool::new(limits.write_memory_bytes),
        }
    }
}
