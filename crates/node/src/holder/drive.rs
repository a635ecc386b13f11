//! One drive that is in use: its share store, its room, and the calls that are waiting for it.
//!
//! A call to a drive may never return. So every call is recorded, and whoever waits for one can
//! give up while its thread stays blocked. The number of such threads is bounded for each drive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::model::ids::PackId;
use shardwright_core::policy::room::Limit;
use shardwright_env::{Disk, Env, Moment};
use shardwright_runtime::watch::Watch;
use shardwright_store::ShareStore;
use shardwright_store::frozen::FrozenDisk;
use tokio::sync::Semaphore;

use super::queue::Queue;

/// The age of a call is counted in ticks of the watchdog, and not read from the clock. So a pause of
/// the whole process does not make its drives seem to hang.
const TICK: Duration = Duration::from_millis(250);
/// A call is *late* after this many ticks. Until it ends, the drive gets no more work of its kind.
const LATE_TICKS: u32 = 4;
const READ_THREADS: usize = 4;
/// For how long a drive counts as full after its file system has refused a write.
const REFUSAL_MEMORY: Duration = Duration::from_secs(15);

/// What a call to a drive is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Call {
    Read,
    Write,
    Upkeep,
}

/// The open files of a drive.
pub(super) struct Opened {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) shares: ShareStore,
    /// The store's view of a drive that was opened as an old copy.
    pub(super) frozen: Option<Arc<FrozenDisk>>,
}

pub(super) struct Drive {
    pub(super) path: String,
    /// The id in its label.
    pub(super) id: u64,
    pub(super) queue: Queue,
    pub(super) is_retiring: AtomicBool,
    /// It has been found to hold nothing, and is being marked retired. Whatever its label says
    /// meanwhile, no share may reach it.
    pub(super) is_vacated: AtomicBool,
    /// It is no longer in the configuration, so the next start would not find a share put there.
    pub(super) is_unlisted: AtomicBool,
    /// It is an old copy, which the real drive may yet be mounted over.
    pub(super) is_outdated: AtomicBool,
    /// Its label was still at its path after this moment.
    pub(super) found_at: Mutex<Moment>,
    /// Why it cannot finish retiring, or is not pruned.
    pub(super) obstacle: Mutex<Option<String>>,
    /// Its standing in [`shardwright_core::policy::drives::choose`].
    pub(super) credit: Mutex<f64>,
    env: Env,
    /// This is `None` only while the drive is being dropped.
    opened: Option<Opened>,
    space: Mutex<Space>,
    calls: Mutex<Calls>,
    takes_reads: Watch<bool>,
    is_given_up: Watch<bool>,
    read_threads: Semaphore,
}

#[derive(Default)]
struct Space {
    limit: Limit,
    /// The size of the share store when `limit` was measured.
    store_bytes: u64,
    refused_at: Option<Moment>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    /// The kind of each call that is under way, and its age in ticks.
    running: BTreeMap<u64, (Call, u32)>,
}

impl Drive {
    pub(super) fn new(env: &Env, path: &str, id: u64, opened: Opened) -> Arc<Drive> {
        Arc::new(Drive {
            path: path.into(),
            id,
            queue: Queue::default(),
            is_retiring: AtomicBool::new(false),
            is_vacated: AtomicBool::new(false),
            is_unlisted: AtomicBool::new(false),
            is_outdated: AtomicBool::new(false),
            found_at: Mutex::default(),
            obstacle: Mutex::default(),
            credit: Mutex::default(),
            env: env.clone(),
            opened: Some(opened),
            space: Mutex::default(),
            calls: Mutex::default(),
            takes_reads: Watch::new(true),
            is_given_up: Watch::new(false),
            read_threads: Semaphore::new(READ_THREADS),
        })
    }

    pub(super) fn shares(&self) -> &ShareStore {
        &self.opened.as_ref().expect("the drive is open").shares
    }

    pub(super) fn disk(&self) -> &dyn Disk {
        &*self.opened.as_ref().expect("the drive is open").disk
    }

    pub(super) fn is_retiring(&self) -> bool {
        self.is_retiring.load(Ordering::Relaxed) || self.is_vacated.load(Ordering::Relaxed)
    }

    pub(super) fn takes_shares(&self) -> bool {
        !self.is_retiring() && !self.is_unlisted.load(Ordering::Relaxed) && !self.is_outdated()
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.is_outdated.load(Ordering::Relaxed)
    }

    /// Makes an old copy the current drive. It may wait for the drive.
    pub(super) fn thaw(&self) -> std::io::Result<()> {
        self.opened.iter().flat_map(|opened| &opened.frozen).try_for_each(|disk| disk.thaw())?;
        self.is_outdated.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Whether it has no share that the store knows of, not even a quarantined one.
    pub(super) fn is_empty(&self) -> bool {
        let shares = self.shares();
        shares.packs_from(PackId::FIRST, 1).is_empty() && shares.packs_set_aside().is_empty()
    }

    /// Runs work that waits for this drive. It may never end.
    pub(super) async fn call<T: Send + 'static>(
        self: &Arc<Self>,
        kind: Call,
        work: impl FnOnce(&Drive) -> T + Send + 'static,
    ) -> T {
        let number = {
            let Calls { last_number, running } = &mut *self.calls.lock();
            *last_number += 1;
            running.insert(*last_number, (kind, 0));
            *last_number
        };
        let drive = self.clone();
        let call = move || {
            let outcome = work(&drive);
            drive.calls.lock().running.remove(&number);
            outcome
        };
        self.env.blocking_on(&self.path, call).await
    }

    /// Reads from the drive, but gives up as soon as any read of it is late. The reader then gets
    /// the bytes from other servers.
    pub(super) async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&ShareStore) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let reading = async {
            let _thread = self.read_threads.acquire().await;
            self.call(Call::Read, move |drive| read(drive.shares())).await
        };
        tokio::select! {
            biased;
            () = self.takes_reads.wait(|takes| (!takes).then_some(())) => None,
            outcome = reading => outcome,
        }
    }

    pub(super) fn is_late(&self, kind: Call) -> bool {
        self.calls.lock().running.values().any(|&(its, ticks)| its == kind && ticks >= LATE_TICKS)
    }

    /// Whether any share is being written to it, or is waiting for that.
    pub(super) fn is_writing(&self) -> bool {
        !self.queue.is_empty() || self.calls.lock().running.values().any(|it| it.0 == Call::Write)
    }

    /// The watchdog. It returns once some call has been under way for `limit`.
    pub(super) async fn until_hung(&self, limit: Duration) {
        loop {
            self.env.sleep(TICK).await;
            let mut oldest_ticks = 0;
            for (_, ticks) in self.calls.lock().running.values_mut() {
                *ticks += 1;
                oldest_ticks = oldest_ticks.max(*ticks);
            }
            let is_late = self.is_late(Call::Read);
            self.takes_reads.update(|takes| *takes = !is_late);
            if TICK * oldest_ticks > limit {
                return;
            }
        }
    }

    /// Ends the waits for it, once the drive has been taken out of use.
    pub(super) fn give_up(&self) {
        self.takes_reads.set(false);
        self.is_given_up.set(true);
    }

    pub(super) async fn until_given_up(&self) {
        self.is_given_up.wait(|is_given_up| is_given_up.then_some(())).await;
    }

    /// Its room, as last measured.
    pub(super) fn limit(&self) -> Limit {
        let Space { limit, refused_at, .. } = *self.space.lock();
        match refused_at.is_some_and(|at| self.env.since(at) < REFUSAL_MEMORY) {
            true => Limit { used_bytes: limit.total_bytes, ..limit },
            false => limit,
        }
    }

    pub(super) fn set_limit(&self, limit: Limit, store_bytes: u64) {
        let mut space = self.space.lock();
        (space.limit, space.store_bytes) = (limit, store_bytes);
    }

    /// Whether its room has been measured since its share store last changed in size.
    pub(super) fn is_measured(&self) -> bool {
        let store_bytes = self.shares().usage().disk_bytes;
        self.space.lock().store_bytes == store_bytes
    }

    pub(super) fn note_refusal(&self) {
        self.space.lock().refused_at = Some(self.env.now());
    }
}

impl Drop for Drive {
    /// Closing a file may wait for the drive too, so no task may do it.
    fn drop(&mut self) {
        let opened = self.opened.take();
        self.env.spawn_blocking(Box::new(move || {
            if let Some(Opened { disk, shares, .. }) = opened {
                drop(shares);
                disk.save_unsaved_files();
            }
        }));
    }
}
