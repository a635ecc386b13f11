//! Limits the memory of authorised requests whose heads are longer than their connections' allowance.

use std::sync::Arc;

use hyper::http::request::Parts;
use s3s::S3Result;
use shardwright_api::Error;
use shardwright_api::fair::{Permit, Semaphore, Sharing};

use super::pool::UNCOUNTED_BYTES;
use super::unauthorised::{CAPACITY_BYTES, COPIES_OF_HEAD};
use crate::reply::error::from_service;
use crate::request::head;
use crate::transport::connections::Connection;

/// Marks a request that counts as a [stall](super::stalls) instead.
#[derive(Clone)]
pub struct Stalled;

pub struct LongHeads(Arc<Semaphore>);

impl Default for LongHeads {
    fn default() -> LongHeads {
        LongHeads(Semaphore::new(CAPACITY_BYTES, Sharing::Threshold(4.0)))
    }
}

impl LongHeads {
    /// Counts a head for as long as the result is kept, or says `SlowDown`.
    pub fn reserve(&self, connection: &Connection, head: &Parts) -> S3Result<Option<Permit>> {
        let head_bytes = head::parsed_bytes(head);
        if head_bytes <= UNCOUNTED_BYTES || head.extensions.get::<Stalled>().is_some() {
            return Ok(None);
        }
        let mut permit = self.0.permit(connection.client());
        match permit.try_grow((COPIES_OF_HEAD * head_bytes) as u64) {
            true => Ok(Some(permit)),
            false => Err(from_service(Error::Overloaded)),
        }
    }
}
