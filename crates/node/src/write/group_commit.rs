//! Joining the writes of one gateway's clients into one pack and one record.
//!
//! A pack costs two messages and a sync for every server of the set, whatever it holds. So the more
//! batches are in flight, the [more writes](shardwright_core::policy::packing) the next one waits for,
//! but never for longer than `pack_wait_ms`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Error, Receipt, Refusal, Result};
use shardwright_core::maintenance::merging;
use shardwright_core::model::ids::PackId;
use shardwright_core::policy::packing::Wanted;
use shardwright_env::Class;
use shardwright_runtime::budget::Reservation;
use shardwright_runtime::errors;
use tokio::sync::{Notify, oneshot};

use super::Gateway;
use super::pack::{MAX_WRITES, Packed, PendingWrite};
use crate::admission::Permit;

/// How often values are copied into a pack, if that keeps changing in memory.
const PACKINGS: usize = 3;

/// The result of a write, and where its value was put.
pub(super) struct Committed {
    pub(super) result: Result<Receipt, Refusal>,
    pub(super) pack: PackId,
    pub(super) offset: u32,
}

pub(super) struct GroupCommit {
    /// The class of its packs in the link queue.
    class: Class,
    waiting: Mutex<Queue>,
    /// A write has arrived, or a batch has ended.
    changed: Notify,
}

#[derive(Default)]
struct Queue {
    writes: VecDeque<QueuedWrite>,
    /// The total size of their values.
    bytes: usize,
    batches_in_flight: usize,
}

struct QueuedWrite {
    pending: PendingWrite,
    client: oneshot::Sender<Result<Committed>>,
    _memory: Reservation,
    /// A batch goes on after its clients have left, and so must keep their places in the limiter.
    permit: Option<Permit>,
}

impl Queue {
    fn push(&mut self, write: QueuedWrite) {
        self.bytes += write.pending.value.len();
        self.writes.push_back(write);
    }

    /// Takes the writes of a new batch.
    fn take(&mut self, count: usize) -> Vec<QueuedWrite> {
        self.batches_in_flight += 1;
        let taken = self.writes.drain(..count);
        taken.inspect(|write| self.bytes -= write.pending.value.len()).collect()
    }

    /// Drops the writes whose clients have gone.
    fn drop_abandoned(&mut self) {
        self.writes.retain_mut(|write| {
            let is_abandoned = write.client.is_closed();
            if is_abandoned {
                write.permit.iter_mut().for_each(Permit::abandon);
                self.bytes -= write.pending.value.len();
            }
            !is_abandoned
        });
    }

    fn wanted(&self, gateway: &Gateway) -> Wanted {
        let for_each = gateway.context.settings.writes_per_batch_in_flight;
        Wanted::new(self.batches_in_flight, for_each, *gateway.crowding.lock())
    }

    fn is_due(&self, gateway: &Gateway) -> bool {
        self.writes.len() >= MAX_WRITES
            || self.bytes as u64 >= gateway.context.settings.pack_bytes
            || self.wanted(gateway).is_met_by(self.writes.iter().map(|it| it.pending.value.len()))
    }
}

impl GroupCommit {
    pub(super) fn new(class: Class) -> GroupCommit {
        GroupCommit { class, waiting: Mutex::default(), changed: Notify::new() }
    }

    /// Performs a write, in one batch with whichever others are waiting.
    pub(super) async fn submit(
        &self,
        pending: PendingWrite,
        memory: Reservation,
        permit: Option<Permit>,
    ) -> Result<Committed> {
        let (client, committed) = oneshot::channel();
        self.waiting.lock().push(QueuedWrite { pending, client, _memory: memory, permit });
        self.changed.notify_one();
        committed.await.unwrap_or_else(|_| Err(errors::stopping()))
    }

    /// How many of the waiting writes fit in a pack and a record, and their values' bytes.
    fn next_size(&self, gateway: &Gateway) -> (usize, usize) {
        let mut waiting = self.waiting.lock();
        waiting.drop_abandoned();
        let lens = waiting.writes.iter().map(|write| write.pending.value.len());
        let sizes = lens.clone().take(MAX_WRITES).map(|len| len as u64);
        let count = merging::fitting(sizes, gateway.context.settings.joined_bytes());
        let sizes = waiting.writes.iter().take(count).map(|write| write.pending.record_bytes());
        let count = merging::fitting(sizes, gateway.order.record_limit().joined_bytes());
        (count, lens.take(count).sum())
    }

    /// Returns once the waiting writes fill a pack, or are enough for another batch.
    async fn due(&self, gateway: &Gateway) {
        let is_due = || self.waiting.lock().is_due(gateway);
        loop {
            while !is_due() {
                self.changed.notified().await;
            }
            self.waiting.lock().drop_abandoned();
            if is_due() {
                return;
            }
        }
    }
}

/// The task that takes groups of writes off one queue, and starts a batch for each.
pub(super) async fn run(gateway: Arc<Gateway>, which: fn(&Gateway) -> &GroupCommit) {
    let group = which(&gateway);
    let env = &gateway.context.env;
    let longest_wait = Duration::from_millis(gateway.context.settings.pack_wait_ms);
    loop {
        let (count @ 1.., bytes) = group.next_size(&gateway) else {
            group.changed.notified().await;
            continue;
        };
        let window = if bytes > 0 { Some(gateway.enter_window(bytes).await) } else { None };
        let writes = group.waiting.lock().take(count);
        let committing = gateway.clone();
        env.spawn(async move {
            let group = which(&committing);
            flush_group(&committing, writes, group.class, window).await;
            group.waiting.lock().batches_in_flight -= 1;
            group.changed.notify_one();
        });
        env.timeout(longest_wait, group.due(&gateway)).await;
    }
}

/// Commits writes as one batch, and answers each. If the batch changes in memory, the writes that
/// are still intact are packed again.
async fn flush_group(
    gateway: &Gateway,
    mut writes: Vec<QueuedWrite>,
    class: Class,
    mut window: Option<Reservation>,
) {
    let mut batch = Err(Error::Corrupted);
    for _ in 0..PACKINGS {
        let packed = Packed::new(writes.iter().map(|write| write.pending.clone()).collect());
        let on_spread =
            |reach| writes.iter().flat_map(|it| &it.permit).for_each(|it| it.note_spread(reach));
        batch = gateway.commit_batch(packed, class, &mut window, &on_spread).await;
        if !matches!(batch, Err(Error::Corrupted)) {
            break;
        }
        for write in writes.extract_if(.., |write| !write.pending.is_intact()) {
            drop(write.client.send(Err(Error::Corrupted)));
        }
        if writes.is_empty() {
            return;
        }
    }
    let mut offset = 0;
    for (at, write) in writes.into_iter().enumerate() {
        let committed =
            batch.clone().map(|(pack, results)| Committed { result: results[at], pack, offset });
        if write.client.send(committed).is_err() {
            write.permit.iter().for_each(Permit::note_waste);
        }
        offset += write.pending.value.stored_len() as u32;
    }
}
