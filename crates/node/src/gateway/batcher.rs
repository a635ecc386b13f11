//! Joining writes into batches, by load: a write waits only while every slot is busy, and then
//! shares the next free slot with whatever else has arrived.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::{Command, Error, Position, Refusal, Result};
use shardwright_core::ids::PackId;
use shardwright_core::record::{Slice, Write};
use shardwright_core::seal::checksum;
use shardwright_core::session::Outcome;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use super::Gateway;
use crate::budget::Reservation;

/// Keeps a record, and the time to apply it, small.
const MAX_WRITES: usize = 256;

/// A turn at dispersing a pack.
pub(super) type Slot = OwnedSemaphorePermit;

pub(super) struct Batcher {
    slots: Arc<Semaphore>,
    waiting: Mutex<VecDeque<Waiting>>,
    arrived: Notify,
}

struct Waiting {
    command: Command,
    value: Vec<Bytes>,
    len: usize,
    memory: Reservation,
    done: oneshot::Sender<Result<Position>>,
}

impl Batcher {
    pub(super) fn new(slots: usize) -> Batcher {
        Batcher {
            slots: Arc::new(Semaphore::new(slots)),
            waiting: Mutex::default(),
            arrived: Notify::new(),
        }
    }

    pub(super) async fn slot(&self) -> Slot {
        self.slots.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Performs a write whose value, given in pieces, fits in a pack.
    pub(super) async fn write(
        &self,
        command: Command,
        value: Vec<Bytes>,
        memory: Reservation,
    ) -> Result<Position> {
        let (done, result) = oneshot::channel();
        let len = value.iter().map(Bytes::len).sum();
        self.waiting.lock().push_back(Waiting { command, value, len, memory, done });
        self.arrived.notify_one();
        result.await.unwrap_or_else(|_| Err(Error::Unavailable("the server is stopping".into())))
    }

    fn take(&self, mut room: usize) -> Vec<Waiting> {
        let (mut waiting, mut batch) = (self.waiting.lock(), Vec::new());
        while batch.len() < MAX_WRITES
            && let Some(write) = waiting.pop_front_if(|write| write.len <= room)
        {
            if !write.done.is_closed() {
                room -= write.len;
                batch.push(write);
            }
        }
        batch
    }
}

pub(super) async fn run(gateway: Arc<Gateway>, which: fn(&Gateway) -> &Batcher) {
    let batcher = which(&gateway);
    loop {
        while batcher.waiting.lock().is_empty() {
            batcher.arrived.notified().await;
        }
        let slot = batcher.slot().await;
        let batch = batcher.take(gateway.context.settings.pack_bytes as usize);
        if !batch.is_empty() {
            gateway.context.host.spawn(perform(gateway.clone(), batch, slot));
        }
    }
}

async fn perform(gateway: Arc<Gateway>, batch: Vec<Waiting>, slot: Slot) {
    let mut pack = Vec::with_capacity(batch.iter().map(|write| write.len).sum());
    let (mut writes, mut clients) = (Vec::new(), Vec::new());
    for Waiting { command, value, len, memory, done } in batch {
        let offset = pack.len();
        value.iter().for_each(|piece| pack.extend_from_slice(piece));
        let checksum = checksum(&pack[offset..]);
        let slice = (len > 0).then_some(Slice {
            part: 0,
            offset: offset as u32,
            len: len as u32,
            checksum,
        });
        writes.push(Write { command, slices: slice.into_iter().collect() });
        clients.push((done, memory));
    }
    let results = gateway.in_time(commit(&gateway, pack.into(), writes, slot)).await;
    for (at, (done, _memory)) in clients.into_iter().enumerate() {
        let _ = done.send(results.clone().and_then(|results| Ok(results[at]?)));
    }
}

async fn commit(
    gateway: &Gateway,
    pack: Bytes,
    writes: Vec<Write>,
    slot: Slot,
) -> Result<Arc<[Result<Position, Refusal>]>> {
    let mut slot = Some(slot);
    loop {
        let ticket = gateway.sessions.ticket().await;
        let mut packs = Vec::new();
        if !pack.is_empty() {
            packs.push(gateway.cover(PackId { batch: ticket.id, part: 0 }, &pack).await?);
            // The next pack need not wait for Raft.
            drop(slot.take());
        }
        if let Outcome::Applied(results) = gateway.order(&ticket, packs, writes.clone()).await? {
            return Ok(results);
        }
    }
}
