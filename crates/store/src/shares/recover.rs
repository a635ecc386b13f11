//! Rebuilding the catalog from the segments.
//!
//! All is read before anything is written, so that a newer format, another server's files and a
//! disk that fails many reads are left untouched. Segments that were open are scanned, synced and
//! closed, and never added to again: a process that was killed leaves bytes that can be read but
//! are not yet durable.
//!
//! A closed segment costs its name and its stamp if it has a hint, and otherwise a read of its footer.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use shardwright_core::flaws::Flaw;

use super::catalog::Catalog;
use super::files::Files;
use super::hints::{self, Hint, HintFile};
use super::ledger::Ledger;
use super::names::{self, Directory, Kind, Name};
use super::progress::Mark;
use super::recheck::check_failing;
use super::scrub::Scrubber;
use super::segment::{Doubt, Extent, Listing, SegmentId};
use super::{DIR, ShareOptions};
use crate::{Result, StoreError};

/// What could be learned of a segment from its file.
#[derive(Default)]
pub struct Examined {
    pub size: u64,
    pub listing: Listing,
    pub has_footer: bool,
    pub doubt: Option<Doubt>,
}

pub fn recover(files: &Files, options: ShareOptions) -> Result<(Catalog, Mark, Scrubber)> {
    files.disk.create_dir(DIR).map_err(|error| StoreError::io(DIR, error))?;
    let listed = names::list_all(&*files.disk, files.owner, |_| false)?;
    let mark = listed.named(Kind::Progress).filter_map(Mark::from_name).max().unwrap_or_default();
    let mut catalog = Catalog::new(Ledger::new(options, mark.0));

    // The scrub's saved place relies on ids that follow the numbers in the names.
    let mut segments: Vec<_> = listed.named(Kind::Segment).collect();
    segments.sort_unstable_by_key(|name| (name.number, name.tag, name.directory));
    segments.iter().for_each(|&name| files.enter(catalog.ledger.next_id(), name));

    let suspects = listed.named(Kind::Suspect).map(|name| (name.number, name.tag)).collect();
    let mut found = Found { suspects, ..Found::default() };
    let hinted: BTreeSet<_> = listed.named(Kind::Hints).collect();
    let directories = [&listed.directories[..], &[Directory::TOP]].concat();
    for &directory in &directories {
        let has_hints = hinted.contains(&directory.first_name());
        let mut file = if has_hints { hints::load(files, directory)? } else { HintFile::default() };
        for (name, id) in files.known_in(directory) {
            found.add(files, &mut catalog, (name, id), file.hints.remove(&name))?;
        }
        catalog.hints.resize(directory, file.size, file.is_sound || !has_hints);
    }

    for (id, examined) in &found.unfinished {
        finish(files, &mut catalog, *id, examined)?;
    }
    // These markers have outlived their segments. One that returns is verified in any case.
    let is_orphan = |name: &Name| !found.marked.contains(&(name.number, name.tag));
    for name in listed.named(Kind::Suspect).filter(is_orphan) {
        files.unlink(&name.path(files.owner, Kind::Suspect))?;
    }
    let mut places = listed.named(Kind::Scrub);
    let scrubber = Scrubber::resume(places.next(), &segments);
    places.try_for_each(|name| files.unlink(&name.path(files.owner, Kind::Scrub)))?;
    directories.iter().try_for_each(|&directory| files.sync_names(directory))?;
    files.disk.sync_dir("").map_err(|error| StoreError::sync(DIR, error))?;

    catalog.ledger.written_bytes = 0;
    let rest = keep_prefixes(&mut found.held);
    rest.iter().for_each(|extent| catalog.ledger.release(extent));
    catalog.fill(found.held);
    found.unverified.into_iter().chain(rest).for_each(|extent| catalog.enter_unverified(extent));
    Ok((catalog, mark, scrubber))
}

/// What a start has found so far.
#[derive(Default)]
struct Found {
    /// The numbers in the names of the markers, and of those among them whose segments exist.
    suspects: BTreeSet<(u64, u64)>,
    marked: BTreeSet<(u64, u64)>,
    /// The extents that the ledger counts as held.
    held: Vec<Extent>,
    unverified: Vec<Extent>,
    unfinished: Vec<(SegmentId, Examined)>,
}

impl Found {
    fn add(
        &mut self,
        files: &Files,
        catalog: &mut Catalog,
        (name, id): (Name, SegmentId),
        hint: Option<Hint>,
    ) -> Result<()> {
        let is_suspect = self.suspects.contains(&(name.number, name.tag));
        if let Some(Hint { stamp, listing, entry }) = hint.filter(|_| !is_suspect)
            && files.stamp(id).is_ok_and(|now| now == stamp)
            && let Some(listing) = listing.within(id, stamp.size)
        {
            catalog.ledger.enter_held(id, stamp.size, &listing);
            catalog.hints.enter(id, entry);
            self.held.extend(listing.extents);
            return Ok(());
        }
        catalog.enter_segment(id);
        let examined = examine(files, id)?;
        if examined.doubt == Some(Doubt::Unreadable) {
            let path = name.path(files.owner, Kind::Segment);
            tracing::warn!(path, "a file of shares cannot be read, and is kept as it is");
        }
        let extents = catalog.enter_listing(id, &examined);
        check_failing(catalog)?;
        if is_suspect {
            self.marked.insert((name.number, name.tag));
            catalog.ledger.doom(id);
            catalog.ledger.mark_suspect(id);
            self.unverified.extend(extents);
        } else {
            catalog.ledger.hold(id, &extents);
            self.held.extend(extents);
        }
        match examined.has_footer {
            true => catalog.hints.want(id, &examined.listing),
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
        // There is nothing to keep of a missing file, and if it comes back it is found again.
        let is_missing = error.kind() == ErrorKind::NotFound;
        let doubt = if is_missing { Doubt::Damaged } else { Doubt::Unreadable };
        Ok(Examined { doubt: Some(doubt), ..Examined::default() })
    };
    let (size, segment) = match files.open(id).and_then(|it| Ok((it.file.size()?, it))) {
        Ok(opened) => opened,
        Err(error) => return failed(error),
    };
    if let Some(listing) = segment.read_footer(size)? {
        return Ok(Examined { size, listing, has_footer: true, doubt: None });
    }
    if !Flaw::TrustCache.is_planted()
        && let Err(error) = segment.file.drop_cache()
    {
        return failed(error);
    }
    let (listing, doubt) = segment.scan(size)?;
    Ok(Examined { size, listing, has_footer: false, doubt })
}

/// Makes what was found in a segment without a footer durable, and closes it if that is everything.
fn finish(files: &Files, catalog: &mut Catalog, id: SegmentId, examined: &Examined) -> Result<()> {
    if examined.doubt.is_some() && examined.listing == Listing::default() {
        return Ok(());
    }
    let segment = files.open(id).map_err(|error| StoreError::io(DIR, error))?;
    segment.sync()?;
    if examined.doubt.is_none() {
        catalog.ledger.close(id, segment.write_footer(examined.size, &examined.listing)?);
        catalog.hints.want(id, &examined.listing);
    }
    Ok(())
}

/// Sorts extents, keeps those that make up a prefix of each pack's layers, and returns the rest.
///
/// Layers above a gap are among the rest. So is a layer with several copies, as after a crash in the
/// middle of reclaiming: it may have been stored again because one copy is rotten.
fn keep_prefixes(found: &mut Vec<Extent>) -> Vec<Extent> {
    let key = |extent: &Extent| (extent.pack, extent.layer);
    found.sort_unstable_by_key(key);
    let (mut kept, mut next, mut rest) = (0, 0, Vec::new());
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

/// Entering what is found on the disk, at the start or later.
impl Catalog {
    /// Enters a file as a closed segment, of which nothing is known yet.
    pub fn enter_segment(&mut self, id: SegmentId) {
        self.ledger.open(id, 0);
        self.quarantine.begin_listing(&mut self.ledger, id);
        self.ledger.close(id, 0);
    }

    /// Books a look at a segment whose listing is incomplete, and returns the extents that are new.
    pub fn enter_listing(&mut self, id: SegmentId, examined: &Examined) -> Vec<Extent> {
        let Some(incomplete) = self.quarantine.incomplete_mut(id) else { return Vec::new() };
        let mut extents = examined.listing.extents.clone();
        let key = |extent: &Extent| (extent.pack, extent.layer, extent.offset);
        extents.retain(|extent| !incomplete.found.contains(&key(extent)));
        if let Some(doubt) = examined.doubt {
            incomplete.doubt = doubt;
            incomplete.found.extend(extents.iter().map(key));
        }
        let new = Listing { progress: examined.listing.progress, extents };
        let size = self.ledger.account(id).map_or(0, |it| it.size).max(examined.size);
        self.ledger.grow(id, size, &new);
        match examined.doubt {
            None => self.quarantine.end_listing(&mut self.ledger, id),
            Some(Doubt::Damaged) => self.ledger.doom(id),
            Some(doubt) => self.quarantine.suspect(&mut self.ledger, id, doubt),
        }
        new.extents
    }

    /// Sets aside an extent that has been found, unless its layers are held already.
    pub fn enter_unverified(&mut self, extent: Extent) {
        if Some(extent.top) > self.level(extent.pack) {
            self.quarantine.insert(&mut self.ledger, extent);
        }
    }
}
