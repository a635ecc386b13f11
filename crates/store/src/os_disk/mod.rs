//! A data directory on a real file system. [`open_files`] keeps its files under their names.

mod direct;
mod open_files;
mod rescue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::io::{pread, pwritev, retry_on_intr};
use shardwright_env::{Disk, File, Space, Stamp, padded};

use self::direct::{Buffer, Direct};
use self::open_files::{FileId, OpenFile, OpenFiles, id_of};

/// The most parts that one `pwritev` takes.
const MAX_PARTS: usize = 1024;
const SAVE_PAUSE: Duration = Duration::from_millis(250);
const NOT_DIRECTLY: [ErrorKind; 3] =
    [ErrorKind::InvalidInput, ErrorKind::UnexpectedEof, ErrorKind::OutOfMemory];
/// tmpfs refuses `RWF_NOWAIT`, although its reads never block.
const TMPFS_MAGIC: i128 = 0x0102_1994;
/// ext4 and XFS, which are known to keep direct and cached calls coherent.
const DIRECT_MAGICS: [i128; 2] = [0xef53, 0x5846_5342];

/// A data directory, locked against other processes for as long as this lives.
pub struct OsDisk {
    files: Arc<OpenFiles>,
    locked: fs::File,
    is_in_memory: bool,
    takes_direct_writes: bool,
    buffer: Arc<Buffer>,
    /// The directories in it that are locked too, by path.
    claimed: Mutex<BTreeMap<String, (FileId, fs::File)>>,
}

impl OsDisk {
    /// Opens and locks `dir`, which is created durably if need be.
    pub fn open(dir: &Path) -> io::Result<OsDisk> {
        create_durably(&std::path::absolute(dir)?)?;
        OsDisk::lock(dir, false)
    }

    /// Opens and locks a drive's directory, and creates nothing. Calls fail once the path leads
    /// anywhere else. Otherwise two share stores could come to work on the same files, and each
    /// could remove what it took for a second copy.
    pub fn open_drive(dir: &Path) -> io::Result<OsDisk> {
        OsDisk::lock(dir, true)
    }

    /// Opens a directory that a server may be using, without locking it. Write nothing that the
    /// server might.
    pub fn peek(dir: &Path) -> io::Result<OsDisk> {
        OsDisk::new(dir, fs::File::open(dir)?, false)
    }

    fn lock(dir: &Path, is_pinned: bool) -> io::Result<OsDisk> {
        // A drive that was given up stays locked until the last call to it has returned, and its
        // last file has been saved.
        let rival = match is_pinned {
            true => {
                "a call of this server's that hangs or waits for room, by another path, or by \
                     another server"
            }
            false => "another server",
        };
        OsDisk::new(dir, lock(&std::path::absolute(dir)?, rival)?, is_pinned)
    }

    fn new(dir: &Path, locked: fs::File, is_pinned: bool) -> io::Result<OsDisk> {
        let root = std::path::absolute(dir)?;
        let pinned = is_pinned.then_some(id_of(&locked.metadata()?));
        let files = Arc::new(OpenFiles::new(&root, pinned));
        let kind = rustix::fs::fstatfs(&locked).map_or(0, |stat| i128::from(stat.f_type));
        Ok(OsDisk {
            files,
            is_in_memory: kind == TMPFS_MAGIC,
            takes_direct_writes: DIRECT_MAGICS.contains(&kind),
            buffer: Arc::default(),
            locked,
            claimed: Mutex::default(),
        })
    }

    fn file(&self, path: &str, creates: bool) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OsFile {
            open: self.files.open(path, creates)?,
            files: self.files.clone(),
            has_written: AtomicBool::new(false),
            buffer: self.buffer.clone(),
            is_in_memory: self.is_in_memory,
        }))
    }
}

impl Drop for OsDisk {
    fn drop(&mut self) {
        self.files.guard();
    }
}

fn lock(dir: &Path, rival: &str) -> io::Result<fs::File> {
    let locked = fs::File::open(dir)?;
    match locked.try_lock() {
        Ok(()) => Ok(locked),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            let message = format!("{} is in use by {rival}", dir.display());
            Err(io::Error::new(ErrorKind::ResourceBusy, message))
        }
    }
}

/// Linux says so from 5.8 on. Otherwise only a directory of another file system can be recognised.
fn is_mount_point(path: &Path, stat: &fs::Metadata) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
        if let Ok(more) = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty())
            && more.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT)
        {
            return Ok(more.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        }
    }
    Ok(stat.is_dir() && fs::metadata(path.join(".."))?.dev() != stat.dev())
}

fn create_durably(dir: &Path) -> io::Result<()> {
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    create_if_absent(dir)?;
    fs::File::open(parent)?.sync_all()
}

fn create_if_absent(dir: &Path) -> io::Result<()> {
    match fs::create_dir(dir) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && dir.is_dir() => Ok(()),
        outcome => outcome,
    }
}

impl Disk for OsDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.file(path, true)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.file(path, false)
    }

    /// The stamp uses ctime, because a copying tool can set mtime but not ctime. A change of
    /// permissions also moves ctime.
    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        let stat = self.files.stat(path)?;
        let change = stat.ctime().wrapping_mul(1_000_000_000).wrapping_add(stat.ctime_nsec());
        Ok(Stamp { size: stat.len(), change: change as u64 })
    }

    fn birth(&self, path: &str) -> io::Result<Option<u64>> {
        let born = fs::metadata(self.files.locate(path)?)?.created().ok();
        let since_epoch = born.and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
        Ok(since_epoch.map(|time| time.as_nanos() as u64).filter(|&time| time > 0))
    }

    fn is_link(&self, path: &str) -> io::Result<bool> {
        let located = self.files.locate(path)?;
        let stat = fs::symlink_metadata(&located)?;
        Ok(stat.is_symlink() || is_mount_point(&located, &stat)?)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.files.remove(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.rename(from, to)
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        create_if_absent(&self.files.locate(path)?)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.files.locate(path)?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        fs::File::open(self.files.locate(path)?)?.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stat = rustix::fs::fstatvfs(&self.locked)?;
        let bytes = |blocks: u64| blocks * stat.f_frsize;
        Ok(Space { total_bytes: bytes(stat.f_blocks), free_bytes: bytes(stat.f_bavail) })
    }

    fn takes_direct_writes(&self) -> bool {
        self.takes_direct_writes
    }

    fn claim_dir(&self, path: &str) -> io::Result<()> {
        let dir = self.files.locate(path)?;
        let id = id_of(&fs::metadata(&dir)?);
        let mut claimed = self.claimed.lock();
        if claimed.values().all(|(claimed, _)| *claimed != id) {
            let locked = lock(&dir, "another disk, which reaches it by another path")?;
            claimed.insert(path.into(), (id, locked));
        }
        Ok(())
    }

    fn guard_names(&self) {
        self.files.guard();
    }

    #[allow(clippy::disallowed_methods, reason = "no simulation uses a real disk")]
    fn save_unsaved_files(&self) {
        self.files.guard();
        while self.files.has_stranded() {
            std::thread::sleep(SAVE_PAUSE);
            self.files.guard();
        }
    }

    fn has_unsaved_files(&self) -> bool {
        self.files.has_stranded()
    }
}

struct OsFile {
    open: Arc<OpenFile>,
    files: Arc<OpenFiles>,
    has_written: AtomicBool,
    buffer: Arc<Buffer>,
    is_in_memory: bool,
}

impl OsFile {
    /// A change of manner waits for the reads that are under way in the other.
    fn begin_writing(&self, is_direct: bool) {
        if self.open.descriptor.read().direct.is_some() != is_direct {
            let mut file = self.open.descriptor.write();
            file.direct = is_direct.then(|| Direct::reopen(&file).ok()).flatten();
        }
        if !self.has_written.swap(true, Ordering::Relaxed) {
            self.open.writers.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Writes all of `parts`, and returns where they end.
fn write_all(file: &fs::File, mut offset: u64, parts: &[&[u8]]) -> io::Result<u64> {
    let parts = parts.iter().filter(|part| !part.is_empty());
    let mut slices: Vec<_> = parts.map(|part| IoSlice::new(part)).collect();
    let mut left = &mut slices[..];
    while !left.is_empty() {
        let some = &left[..left.len().min(MAX_PARTS)];
        let written = retry_on_intr(|| pwritev(file, some, offset))?;
        if written == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        offset += written as u64;
        IoSlice::advance_slices(&mut left, written);
    }
    Ok(offset)
}

impl Drop for OsFile {
    fn drop(&mut self) {
        self.files.close(&self.open, *self.has_written.get_mut());
    }
}

impl File for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.open.descriptor.read().metadata()?.len())
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let file = self.open.descriptor.read();
        if let Some(direct) = &file.direct {
            return direct.read(offset, len);
        }
        // Reading into spare capacity saves zeroing it first. One call nearly always does it all.
        // rustix asserts that there is some.
        let mut bytes = Vec::with_capacity(len.max(1));
        let got = retry_on_intr(|| pread(&**file, spare_capacity(&mut bytes), offset))?.min(len);
        bytes.resize(len, 0);
        file.read_exact_at(&mut bytes[got..], offset + got as u64)?;
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        use rustix::io::{ReadWriteFlags, preadv2};
        if self.is_in_memory {
            return self.read_at(offset, len).map_err(|_| ErrorKind::WouldBlock.into());
        }
        let file = self.open.descriptor.try_read().filter(|file| file.direct.is_none());
        let file = file.ok_or(ErrorKind::WouldBlock)?;
        let mut bytes = vec![0; len];
        let parts = &mut [io::IoSliceMut::new(&mut bytes)];
        // Any real fault will show again in the blocking read that follows.
        match preadv2(&**file, parts, offset, ReadWriteFlags::NOWAIT) {
            Ok(got) if got == len => Ok(bytes),
            _ => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.begin_writing(false);
        let file = self.open.descriptor.read();
        *self.open.last_write.lock() = offset..write_all(&file, offset, parts)?;
        Ok(())
    }

    fn write_direct(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.begin_writing(true);
        if let Some(direct) = &self.open.descriptor.read().direct {
            match direct.write(&self.buffer, offset, parts) {
                // The device needs larger blocks, or the file has been cut. Neither is a failure of the disk.
                Err(error) if NOT_DIRECTLY.contains(&error.kind()) => {}
                written => {
                    let len: usize = parts.iter().map(|part| part.len()).sum();
                    *self.open.last_write.lock() = offset..offset + len as u64;
                    return written;
                }
            }
        }
        self.write_at(offset, &padded(offset, parts))
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.begin_writing(false);
        self.open.descriptor.read().set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.open.descriptor.read().sync_data()?;
        self.files.check(&self.open)
    }

    fn has_other_names(&self) -> bool {
        self.open.descriptor.read().metadata().is_ok_and(|stat| stat.nlink() > 1)
    }

    fn has_lost(&self, offset: u64, bytes: &[u8]) -> bool {
        match self.read_at(offset, bytes.len()) {
            Ok(found) => found != bytes,
            Err(error) => error.kind() == ErrorKind::UnexpectedEof,
        }
    }

    /// Linux marks the pages that it failed to write as clean, and keeps them. The process that saw
    /// the error may be killed before it can act, so the next one has to drop them.
    fn drop_cache(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&**self.open.descriptor.read(), 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }
}
