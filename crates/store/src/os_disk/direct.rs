//! Writing past the page cache.
//!
//! A page that the cache has not had before can cost a virtual machine ten times as much as the write
//! itself. So a stream of shares is gathered in one buffer, from which the device takes it.
//!
//! The device needs whole blocks. A write therefore repeats the bytes before it in its first block, as
//! the page cache would. While a file is written in this way it is also read in this way, since the
//! kernel may fail a sync if a cached read has raced with a direct write.

use std::fs;
use std::io::{self, ErrorKind};

use memmap2::MmapMut;
use parking_lot::Mutex;
use rustix::io::{pread, retry_on_intr};
use shardwright_env::{DIRECT_BLOCK_BYTES, padded};

use super::write_all;

const BLOCK_BYTES: usize = DIRECT_BLOCK_BYTES as usize;
/// One huge page. The device takes that as one piece, and small pages only a few hundred at a time.
const BUFFER_BYTES: usize = 2 << 20;

/// The buffer of a disk's direct writes, which is mapped for the first of them.
#[derive(Default)]
pub struct Buffer(Mutex<Option<MmapMut>>);

impl Buffer {
    fn with(&self, work: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<()> {
        let map = &mut *self.0.lock();
        let map = match map {
            Some(map) => map,
            None => map.insert(map_huge_page()?),
        };
        let start = map.as_ptr().align_offset(BUFFER_BYTES);
        work(&mut map[start..][..BUFFER_BYTES])
    }
}

fn map_huge_page() -> io::Result<MmapMut> {
    let mut map = MmapMut::map_anon(2 * BUFFER_BYTES)?;
    // The allocator has turned huge pages off for the whole process.
    #[cfg(target_os = "linux")]
    if let Ok(were_off) = rustix::thread::transparent_huge_pages_are_disabled() {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
        let _ = map.advise(memmap2::Advice::HugePage);
        let start = map.as_ptr().align_offset(BUFFER_BYTES);
        map[start] = 1;
        let _ = rustix::thread::disable_transparent_huge_pages(were_off);
    }
    Ok(map)
}

/// A second descriptor of an open file, which bypasses the page cache.
pub struct Direct {
    file: fs::File,
    /// Where the last write ended, and the bytes before that in the same block.
    tail: Mutex<(u64, Vec<u8>)>,
}

impl Direct {
    /// Opens the very file that is open, whatever its name leads to by now.
    pub fn reopen(file: &fs::File) -> io::Result<Direct> {
        #[cfg(target_os = "linux")]
        {
            use std::os::fd::AsRawFd;

            use rustix::fs::{Mode, OFlags};
            let path = format!("/proc/self/fd/{}", file.as_raw_fd());
            let flags = OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
            let file = rustix::fs::open(path, flags, Mode::empty())?.into();
            let direct = Direct { file, tail: Mutex::default() };
            // No reader may be the one to find that the device needs larger blocks.
            match direct.read(0, 1) {
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
                _ => Ok(direct),
            }
        }
        #[cfg(not(target_os = "linux"))]
        Err(ErrorKind::Unsupported.into())
    }

    /// Writes at an offset that is not beyond the file's end.
    pub fn write(&self, buffer: &Buffer, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let mut tail = self.tail.lock();
        let mut at = offset - offset % DIRECT_BLOCK_BYTES;
        let head = match std::mem::take(&mut *tail) {
            (end, bytes) if end == offset => bytes,
            _ => self.read(at, (offset - at) as usize)?,
        };
        let parts = padded(offset, parts);
        let zeros = parts.last().map_or(0, |zeros| zeros.len());
        buffer.with(|buffer| {
            let mut filled = 0;
            for mut part in [&head[..]].into_iter().chain(parts) {
                while !part.is_empty() {
                    if filled == buffer.len() {
                        at = write_all(&self.file, at, &[buffer])?;
                        filled = 0;
                    }
                    filled += io::Read::read(&mut part, &mut buffer[filled..])?;
                }
            }
            let end = write_all(&self.file, at, &[&buffer[..filled]])? - zeros as u64;
            let len = filled - zeros;
            *tail = (end, buffer[len - len % BLOCK_BYTES..len].to_vec());
            Ok(())
        })
    }

    /// Reads exactly `len` bytes.
    pub fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let skip = (offset % DIRECT_BLOCK_BYTES) as usize;
        let whole = (skip + len).next_multiple_of(BLOCK_BYTES);
        let mut bytes = vec![0; whole + BLOCK_BYTES];
        let start = bytes.as_ptr().align_offset(BLOCK_BYTES);
        let mut got = 0;
        while got < skip + len {
            let (rest, at) = (start + got..start + whole, offset - skip as u64 + got as u64);
            let more = retry_on_intr(|| pread(&self.file, &mut bytes[rest.clone()], at))?;
            got += more;
            if got < skip + len && (more == 0 || got % BLOCK_BYTES != 0) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        bytes.truncate(start + skip + len);
        bytes.drain(..start + skip);
        Ok(bytes)
    }
}
