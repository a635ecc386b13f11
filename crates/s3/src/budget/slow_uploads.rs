//! Limits the write memory that stalled uploads hold.
//!
//! The service frees most of a stalled upload's memory by storing what has arrived. But it keeps up
//! to 64 KiB of each, and a thousand of those would block their sender's other writes. So stalled
//! uploads may hold half of the write memory, and beyond that the client with the most is evicted.
//! If that client reconnects at once, the service's admission control limits it.

use std::sync::Arc;

use super::pool::{Pool, Reservation};
use crate::transport::connections::Connection;

/// An upload whose body is arriving.
pub struct StalledUpload<'a> {
    connection: &'a Arc<Connection>,
    pool: Arc<Pool>,
    reservation: Option<Reservation>,
}

impl<'a> StalledUpload<'a> {
    pub fn new(connection: &'a Arc<Connection>, pool: Arc<Pool>) -> StalledUpload<'a> {
        StalledUpload { connection, pool, reservation: None }
    }

    /// Records how much memory the service cannot get back from this upload.
    pub fn record_held(&mut self, bytes: usize) {
        if bytes == 0 {
            self.reservation = None;
            return;
        }
        let pool = &self.pool;
        let reservation = self.reservation.get_or_insert_with(|| pool.open(self.connection));
        reservation.resize(bytes);
        reservation.mark_slow();
        pool.evict();
    }
}
