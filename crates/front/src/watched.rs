//! A value whose changes can be waited for. Unlike Tokio's `watch`, it has one queue of waiters, and so wakes them in a
//! fixed order. The simulation needs that.

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Watched<T> {
        Watched { value: value.into(), changed: Notify::new() }
    }

    /// A change through this wakes nobody.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    pub fn change(&self, change: impl FnOnce(&mut T)) {
        change(&mut self.lock());
        self.changed.notify_waiters();
    }

    /// The same, for a change that says whether it has changed anything.
    pub fn change_if(&self, change: impl FnOnce(&mut T) -> bool) -> bool {
        let has_changed = change(&mut self.lock());
        has_changed.then(|| self.changed.notify_waiters()).is_some()
    }

    /// Waits until something is found in it.
    pub async fn find<F>(&self, look: impl Fn(&T) -> Option<F>) -> F {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = look(&self.lock()) {
                return found;
            }
            changed.await;
        }
    }
}
