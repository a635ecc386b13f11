//! Joining writes into batches, by load.
//!
//! A batch costs the same messages and syncs whatever is in it. So a write that finds the gateway
//! idle leaves at once, and those that arrive while a batch is under way share the next. But they
//! wait only so long: when batches are slow, queueing behind them would double the slowness.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::{Command, Position, Result};
use shardwright_core::record::Action;
use tokio::sync::{Notify, oneshot};

use super::Gateway;
use super::pack::Packed;
use crate::backlog::Queued;
use crate::budget::Reservation;
use crate::message::Purpose;
use crate::status;

/// A batch's part of the gateway's window. Dropping it also tells the batcher to go on.
pub(super) struct Turn {
    _window: Option<Reservation>,
    queued: Vec<Queued>,
    _ended: oneshot::Sender<()>,
}

impl Turn {
    /// Ends the turn, and returns the batch's places in the backlog.
    pub(super) fn end(self) -> Vec<Queued> {
        self.queued
    }
}

#[derive(Default)]
pub(super) struct Batcher {
    waiting: Mutex<VecDeque<Waiting>>,
    arrived: Notify,
}

struct Waiting {
    command: Command,
    value: Bytes,
    memory: Reservation,
    queued: Option<Queued>,
    done: oneshot::Sender<Result<Position>>,
}

impl Batcher {
    /// Performs a write whose value fits in a pack.
    pub(super) async fn write(
        &self,
        command: Command,
        value: Bytes,
        memory: Reservation,
        queued: Option<Queued>,
    ) -> Result<Position> {
        let (done, result) = oneshot::channel();
        self.waiting.lock().push_back(Waiting { command, value, memory, queued, done });
        self.arrived.notify_one();
        result.await.unwrap_or_else(|_| Err(status::stopping()))
    }

    /// How many of the waiting writes fit in a batch, and their values' bytes.
    fn next_size(&self, gateway: &Gateway) -> (usize, usize) {
        let mut waiting = self.waiting.lock();
        waiting.retain(|write| !write.done.is_closed());
        let lens = waiting.iter().map(|write| write.value.len());
        let count = gateway.fitting(lens.clone());
        (count, lens.take(count).sum())
    }
}

pub(super) async fn run(gateway: Arc<Gateway>, which: fn(&Gateway) -> &Batcher) {
    let (batcher, context) = (which(&gateway), &gateway.context);
    loop {
        let (count, bytes) = batcher.next_size(&gateway);
        if count == 0 {
            batcher.arrived.notified().await;
            continue;
        }
        let window = if bytes > 0 { Some(gateway.enter_window(bytes).await) } else { None };
        let (mut batch, left_behind): (Vec<_>, _) = {
            let mut waiting = batcher.waiting.lock();
            (waiting.drain(..count).collect(), !waiting.is_empty())
        };
        let queued = batch.iter_mut().filter_map(|write| write.queued.take()).collect();
        let (ended, turn_ended) = oneshot::channel();
        context.host.spawn(perform(
            gateway.clone(),
            batch,
            Turn { _window: window, queued, _ended: ended },
        ));
        if !left_behind {
            context
                .host
                .timeout(Duration::from_millis(context.settings.pack_wait_ms), turn_ended)
                .await;
        }
    }
}

async fn perform(gateway: Arc<Gateway>, batch: Vec<Waiting>, turn: Turn) {
    let split =
        |write: Waiting| ((Action::Client(write.command), write.value), (write.done, write.memory));
    let (values, clients): (Vec<_>, Vec<_>) = batch.into_iter().map(split).unzip();
    let results = gateway.commit(Packed::new(values), Purpose::Write, Some(turn)).await;
    for (at, (done, _memory)) in clients.into_iter().enumerate() {
        let _ = done.send(results.clone().and_then(|results| Ok(results[at]?)));
    }
}
