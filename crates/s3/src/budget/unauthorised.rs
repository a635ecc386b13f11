//! Limits the memory of large requests that wait for the cluster before they can be authorised.
//!
//! Anyone can make a request wait, by naming a key that this server has not heard of. Such a request is not
//! waiting for its client, so it is no [stall](super::stalls). Most are authorised without a wait, and take nothing here.
//! A form's head also counts while its fields arrive, since a stall's place does not cover both.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use hyper::http::request::Parts;
use s3s::S3Result;
use shardwright_api::Error;
use shardwright_api::fair::{Semaphore, Sharing};

use super::pool::UNCOUNTED_BYTES;
use crate::reply::error::from_service;
use crate::request::head;
use crate::transport::connections::Connection;

pub(super) const CAPACITY_BYTES: u64 = 64 << 20;
/// A head is kept as it was read, as it was parsed, and in parts as it was decoded.
pub(super) const COPIES_OF_HEAD: usize = 3;

pub struct Unauthorised(Arc<Semaphore>);

impl Default for Unauthorised {
    fn default() -> Unauthorised {
        Unauthorised(Semaphore::new(CAPACITY_BYTES, Sharing::Threshold(4.0)))
    }
}

impl Unauthorised {
    /// Runs a check of a request that holds its head and `more_bytes`. If that must wait, the memory is reserved
    /// first, or the request gets `SlowDown` at once: in a queue it would hold as much.
    pub async fn check<T>(
        &self,
        connection: &Connection,
        (head, more_bytes): (&Parts, usize),
        mut check: Pin<&mut impl Future<Output = S3Result<T>>>,
    ) -> S3Result<T> {
        if let Poll::Ready(outcome) = futures::poll!(&mut check) {
            return outcome;
        }
        let head_bytes = head::parsed_bytes(head);
        if head_bytes + more_bytes <= UNCOUNTED_BYTES {
            return check.await;
        }
        let mut permit = self.0.permit(connection.client());
        match permit.try_grow((COPIES_OF_HEAD * head_bytes + more_bytes) as u64) {
            true => check.await,
            false => Err(from_service(Error::Overloaded)),
        }
    }
}
