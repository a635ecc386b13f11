//! Noticing that the data directory's disk hangs. Such a server still pings, so its peers cannot
//! tell unless it says so.

use std::time::Duration;

use parking_lot::Mutex;
use shardwright_env::{Env, Moment};

/// The disk hangs while one write has been under way for this long.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// When each of the writes that are under way began.
#[derive(Default)]
pub struct DiskWatch(Mutex<Vec<Moment>>);

struct Watched<'a>(&'a DiskWatch, Moment);

impl DiskWatch {
    /// Awaits a write that takes a working disk far less than a second.
    pub async fn during<T>(&self, env: &Env, write: impl Future<Output = T>) -> T {
        let watched = Watched(self, env.now());
        self.0.lock().push(watched.1);
        write.await
    }

    /// Whether some write is long overdue.
    pub fn hangs(&self, env: &Env) -> bool {
        self.0.lock().iter().any(|&began| env.since(began) >= HUNG_AFTER)
    }
}

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        let mut writes = self.0.0.lock();
        if let Some(at) = writes.iter().position(|&began| began == self.1) {
            writes.swap_remove(at);
        }
    }
}
