//! The interface to a data directory. Every call may block, so tasks make them through
//! [`crate::Env::blocking`].
//!
//! A crash may drop or tear, in any combination, whatever has not been synced: a file's bytes and
//! length until [`File::sync`], and a directory's names until [`Disk::sync_dir`].

use std::io;
use std::sync::Arc;

/// A [direct write](File::write_direct) ends at a multiple of this.
pub const DIRECT_BLOCK_BYTES: u64 = 4096;

/// One server's data directory. Paths are relative to it and use `/`; its own path is `""`.
pub trait Disk: Send + Sync + 'static {
    /// Creates an empty file, in place of any that has the name.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file that exists, to read and write.
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// A file's length and change number, as from `stat`. This reads none of the file's own blocks.
    fn stamp(&self, path: &str) -> io::Result<Stamp>;
    /// When a file was created, in nanoseconds, if the file system records that. Unlike the other
    /// times, and unlike an inode number, it changes only if the file is replaced or copied.
    fn birth(&self, _path: &str) -> io::Result<Option<u64>> {
        Ok(None)
    }
    /// Whether a name is a symbolic link or a mount point, so that its bytes may lie on another disk.
    fn is_link(&self, _path: &str) -> io::Result<bool> {
        Ok(false)
    }
    /// Unlinks a file. Whoever has it open can still read it.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// Renames a file within its directory, atomically, in place of any that has the new name.
    /// A directory at the top may be renamed too, to a name that is free.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Creates a directory, unless it exists.
    fn create_dir(&self, path: &str) -> io::Result<()>;
    /// The names in a directory, sorted.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;
    /// Makes a directory's names durable.
    fn sync_dir(&self, path: &str) -> io::Result<()>;
    /// The size and the free space of the file system.
    fn space(&self) -> io::Result<Space>;
    /// Whether [`File::write_direct`] is worth using here. This does no I/O.
    fn takes_direct_writes(&self) -> bool {
        true
    }
    /// Reserves the directory that is now at a path, for as long as this lives. It fails with
    /// [`io::ErrorKind::ResourceBusy`] if another `Disk` has reserved it, by whatever path.
    fn claim_dir(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }
    /// Saves the bytes of open files that somebody has replaced or removed, which would be lost with
    /// the process. Call it often, and before the process ends.
    fn guard_names(&self) {}
    /// Guards the names until no such file waits for room, however long that takes. Call it before
    /// the disk is dropped.
    fn save_unsaved_files(&self) {}
    /// Whether such a file is being saved, or waits for room. This does no I/O.
    fn has_unsaved_files(&self) -> bool {
        false
    }
}

/// An open file.
pub trait File: Send + Sync + 'static {
    /// Its length.
    fn size(&self) -> io::Result<u64>;
    /// Reads exactly `len` bytes.
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    /// Like [`File::read_at`], but never waits for the device, so tasks may call it directly.
    /// It fails with [`io::ErrorKind::WouldBlock`] unless all the bytes are in memory.
    fn read_cached(&self, _offset: u64, _len: usize) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::WouldBlock.into())
    }
    /// Writes all of `parts`, end to end. After an error, any prefix of them may be there.
    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()>;
    /// Like [`File::write_at`], but leaves nothing in the page cache if it can, and goes on with zeros
    /// to the end of a [block](DIRECT_BLOCK_BYTES). The bytes still need a sync.
    fn write_direct(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.write_at(offset, &padded(offset, parts))
    }
    /// Truncates the file to `len` bytes.
    fn truncate(&self, len: u64) -> io::Result<()>;
    /// Makes its bytes and length durable. After an error, what was not yet durable may never
    /// become so, although it can still be read and later syncs succeed, even in another process.
    ///
    /// On a real file system it also makes sure that the file's name leads to these bytes, so that a
    /// restart finds them. It fails with [`Displaced`] if the file has been moved away.
    fn sync(&self) -> io::Result<()>;
    /// Whether the file is known to have a hard link elsewhere, which writing would change too.
    fn has_other_names(&self) -> bool {
        false
    }
    /// Whether bytes that were written at `offset` are known to be there no longer, as when somebody
    /// has copied another file into this one.
    fn has_lost(&self, _offset: u64, _bytes: &[u8]) -> bool {
        false
    }
    /// Forgets the cached bytes that are not waiting to be written. What is read after this is on
    /// the device, or will be after a sync. So recovery calls it before it reads a file whose last
    /// sync may have failed.
    fn drop_cache(&self) -> io::Result<()>;
}

/// The parts of a direct write at `offset`, and the zeros that follow them.
pub fn padded<'a>(offset: u64, parts: &[&'a [u8]]) -> Vec<&'a [u8]> {
    let end = offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
    let zeros = (end.next_multiple_of(DIRECT_BLOCK_BYTES) - end) as usize;
    [parts, &[&[0; DIRECT_BLOCK_BYTES as usize][..zeros]]].concat()
}

/// The cause of a sync's error if the bytes are durable, but the file's name does not lead to them.
#[derive(Debug)]
pub struct Displaced;

impl std::fmt::Display for Displaced {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the open file is no longer at its path")
    }
}

impl std::error::Error for Displaced {}

/// Metadata that shows whether a file has been modified. Silent corruption does not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The file's length.
    pub size: u64,
    /// A number that is different once the file has been written to or replaced. It may differ for
    /// other reasons too, and has no order.
    pub change: u64,
}

/// The size of a file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// Its capacity.
    pub total_bytes: u64,
    /// The bytes that can still be written.
    pub free_bytes: u64,
}
