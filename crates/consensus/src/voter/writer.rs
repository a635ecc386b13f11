//! The task that makes the Raft log durable: whatever has queued up goes into one write and one sync.
//!
//! Every voter lets go of a segment at about the same moment, so commits do not wait for its removal.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::RoomFor;
use shardwright_runtime::stop::Stop;
use shardwright_store::{DeadSegments, LogWrite, RaftLog, StoreError, ballast};
use tokio::sync::{mpsc, oneshot};

use super::event::Event;
use super::shared::Shared;

const FULL_RETRY: Duration = Duration::from_millis(200);
/// Each release of ballast adds this part of those before it, since what a commit leaves may be lost.
const RELEASE_GROWTH_DIVISOR: u64 = 8;
/// Commits wait after all if the disk has fallen this far behind with removals, which takes minutes.
const QUEUED_REMOVALS: usize = 256;
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// A large index is read faster than the setting says, so that a round takes a month at most.
const LONGEST_SCRUB_ROUND_S: u64 = 30 * 24 * 3600;
/// Scrubbing holds up writes, so it reads only a little at a time.
const SCRUB_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct Job {
    /// A snapshot that must be in the index before the log that it replaces is given up.
    pub(super) after: Option<oneshot::Receiver<()>>,
    pub(super) writes: Vec<LogWrite>,
}

/// The driver bounds the queue, by taking no more entries while too many are unpersisted.
pub(super) fn start(
    shared: &Arc<Shared>,
    log: RaftLog,
    owed: Vec<LogWrite>,
) -> mpsc::UnboundedSender<Job> {
    let (jobs, queue) = mpsc::unbounded_channel();
    let log = Arc::new(Mutex::new(log));
    let (removals, dead) = mpsc::channel(QUEUED_REMOVALS);
    shared.context.spawn_vital(write(shared.clone(), log.clone(), owed, queue, removals));
    shared.context.env.spawn(remove(shared.clone(), dead));
    shared.context.spawn_vital(scrub(shared.clone(), log));
    jobs
}

async fn write(
    shared: Arc<Shared>,
    log: Arc<Mutex<RaftLog>>,
    mut writes: Vec<LogWrite>,
    mut queue: mpsc::UnboundedReceiver<Job>,
    removals: mpsc::Sender<DeadSegments>,
) -> Result<(), Stop> {
    let (env, mut jobs) = (&shared.context.env, Vec::new());
    while let count @ 1.. = queue.recv_many(&mut jobs, 1024).await {
        for job in jobs.drain(..) {
            if let Some(installed) = job.after
                && installed.await.is_err()
            {
                return Ok(());
            }
            writes.extend(job.writes);
        }
        let writes = Arc::new(std::mem::take(&mut writes));
        let mut wait = None;
        let dead = loop {
            let (cloned, log, writes) = (shared.clone(), log.clone(), writes.clone());
            match env.blocking(move || commit(&cloned, &mut log.lock(), &writes)).await {
                // Raft goes on without this server, as it would for a slow disk.
                Err(StoreError::Full) => {
                    wait.get_or_insert_with(|| shared.context.room_waits.begin(RoomFor::Log));
                    env.sleep(FULL_RETRY).await;
                }
                result => break result?,
            }
        };
        drop(wait);
        shared.tell(Event::Persisted(count)).await;
        if let Some(dead) = dead.filter(|dead| !dead.is_empty()) {
            _ = removals.send(dead).await;
        }
    }
    Ok(())
}

async fn remove(shared: Arc<Shared>, mut queue: mpsc::Receiver<DeadSegments>) {
    while let Some(dead) = queue.recv().await {
        shared.context.env.blocking(move || dead.remove()).await;
    }
}

/// Returns the files that are left to remove. While room is scarce there are none, since the next
/// commit may need their blocks.
fn commit(
    shared: &Shared,
    log: &mut RaftLog,
    writes: &[LogWrite],
) -> Result<Option<DeadSegments>, StoreError> {
    let outcome = match shared.disk_budget.is_low_on_disk() {
        true => log.commit(writes).map(|()| None),
        false => log.commit_without_removing(writes).map(Some),
    };
    let dead = outcome.or_else(|error| {
        let outcome = commit_with_ballast(shared, log, writes, error);
        shared.disk_budget.measure_room();
        outcome.map(|()| None)
    })?;
    shared.log_disk_bytes.store(log.disk_bytes(), Ordering::Relaxed);
    Ok(dead)
}

/// Repeats a commit that failed for lack of room, with more and more of the ballast released.
fn commit_with_ballast(
    shared: &Shared,
    log: &mut RaftLog,
    writes: &[LogWrite],
    error: StoreError,
) -> Result<(), StoreError> {
    let mut outcome = Err(error);
    let (limits, disk) = (shared.disk_budget.limits(), &*shared.context.disk);
    let is_electing = shared.is_electing.load(Ordering::Relaxed);
    let kept_bytes = limits.kept_ballast_bytes(is_electing);
    let mut released_bytes = 0;
    while outcome == Err(StoreError::Full) {
        let step_bytes = limits.release_bytes().max(released_bytes / RELEASE_GROWTH_DIVISOR);
        if !ballast::release(disk, step_bytes, kept_bytes).unwrap_or(false) {
            break;
        }
        tracing::debug!("released ballast for the Raft log");
        released_bytes += step_bytes;
        outcome = log.commit(writes);
    }
    outcome
}

/// Rot in the log or the index would otherwise lie unseen until a restart, perhaps of many servers.
async fn scrub(shared: Arc<Shared>, log: Arc<Mutex<RaftLog>>) -> Result<(), Stop> {
    let (env, rate) = (&shared.context.env, shared.context.settings.scrub_bytes_per_s);
    if rate == 0 {
        return Ok(());
    }
    loop {
        env.sleep(SCRUB_INTERVAL).await;
        let (log, index) = (log.clone(), shared.index.clone());
        env.blocking(move || log.lock().scrub(SCRUB_BYTES.min(rate))).await?;
        let index_bytes = rate.div_ceil(4).max(index.stored_bytes() / LONGEST_SCRUB_ROUND_S);
        env.blocking(move || index.scrub(index_bytes)).await?;
    }
}
