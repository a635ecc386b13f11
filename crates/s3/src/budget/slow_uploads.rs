//! The part of the service's memory for writes that is taken by uploads which barely move.
//!
//! The service gets most memory back from a slow upload by storing what has arrived. But it keeps
//! up to 64 KiB of each, and a thousand of those would leave no room for their sender's other
//! writes. So they may have half of that memory, and beyond it the client that has the most is
//! evicted. If that client comes straight back, the service holds it to its share.

use std::sync::Arc;

use super::pool::{Pool, Reservation};
use crate::connections::Connection;

/// An upload whose body is arriving.
pub struct Arriving<'a> {
    connection: &'a Arc<Connection>,
    pool: Arc<Pool>,
    reservation: Option<Reservation>,
}

impl<'a> Arriving<'a> {
    pub fn new(connection: &'a Arc<Connection>, pool: Arc<Pool>) -> Arriving<'a> {
        Arriving { connection, pool, reservation: None }
    }

    /// Records how much memory the service cannot get back from this upload.
    pub fn keeps(&mut self, bytes: usize) {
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
