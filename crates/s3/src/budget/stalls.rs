//! Limits the connections that keep `hyper`'s buffers while they wait for their clients.
//!
//! An idle connection, a waiting read and a download do without those buffers. But a client can also
//! stop in the middle of a head or a body, or leave another kind of answer unread. Only so many
//! connections may do that, and beyond them the client with the most loses its most silent.

use std::sync::Arc;

use super::pool::{Pool, Reservation};
use crate::connections::Connection;

/// Each takes about 64 KiB.
pub struct Stalls(Arc<Pool>);

impl Stalls {
    pub fn new(most: usize) -> Stalls {
        // A pool lets those that are slow keep half of it.
        Stalls(Pool::new(2 * most))
    }

    /// Counts a connection for as long as the result is kept.
    pub fn count(&self, connection: &Arc<Connection>) -> Reservation {
        let reservation = self.0.open(connection);
        reservation.resize(1);
        reservation.mark_slow();
        self.0.evict();
        reservation
    }
}
