//! Which key is copied next, and how far all keys are done. It does no I/O and reads no clock.
//!
//! Keys arrive in numbered batches, each with a checkpoint that holds once that batch and all earlier
//! ones are done. One worker at a time has a key, which keeps that key's writes in order. A key that
//! changes many times while it waits is copied once. One that changes while it is being copied is
//! copied again, since its worker may have read it before the change.
//!
//! Keys that have failed wait in a queue of their own, and only so many are remembered. So however
//! many there are, they hold back the checkpoint and no other key.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Instant;

/// The most failing keys that are remembered. The others only [hold](Schedule::hold) the checkpoint.
pub const MAX_FAILING_KEYS: usize = 100_000;

/// A key of the source.
#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Key {
    pub bucket: String,
    pub key: String,
}

/// How to treat what the copy holds. Of two that apply to a key, the earlier one here wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Approach {
    Replace,
    /// It may be right already, so it is worth comparing before any bytes are fetched.
    Compare,
    /// The source's value has not changed. If it has none, the copy's is an extra one, and stays.
    Refresh,
    /// The same, but its bytes may be newer than the source's, so only its tags and headers may be replaced.
    Amend,
    /// It may be newer than the source's, so the key fails if the two differ. An extra one stays.
    Spare,
}

impl Approach {
    /// Whether an object that only the copy has is left there.
    pub fn keeps_extra(self) -> bool {
        self >= Approach::Refresh
    }
}

/// A key that has to be brought up to date.
#[derive(Clone, Debug)]
pub struct Task {
    pub key: Key,
    pub approach: Approach,
    /// How often in a row it has failed.
    pub failures: u32,
    /// The batch that is not done until this task is.
    batch: u64,
}

struct Batch<C> {
    /// The checkpoint of the batch before it.
    previous: C,
    open_tasks: usize,
}

pub struct Schedule<C> {
    /// The checkpoint of the last batch.
    latest: C,
    next_batch: u64,
    /// The batches that have open tasks. Finished ones are removed, so one stuck key does not make
    /// this grow.
    batches: BTreeMap<u64, Batch<C>>,
    waiting: HashMap<Key, Task>,
    /// The waiting keys that are not running, oldest first.
    queue: VecDeque<Key>,
    /// The same, for those that have failed.
    retry_queue: VecDeque<Key>,
    running: HashMap<Key, Task>,
    /// The delayed tasks, by their due time and a sequence number.
    delayed: BTreeMap<(Instant, u64), Task>,
    next_delayed: u64,
    /// For each key that has failed, its retry's entry in `delayed`.
    retries: HashMap<Key, (Instant, u64)>,
    /// The keys that are not tried again unless they change, and the batch that each keeps open.
    given_up: HashMap<Key, u64>,
    /// A batch that stays open for keys that are not remembered.
    held: Option<u64>,
}

impl<C: Clone> Schedule<C> {
    pub fn new(checkpoint: C) -> Schedule<C> {
        Schedule {
            latest: checkpoint,
            next_batch: 0,
            batches: BTreeMap::new(),
            waiting: HashMap::new(),
            queue: VecDeque::new(),
            retry_queue: VecDeque::new(),
            running: HashMap::new(),
            delayed: BTreeMap::new(),
            next_delayed: 0,
            retries: HashMap::new(),
            given_up: HashMap::new(),
            held: None,
        }
    }

    /// The last checkpoint up to which every batch is done.
    pub fn done(&self) -> &C {
        self.batches.first_key_value().map_or(&self.latest, |(_, oldest)| &oldest.previous)
    }

    /// The checkpoint of the last batch, which need not be done.
    pub fn latest(&self) -> &C {
        &self.latest
    }

    /// The tasks that are queued, running or delayed.
    pub fn pending(&self) -> usize {
        self.waiting.len() + self.running.len() + self.delayed.len()
    }

    /// The keys that wait to be tried again.
    pub fn failing(&self) -> usize {
        self.retries.len() + self.retry_queue.len()
    }

    /// The keys that were given up, as far as they are remembered.
    pub fn given_up(&self) -> impl ExactSizeIterator<Item = &Key> {
        self.given_up.keys()
    }

    /// Whether the key is waiting, running, to be tried again, or given up.
    pub fn has(&self, key: &Key) -> bool {
        self.waiting.contains_key(key)
            || self.running.contains_key(key)
            || self.retries.contains_key(key)
            || self.given_up.contains_key(key)
    }

    pub fn running(&self) -> impl Iterator<Item = &Task> {
        self.running.values()
    }

    /// The tasks that only need a worker, and have not failed.
    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// Adds a batch of keys, and with `again_at` does each once more at that time.
    pub fn add(&mut self, keys: Vec<(Key, Approach)>, checkpoint: C, again_at: Option<Instant>) {
        let batch = self.next_batch;
        let previous = std::mem::replace(&mut self.latest, checkpoint);
        self.next_batch += 1;
        if keys.is_empty() {
            return;
        }
        self.batches.insert(batch, Batch { previous, open_tasks: keys.len() });
        for (key, approach) in keys {
            let task = Task { key, approach, failures: 0, batch };
            if let Some(due) = again_at {
                self.repeat_at(due, &task);
            }
            self.enqueue(task);
        }
    }

    /// Takes the key that has waited longest. It is not given out again until [`Schedule::finish`].
    /// Keys that have failed come first, but only while fewer than `most_retries` of them run.
    pub fn start(&mut self, now: Instant, most_retries: usize) -> Option<Task> {
        while let Some(due) = self.delayed.first_entry().filter(|first| first.key().0 <= now) {
            let (place, task) = due.remove_entry();
            if self.retries.get(&task.key) == Some(&place) {
                self.retries.remove(&task.key);
            }
            self.enqueue(task);
        }
        let is_retry = !self.retry_queue.is_empty()
            && self.running().filter(|task| task.failures > 0).count() < most_retries;
        let key = if is_retry { self.retry_queue.pop_front() } else { self.queue.pop_front() }?;
        let task = self.waiting.remove(&key).expect("a queued key is waiting");
        assert!(self.running.insert(key, task.clone()).is_none(), "one worker at a time has a key");
        Some(task)
    }

    /// Schedules a running task to be done again at `due`. Its batch stays open until then.
    pub fn repeat_at(&mut self, due: Instant, task: &Task) {
        self.batches.get_mut(&task.batch).expect("the task keeps it open").open_tasks += 1;
        self.delayed.insert((due, self.next_delayed), task.clone());
        self.next_delayed += 1;
    }

    /// Schedules the retry of a task that has failed. A key has at most one retry pending, however
    /// often it changes.
    pub fn retry_at(&mut self, due: Instant, task: &Task) {
        if self.failing() >= MAX_FAILING_KEYS {
            return self.hold_batch(task.batch);
        }
        let mut due = due;
        let mut retry = Task { failures: task.failures + 1, ..task.clone() };
        let earlier = self.retries.remove(&task.key).and_then(|at| self.delayed.remove_entry(&at));
        if let Some(((earlier_due, _), earlier)) = &earlier {
            (due, retry.batch) = (due.min(*earlier_due), retry.batch.min(earlier.batch));
            retry.approach = retry.approach.min(earlier.approach);
        }
        self.retries.insert(task.key.clone(), (due, self.next_delayed));
        self.repeat_at(due, &retry);
        if let Some((_, earlier)) = earlier {
            self.close_task(earlier.batch);
        }
    }

    /// Keeps the batch of a running task open until another task for its key succeeds.
    pub fn give_up(&mut self, task: &Task) {
        if self.given_up.len() >= MAX_FAILING_KEYS {
            return self.hold_batch(task.batch);
        }
        let earlier = self.given_up.remove(&task.key);
        let batch = self.keep_earliest_open(earlier, task.batch);
        self.given_up.insert(task.key.clone(), batch);
    }

    pub fn finish(&mut self, task: &Task, has_succeeded: bool) {
        assert!(self.running.remove(&task.key).is_some(), "only a running task finishes");
        if let Some(waiting) = self.waiting.get(&task.key) {
            let queue = if waiting.failures > 0 { &mut self.retry_queue } else { &mut self.queue };
            queue.push_back(task.key.clone());
        }
        if has_succeeded && let Some(batch) = self.given_up.remove(&task.key) {
            self.close_task(batch);
        }
        self.close_task(task.batch);
    }

    /// Keeps [`Schedule::done`] from passing the latest checkpoint, because keys are being left out.
    pub fn hold(&mut self) {
        if self.held.is_none() {
            let batch = Batch { previous: self.latest.clone(), open_tasks: 1 };
            self.batches.insert(self.next_batch, batch);
            self.held = Some(self.next_batch);
            self.next_batch += 1;
        }
    }

    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// Ends a hold. It forgets the checkpoints after the one that is done, and returns that. The
    /// caller must add all keys since then again.
    pub fn rewind(&mut self) -> C {
        self.latest = self.done().clone();
        self.batches.values_mut().for_each(|batch| batch.previous = self.latest.clone());
        if let Some(batch) = self.held.take() {
            self.close_task(batch);
        }
        self.latest.clone()
    }

    fn hold_batch(&mut self, batch: u64) {
        self.held = Some(self.keep_earliest_open(self.held, batch));
    }

    /// Of a batch that is being kept open and that of a running task, keeps only the earlier.
    fn keep_earliest_open(&mut self, kept: Option<u64>, batch: u64) -> u64 {
        self.batches.get_mut(&batch).expect("the task keeps it open").open_tasks += 1;
        let Some(kept) = kept else { return batch };
        self.close_task(kept.max(batch));
        kept.min(batch)
    }

    /// Two waiting tasks for one key become one, which keeps the earlier of their batches open.
    fn enqueue(&mut self, task: Task) {
        match self.waiting.entry(task.key.clone()) {
            Entry::Occupied(mut entry) => {
                let first = entry.get_mut();
                let later = first.batch.max(task.batch);
                first.batch = first.batch.min(task.batch);
                first.approach = first.approach.min(task.approach);
                first.failures = first.failures.max(task.failures);
                self.close_task(later);
            }
            Entry::Vacant(entry) => {
                if !self.running.contains_key(&task.key) {
                    let queue =
                        if task.failures > 0 { &mut self.retry_queue } else { &mut self.queue };
                    queue.push_back(task.key.clone());
                }
                entry.insert(task);
            }
        }
    }

    fn close_task(&mut self, number: u64) {
        let batch = self.batches.get_mut(&number).expect("the task kept it open");
        batch.open_tasks -= 1;
        if batch.open_tasks == 0 {
            self.batches.remove(&number);
        }
    }
}

#[cfg(test)]
mod tests;
