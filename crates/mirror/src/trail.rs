//! A durable record of what the mirror has acted on: its latest writes to the copy, and a mark of
//! the source's [history](crate::history) that covers them.
//!
//! The copy alone does not show a [restore](crate::restore) whether a value is an old one or the same
//! bytes written again, nor whether a missing key was deleted in the source or lost by the destination.
//! So each write is noted before it is made, as a line of JSON. Writes that wait together share one
//! question to the source and one sync. The file is replaced when it is full, and one older file is kept.
//! A third file lists the epochs that led to the last mark, including those that the mirror slept through.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_client::{Client, Info, LogLine, Mark, Position};

use crate::ledger::{Ledger, Stage};
use crate::schedule::Key;
use crate::state::{Known, Progress};
use crate::{history, state};

const OLDER: &str = "trail.old";
const NEWER: &str = "trail";
const EPOCHS: &str = "epochs";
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
    Stage(Stage),
    /// The log was read from one position to another, and these are its lines that name keys.
    Read(Position, Position, Vec<(Position, u32)>),
}

pub struct Trail {
    dir: PathBuf,
    waiting: Mutex<Waiting>,
    /// There is one once a run has begun. A restore notes nothing. The lock is held until the file is
    /// synced, even if the future that took it is dropped.
    writer: Arc<tokio::sync::Mutex<Option<Writer>>>,
    /// In a restore, the mark that the copy's history must continue from.
    copy_mark: OnceLock<Mark>,
    /// While there is one, it gets each new note too.
    pub ledger: Mutex<Option<Ledger>>,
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
    /// This run has pinned a mark, and no request for another has gone unanswered since.
    is_answered: bool,
    /// The last epoch that this run has listed.
    epoch: Option<u64>,
    /// The position in this run's last stage, if nothing has been noted since.
    staged: Option<Position>,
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
    /// Epochs that the source's history is known to have had.
    pub epochs: HashSet<String>,
    /// The first and last positions of the stretches of the log that were read.
    pub read: BTreeMap<Position, Position>,
    digests: HashMap<Position, u32>,
}

impl Recalled {
    /// Whether the mirror has read another line at this one's position.
    pub fn contradicts(&self, line: &LogLine) -> bool {
        let at = line.position;
        self.read.range(..=at).next_back().is_some_and(|(_, &last)| at <= last)
            && self.digests.get(&at).copied() != digest(line)
    }
}

fn digest(LogLine { bucket, key, etag, .. }: &LogLine) -> Option<u32> {
    let etag = etag.as_deref().unwrap_or_default();
    let md5 = Md5::digest(format!("{etag}/{}/{}", bucket.as_ref()?, key.as_ref()?));
    md5.first_chunk().copied().map(u32::from_le_bytes)
}

impl Trail {
    pub fn new(dir: PathBuf) -> Trail {
        let (waiting, writer, copy_mark, ledger) = Default::default();
        Trail { dir, waiting, writer, copy_mark, ledger }
    }

    /// Begins a restore, whose source is the copy. That is asked as any source is.
    pub fn begin_restore(&self, copy_mark: Mark) {
        self.copy_mark.get_or_init(|| copy_mark);
    }

    /// Begins to take notes of the history that continues from `mark`. With `is_afresh` it forgets
    /// those of earlier runs. No value that they copied is from after `reach`.
    pub async fn begin(&self, is_afresh: bool, reach: Position, mark: Option<Mark>) -> Result<()> {
        let begin = || {
            for name in [OLDER, NEWER, EPOCHS].into_iter().filter(|_| is_afresh) {
                if_found(fs::remove_file(self.dir.join(name)))?;
            }
            let mut file = open(&self.dir, reach)?;
            // A run that finds nothing new notes no mark of its own.
            append(&mut file, mark.map(Line::Mark).as_slice())?;
            file.0.sync_data().map(|()| file)
        };
        let file = begin().with_context(|| self.cannot("write"))?;
        self.waiting.lock().reach = reach;
        let dir = self.dir.clone();
        *self.writer.lock().await =
            Some(Writer { dir, file, mark, is_answered: false, epoch: None, staged: None });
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

    /// Like [`Trail::confirm`], after reading these lines of the log.
    pub async fn note_lines(&self, source: &Client, lines: &[LogLine]) -> Result<()> {
        let digests = lines.iter().filter_map(|line| Some((line.position, digest(line)?)));
        let ends = lines.first().zip(lines.last());
        let line = ends.map(|(from, to)| Line::Read(from.position, to.position, digests.collect()));
        self.commit(source, line).await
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
        let Some(writer) = turn.as_mut() else { return Ok(()) };
        let Writer { mark: earlier, epoch, .. } = *writer;
        let (end, reach, mut lines) = {
            let waiting = self.waiting.lock();
            if !waiting.notes.contains_key(&number) {
                return Ok(());
            }
            (waiting.next, waiting.reach, Vec::from_iter(waiting.notes.values().flatten().cloned()))
        };
        // Each of these callers had its answer from the source before this question is put.
        let was_answered = std::mem::take(&mut writer.is_answered);
        let mark = match was_answered {
            true => history::confirm_next(source, earlier).await?,
            false => history::confirm(source, earlier).await?,
        };
        writer.is_answered = was_answered || earlier != Some(mark);
        let epochs = match epoch == Some(mark.epoch) {
            true => None,
            false => Some(history::epochs_up_to(source, mark).await?),
        };
        let position = |line: &Line| if let Line::Put(_, _, at, _) = line { *at } else { 0 };
        self.waiting.lock().reach = lines.iter().map(position).fold(reach, Position::max);
        if !lines.is_empty() || earlier != Some(mark) || epochs.is_some() {
            if let Some(ledger) = self.ledger.lock().as_mut() {
                lines.iter().for_each(|line| line.enter_in(ledger));
            }
            lines.push(Line::Mark(mark));
            let written;
            (turn, written) = tokio::task::spawn_blocking(move || {
                let writer = turn.as_mut().expect("it was there above");
                let written = writer.write(&lines, reach, &epochs.unwrap_or_default());
                if written.is_ok() {
                    (writer.mark, writer.epoch) = (Some(mark), Some(mark.epoch));
                }
                (turn, written)
            })
            .await?;
            written.with_context(|| self.cannot("write"))?;
        }
        self.waiting.lock().notes.retain(|&number, _| number >= end);
        drop(turn);
        Ok(())
    }

    /// Whether a run has begun, and has not noted this stage yet.
    pub async fn lacks_stage(&self, complete: Position) -> bool {
        self.writer.lock().await.as_ref().is_some_and(|writer| writer.staged < Some(complete))
    }

    pub async fn note_stage(&self, stage: Stage) -> Result<()> {
        let (mut turn, reach) = (self.writer.clone().lock_owned().await, self.reach());
        let written = tokio::task::spawn_blocking(move || {
            let writer = turn.as_mut().expect("a run has begun");
            let written = writer.write(&[Line::Stage(stage)], reach, &[]);
            written.map(|()| writer.staged = Some(stage.complete))
        });
        written.await?.with_context(|| self.cannot("write"))
    }

    /// Keeps a [`Ledger`] until the copy is complete up to a position.
    pub async fn open_ledger(&self, known: &Known, done: &Progress, until: Position) -> Result<()> {
        let _turn = self.writer.lock().await;
        let mut ledger = self.read_ledger(known, done)?;
        ledger.until = until;
        *self.ledger.lock() = Some(ledger);
        Ok(())
    }

    pub fn read_ledger(&self, known: &Known, done: &Progress) -> Result<Ledger> {
        let mut ledger = Ledger::default();
        let read = self.read(|line| line.enter_in(&mut ledger));
        let (begins_after, is_whole) = read.with_context(|| self.cannot("read"))?;
        ledger.settle(known, done, (!is_whole).then(|| begins_after.unwrap_or(0)));
        Ok(ledger)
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
            let listed = if_found(fs::read_to_string(self.dir.join(EPOCHS)))?.unwrap_or_default();
            let epochs = HashSet::from_iter(listed.lines().map(String::from));
            let mut it = Recalled { epochs, ..Recalled::default() };
            let (begins_after, is_whole) = self.read(|line| match line {
                Line::Put(bucket, key, position, etag) => {
                    it.last_writes.insert(Key { bucket, key }, Some((position, etag)));
                }
                Line::Delete(bucket, key) => _ = it.last_writes.insert(Key { bucket, key }, None),
                Line::Mark(mark) => _ = it.epochs.insert(mark.epoch_name()),
                Line::Read(first, last, digests) => {
                    it.read.insert(first, last);
                    it.digests.extend(digests);
                }
                Line::Reach(_) | Line::Stage(_) => {}
            })?;
            let (is_kept, begins_after) = (begins_after.is_some(), begins_after.unwrap_or(0));
            io::Result::Ok(Recalled { is_kept, is_whole, begins_after, ..it })
        };
        recall().with_context(|| self.cannot("read"))
    }

    /// Visits every line. Returns the first reach, and whether the trail is there from its start.
    fn read(&self, mut visit: impl FnMut(Line)) -> io::Result<(Option<Position>, bool)> {
        let mut begins_after = None;
        for name in [OLDER, NEWER] {
            let Some(file) = if_found(File::open(self.dir.join(name)))? else { continue };
            for line in BufReader::new(file).split(b'\n') {
                match serde_json::from_slice(&line?) {
                    Ok(Line::Reach(reach)) => _ = begins_after.get_or_insert(reach),
                    Ok(line) => visit(line),
                    // A note was cut short, so its write was not made.
                    Err(_) => {}
                }
            }
        }
        Ok((begins_after, begins_after.is_some() && !self.dir.join(OLDER).try_exists()?))
    }

    fn cannot(&self, verb: &str) -> String {
        format!("cannot {verb} {}", self.dir.join(NEWER).display())
    }
}

impl Line {
    fn enter_in(&self, ledger: &mut Ledger) {
        let named = |bucket: &str, key: &str| Key { bucket: bucket.into(), key: key.into() };
        match self {
            Line::Reach(_) | Line::Read(..) => {}
            Line::Put(bucket, key, _, etag) => ledger.add_note(&named(bucket, key), Some(etag)),
            Line::Delete(bucket, key) => ledger.add_note(&named(bucket, key), None),
            Line::Mark(mark) => ledger.add_mark(mark.position),
            Line::Stage(stage) => ledger.add_stage(*stage),
        }
    }
}

impl Writer {
    /// It blocks on the disk.
    fn write(&mut self, lines: &[Line], reach: Position, epochs: &[String]) -> io::Result<()> {
        self.staged = None;
        if !epochs.is_empty() {
            state::replace(&self.dir, EPOCHS, epochs.join("\n").as_bytes())?;
        }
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
