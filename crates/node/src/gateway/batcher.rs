//! Joining writes into batches, by load: a write waits only while every slot is busy, and then
//! shares the next free slot with whatever else has arrived.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::{Command, Error, Position, Result};
use shardwright_core::record::Action;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use super::Gateway;
use super::pack::Packed;
use crate::backlog::Queued;
use crate::budget::Reservation;
use crate::message::Purpose;

/// A turn at dispersing a pack.
pub(super) type Slot = OwnedSemaphorePermit;

pub(super) struct Batcher {
    slots: Arc<Semaphore>,
    waiting: Mutex<VecDeque<Waiting>>,
    arrived: Notify,
}

struct Waiting {
    command: Command,
    value: Bytes,
    memory: Reservation,
    _queued: Option<Queued>,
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

    async fn slot(&self) -> Slot {
        self.slots.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Performs a write whose value fits in a pack.
    pub(super) async fn write(
        &self,
        command: Command,
        value: Bytes,
        memory: Reservation,
        queued: Option<Queued>,
    ) -> Result<Position> {
        let (done, result) = oneshot::channel();

        self.waiting.lock().push_back(Waiting { command, value, memory, _queued: queued, done });
        self.arrived.notify_one();
        result.await.unwrap_or_else(|_| Err(Error::Unavailable("the server is stopping".into())))
    }

    fn take(&self, gateway: &Gateway) -> Vec<Waiting> {
        let mut waiting = self.waiting.lock();
        while waiting.pop_front_if(|write| write.done.is_closed()).is_some() {}
        let count = gateway.fitting(waiting.iter().map(|write| write.value.len()));
        waiting.drain(..count).collect()
    }
}

pub(super) async fn run(gateway: Arc<Gateway>, which: fn(&Gateway) -> &Batcher) {
    let batcher = which(&gateway);
    loop {
        while batcher.waiting.lock().is_empty() {
            batcher.arrived.notified().await;
        }
        let slot = batcher.slot().await;
        let batch = batcher.take(&gateway);
        if !batch.is_empty() {
            gateway.context.host.spawn(perform(gateway.clone(), batch, slot));
        }
    }
}

async fn perform(gateway: Arc<Gateway>, batch: Vec<Waiting>, slot: Slot) {
    let split =
        |write: Waiting| ((Action::Client(write.command), write.value), (write.done, write.memory));
    let (values, clients): (Vec<_>, Vec<_>) = batch.into_iter().map(split).unzip();
    let results = gateway.commit(Packed::new(values), Purpose::Write, Some(slot)).await;
    for (at, (done, _memory)) in clients.into_iter().enumerate() {
        let _ = done.send(results.clone().and_then(|results| Ok(results[at]?)));
    }
}
