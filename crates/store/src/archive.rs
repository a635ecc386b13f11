//! The archive: old Raft entries, kept on disk for voters that have yet to get or to apply them.
//!
//! Every entry here is committed, and never changes. This server itself depends only on those after its
//! checkpoint, which it has from level 14. A file is a sequence of [frames](crate::frame) with consecutive entries of one
//! term. Its name gives that term, and the index and term of the entry before its first. So a
//! restart only lists the directory, and no file stays open.
//!
//! A file should end where the next one begins. If corruption or a crash has left a gap, a reader
//! finds that out, and the voter that needs those entries has to copy a snapshot instead.

use std::io::ErrorKind;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;

use crate::frame::{self, HEADER_BYTES, Place};
use crate::{Base, Entry, Result, StoreError};

const DIR: &str = "archive";
const ENTRIES: u8 = b'A';
/// A frame ends with the entry that takes its data past this size.
const FRAME_BYTES: usize = 128 << 10;

/// One file of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveFile {
    owner: Owner,
    /// The entry before its first.
    pub after: Base,
    /// The term of all its entries.
    pub term: u64,
    /// Its length.
    pub bytes: u64,
}

/// Where a frame begins, so that a reader need not search its file again for each page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    file: u64,
    offset: u64,
    /// The frame begins with this entry, or an earlier one.
    index: u64,
}

#[derive(Serialize, Deserialize)]
struct Body {
    /// The terms in the file's name, repeated here because a name has no checksum.
    terms: (u64, u64),
    first_index: u64,
    /// The kind and data of each entry.
    entries: Vec<(u8, Bytes)>,
}

/// This server's files that begin before `base`, oldest first. It removes those that begin later:
/// their entries are still in the Raft log, or belong to a log that has been replaced.
pub fn open(disk: &dyn Disk, owner: Owner, base: Base) -> Result<Vec<ArchiveFile>> {
    let (files, later): (Vec<_>, Vec<_>) =
        list(disk, owner)?.into_iter().partition(|file| file.after.index < base.index);
    remove(disk, &later)?;
    Ok(files)
}

fn list(disk: &dyn Disk, owner: Owner) -> Result<Vec<ArchiveFile>> {
    let names = match disk.list(DIR) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        names => names.map_err(|error| StoreError::io(DIR, error))?,
    };
    // A file that cannot be opened counts as empty. The first read of it then reports it as damaged.
    let measured = |file: ArchiveFile| {
        let bytes = disk.open(&file.path()).and_then(|opened| opened.size()).unwrap_or(0);
        ArchiveFile { bytes, ..file }
    };
    Ok(names.iter().filter_map(|name| ArchiveFile::parse(owner, name)).map(measured).collect())
}

/// Visits the entries that lead from `after` to `last`, a page at a time in memory. It stops before any
/// that are missing, rotten or of another history, and returns the last one that it has reached.
pub fn replay<E: From<StoreError>>(
    disk: &dyn Disk,
    owner: Owner,
    (mut after, last): (Base, Base),
    mut visit: impl FnMut(Entry) -> std::result::Result<(), E>,
) -> std::result::Result<Base, E> {
    let files = if after.index < last.index { list(disk, owner)? } else { Vec::new() };
    let mut bookmark = Bookmark::default();
    while after.index < last.index
        && let Some(file) = files.iter().rfind(|file| file.after.index <= after.index)
        && after.term == if file.after.index == after.index { file.after.term } else { file.term }
    {
        let page = match file.read(disk, after.index + 1, FRAME_BYTES as u64, &mut bookmark) {
            Err(StoreError::Damaged(_)) => break,
            page => page?,
        };
        for entry in page.into_iter().filter(|entry| entry.index <= last.index) {
            if entry.index == last.index && entry.term != last.term {
                return Ok(after);
            }
            after = Base { index: entry.index, term: entry.term };
            visit(entry)?;
        }
    }
    Ok(after)
}

/// Removes all of this server's files, durably.
pub fn clear(disk: &dyn Disk, owner: Owner) -> Result<()> {
    open(disk, owner, Base::default()).map(drop)
}

/// Removes files and syncs the directory. Otherwise a power cut could bring them back onto a disk
/// that has filled since.
pub fn remove(disk: &dyn Disk, files: &[ArchiveFile]) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let outcomes: Vec<_> = files.iter().map(|file| file.remove(disk)).collect();
    disk.sync_dir(DIR).map_err(|error| StoreError::sync(DIR, error))?;
    outcomes.into_iter().collect()
}

impl ArchiveFile {
    /// A file that its first [`ArchiveFile::append`] will create.
    pub fn new(owner: Owner, after: Base, term: u64) -> ArchiveFile {
        ArchiveFile { owner, after, term, bytes: 0 }
    }

    /// Adds the next entries, durably. After an error, nothing more may be added.
    ///
    /// # Panics
    /// If an entry is of another term.
    pub fn append(&mut self, disk: &dyn Disk, mut entries: &[Entry]) -> Result<()> {
        let path = self.path();
        let is_new = self.bytes == 0;
        let failed = |error| StoreError::io(&path, error);
        let file = match is_new {
            true => disk.create_dir(DIR).and_then(|()| disk.create(&path)),
            false => disk.open(&path),
        };
        let file = file.map_err(failed)?;
        while let Some(first) = entries.first() {
            let mut body = Body { terms: self.terms(), first_index: first.index, entries: vec![] };
            let mut data_bytes = 0;
            while let Some(entry) = entries.first().filter(|_| data_bytes < FRAME_BYTES) {
                assert_eq!(entry.term, self.term, "a file of the archive has one term");
                body.entries.push((entry.kind, entry.data.clone()));
                data_bytes += entry.data.len() + 1;
                entries = &entries[1..];
            }
            let body = postcard::to_stdvec(&body).expect("entries can be encoded");
            let header = frame::header(self.place(self.bytes), ENTRIES, &[&body]);
            file.write_at(self.bytes, &[&header, &body]).map_err(failed)?;
            self.bytes += (header.len() + body.len()) as u64;
        }
        let dirs: &[&str] = if is_new { &[DIR, ""] } else { &[] };
        let synced = file.sync().and_then(|()| dirs.iter().try_for_each(|dir| disk.sync_dir(dir)));
        synced.map_err(|error| StoreError::sync(&path, error))
    }

    /// Reads entries from index `from` on: at least one, and then whole frames until they amount to
    /// `page_bytes`. It starts at the bookmark if that applies, and leaves it at the last frame
    /// read.
    pub fn read(
        &self,
        disk: &dyn Disk,
        from: u64,
        page_bytes: u64,
        bookmark: &mut Bookmark,
    ) -> Result<Vec<Entry>> {
        let path = self.path();
        let file = disk.open(&path).map_err(|error| StoreError::io(&path, error))?;
        let is_marked = bookmark.file == self.after.index && bookmark.index <= from;
        let mut offset = if is_marked { bookmark.offset } else { 0 };
        let mut entries = Vec::new();
        let mut read_bytes = 0;
        while read_bytes < page_bytes.max(1) {
            let frame = frame::read(&*file, &path, self.bytes, self.place(offset));
            let Some(frame) = frame.map_err(StoreError::insisting)? else { break };
            let next = from + entries.len() as u64;
            let body = postcard::from_bytes::<Body>(&frame.body).ok();
            let Some(body) = body.filter(|b| b.terms == self.terms() && b.first_index <= next)
            else {
                break;
            };
            *bookmark = Bookmark { file: self.after.index, offset, index: body.first_index };
            let frame_bytes = (HEADER_BYTES + frame.body.len()) as u64;
            offset += frame_bytes;
            let wanted = body.entries.into_iter().skip((next - body.first_index) as usize);
            for ((kind, data), index) in wanted.zip(next..) {
                entries.push(Entry { index, term: self.term, kind, data });
            }
            if !entries.is_empty() {
                read_bytes += frame_bytes;
            }
        }
        if entries.is_empty() {
            return Err(StoreError::Damaged(format!("{path}: entry {from} is missing or rotten")));
        }
        Ok(entries)
    }

    /// Removes the file, if it is there.
    fn remove(&self, disk: &dyn Disk) -> Result<()> {
        match disk.remove(&self.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(|error| StoreError::io(&self.path(), error)),
        }
    }

    fn terms(&self) -> (u64, u64) {
        (self.after.term, self.term)
    }

    fn place(&self, offset: u64) -> Place {
        Place { owner: self.owner, file: self.after.index, offset }
    }

    /// The index is padded, so that the names sort in its order.
    fn path(&self) -> String {
        let Base { index, term } = self.after;
        format!("{DIR}/{}{index:020}-{term}-{}", prefix(self.owner), self.term)
    }

    fn parse(owner: Owner, name: &str) -> Option<ArchiveFile> {
        let mut numbers = name.strip_prefix(&prefix(owner))?.splitn(3, '-').map(str::parse);
        let mut next = || numbers.next()?.ok();
        Some(ArchiveFile::new(owner, Base { index: next()?, term: next()? }, next()?))
    }
}

fn prefix(Owner { cluster, server }: Owner) -> String {
    format!("{cluster:016x}-{server}-")
}

#[cfg(test)]
mod tests {
    use shardwright_env::MemoryDisk;

    use super::*;
    use crate::TEST_OWNER as OWNER;

    fn entries(indexes: std::ops::RangeInclusive<u64>, len: usize) -> Vec<Entry> {
        let entry = |index| Entry { index, term: 3, kind: 0, data: vec![index as u8; len].into() };
        indexes.map(entry).collect()
    }

    fn at(index: u64) -> Base {
        Base { index, term: 2 }
    }

    #[test]
    fn entries_outlast_a_crash_and_are_read_in_pages_from_anywhere() {
        let disk = MemoryDisk::new(0);
        let mut file = ArchiveFile::new(OWNER, at(10), 3);
        file.append(&disk, &entries(11..=60, 10_000)).unwrap();
        file.append(&disk, &entries(61..=99, 10_000)).unwrap();
        disk.crash();
        assert_eq!(open(&disk, OWNER, at(99)), Ok(vec![file]));
        let mut bookmark = Bookmark::default();
        for from in (11..=99).chain([70, 12, 99, 11]) {
            let page = file.read(&disk, from, 200_000, &mut bookmark).unwrap();
            assert_eq!(page, entries(from..=from + page.len() as u64 - 1, 10_000));
            assert!(page.len() < 40);
        }
        for missing in [10, 100] {
            let outcome = file.read(&disk, missing, 1, &mut bookmark);
            assert!(matches!(outcome, Err(StoreError::Damaged(_))));
        }
    }

    #[test]
    fn a_flipped_bit_or_a_wrong_name_never_yields_a_wrong_entry() {
        let disk = MemoryDisk::new(0);
        let mut file = ArchiveFile::new(OWNER, at(0), 3);
        (1..=3).for_each(|index| file.append(&disk, &entries(index..=index, 5)).unwrap());
        for offset in 0..file.bytes {
            let rotten = disk.copy();
            rotten.flip_bit(&file.path(), offset, 0);
            let page = file.read(&rotten, 1, u64::MAX, &mut Bookmark::default());
            assert_eq!(page.unwrap_or_default(), entries(1..=offset / (file.bytes / 3), 5));
        }
        let renamed = ArchiveFile { term: 4, ..file };
        disk.move_file(&file.path(), &renamed.path());
        assert!(renamed.read(&disk, 1, 1, &mut Bookmark::default()).is_err());
    }

    #[test]
    fn opening_removes_what_the_log_still_holds_and_leaves_other_servers_files() {
        let disk = MemoryDisk::new(0);
        let stranger = Owner { cluster: OWNER.cluster + 1, ..OWNER };
        let write = |owner, index| {
            let mut file = ArchiveFile::new(owner, at(index), 3);
            file.append(&disk, &entries(index + 1..=index + 5, 1)).map(|()| file).unwrap()
        };
        let (first, _, foreign) = (write(OWNER, 5), write(OWNER, 10), write(stranger, 10));
        assert_eq!(open(&disk, OWNER, at(10)), Ok(vec![first]));
        clear(&disk, OWNER).unwrap();
        disk.crash();
        assert_eq!(disk.files(), [(foreign.path(), foreign.bytes)]);
    }
}
