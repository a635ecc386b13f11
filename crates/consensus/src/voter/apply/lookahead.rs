//! Looking keys up as soon as their entries are in the log, so that the applier finds them cached.
//!
//! One thread applies, and in a large index most of its lookups would be disk reads, one after
//! another. Here a fixed pool of threads makes them in parallel, while the entries wait to be
//! applied. The applier never waits for this and uses none of its results, so it affects only
//! speed.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::model::index::IndexError;
use shardwright_core::model::record::Record;
use shardwright_core::state::lookahead::{Lookup, Needs};
use shardwright_core::state::read::State;
use shardwright_env::Pool;
use shardwright_store::Entry;
use tokio::sync::Notify;

use crate::voter::log::cost;
use crate::voter::shared::Shared;

/// The most bytes of entries that wait to be looked at. The driver adds more at least once a tick.
const QUEUE_BYTES: u64 = 2 << 20;
/// A round of applying ends after this much of the log, and twice as much for each further lane.
/// So a voter with much to apply keeps
/// publishing states and making checkpoints, and the lookahead knows how far it has got.
pub(in crate::voter) const ROUND_BYTES: u64 = 64 << 10;
/// How far this runs ahead of the applier. Much further, and the block cache would have dropped a
/// row before it is used.
const WINDOW_BYTES: u64 = 3 * ROUND_BYTES;
/// The lookups that a thread is given at a time.
const JOB_LOOKUPS: usize = 8;

pub(in crate::voter) struct Lookahead {
    shared: Arc<Shared>,
    /// A small index stays in memory, and looking ahead would only double the work.
    is_worthwhile: AtomicBool,
    queue: Mutex<Queue>,
    arrived: Notify,
}

#[derive(Default)]
struct Queue {
    entries: VecDeque<(u64, Bytes)>,
    bytes: u64,
    /// The last index that has been queued. An entry that later replaces one up to there is not
    /// looked at.
    last: u64,
}

impl Lookahead {
    pub(in crate::voter) fn new(shared: &Arc<Shared>) -> Arc<Lookahead> {
        Arc::new(Lookahead {
            shared: shared.clone(),
            is_worthwhile: AtomicBool::new(false),
            queue: Mutex::default(),
            arrived: Notify::new(),
        })
    }

    /// Decides whether to look ahead, by the size that the index has now.
    pub(in crate::voter) fn review(&self) {
        let is_large =
            self.shared.index.stored_bytes() >= self.shared.context.settings.lookahead_from_bytes;
        self.is_worthwhile.store(is_large, Ordering::Relaxed);
    }

    /// Queues the log's next entries that have not been applied, as far as there is room.
    pub(in crate::voter) fn enqueue<'a, I>(&self, entries_after: impl FnOnce(u64) -> I)
    where
        I: Iterator<Item = &'a Entry>,
    {
        if !self.is_worthwhile.load(Ordering::Relaxed) {
            return;
        }
        let applied = self.shared.state.peek(|state| state.meta.applied);
        let mut queue = self.queue.lock();
        for entry in entries_after(queue.last.max(applied)) {
            if queue.bytes >= QUEUE_BYTES {
                break;
            }
            queue.bytes += cost(&entry.data);
            queue.last = entry.index;
            queue.entries.push_back((entry.index, entry.data.clone()));
        }
        if !queue.entries.is_empty() {
            self.arrived.notify_one();
        }
    }

    /// The next round's worth of entries, and its cost.
    fn take(&self) -> (Vec<(u64, Bytes)>, u64) {
        let mut queue = self.queue.lock();
        let mut entries = Vec::new();
        let mut bytes = 0;
        while let Some(entry) = queue.entries.pop_front_if(|_| bytes < ROUND_BYTES) {
            bytes += cost(&entry.1);
            entries.push(entry);
        }
        queue.bytes -= bytes;
        (entries, bytes)
    }

    pub(in crate::voter) async fn run(self: Arc<Self>) {
        let env = &self.shared.context.env;
        let threads = self.shared.context.settings.lookahead_threads as usize;
        // A voter whose index stays in memory never needs the threads.
        let pool = LazyLock::new(|| Pool::start(env, "lookahead", threads));
        // The last index and the cost of each round that has been looked at, and perhaps not
        // applied.
        let mut window = VecDeque::new();
        self.review();
        loop {
            while window.iter().map(|(_, bytes)| bytes).sum::<u64>() >= WINDOW_BYTES
                && let Some((last, _)) = window.pop_front()
            {
                self.shared.wait(|meta| (meta.applied >= last).then_some(())).await;
            }
            let (entries, bytes) = self.take();
            let Some(&(last, _)) = entries.last() else {
                self.arrived.notified().await;
                continue;
            };
            let state = self.shared.state();
            window.retain(|&(last, _)| last > state.meta.applied);
            window.push_back((last, bytes));
            let mut missing = env.blocking(move || uncached(&state, entries)).await.into_iter();
            while missing.len() > 0 {
                let state = self.shared.state();
                let job = Vec::from_iter(missing.by_ref().take(JOB_LOOKUPS));
                tracing::debug!("looking uncached keys up ahead of applying");
                self.shared.context.counters.early_lookups.inc_by(job.len() as u64);
                // A failure is left for the applier to meet.
                pool.spawn(move || _ = job.iter().try_for_each(|lookup| state.touch(lookup))).await;
            }
        }
    }
}

/// The lookups of these entries for which the applier would have to go to the disk.
fn uncached(state: &State, entries: Vec<(u64, Bytes)>) -> Vec<Lookup> {
    let cached = state.cached();
    let unapplied = entries.iter().filter(|(index, _)| *index > state.meta.applied);
    let records = unapplied.filter_map(|(_, data)| Record::decode(data));
    let lookups = records.flat_map(|record| record.lookups(Needs::of(&state.meta)));
    lookups.filter(|lookup| cached.touch(lookup) == Err(IndexError::Uncached)).collect()
}
