//! Noticing that the data directory's disk hangs. Such a server still pings, so its peers cannot
//! tell unless it says so.

use std::time::Duration;

use parking_lot::Mutex;
use shardwright_env::{Env, Moment};
use tokio::sync::{Notify, oneshot};

/// The disk hangs while one write or read has been under way for this long.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// The calls to the disk that are under way.
#[derive(Default)]
pub struct DiskWatch {
    /// When each of the writes began.
    writes: Mutex<Vec<Moment>>,
    /// The number of the index's oldest read, and when that was first seen.
    read: Mutex<Option<(u64, Moment)>>,
    /// Those who wait for a probe that has yet to begin.
    askers: Mutex<Vec<oneshot::Sender<()>>>,
    asked: Notify,
}

struct Watched<'a>(&'a DiskWatch, Moment);

impl DiskWatch {
    /// Returns once a probe that began after this call has ended.
    pub async fn probe_now(&self) {
        let (asker, probed) = oneshot::channel();
        self.askers.lock().retain(|asker| !asker.is_closed());
        self.askers.lock().push(asker);
        self.asked.notify_one();
        _ = probed.await;
    }

    /// Runs a probe after `interval`, or as soon as one is asked for.
    pub async fn probe_after<T>(
        &self,
        env: &Env,
        interval: Duration,
        probe: impl Future<Output = T>,
    ) {
        env.timeout(interval, self.asked.notified()).await;
        let _askers = std::mem::take(&mut *self.askers.lock());
        self.during(env, probe).await;
    }

    /// Awaits a write or a read that takes a working disk far less than a second.
    pub async fn during<T>(&self, env: &Env, write: impl Future<Output = T>) -> T {
        let watched = Watched(self, env.now());
        self.writes.lock().push(watched.1);
        write.await
    }

    /// Notes the index's oldest read. The index has no clock, and only numbers them.
    pub fn note_index_read(&self, env: &Env, oldest: Option<u64>) {
        let mut read = self.read.lock();
        if read.map(|(number, _)| number) != oldest {
            *read = oldest.map(|number| (number, env.now()));
        }
    }

    /// Whether a read of the index is long overdue.
    pub fn index_hangs(&self, env: &Env) -> bool {
        self.read.lock().is_some_and(|(_, seen)| env.since(seen) >= HUNG_AFTER)
    }

    /// Whether some write or read is long overdue.
    pub fn hangs(&self, env: &Env) -> bool {
        self.index_hangs(env)
            || self.writes.lock().iter().any(|&began| env.since(began) >= HUNG_AFTER)
    }
}

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        let mut writes = self.0.writes.lock();
        if let Some(at) = writes.iter().position(|&began| began == self.1) {
            writes.swap_remove(at);
        }
    }
}
