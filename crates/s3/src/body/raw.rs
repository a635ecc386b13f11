//! A request's body as it arrives, before any decoding or checking.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use hyper::header::EXPECT;
use hyper::http::request::Parts;
use s3s::{S3Result, s3_error};
use sha2::{Digest, Sha256};
use shardwright_api::fair::Permit;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, Sleep, sleep_until, timeout};

use crate::budget::Budgets;
use crate::budget::pool::Reservation;
use crate::encoder::ORDERED_HEADER;
use crate::encoder::named::Arriving;
use crate::encoder::placing::MustBeLast;
use crate::limits::Limits;
use crate::monitor::usage::Charge;
use crate::transport::connections::Connection;
use crate::transport::wire::Incoming;

/// Up to this much of a refused body is read and discarded, which is cheaper than a new connection.
const DRAIN_BYTES: u64 = 8 << 20;
/// A held body is copied into blocks of this size, so that its memory use matches its reservation.
const BLOCK_BYTES: usize = 64 << 10;

/// As the value of [`ORDERED_HEADER`], this says that the body's end may be kept back for as long as an earlier write takes.
pub const EARLY: &str = "early";

pub struct RawBody {
    pub connection: Arc<Connection>,
    pub budgets: Arc<Budgets>,
    body: Incoming,
    limits: Limits,
    length: Option<u64>,
    received_bytes: u64,
    /// The client is waiting for `100 Continue`, which the first read sends.
    awaits_continue: bool,
    /// No more of it is read, not even to be discarded.
    is_given_up: bool,
    was_awaited: bool,
    held: VecDeque<Vec<u8>>,
    held_memory: Option<Reservation>,
    /// An upload's place, which is kept until its body has ended.
    place: Option<Permit>,
    /// Any other body has this, from the first wait for the client.
    stall: Option<Reservation>,
    /// One timer serves all pieces, since postponing it costs far less than setting a new one.
    stall_timer: Option<Pin<Box<Sleep>>>,
    recheck: Option<Recheck>,
    arriving: Option<Box<Arriving>>,
    must_be_last: bool,
    is_early: bool,
    charge: Option<Charge>,
}

/// A check that is repeated while the body arrives.
struct Recheck {
    check: Box<dyn Fn() -> BoxFuture<'static, S3Result<()>> + Send + Sync>,
    period: Duration,
    checked_at: Instant,
}

impl RawBody {
    pub fn new(
        head: &Parts,
        body: Incoming,
        connection: Arc<Connection>,
        budgets: Arc<Budgets>,
        limits: Limits,
    ) -> RawBody {
        let length = body.left_bytes();
        let arriving = connection.arriving.lock().take();
        let awaits_continue = head.headers.contains_key(EXPECT);
        RawBody {
            arriving,
            must_be_last: head.extensions.get::<MustBeLast>().is_some(),
            is_early: head.headers.get(ORDERED_HEADER).is_some_and(|it| it == EARLY),
            connection,
            budgets,
            body,
            limits,
            length,
            received_bytes: 0,
            awaits_continue,
            is_given_up: false,
            was_awaited: false,
            held: VecDeque::new(),
            held_memory: None,
            place: None,
            stall: None,
            stall_timer: None,
            recheck: None,
            charge: None,
        }
    }

    /// The body's whole length, if the client declared it.
    pub fn length(&self) -> Option<u64> {
        self.length
    }

    /// The bytes that the client has sent, or will send whatever the answer is.
    pub fn sent_bytes(&self) -> u64 {
        if self.awaits_continue { 0 } else { self.length.unwrap_or(self.received_bytes) }
    }

    /// Has the request and its bytes count for a bucket, unless they do already.
    pub fn charge_with(&mut self, charge: impl FnOnce() -> Charge) {
        if self.charge.is_none() {
            self.charge.insert(charge()).count_received(self.received_bytes);
        }
    }

    pub fn charge(&mut self) -> Option<&mut Charge> {
        self.charge.as_mut()
    }

    /// Whether [`RawBody::hold`] has waited for the client.
    pub fn was_awaited(&self) -> bool {
        self.was_awaited
    }

    /// Has [`RawBody::next`] run `check` once in each `period`, and fail if that does.
    pub fn recheck_every(
        &mut self,
        period: Duration,
        check: impl Fn() -> BoxFuture<'static, S3Result<()>> + Send + Sync + 'static,
    ) {
        self.recheck = Some(Recheck { check: Box::new(check), period, checked_at: Instant::now() });
    }

    /// Whether any of the body has yet to arrive.
    pub fn is_arriving(&self) -> bool {
        !self.body.has_ended()
    }

    /// Takes a place among the arriving uploads, or fails before any of the body has been asked for.
    pub fn admit_as_upload(&mut self) -> S3Result<()> {
        if self.is_arriving() && !self.was_awaited {
            let place = self.budgets.stalls.admit_upload(self.connection.client());
            self.is_given_up = place.is_err();
            // A form has waited for its fields before.
            (self.place, self.stall) = (Some(place?), None);
        }
        Ok(())
    }

    /// The next bytes, or `None` at the body's proper end.
    pub async fn next(&mut self) -> S3Result<Option<Bytes>> {
        if let Some(block) = self.held.pop_front() {
            self.held_memory.iter().for_each(|memory| memory.shrink(self.block_bytes()));
            return Ok(Some(block.into()));
        }
        let bytes = self.receive().await?;
        if let Some(recheck) = &mut self.recheck
            && recheck.checked_at.elapsed() >= recheck.period
        {
            recheck.checked_at = Instant::now();
            (recheck.check)().await?;
        }
        match (&mut self.arriving, &bytes) {
            (Some(arriving), Some(bytes)) => arriving.update(bytes),
            (Some(arriving), None) => Box::pin(arriving.await_named()).await,
            (None, _) => {}
        }
        if bytes.is_none()
            && std::mem::take(&mut self.must_be_last)
            && self.body.is_followed().await
        {
            return Err(s3_error!(OperationAborted, "{}", MustBeLast::REFUSAL));
        }
        let runner = bytes.is_none().then(|| self.connection.runner.lock().upgrade());
        if let Some(runner) = runner.flatten() {
            runner.finish().await?;
        }
        Ok(bytes)
    }

    async fn receive(&mut self) -> S3Result<Option<Bytes>> {
        if self.body.has_ended() {
            return Ok(None);
        }
        // One read can bring thousands of chunks, and other tasks must have their turns meanwhile.
        if self.length.is_none() {
            consume_budget().await;
        }
        self.awaits_continue = false;
        self.connection.backlog.note_body_wanted();
        self.connection.window.open();
        // An upload that has a place could keep it by a byte now and then, too.
        let is_patient = self.is_early && self.place.is_some();
        let piece = poll_fn(|cx| {
            let polled = self.body.poll_piece(cx);
            if polled.is_pending() && self.place.is_none() {
                self.stall.get_or_insert_with(|| match self.was_awaited {
                    true => self.budgets.stalls.count_unverified(&self.connection),
                    false => self.budgets.stalls.count(&self.connection),
                });
            }
            polled
        });
        let deadline = Instant::now() + self.limits.stall_timeout;
        let timer = self.stall_timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        timer.as_mut().reset(deadline);
        let piece = tokio::select! {
            biased;
            piece = piece => Ok(piece),
            () = timer, if !is_patient => Err(()),
        };
        let has_ended = self.body.has_ended() || !matches!(piece, Ok(Ok(Some(_))));
        self.connection.backlog.note_body(self.received_bytes, has_ended);
        if has_ended {
            (self.place, self.stall) = (None, None);
        }
        let error = match piece {
            Ok(Ok(bytes)) => {
                let new_bytes = bytes.as_ref().map_or(0, Bytes::len) as u64;
                self.received_bytes += new_bytes;
                self.charge.iter().for_each(|charge| charge.count_received(new_bytes));
                return Ok(bytes);
            }
            Ok(Err(error)) if error.kind() == ErrorKind::Unsupported => {
                s3_error!(NotImplemented, "trailers must use aws-chunked encoding")
            }
            Ok(Err(_)) => s3_error!(IncompleteBody, "the body was cut short"),
            Err(_) => s3_error!(RequestTimeout, "the body stopped arriving"),
        };
        self.is_given_up = true;
        Err(error)
    }

    /// Reads the whole body into memory, for [`RawBody::next`] to yield later, and returns its
    /// SHA-256. The sender is not authenticated yet. So the memory comes from a separate pool, and
    /// the whole body must arrive within the timeout for headers.
    pub async fn hold(&mut self) -> S3Result<[u8; 32]> {
        if self.body.has_ended() {
            return Ok(Sha256::digest([]).into());
        }
        self.was_awaited = true;
        let memory = self.budgets.held_bodies.open(&self.connection);
        memory.await_client();
        let hash = timeout(self.limits.header_timeout, self.hold_all(&memory)).await;
        memory.await_server();
        self.held_memory = Some(memory);
        hash.map_err(|_| s3_error!(RequestTimeout, "the body took too long to arrive"))?
    }

    async fn hold_all(&mut self, memory: &Reservation) -> S3Result<[u8; 32]> {
        let limit = self.limits.held_body_bytes as u64;
        let mut hash = Sha256::new();
        while self.length.unwrap_or(self.received_bytes) <= limit {
            let Some(bytes) = self.receive().await? else { return Ok(hash.finalize().into()) };
            hash.update(&bytes);
            self.keep(&bytes, memory).await?;
        }
        Err(s3_error!(
            EntityTooLarge,
            "a body over {limit} bytes needs x-amz-content-sha256: its hash, or UNSIGNED-PAYLOAD"
        ))
    }

    async fn keep(&mut self, mut bytes: &[u8], memory: &Reservation) -> S3Result<()> {
        let block_bytes = self.block_bytes();
        while !bytes.is_empty() {
            if let Some(block) = self.held.back_mut().filter(|block| block.len() < block_bytes) {
                let (fits, rest) = bytes.split_at(bytes.len().min(block_bytes - block.len()));
                block.extend_from_slice(fits);
                bytes = rest;
            } else {
                memory.grow(block_bytes).await?;
                self.held.push_back(Vec::with_capacity(block_bytes));
            }
        }
        Ok(())
    }

    fn block_bytes(&self) -> usize {
        self.length.unwrap_or(u64::MAX).min(BLOCK_BYTES as u64) as usize
    }

    /// How much of the body is on its way, if that is more than a connection holds unread. A client that
    /// has asked first may have tired of waiting, and be sending it too.
    pub fn coming_bytes(&self) -> Option<u64> {
        let bytes = self.body.left_bytes().filter(|&bytes| bytes > BLOCK_BYTES as u64)?;
        Some(if self.awaits_continue { 0 } else { bytes })
    }

    /// Discards what is left of the body, within bounds. Says whether the connection can carry
    /// another request.
    pub async fn drain(mut self) -> bool {
        self.held.clear();
        self.held_memory = None;
        if self.awaits_continue || self.is_given_up {
            return false;
        }
        if self.body.has_ended() {
            return true;
        }
        timeout(self.limits.drain_timeout, self.discard()).await.unwrap_or(false)
    }

    async fn discard(&mut self) -> bool {
        let mut discarded = 0;
        while discarded + self.body.left_bytes().unwrap_or(0).min(DRAIN_BYTES + 1) <= DRAIN_BYTES {
            match self.receive().await {
                Ok(Some(bytes)) => discarded += bytes.len() as u64,
                end => return end.is_ok(),
            }
        }
        false
    }
}
