//! Keeping a server's drives in use, and taking those that fail out of use.
//!
//! Each configured path has a task, [`supervise`], which repeats these steps for ever:
//!
//! 1. It waits until a drive with this server's label is mounted there, and [opens](super::opening) it.
//! 2. It runs the drive's writer, scrub and reclaiming, until one fails or hangs, or the label goes.
//! 3. It takes the drive out of use, and tells the planner that every share on it is damaged. So
//!    those are repaired, and the server retracts its acknowledgements of uncommitted packs.
//!
//! Nothing on a failed drive is changed. If it works again, its shares are held again, as they
//! would be after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{DriveState, DriveStatus};
use shardwright_core::model::ids::PackId;
use shardwright_core::policy::room::Purpose;
use shardwright_env::Disk;
use shardwright_runtime::surroundings::Drives;
use shardwright_store::ShareStore;
use shardwright_store::StoreError;
use shardwright_store::drive::Label;
use tokio::sync::Semaphore;

use super::drive::{Call, Drive};
use super::opening::{Bay, hung_limit, measure_drive, number, read_label};
use super::rivals::sift;
use super::stores::Store;
use super::{Holder, history, migrate, prune, scrub};

/// How often the list of drives is read again, and each drive's label.
const POLL: Duration = Duration::from_secs(1);
/// A starting server waits this long for its drives, and then serves without those that are not open.
const MOUNT_WAIT: Duration = Duration::from_secs(2);
/// Repair waits this long for those that are being opened, or it would fetch their shares again.
const OPEN_WAIT: Duration = Duration::from_secs(60);
const START_POLL: Duration = Duration::from_millis(10);
/// The same drive is tried again after a pause, which doubles up to this while it keeps failing.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(600);
const STEP_PAUSE: Duration = Duration::from_millis(1);
/// How many drives may scrub or copy at once. Each has a whole share in memory meanwhile.
const UPKEEP_DRIVES: usize = 8;
const OMITTED: &str = "it was in use, but the configuration lacks it: run `shardwright drive add`, \
                       or `drive remove` if it is dead";
const OUTDATED: &str = "it is an old copy of a drive, or has been replaced, so it takes no shares and is \
                        not retired: mount the real one, or run `shardwright drive add` to go on with this";
const LET_GO: &str = "it is empty, and no longer in the configuration";

/// The state of each configured path.
pub(super) struct Mounts {
    states: Mutex<BTreeMap<String, State>>,
    /// The ids of the drives that are being opened, or are in use.
    labels: Mutex<BTreeSet<u64>>,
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
        Mounts {
            states: Mutex::default(),
            labels: Mutex::default(),
            upkeep: Semaphore::new(UPKEEP_DRIVES),
        }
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

    pub(super) fn fail(&self, path: &str, problem: &str) {
        self.set(path, State::Failed(problem.into()));
    }

    fn any(&self, state: State) -> bool {
        self.states.lock().values().any(|its| *its == state)
    }
}

impl Holder {
    /// Opens the drives, and from then on follows the list of them. It does not wait for a drive
    /// that is missing, slow or hung.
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
        while (self.mounts.any(State::Mounting) || self.mounts.any(State::Opening))
            && env.since(started) < MOUNT_WAIT
        {
            env.sleep(START_POLL).await;
        }
    }

    /// Waits for the drives that are being opened, unless they hang or take very long.
    pub(super) async fn await_drives(&self) {
        let started = self.env().now();
        while self.mounts.any(State::Opening) && self.env().since(started) < OPEN_WAIT {
            self.env().sleep(START_POLL).await;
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
                let outdated = drive.is_outdated().then(|| OUTDATED.into());
                status.problem = drive.obstacle.lock().clone().or(outdated);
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
        let omitted = self.context.drives.iter().flat_map(|drives| drives.omitted());
        let mut omitted: BTreeMap<_, _> =
            omitted.map(|path| (path, State::Failed(OMITTED.into()))).collect();
        let states = self.mounts.states.lock();
        omitted.retain(|path, _| !states.contains_key(path));
        states.iter().chain(&omitted).map(status).collect()
    }

    /// Passes all the packs that a store has to `visit`, a bounded number at a time.
    pub(super) async fn walk(&self, shares: &ShareStore, visit: impl Fn(&[PackId])) {
        let step = self.context.settings.upkeep_packs as usize;
        let mut next = Some(PackId::FIRST);
        while let Some(first) = next {
            let mut packs = shares.packs_from(first, step + 1);
            next = if packs.len() > step { packs.pop() } else { None };
            visit(&packs);
            self.env().sleep(STEP_PAUSE).await;
        }
        for packs in shares.packs_set_aside().chunks(step) {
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
        drive.give_up();
        let lose = |packs: &[PackId]| {
            self.planner.lock().lose(packs);
            packs.iter().for_each(|&pack| self.shares.note_copies(pack));
        };
        self.walk(drive.shares(), lose).await;
        self.refuse_waiting(drive);
        self.planner.lock().end_loss();
    }
}

/// Keeps whichever of this server's drives is mounted at `path` in use.
///
/// It ends when the path is no longer configured, but not while the drive is in use and has shares. A
/// mistake in every server's configuration would otherwise take all their drives away at once.
async fn supervise(holder: Arc<Holder>, drives: Arc<dyn Drives>, path: String) {
    let env = holder.env();
    // The id of the drive that failed last, and when it may be tried again.
    let mut failed = None;
    let mut pause = POLL;
    let bay = Bay::new(&holder, &drives, &path);
    while bay.is_listed() {
        match bay.mount().await {
            Err(problem) => holder.mounts.set(&path, State::Failed(problem)),
            Ok((disk, label)) => {
                let is_resting = failed.is_some_and(|(id, due)| id == label.id && env.now() < due);
                if label.is_retired {
                    holder.mounts.set(&path, State::Retired);
                } else if !is_resting {
                    let began = env.now();
                    let outcome = use_drive(&bay, disk, label).await;
                    if outcome.as_ref().is_err_and(|problem| problem == LET_GO) {
                        break;
                    }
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

fn explain(error: StoreError) -> String {
    error.to_string()
}

/// Uses a drive until it has been retired, or returns why it has failed.
async fn use_drive(bay: &Bay<'_>, disk: Arc<dyn Disk>, label: Label) -> Result<(), String> {
    // Two paths with one label may lead to the same files. Opening writes to them, so this comes first.
    let labels = &bay.holder.mounts.labels;
    if !labels.lock().insert(label.id) {
        return Err("a drive with the same label is in use at another path".into());
    }
    let outcome = open_and_run(bay, disk, label).await;
    labels.lock().remove(&label.id);
    outcome
}

async fn open_and_run(bay: &Bay<'_>, disk: Arc<dyn Disk>, label: Label) -> Result<(), String> {
    let (holder, path) = (bay.holder, bay.path);
    let disk = bay.test(disk, label.id).await?;
    holder.mounts.set(path, State::Opening);
    let drive = bay.open(disk, label).await?;
    holder.shares.attach(&drive);
    holder.mounts.set(path, State::InUse);

    let store = Store::Drive(drive.clone());
    let limit = hung_limit(&holder.context);
    let adopt_and_retire = async {
        // Until there is a pack table, every share would seem to be an orphan.
        holder.await_table(1).await;
        holder.walk(drive.shares(), |packs| holder.review(packs)).await;
        // Until the server has caught up, the label of `shares/` would seem to be an obstacle.
        while !drive.is_empty() && !holder.caught_up.load(Ordering::Relaxed) {
            holder.env().sleep(START_POLL).await;
        }
        migrate::retire(holder, &drive).await.map_err(explain)
    };
    let outcome = tokio::select! {
        biased;
        () = drive.until_hung(limit) => Err(format!("a call to it has hung for {limit:?}")),
        problem = watch_label(bay, &drive) => Err(problem),
        error = write(holder, &drive) => Err(explain(error)),
        error = history::run(holder, &store) => Err(explain(error)),
        error = prune::reclaim(holder, &store) => Err(explain(error)),
        error = scrub::scrub(holder, &store) => Err(explain(error)),
        error = scrub::recheck(holder, &store) => Err(explain(error)),
        outcome = adopt_and_retire => outcome,
    };
    holder.give_up(&drive).await;
    outcome
}

/// Returns once the path no longer leads to this drive. Meanwhile it measures the drive's room, and
/// notices when an operator retires it.
async fn watch_label(bay: &Bay<'_>, drive: &Arc<Drive>) -> String {
    loop {
        bay.holder.env().tick(POLL).await;
        drive.is_unlisted.store(!bay.is_listed(), Ordering::Relaxed);
        // `drive remove` waits for this, and then looks whether a share has arrived meanwhile.
        if !bay.is_listed() && drive.is_empty() && !drive.is_writing() {
            return LET_GO.into();
        }
        let context = bay.holder.context.clone();
        let check = move |drive: &Drive| {
            let label = read_label(&context, drive.disk())?;
            if label.id != drive.id {
                return Err("another drive has taken its place".into());
            }
            drive.is_retiring.store(label.is_retiring, Ordering::Relaxed);
            let (number, disk) = (number(&context, drive.id), drive.disk());
            if drive.is_outdated() && number.is_proved_current(disk) && number.renew(disk) {
                drive.thaw().map_err(|error| error.to_string())?;
            }
            measure_drive(&context, drive).map_err(explain)
        };
        let began = bay.holder.env().now();
        if let Err(problem) = drive.call(Call::Read, check).await {
            return problem;
        }
        *drive.found_at.lock() = began;
    }
}

/// The drive's writer. All the shares that are waiting are written with one sync.
async fn write(holder: &Holder, drive: &Arc<Drive>) -> StoreError {
    loop {
        drive.queue.arrived.notified().await;
        if drive.is_vacated.load(Ordering::Relaxed) {
            holder.refuse_waiting(drive);
            continue;
        }
        let (mut deliveries, senders) = drive.queue.take();
        let packs: Vec<_> = deliveries.iter().map(|delivery| delivery.pack).collect();
        let context = holder.context.clone();
        history::stamp(holder, drive.shares());
        let append = move |drive: &Drive| {
            let sifted = sift(drive.shares(), &mut deliveries);
            drive.shares().append(&deliveries)?;
            measure_drive(&context, drive).map(|()| sifted)
        };
        // The senders stay with this task, so that a write which hangs does not keep their memory.
        match drive.call(Call::Write, append).await {
            Ok(sifted) => {
                let (packs, senders) = sifted.refuse(senders);
                holder.acknowledge(&packs, senders, true);
            }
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
