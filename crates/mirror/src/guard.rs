//! Keeping the copy from following a source that has gone back.
//!
//! Between reading from the source and acting on that, the mirror has the source pin a [`Mark`] that
//! continues from its last, and stores it. Callers that wait together share one request and one sync.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardwright_client::{Client, Mark};
use tokio::sync::Mutex;

use crate::stores::Doubt;
use crate::{history, state};

const NAME: &str = "mark";
/// Earlier releases kept their marks in these files.
const OLD_NAMES: [&str; 2] = ["trail", "trail.old"];

#[derive(Serialize, Deserialize)]
struct Line {
    mark: Mark,
}

pub struct Guard {
    dir: PathBuf,
    /// How many callers have asked for a confirmation.
    asked: AtomicU64,
    /// There is one once a run has begun. The lock is held until the file is synced, even if the future
    /// that took it is dropped.
    stored: Arc<Mutex<Option<Stored>>>,
    /// The last mark that this run has stored.
    confirmed: Arc<parking_lot::Mutex<Option<Mark>>>,
}

#[derive(Clone, Copy)]
struct Stored {
    mark: Option<Mark>,
    /// It was taken after this many callers had asked.
    covers: u64,
}

impl Guard {
    pub fn new(dir: PathBuf) -> Guard {
        Guard { dir, asked: AtomicU64::new(0), stored: Arc::default(), confirmed: Arc::default() }
    }

    pub fn confirmed(&self) -> Option<Mark> {
        *self.confirmed.lock()
    }

    /// The last mark of earlier runs.
    pub fn last_mark(&self) -> Result<Option<Mark>> {
        let path = self.dir.join(NAME);
        let bytes = if_found(fs::read(&path));
        let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&bytes).ok().map(|Line { mark }| mark))
    }

    /// Fails with a [`Doubt`] if the state is from a release that left no marks in the copy.
    pub fn check_release(&self) -> Result<()> {
        let why = "the state directory is from a release before ef3e5266, and cannot show that it is \
                   current; one run of that release's mirror converts it";
        match OLD_NAMES.iter().any(|name| self.dir.join(name).exists()) {
            true => Err(Doubt(why.into()).into()),
            false => Ok(()),
        }
    }

    /// Begins to follow the history that continues from `mark`, or else whichever the source has.
    pub async fn begin(&self, mark: Option<Mark>) -> Result<()> {
        let begin = || {
            store(&self.dir, mark)?;
            OLD_NAMES.iter().try_for_each(|name| if_found(fs::remove_file(self.dir.join(name))))
        };
        begin().with_context(|| self.cannot_write())?;
        *self.stored.lock().await = Some(Stored { mark, covers: 0 });
        Ok(())
    }

    /// Fails unless the source has the same history as before.
    pub async fn confirm(&self, source: &Client) -> Result<()> {
        let earlier_callers = self.asked.fetch_add(1, Ordering::SeqCst);
        let mut turn = self.stored.clone().lock_owned().await;
        let Some(stored) = turn.filter(|stored| stored.covers <= earlier_callers) else {
            return Ok(());
        };
        // Each of these callers had its answer from the source before this question is put.
        let covers = self.asked.load(Ordering::SeqCst);
        let mark = Some(history::confirm(source, stored.mark).await?);
        let (dir, confirmed) = (self.dir.clone(), self.confirmed.clone());
        let written = tokio::task::spawn_blocking(move || {
            if mark != stored.mark {
                store(&dir, mark)?;
            }
            *confirmed.lock() = mark;
            *turn = Some(Stored { mark, covers });
            io::Result::Ok(())
        });
        written.await?.with_context(|| self.cannot_write())
    }

    fn cannot_write(&self) -> String {
        format!("cannot write the mark in {}", self.dir.display())
    }
}

fn store(dir: &std::path::Path, mark: Option<Mark>) -> io::Result<()> {
    state::replace(dir, NAME, &serde_json::to_vec(&mark.map(|mark| Line { mark }))?)
}

fn if_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
