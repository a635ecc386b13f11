//! A durable record of what the mirror has acted on: its latest writes to the copy, and a mark of
//! the source's [history](crate::history) that covers them.
//!
//! The copy alone does not show a [restore](crate::restore) whether a value is an old one or the same
//! bytes written again, nor whether a missing key was deleted in the source or lost by the destination.
//! So each write is noted before it is made, as a line of JSON. Writes that wait together share one
//! question to the source and one sync. The file is replaced when it is full, and one older file is kept.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_client::{Client, Info, Mark, Position};

use crate::history;
use crate::schedule::Key;

const OLDER: &str = "trail.old";
const NEWER: &str = "trail";
const FILE_BYTES: u64 = 64 << 20;

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    /// No value that was copied before this line is from after this position.
    Reach(Position),
    /// A bucket and a key of the source, and the position and ETag of the value.
    Put(String, String, Position, String),
    Delete(String, String),
    Mark(Mark),
}

pub struct Trail {
    dir: PathBuf,
    waiting: Mutex<Waiting>,
    /// There is one once a run has begun. A restore notes nothing. The lock is held until the file is
    /// synced, even if the future that took it is dropped.
    writer: Arc<tokio::sync::Mutex<Option<Writer>>>,
    /// In a restore, the mark that the copy's history must continue from.
    copy_mark: OnceLock<Mark>,
}

#[derive(Default)]
struct Waiting {
    next: u64,
    /// Each caller's note, if it has one.
    notes: BTreeMap<u64, Option<Line>>,
    /// The highest position of any value that has been read from the source.
    reach: Position,
}

struct Writer {
    dir: PathBuf,
    /// The newer file, and its length.
    file: (File, u64),
    mark: Option<Mark>,
}

/// What the trail says.
#[derive(Default)]
pub struct Recalled {
    /// There is a trail. The first version kept none.
    pub is_kept: bool,
    /// None of it has been dropped yet.
    pub is_whole: bool,
    /// It has every value from after this position. It is 0 if there is no trail.
    pub begins_after: Position,
    /// The last write to each key: the position and ETag of its value, or none for a delete.
    pub last_writes: HashMap<Key, Option<(Position, String)>>,
}

impl Trail {
    pub fn new(dir: PathBuf) -> Trail {
        Trail { dir, waiting: Mutex::default(), writer: Arc::default(), copy_mark: OnceLock::new() }
    }

    /// Begins a restore, whose source is the copy. That is asked as any source is.
    pub fn begin_restore(&self, copy_mark: Mark) {
        self.copy_mark.get_or_init(|| copy_mark);
    }

    /// Begins to take notes of the history that continues from `mark`. With `is_afresh` it forgets
    /// those of earlier runs. No value that they copied is from after `reach`.
    pub async fn begin(&self, is_afresh: bool, reach: Position, mark: Option<Mark>) -> Result<()> {
        let begin = || {
            for name in [OLDER, NEWER].into_iter().filter(|_| is_afresh) {
                if_found(fs::remove_file(self.dir.join(name)))?;
            }
            let mut file = open(&self.dir, reach)?;
            // A run that finds nothing new notes no mark of its own.
            append(&mut file, mark.map(Line::Mark).as_slice())?;
            file.0.sync_data().map(|()| file)
        };
        let file = begin().with_context(|| self.cannot("write"))?;
        self.waiting.lock().reach = reach;
        *self.writer.lock().await = Some(Writer { dir: self.dir.clone(), file, mark });
        Ok(())
    }

    /// The copy has no value from after this position.
    pub fn reach(&self) -> Position {
        self.waiting.lock().reach
    }

    /// Comes between reading from the source and acting on that. It fails unless the source has the
    /// same history as before.
    pub async fn confirm(&self, source: &Client) -> Result<()> {
        self.commit(source, None).await
    }

    /// Like [`Trail::confirm`], before a key's copy is given this value, or is deleted.
    pub async fn note(&self, source: &Client, key: &Key, value: Option<&Info>) -> Result<()> {
        let Key { bucket, key } = key.clone();
        let line = match value {
            Some(info) => Line::Put(bucket, key, info.position.unwrap_or(0), info.etag.clone()),
            None => Line::Delete(bucket, key),
        };
        self.commit(source, Some(line)).await
    }

    async fn commit(&self, source: &Client, note: Option<Line>) -> Result<()> {
        if let Some(&mark) = self.copy_mark.get() {
            return history::confirm_restored_copy(source, mark).await;
        }
        let number = {
            let mut waiting = self.waiting.lock();
            let number = waiting.next;
            waiting.notes.insert(number, note);
            waiting.next += 1;
            number
        };
        let outcome = self.commit_waiting(source, number).await;
        self.waiting.lock().notes.remove(&number);
        outcome
    }

    /// Commits every note that waits, unless another caller has committed that with this number.
    async fn commit_waiting(&self, source: &Client, number: u64) -> Result<()> {
        let mut turn = self.writer.clone().lock_owned().await;
        let Some(earlier) = turn.as_ref().map(|writer| writer.mark) else { return Ok(()) };
        let (end, reach, mut lines) = {
            let waiting = self.waiting.lock();
            if !waiting.notes.contains_key(&number) {
                return Ok(());
            }
            (waiting.next, waiting.reach, Vec::from_iter(waiting.notes.values().flatten().cloned()))
        };
        // Each of these callers had its answer from the source before this question is put.
        let mark = history::confirm(source, earlier).await?;
        let position = |line: &Line| if let Line::Put(_, _, at, _) = line { *at } else { 0 };
        self.waiting.lock().reach = lines.iter().map(position).fold(reach, Position::max);
        if !lines.is_empty() || earlier != Some(mark) {
            lines.push(Line::Mark(mark));
            let written;
            (turn, written) = tokio::task::spawn_blocking(move || {
                let writer = turn.as_mut().expect("it was there above");
                let written = writer.write(&lines, reach).map(|()| writer.mark = Some(mark));
                (turn, written)
            })
            .await?;
            written.with_context(|| self.cannot("write"))?;
        }
        self.waiting.lock().notes.retain(|&number, _| number >= end);
        drop(turn);
        Ok(())
    }

    /// The last mark of earlier runs. There is none if they were of a version that took none.
    pub fn last_mark(&self) -> Result<Option<Mark>> {
        self.last_mark_before(Position::MAX)
    }

    pub fn last_mark_before(&self, position: Position) -> Result<Option<Mark>> {
        for name in [NEWER, OLDER] {
            let bytes = if_found(fs::read(self.dir.join(name)));
            let bytes = bytes.with_context(|| self.cannot("read"))?.unwrap_or_default();
            for line in bytes.rsplit(|&byte| byte == b'\n') {
                if let Ok(Line::Mark(mark)) = serde_json::from_slice(line)
                    && mark.position < position
                {
                    return Ok(Some(mark));
                }
            }
        }
        Ok(None)
    }

    pub fn recall(&self) -> Result<Recalled> {
        let recall = || {
            let (mut begins_after, mut last_writes) = (None, HashMap::new());
            for name in [OLDER, NEWER] {
                let Some(file) = if_found(File::open(self.dir.join(name)))? else { continue };
                for line in BufReader::new(file).split(b'\n') {
                    match serde_json::from_slice(&line?) {
                        Ok(Line::Reach(reach)) => _ = begins_after.get_or_insert(reach),
                        Ok(Line::Put(bucket, key, position, etag)) => {
                            last_writes.insert(Key { bucket, key }, Some((position, etag)));
                        }
                        Ok(Line::Delete(bucket, key)) => {
                            last_writes.insert(Key { bucket, key }, None);
                        }
                        Ok(Line::Mark(_)) => {}
                        // A note was cut short, so its write was not made.
                        Err(_) => {}
                    }
                }
            }
            let (is_kept, begins_after) = (begins_after.is_some(), begins_after.unwrap_or(0));
            let is_whole = is_kept && !self.dir.join(OLDER).try_exists()?;
            io::Result::Ok(Recalled { is_kept, is_whole, begins_after, last_writes })
        };
        recall().with_context(|| self.cannot("read"))
    }

    fn cannot(&self, verb: &str) -> String {
        format!("cannot {verb} {}", self.dir.join(NEWER).display())
    }
}

impl Writer {
    /// It blocks on the disk.
    fn write(&mut self, lines: &[Line], reach: Position) -> io::Result<()> {
        if self.file.1 >= FILE_BYTES {
            if_found(fs::rename(self.dir.join(NEWER), self.dir.join(OLDER)))?;
            self.file = open(&self.dir, reach)?;
        }
        append(&mut self.file, lines)?;
        self.file.0.sync_data()
    }
}

fn open(dir: &Path, reach: Position) -> io::Result<(File, u64)> {
    let file = File::options().create(true).append(true).open(dir.join(NEWER))?;
    let len = file.metadata()?.len();
    let mut file = (file, len);
    append(&mut file, &[Line::Reach(reach)])?;
    File::open(dir)?.sync_all()?;
    Ok(file)
}

/// The newline comes first, so that a line that was cut short does not spoil the next.
fn append((file, len): &mut (File, u64), lines: &[Line]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for line in lines {
        bytes.push(b'\n');
        serde_json::to_writer(&mut bytes, line)?;
    }
    *len += bytes.len() as u64;
    file.write_all(&bytes)
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
