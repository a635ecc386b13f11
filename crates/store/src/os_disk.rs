//! A data directory on a real file system.

use std::fs::{self, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::io::{pread, pwritev, retry_on_intr};
use shardwright_env::{Disk, File, Space, Stamp};

/// The most parts that one `pwritev` takes.
const MAX_PARTS: usize = 1024;

/// A data directory, locked against other processes for as long as this lives.
#[derive(Debug)]
pub struct OsDisk {
    root: PathBuf,
    locked: fs::File,
    is_in_memory: bool,
    /// For a drive, the device and the inode that `root` must still lead to.
    pinned: Option<(u64, u64)>,
}

impl OsDisk {
    /// Opens and locks `dir`, which is created durably if need be.
    pub fn open(dir: &Path) -> io::Result<OsDisk> {
        create_durably(&std::path::absolute(dir)?)?;
        OsDisk::lock(dir)
    }

    /// Opens and locks a drive's directory, and creates nothing. Calls fail once the path leads
    /// anywhere else. Otherwise two share stores could come to work on the same files, and each
    /// could remove what it took for a second copy.
    pub fn open_drive(dir: &Path) -> io::Result<OsDisk> {
        let disk = OsDisk::lock(dir)?;
        let stat = disk.locked.metadata()?;
        Ok(OsDisk { pinned: Some((stat.dev(), stat.ino())), ..disk })
    }

    fn locate(&self, path: &str) -> io::Result<PathBuf> {
        let found = || fs::metadata(&self.root).ok().map(|stat| (stat.dev(), stat.ino()));
        if self.pinned.is_some() && found() != self.pinned {
            return Err(io::Error::other("the drive is no longer at its path"));
        }
        Ok(self.root.join(path))
    }

    fn lock(dir: &Path) -> io::Result<OsDisk> {
        let root = std::path::absolute(dir)?;
        let locked = fs::File::open(&root)?;
        match locked.try_lock() {
            Ok(()) => Ok(OsDisk { root, is_in_memory: is_tmpfs(&locked), locked, pinned: None }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => {
                let message = format!("{} is in use by another server", root.display());
                Err(io::Error::new(ErrorKind::ResourceBusy, message))
            }
        }
    }

    fn file(&self, path: &str, options: &mut OpenOptions) -> io::Result<Arc<dyn File>> {
        let file = options.read(true).write(true).open(self.locate(path)?)?;
        Ok(Arc::new(OsFile { file, is_in_memory: self.is_in_memory }))
    }
}

/// Whether the directory is on tmpfs, which refuses `RWF_NOWAIT` although its reads never block.
fn is_tmpfs(dir: &fs::File) -> bool {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    rustix::fs::fstatfs(dir).is_ok_and(|stat| i128::from(stat.f_type) == TMPFS_MAGIC)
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
        self.file(path, OpenOptions::new().create(true).truncate(true))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.file(path, &mut OpenOptions::new())
    }

    /// The stamp uses ctime, because a copying tool can set mtime but not ctime. A change of
    /// permissions also moves ctime.
    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        let stat = fs::metadata(self.locate(path)?)?;
        let change = stat.ctime().wrapping_mul(1_000_000_000).wrapping_add(stat.ctime_nsec());
        Ok(Stamp { size: stat.len(), change: change as u64 })
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.locate(path)?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.locate(from)?, self.locate(to)?)
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        create_if_absent(&self.locate(path)?)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.locate(path)?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        fs::File::open(self.locate(path)?)?.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stat = rustix::fs::fstatvfs(&self.locked)?;
        let bytes = |blocks: u64| blocks * stat.f_frsize;
        Ok(Space { total_bytes: bytes(stat.f_blocks), free_bytes: bytes(stat.f_bavail) })
    }
}

struct OsFile {
    file: fs::File,
    is_in_memory: bool,
}

impl File for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        // Reading into spare capacity saves zeroing it first. One call nearly always does it all.
        let mut bytes = Vec::with_capacity(len);
        let got = retry_on_intr(|| pread(&self.file, spare_capacity(&mut bytes), offset))?.min(len);
        bytes.resize(len, 0);
        self.file.read_exact_at(&mut bytes[got..], offset + got as u64)?;
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        use rustix::io::{ReadWriteFlags, preadv2};
        if self.is_in_memory {
            return self.read_at(offset, len).map_err(|_| ErrorKind::WouldBlock.into());
        }
        let mut bytes = vec![0; len];
        let parts = &mut [io::IoSliceMut::new(&mut bytes)];
        // Any real fault will show again in the blocking read that follows.
        match preadv2(&self.file, parts, offset, ReadWriteFlags::NOWAIT) {
            Ok(got) if got == len => Ok(bytes),
            _ => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn write_at(&self, mut offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let parts = parts.iter().filter(|part| !part.is_empty());
        let mut slices: Vec<_> = parts.map(|part| IoSlice::new(part)).collect();
        let mut left = &mut slices[..];
        while !left.is_empty() {
            let some = &left[..left.len().min(MAX_PARTS)];
            let written = retry_on_intr(|| pwritev(&self.file, some, offset))?;
            if written == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += written as u64;
            IoSlice::advance_slices(&mut left, written);
        }
        Ok(())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Linux marks the pages that it failed to write as clean, and keeps them. The process that saw
    /// the error may be killed before it can act, so the next one has to drop them.
    fn drop_cache(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_has_one_user_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("a/b");
        let first = OsDisk::open(&dir).unwrap();
        assert_eq!(OsDisk::open(&dir).unwrap_err().kind(), ErrorKind::ResourceBusy);
        drop(first);
        OsDisk::open(&dir).unwrap();
    }

    #[test]
    fn a_drive_is_never_created_nor_followed_to_another_directory() {
        let parent = tempfile::tempdir().unwrap();
        let [dir, away] = ["drive", "away"].map(|name| parent.path().join(name));
        assert_eq!(OsDisk::open_drive(&dir).unwrap_err().kind(), ErrorKind::NotFound);
        fs::create_dir(&dir).unwrap();
        let drive = OsDisk::open_drive(&dir).unwrap();
        drive.create("file").unwrap();
        fs::rename(&dir, away).unwrap();
        fs::create_dir(&dir).unwrap();
        assert!(drive.create("file").is_err() && drive.list("").is_err());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }

    #[test]
    fn what_is_read_after_the_cache_is_dropped_comes_from_the_device() {
        let file = tempfile::tempfile().unwrap();
        let file = OsFile { is_in_memory: is_tmpfs(&file), file };
        // A non-blocking read starts read-ahead, which now and then finishes in time. So this tries
        // many times.
        let was_dropped = (0..100).any(|_| {
            file.write_at(0, &[&[1; 4096]]).unwrap();
            file.sync().unwrap();
            file.drop_cache().unwrap();
            file.read_cached(0, 4096).is_err()
        });
        assert!(was_dropped || file.is_in_memory);
    }

    #[test]
    fn many_parts_are_written_end_to_end_and_reads_are_exact() {
        let dir = tempfile::tempdir().unwrap();
        let file = OsDisk::open(dir.path()).unwrap().create("file").unwrap();
        let bytes: Vec<u8> = (0..9000u32).map(|i| (i % 251) as u8).collect();
        file.write_at(5, &bytes.chunks(3).collect::<Vec<_>>()).unwrap();
        assert_eq!(file.read_at(5, 9000).unwrap(), bytes);
        assert_eq!(file.read_at(6, 9000).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        assert_eq!(file.read_cached(6, 9000).unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}
