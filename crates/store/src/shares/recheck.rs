//! Restoring quarantined layers that can be read again, and files that have come back.
//!
//! A round first lists `shares/` and a few of its subdirectories, then examines each incompletely
//! listed segment again, and then reads each quarantined layer. A layer is held again only once it
//! has been verified and synced, since whoever copied its file back may not have synced it.
//!
//! A known name may come to mean another file, so a segment that is not as it was recorded is
//! listed again.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use shardwright_core::model::ids::PackId;

use super::names::{self, Directory, Kind, Listed};
use super::origin::Origin;
use super::quarantine::Incomplete;
use super::reclaim::Reclaimer;
use super::recover::examine;
use super::segment::{LayerEntry, ReadFailure, Segment, SegmentId};
use super::share_index::ShareIndex;
use super::{DIR, ShareStore};
use crate::{Result, StoreError};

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
    /// The last id that was given out at the start. Files with later ones have appeared since.
    last_at_start: SegmentId,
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

impl ShareStore {
    /// Does a bounded step of looking for shares that can be held again. Rounds repeat for ever. It
    /// fails if the disk does ([`health`](super::health)), or if another server's files have appeared.
    pub fn recheck(&self) -> Result<Rechecked> {
        let Rechecker { stage, listed, last_at_start } = &mut *self.rechecker.lock();
        self.unless_failed(|| {
            self.check_health()?;
            if let Stage::Directory = stage {
                self.files.disk.guard_names();
                self.discover(listed)?;
                *stage = Stage::SegmentAfter(SegmentId::default());
            }
            let next = match *stage {
                Stage::SegmentAfter(last) => self.next_incomplete(last),
                _ => None,
            };
            if let Some(id) = next {
                *stage = Stage::SegmentAfter(id);
                let packs = self.examine_again(id, id > *last_at_start)?;
                return Ok(Rechecked { packs, ends_round: false });
            }
            let mut last = if let Stage::LayersAfter(last) = *stage { last } else { None };
            let packs = self.take_back_some(&mut last)?;
            *stage = if last.is_some() { Stage::LayersAfter(last) } else { Stage::Directory };
            Ok(Rechecked { packs, ends_round: last.is_none() })
        })
    }

    /// Lists the next few directories, as the beginning of a round does.
    pub fn look_for_files(&self) -> Result<()> {
        let listed = &mut self.rechecker.lock().listed;
        self.unless_failed(|| self.discover(listed))
    }

    /// Unpins the damaged segments that were kept in case they contained unlisted layers. Call this
    /// only when the server holds every share that it should. No I/O.
    pub fn release_damaged(&self) {
        let ShareIndex { quarantine, space, .. } = &mut *self.index.lock();
        let damaged: Vec<_> = quarantine.damaged_segments().collect();
        damaged.into_iter().for_each(|id| quarantine.end_listing(space, id));
    }

    /// Lets [`ShareStore::release_damaged`] release the files that seem to be half copied too. This is
    /// for a disk that is being emptied. No I/O.
    pub fn expect_no_files(&self) {
        self.index.lock().quarantine.expects_no_files = true;
    }

    pub(super) fn check_health(&self) -> Result<()> {
        let failing = self.index.lock().failing();
        self.health.check(&self.files, &failing)
    }

    /// Restores every quarantined layer that can be read and verified.
    pub(super) fn take_back_all(&self, step: &dyn Fn()) -> Result<()> {
        self.rechecker.lock().last_at_start = self.index.lock().space.last_id();
        let mut last = None;
        loop {
            step();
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
        // Another directory may have been linked or mounted here.
        if let Err(error) = self.files.claim(&top.directories)
            && error.kind() == ErrorKind::ResourceBusy
        {
            return Err(StoreError::io(DIR, error));
        }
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
        // One whose name is free was removed, which is not for the server to undo.
        for (name, path) in listed.displaced.iter().filter(|(name, _)| present.contains(name)) {
            self.take_up_displaced(*name, path);
        }
        for &name in present.iter().filter(|&&name| self.files.id(name).is_none()) {
            let mut index = self.index.lock();
            let id = index.space.next_id();
            self.files.enter(id, name);
            index.enter_segment(id);
            if !self.files.tags.is_made_here(name.tag) {
                index.quarantine.note_stranger(id);
            }
            for twin in self.files.twins(name) {
                let path = name.path(self.files.owner, Kind::Segment);
                tracing::warn!(path, "a file of shares is in two directories, and both are kept");
                [id, twin].into_iter().for_each(|id| index.quarantine.note_twin(id, name));
            }
        }
        for (name, id) in self.files.known_in(directory) {
            // The segment may only have been created after the listing. Opening it tells which.
            if !present.contains(&name) && self.index.lock().space.holds_any(id) {
                self.visit(id)?;
            } else if self.is_as_recorded(id).is_ok_and(|is_same| !is_same) {
                self.list_again(&mut self.reclaimer.lock(), id);
            }
        }
        Ok(())
    }

    /// Whether a closed segment's file is the one that was listed, as far as `stat` shows. A missing
    /// file passes, as does a segment that is open or that is still being listed.
    pub(super) fn is_as_recorded(&self, id: SegmentId) -> io::Result<bool> {
        let (size, stamp) = {
            let ShareIndex { space, quarantine, .. } = &*self.index.lock();
            match space.account(id).filter(|it| !it.open && quarantine.incomplete(id).is_none()) {
                Some(account) => (account.size, quarantine.stamp(id)),
                None => return Ok(true),
            }
        };
        match self.files.stamp(id) {
            Ok(now) => Ok(stamp.map_or(now.size == size, |stamp| now == stamp)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Whether all that can be read of a segment has been, and the file has not changed since.
    pub(super) fn is_wholly_read(&self, id: SegmentId) -> bool {
        let is_listed = self.index.lock().quarantine.incomplete(id).is_none();
        is_listed && self.is_as_recorded(id).unwrap_or(false)
    }

    /// Pins a segment until it has been examined again, and quarantines its layers until they have
    /// been verified. The `reclaimer`'s lock keeps it from being removed meanwhile.
    pub(super) fn list_again(&self, _reclaimer: &mut Reclaimer, id: SegmentId) {
        {
            let ShareIndex { space, quarantine, hints, .. } = &mut *self.index.lock();
            if space.account(id).is_none() {
                return;
            }
            quarantine.begin_listing(space, id);
            hints.forget(id);
        }
        let path = self.files.path(id, Kind::Segment);
        tracing::info!(path, "a file of shares is not as it was, and is checked again");
        for entry in self.evacuate_and_list(id) {
            let mut index = self.index.lock();
            index.set_aside(&entry, ReadFailure::Damaged);
            index.quarantine.note_unchecked(&entry);
        }
        self.files.evict(id);
    }

    fn next_incomplete(&self, last: SegmentId) -> Option<SegmentId> {
        self.index.lock().quarantine.incomplete_after(last)
    }

    /// Examines a segment again, quarantines any new entries until they are verified, and returns
    /// their packs.
    fn examine_again(&self, id: SegmentId, has_appeared: bool) -> Result<Vec<PackId>> {
        let (is_put_there, stalled_at) = {
            let index = self.index.lock();
            let is_waiting = |it: &Incomplete| it.is_arriving && it.failure == ReadFailure::Damaged;
            let is_waiting = index.quarantine.incomplete(id).is_some_and(is_waiting);
            (index.is_put_there(&self.files, id), index.quarantine.stamp(id).filter(|_| is_waiting))
        };
        if stalled_at.is_some() && self.files.stamp(id).ok() == stalled_at {
            return Ok(Vec::new());
        }
        let mut examined = examine(&self.files, id)?;
        if is_put_there || has_appeared && self.files.origin(id) != Origin::Own {
            examined.allow_for_copying();
        }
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
            if self.index.lock().could_release(entry) {
                let held: Vec<_> =
                    self.read_from_device(entry.pack)?.into_iter().map(|(held, _)| held).collect();
                read_bytes += held.iter().map(LayerEntry::stored_bytes).sum::<u64>();
                self.index.lock().release_copies(&held);
            }
            if !self.index.lock().could_take_back(entry) {
                continue;
            }
            let id = entry.segment;
            let uncached = |segment: &Segment| segment.file.drop_cache().is_ok();
            let reopen = || Reopened {
                segment: self.files.open(id).ok().filter(uncached),
                is_synced: false,
            };
            let reopened = opened.entry(id).or_insert_with(reopen);
            read_bytes += reopened.segment.as_ref().map_or(0, |_| entry.stored_bytes());
            if self.verify_entry(reopened, entry)? && self.index.lock().take_back(entry) {
                packs.push(entry.pack);
            }
        }
        last.take_if(|_| page.len() < STEP_ENTRIES);
        Ok(packs)
    }

    /// Verifies an entry's checksums and syncs its file. Returns whether the entry is intact.
    fn verify_entry(&self, reopened: &mut Reopened, entry: &LayerEntry) -> Result<bool> {
        let failure = match reopened.segment.as_ref().map(|it| (it, it.read_entry(entry))) {
            None => ReadFailure::Unreadable,
            Some((_, Err(error))) => ReadFailure::from(&error),
            Some((segment, Ok(_))) => {
                if !reopened.is_synced {
                    if !segment.sync_if_named()? {
                        return Ok(false);
                    }
                    reopened.is_synced = true;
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
        quarantine.note_failed_check(entry);
        Ok(false)
    }
}

/// A segment that one step has tried to open.
struct Reopened {
    segment: Option<Segment>,
    is_synced: bool,
}
