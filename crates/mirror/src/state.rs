//! The file in which the mirror keeps its progress, for its next run and for whoever monitors it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_client::{LogLine, Position};
use tracing::warn;

use crate::{LATE_WRITE_WINDOW, Options, Totals};

const NAME: &str = "progress.json";
const VERSION: u32 = 1;

/// How far the mirror has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The position up to which the copy is complete.
    pub complete: Option<Position>,
    /// Every write that was acknowledged before this time is within that position. It is by this
    /// machine's clock, in milliseconds since 1970.
    pub complete_as_of_ms: Option<i64>,
    /// How far the log has been followed. It is ahead of `complete` only during a listing.
    pub followed: Option<Position>,
    /// The line at that position, by which the source is recognised.
    pub last_line: Option<LogLine>,
    /// Where the listing goes on, if one is under way.
    pub listing: Option<Cursor>,
}

/// A place in the listing of all buckets, in the order of their names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    pub bucket: String,
    pub after: String,
}

impl Progress {
    pub fn lag(&self) -> Option<Duration> {
        let lag_ms = now_ms() - self.complete_as_of_ms?;
        Some(Duration::from_millis(lag_ms.try_into().unwrap_or(0)))
    }
}

/// This machine's clock, in milliseconds since 1970.
pub fn now_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

/// What the mirror knows of a bucket that it has begun to copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bucket {
    /// The copy may hold objects that exist nowhere else: it was not empty at first, a recovery has
    /// given up writes since, or the source may be another. A listing then deletes nothing from it.
    pub keeps_extra: bool,
}

/// The destination and the buckets that saved progress belongs to.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Target {
    endpoints: Vec<String>,
    names: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    #[serde(flatten)]
    progress: Progress,
    #[serde(skip_deserializing)]
    pending_keys: usize,
    #[serde(skip_deserializing)]
    totals: Totals,
    /// The mirror stopped with no write to the copy unanswered.
    is_stopped: bool,
    /// The source's endpoints.
    source: Vec<String>,
    target: Target,
    buckets: BTreeMap<String, Bucket>,
}

pub struct StateFile {
    dir: PathBuf,
    source: Vec<String>,
    target: Target,
    /// The buckets that are being copied. A change is written by the next save, without waiting for
    /// any key.
    pub buckets: Mutex<BTreeMap<String, Bucket>>,
    /// Until this time, an unanswered write of this run or the previous one may still take effect.
    late_writes_until: Mutex<Option<Instant>>,
    /// Keeps saves in order. It is held until the file is written, even if the save's future is
    /// dropped.
    saving: Arc<tokio::sync::Mutex<()>>,
    _lock: File,
}

impl StateFile {
    pub fn open(options: &Options) -> Result<(StateFile, Progress)> {
        let dir = options.state_dir.clone();
        let lock = fs::create_dir_all(&dir).and_then(|()| File::create(dir.join("lock")));
        let lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
        lock.try_lock().with_context(|| format!("another mirror is using {}", dir.display()))?;

        let mut endpoints = options.destination.endpoints.clone();
        endpoints.sort();
        let target = Target { endpoints, names: options.buckets.clone() };
        let path = dir.join(NAME);
        let mut saved = read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let has_crashed = saved.as_ref().is_some_and(|saved| !saved.is_stopped);
        if saved.take_if(|saved| !saved.target.is_same_as(&target)).is_some() {
            warn!("the destination or the buckets have changed, so the mirror starts afresh");
        }
        let source = options.source.endpoints.clone();
        if let Some(saved) = &mut saved
            && !saved.source.iter().any(|endpoint| source.contains(endpoint))
        {
            // The feed cannot tell another cluster by its log if that has been trimmed.
            warn!(
                "the source has other addresses; without --delete-extra, listings will delete nothing"
            );
            saved.buckets.values_mut().for_each(|bucket| bucket.keeps_extra = true);
        }
        let (progress, buckets) = saved.map(|it| (it.progress, it.buckets)).unwrap_or_default();
        let state = StateFile {
            dir,
            source,
            target,
            buckets: Mutex::new(buckets),
            late_writes_until: Mutex::new(has_crashed.then(|| Instant::now() + LATE_WRITE_WINDOW)),
            saving: Arc::default(),
            _lock: lock,
        };
        Ok((state, progress))
    }

    pub fn late_writes_until(&self) -> Option<Instant> {
        *self.late_writes_until.lock()
    }

    pub fn expect_late_writes(&self, until: Instant) {
        *self.late_writes_until.lock() = Some(until);
    }

    /// Replaces the file, atomically and durably.
    pub async fn save(
        &self,
        progress: Progress,
        pending_keys: usize,
        totals: Totals,
        is_stopped: bool,
    ) -> Result<()> {
        let turn = self.saving.clone().lock_owned().await;
        let (target, buckets) = (self.target.clone(), self.buckets.lock().clone());
        let contents = Contents {
            version: VERSION,
            progress,
            pending_keys,
            totals,
            is_stopped,
            source: self.source.clone(),
            target,
            buckets,
        };
        let dir = self.dir.clone();
        let written = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            write(&dir, &contents)
        });
        written
            .await?
            .with_context(|| format!("cannot save the progress in {}", self.dir.display()))
    }
}

impl Target {
    /// A store that gains or loses a server is still the same store.
    fn is_same_as(&self, other: &Target) -> bool {
        self.names == other.names && self.endpoints.iter().any(|it| other.endpoints.contains(it))
    }
}

fn read(path: &Path) -> Result<Option<Contents>> {
    let contents: Contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    ensure!(contents.version == VERSION, "it has version {}, not {VERSION}", contents.version);
    Ok(Some(contents))
}

fn write(dir: &Path, contents: &Contents) -> io::Result<()> {
    let draft = dir.join(NAME).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(contents)?)?;
    file.sync_all()?;
    fs::rename(draft, dir.join(NAME))?;
    File::open(dir)?.sync_all()
}
