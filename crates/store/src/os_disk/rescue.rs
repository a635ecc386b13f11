//! Saving the bytes of an open file that has lost its name.
//!
//! Of the open file and the one that has taken its name, the newer gets the name. The other is kept
//! beside it as `NAME.displaced-NUMBER`, unless it can have nothing that the first lacks. Which is the
//! newer is a guess, so the share store goes on to read both.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::frame::HEADER_BYTES;

const CHUNK_BYTES: u64 = 1 << 20;

/// What the process has done with an open file.
#[derive(Clone)]
pub enum Claim {
    /// It is writing to it, and may have acknowledged any byte.
    Writing,
    /// It made the file, and these bytes were its last write.
    Wrote(Range<u64>),
    Reading,
}

/// Returns the file that has the name afterwards, which is durable and serves in place of `ours`.
/// Returns `None`, having changed nothing, if `ours` has been moved away or mounted over.
///
/// Unless this process gave `ours` its name, a file that looks like an earlier state of it may be the
/// beginning of a later one, which somebody is still copying.
pub fn rescue(
    ours: &File,
    path: &Path,
    claim: Claim,
    is_named_here: bool,
) -> io::Result<Option<File>> {
    let stat = ours.metadata()?;
    let is_unlinked = stat.nlink() == 0;
    let theirs = match open(path) {
        Ok(theirs) => theirs,
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        // The other file may belong to another user. It is kept unread.
        Err(_) if is_unlinked && matches!(claim, Claim::Writing) => {
            return take_name(ours, path, true).map(Some);
        }
        Err(_) => return Ok(None),
    };
    let (len, their_len) = (stat.len(), theirs.metadata()?.len());
    let shared = common_prefix(ours, &theirs, 0..len.min(their_len))?;
    if (shared, shared) == (len, their_len) {
        return adopt(theirs, path).map(Some);
    }
    // The Raft log ends with zeros, and before them with an empty frame that the next overwrites.
    let is_earlier = shared == their_len
        || shared < len
            && path.extension() == Some("log".as_ref())
            && ends_with_zeros(&theirs, shared + HEADER_BYTES as u64..their_len)?
            && !ends_with_zeros(ours, shared + HEADER_BYTES as u64..len)?;
    if !is_unlinked && !is_earlier {
        return Ok(None);
    }
    let is_newer = match claim {
        Claim::Writing => true,
        Claim::Wrote(last) if last.end <= len.min(their_len) => {
            common_prefix(ours, &theirs, last.clone())? < last.end || their_len < len
        }
        Claim::Wrote(_) | Claim::Reading => is_earlier || their_len < len,
    };
    if is_newer {
        return take_name(ours, path, !is_earlier || !is_named_here).map(Some);
    }
    if shared < len {
        copy_beside(ours, path)?;
    }
    adopt(theirs, path).map(Some)
}

/// Saves a file beside its path, if it has no name left. Returns whether it did. The copy does not get
/// the name, since that would undo what somebody has done on purpose.
pub fn save_removed(ours: &File, path: &Path) -> io::Result<bool> {
    let stat = ours.metadata()?;
    let is_lost = stat.nlink() == 0 && stat.len() > 0;
    if is_lost { copy_beside(ours, path).map(|_| true) } else { Ok(false) }
}

/// Copies a file that has no name into memory, so that closing it frees its blocks for a copy that has
/// one. That risks nothing, since either would be lost with the process.
pub fn into_memory(ours: &File) -> io::Result<File> {
    if ours.metadata()?.nlink() > 0 {
        return Err(ErrorKind::InvalidInput.into());
    }
    let copy = memory_file()?;
    copy_bytes(ours, &copy).map(|()| copy)
}

fn memory_file() -> io::Result<File> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::fs::memfd_create("rescued", rustix::fs::MemfdFlags::CLOEXEC)?.into());
    #[cfg(not(target_os = "linux"))]
    Err(ErrorKind::Unsupported.into())
}

fn copy_bytes(from: &File, to: &File) -> io::Result<()> {
    chunks(0..from.metadata()?.len())
        .try_for_each(|chunk| to.write_all_at(&read(from, &chunk)?, chunk.start))
}

fn open(path: &Path) -> io::Result<File> {
    fs::OpenOptions::new().read(true).write(true).open(path)
}

/// Whoever copied the file may not have synced it.
fn adopt(theirs: File, path: &Path) -> io::Result<File> {
    theirs.sync_data()?;
    sync_parent(path).map(|()| theirs)
}

fn take_name(ours: &File, path: &Path, keeps_theirs: bool) -> io::Result<File> {
    let (beside, copy) = copy_beside(ours, path)?;
    if keeps_theirs {
        exchange(&beside, path)?;
    } else {
        fs::rename(&beside, path)?;
    }
    sync_parent(path).map(|()| copy)
}

/// Swaps the names of two files, in one step if the file system can.
fn exchange(beside: &Path, path: &Path) -> io::Result<()> {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    if renameat_with(CWD, beside, CWD, path, RenameFlags::EXCHANGE).is_ok() {
        return Ok(());
    }
    fs::rename(path, create_beside(path)?.0)?;
    fs::rename(beside, path)
}

/// Copies an open file durably, to a name that is free.
fn copy_beside(file: &File, path: &Path) -> io::Result<(PathBuf, File)> {
    let (beside, copy) = create_beside(path)?;
    let filled = copy_bytes(file, &copy).and_then(|()| copy.sync_data());
    filled.inspect_err(|_| _ = fs::remove_file(&beside))?;
    sync_parent(path)?;
    tracing::warn!(
        event = "file_rescued",
        path = %path.display(),
        "a file was replaced or removed while it was open; the bytes of both versions are kept"
    );
    Ok((beside, copy))
}

fn create_beside(path: &Path) -> io::Result<(PathBuf, File)> {
    let mut number = 0;
    loop {
        number += 1;
        let beside = path.with_added_extension(format!("displaced-{number}"));
        match File::create_new(&beside) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            created => return Ok((beside, created?)),
        }
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().expect("a file is in a directory"))?.sync_all()
}

/// The offset of the first byte in `range` at which two files differ, or else the end of the range.
fn common_prefix(one: &File, other: &File, range: Range<u64>) -> io::Result<u64> {
    for chunk in chunks(range.clone()) {
        let (one, other) = (read(one, &chunk)?, read(other, &chunk)?);
        if let Some(at) = one.iter().zip(&other).position(|(a, b)| a != b) {
            return Ok(chunk.start + at as u64);
        }
    }
    Ok(range.end)
}

fn ends_with_zeros(file: &File, range: Range<u64>) -> io::Result<bool> {
    for chunk in chunks(range) {
        if read(file, &chunk)?.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn chunks(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start..end).step_by(CHUNK_BYTES as usize).map(move |at| at..end.min(at + CHUNK_BYTES))
}

fn read(file: &File, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}
