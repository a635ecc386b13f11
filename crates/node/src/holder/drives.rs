//! Keeping a server's drives in use, and taking those that fail out of use.
//!
//! Each configured path has a task, [`supervise`], which repeats these steps for ever:
//!
//! 1. It waits until a drive with this server's label is mounted there, and opens its share store.
//! 2. It runs the drive's writer, scrub and reclaiming, until one fails or hangs, or the label goes.
//! 3. It takes the drive out of use, and tells the planner that every share on it is damaged. So
//!    those are repaired, and the server retracts its acknowledgements of uncommitted packs.
//!
//! Nothing on a failed drive is changed. If it works again, its shares are held again, as they
//! would be after a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{DriveState, DriveStatus};
use shardwright_core::model::ids::PackId;
use shardwright_core::policy::room::Purpose;
use shardwright_env::Disk;
use shardwright_runtime::context::Context;
use shardwright_runtime::surroundings::Drives;
use shardwright_store::drive::{self as label, Label};
use shardwright_store::{ShareOptions, ShareStore, StoreError};
use tokio::sync::Semaphore;

use super::drive::{Call, Drive, Opened};
use super::intake::measure;
use super::stores::Store;
use super::{Holder, migrate, prune, scrub};

/// How often the list of drives is read again, and each drive's label.
const POLL: Duration = Duration::from_secs(1);
/// A starting server waits this long for its drives to answer at all.
const MOUNT_WAIT: Duration = Duration::from_secs(2);
/// It waits this long for those that answer to be opened, or it would begin to repair their shares.
const OPEN_WAIT: Duration = Duration::from_secs(60);
const START_POLL: Duration = Duration::from_millis(10);
/// A drive has failed if a call to it takes this many times as long as a client's request may.
const HUNG_TIMEOUTS: u32 = 2;
/// The same drive is tried again after a pause, which doubles up to this while it keeps failing.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(600);
const STEP_PAUSE: Duration = Duration::from_millis(1);
const OPEN_FILES: usize = 8;
/// How many drives may scrub or copy at once. Each has a whole share in memory meanwhile.
const UPKEEP_DRIVES: usize = 8;

/// The state of each configured path.
pub(super) struct Mounts {
    states: Mutex<BTreeMap<String, State>>,
    pub(super) upkeep: Semaphore,
}

#[derive(Clone, PartialEq)]
enum State {
    /// The path has not answered yet.
    Mounting,
    Opening,
    InUse,
    Failed(String),
    Retired,
}

impl Default for Mounts {
    fn default() -> Mounts {
        Mounts { states: Mutex::default(), upkeep: Semaphore::new(UPKEEP_DRIVES) }
    }
}

impl Mounts {
    fn set(&self, path: &str, state: State) {
        if self.states.lock().insert(path.into(), state.clone()).as_ref() == Some(&state) {
            return;
        }
        match state {
            State::Mounting | State::Opening => {}
            State::InUse => tracing::info!(event = "drive_in_use", path, "a drive is in use"),
            State::Failed(problem) => {
                tracing::warn!(event = "drive_failed", path, problem, "a drive is out of use");
            }
            State::Retired => {
                tracing::info!(event = "drive_retired", path, "a drive is retired, and may go");
            }
        }
    }

    fn any(&self, state: State) -> bool {
        self.states.lock().values().any(|its| *its == state)
    }
}

impl Holder {
    /// Opens the drives, and from then on follows the list of them. It does not wait for a drive
    /// that is missing or hangs.
    pub(crate) async fn open_drives(self: &Arc<Self>) {
        let Some(drives) = self.context.drives.clone() else { return };
        let (env, holder) = (self.env(), self.clone());
        holder.supervise_new(&drives);
        env.spawn(async move {
            loop {
                holder.env().tick(POLL).await;
                let list = drives.clone();
                holder.env().blocking(move || list.reload()).await;
                holder.supervise_new(&drives);
            }
        });
        let started = env.now();
        while self.mounts.any(State::Mounting) && env.since(started) < MOUNT_WAIT
            || self.mounts.any(State::Opening) && env.since(started) < OPEN_WAIT
        {
            env.sleep(START_POLL).await;
        }
    }

    fn supervise_new(self: &Arc<Self>, drives: &Arc<dyn Drives>) {
        for path in drives.paths() {
            if !self.mounts.states.lock().contains_key(&path) {
                self.mounts.set(&path, State::Mounting);
                self.env().spawn(supervise(self.clone(), drives.clone(), path));
            }
        }
    }

    pub(super) fn drive_statuses(&self) -> Vec<DriveStatus> {
        let in_use = self.shares.drives();
        let status = |(path, state): (&String, &State)| {
            let mut status = DriveStatus { path: path.clone(), ..DriveStatus::default() };
            if let Some(drive) = in_use.iter().find(|drive| drive.path == *path) {
                let limit = drive.limit();
                status.disk_bytes = drive.shares().usage().disk_bytes;
                status.capacity_bytes = limit.total_bytes;
                status.free_bytes = limit.free_bytes();
                status.state = if drive.is_retiring() {
                    DriveState::Retiring
                } else if !limit.takes(Purpose::Upkeep, 0) {
                    DriveState::Full
                } else {
                    DriveState::Up
                };
            } else if let State::Failed(problem) = state {
                (status.state, status.problem) = (DriveState::Failed, Some(problem.clone()));
            } else if *state == State::Retired {
                status.state = DriveState::Retired;
            }
            status
        };
        self.mounts.states.lock().iter().map(status).collect()
    }

    /// Passes all the packs that a drive has to `visit`, a bounded number at a time.
    async fn walk(&self, drive: &Drive, visit: impl Fn(&[PackId])) {
        let step = self.context.settings.upkeep_packs as usize;
        let mut next = Some(PackId::FIRST);
        while let Some(first) = next {
            let mut packs = drive.shares().packs_from(first, step + 1);
            next = if packs.len() > step { packs.pop() } else { None };
            visit(&packs);
            self.env().sleep(STEP_PAUSE).await;
        }
        for packs in drive.shares().packs_set_aside().chunks(step) {
            visit(packs);
            self.env().sleep(STEP_PAUSE).await;
        }
    }

    /// Takes a drive out of use. The server is `recovering` from the same moment.
    async fn give_up(&self, drive: &Arc<Drive>) {
        {
            let mut planner = self.planner.lock();
            self.shares.detach(drive);
            planner.begin_loss();
        }
        drive.refuse_reads();
        self.walk(drive, |packs| self.planner.lock().lose(packs)).await;
        self.refuse_waiting(drive);
        self.planner.lock().end_loss();
    }
}

/// Keeps whichever of this server's drives is mounted at `path` in use.
///
/// It ends when the path is no longer configured, but not while the drive is in use. A mistake in
/// every server's configuration would otherwise take all their drives away at once.
async fn supervise(holder: Arc<Holder>, drives: Arc<dyn Drives>, path: String) {
    let env = holder.env();
    // The id of the drive that failed last, and when it may be tried again.
    let mut failed = None;
    let mut pause = POLL;
    while drives.paths().contains(&path) {
        let (context, list, at) = (holder.context.clone(), drives.clone(), path.clone());
        match probe(&holder, &path, move || mount(&context, &*list, &at)).await {
            Err(problem) => holder.mounts.set(&path, State::Failed(problem)),
            Ok((disk, label)) => {
                let is_resting = failed.is_some_and(|(id, due)| id == label.id && env.now() < due);
                if label.is_retired {
                    holder.mounts.set(&path, State::Retired);
                } else if !is_resting {
                    let began = env.now();
                    let outcome = use_drive(&holder, &path, disk, label).await;
                    holder
                        .mounts
                        .set(&path, outcome.map_or_else(State::Failed, |()| State::Retired));
                    let is_again = failed.is_some_and(|(id, _)| id == label.id)
                        && env.since(began) < MAX_RETRY_PAUSE;
                    pause = if is_again { MAX_RETRY_PAUSE.min(pause * 2) } else { POLL };
                    failed = Some((label.id, env.now() + pause));
                }
            }
        }
        env.sleep(POLL).await;
    }
    holder.mounts.states.lock().remove(&path);
}

fn hung_limit(context: &Context) -> Duration {
    context.settings.request_timeout() * HUNG_TIMEOUTS
}

/// Makes a short call to a drive that is not in use. If the call hangs, the drive is reported as
/// failed. The call is awaited even so, since each further one would block another thread.
async fn probe<T: Send + 'static>(
    holder: &Holder,
    path: &str,
    call: impl FnOnce() -> T + Send + 'static,
) -> T {
    let mut call = std::pin::pin!(holder.env().blocking_on(path, call));
    if let Some(outcome) = holder.env().timeout(hung_limit(&holder.context), &mut call).await {
        return outcome;
    }
    holder.mounts.set(path, State::Failed("it does not answer".into()));
    call.await
}

/// Finds this server's label at a path.
fn mount(
    context: &Context,
    drives: &dyn Drives,
    path: &str,
) -> Result<(Arc<dyn Disk>, Label), String> {
    let disk = drives.open(path).map_err(|error| format!("it cannot be opened: {error}"))?;
    let label = read_label(context, &*disk)?;
    Ok((disk, label))
}

fn read_label(context: &Context, disk: &dyn Disk) -> Result<Label, String> {
    let label = label::read_label(disk, context.identity.owner()).map_err(explain)?;
    label.ok_or(
        "it has no label: mount the drive, or run `shardwright drive add` on a new one".into(),
    )
}

fn explain(error: StoreError) -> String {
    error.to_string()
}

/// Uses a drive until it has been retired, or returns why it has failed.
async fn use_drive(
    holder: &Arc<Holder>,
    path: &str,
    disk: Arc<dyn Disk>,
    label: Label,
) -> Result<(), String> {
    let drive = open(holder, path, disk, label).await.map_err(explain)?;
    if !holder.shares.attach(&drive) {
        return Err("a drive with the same label is in use at another path".into());
    }
    holder.mounts.set(path, State::InUse);

    let store = Store::Drive(drive.clone());
    let limit = hung_limit(&holder.context);
    let adopt_and_retire = async {
        // Until there is a pack table, every share would seem to be an orphan.
        holder.await_table(1).await;
        holder.walk(&drive, |packs| holder.review(packs)).await;
        drive.is_adopted.store(true, Ordering::Relaxed);
        migrate::retire(holder, &drive).await.map_err(explain)
    };
    let outcome = tokio::select! {
        biased;
        () = drive.until_hung(limit) => Err(format!("a call to it has hung for {limit:?}")),
        problem = watch_label(&holder.context, &drive) => Err(problem),
        error = write(holder, &drive) => Err(explain(error)),
        error = prune::reclaim(holder, &store) => Err(explain(error)),
        error = scrub::scrub(holder, &store) => Err(explain(error)),
        error = scrub::recheck(holder, &store) => Err(explain(error)),
        outcome = adopt_and_retire => outcome,
    };
    holder.give_up(&drive).await;
    outcome
}

async fn open(
    holder: &Holder,
    path: &str,
    disk: Arc<dyn Disk>,
    label: Label,
) -> Result<Arc<Drive>, StoreError> {
    let (context, env) = (holder.context.clone(), holder.env());
    let owner = context.identity.owner();
    let tested = disk.clone();
    probe(holder, path, move || label::test_write(&*tested, owner)).await?;
    holder.mounts.set(path, State::Opening);

    let at = path.to_owned();
    let open = move || {
        let total_bytes = measure(&context, &*disk)?.total_bytes;
        let options =
            ShareOptions { open_files: OPEN_FILES, ..context.settings.share_options(total_bytes) };
        let shares = ShareStore::open(disk.clone(), owner, context.env.random(), options)?;
        let drive = Drive::new(&context.env, &at, label.id, Opened { disk, shares });
        drive.is_retiring.store(label.is_retiring, Ordering::Relaxed);
        measure_drive(&context, &drive)?;
        Ok(drive)
    };
    env.blocking_on(path, open).await
}

fn measure_drive(context: &Context, drive: &Drive) -> Result<(), StoreError> {
    let store_bytes = drive.shares().usage().disk_bytes;
    drive.set_limit(measure(context, drive.disk())?, store_bytes);
    Ok(())
}

/// Returns once the path no longer leads to this drive. Meanwhile it measures the drive's room, and
/// notices when an operator retires it.
async fn watch_label(context: &Arc<Context>, drive: &Arc<Drive>) -> String {
    loop {
        context.env.tick(POLL).await;
        let context = context.clone();
        let check = move |drive: &Drive| {
            let label = read_label(&context, drive.disk())?;
            if label.id != drive.id {
                return Err("another drive has taken its place".into());
            }
            drive.is_retiring.store(label.is_retiring, Ordering::Relaxed);
            measure_drive(&context, drive).map_err(explain)
        };
        if let Err(problem) = drive.call(Call::Read, check).await {
            return problem;
        }
    }
}

/// The drive's writer. All the shares that are waiting are written with one sync.
async fn write(holder: &Holder, drive: &Arc<Drive>) -> StoreError {
    loop {
        drive.queue.arrived.notified().await;
        let (deliveries, senders) = drive.queue.take();
        let packs: Vec<_> = deliveries.iter().map(|delivery| delivery.pack).collect();
        let context = holder.context.clone();
        let append = move |drive: &Drive| {
            drive.shares().append(&deliveries)?;
            measure_drive(&context, drive)
        };
        // The senders stay with this task, so that a write which hangs does not keep their memory.
        match drive.call(Call::Write, append).await {
            Ok(()) => holder.acknowledge(&packs, senders, true),
            Err(StoreError::Full) => {
                drive.note_refusal();
                holder.acknowledge(&packs, senders, false);
            }
            Err(error) => {
                holder.acknowledge(&packs, senders, false);
                return error;
            }
        }
    }
}
