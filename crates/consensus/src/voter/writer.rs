//! The task that makes the Raft log durable. Whatever has queued up goes into one write and one
//! sync.
//!
//! Dead segments of the log are removed by another task. Every voter drops a segment at about the
//! same moment, so the whole cluster would stall if writes waited for that.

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
/// Each release of ballast is at least an eighth of those before it together, since another writer
/// may take the space that a failed commit leaves.
const RELEASE_GROWTH_DIVISOR: u64 = 8;
/// Writes do wait once this many removals are queued, which means that the disk is minutes behind.
const QUEUED_REMOVALS: usize = 256;
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// A large index is scrubbed faster than the setting says, so that a round takes 30 days at most.
const LONGEST_SCRUB_ROUND_S: u64 = 30 * 24 * 3600;
/// Scrubbing the log blocks its writes, so it reads only this much at a time.
const SCRUB_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct Job {
    /// Completes when a snapshot is in the index. The log that it replaces must not be dropped
    /// before then.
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
    let writing = write(shared.clone(), log.clone(), owed, queue, removals);
    shared.crew.spawn_urgent(shared.context.vital(writing));
    shared.crew.spawn(remove(shared.clone(), dead));
    shared.crew.spawn_vital(scrub(shared.clone(), log));
    jobs
}

async fn write(
    shared: Arc<Shared>,
    log: Arc<Mutex<RaftLog>>,
    mut writes: Vec<LogWrite>,
    mut queue: mpsc::UnboundedReceiver<Job>,
    removals: mpsc::Sender<DeadSegments>,
) -> Result<(), Stop> {
    let env = &shared.context.env;
    let mut jobs = Vec::new();
    while let count @ 1.. = queue.recv_many(&mut jobs, 1024).await {
        for job in jobs.drain(..) {
            if let Some(installed) = job.after
                && installed.await.is_err()
            {
                return Ok(());
            }
            writes.extend(job.writes);
        }
        shared.replaced.make_durable(&shared.context).await?;
        let writes = Arc::new(std::mem::take(&mut writes));
        let mut wait = None;
        let dead = loop {
            let cloned = shared.clone();
            let log = log.clone();
            let writes = writes.clone();
            let write = env.blocking(move || commit(&cloned, &mut log.lock(), &writes));
            match shared.context.disk_watch.during(env, write).await {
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

/// Writes and syncs, and returns the segments that are left to remove. While the disk is low on
/// space they are removed here, since the next write may need their blocks.
fn commit(
    shared: &Shared,
    log: &mut RaftLog,
    writes: &[LogWrite],
) -> Result<Option<DeadSegments>, StoreError> {
    let is_low = shared.disk_budget.is_low_on_disk();
    log.limit_segment_bytes(shared.disk_budget.limits().segment_bytes(is_low));
    let outcome = match is_low {
        true => log.commit(writes).map(|()| None),
        false => log.commit_without_removing(writes).map(Some),
    };
    let dead = outcome.or_else(|error| {
        let outcome = commit_with_ballast(shared, log, writes, error);
        shared.disk_budget.measure_room();
        outcome.map(|()| None)
    })?;
    shared.log_disk_bytes.store(log.disk_bytes(), Ordering::Relaxed);
    shared.log_progress.store(log.progress(), Ordering::Relaxed);
    shared.currency.advance(log);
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
    let limits = shared.disk_budget.limits();
    let disk = &*shared.context.disk;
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

/// Reads the log and the index back. Otherwise damage would go unseen until a restart, perhaps of
/// many servers at once.
async fn scrub(shared: Arc<Shared>, log: Arc<Mutex<RaftLog>>) -> Result<(), Stop> {
    let (env, rate) = (&shared.context.env, shared.context.settings.scrub_bytes_per_s);
    if rate == 0 {
        return Ok(());
    }
    loop {
        env.sleep(SCRUB_INTERVAL).await;
        let log = log.clone();
        let index = shared.index.clone();
        env.blocking(move || log.lock().scrub(SCRUB_BYTES.min(rate))).await?;
        let index_bytes = rate.div_ceil(4).max(index.stored_bytes() / LONGEST_SCRUB_ROUND_S);
        env.blocking(move || index.scrub(index_bytes)).await?;
    }
}
