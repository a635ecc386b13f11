//! Which key is copied next, and how far all keys are done. It does no I/O and reads no clock.
//!
//! Keys arrive in numbered batches, each with a checkpoint that holds once that batch and all earlier
//! ones are done. One worker at a time has a key, which keeps that key's writes in order. A key that
//! changes many times while it waits is copied once. One that changes while it is being copied is
//! copied again, since its worker may have read it before the change.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::Instant;

/// A key of the source.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    pub bucket: String,
    pub key: String,
}

/// A key that has to be brought up to date.
#[derive(Clone, Debug)]
pub struct Task {
    pub key: Key,
    /// The copy may be right already, so it is worth comparing before any bytes are fetched.
    pub may_match: bool,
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
    running: HashSet<Key>,
    /// The delayed tasks, by their due time and a sequence number.
    delayed: BTreeMap<(Instant, u64), Task>,
    next_delayed: u64,
    /// For each key that has failed, its retry's entry in `delayed`.
    retries: HashMap<Key, (Instant, u64)>,
}

impl<C> Schedule<C> {
    pub fn new(checkpoint: C) -> Schedule<C> {
        Schedule {
            latest: checkpoint,
            next_batch: 0,
            batches: BTreeMap::new(),
            waiting: HashMap::new(),
            queue: VecDeque::new(),
            running: HashSet::new(),
            delayed: BTreeMap::new(),
            next_delayed: 0,
            retries: HashMap::new(),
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

    /// The tasks that only need a worker.
    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// Adds a batch of keys, each with its [`Task::may_match`]. With `again_at`, each is also
    /// compared once more at that time.
    pub fn add(&mut self, keys: Vec<(Key, bool)>, checkpoint: C, again_at: Option<Instant>) {
        let batch = self.next_batch;
        let previous = std::mem::replace(&mut self.latest, checkpoint);
        self.next_batch += 1;
        if keys.is_empty() {
            return;
        }
        self.batches.insert(batch, Batch { previous, open_tasks: keys.len() });
        for (key, may_match) in keys {
            let task = Task { key, may_match, failures: 0, batch };
            if let Some(due) = again_at {
                self.repeat_at(due, &task);
            }
            self.enqueue(task);
        }
    }

    /// Takes the key that has waited longest. It is not given out again until [`Schedule::finish`].
    pub fn start(&mut self, now: Instant) -> Option<Task> {
        while let Some(due) = self.delayed.first_entry().filter(|first| first.key().0 <= now) {
            let (place, task) = due.remove_entry();
            if self.retries.get(&task.key) == Some(&place) {
                self.retries.remove(&task.key);
            }
            self.enqueue(task);
        }
        let key = self.queue.pop_front()?;
        let task = self.waiting.remove(&key).expect("a queued key is waiting");
        assert!(self.running.insert(key), "one worker at a time has a key");
        Some(task)
    }

    /// Schedules a running task to be done again at `due`. Its batch stays open until then.
    pub fn repeat_at(&mut self, due: Instant, task: &Task) {
        self.batches.get_mut(&task.batch).expect("the task keeps it open").open_tasks += 1;
        let again = Task { may_match: true, ..task.clone() };
        self.delayed.insert((due, self.next_delayed), again);
        self.next_delayed += 1;
    }

    /// Schedules the retry of a task that has failed. A key has at most one retry pending, however
    /// often it changes.
    pub fn retry_at(&mut self, due: Instant, task: &Task) {
        let mut due = due;
        let mut retry = Task { failures: task.failures + 1, ..task.clone() };
        let earlier = self.retries.remove(&task.key).and_then(|at| self.delayed.remove_entry(&at));
        if let Some(((earlier_due, _), earlier)) = &earlier {
            (due, retry.batch) = (due.min(*earlier_due), retry.batch.min(earlier.batch));
        }
        self.retries.insert(task.key.clone(), (due, self.next_delayed));
        self.repeat_at(due, &retry);
        if let Some((_, earlier)) = earlier {
            self.close_task(earlier.batch);
        }
    }

    pub fn finish(&mut self, task: &Task) {
        assert!(self.running.remove(&task.key), "only a running task finishes");
        if self.waiting.contains_key(&task.key) {
            self.queue.push_back(task.key.clone());
        }
        self.close_task(task.batch);
    }

    /// Two waiting tasks for one key become one, which keeps the earlier of their batches open.
    fn enqueue(&mut self, task: Task) {
        match self.waiting.entry(task.key.clone()) {
            Entry::Occupied(mut entry) => {
                let first = entry.get_mut();
                let later = first.batch.max(task.batch);
                first.batch = first.batch.min(task.batch);
                first.may_match |= task.may_match;
                first.failures = first.failures.max(task.failures);
                self.close_task(later);
            }
            Entry::Vacant(entry) => {
                if !self.running.contains(&task.key) {
                    self.queue.push_back(task.key.clone());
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
mod tests {
    use std::time::Duration;

    use super::*;

    fn keys(names: &str) -> Vec<(Key, bool)> {
        names.chars().map(|name| (Key { bucket: "b".into(), key: name.into() }, false)).collect()
    }

    #[test]
    fn a_checkpoint_holds_only_when_all_earlier_keys_are_done() {
        let (mut schedule, now) = (Schedule::new(0), Instant::now());
        schedule.add(keys("a"), 1, None);
        schedule.add(keys(""), 2, None);
        schedule.add(keys("bc"), 3, None);
        let [a, b, c] = [(); 3].map(|()| schedule.start(now).unwrap());
        let done = [b, a, c].map(|task| {
            schedule.finish(&task);
            *schedule.done()
        });
        assert_eq!(done, [0, 2, 3]);
    }

    #[test]
    fn changes_during_a_copy_cause_one_more_copy_after_it() {
        let (mut schedule, now) = (Schedule::new(0), Instant::now());
        schedule.add(keys("aa"), 1, None);
        let first = schedule.start(now).unwrap();
        schedule.add(keys("a"), 2, None);
        schedule.add(keys("a"), 3, None);
        assert!(schedule.start(now).is_none());
        schedule.finish(&first);
        assert_eq!(*schedule.done(), 1);
        let second = schedule.start(now).unwrap();
        schedule.finish(&second);
        assert_eq!((*schedule.done(), schedule.pending()), (3, 0));
    }

    #[test]
    fn a_key_that_keeps_changing_and_failing_waits_for_one_retry() {
        let (mut schedule, now) = (Schedule::new(0), Instant::now());
        let later = now + Duration::from_secs(1);
        for checkpoint in 1..=50 {
            schedule.add(keys("a"), checkpoint, None);
            let task = schedule.start(now).unwrap();
            schedule.retry_at(later, &task);
            schedule.finish(&task);
        }
        assert_eq!((*schedule.done(), schedule.pending()), (0, 1));
        let retry = schedule.start(later).unwrap();
        schedule.finish(&retry);
        assert_eq!((*schedule.done(), schedule.retries.len()), (50, 0));
    }

    #[test]
    fn a_repeat_holds_the_checkpoint_back_but_not_its_key_or_any_other() {
        let (mut schedule, now) = (Schedule::new(0), Instant::now());
        let later = now + Duration::from_secs(30);
        schedule.add(keys("a"), 1, Some(later));
        for checkpoint in 2..100 {
            schedule.add(keys("ab"), checkpoint, None);
            while let Some(task) = schedule.start(now) {
                schedule.finish(&task);
            }
        }
        assert_eq!((*schedule.done(), schedule.pending(), schedule.batches.len()), (0, 1, 1));
        let repeat = schedule.start(later).unwrap();
        assert!(repeat.may_match);
        schedule.finish(&repeat);
        assert_eq!(*schedule.done(), 99);
    }
}
