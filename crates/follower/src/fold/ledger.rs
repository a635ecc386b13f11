//! The latest lines of a directory, by their keys. What is older takes a HEAD, or a read of the log.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use shardwright_client::{Client, LogLine, LogOp, LogScope, Position};
use shardwright_playlist::place::{Directory, directory_of};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::writes::{History, Put, Write, Writes};
use crate::LogPage;

/// Beyond this it forgets the older half.
const MOST_BYTES: usize = 48 << 20;
/// What a write takes, beside its key.
const WRITE_BYTES: usize = 320;
const MOST_WRITES_OF_A_KEY: usize = 128;
/// A read of the log is kept for the directory's other playlists, unless it has more lines.
const MOST_RECALLED: usize = 50_000;

/// What each key of a directory holds, and what it has lately held.
pub struct Ledger {
    client: Client,
    directory: Directory,
    lines: Mutex<Lines>,
    /// The position of the last line.
    heard: watch::Sender<Position>,
    /// The directories whose log is being read.
    turns: Mutex<HashMap<String, Weak<Semaphore>>>,
}

struct Lines {
    /// A key with no history has not been written after this.
    horizon: Position,
    /// Each has the count of its readers, and is not forgotten while it has any.
    keys: HashMap<String, (History, usize)>,
    bytes: usize,
    /// Counts the times that it has forgotten what a key holds.
    lapses: u64,
    /// The log has nothing before this, as far as is known.
    oldest: Option<Position>,
}

impl Lines {
    fn entry(&mut self, key: &str) -> &mut (History, usize) {
        self.bytes += WRITE_BYTES + key.len();
        let horizon = self.horizon;
        self.keys.entry(key.into()).or_insert_with(|| (History::new(horizon), 0))
    }

    fn history(&self, key: &str) -> History {
        self.keys.get(key).map_or_else(|| History::new(self.horizon), |it| it.0.clone())
    }

    /// Adds what came before a key's history, from one that is complete up to a position.
    fn extend(&mut self, key: &str, earlier: History, until: Position) {
        let count = earlier.writes.len();
        if (1..=MOST_WRITES_OF_A_KEY / 2).contains(&count) {
            self.bytes += (count - 1) * (WRITE_BYTES + key.len());
            let (known, _) = self.entry(key);
            if (earlier.after..=until).contains(&known.after) {
                earlier.writes.into_iter().for_each(|it| known.add(it));
                known.after = earlier.after;
            }
        }
    }

    fn make_room(&mut self, heard: Position) {
        while self.bytes > MOST_BYTES {
            let horizon = self.horizon + heard.saturating_sub(self.horizon).div_ceil(2);
            let mut bytes = 0;
            self.keys.retain(|key, (history, readers)| {
                if *readers == 0 {
                    history.forget(horizon);
                    bytes += history.writes.len() * (WRITE_BYTES + key.len());
                }
                *readers > 0 || !history.writes.is_empty() || history.after > horizon
            });
            (self.horizon, self.bytes, self.lapses) = (horizon, bytes, self.lapses + 1);
        }
    }
}

impl Ledger {
    /// It is to [hear](Ledger::hear) each line of the directory after a position.
    pub fn following(client: &Client, directory: Directory, after: Position) -> Ledger {
        let lines =
            Lines { horizon: after, keys: HashMap::new(), bytes: 0, lapses: 0, oldest: None };
        Ledger {
            client: client.clone(),
            directory,
            lines: lines.into(),
            heard: watch::Sender::new(after),
            turns: Mutex::default(),
        }
    }

    /// It hears nothing, and asks for each key once. So it serves for one look.
    pub fn still(client: &Client, directory: Directory) -> Ledger {
        Ledger::following(client, directory, Position::MAX)
    }

    /// Takes the next line.
    pub fn hear(&self, line: &LogLine) {
        let Some(key) = line.key.as_ref().filter(|it| self.covers(it)) else { return };
        if let Some(write) = Write::of(line) {
            let mut lines = self.lines.lock();
            lines.lapses += u64::from(matches!(write, Write::Other(_)));
            let (history, _) = lines.entry(key);
            history.add(write);
            if history.writes.len() > MOST_WRITES_OF_A_KEY {
                history.forget(history.writes[MOST_WRITES_OF_A_KEY / 2].position());
            }
            lines.make_room(line.position);
        }
        self.heard.send_replace(line.position);
    }

    /// The position of the last line that it has heard.
    pub fn position(&self) -> Position {
        *self.heard.borrow()
    }

    /// What a key holds.
    pub async fn find(&self, key: &str) -> Result<Option<Put>> {
        Ok(self.look(key).await?.last().cloned())
    }

    fn covers(&self, key: &str) -> bool {
        key.starts_with(&self.directory.prefix)
    }

    /// Waits for the line of a write in the directory.
    pub(super) async fn until_heard(&self, position: Position) {
        let _ = self.heard.subscribe().wait_for(|&it| it >= position).await;
    }

    pub(super) fn oldest(&self) -> Option<Position> {
        self.lines.lock().oldest
    }

    /// What it has heard of a key.
    pub(super) fn history(&self, key: &str) -> History {
        self.lines.lock().history(key)
    }

    /// The same, but it ends with what the key holds.
    pub(super) async fn look(&self, key: &str) -> Result<History> {
        let (mut history, lapses) = {
            let lines = self.lines.lock();
            (lines.history(key), lines.lapses)
        };
        if !history.writes.is_empty() {
            return Ok(history);
        }
        let bucket = &self.directory.bucket;
        let found = self.client.head_with_metadata(bucket, key).await;
        let found = found.with_context(|| format!("looking for {bucket}/{key}"))?;
        let put = found.and_then(|(info, _)| {
            let stored_s = info.modified_s.unwrap_or_default();
            Some(Put { position: info.position?, etag: info.etag, size: info.size, stored_s })
        });
        let write = put.map_or(Write::Delete(0), Write::Put);
        if self.covers(key) {
            self.until_heard(write.position()).await;
            let mut lines = self.lines.lock();
            if lines.lapses == lapses {
                lines.entry(key).0.add(write.clone());
            }
            history = lines.history(key);
            lines.make_room(self.position());
        }
        history.add(write);
        Ok(history)
    }

    /// Returns the position after which it has each line of that key.
    pub(super) fn add_reader(&self, key: &str) -> Position {
        let mut lines = self.lines.lock();
        let (history, readers) = lines.entry(key);
        *readers += 1;
        history.after
    }

    pub(super) fn remove_reader(&self, key: &str) {
        self.lines.lock().entry(key).1 -= 1;
    }

    /// A directory's playlists take turns at reading its log, since one read may serve them all.
    pub(super) async fn turn(&self, directory: &str) -> Result<OwnedSemaphorePermit> {
        let turn = {
            let mut turns = self.turns.lock();
            turns.retain(|_, it| it.strong_count() > 0);
            let known = turns.get(directory).and_then(Weak::upgrade);
            let turn = known.unwrap_or_else(|| Arc::new(Semaphore::new(1)));
            turns.insert(directory.into(), Arc::downgrade(&turn));
            turn
        };
        Ok(turn.acquire_owned().await?)
    }

    /// Completes histories from a position on, as far as the log still can. Their keys begin with `base`.
    pub(super) async fn recall(
        &self,
        writes: &mut Writes,
        base: &str,
        from: Position,
    ) -> Result<()> {
        let lapses = self.lines.lock().lapses;
        let until = writes.by_name.values().map(|it| it.after).max().unwrap_or_default();
        let mut directory = writes.by_name.keys().next().map_or("", |it| directory_of(it));
        while !writes.by_name.keys().all(|it| it.starts_with(directory)) {
            directory = directory_of(&directory[..directory.len() - 1]);
        }
        let (bucket, prefix) = (&self.directory.bucket, format!("{base}{directory}"));
        let scope = LogScope {
            bucket: Some(bucket.clone()),
            prefix: Some(prefix.clone()),
            ..LogScope::STORED
        };
        let (mut first, mut next, mut kept) = (from, from, Some(Vec::new()));
        while next <= until {
            let page = LogPage::read(&self.client, next, &scope).await;
            let (lines, is_at_end) =
                match page.with_context(|| format!("reading the log of {bucket}/{prefix}"))? {
                    LogPage::Lines { lines, is_at_end } => (lines, is_at_end),
                    LogPage::Trimmed { oldest } => {
                        (first, next, writes.oldest) = (oldest, oldest, Some(oldest));
                        kept = Some(Vec::new());
                        continue;
                    }
                };
            for line in lines {
                next = line.position + 1;
                kept.take_if(|it| it.len() >= MOST_RECALLED || line.op == LogOp::Recover);
                let write = Write::of(&line).filter(|_| line.position <= until);
                let Some((write, key)) = write.zip(line.key) else { continue };
                if let Some(history) =
                    key.strip_prefix(base).and_then(|it| writes.by_name.get_mut(it))
                    && !matches!(write, Write::Other(_))
                {
                    history.add(write.clone());
                }
                kept.iter_mut().for_each(|it| it.push((key.clone(), write.clone())));
            }
            if is_at_end {
                break;
            }
        }
        writes.by_name.values_mut().for_each(|it| it.after = it.after.min(first - 1));
        let mut histories = HashMap::new();
        for (key, write) in kept.into_iter().flatten().filter(|it| self.covers(&it.0)) {
            histories.entry(key).or_insert(History::new(first - 1)).add(write);
        }
        let mut lines = self.lines.lock();
        lines.oldest = lines.oldest.max(writes.oldest);
        if lines.lapses == lapses {
            histories.into_iter().for_each(|(key, history)| lines.extend(&key, history, until));
            lines.make_room(self.position());
        }
        Ok(())
    }
}
