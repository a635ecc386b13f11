//! A list of any length, in a temporary file. A short one needs no file.

use std::fs::File;
use std::io::Write;
use std::marker::PhantomData;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardwright_api::Digest;

/// Records are compressed together until they have this many bytes.
const BLOCK_BYTES: usize = if cfg!(test) { 100 } else { 32 << 10 };
/// A block begins with its length and its digest.
const HEADER_BYTES: usize = 4 + size_of::<Digest>();

/// What can be kept in a file.
pub trait Stored: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Stored for T {}

/// A list that only grows.
pub struct Spool<T> {
    /// All that has been pushed since the last cut.
    all: Run,
    len: usize,
    items: PhantomData<fn(T) -> T>,
}

/// Consecutive records: some blocks of a file, and then those that have yet to fill one.
#[derive(Clone, Default)]
pub(crate) struct Run {
    file: Option<Arc<File>>,
    blocks: Range<u64>,
    tail: Vec<u8>,
}

impl<T> Default for Spool<T> {
    fn default() -> Spool<T> {
        Spool { all: Run::default(), len: 0, items: PhantomData }
    }
}

impl<T> Spool<T> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn push_encoded(&mut self, record: &[u8]) -> Result<()> {
        self.all.tail.extend(u32::try_from(record.len())?.to_le_bytes());
        self.all.tail.extend(record);
        self.len += 1;
        if self.all.tail.len() >= BLOCK_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        let Run { file, blocks, tail } = &mut self.all;
        let file = match file {
            Some(file) => file,
            None => {
                file.insert(tempfile::tempfile().context("cannot make a file in TMPDIR")?.into())
            }
        };
        let body = lz4_flex::compress_prepend_size(tail);
        let block = [&(body.len() as u32).to_le_bytes()[..], &Digest::of(&body).0, &body].concat();
        file.write_all(&block).context("cannot write to TMPDIR")?;
        blocks.end += block.len() as u64;
        tail.clear();
        Ok(())
    }

    /// Takes out all that it has. What is pushed next shares the file.
    pub(crate) fn cut(&mut self) -> Result<Run> {
        if self.all.file.is_some() && !self.all.tail.is_empty() {
            self.flush()?;
        }
        let run = self.all.clone();
        (self.all.blocks.start, self.all.tail, self.len) = (run.blocks.end, Vec::new(), 0);
        Ok(run)
    }
}

impl<T: Stored> Spool<T> {
    pub(crate) fn push(&mut self, item: &T) -> Result<()> {
        self.push_encoded(&postcard::to_extend(item, Vec::with_capacity(512))?)
    }

    pub(crate) fn extend(&mut self, items: impl IntoIterator<Item = T>) -> Result<()> {
        items.into_iter().try_for_each(|item| self.push(&item))
    }

    /// The items that it has now, in order.
    pub fn iter(&self) -> impl Iterator<Item = Result<T>> + use<T> {
        let mut reader = self.all.reader();
        std::iter::from_fn(move || match reader.advance() {
            Ok(true) => Some(postcard::from_bytes(reader.record()).map_err(Into::into)),
            Ok(false) => None,
            Err(error) => Some(Err(error)),
        })
    }
}

impl Run {
    pub(crate) fn reader(&self) -> Reader {
        Reader { unread: self.clone(), block: Vec::new(), record: 0..0 }
    }
}

/// A place in a [`Run`].
pub(crate) struct Reader {
    unread: Run,
    block: Vec<u8>,
    record: Range<usize>,
}

impl Reader {
    pub(crate) fn record(&self) -> &[u8] {
        &self.block[self.record.clone()]
    }

    /// Goes to the next record, if there is one.
    pub(crate) fn advance(&mut self) -> Result<bool> {
        if self.record.end == self.block.len() {
            (self.block, self.record) =
                (self.next_block().context("cannot read from TMPDIR")?, 0..0);
        }
        let Some(&len) = self.block[self.record.end..].first_chunk() else { return Ok(false) };
        let start = self.record.end + len.len();
        self.record = start..start + u32::from_le_bytes(len) as usize;
        Ok(true)
    }

    fn next_block(&mut self) -> Result<Vec<u8>> {
        const DAMAGED: &str = "a file has changed since it was written";
        let Run { file, blocks, tail } = &mut self.unread;
        let Some(file) = file.as_ref().filter(|_| !blocks.is_empty()) else {
            return Ok(std::mem::take(tail));
        };
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, blocks.start)?;
        let (&len, digest) = header.split_first_chunk().expect("it begins with a length");
        let (start, len) = (blocks.start + HEADER_BYTES as u64, u32::from_le_bytes(len));
        blocks.start = start + u64::from(len);
        ensure!(blocks.start <= blocks.end, DAMAGED);
        let mut body = vec![0; len as usize];
        file.read_exact_at(&mut body, start)?;
        ensure!(Digest::of(&body).0 == digest, DAMAGED);
        Ok(lz4_flex::decompress_size_prepended(&body)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_of_the_file_is_an_error() {
        let mut spool = Spool::default();
        spool.extend(0..100_u64).unwrap();
        let read = || spool.iter().collect::<Result<Vec<_>>>();
        assert_eq!(read().unwrap(), Vec::from_iter(0..100));
        let file = spool.all.file.as_ref().unwrap();
        for at in spool.all.blocks.clone() {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at).unwrap();
            file.write_all_at(&[byte[0] ^ 1], at).unwrap();
            assert!(read().is_err(), "byte {at}");
            file.write_all_at(&byte, at).unwrap();
        }
    }
}
