//! The file in which the mirror keeps its progress, for its next run and for whoever monitors it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_client::{ClusterIdentity, LogLine, Mark, Position};

use crate::schedule::{Approach, Key};
use crate::unanswered::Unanswered;
use crate::witness::Dates;
use crate::{LATE_WRITE_WINDOW, Totals};

const NAME: &str = "progress.json";
/// Version 1 lacks the fields that have defaults, and is read as if they were unknown.
const VERSION: u32 = 2;
/// Each `cluster recover` makes positions skip to the next multiple of this.
const GENERATION_POSITIONS: Position = 2_000_000_000_000;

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
    /// The page of the copy that is next, once only its extra keys are left to find. A store's token
    /// need not last, so the next run begins that again.
    #[serde(skip)]
    pub sweep: Option<Option<String>>,
}

impl Cursor {
    pub fn new(bucket: String, after: String) -> Cursor {
        Cursor { bucket, after, sweep: None }
    }
}

impl Progress {
    pub fn lag(&self) -> Option<Duration> {
        let lag_ms = now_ms() - self.complete_as_of_ms?;
        Some(Duration::from_millis(lag_ms.try_into().unwrap_or(0)))
    }
}

/// The generation in which a write got this position.
pub fn generation_of(position: Position) -> u64 {
    position / GENERATION_POSITIONS
}

/// This machine's clock, in milliseconds since 1970.
pub fn now_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

/// What the mirror knows of a bucket that it has begun to copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bucket {
    /// The copy was not empty at first, so it may hold objects that exist nowhere else. A listing
    /// then deletes nothing from it.
    pub keeps_extra: bool,
    /// The copy was empty at first, so the first listing can overwrite only the mirror's own work.
    #[serde(default)]
    pub was_empty: bool,
}

/// The destination and the buckets that saved progress belongs to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub endpoints: Vec<String>,
    pub names: BTreeMap<String, String>,
}

impl Target {
    /// The name of a bucket's copy, if it has one.
    pub fn copy_of<'a>(&'a self, bucket: &'a String) -> Option<&'a String> {
        if self.names.is_empty() { Some(bucket) } else { self.names.get(bucket) }
    }
}

/// What is known of the two stores. A change is written by the next save, without waiting for any key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Known {
    /// The source's endpoints.
    pub source: Vec<String>,
    pub target: Target,
    /// The buckets that are being copied.
    pub buckets: BTreeMap<String, Bucket>,
    /// For each, a position at which its name was that of the bucket whose copy was begun.
    #[serde(default)]
    pub begun_at: BTreeMap<String, Position>,
    /// The copies that are no longer on the list, each with its bucket and that one's `begun_at`.
    #[serde(default)]
    pub left_out: BTreeMap<String, (String, Position)>,
    /// The buckets of which the operator has been told that they wait for an earlier one's copy.
    #[serde(default)]
    pub held: BTreeSet<String>,
    /// This run has started over on another history, so a copy's mark says nothing of its bucket.
    #[serde(skip)]
    pub ignores_marks: bool,
    /// The copies that the operator has taken from one bucket and given to another.
    #[serde(default)]
    pub reassigned: BTreeSet<String>,
    #[serde(default)]
    pub source_cluster: Option<ClusterIdentity>,
    /// There is none for another kind of store.
    #[serde(default)]
    pub destination_cluster: Option<ClusterIdentity>,
    /// How far the destination's history had got when it was last [asked](crate::history).
    #[serde(default)]
    pub destination_mark: Option<Mark>,
    /// When each copy last got a [mark](crate::witness).
    #[serde(default)]
    pub marked: Dates,
    /// The last line that was read, whether or not its key has been copied.
    #[serde(default)]
    pub furthest_line: Option<LogLine>,
    /// The keys that a write without a lease may yet change.
    #[serde(default)]
    pub unanswered: Unanswered,
    /// There may be more such keys, which are not known.
    #[serde(default)]
    pub has_more_unanswered: bool,
    /// Where the copy is [sampled](crate::sample) next.
    #[serde(default)]
    pub sampled: Cursor,
    /// No key that has been copied is known or suspected to be missing from the store's listing.
    #[serde(default)]
    pub is_all_listed: bool,
    /// The copies that were left out when the mirror started over. They may still hold lost writes.
    #[serde(default)]
    pub left_in_doubt: BTreeSet<String>,
}

impl Known {
    pub fn remember_unanswered(&mut self, key: &Key, approach: Approach) {
        self.has_more_unanswered |= self.unanswered.remember(key, approach);
    }

    /// An earlier release did not note when it began a copy. But it copied nothing from beyond its last mark.
    pub fn date_copies(&mut self, last: Mark) {
        for bucket in self.buckets.keys() {
            self.begun_at.entry(bucket.clone()).or_insert(last.position);
        }
    }

    /// Takes each copy for that of the bucket which now has its name, since the source's history is another.
    pub fn forget_positions(&mut self) {
        (self.begun_at, self.left_out, self.ignores_marks) = (<_>::default(), <_>::default(), true);
    }

    /// Whether a copy is taken as it is, whatever its mark says.
    pub fn is_given(&self, name: &str) -> bool {
        self.ignores_marks || self.reassigned.contains(name)
    }

    /// The names of the copies that have been begun.
    pub fn copies(&self) -> impl Iterator<Item = &String> {
        self.buckets.keys().filter_map(|bucket| self.target.copy_of(bucket))
    }

    /// What is left of this when the progress is forgotten, and these buckets are copied from now on.
    pub fn afresh(&self, names: &BTreeMap<String, String>, was_in_doubt: bool) -> Known {
        let doubted = self.left_in_doubt.iter().chain(self.copies().filter(|_| was_in_doubt));
        let is_left_out =
            |name: &&String| !names.is_empty() && names.values().all(|it| it != *name);
        let target = Target { endpoints: Vec::new(), names: names.clone() };
        // Starting over answers only for the buckets that the operator was told of.
        let is_released = |bucket: &String| was_in_doubt && self.held.contains(bucket);
        let listed = self.begun_at.iter().filter_map(|(bucket, &at)| {
            Some((self.target.copy_of(bucket)?.clone(), (bucket.clone(), at)))
        });
        let mut left_out = BTreeMap::from_iter(self.left_out.clone().into_iter().chain(listed));
        let relisted = left_out.extract_if(.., |name, it| target.copy_of(&it.0) == Some(name));
        let (released, begun_at): (BTreeMap<_, _>, _) =
            relisted.map(|it| it.1).partition(|it| is_released(&it.0));
        let released = released.keys().filter_map(|it| target.copy_of(it));
        let is_given_away = |(bucket, name): &(&String, &String)| {
            target.copy_of(bucket) != Some(name)
                && (names.is_empty() || names.values().any(|it| it == *name))
        };
        let copies = self.buckets.keys().filter_map(|it| Some((it, self.target.copy_of(it)?)));
        Known {
            begun_at,
            left_out,
            reassigned: copies
                .filter(is_given_away)
                .map(|it| it.1)
                .chain(released)
                .cloned()
                .collect(),
            left_in_doubt: doubted.filter(is_left_out).cloned().collect(),
            unanswered: self.unanswered.afresh(),
            has_more_unanswered: self.has_more_unanswered,
            is_all_listed: true,
            ..Known::default()
        }
    }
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
    /// Any write that may be on its way has a lease, so the next run can call it off.
    #[serde(default)]
    has_leases: bool,
    #[serde(flatten)]
    known: Known,
}

pub struct StateFile {
    dir: PathBuf,
    pub known: Mutex<Known>,
    /// Until this time, an unanswered write without a lease, of this run or the previous one, may
    /// still take effect.
    late_writes_until: Mutex<Option<Instant>>,
    /// Keeps saves in order. It is held until the file is written, even if the save's future is
    /// dropped.
    saving: Arc<tokio::sync::Mutex<()>>,
    _lock: File,
}

impl StateFile {
    pub fn open(dir: &Path) -> Result<(StateFile, Progress)> {
        let lock = fs::create_dir_all(dir).and_then(|()| File::create(dir.join("lock")));
        let lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
        lock.try_lock().with_context(|| format!("another mirror is using {}", dir.display()))?;

        let path = dir.join(NAME);
        let saved = read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let is_in_doubt = saved.as_ref().is_some_and(|it| !it.is_stopped && !it.has_leases);
        let (progress, known) = saved.map(|it| (it.progress, it.known)).unwrap_or_default();
        let state = StateFile {
            dir: dir.to_owned(),
            known: Mutex::new(known),
            late_writes_until: Mutex::new(is_in_doubt.then(|| Instant::now() + LATE_WRITE_WINDOW)),
            saving: Arc::default(),
            _lock: lock,
        };
        Ok((state, progress))
    }

    pub fn late_writes_until(&self) -> Option<Instant> {
        self.late_writes_until.lock().filter(|&until| Instant::now() < until)
    }

    pub fn expect_late_writes(&self, until: Instant) {
        *self.late_writes_until.lock() = Some(until);
    }

    /// Replaces the file, atomically and durably.
    pub async fn save(&self, run: Run) -> Result<()> {
        let turn = self.saving.clone().lock_owned().await;
        let Run { progress, pending_keys, totals, is_drained, has_leases } = run;
        let is_sure = self.late_writes_until().is_none();
        let contents = Contents {
            version: VERSION,
            progress,
            pending_keys,
            totals,
            is_stopped: is_drained && is_sure,
            has_leases: has_leases && is_sure,
            known: self.known.lock().clone(),
        };
        let dir = self.dir.clone();
        let written = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            replace(&dir, NAME, &serde_json::to_vec_pretty(&contents)?)
        });
        written
            .await?
            .with_context(|| format!("cannot save the progress in {}", self.dir.display()))
    }
}

/// What a save records of the current run.
pub struct Run {
    pub progress: Progress,
    pub pending_keys: usize,
    pub totals: Totals,
    /// The run has ended, and so has every worker's last task.
    pub is_drained: bool,
    pub has_leases: bool,
}

fn read(path: &Path) -> Result<Option<Contents>> {
    let contents: Contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    let version = contents.version;
    ensure!((1..=VERSION).contains(&version), "it has version {version}, not {VERSION}");
    Ok(Some(contents))
}

/// Replaces a file, atomically and durably.
pub fn replace(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = dir.join(name).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, dir.join(name))?;
    File::open(dir)?.sync_all()
}
