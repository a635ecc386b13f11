//! Which reads of tables are under way. A query can take long for many reasons, but a single read
//! takes long only if the disk hangs.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// The last number given to a read, and the numbers of those that have not ended.
#[derive(Default)]
pub struct Reads(Mutex<(u64, BTreeSet<u64>)>);

impl Reads {
    pub fn during<T>(&self, read: impl FnOnce() -> T) -> T {
        let number = {
            let (last, running) = &mut *self.0.lock();
            *last += 1;
            running.insert(*last);
            *last
        };
        let outcome = read();
        self.0.lock().1.remove(&number);
        outcome
    }

    pub fn oldest(&self) -> Option<u64> {
        self.0.lock().1.first().copied()
    }
}
