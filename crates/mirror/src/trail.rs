//! A record of the mirror's latest writes to the copy, for a [restore](crate::restore).
//!
//! The copy alone does not show whether a value is an old one or the same bytes written again, nor
//! whether a missing key was deleted in the source or lost by the destination. So each write is noted
//! before it is made, as a line of JSON. The file is replaced when it is full, and one older file is kept.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_client::Position;

use crate::schedule::Key;

const OLDER: &str = "trail.old";
const NEWER: &str = "trail";
const FILE_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    /// No value that was copied before this line is from after this position.
    Reach(Position),
    /// A bucket and a key of the source, and the position and ETag of the value.
    Put(String, String, Position, String),
    Delete(String, String),
}

pub struct Trail {
    dir: PathBuf,
    /// The newer file and its length, once a run has begun. A restore notes nothing.
    file: Mutex<Option<(File, u64)>>,
}

/// What the trail says.
#[derive(Default)]
pub struct Recalled {
    /// It has every value from after this position. It is 0 if there is no trail.
    pub begins_after: Position,
    /// The last write to each key: the position and ETag of its value, or none for a delete.
    pub last_writes: HashMap<Key, Option<(Position, String)>>,
}

impl Trail {
    pub fn new(dir: PathBuf) -> Trail {
        Trail { dir, file: Mutex::default() }
    }

    /// Begins to take notes. With `is_afresh` it forgets those of earlier runs.
    pub fn begin(&self, is_afresh: bool, reach: Position) -> Result<()> {
        let begin = || {
            for name in [OLDER, NEWER].into_iter().filter(|_| is_afresh) {
                if_found(fs::remove_file(self.dir.join(name)))?;
            }
            open(&self.dir, reach)
        };
        *self.file.lock() = Some(begin().with_context(|| self.cannot("write"))?);
        Ok(())
    }

    /// Notes that a key's copy is about to get this value, or to be deleted.
    pub fn note(&self, key: &Key, value: Option<(Position, &str)>, reach: Position) -> Result<()> {
        let Key { bucket, key } = key.clone();
        let line = match value {
            Some((position, etag)) => Line::Put(bucket, key, position, etag.into()),
            None => Line::Delete(bucket, key),
        };
        let note = || {
            let mut file = self.file.lock();
            let Some(file) = file.as_mut() else { return Ok(()) };
            if file.1 >= FILE_BYTES {
                if_found(fs::rename(self.dir.join(NEWER), self.dir.join(OLDER)))?;
                *file = open(&self.dir, reach)?;
            }
            append(file, &line)
        };
        note().with_context(|| self.cannot("write"))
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
                        // A note was cut short, so its write was not made.
                        Err(_) => {}
                    }
                }
            }
            io::Result::Ok(Recalled { begins_after: begins_after.unwrap_or(0), last_writes })
        };
        recall().with_context(|| self.cannot("read"))
    }

    fn cannot(&self, verb: &str) -> String {
        format!("cannot {verb} {}", self.dir.join(NEWER).display())
    }
}

/// Makes the notes so far durable. It blocks on the disk.
pub fn sync(dir: &Path) -> io::Result<()> {
    for name in [OLDER, NEWER] {
        if_found(File::open(dir.join(name)))?.iter().try_for_each(File::sync_data)?;
    }
    Ok(())
}

fn open(dir: &Path, reach: Position) -> io::Result<(File, u64)> {
    let file = File::options().create(true).append(true).open(dir.join(NEWER))?;
    let len = file.metadata()?.len();
    let mut file = (file, len);
    append(&mut file, &Line::Reach(reach))?;
    Ok(file)
}

/// The newline comes first, so that a line that was cut short does not spoil the next.
fn append((file, len): &mut (File, u64), line: &Line) -> io::Result<()> {
    let mut bytes = vec![b'\n'];
    serde_json::to_writer(&mut bytes, line)?;
    *len += bytes.len() as u64;
    file.write_all(&bytes)
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
