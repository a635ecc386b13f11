//! Finding a drive at its path and opening it, although any call to it may hang.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardwright_env::Disk;
use shardwright_runtime::context::Context;
use shardwright_runtime::surroundings::Drives;
use shardwright_store::drive::{self as label, Label};
use shardwright_store::drive_number::DriveNumber;
use shardwright_store::frozen::FrozenDisk;
use shardwright_store::{ShareOptions, ShareStore, StoreError};
use tokio::sync::Semaphore;

use super::Holder;
use super::drive::{Drive, Opened};
use super::intake::measure;

const TICK: Duration = Duration::from_millis(250);
/// A drive has failed if a call to it takes this many times as long as a client's request may.
const HUNG_TIMEOUTS: u32 = 2;
/// How many threads may be blocked by the drives that have been at one path.
const HUNG_THREADS: usize = 16;
const OPEN_FILES: usize = 8;
const NO_ANSWER: &str = "it does not answer";

pub(super) fn hung_limit(context: &Context) -> Duration {
    context.settings.request_timeout() * HUNG_TIMEOUTS
}

/// One configured path.
pub(super) struct Bay<'a> {
    pub(super) holder: &'a Arc<Holder>,
    pub(super) path: &'a str,
    pub(super) drives: &'a Arc<dyn Drives>,
    threads: Arc<Semaphore>,
}

impl<'a> Bay<'a> {
    pub(super) fn new(holder: &'a Arc<Holder>, drives: &'a Arc<dyn Drives>, path: &'a str) -> Self {
        Bay { holder, path, drives, threads: Arc::new(Semaphore::new(HUNG_THREADS)) }
    }

    /// Finds this server's label at the path.
    pub(super) async fn mount(&self) -> Result<(Arc<dyn Disk>, Label), String> {
        let (context, drives) = (self.holder.context.clone(), self.drives.clone());
        let path = self.path.to_owned();
        let mount = move |_: &dyn Fn()| {
            let disk =
                drives.open(&path).map_err(|error| format!("it cannot be opened: {error}"))?;
            let label = read_label(&context, &*disk)?;
            Ok((disk, label))
        };
        self.probe(mount).await
    }

    /// Gives the disk back if it can be written to, or is an old copy, which is only read.
    pub(super) async fn test(&self, disk: Arc<dyn Disk>, id: u64) -> Result<Arc<dyn Disk>, String> {
        let context = self.holder.context.clone();
        let test = move |_: &dyn Fn()| match number(&context, id).is_outdated(&*disk) {
            true => Ok(disk),
            false => label::test_write(&*disk, context.identity.owner()).map(|()| disk),
        };
        self.probe(move |step| test(step).map_err(|error| error.to_string())).await
    }

    pub(super) async fn open(
        &self,
        disk: Arc<dyn Disk>,
        label: Label,
    ) -> Result<Arc<Drive>, String> {
        let (context, path) = (self.holder.context.clone(), self.path.to_owned());
        let drives = self.drives.clone();
        let open = move |step: &dyn Fn()| {
            let owner = context.identity.owner();
            let number = number(&context, label.id);
            let frozen = number.is_outdated(&*disk).then(|| FrozenDisk::new(disk.clone()));
            let view = frozen.clone().map_or(disk.clone(), |frozen| frozen);
            label::refuse_alias(&*view, &*context.disk, context.env.random())?;
            let sizes = context.settings.share_options(measure(&context, &*disk, 0)?.total_bytes);
            let options =
                ShareOptions { open_files: OPEN_FILES, drive_id: Some(label.id), ..sizes };
            let run = context.env.random();
            let shares = ShareStore::open_in_steps(view, owner, run, options, step)?;
            let is_outdated = frozen.is_some() || !number.renew(&*disk);
            let drive = Drive::new(&context.env, &path, label.id, Opened { disk, shares, frozen });
            drive.is_retiring.store(label.is_retiring, Ordering::Relaxed);
            // `drive remove` changes the list and then tries the lock, so this looks in the other order.
            drives.reload();
            drive.is_unlisted.store(!drives.paths().contains(&path), Ordering::Relaxed);
            drive.is_outdated.store(is_outdated, Ordering::Relaxed);
            measure_drive(&context, &drive)?;
            Ok(drive)
        };
        self.probe(move |step| open(step).map_err(|error: StoreError| error.to_string())).await
    }

    /// Does work on a drive that is not in use. The work reports its steps, and if one of them hangs,
    /// the drive is reported as failed. The work is awaited even so, since each further attempt would
    /// block another thread. It is given up only when another drive may have taken the path.
    async fn probe<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Fn()) -> Result<T, String> + Send + 'static,
    ) -> Result<T, String> {
        let Ok(thread) = self.threads.clone().try_acquire_owned() else {
            return Err("too many calls to this path have hung; use another, or restart".into());
        };
        let (env, revision) = (self.holder.env(), self.drives.revision(self.path));
        let steps = Arc::new(AtomicU64::new(0));
        let counter = steps.clone();
        let mut call = std::pin::pin!(env.blocking_on(self.path, move || {
            let _thread = thread;
            work(&|| _ = counter.fetch_add(1, Ordering::Relaxed))
        }));
        // Time is counted in ticks, so that a pause of the whole process is not blamed on the drive.
        let (mut last_steps, mut stalled) = (0, Duration::ZERO);
        loop {
            if let Some(outcome) = env.timeout(TICK, &mut call).await {
                return outcome;
            }
            let steps = steps.load(Ordering::Relaxed);
            let has_moved = std::mem::replace(&mut last_steps, steps) < steps;
            stalled = if has_moved { Duration::ZERO } else { stalled + TICK };
            if stalled >= hung_limit(&self.holder.context) {
                self.holder.mounts.fail(self.path, NO_ANSWER);
                if self.drives.revision(self.path) != revision || !self.is_listed() {
                    return Err(NO_ANSWER.into());
                }
            }
        }
    }

    pub(super) fn is_listed(&self) -> bool {
        self.drives.paths().iter().any(|path| path == self.path)
    }
}

pub(super) fn number(context: &Context, id: u64) -> DriveNumber<'_> {
    DriveNumber { data_dir: &*context.disk, owner: context.identity.owner(), id }
}

pub(super) fn read_label(context: &Context, disk: &dyn Disk) -> Result<Label, String> {
    let label = label::read_label(disk, context.identity.owner());
    label.map_err(|error| error.to_string())?.ok_or(
        "it has no label: mount the drive, or run `shardwright drive add` on a new one".into(),
    )
}

pub(super) fn measure_drive(context: &Context, drive: &Drive) -> Result<(), StoreError> {
    let store_bytes = drive.shares().usage().disk_bytes;
    let segment_bytes = drive.shares().largest_segment_bytes();
    drive.set_limit(measure(context, drive.disk(), segment_bytes)?, store_bytes);
    Ok(())
}
