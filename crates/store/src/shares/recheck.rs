//! Restoring quarantined layers that can be read again, and files that have come back.
//!
//! A round first lists `shares/` and a few of its subdirectories, then examines each incompletely
//! listed segment again, and then reads each quarantined layer. A layer is held again only once it
//! has been verified and synced, since whoever copied its file back may not have synced it.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_core::model::ids::PackId;

use super::names::{self, Directory, Kind, Listed};
use super::recover::examine;
use super::segment::{LayerEntry, ReadFailure, Segment, SegmentId};
use super::share_index::ShareIndex;
use super::{DIR, ShareStore};
use crate::{Result, StoreError};

/// With I/O errors in this many segments at once, the disk itself is taken to be failing. The
/// server then stops, since the shares that it still reports are probably unreadable too.
const MAX_FAILING_SEGMENTS: usize = 16;

/// The most entries that one step looks at, and the most files that it has open.
const STEP_ENTRIES: usize = 4096;
const STEP_FILES: usize = 8;

/// A round stops listing directories once it has seen this many names. Each directory counts as at
/// least [`MIN_NAMES`], so that the number of empty ones is bounded too.
const ROUND_NAMES: usize = 1024;
const MIN_NAMES: usize = 8;

#[derive(Default)]
pub struct Rechecker {
    stage: Stage,
    /// The directory that was listed last.
    listed: Directory,
}

/// What a round does next.
#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Directory,
    SegmentAfter(SegmentId),
    LayersAfter(Option<LayerEntry>),
}

/// The outcome of a step of [`ShareStore::recheck`].
#[derive(Debug, Default)]
pub struct Rechecked {
    /// The packs that may have gained held or quarantined layers.
    pub packs: Vec<PackId>,
    /// Whether the step was the last of its round.
    pub ends_round: bool,
}

pub fn check_failing(index: &mut ShareIndex) -> Result<()> {
    match index.quarantine.count_failing(&index.space) {
        ..MAX_FAILING_SEGMENTS => Ok(()),
        files => Err(StoreError::Failed(format!(
            "{files} files under {DIR}/ are missing or cannot be read; none was removed, so check \
             the disk, its mount and the files' permissions, and start the server again"
        ))),
    }
}

impl ShareStore {
    /// Does a bounded step of looking for shares that can be held again. Rounds repeat for ever. It
    /// fails if 16 files cannot be read, or if another server's files have appeared.
    pub fn recheck(&self) -> Result<Rechecked> {
        let Rechecker { stage, listed } = &mut *self.rechecker.lock();
        self.unless_failed(|| {
            self.check_health()?;
            if let Stage::Directory = stage {
                self.discover(listed)?;
                *stage = Stage::SegmentAfter(SegmentId::default());
            }
            let next = match *stage {
                Stage::SegmentAfter(last) => self.next_incomplete(last),
                _ => None,
            };
            if let Some(id) = next {
                *stage = Stage::SegmentAfter(id);
                return Ok(Rechecked { packs: self.examine_again(id)?, ends_round: false });
            }
            let mut last = if let Stage::LayersAfter(last) = *stage { last } else { None };
            let packs = self.take_back_some(&mut last)?;
            *stage = if last.is_some() { Stage::LayersAfter(last) } else { Stage::Directory };
            Ok(Rechecked { packs, ends_round: last.is_none() })
        })
    }

    /// Unpins the damaged segments that were kept in case they contained unlisted layers. Call this
    /// only when the server holds every share that it should. No I/O.
    pub fn release_damaged(&self) {
        let ShareIndex { quarantine, space, .. } = &mut *self.index.lock();
        let damaged: Vec<_> = quarantine.damaged_segments().collect();
        damaged.into_iter().for_each(|id| quarantine.end_listing(space, id));
    }

    pub(super) fn check_health(&self) -> Result<()> {
        check_failing(&mut self.index.lock())
    }

    /// Restores every quarantined layer that can be read and verified.
    pub(super) fn take_back_all(&self) -> Result<()> {
        let mut last = None;
        loop {
            self.take_back_some(&mut last)?;
            self.check_health()?;
            if last.is_none() {
                return Ok(());
            }
        }
    }

    /// Adds the segments that have appeared, and quarantines the layers of those that have
    /// vanished. The scrub would notice a missing file too, but on a large disk only after weeks.
    fn discover(&self, last: &mut Directory) -> Result<()> {
        let Some(top) = self.try_list(Directory::TOP)? else { return Ok(()) };
        self.compare(Directory::TOP, &top)?;
        let mut directories = [&top.directories[..], &self.files.directories()].concat();
        directories.retain(|&directory| directory != Directory::TOP);
        directories.sort_unstable_by_key(|&directory| (directory <= *last, directory));
        directories.dedup();
        let mut names = 0;
        for directory in directories {
            let listed = match top.directories.binary_search(&directory) {
                Ok(_) => self.try_list(directory)?,
                Err(_) => Some(Listed::default()),
            };
            listed.iter().try_for_each(|listed| self.compare(directory, listed))?;
            names += listed.map_or(0, |listed| listed.files.len()).max(MIN_NAMES);
            *last = directory;
            if names >= ROUND_NAMES {
                break;
            }
        }
        Ok(())
    }

    fn try_list(&self, directory: Directory) -> Result<Option<Listed>> {
        match names::list(&*self.files.disk, self.files.owner, directory) {
            // The directory is missing, and so is every file that was in it.
            Err(StoreError::Damaged(_)) => Ok(Some(Listed::default())),
            // A later round tries again. Meanwhile the scrub quarantines any layer that it cannot
            // read.
            Err(StoreError::Failed(_)) => Ok(None),
            listed => listed.map(Some),
        }
    }

    fn compare(&self, directory: Directory, listed: &Listed) -> Result<()> {
        let present: BTreeSet<_> = listed.named(Kind::Segment).collect();
        for &name in present.iter().filter(|&&name| !self.files.is_known(name)) {
            let mut index = self.index.lock();
            let id = index.space.next_id();
            self.files.enter(id, name);
            index.enter_segment(id);
        }
        for (name, id) in self.files.known_in(directory) {
            // The segment may only have been created after the listing. Opening it tells which.
            if !present.contains(&name) && self.index.lock().space.holds_any(id) {
                self.visit(id)?;
            }
        }
        Ok(())
    }

    fn next_incomplete(&self, last: SegmentId) -> Option<SegmentId> {
        self.index.lock().quarantine.incomplete_after(last)
    }

    /// Examines a segment again, quarantines any new entries until they are verified, and returns
    /// their packs.
    fn examine_again(&self, id: SegmentId) -> Result<Vec<PackId>> {
        let mut examined = examine(&self.files, id)?;
        // Somebody may still be copying a file that has no footer, even if its last batch is whole.
        if !examined.has_footer {
            examined.failure.get_or_insert(ReadFailure::Damaged);
        }
        let mut index = self.index.lock();
        let found = index.enter_listing(id, &examined);
        if examined.has_footer && index.space.account(id).is_some() {
            index.hints.want(id, &examined.listing);
        }
        found.iter().for_each(|&entry| index.enter_unverified(entry));
        Ok(found.iter().map(|entry| entry.pack).collect())
    }

    /// Tries to restore the quarantined entries after `last`, and returns the packs that gained
    /// layers. It leaves `last` at the last entry that it tried, or at `None` if there are no more.
    fn take_back_some(&self, last: &mut Option<LayerEntry>) -> Result<Vec<PackId>> {
        let page: Vec<_> =
            self.index.lock().quarantine.entries_after(*last).take(STEP_ENTRIES).collect();
        let mut packs = Vec::new();
        let mut read_bytes = 0;
        let mut opened = BTreeMap::new();
        for entry in &page {
            if read_bytes > self.options.step_bytes || opened.len() == STEP_FILES {
                return Ok(packs);
            }
            *last = Some(*entry);
            if !self.index.lock().could_take_back(entry) {
                continue;
            }
            let id = entry.segment;
            let reopen = || Reopened { segment: self.files.open(id).ok(), is_synced: false };
            let reopened = opened.entry(id).or_insert_with(reopen);
            read_bytes += reopened.segment.as_ref().map_or(0, |_| entry.stored_bytes());
            if self.verify(reopened, entry)? && self.index.lock().take_back(entry) {
                packs.push(entry.pack);
            }
        }
        last.take_if(|_| page.len() < STEP_ENTRIES);
        Ok(packs)
    }

    /// Verifies an entry's checksums and syncs its file. Returns whether the entry is intact.
    fn verify(&self, reopened: &mut Reopened, entry: &LayerEntry) -> Result<bool> {
        let failure = match reopened.segment.as_ref().map(|it| (it, it.read_entry(entry))) {
            None => ReadFailure::Unreadable,
            Some((_, Err(error))) => ReadFailure::from(&error),
            Some((segment, Ok(_))) => {
                if !std::mem::replace(&mut reopened.is_synced, true) {
                    segment.sync()?;
                    self.files.sync_path(segment.name.directory)?;
                    // The file may have been replaced by a copy, while readers still have the old
                    // one open.
                    self.files.evict(segment.id);
                }
                return Ok(true);
            }
        };
        let ShareIndex { quarantine, space, .. } = &mut *self.index.lock();
        quarantine.suspect(space, entry.segment, failure);
        Ok(false)
    }
}

/// A segment that one step has tried to open.
struct Reopened {
    segment: Option<Segment>,
    is_synced: bool,
}
