//! Limits the connections that keep a part of a request or of an answer while they wait for their clients.
//!
//! An idle connection, a waiting read and a download keep none. An upload keeps its state
//! until its body has arrived, and its sender may have no other copy. So it gets a place at its start,
//! or is refused then, and nobody can take that place from it.
//!
//! Anyone can also stop in the middle of a head or of another kind of body, or leave an answer unread.
//! Those connections have a few places of their own, and borrow the ones that no upload has. Beyond them,
//! the client with the most loses its most silent.

use std::sync::Arc;

use s3s::S3Result;
use shardwright_api::fair::{Permit, Semaphore, Sharing};
use shardwright_api::{Client, Error};

use super::pool::{Pool, Reservation};
use crate::limits::Limits;
use crate::reply::error::from_service;
use crate::transport::connections::Connection;

/// Each takes about 64 KiB.
pub struct Stalls {
    uploads: Arc<Semaphore>,
    /// For when several principals have taken all of those between them.
    reserve: Arc<Semaphore>,
    others: Arc<Pool>,
    upload_places: usize,
    /// For both kinds together.
    places: usize,
}

impl Stalls {
    pub fn new(limits: Limits) -> Stalls {
        let places = limits.arriving_uploads + limits.stalled_connections;
        Stalls {
            // A principal may take four fifths of the places that the others have left.
            uploads: Semaphore::new(limits.arriving_uploads as u64, Sharing::Threshold(4.0)),
            reserve: Semaphore::new(
                limits.arriving_uploads as u64 / 12,
                Sharing::Threshold(1.0 / 32.0),
            ),
            others: Pool::new(places),
            upload_places: limits.arriving_uploads,
            places,
        }
    }

    /// A place for an authorised upload, or `SlowDown`.
    pub fn admit_upload(&self, client: Client) -> S3Result<Permit> {
        let is_full = self.uploads.used_bytes() as usize >= self.upload_places;
        let mut place = if is_full { &self.reserve } else { &self.uploads }.permit(client);
        if !place.try_grow(1) {
            return Err(from_service(Error::Overloaded));
        }
        self.make_room();
        Ok(place)
    }

    /// Counts a connection that has no such place, for as long as the result is kept.
    pub fn count(&self, connection: &Arc<Connection>) -> Reservation {
        self.count_as(connection.client(), connection)
    }

    /// The same, for a body that must arrive before its signature can be checked. It names a key that
    /// exists, so all such bodies count as one credential, apart from the strangers who know none.
    pub fn count_unverified(&self, connection: &Arc<Connection>) -> Reservation {
        let client = connection.client();
        let client = if client.is_anonymous() { client.with(Some(""), None) } else { client };
        self.count_as(client, connection)
    }

    fn count_as(&self, client: Client, connection: &Arc<Connection>) -> Reservation {
        let reservation = self.others.open_as(client, connection);
        reservation.resize(1);
        reservation.mark_slow();
        self.make_room();
        reservation
    }

    fn make_room(&self) {
        self.others.evict_beyond(self.places - self.uploads.used_bytes() as usize);
    }
}
