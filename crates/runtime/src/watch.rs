//! A value that tasks can wait on. Tokio's `watch` wakes them in a random order, which would keep a
//! simulation from replaying.

use parking_lot::RwLock;
use tokio::sync::Notify;

/// A shared value whose changes wake the tasks that wait on it.
pub struct Watch<T> {
    value: RwLock<T>,
    changed: Notify,
}

impl<T: Clone> Watch<T> {
    /// A watch with this first value.
    pub fn new(value: T) -> Watch<T> {
        Watch { value: RwLock::new(value), changed: Notify::new() }
    }

    /// A copy of the value.
    pub fn get(&self) -> T {
        self.value.read().clone()
    }

    /// Looks at the value without copying it.
    pub fn peek<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.value.read())
    }

    /// Replaces the value, and wakes every waiting task.
    pub fn set(&self, value: T) {
        let _dropped_outside_the_lock = std::mem::replace(&mut *self.value.write(), value);
        self.changed.notify_waiters();
    }

    /// Changes the value in place, and wakes nobody if it stays the same.
    pub fn update(&self, change: impl FnOnce(&mut T))
    where
        T: PartialEq,
    {
        let mut value = self.value.write();
        let before = value.clone();
        change(&mut value);
        if *value != before {
            drop(value);
            self.changed.notify_waiters();
        }
    }

    /// Waits until `find` finds something in the value.
    pub async fn wait<R>(&self, mut find: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&self.value.read()) {
                return found;
            }
            changed.await;
        }
    }
}
