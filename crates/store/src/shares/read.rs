//! Reading layers. Whatever is returned has been verified, and whatever fails is set aside.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::{Sealed, whole_blocks};
use shardwright_erasure::Level;

use super::files::is_transient;
use super::names::Kind;
use super::segment::{Doubt, Extent, Segment, SegmentId};
use super::{DIR, ShareStore};
use crate::{Result, StoreError};

/// The bytes are not in memory. [`ShareStore::read`] will wait for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the read would have to wait for the disk")]
pub struct WouldBlock;

fn no_blocks() -> Sealed {
    Sealed { bytes: Bytes::new(), sums: Bytes::new() }
}

impl ShareStore {
    /// The whole blocks of a layer that contain `range`, or `None` if it is not held. If they are
    /// damaged or unreadable, the layer and those above it are set aside, and the pack is noted as damaged.
    pub fn read(&self, pack: PackId, layer: Level, range: Range<usize>) -> Option<Sealed> {
        loop {
            let (extent, blocks) = self.locate(pack, layer, range.clone())?;
            if blocks.is_empty() {
                return Some(no_blocks());
            }
            let read = self.files.get(extent.segment).and_then(|segment| {
                segment.read_blocks(&extent, blocks, |file, at, len| file.read_at(at, len))
            });
            match read {
                Ok(sealed) => return Some(sealed),
                Err(error) if is_transient(&error) => return None,
                // The next turn finds it set aside, or in the place to which it has been moved.
                Err(error) => self.set_aside(&extent, &error),
            }
        }
    }

    /// Like [`ShareStore::read`], but in memory: for tasks to try before they hand the read to a
    /// thread. Any trouble is left for that thread to look into.
    pub fn read_cached(
        &self,
        pack: PackId,
        layer: Level,
        range: Range<usize>,
    ) -> Result<Option<Sealed>, WouldBlock> {
        let Some((extent, blocks)) = self.locate(pack, layer, range) else { return Ok(None) };
        if blocks.is_empty() {
            return Ok(Some(no_blocks()));
        }
        let segment = self.files.cached(extent.segment).ok_or(WouldBlock)?;
        let read = segment.read_blocks(&extent, blocks, |file, at, len| file.read_cached(at, len));
        read.map(Some).map_err(|_| WouldBlock)
    }

    fn locate(
        &self,
        pack: PackId,
        layer: Level,
        range: Range<usize>,
    ) -> Option<(Extent, Range<usize>)> {
        let extent = self.catalog.lock().find(pack, layer)?;
        let len = if extent.layer == layer { extent.len as usize } else { 0 };
        Some((extent, whole_blocks(range, len)))
    }

    fn set_aside(&self, extent: &Extent, error: &io::Error) {
        if !self.catalog.lock().set_aside(extent, Doubt::from(error)) {
            return;
        }
        // A rotten disk has millions, so after the first few they are logged ever more rarely.
        let so_far = self.damaged_layers.fetch_add(1, Ordering::Relaxed) + 1;
        if so_far < 16 || so_far.is_power_of_two() {
            let (pack, layer, path) =
                (extent.pack, extent.layer, self.files.path(extent.segment, Kind::Segment));
            tracing::warn!(%pack, layer, path, %error, so_far, "a stored layer is set aside");
        }
    }

    /// Opens a segment to go through it. If that fails, all that was held in it is set aside.
    pub(super) fn visit(&self, id: SegmentId) -> Result<Option<Segment>> {
        self.check_health()?;
        match self.files.open(id) {
            Ok(segment) => Ok(Some(segment)),
            Err(error) if is_transient(&error) => Err(StoreError::io(DIR, error)),
            Err(error) => {
                self.doom_and_list(id).iter().for_each(|extent| self.set_aside(extent, &error));
                Ok(None)
            }
        }
    }

    /// At least the extents that are held in a segment, last first. They come from its own
    /// listings, which saves keeping a second index in memory, and checks those listings too.
    pub(super) fn list(&self, segment: &Segment) -> Result<Vec<Extent>> {
        let account = self.catalog.lock().ledger.account(segment.id);
        let listing = match account {
            Some(account) if account.open => segment.read_batches(account.size)?,
            Some(account) => segment.read_footer(account.size)?,
            None => return Ok(Vec::new()),
        };
        listing.iter().try_for_each(|listing| self.compare_hint(segment.id, listing))?;
        let mut extents = listing.map_or_else(|| self.doom_and_list(segment.id), |it| it.extents);
        extents.sort_by_key(|extent| std::cmp::Reverse(extent.offset));
        Ok(extents)
    }

    /// The slow way to list a segment, for one that cannot speak for itself and so has to go.
    fn doom_and_list(&self, id: SegmentId) -> Vec<Extent> {
        self.catalog.lock().ledger.doom(id);
        if !self.catalog.lock().ledger.holds_any(id) {
            return Vec::new();
        }
        self.sweep(|extent| (extent.segment == id).then_some(extent))
    }

    /// A listed extent as it is now and its bytes, if it is still held and proves sound.
    pub(super) fn check(&self, segment: &Segment, listed: &Extent) -> Option<(Extent, Sealed)> {
        let extent = self.catalog.lock().current(listed)?;
        let read = segment.read_extent(&extent).inspect_err(|error| self.set_aside(&extent, error));
        Some((extent, read.ok()?))
    }
}
