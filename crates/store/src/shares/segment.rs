//! The format of a segment: batches, then a footer once it is closed.
//!
//! ```text
//! batch  = frame(listing of the batch) | for each extent: block sums, bytes
//! footer = frame(listing of the whole segment) | frame(offset of that listing: u64)
//! ```
//!
//! Nothing is aligned or padded. Layers lie outside the frames, under the sums that they came
//! with. A footer is written only after all before it is durable, so a valid one vouches for the
//! segment and a restart reads nothing else. Without one, the batches are scanned and every layer
//! is verified.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::{Owner, PackId};
use shardwright_core::model::seal::{BLOCK_BYTES, Corrupt, Label, Sealed};
use shardwright_env::File;
use shardwright_erasure::Level;

use super::names::{Kind, Name};
use crate::frame::{self, Frame, HEADER_BYTES, Place};
use crate::{Result, StoreError};

const BATCH: u8 = b'B';
const SUMMARY: u8 = b'S';
const TRAILER: u8 = b'T';
const TRAILER_BYTES: u64 = HEADER_BYTES as u64 + 8;

/// Reading over this many unwanted bytes is cheaper than a second call.
const BRIDGE_BYTES: usize = 2 * BLOCK_BYTES;

/// A scan gives up after this many blocks that cannot be read, since each may take seconds.
const MAX_BAD_BLOCKS: usize = 8;

/// A segment's number in memory, for one run. Later segments have higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId(pub u32);

/// Why a segment may contain layers that its listing lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Part of it is torn, rotten or cut off.
    Damaged,
    /// Part of it could not be read, and may be sound.
    Unreadable,
}

impl From<&io::Error> for Doubt {
    /// Only a checksum that does not match, or a file that ends too soon, says anything of the bytes.
    fn from(error: &io::Error) -> Doubt {
        let is_rotten = error.get_ref().is_some_and(|cause| cause.is::<Corrupt>());
        let is_short = error.kind() == io::ErrorKind::UnexpectedEof;
        if is_rotten || is_short { Doubt::Damaged } else { Doubt::Unreadable }
    }
}

/// One stored layer, and the empty layers that directly follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub pack: PackId,
    pub layer: Level,
    /// The last of the empty layers, or `layer` if there are none.
    pub top: Level,
    /// The length of the layer, without its sums.
    pub len: u32,
    /// Where its sums start. A batch's listing counts this from the end of its own frame.
    pub offset: u32,
    #[serde(skip)]
    pub segment: SegmentId,
}

impl Extent {
    pub fn stored_bytes(&self) -> u64 {
        u64::from(self.len) + Sealed::sums_len(self.len as usize) as u64
    }

    fn end(&self) -> u64 {
        u64::from(self.offset) + self.stored_bytes()
    }
}

/// What a batch or a whole segment contains.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The number of the latest append in it, or 0 if it has only copies.
    pub progress: u64,
    pub extents: Vec<Extent>,
}

impl Listing {
    pub fn extend(&mut self, later: Listing) {
        self.progress = self.progress.max(later.progress);
        self.extents.extend(later.extents);
    }

    fn encode(&self, place: Place, kind: u8) -> Vec<u8> {
        frame::encode(place, kind, &postcard::to_stdvec(self).expect("a listing can be encoded"))
    }

    /// The listing of a whole segment, if it is possible for one of this size.
    pub fn within(self, segment: SegmentId, size: u64) -> Option<Listing> {
        self.anchor(segment, 0).filter(|it| it.extents.iter().all(|extent| extent.end() <= size))
    }

    /// Makes its extents' offsets, which count from `base`, count from the start of `segment`.
    fn anchor(mut self, segment: SegmentId, base: u64) -> Option<Listing> {
        for extent in &mut self.extents {
            extent.offset = u32::try_from(base + u64::from(extent.offset)).ok()?;
            extent.segment = segment;
        }
        self.extents.iter().all(|extent| extent.layer <= extent.top).then_some(self)
    }
}

/// A segment's file.
#[derive(Clone)]
pub struct Segment {
    pub id: SegmentId,
    pub owner: Owner,
    pub name: Name,
    pub file: Arc<dyn File>,
}

impl Segment {
    pub fn path(&self) -> String {
        self.name.path(self.owner, Kind::Segment)
    }

    fn place(&self, offset: u64) -> Place {
        Place { owner: self.owner, file: self.name.tag.wrapping_add(self.name.number), offset }
    }

    fn label(&self, extent: &Extent) -> Label {
        Label { pack: extent.pack, owner: self.owner, layer: extent.layer }
    }

    /// The frame that starts a batch at `offset`, and its listing with offsets in the segment.
    pub fn batch_frame(&self, offset: u64, listing: Listing) -> (Vec<u8>, Listing) {
        let frame = listing.encode(self.place(offset), BATCH);
        let listing = listing.anchor(self.id, offset + frame.len() as u64);
        (frame, listing.expect("a segment is under 4 GiB"))
    }

    /// The length of the footer that would close a segment with this listing.
    pub fn footer_bytes(&self, listing: &Listing) -> u64 {
        listing.encode(self.place(0), SUMMARY).len() as u64 + TRAILER_BYTES
    }

    /// Closes a segment of `size` durable bytes with a footer, and returns its new size. On a full
    /// disk it goes without: that costs a restart some time, but loses nothing.
    pub fn write_footer(&self, size: u64, listing: &Listing) -> Result<u64> {
        let summary = listing.encode(self.place(size), SUMMARY);
        let trailer_offset = size + summary.len() as u64;
        let trailer = frame::encode(self.place(trailer_offset), TRAILER, &size.to_le_bytes());
        match self.write(size, &[&summary, &trailer]) {
            Ok(()) => self.sync().map(|()| trailer_offset + TRAILER_BYTES),
            Err(StoreError::Full) => self.truncate(size).map(|()| size),
            Err(error) => Err(error),
        }
    }

    pub fn write(&self, offset: u64, parts: &[&[u8]]) -> Result<()> {
        self.file.write_at(offset, parts).map_err(|error| StoreError::io(&self.path(), error))
    }

    pub fn truncate(&self, size: u64) -> Result<()> {
        let failed = |error| StoreError::Failed(format!("cutting {}: {error}", self.path()));
        self.file.truncate(size).map_err(failed)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync().map_err(|error| StoreError::sync(&self.path(), error))
    }

    /// A run of whole blocks of an extent, verified.
    pub fn read_blocks(
        &self,
        extent: &Extent,
        blocks: Range<usize>,
        read: impl Fn(&dyn File, u64, usize) -> io::Result<Vec<u8>>,
    ) -> io::Result<Sealed> {
        let read = |start: usize, len| {
            read(&*self.file, u64::from(extent.offset) + start as u64, len).map(Bytes::from)
        };
        let sums = Sealed::sums_len(blocks.start)..Sealed::sums_len(blocks.end);
        let start = Sealed::sums_len(extent.len as usize) + blocks.start;
        let sealed = if start - sums.end <= BRIDGE_BYTES {
            let both = read(sums.start, start + blocks.len() - sums.start)?;
            Sealed { bytes: both.slice(start - sums.start..), sums: both.slice(..sums.len()) }
        } else {
            Sealed { bytes: read(start, blocks.len())?, sums: read(sums.start, sums.len())? }
        };
        let verdict = sealed.open(self.label(extent), blocks.start);
        verdict.map_err(|corrupt| io::Error::new(io::ErrorKind::InvalidData, corrupt))?;
        Ok(sealed)
    }

    /// A whole extent, verified.
    pub fn read_extent(&self, extent: &Extent) -> io::Result<Sealed> {
        self.read_blocks(extent, 0..extent.len as usize, |file, at, len| file.read_at(at, len))
    }

    /// The frame at `offset`, if it can be read and is sound.
    fn read_frame(&self, size: u64, offset: u64) -> Result<Option<Frame<Vec<u8>>>> {
        match frame::read(&*self.file, &self.path(), size, self.place(offset)) {
            Err(StoreError::Damaged(_) | StoreError::Failed(_)) => Ok(None),
            outcome => outcome,
        }
    }

    /// The listing in the footer, if that is there and sound.
    pub fn read_footer(&self, size: u64) -> Result<Option<Listing>> {
        let Some(trailer_offset) = size.checked_sub(TRAILER_BYTES) else { return Ok(None) };
        let trailer = self.read_frame(size, trailer_offset)?.filter(|frame| frame.kind == TRAILER);
        let offset = trailer.and_then(|frame| frame.body.try_into().ok()).map(u64::from_le_bytes);
        let Some(offset) = offset else { return Ok(None) };
        let summary = self.read_frame(size, offset)?.filter(|frame| frame.kind == SUMMARY);
        let listing = summary.and_then(|frame| postcard::from_bytes::<Listing>(&frame.body).ok());
        Ok(listing.and_then(|listing| listing.within(self.id, offset)))
    }

    /// The listings of the batches in the first `size` bytes, if all of them are sound.
    pub fn read_batches(&self, size: u64) -> Result<Option<Listing>> {
        let (mut all, mut offset) = (Listing::default(), 0);
        while offset < size {
            let batch = self.read_frame(size, offset)?.and_then(|frame| self.batch(offset, frame));
            let Some((listing, end)) = batch else { return Ok(None) };
            all.extend(listing);
            offset = end;
        }
        Ok(Some(all))
    }

    /// The listing in the frame at `offset`, and where its batch ends.
    fn batch(&self, offset: u64, frame: Frame<impl AsRef<[u8]>>) -> Option<(Listing, u64)> {
        let body = (frame.kind == BATCH).then_some(frame.body.as_ref())?;
        let base = offset + (HEADER_BYTES + body.len()) as u64;
        let listing = postcard::from_bytes::<Listing>(body).ok()?.anchor(self.id, base)?;
        let end = listing.extents.last().map_or(base, Extent::end);
        Some((listing, end))
    }

    /// Lists every extent that is whole and sound, and says why if there may be others.
    /// A bad frame costs its own batch, and a bad block its own extent.
    pub fn scan(&self, size: u64) -> Result<(Listing, Option<Doubt>)> {
        let (bytes, is_all_read) = self.salvage(size.min(u32::MAX.into()) as usize);
        let path = self.path();
        let (mut all, mut offset, mut clean) = (Listing::default(), 0, true);
        while let Some(rest) = bytes.get(offset as usize..).filter(|rest| !rest.is_empty()) {
            let frame = frame::parse(rest, &path, self.place(offset))?;
            if let Some((mut listing, end)) = frame.and_then(|frame| self.batch(offset, frame)) {
                let listed = listing.extents.len();
                listing.extents.retain(|extent| self.is_sound(extent, &bytes));
                clean &= listing.extents.len() == listed;
                all.extend(listing);
                offset = end;
            } else {
                let skip = frame::find(&rest[1..], self.place(offset + 1));
                offset += 1 + skip.unwrap_or(rest.len()) as u64;
                clean = false;
            }
        }
        let doubt =
            if is_all_read { (!clean).then_some(Doubt::Damaged) } else { Some(Doubt::Unreadable) };
        Ok((all, doubt))
    }

    fn is_sound(&self, extent: &Extent, segment: &Bytes) -> bool {
        extent.end() <= segment.len() as u64 && {
            let mut bytes = segment.slice(extent.offset as usize..extent.end() as usize);
            let sums = bytes.split_to(Sealed::sums_len(extent.len as usize));
            Sealed { bytes, sums }.open(self.label(extent), 0).is_ok()
        }
    }

    /// The file, with zeros for any blocks that cannot be read, and whether all of them could.
    fn salvage(&self, size: usize) -> (Bytes, bool) {
        if let Ok(bytes) = self.file.read_at(0, size) {
            return (bytes.into(), true);
        }
        let (mut bytes, mut bad_blocks) = (Vec::new(), 0);
        while bytes.len() < size && bad_blocks < MAX_BAD_BLOCKS {
            let len = BLOCK_BYTES.min(size - bytes.len());
            let block = self.file.read_at(bytes.len() as u64, len);
            bad_blocks += usize::from(block.is_err());
            bytes.extend(block.unwrap_or_else(|_| vec![0; len]));
        }
        (bytes.into(), bad_blocks == 0)
    }
}
