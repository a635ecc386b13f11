//! Rebuilding the catalog from the segments.
//!
//! All is read before anything is written, so that a newer format is left untouched. Segments
//! that were open are scanned, synced and closed, and never added to again: a process that was
//! killed leaves bytes that can be read but are not yet durable.

use std::cmp::Reverse;

use super::catalog::Catalog;
use super::files::{Files, is_transient};
use super::ledger::Ledger;
use super::progress::Mark;
use super::segment::{Extent, Listing, Segment, SegmentId};
use super::{DIR, ShareOptions};
use crate::{Result, StoreError};

/// A segment without a sound footer.
struct Unfinished {
    id: SegmentId,
    size: u64,
    listing: Listing,
    /// Nothing in it is torn or rotten.
    clean: bool,
}

pub fn recover(files: &Files, options: ShareOptions) -> Result<(Catalog, Mark)> {
    let failed = |error| StoreError::io(DIR, error);
    files.disk.create_dir(DIR).map_err(failed)?;
    let names = files.disk.list(DIR).map_err(failed)?;
    let mark = names.iter().filter_map(|name| Mark::from_name(name)).max().unwrap_or_default();

    let mut ledger = Ledger::new(options, mark.0);
    let (mut extents, mut unfinished) = (Vec::new(), Vec::new());
    for id in names.iter().filter_map(|name| SegmentId::from_name(name)) {
        let segment = open(files, id)?;
        let size = segment.file.size().map_err(|error| StoreError::io(&id.path(), error))?;
        let mut enter = |listing: &Listing| {
            ledger.open(id, 0);
            ledger.grow(id, size, listing);
            ledger.close(id, size);
            extents.extend_from_slice(&listing.extents);
        };
        if let Some(listing) = segment.read_footer(size)? {
            enter(&listing);
        } else {
            let (listing, clean) = segment.scan(size)?;
            enter(&listing);
            unfinished.push(Unfinished { id, size, listing, clean });
        }
    }

    for Unfinished { id, size, listing, clean } in unfinished {
        let segment = open(files, id)?;
        segment.sync()?;
        if clean {
            ledger.close(id, segment.write_footer(size, &listing)?);
        } else {
            ledger.doom(id);
        }
    }
    files.sync_names()?;
    files.disk.sync_dir("").map_err(|error| StoreError::sync(DIR, error))?;
    ledger.written_bytes = 0;
    let held = prefixes(files, &mut ledger, extents)?;
    Ok((Catalog::new(ledger, held), mark))
}

fn open(files: &Files, id: SegmentId) -> Result<Segment> {
    files.open(id).map_err(|error| StoreError::io(&id.path(), error))
}

/// The extents that make up the longest prefix of each pack's layers.
fn prefixes(files: &Files, ledger: &mut Ledger, mut found: Vec<Extent>) -> Result<Vec<Extent>> {
    found.sort_unstable_by_key(|it| (it.pack, it.layer, Reverse((it.top, it.segment, it.offset))));
    let mut held: Vec<Extent> = Vec::with_capacity(found.len());
    for copies in found.chunk_by(|a, b| (a.pack, a.layer) == (b.pack, b.layer)) {
        let Some(extent) = choose(files, ledger, copies)? else { continue };
        let below = held.last_mut().filter(|below| below.pack == extent.pack);
        match (below, extent.layer.checked_sub(1)) {
            (None, None) => {}
            // They overlap if empty layers were forgotten and then appended again.
            (Some(below), Some(needed)) if (needed..extent.top).contains(&below.top) => {
                below.top = needed;
            }
            _ => continue,
        }
        held.push(extent);
    }
    Ok(held)
}

/// The first sound copy. There are several after a crash in the middle of reclaiming, and where a
/// layer was stored again. That may be because one is rotten, so in this rare case they are read.
fn choose(files: &Files, ledger: &mut Ledger, copies: &[Extent]) -> Result<Option<Extent>> {
    if let &[only] = copies {
        return Ok(Some(only));
    }
    for copy in copies {
        match open(files, copy.segment)?.read_extent(copy) {
            Ok(_) => return Ok(Some(*copy)),
            Err(error) if is_transient(&error) => return Err(StoreError::io(DIR, error)),
            Err(_) => ledger.doom(copy.segment),
        }
    }
    Ok(None)
}
