//! Rebuilding the catalog from the segments.
//!
//! All is read before anything is written, so that a newer format, another server's files and a
//! disk that fails many reads are left untouched. Segments that were open are scanned, synced and
//! closed, and never added to again: a process that was killed leaves bytes that can be read but
//! are not yet durable.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use shardwright_core::flaws::Flaw;

use super::catalog::Catalog;
use super::files::Files;
use super::ledger::Ledger;
use super::names::{self, Kind, Name};
use super::progress::Mark;
use super::recheck::check_failing;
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

pub fn recover(files: &Files, options: ShareOptions) -> Result<(Catalog, Mark)> {
    files.disk.create_dir(DIR).map_err(|error| StoreError::io(DIR, error))?;
    let names = names::list(&*files.disk, files.owner)?;
    let named = |kind| names.iter().filter(move |it| it.0 == kind).map(|&(_, name)| name);
    let mark = named(Kind::Progress).filter_map(Mark::from_name).max().unwrap_or_default();
    let mut suspects: BTreeSet<Name> = named(Kind::Suspect).collect();

    let mut catalog = Catalog::new(Ledger::new(options, mark.0));
    let (mut extents, mut unverified, mut unfinished) = (Vec::new(), Vec::new(), Vec::new());
    for name in named(Kind::Segment) {
        let id = catalog.enter_segment(files, name);
        let examined = examine(files, id)?;
        if examined.doubt == Some(Doubt::Unreadable) {
            let path = name.path(files.owner, Kind::Segment);
            tracing::warn!(path, "a file of shares cannot be read, and is kept as it is");
        }
        let found = catalog.enter_listing(id, &examined);
        check_failing(&mut catalog)?;
        if suspects.remove(&name) {
            catalog.ledger.doom(id);
            catalog.ledger.mark_suspect(id);
            unverified.extend(found);
        } else {
            extents.extend(found);
        }
        if !examined.has_footer {
            unfinished.push((id, examined));
        }
    }

    for (id, examined) in unfinished {
        finish(files, &mut catalog.ledger, id, &examined)?;
    }
    // These markers have outlived their segments. One that returns is verified in any case.
    suspects.iter().try_for_each(|name| files.unlink(&name.path(files.owner, Kind::Suspect)))?;
    files.sync_names()?;
    files.disk.sync_dir("").map_err(|error| StoreError::sync(DIR, error))?;
    catalog.ledger.written_bytes = 0;
    let (held, rest) = prefixes(extents);
    catalog.hold_all(held);
    unverified.into_iter().chain(rest).for_each(|extent| catalog.enter_unverified(extent));
    Ok((catalog, mark))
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
fn finish(files: &Files, ledger: &mut Ledger, id: SegmentId, examined: &Examined) -> Result<()> {
    if examined.doubt.is_some() && examined.listing == Listing::default() {
        return Ok(());
    }
    let segment = files.open(id).map_err(|error| StoreError::io(DIR, error))?;
    segment.sync()?;
    if examined.doubt.is_none() {
        ledger.close(id, segment.write_footer(examined.size, &examined.listing)?);
    }
    Ok(())
}

/// Divides extents into those that make up a prefix of each pack's layers, and the rest.
///
/// Layers above a gap are among the rest. So is a layer with several copies, as after a crash in the
/// middle of reclaiming: it may have been stored again because one copy is rotten.
fn prefixes(mut found: Vec<Extent>) -> (Vec<Extent>, Vec<Extent>) {
    found.sort_unstable_by_key(|extent| (extent.pack, extent.layer));
    let (mut held, mut rest) = (Vec::<Extent>::with_capacity(found.len()), Vec::new());
    for copies in found.chunk_by(|a, b| (a.pack, a.layer) == (b.pack, b.layer)) {
        let level = held.last().filter(|below| below.pack == copies[0].pack).map(|below| below.top);
        match copies {
            &[only] if only.layer.checked_sub(1) == level => held.push(only),
            _ => rest.extend(copies),
        }
    }
    (held, rest)
}

/// Entering what is found on the disk, at the start or later.
impl Catalog {
    /// Enters a file as a closed segment, of which nothing is known yet.
    pub fn enter_segment(&mut self, files: &Files, name: Name) -> SegmentId {
        let id = self.ledger.next_id();
        files.enter(id, name);
        self.ledger.open(id, 0);
        self.quarantine.begin_listing(&mut self.ledger, id);
        self.ledger.close(id, 0);
        id
    }

    /// Books a look at a segment whose listing is incomplete, and returns the extents that are new.
    pub fn enter_listing(&mut self, id: SegmentId, examined: &Examined) -> Vec<Extent> {
        let Some(incomplete) = self.quarantine.incomplete_mut(id) else { return Vec::new() };
        let mut extents = examined.listing.extents.clone();
        extents.retain(|extent| !incomplete.found.contains(&extent.offset));
        if let Some(doubt) = examined.doubt {
            incomplete.doubt = doubt;
            incomplete.found.extend(extents.iter().map(|extent| extent.offset));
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
