//! The log's files. Each is a sequence of [frames](crate::frame): commits, and then, in all but the
//! newest, a link that says that another file follows.
//!
//! The newest is filled with zeros some way ahead. Most commits then overwrite blocks that exist,
//! and their sync has no length or allocation to record.

use std::sync::Arc;

use shardwright_core::model::ids::Owner;
use shardwright_env::{Disk, File};

use crate::frame::{self, HEADER_BYTES, Place};
use crate::{Result, StoreError};

pub const DIR: &str = "raft";

/// The kinds of frame.
pub const COMMIT: u8 = b'C';
pub const LINK: u8 = b'L';
/// Follows the last commit once that is durable. The next frame overwrites it.
pub const SYNCED: u8 = b'S';

/// How much of a reopened segment's end tells it from an older copy.
const END_BYTES: u64 = 1024;

pub fn path(number: u64) -> String {
    format!("{DIR}/{number:010}.log")
}

pub fn damaged(number: u64, why: &str) -> StoreError {
    StoreError::Damaged(format!("{}: {why}", path(number)))
}

/// The numbers of the segments that exist, in order.
pub fn list(disk: &dyn Disk) -> Result<Vec<u64>> {
    let names = disk.list(DIR).map_err(|error| StoreError::io(DIR, error))?;
    let number = |name: &String| name.strip_suffix(".log")?.parse().ok();
    let mut numbers: Vec<u64> = names.iter().filter_map(number).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

pub fn open(disk: &dyn Disk, number: u64) -> Result<Arc<dyn File>> {
    disk.open(&path(number)).map_err(failed(number))
}

pub fn read(file: &dyn File, number: u64, offset: u64, len: usize) -> Result<Vec<u8>> {
    file.read_at(offset, len).map_err(|error| StoreError::read(&path(number), error))
}

pub fn remove(disk: &dyn Disk, number: u64) -> Result<()> {
    disk.remove(&path(number)).map_err(failed(number))
}

pub fn sync(file: &dyn File, number: u64) -> Result<()> {
    file.sync().map_err(|error| StoreError::sync(&path(number), error))
}

pub fn sync_dir(disk: &dyn Disk, dir: &str) -> Result<()> {
    disk.sync_dir(dir).map_err(|error| StoreError::sync(DIR, error))
}

pub fn failed(number: u64) -> impl Fn(std::io::Error) -> StoreError {
    move |error| StoreError::io(&path(number), error)
}

/// What is remembered of a segment.
#[derive(Clone, Copy)]
pub struct Segment {
    pub owner: Owner,
    pub number: u64,
    /// Where its frames end.
    pub end: u64,
    pub file_bytes: u64,
    /// None of its entries above this index is still in the log.
    pub top_index: u64,
}

impl Segment {
    pub fn empty(owner: Owner, number: u64) -> Segment {
        Segment { owner, number, end: 0, file_bytes: 0, top_index: 0 }
    }

    pub fn place(&self, offset: u64) -> Place {
        Place { owner: self.owner, file: self.number, offset }
    }

    /// Checks about `bytes` of frames, from the one at `start`. Returns where it stopped.
    pub fn scrub(&self, disk: &dyn Disk, start: u64, bytes: u64) -> Result<u64> {
        let file = open(disk, self.number)?;
        let len = bytes.min(self.end - start) as usize;
        let chunk = read(&*file, self.number, start, len)?;
        let mut at = 0;
        while at < len {
            let place = self.place(start + at as u64);
            let body_len = match frame::parse(&chunk[at..], &path(self.number), place)? {
                Some(frame) => Some(frame.body.len()),
                // The frame may only extend beyond the chunk, so read it whole before calling it
                // bad.
                None => frame::read(&*file, &path(self.number), self.end, place)?
                    .map(|frame| frame.body.len()),
            };
            let bad = || damaged(self.number, &format!("a bad frame at {}", place.offset));
            at += HEADER_BYTES + body_len.ok_or_else(bad)?;
        }
        Ok(start + at as u64)
    }
}

/// The newest segment, open for writing.
pub struct Tip {
    pub segment: Segment,
    file: Arc<dyn File>,
    /// Bytes that an older copy lacks, with their offset: the last frame's header, or at first its end.
    last: Option<(u64, Vec<u8>)>,
}

impl Tip {
    /// Makes an empty segment with a durable name.
    pub fn create(disk: &dyn Disk, owner: Owner, number: u64) -> Result<Tip> {
        let file = disk.create(&path(number)).map_err(failed(number))?;
        sync_dir(disk, DIR)?;
        Ok(Tip { segment: Segment::empty(owner, number), file, last: None })
    }

    /// Makes a segment's frames durable, and zeroes the `torn_bytes` that follow them.
    pub fn reopen(disk: &dyn Disk, segment: Segment, torn_bytes: u64) -> Result<Tip> {
        // Recovery has just read the file, so its end is in memory.
        let (file, start) = (open(disk, segment.number)?, segment.end.saturating_sub(END_BYTES));
        let end = file.read_cached(start, (segment.end - start) as usize);
        let tip = Tip { segment, file, last: end.ok().map(|bytes| (start, bytes)) };
        tip.erase(torn_bytes)?;
        sync(&*tip.file, segment.number)?;
        Ok(tip)
    }

    /// Appends a frame and syncs it. If that lengthens the file and `zeros_end` is not 0, the file
    /// is padded with zeros up to `zeros_end`, and at least far enough for [`Tip::mark_synced`].
    pub fn append(&mut self, kind: u8, body: &[u8], zeros_end: u64) -> Result<()> {
        let Segment { number, end: start, file_bytes, .. } = self.segment;
        let header = frame::header(self.segment.place(start), kind, &[body]);
        let end = start + (header.len() + body.len()) as u64;
        let marked_end = end + HEADER_BYTES as u64;
        let is_padded = marked_end > file_bytes && zeros_end > 0;
        let zeros = vec![0; if is_padded { zeros_end.max(marked_end) - end } else { 0 } as usize];
        self.check_last()?;
        match self.file.write_at(start, &[&header, body, &zeros]).map_err(failed(number)) {
            Ok(()) => {}
            Err(StoreError::Full) => {
                self.file.truncate(file_bytes).map_err(failed(number))?;
                self.erase(end.min(file_bytes) - start)?;
                return if zeros.is_empty() {
                    Err(StoreError::Full)
                } else {
                    self.append(kind, body, 0)
                };
            }
            Err(error) => return Err(error),
        }
        sync(&*self.file, number)?;
        self.check_last()?;
        self.last = Some((start, header.to_vec()));
        self.segment.end = end;
        self.segment.file_bytes = file_bytes.max(end + zeros.len() as u64);
        Ok(())
    }

    /// Fails if an older copy has been written into the file. A restart would not read past the gap.
    /// Before an append this leaves that copy whole, and after one it withholds the acknowledgement.
    fn check_last(&self) -> Result<()> {
        match &self.last {
            Some((offset, header)) if self.file.has_lost(*offset, header) => {
                Err(damaged(self.segment.number, "it has been overwritten while in use"))
            }
            _ => Ok(()),
        }
    }

    /// Writes the empty frame that shows that the last commit was synced, unless that would
    /// lengthen the file.
    pub fn mark_synced(&self) -> Result<()> {
        let Segment { number, end, file_bytes, .. } = self.segment;
        if end + HEADER_BYTES as u64 > file_bytes {
            return Ok(());
        }
        let header = frame::header(self.segment.place(end), SYNCED, &[]);
        match self.file.write_at(end, &[&header]).map_err(failed(number)) {
            Err(StoreError::Full) => Ok(()),
            outcome => outcome,
        }
    }

    /// Zeroes this many bytes after the last frame.
    fn erase(&self, bytes: u64) -> Result<()> {
        if bytes == 0 {
            return Ok(());
        }
        let Segment { number, end, .. } = self.segment;
        self.file.write_at(end, &[&vec![0; bytes as usize]]).map_err(failed(number))
    }
}
