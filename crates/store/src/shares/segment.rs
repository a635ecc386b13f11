//! The format of a segment: batches, then a footer once it is closed.
//!
//! ```text
//! batch  = frame(listing of the batch) | for each entry: block checksums, bytes
//! footer = frame(listing of the whole segment) | frame(offset of that listing: u64)
//! ```
//!
//! Nothing is aligned or padded. Layers lie outside the frames, and keep the checksums that they
//! arrived with. A footer is written only after everything before it is durable, so a restart
//! trusts a valid footer and reads nothing else. Without one, the batches are scanned and every
//! layer is verified. The last batch may be followed by zeros that fill up the block of a direct write.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::{Owner, PackId};
use shardwright_core::model::seal::{BLOCK_BYTES, Corrupt, Label, Sealed};
use shardwright_env::{DIRECT_BLOCK_BYTES, File};
use shardwright_erasure::Level;

use super::history::HistoryStamp;
use super::names::{Kind, Name};
use crate::frame::{self, Frame, HEADER_BYTES, Place};
use crate::{Result, StoreError};

const BATCH: u8 = b'B';
const SUMMARY: u8 = b'S';
const TRAILER: u8 = b'T';
const TRAILER_BYTES: u64 = HEADER_BYTES as u64 + 8;

/// If at most this many bytes lie between the wanted checksums and blocks, one read of all three is
/// cheaper than two reads.
const BRIDGE_BYTES: usize = 2 * BLOCK_BYTES;

/// A scan gives up after this many blocks that cannot be read, since each may take seconds.
const MAX_BAD_BLOCKS: usize = 8;

/// A segment's number in memory, valid until the next restart. Later segments have higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId(pub u32);

/// How a read of a segment failed. In either case it may contain layers that could not be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFailure {
    /// Part of the file is torn, corrupt or truncated.
    Damaged,
    /// Part of the file could not be read, and may be intact.
    Unreadable,
}

impl From<&io::Error> for ReadFailure {
    /// Only a wrong checksum or a short file proves damage. Any other error may be temporary.
    fn from(error: &io::Error) -> ReadFailure {
        let is_rotten = error.get_ref().is_some_and(|cause| cause.is::<Corrupt>());
        let is_short = error.kind() == io::ErrorKind::UnexpectedEof;
        if is_rotten || is_short { ReadFailure::Damaged } else { ReadFailure::Unreadable }
    }
}

/// Where one layer is stored. The entry also covers any empty layers that directly follow that
/// layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerEntry {
    pub pack: PackId,
    pub layer: Level,
    /// The last of the empty layers, or `layer` if there are none.
    pub top: Level,
    /// The length of the layer, without its checksums.
    pub len: u32,
    /// The offset in the segment of its checksums, which its bytes follow. In a batch's stored
    /// listing this counts from the end of the listing's frame.
    pub offset: u32,
    #[serde(skip)]
    pub segment: SegmentId,
}

impl LayerEntry {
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
    /// The sequence number of its latest append, or 0 if it has only volumes and reclaimed layers.
    pub progress: u64,
    pub entries: Vec<LayerEntry>,
    /// Its latest stamp. That is stored after the rest, and takes no byte if there is none.
    #[serde(skip)]
    pub history: Option<HistoryStamp>,
}

impl Listing {
    pub fn extend(&mut self, later: Listing) {
        self.progress = self.progress.max(later.progress);
        self.history = self.history.max(later.history);
        self.entries.extend(later.entries);
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let encoded = match self.history {
            Some(stamp) => postcard::to_stdvec(&(self, stamp)),
            None => postcard::to_stdvec(self),
        };
        encoded.expect("a listing can be encoded")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Listing> {
        let (listing, stamp) = postcard::take_from_bytes(bytes).ok()?;
        Some(Listing { history: postcard::from_bytes(stamp).ok(), ..listing })
    }

    fn encode(&self, place: Place, kind: u8) -> Vec<u8> {
        frame::encode(place, kind, &self.to_bytes())
    }

    /// Makes this the listing of `segment`, unless an entry reaches beyond `size` or is malformed.
    pub fn within(self, segment: SegmentId, size: u64) -> Option<Listing> {
        self.anchor(segment, 0).filter(|it| it.entries.iter().all(|entry| entry.end() <= size))
    }

    /// Converts offsets that count from `base` into offsets from the start of `segment`.
    fn anchor(mut self, segment: SegmentId, base: u64) -> Option<Listing> {
        for entry in &mut self.entries {
            entry.offset = u32::try_from(base + u64::from(entry.offset)).ok()?;
            entry.segment = segment;
        }
        self.entries.iter().all(|entry| entry.layer <= entry.top).then_some(self)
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

    fn label(&self, entry: &LayerEntry) -> Label {
        Label { pack: entry.pack, owner: self.owner, layer: entry.layer }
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
    /// disk no footer is written. A restart then has to scan the segment, but nothing is lost.
    pub fn write_footer(&self, size: u64, listing: &Listing) -> Result<u64> {
        let summary = listing.encode(self.place(size), SUMMARY);
        let trailer_offset = size + summary.len() as u64;
        let trailer = frame::encode(self.place(trailer_offset), TRAILER, &size.to_le_bytes());
        match self.write(size, &[&summary, &trailer]) {
            Ok(()) => self.sync_if_named().map(|_| trailer_offset + TRAILER_BYTES),
            Err(StoreError::Full) => self.truncate(size).map(|()| size),
            Err(error) => Err(error),
        }
    }

    pub fn write(&self, offset: u64, parts: &[&[u8]]) -> Result<()> {
        self.file.write_at(offset, parts).map_err(|error| StoreError::io(&self.path(), error))
    }

    pub fn write_direct(&self, offset: u64, parts: &[&[u8]]) -> Result<()> {
        self.file.write_direct(offset, parts).map_err(|error| StoreError::io(&self.path(), error))
    }

    pub fn truncate(&self, size: u64) -> Result<()> {
        let failed = |error| StoreError::Failed(format!("cutting {}: {error}", self.path()));
        self.file.truncate(size).map_err(failed)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync().map_err(|error| StoreError::sync(&self.path(), error))
    }

    /// Like [`Segment::sync`], but returns false if the file has been moved away, which says nothing
    /// against the disk.
    pub fn sync_if_named(&self) -> Result<bool> {
        match self.sync() {
            Err(StoreError::Damaged(_)) => Ok(false),
            synced => synced.map(|()| true),
        }
    }

    /// A run of whole blocks of an entry, verified.
    pub fn read_blocks(
        &self,
        entry: &LayerEntry,
        blocks: Range<usize>,
        read: impl Fn(&dyn File, u64, usize) -> io::Result<Vec<u8>>,
    ) -> io::Result<Sealed> {
        let read = |start: usize, len| {
            read(&*self.file, u64::from(entry.offset) + start as u64, len).map(Bytes::from)
        };
        let sums = Sealed::sums_len(blocks.start)..Sealed::sums_len(blocks.end);
        let start = Sealed::sums_len(entry.len as usize) + blocks.start;
        let sealed = if start - sums.end <= BRIDGE_BYTES {
            let both = read(sums.start, start + blocks.len() - sums.start)?;
            Sealed { bytes: both.slice(start - sums.start..), sums: both.slice(..sums.len()) }
        } else {
            Sealed { bytes: read(start, blocks.len())?, sums: read(sums.start, sums.len())? }
        };
        let verdict = sealed.open(self.label(entry), blocks.start);
        verdict.map_err(|corrupt| io::Error::new(io::ErrorKind::InvalidData, corrupt))?;
        Ok(sealed)
    }

    /// A whole entry, verified.
    pub fn read_entry(&self, entry: &LayerEntry) -> io::Result<Sealed> {
        self.read_blocks(entry, 0..entry.len as usize, |file, at, len| file.read_at(at, len))
    }

    /// The frame at `offset`, if it can be read and is sound.
    fn read_frame(&self, size: u64, offset: u64) -> Result<Option<Frame<Vec<u8>>>> {
        match frame::read(&*self.file, &self.path(), size, self.place(offset)) {
            Err(StoreError::Damaged(_) | StoreError::Unreadable(_) | StoreError::Failed(_)) => {
                Ok(None)
            }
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
        let listing = summary.and_then(|frame| Listing::from_bytes(&frame.body));
        Ok(listing.and_then(|listing| listing.within(self.id, offset)))
    }

    /// The listings of the batches in the first `size` bytes, if all of them are sound.
    pub fn read_batches(&self, size: u64) -> Result<Option<Listing>> {
        let mut all = Listing::default();
        let mut offset = 0;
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
        let listing = Listing::from_bytes(body)?.anchor(self.id, base)?;
        let end = listing.entries.last().map_or(base, LayerEntry::end);
        Some((listing, end))
    }

    /// Lists every entry whose bytes pass their checksums, and says why there may be others. A bad
    /// frame loses only its own batch, and a bad block only its own entry.
    pub fn scan(&self, size: u64) -> Result<(Listing, Option<ReadFailure>)> {
        let (bytes, is_all_read) = self.salvage(size.min(u32::MAX.into()) as usize);
        let path = self.path();
        let mut all = Listing::default();
        let mut offset = 0;
        let mut clean = true;
        while let Some(rest) = bytes.get(offset as usize..).filter(|rest| !rest.is_empty()) {
            let frame = frame::parse(rest, &path, self.place(offset))?;
            if let Some((mut listing, end)) = frame.and_then(|frame| self.batch(offset, frame)) {
                let listed = listing.entries.len();
                listing.entries.retain(|entry| self.is_sound(entry, &bytes));
                clean &= listing.entries.len() == listed;
                all.extend(listing);
                offset = end;
            } else if offset.next_multiple_of(DIRECT_BLOCK_BYTES) == size
                && rest.iter().all(|&it| it == 0)
            {
                break;
            } else {
                let skip = frame::find(&rest[1..], self.place(offset + 1));
                offset += 1 + skip.unwrap_or(rest.len()) as u64;
                clean = false;
            }
        }
        let failure = if is_all_read {
            (!clean).then_some(ReadFailure::Damaged)
        } else {
            Some(ReadFailure::Unreadable)
        };
        Ok((all, failure))
    }

    fn is_sound(&self, entry: &LayerEntry, segment: &Bytes) -> bool {
        entry.end() <= segment.len() as u64 && {
            let mut bytes = segment.slice(entry.offset as usize..entry.end() as usize);
            let sums = bytes.split_to(Sealed::sums_len(entry.len as usize));
            Sealed { bytes, sums }.open(self.label(entry), 0).is_ok()
        }
    }

    /// The file, with zeros for any blocks that cannot be read, and whether all of them could.
    fn salvage(&self, size: usize) -> (Bytes, bool) {
        if let Ok(bytes) = self.file.read_at(0, size) {
            return (bytes.into(), true);
        }
        let mut bytes = Vec::new();
        let mut bad_blocks = 0;
        while bytes.len() < size && bad_blocks < MAX_BAD_BLOCKS {
            let len = BLOCK_BYTES.min(size - bytes.len());
            let block = self.file.read_at(bytes.len() as u64, len);
            bad_blocks += usize::from(block.is_err());
            bytes.extend(block.unwrap_or_else(|_| vec![0; len]));
        }
        (bytes.into(), bad_blocks == 0)
    }
}
