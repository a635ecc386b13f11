//! Taking back what was set aside, and files that have come back.
//!
//! A round first lists `shares/` and the next few of the directories in it, then looks again at each
//! segment whose listing is incomplete, and then reads each layer that is set aside.
//! A layer is held again only once it has been verified
//! and synced, since whoever copied its file back may not have done that.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_core::model::ids::PackId;

use super::catalog::Catalog;
use super::names::{self, Directory, Kind, Listed};
use super::recover::examine;
use super::segment::{Doubt, Extent, Segment, SegmentId};
use super::{DIR, ShareStore};
use crate::{Result, StoreError};

/// With I/O errors in this many segments at once, the fault is in the disk and not in the files.
/// The server then stops, since it could not keep its word on the shares that it has yet to try.
const MAX_FAILING_SEGMENTS: usize = 16;

/// The most extents that one step looks at, and the most files that it has open.
const STEP_EXTENTS: usize = 4096;
const STEP_FILES: usize = 8;

/// A round lists further directories until they have had this many names. Each counts for at
/// least the second number, so that empty ones are bounded too.
const ROUND_NAMES: usize = 1024;
const LEAST_NAMES: usize = 8;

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
    LayersAfter(Option<Extent>),
}

/// The outcome of a step of [`ShareStore::recheck`].
#[derive(Debug, Default)]
pub struct Rechecked {
    /// The packs of which more may be held or set aside than before.
    pub packs: Vec<PackId>,
    /// Whether the step was the last of its round.
    pub ends_round: bool,
}

pub fn check_failing(catalog: &mut Catalog) -> Result<()> {
    match catalog.quarantine.count_failing(&catalog.ledger) {
        ..MAX_FAILING_SEGMENTS => Ok(()),
        files => Err(StoreError::Failed(format!(
            "{files} files under {DIR}/ are missing or cannot be read; none was removed, so check \
             the disk, its mount and the files' permissions, and start the server again"
        ))),
    }
}

impl ShareStore {
    /// Does a bounded step of looking for shares that can be held again, going round for ever. It
    /// fails if many files cannot be read, or if another server's have appeared.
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

    /// Lets go of the damaged segments that were kept for what they might contain. The caller
    /// knows that it holds all that it should. In memory.
    pub fn release_damaged(&self) {
        let Catalog { quarantine, ledger, .. } = &mut *self.catalog.lock();
        let damaged: Vec<_> = quarantine.damaged_segments().collect();
        damaged.into_iter().for_each(|id| quarantine.end_listing(ledger, id));
    }

    pub(super) fn check_health(&self) -> Result<()> {
        check_failing(&mut self.catalog.lock())
    }

    /// Holds whatever is set aside and can be held.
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

    /// Enters the segments that have appeared, and sets aside what is in those that have vanished.
    /// The scrub would notice the latter too, but on a large disk only after weeks.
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
            names += listed.map_or(0, |listed| listed.files.len()).max(LEAST_NAMES);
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
            // A later round tries again, and meanwhile the scrub sets aside what is out of reach.
            Err(StoreError::Failed(_)) => Ok(None),
            listed => listed.map(Some),
        }
    }

    fn compare(&self, directory: Directory, listed: &Listed) -> Result<()> {
        let present: BTreeSet<_> = listed.named(Kind::Segment).collect();
        for &name in present.iter().filter(|&&name| !self.files.is_known(name)) {
            let mut catalog = self.catalog.lock();
            let id = catalog.ledger.next_id();
            self.files.enter(id, name);
            catalog.enter_segment(id);
        }
        for (name, id) in self.files.known_in(directory) {
            // One that was begun after the listing opens without trouble.
            if !present.contains(&name) && self.catalog.lock().ledger.holds_any(id) {
                self.visit(id)?;
            }
        }
        Ok(())
    }

    fn next_incomplete(&self, last: SegmentId) -> Option<SegmentId> {
        self.catalog.lock().quarantine.incomplete_after(last)
    }

    /// Sets aside the extents that a segment now turns out to have, and returns their packs.
    fn examine_again(&self, id: SegmentId) -> Result<Vec<PackId>> {
        let mut examined = examine(&self.files, id)?;
        // A file without a footer may still be being copied, however cleanly it ends.
        if !examined.has_footer {
            examined.doubt.get_or_insert(Doubt::Damaged);
        }
        let mut catalog = self.catalog.lock();
        let found = catalog.enter_listing(id, &examined);
        if examined.has_footer && catalog.ledger.account(id).is_some() {
            catalog.hints.want(id, &examined.listing);
        }
        found.iter().for_each(|&extent| catalog.enter_unverified(extent));
        Ok(found.iter().map(|extent| extent.pack).collect())
    }

    /// Tries the extents after `last`, and returns the packs that gained. It leaves `last` at the
    /// last extent that it tried, or `None` if that was the last of all.
    fn take_back_some(&self, last: &mut Option<Extent>) -> Result<Vec<PackId>> {
        let page: Vec<_> =
            self.catalog.lock().quarantine.extents_after(*last).take(STEP_EXTENTS).collect();
        let (mut packs, mut read_bytes, mut opened) = (Vec::new(), 0, BTreeMap::new());
        for extent in &page {
            if read_bytes > self.options.step_bytes || opened.len() == STEP_FILES {
                return Ok(packs);
            }
            *last = Some(*extent);
            if !self.catalog.lock().could_take_back(extent) {
                continue;
            }
            let id = extent.segment;
            let reopen = || Reopened { segment: self.files.open(id).ok(), is_synced: false };
            let reopened = opened.entry(id).or_insert_with(reopen);
            read_bytes += reopened.segment.as_ref().map_or(0, |_| extent.stored_bytes());
            if self.verify(reopened, extent)? && self.catalog.lock().take_back(extent) {
                packs.push(extent.pack);
            }
        }
        last.take_if(|_| page.len() < STEP_EXTENTS);
        Ok(packs)
    }

    /// Whether an extent is sound and durable.
    fn verify(&self, reopened: &mut Reopened, extent: &Extent) -> Result<bool> {
        let doubt = match reopened.segment.as_ref().map(|it| (it, it.read_extent(extent))) {
            None => Doubt::Unreadable,
            Some((_, Err(error))) => Doubt::from(&error),
            Some((segment, Ok(_))) => {
                if !std::mem::replace(&mut reopened.is_synced, true) {
                    segment.sync()?;
                    self.files.sync_path(segment.name.directory)?;
                    // The name may now belong to a copy of the file that readers have open.
                    self.files.evict(segment.id);
                }
                return Ok(true);
            }
        };
        let Catalog { quarantine, ledger, .. } = &mut *self.catalog.lock();
        quarantine.suspect(ledger, extent.segment, doubt);
        Ok(false)
    }
}

/// A segment that one step has tried to open.
struct Reopened {
    segment: Option<Segment>,
    is_synced: bool,
}
