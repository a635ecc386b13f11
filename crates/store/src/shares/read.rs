//! Reading layers. Every byte that is returned has passed its checksum, and a layer that fails is
//! quarantined.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::{Sealed, whole_blocks};
use shardwright_erasure::Level;

use super::files::is_transient;
use super::names::Kind;
use super::segment::{LayerEntry, ReadFailure, Segment, SegmentId};
use super::{DIR, ShareStore};
use crate::{Result, StoreError};

/// The bytes are not in the page cache. [`ShareStore::read`] will wait for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the read would have to wait for the disk")]
pub struct WouldBlock;

fn no_blocks() -> Sealed {
    Sealed { bytes: Bytes::new(), sums: Bytes::new() }
}

impl ShareStore {
    /// The whole blocks of a layer that contain `range`, or `None` if it is not held. If they are
    /// damaged or unreadable, the layer and those above it are quarantined, and the pack is noted as damaged.
    pub fn read(&self, pack: PackId, layer: Level, range: Range<usize>) -> Option<Sealed> {
        loop {
            let (entry, blocks) = self.locate(pack, layer, range.clone())?;
            if blocks.is_empty() {
                return Some(no_blocks());
            }
            let read = self.files.get(entry.segment).and_then(|segment| {
                segment.read_blocks(&entry, blocks, |file, at, len| file.read_at(at, len))
            });
            match read {
                Ok(sealed) => return Some(sealed),
                Err(error) if is_transient(&error) => return None,
                // The next pass of the loop finds that the layer is quarantined, or has been moved.
                Err(error) => self.set_aside(&entry, &error),
            }
        }
    }

    /// Like [`ShareStore::read`], but only from the page cache. Tasks try this before they hand the
    /// read to a blocking thread. Any error is reported as [`WouldBlock`], for the blocking read to
    /// handle.
    pub fn read_cached(
        &self,
        pack: PackId,
        layer: Level,
        range: Range<usize>,
    ) -> Result<Option<Sealed>, WouldBlock> {
        let Some((entry, blocks)) = self.locate(pack, layer, range) else { return Ok(None) };
        if blocks.is_empty() {
            return Ok(Some(no_blocks()));
        }
        let segment = self.files.cached(entry.segment).ok_or(WouldBlock)?;
        let read = segment.read_blocks(&entry, blocks, |file, at, len| file.read_cached(at, len));
        read.map(Some).map_err(|_| WouldBlock)
    }

    fn locate(
        &self,
        pack: PackId,
        layer: Level,
        range: Range<usize>,
    ) -> Option<(LayerEntry, Range<usize>)> {
        let entry = self.index.lock().find(pack, layer)?;
        let len = if entry.layer == layer { entry.len as usize } else { 0 };
        Some((entry, whole_blocks(range, len)))
    }

    pub(super) fn set_aside(&self, entry: &LayerEntry, error: &io::Error) {
        {
            let mut index = self.index.lock();
            if !index.set_aside(entry, ReadFailure::from(error)) {
                return;
            }
            index.quarantine.note_failed(entry.pack);
        }
        // A failing disk may have millions, so after the first 15 only every power of two is
        // logged.
        let so_far = self.damaged_layers.fetch_add(1, Ordering::Relaxed) + 1;
        if so_far < 16 || so_far.is_power_of_two() {
            let pack = entry.pack;
            let layer = entry.layer;
            let path = self.files.path(entry.segment, Kind::Segment);
            tracing::warn!(%pack, layer, path, %error, so_far, "a stored layer is set aside");
        }
    }

    /// Opens a segment for the scrub or for reclaiming. If that fails, all its layers are
    /// quarantined.
    pub(super) fn visit(&self, id: SegmentId) -> Result<Option<Segment>> {
        self.check_health()?;
        match self.files.open(id) {
            Ok(segment) => Ok(Some(segment)),
            Err(error) if is_transient(&error) => Err(StoreError::io(DIR, error)),
            Err(error) => {
                self.evacuate_and_list(id).iter().for_each(|entry| self.set_aside(entry, &error));
                Ok(None)
            }
        }
    }

    /// A segment's entries, last first, including those that are no longer held. They are read from
    /// the segment's own listings, which saves keeping a second index in memory, and verifies the
    /// listings too.
    pub(super) fn list(&self, segment: &Segment) -> Result<Vec<LayerEntry>> {
        let account = self.index.lock().space.account(segment.id);
        let listing = match account {
            Some(account) if account.open => segment.read_batches(account.size)?,
            Some(account) => segment.read_footer(account.size)?,
            None => return Ok(Vec::new()),
        };
        listing.iter().try_for_each(|listing| self.compare_hint(segment.id, listing))?;
        let mut entries =
            listing.map_or_else(|| self.evacuate_and_list(segment.id), |it| it.entries);
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.offset));
        Ok(entries)
    }

    /// Lists a segment by scanning the whole index, which is slow. This is for a segment whose own
    /// listings cannot be read, so it is also marked for evacuation.
    pub(super) fn evacuate_and_list(&self, id: SegmentId) -> Vec<LayerEntry> {
        self.index.lock().space.evacuate(id);
        if !self.index.lock().space.holds_any(id) {
            return Vec::new();
        }
        self.scan_index(|entry| (entry.segment == id).then_some(entry))
    }

    /// Reads and verifies a listed entry, if it is still held. Returns its current version and its
    /// bytes.
    pub(super) fn check(
        &self,
        segment: &Segment,
        listed: &LayerEntry,
    ) -> Option<(LayerEntry, Sealed)> {
        let entry = self.index.lock().current(listed)?;
        let read = segment.read_entry(&entry).inspect_err(|error| self.set_aside(&entry, error));
        Some((entry, read.ok()?))
    }
}
