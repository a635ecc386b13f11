//! Limits the connections that keep `hyper`'s buffers while they wait for their clients.
//!
//! An idle connection, a waiting read and a download do without those buffers. An upload needs them
//! until its body has arrived, and its sender may have no other copy. So it gets a place at its start,
//! or is refused then, and nobody can take that place from it.
//!
//! Anyone can also stop in the middle of a head or of another kind of body, or leave an answer unread.
//! Only so many connections may do that, and beyond them the client with the most loses its most silent.

use std::sync::Arc;

use s3s::S3Result;
use shardwright_api::fair::{Permit, Semaphore, Sharing};
use shardwright_api::{Client, Error};

use super::pool::{Pool, Reservation};
use crate::connections::Connection;
use crate::limits::Limits;
use crate::reply::error::from_service;

/// Each takes about 64 KiB.
pub struct Stalls {
    uploads: Arc<Semaphore>,
    others: Arc<Pool>,
}

impl Stalls {
    pub fn new(limits: Limits) -> Stalls {
        Stalls {
            // A principal may take four fifths of the places that the others have left.
            uploads: Semaphore::new(limits.arriving_uploads as u64, Sharing::Threshold(4.0)),
            // A pool lets those that are slow keep half of it.
            others: Pool::new(2 * limits.stalled_connections),
        }
    }

    /// A place for an authorised upload, or `SlowDown`.
    pub fn admit_upload(&self, client: Client) -> S3Result<Permit> {
        let mut place = self.uploads.permit(client);
        place.try_grow(1).then_some(place).ok_or_else(|| from_service(Error::Overloaded))
    }

    /// Counts a connection that has no such place, for as long as the result is kept.
    pub fn count(&self, connection: &Arc<Connection>) -> Reservation {
        let reservation = self.others.open(connection);
        reservation.resize(1);
        reservation.mark_slow();
        self.others.evict();
        reservation
    }
}
