//! Rebuilding the share index from the segments, at start-up.
//!
//! Everything is read before anything is written. So nothing is changed if the files have a newer
//! format or belong to another server, or if the disk fails many reads. Segments that were open are
//! scanned, synced and closed, and never appended to again. The sync is needed because a killed
//! process leaves bytes that can be read but are not yet durable.
//!
//! A closed segment costs one `stat` if it has a hint, and otherwise a read of its footer.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use shardwright_core::flaws::Flaw;
use shardwright_env::Stamp;

use super::files::Files;
use super::health::Health;
use super::hints::{self, Hint, HintFile};
use super::names::{self, Directory, Kind, Name};
use super::progress::ProgressMark;
use super::scrub::Scrubber;
use super::segment::{LayerEntry, Listing, ReadFailure, SegmentId};
use super::share_index::ShareIndex;
use super::space::SpaceAccounting;
use super::{DIR, ShareOptions};
use crate::{Result, StoreError};

/// What could be learned of a segment from its file.
#[derive(Default)]
pub struct Examined {
    pub size: u64,
    /// The file's stamp before it was read.
    pub stamp: Option<Stamp>,
    /// See [`Incomplete::is_arriving`](super::quarantine::Incomplete::is_arriving).
    pub is_arriving: bool,
    pub listing: Listing,
    pub has_footer: bool,
    pub failure: Option<ReadFailure>,
}

impl Examined {
    /// Notes that somebody has put the file there, and may not have finished.
    pub fn allow_for_copying(&mut self) {
        self.is_arriving = self.stamp.is_some() && (self.size == 0 || self.failure.is_some());
        if self.is_arriving {
            self.failure.get_or_insert(ReadFailure::Damaged);
        }
    }
}

pub fn recover(
    files: &Files,
    health: &Health,
    options: ShareOptions,
    step: &dyn Fn(),
) -> Result<(ShareIndex, ProgressMark, Scrubber)> {
    files.disk.create_dir(DIR).map_err(|error| StoreError::io(DIR, error))?;
    let listed = names::list_all(&*files.disk, files.owner, |_| {
        step();
        false
    })?;
    files.claim(&listed.directories).map_err(|error| StoreError::io(DIR, error))?;
    let mark =
        listed.named(Kind::Progress).filter_map(ProgressMark::from_name).max().unwrap_or_default();
    let mut index = ShareIndex::new(SpaceAccounting::new(options, mark.0));

    // Ids are given in the order of the names' numbers, because the scrub's saved position relies
    // on that.
    let mut segments: Vec<_> = listed.named(Kind::Segment).collect();
    segments.sort_unstable_by_key(|name| (name.number, name.tag, name.directory));
    for &name in &segments {
        let id = index.space.next_id();
        files.enter(id, name);
        if !files.tags.is_made_here(name.tag) {
            index.quarantine.note_stranger(id);
        }
    }
    let alike = segments.chunk_by(|a, b| (a.number, a.tag) == (b.number, b.tag));
    for &name in alike.filter(|names| names.len() > 1).flatten() {
        index.quarantine.note_twin(files.id(name).expect("it has been entered"), name);
    }

    let suspects = listed.named(Kind::Suspect).map(|name| (name.number, name.tag)).collect();
    let mut found = Found { suspects, ..Found::default() };
    let hinted: BTreeSet<_> = listed.named(Kind::Hints).collect();
    let directories = [&listed.directories[..], &[Directory::TOP]].concat();
    for &directory in &directories {
        let has_hints = hinted.contains(&directory.first_name());
        let mut file = if has_hints { hints::load(files, directory)? } else { HintFile::default() };
        for (name, id) in files.known_in(directory) {
            step();
            found.add(files, &mut index, (name, id), file.hints.remove(&name))?;
            health.check(files, &index.failing())?;
        }
        index.hints.resize(directory, file.size, file.is_sound || !has_hints);
    }

    for (id, examined) in &found.unfinished {
        step();
        finish(files, &mut index, *id, examined)?;
    }
    // Remove markers whose segments are gone. If such a segment comes back, it is verified in any
    // case.
    let is_orphan = |name: &Name| !found.marked.contains(&(name.number, name.tag));
    for name in listed.named(Kind::Suspect).filter(is_orphan) {
        files.unlink(&name.path(files.owner, Kind::Suspect))?;
    }
    let mut places = listed.named(Kind::Scrub);
    let scrubber = Scrubber::resume(places.next(), &segments);
    places.try_for_each(|name| files.unlink(&name.path(files.owner, Kind::Scrub)))?;
    for &directory in &directories {
        step();
        files.sync_names(directory)?;
    }
    files.disk.sync_dir("").map_err(|error| StoreError::sync(DIR, error))?;

    index.space.written_bytes = 0;
    let rest = keep_prefixes(&mut found.held);
    rest.iter().for_each(|entry| index.space.release(entry));
    index.fill(found.held);
    found.unverified.into_iter().chain(rest).for_each(|entry| index.enter_unverified(entry));
    Ok((index, mark, scrubber))
}

/// What start-up has found so far.
#[derive(Default)]
struct Found {
    /// The number and tag of each `.suspect` marker. `marked` has those whose segments exist.
    suspects: BTreeSet<(u64, u64)>,
    marked: BTreeSet<(u64, u64)>,
    /// The entries that are accounted as held.
    held: Vec<LayerEntry>,
    unverified: Vec<LayerEntry>,
    unfinished: Vec<(SegmentId, Examined)>,
}

impl Found {
    fn add(
        &mut self,
        files: &Files,
        index: &mut ShareIndex,
        (name, id): (Name, SegmentId),
        hint: Option<Hint>,
    ) -> Result<()> {
        let is_suspect = self.suspects.contains(&(name.number, name.tag));
        if let Some(Hint { stamp, listing, info }) = hint.filter(|_| !is_suspect)
            && files.stamp(id).is_ok_and(|now| now == stamp)
            && let Some(listing) = listing.within(id, stamp.size)
        {
            index.space.enter_held(id, stamp.size, &listing);
            index.hints.enter(id, info);
            index.stamps.note_found(listing.history);
            self.held.extend(listing.entries);
            return Ok(());
        }
        index.enter_segment(id);
        let mut examined = examine(files, id)?;
        if index.is_put_there(files, id) {
            examined.allow_for_copying();
        }
        if examined.failure == Some(ReadFailure::Unreadable) {
            let path = name.path(files.owner, Kind::Segment);
            tracing::warn!(path, "a file of shares cannot be read, and is kept as it is");
        }
        let entries = index.enter_listing(id, &examined);
        if is_suspect {
            self.marked.insert((name.number, name.tag));
            index.space.evacuate(id);
            index.space.mark_suspect(id);
            self.unverified.extend(entries);
        } else {
            index.space.hold(id, &entries);
            self.held.extend(entries);
        }
        match examined.has_footer {
            true => index.hints.want(id, &examined.listing),
            false => self.unfinished.push((id, examined)),
        }
        Ok(())
    }
}

/// Lists a segment by its footer, or else by scanning it.
pub fn examine(files: &Files, id: SegmentId) -> Result<Examined> {
    let failed = |error: io::Error| {
        let path = files.path(id, Kind::Segment);
        tracing::debug!(path, %error, "a file of shares cannot be opened");
        // A missing file has no bytes to protect, and `recheck` finds it if it comes back.
        let is_missing = error.kind() == ErrorKind::NotFound;
        let failure = if is_missing { ReadFailure::Damaged } else { ReadFailure::Unreadable };
        Ok(Examined { failure: Some(failure), ..Examined::default() })
    };
    let (stamp, segment) = match files.stamp(id).and_then(|stamp| Ok((stamp, files.open(id)?))) {
        Ok(opened) => opened,
        Err(error) => return failed(error),
    };
    let size = stamp.size;
    let examined = Examined { size, stamp: Some(stamp), ..Examined::default() };
    if let Some(listing) = segment.read_footer(size)? {
        return Ok(Examined { listing, has_footer: true, ..examined });
    }
    if !Flaw::TrustCache.is_planted()
        && let Err(error) = segment.file.drop_cache()
    {
        return failed(error);
    }
    let (listing, failure) = segment.scan(size)?;
    Ok(Examined { listing, failure, ..examined })
}

/// Syncs a segment that has no footer, and gives it one if the scan found no damage. A file that
/// somebody has put there is not changed, since it may be a link to one that is still being written.
fn finish(files: &Files, index: &mut ShareIndex, id: SegmentId, examined: &Examined) -> Result<()> {
    if examined.failure.is_some() && examined.listing == Listing::default() {
        return Ok(());
    }
    let segment = files.open(id).map_err(|error| StoreError::io(DIR, error))?;
    segment.sync()?;
    let is_unchanged = files.stamp(id).ok() == examined.stamp;
    if examined.failure.is_none() && is_unchanged && !index.is_put_there(files, id) {
        index.quarantine.set_stamp(id, None);
        index.space.close(id, segment.write_footer(examined.size, &examined.listing)?);
        index.hints.want(id, &examined.listing);
    }
    Ok(())
}

/// Sorts entries, keeps those that make up a prefix of each pack's layers, and returns the rest,
/// which must be verified before they are held.
///
/// The rest are layers above a gap, and layers with several copies. A crash during reclaiming
/// leaves two good copies, but a layer may also have been stored again because one copy is corrupt.
fn keep_prefixes(found: &mut Vec<LayerEntry>) -> Vec<LayerEntry> {
    let key = |entry: &LayerEntry| (entry.pack, entry.layer);
    found.sort_unstable_by_key(key);
    let mut kept = 0;
    let mut next = 0;
    let mut rest = Vec::new();
    while let Some(&first) = found.get(next) {
        let copies = found[next..].iter().take_while(|it| key(it) == key(&first)).count();
        let below = found[..kept].last().filter(|below| below.pack == first.pack);
        if copies == 1 && first.layer.checked_sub(1) == below.map(|below| below.top) {
            found[kept] = first;
            kept += 1;
        } else {
            rest.extend(&found[next..next + copies]);
        }
        next += copies;
    }
    found.truncate(kept);
    rest
}

/// Adding what is found on the disk, at start-up or later.
impl ShareIndex {
    /// The segments that have given I/O errors, and are still pinned.
    pub fn failing(&mut self) -> Vec<SegmentId> {
        self.quarantine.failing(&self.space).iter().copied().collect()
    }

    /// Whether a segment's name shows that the server did not create the file where it is.
    pub fn is_put_there(&self, files: &Files, id: SegmentId) -> bool {
        self.quarantine.is_twin(id)
            || files.name(id).is_some_and(|name| files.tags.is_from_elsewhere(name.tag))
    }

    /// Adds a file as a closed segment that has not been listed yet.
    pub fn enter_segment(&mut self, id: SegmentId) {
        self.space.open(id, 0);
        self.quarantine.begin_listing(&mut self.space, id);
        self.space.close(id, 0);
    }

    /// Records the outcome of examining an incompletely listed segment, and returns its new
    /// entries.
    pub fn enter_listing(&mut self, id: SegmentId, examined: &Examined) -> Vec<LayerEntry> {
        let Some(incomplete) = self.quarantine.incomplete_mut(id) else { return Vec::new() };
        let mut entries = examined.listing.entries.clone();
        let key = |entry: &LayerEntry| (entry.pack, entry.layer, entry.offset);
        entries.retain(|entry| !incomplete.found.contains(&key(entry)));
        if let Some(failure) = examined.failure {
            (incomplete.failure, incomplete.is_arriving) = (failure, examined.is_arriving);
            incomplete.found.extend(entries.iter().map(key));
        }
        self.stamps.note_found(examined.listing.history);
        let new = Listing { entries, ..examined.listing };
        let size = self.space.account(id).map_or(0, |it| it.size).max(examined.size);
        self.space.grow(id, size, &new);
        let is_plain = examined.has_footer && size == examined.size;
        self.quarantine.set_stamp(id, examined.stamp.filter(|_| !is_plain));
        match examined.failure {
            None => self.quarantine.end_listing(&mut self.space, id),
            Some(ReadFailure::Damaged) => self.space.evacuate(id),
            Some(failure) => self.quarantine.suspect(&mut self.space, id, failure),
        }
        new.entries
    }

    /// Quarantines a newly found entry until it is verified, or until the held copy of its layers is.
    pub fn enter_unverified(&mut self, entry: LayerEntry) {
        if self.current(&entry).is_none() {
            self.quarantine.insert(&mut self.space, entry);
        }
    }
}
