//! Hints: copies of the segments' footers, in one file for each directory. With them a start reads
//! one file for a thousand segments, where it would otherwise seek to the end of each.
//!
//! ```text
//! hints = for each segment: frame(its name, its file's stamp, its listing)
//! ```
//!
//! A hint only saves reading the footer that it was copied from, and is never the only record:
//!
//! - The directories say which segments exist. A segment without a hint is examined as usual, and a
//!   hint without a segment means nothing. So hints may be lost, torn, rotten or old at any time.
//! - A closed segment never changes, and a hint is trusted only while the file has the same name,
//!   length and time of last change. So a file that was truncated, replaced or copied back is
//!   examined.
//! - Before a segment that is known by a hint is removed, its own footer is compared with the hint.
//!
//! Hints are appended in the background. A file of which over half is outdated is removed, and its
//! segments are queued again, so each removed segment costs about one more read of a footer.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;

use shardwright_core::dense::DenseMap;
use shardwright_core::model::seal::checksum;
use shardwright_env::Stamp;

use super::ShareStore;
use super::files::Files;
use super::names::{Directory, Kind, Name};
use super::segment::{Listing, SegmentId};
use crate::frame::{self, HEADER_BYTES, Place};
use crate::{Result, StoreError};

const HINT: u8 = b'H';

/// A segment with more entries than this gets no hint. That bounds the size of a hint file, and
/// reading such a segment's footer costs only one seek for over 1,024 layers.
const MAX_ENTRIES: usize = 1024;

/// One step writes hints for a sixteenth of a directory's segments. The same number of the newest
/// segments get no hint yet, since most of them are deleted soon.
const STEP_DIVISOR: usize = 16;

/// A hint that has been read.
pub struct Hint {
    pub stamp: Stamp,
    pub listing: Listing,
    pub info: HintInfo,
}

/// What is kept in memory about a segment's hint.
#[derive(Clone, Copy)]
pub struct HintInfo {
    directory: Directory,
    bytes: u32,
    /// The checksum of the hint's listing, if start-up used the hint instead of the footer.
    trusted_sum: Option<u32>,
}

#[derive(Clone, Copy, Default)]
struct FileUse {
    size: u64,
    /// The bytes taken by hints whose segments still exist.
    live_bytes: u64,
}

/// Which segments have hints, and which files of hints are outdated. No I/O.
#[derive(Default)]
pub struct HintTable {
    /// The closed segments that have no hint yet.
    wanted: BTreeSet<SegmentId>,
    infos: DenseMap<SegmentId, HintInfo>,
    files: BTreeMap<Directory, FileUse>,
    outdated: BTreeSet<Directory>,
    pub disk_bytes: u64,
}

impl HintTable {
    /// Notes that a segment has been closed with this listing.
    pub fn want(&mut self, id: SegmentId, listing: &Listing) {
        if listing.entries.len() <= MAX_ENTRIES {
            self.wanted.insert(id);
        }
    }

    pub fn enter(&mut self, id: SegmentId, info: HintInfo) {
        self.infos.insert(id, info);
        self.files.entry(info.directory).or_default().live_bytes += u64::from(info.bytes);
    }

    /// Notes that a segment is gone.
    pub fn forget(&mut self, id: SegmentId) {
        self.wanted.remove(&id);
        if let Some(HintInfo { directory, bytes, .. }) = self.infos.remove(id) {
            self.files.entry(directory).or_default().live_bytes -= u64::from(bytes);
            self.review(directory);
        }
    }

    /// Records the length of a hint file. A file with a damaged end is marked for removal, since
    /// anything appended to it could not be read.
    pub fn resize(&mut self, directory: Directory, size: u64, is_sound: bool) {
        let file = self.files.entry(directory).or_default();
        self.disk_bytes = self.disk_bytes - std::mem::replace(&mut file.size, size) + size;
        self.outdated.extend((!is_sound).then_some(directory));
        self.review(directory);
    }

    fn review(&mut self, directory: Directory) {
        let FileUse { size, live_bytes } = self.files[&directory];
        self.outdated.extend((size > 2 * live_bytes).then_some(directory));
    }

    /// Notes that a directory's hint file has been removed, and queues its `segments` for new
    /// hints.
    fn clear(&mut self, directory: Directory, segments: impl Iterator<Item = SegmentId>) {
        self.disk_bytes -= self.files.remove(&directory).map_or(0, |file| file.size);
        self.outdated.remove(&directory);
        for id in segments {
            if let Some(info) = self.infos.get(id).filter(|info| info.bytes > 0) {
                self.infos.insert(id, HintInfo { bytes: 0, ..info });
                self.wanted.insert(id);
            }
        }
    }

    fn trusted_sum(&self, id: SegmentId) -> Option<u32> {
        self.infos.get(id)?.trusted_sum
    }

    fn take_wanted(&mut self, step: usize) -> Vec<SegmentId> {
        let count = if self.wanted.len() >= 2 * step { step } else { 0 };
        (0..count).filter_map(|_| self.wanted.pop_first()).collect()
    }
}

/// A directory's hint file, as it was read at start-up.
#[derive(Default)]
pub struct HintFile {
    pub hints: BTreeMap<Name, Hint>,
    pub size: u64,
    pub is_sound: bool,
}

fn path(files: &Files, directory: Directory) -> String {
    directory.first_name().path(files.owner, Kind::Hints)
}

fn place(files: &Files, directory: Directory, offset: u64) -> Place {
    Place { owner: files.owner, file: directory.0.into(), offset }
}

/// Reads a directory's hints, up to the first damaged one. It fails only if the file is another
/// server's, or has a newer format.
pub fn load(files: &Files, directory: Directory) -> Result<HintFile> {
    let path = path(files, directory);
    let mut loaded = HintFile::default();
    let Ok(file) = files.disk.open(&path) else { return Ok(loaded) };
    loaded.size = file.size().unwrap_or(0);
    let Ok(bytes) = file.read_at(0, loaded.size as usize) else { return Ok(loaded) };
    let mut offset = 0;
    while let Some(frame) =
        frame::parse(&bytes[offset..], &path, place(files, directory, offset as u64))?
        && frame.kind == HINT
        && let Some((name, hint)) = decode(directory, frame.body)
    {
        offset += hint.info.bytes as usize;
        loaded.hints.insert(name, hint);
    }
    Ok(HintFile { is_sound: offset == bytes.len(), ..loaded })
}

fn encode(name: Name, stamp: Stamp, listing: &Listing) -> Vec<u8> {
    let hint = (name.number, name.tag, stamp.size, stamp.change);
    [postcard::to_stdvec(&hint).expect("a hint can be encoded"), listing.to_bytes()].concat()
}

fn decode(directory: Directory, body: &[u8]) -> Option<(Name, Hint)> {
    let ((number, tag, size, change), listing) = postcard::take_from_bytes(body).ok()?;
    let bytes = u32::try_from(HEADER_BYTES + body.len()).ok()?;
    let hint = Hint {
        stamp: Stamp { size, change },
        listing: Listing::from_bytes(listing)?,
        info: HintInfo { directory, bytes, trusted_sum: Some(checksum(listing)) },
    };
    Some((Name { directory, number, tag }, hint))
}

impl ShareStore {
    /// Does a bounded step of writing hints or removing outdated hint files, and returns whether it
    /// found anything to do. Hints only make the next start faster, so this need never be called.
    pub fn write_hints(&self) -> Result<bool> {
        // This lock keeps segments from being removed while their hints are written.
        let _reclaimer = self.reclaimer.lock();
        self.unless_failed(|| {
            let outdated = self.index.lock().hints.outdated.first().copied();
            if let Some(directory) = outdated {
                return self.remove_hints(directory).map(|()| true);
            }
            let step = self.options.directory_segments.div_ceil(STEP_DIVISOR);
            let wanted = self.index.lock().hints.take_wanted(step);
            let mut named: Vec<_> =
                wanted.iter().filter_map(|&id| Some((self.files.name(id)?, id))).collect();
            named.sort_unstable();
            for neighbours in named.chunk_by(|a, b| a.0.directory == b.0.directory) {
                self.append_hints(neighbours[0].0.directory, neighbours)?;
            }
            Ok(!wanted.is_empty())
        })
    }

    fn remove_hints(&self, directory: Directory) -> Result<()> {
        self.files.unlink(&path(&self.files, directory))?;
        let segments = self.files.known_in(directory).into_iter().map(|(_, id)| id);
        self.index.lock().hints.clear(directory, segments);
        Ok(())
    }

    /// If a segment's footer cannot be read, or the disk is full, the segment has no hint until the
    /// next start.
    fn append_hints(&self, directory: Directory, segments: &[(Name, SegmentId)]) -> Result<()> {
        let size = self.index.lock().hints.files.get(&directory).map_or(0, |file| file.size);
        let mut bytes = Vec::new();
        let mut added = Vec::new();
        for &(name, id) in segments {
            if let Some((stamp, listing)) = self.stamp_and_footer(id)? {
                let place = place(&self.files, directory, size + bytes.len() as u64);
                let frame = frame::encode(place, HINT, &encode(name, stamp, &listing));
                added.push((id, frame.len() as u32));
                bytes.extend(frame);
            }
        }
        if added.is_empty() {
            return Ok(());
        }
        let disk = &self.files.disk;
        let path = path(&self.files, directory);
        let Ok(file) = (if size == 0 { disk.create(&path) } else { disk.open(&path) }) else {
            // An existing file that cannot be opened is replaced, and these segments are queued
            // again.
            let hints = &mut self.index.lock().hints;
            hints.wanted.extend(added.iter().filter(|_| size > 0).map(|&(id, _)| id));
            hints.resize(directory, size, size == 0);
            return Ok(());
        };
        match file.write_at(size, &[&bytes]) {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                return file.truncate(size).map_err(|error| StoreError::sync(&path, error));
            }
            outcome => outcome.map_err(|error| StoreError::io(&path, error))?,
        }
        file.sync().map_err(|error| StoreError::sync(&path, error))?;
        if size == 0 {
            self.files.sync_names(directory)?;
        }
        tracing::debug!(path, segments = added.len(), "wrote hints of segments");
        let hints = &mut self.index.lock().hints;
        for (id, bytes) in added {
            hints.enter(id, HintInfo { directory, bytes, trusted_sum: hints.trusted_sum(id) });
        }
        hints.resize(directory, size + bytes.len() as u64, true);
        Ok(())
    }

    /// Reads a segment's stamp and footer. The stamp is taken first, so that any later change to
    /// the file invalidates the hint.
    fn stamp_and_footer(&self, id: SegmentId) -> Result<Option<(Stamp, Listing)>> {
        let (Ok(stamp), Ok(segment)) = (self.files.stamp(id), self.files.open(id)) else {
            return Ok(None);
        };
        Ok(segment.read_footer(stamp.size)?.map(|listing| (stamp, listing)))
    }

    /// If start-up used a segment's hint, reads the footer now and compares the two. An unreadable
    /// footer is no error, since it does not show that the hint was wrong.
    pub(super) fn confirm_hint(&self, id: SegmentId) -> Result<()> {
        if self.index.lock().hints.trusted_sum(id).is_none() {
            return Ok(());
        }
        self.stamp_and_footer(id)?.map_or(Ok(()), |(_, footer)| self.compare_hint(id, &footer))
    }

    /// Fails if a segment's footer differs from the hint that start-up used for it.
    pub(super) fn compare_hint(&self, id: SegmentId, footer: &Listing) -> Result<()> {
        let Some(trusted_sum) = self.index.lock().hints.trusted_sum(id) else { return Ok(()) };
        let sum = checksum(&footer.to_bytes());
        let Some(name) = self.files.name(id).filter(|_| sum != trusted_sum) else { return Ok(()) };
        self.files.unlink(&path(&self.files, name.directory))?;
        self.files.sync_names(name.directory)?;
        Err(StoreError::Failed(format!(
            "{} does not contain what its hint said; only the hints were removed, so start the \
             server again",
            name.path(self.files.owner, Kind::Segment)
        )))
    }
}
