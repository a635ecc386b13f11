//! Admission control: which requests start now, which wait, and which get `SlowDown`.
//!
//! - A [`Budget`] bounds memory.
//! - A [`Limiter`] bounds the bytes in flight to what the cluster completes within `backlog_ms`.
//!   The rest queue. Reads and writes are shed if they have queued for that long again.
//! - Bulk writes, such as an import's, have a limiter of their own. They queue for as long as it
//!   takes, with their bodies unread, so that their clients see backpressure and no errors.
//! - Every gateway's bulk writes go to the same disks and links. So a [`Pacer`] also slows them
//!   whenever other writes are being delayed anywhere in the set.
//! - A [`Buffer`] applies all this to one value as it arrives.
//!
//! An upload has memory and a place in a limiter while it waits for its client, who may be hostile. So
//! both are shared [fairly](shardwright_api::fair), and a party that takes all it can leaves room.

mod budget;
mod buffer;
mod hedges;
mod limiter;
mod pacer;

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::fair::{self, Semaphore, Sharing};
use shardwright_api::{Client, Error, Result};
use shardwright_host::Host;

pub(crate) use self::budget::{Budget, Reservation};
pub(crate) use self::buffer::{Buffer, WRITE_OVERHEAD_BYTES};
pub(crate) use self::hedges::HedgeBudget;
pub(crate) use self::limiter::{Limiter, Permit};
use self::pacer::Pacer;
use crate::Settings;

/// While more than this much of the memory for writes is in use, slow uploads give theirs back.
const SCARCE_PERCENT: u64 = 50;
/// Each party (a credential's own requests, or all its presigned URLs) is held to the following parts
/// of the memory that the other parties have left. Beyond this one, its bulk writes wait.
const BULK_PERCENT: u64 = 58;
/// Beyond this, it begins no upload. Uploads reserve as they grow, so if new ones could take the last
/// of the memory, all would wait for each other with half a value each.
const LOW_PERCENT: u64 = 67;
/// Beyond this, its uploads cannot grow.
const MOST_PERCENT: u64 = 85;
/// A write under this size is never taken for part of an import.
const SMALL_BYTES: u64 = 768 << 10;
/// How long a bulk write may queue. The pacer lets it through in half of this, so it is reached only
/// if the cluster has stalled. Most S3 clients wait longer.
const BULK_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Somebody is waiting for this write, as for a live segment.
    Foreground,
    /// Only the throughput of many such writes matters.
    Bulk,
}

/// Admission control for one gateway's values.
pub(crate) struct WriteAdmission {
    host: Host,
    pack_bytes: u64,
    backlog: Duration,
    memory: Budget,
    foreground: Arc<Limiter>,
    bulk: Arc<Limiter>,
    /// Counts the memory of the bulk writes that are queued, which cannot be evicted as slow ones can.
    bulk_queue: Arc<Semaphore>,
    pacer: Pacer,
}

impl WriteAdmission {
    pub(crate) fn new(host: &Host, settings: &Settings) -> Arc<WriteAdmission> {
        let memory_bytes = settings.write_memory_bytes;
        Arc::new(WriteAdmission {
            host: host.clone(),
            pack_bytes: settings.pack_bytes,
            backlog: settings.backlog(),
            memory: Budget::with_threshold(host.clone(), memory_bytes, MOST_PERCENT),
            foreground: Limiter::new(host, settings.backlog(), memory_bytes / 2),
            bulk: Limiter::new(host, settings.backlog(), memory_bytes / 3),
            bulk_queue: Semaphore::new(memory_bytes / 3, Sharing::SoftThreshold(2.0)),
            pacer: Pacer::new(host, Duration::from_millis(settings.bulk_yield_ms)),
        })
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    /// Waits until a foreground write may begin, or sheds it before any of its body has been read.
    /// It keeps no place, since its client may never send anything.
    async fn shed_if_overloaded(&self, client: Client) -> Result<()> {
        if !self.memory.is_within(client, LOW_PERCENT) {
            let relieved = self.memory.until_within(client, LOW_PERCENT);
            self.host.timeout(self.backlog, relieved).await.ok_or(Error::Overloaded)?;
        }
        self.foreground.admit(client, 0).await.map(drop)
    }

    /// Refuses a bulk write if its party's queued ones have their share of the memory already.
    fn join_bulk_queue(&self, client: Client, memory_bytes: u64) -> Result<fair::Permit> {
        let mut place = self.bulk_queue.permit(client);
        place.try_grow(memory_bytes).then_some(place).ok_or(Error::Overloaded)
    }

    /// Waits until `bytes` of a value that has begun to arrive may be taken in.
    async fn admit(&self, client: Client, priority: Priority, bytes: usize) -> Result<Permit> {
        if priority == Priority::Foreground {
            // This outlasts the permits of clients that have stalled.
            let admit =
                self.host.timeout(2 * self.backlog, self.foreground.wait_for(client, bytes));
            return admit.await.ok_or(Error::Overloaded);
        }
        let admit = async {
            // The limiter comes first, since it serves clients in turn and the pacer does not.
            let waiting = self.pacer.enqueue();
            let permit = self.bulk.wait_for(client, bytes).await;
            self.pacer.pass(waiting, bytes).await;
            self.memory.until_within(client, BULK_PERCENT).await;
            permit
        };
        self.host.timeout(BULK_TIMEOUT, admit).await.ok_or(Error::Overloaded)
    }

    fn limiter(&self, priority: Priority) -> &Arc<Limiter> {
        match priority {
            Priority::Foreground => &self.foreground,
            Priority::Bulk => &self.bulk,
        }
    }

    /// The latency of the slowest foreground write since the last call, if any was small. Large ones
    /// alone may belong to an import that has not been recognised yet, and it must not yield to itself.
    pub(crate) fn take_foreground_latency(&self) -> Option<Duration> {
        let (slowest, smallest_bytes) = self.foreground.take_extremes()?;
        (smallest_bytes < SMALL_BYTES).then_some(slowest)
    }

    /// Adjusts the pace of bulk writes to what each of the set's gateways last reported as that latency.
    pub(crate) fn pace(&self, latencies: Vec<Duration>) {
        self.pacer.adjust(latencies);
    }
}
