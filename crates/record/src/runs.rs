//! Which of the files that a playlist lists are of its own run.
//!
//! An encoder may use its names again when it restarts. So a key may still hold the last run's file, or already the
//! next run's. Only the order of the writes tells them apart, and a file that it leaves in doubt gets no fingerprint.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use shardwright_client::{Client, LogLine, LogScope, Position};
use shardwright_follower::LogPage;
use shardwright_playlist::media::File;
use shardwright_playlist::place::directory_of;

use crate::entry::{Entry, Source};
use crate::files::{Found, find_all};

/// One version of a playlist.
pub struct Listing<'a> {
    pub client: &'a Client,
    pub source: &'a Source,
    pub position: Position,
    /// Its whole segments.
    pub files: Vec<&'a File>,
}

/// What the segments so far say of the run that the last of them is in.
#[derive(Default)]
struct Run {
    /// The positions of its oldest segment and its newest. Only those that are not in doubt count.
    span: Option<(Position, Position)>,
    /// Earlier runs have written up to here.
    floor: Position,
    /// Its numbers went back, so it has written its init segment anew.
    is_restart: bool,
}

impl Run {
    fn begin_another(&mut self, is_restart: bool) {
        let floor = self.span.map_or(self.floor, |it| it.1);
        *self = Run { span: None, floor, is_restart };
    }

    fn add(&mut self, position: Position) {
        let (oldest, newest) = self.span.unwrap_or((position, position));
        self.span = Some((oldest.min(position), newest.max(position)));
    }

    /// The oldest position that is known to be its own, or else the first that may be.
    fn start(&self) -> Position {
        self.span.map_or(self.floor + u64::from(self.is_restart), |it| it.0)
    }
}

/// The writes of a playlist and of its segments, from some position on.
#[derive(Default)]
struct Writes {
    from: Position,
    by_key: HashMap<String, Vec<LogLine>>,
}

impl Writes {
    /// Those of one key, strictly between two positions. `None` if the log has not been read there.
    fn between(&self, key: &str, after: Position, before: Position) -> Option<Vec<&LogLine>> {
        let all = self.by_key.get(key).into_iter().flatten();
        (self.from > 0 && self.from <= after + 1)
            .then(|| all.filter(|it| after < it.position && it.position < before).collect())
    }
}

/// A segment's own file, as it is stored.
fn own<'a>(entry: &Entry, found: &'a HashMap<File, Found>) -> Option<&'a Found> {
    found.get(&entry.whole().file).filter(|_| !entry.whole().is_gap)
}

fn position_of(found: &Found) -> Position {
    found.info.position.unwrap_or(Position::MAX)
}

impl Listing<'_> {
    /// Gives fingerprints to `new`, which follow `known`, and returns what was found. It looks at the last `depth`
    /// known segments that have one. A known entry with no list of fingerprints has been checked and published.
    ///
    /// The flag says whether any of those segments still showed where the run stands.
    pub async fn vouch(
        &self,
        known: &[Entry],
        depth: usize,
        new: &mut [Entry],
    ) -> Result<(HashMap<File, Found>, bool)> {
        let sound = known.iter().rev().filter(|it| it.fingerprints.first() != Some(&None));
        let anchors = sound.take(depth).map(|it| it.whole().file.clone());
        let files = new.iter().flat_map(|it| it.files(self.source)).chain(anchors).collect();
        let found = find_all(self.client, &self.source.bucket, files).await?;

        let (mut run, mut last) = (Run::default(), None::<&Entry>);
        let goes_back = |last: Option<&Entry>, entry: &Entry| {
            last.is_some_and(|it| entry.moment.sequence <= it.moment.sequence)
        };
        let mut is_last_sound = false;
        for entry in known {
            if entry.segment.breaks > 0 {
                run.begin_another(goes_back(last, entry));
            }
            let same = own(entry, &found).filter(|it| match entry.fingerprints.first() {
                Some(recorded) => recorded.as_ref() == Some(&it.fingerprint),
                None => position_of(it) < self.position,
            });
            same.iter().for_each(|it| run.add(position_of(it)));
            (last, is_last_sound) = (Some(entry), same.is_some());
        }
        let is_anchored = run.span.is_some();
        if let Some(first) = new.first().filter(|it| it.segment.breaks > 0) {
            run.begin_another(goes_back(last, first));
            is_last_sound = false;
        }

        let positions =
            Vec::from_iter(new.iter().filter_map(|it| own(it, &found)).map(position_of));
        let from = match run.span {
            None => positions.into_iter().filter(|&it| it >= run.start()).min(),
            Some((oldest, _)) => {
                let is_early = |it: &Position| !run.is_restart && (run.floor..oldest).contains(it);
                let has_late = positions.iter().any(|&it| it > self.position);
                positions.into_iter().filter(is_early).min().or(has_late.then_some(oldest))
            }
        };
        let writes = match from {
            Some(from) => self.read_writes(from).await?,
            None => Writes::default(),
        };
        let is_new = run.span.is_none();
        if is_new && let Some(position) = self.last_of_an_earlier_run(&writes) {
            run = Run { span: None, floor: run.floor.max(position), is_restart: true };
        }
        // What is older than the log may be of any run.
        let least = match (is_new, run.is_restart) {
            (true, _) => run.start().max(writes.from),
            (false, true) => run.start(),
            (false, false) => run.floor,
        };

        let mut doubted_map = last.and_then(|it| it.map_without_fingerprint()).cloned();
        for entry in new {
            let fingerprint = own(entry, &found).and_then(|stored| {
                let (file, position) = (&entry.whole().file, position_of(stored));
                let is_own = if position > self.position {
                    is_last_sound && self.has_overtaken(file, position, run.start(), &writes)
                } else {
                    // A front stores segments side by side, so those between two versions may have come in
                    // any order. After a restart, only one that the very next version lists is beyond doubt.
                    let until = if run.is_restart { self.position } else { run.start() };
                    let versions = writes.between(&self.source.key, position, until);
                    position >= least
                        && (position >= run.start() || versions.is_some_and(|it| it.is_empty()))
                };
                is_own.then(|| (position, stored.fingerprint.clone()))
            });
            is_last_sound = fingerprint.is_some();
            fingerprint.iter().for_each(|it| run.add(it.0));

            let map = entry.segment.map.as_ref().map(|it| &it.file);
            let lasting = |file: &File| {
                let stored = found.get(file)?;
                let position = position_of(stored);
                let is_old = is_new && run.is_restart && position <= run.floor
                    || doubted_map.as_ref() == Some(file) && position < run.start();
                let is_own = position < self.position && !(is_old && Some(file) == map);
                (is_own || self.source.is_copy(file)).then(|| stored.fingerprint.clone())
            };
            let (files, has_own) = (entry.files(self.source), !entry.whole().is_gap);
            let own = has_own.then(|| fingerprint.map(|it| it.1));
            entry.fingerprints =
                own.into_iter().chain(files[usize::from(has_own)..].iter().map(lasting)).collect();
            doubted_map = entry.map_without_fingerprint().cloned();
        }
        Ok((found, is_anchored))
    }

    /// Whether a file that is newer than the playlist is just its last segment, come late. The next run would have
    /// overwritten the segment before it first, or the playlist, or this segment itself.
    fn has_overtaken(&self, file: &File, at: Position, since: Position, writes: &Writes) -> bool {
        let is_unwritten =
            |key, after| writes.between(key, after, at).is_some_and(|it| it.is_empty());
        file.range.is_none()
            && self.files.last() == Some(&file)
            && is_unwritten(&file.name, since)
            && is_unwritten(&self.source.key, self.position)
    }

    /// A run writes each file once. So if a listed key has had other bytes, an earlier run wrote those.
    fn last_of_an_earlier_run(&self, writes: &Writes) -> Option<Position> {
        let replaced = |file: &&File| {
            let all = writes.by_key.get(&file.name).filter(|_| file.range.is_none())?;
            let mut all =
                all.iter().rev().filter(|it| it.position < self.position && it.etag.is_some());
            let listed = all.next()?;
            all.find(|it| it.etag != listed.etag).map(|it| it.position)
        };
        self.files.iter().filter_map(replaced).max()
    }

    async fn read_writes(&self, from: Position) -> Result<Writes> {
        let Source { bucket, key } = self.source;
        let keys: HashSet<_> = self.files.iter().map(|it| &it.name).chain([key]).collect();
        let mut directory = directory_of(key);
        while !keys.iter().all(|it| it.starts_with(directory)) {
            directory = directory_of(&directory[..directory.len() - 1]);
        }
        let scope = LogScope {
            bucket: Some(bucket.clone()),
            prefix: Some(directory.into()),
            ..LogScope::STORED
        };
        let (mut writes, mut next) = (Writes { from, ..Writes::default() }, from);
        loop {
            let page = LogPage::read(self.client, next, &scope).await;
            match page.with_context(|| format!("reading the log of {bucket}/{directory}"))? {
                LogPage::Trimmed { oldest } => (writes.from, next) = (oldest, oldest),
                LogPage::Lines { lines, is_at_end } => {
                    for line in lines {
                        next = line.position + 1;
                        if let Some(key) = line.key.clone().filter(|it| keys.contains(it)) {
                            writes.by_key.entry(key).or_default().push(line);
                        }
                    }
                    if is_at_end {
                        return Ok(writes);
                    }
                }
            }
        }
    }
}
