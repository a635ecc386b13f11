//! Request bodies. Each can be sent again from the start, as failing over requires.

use std::fs::File;
use std::io::{self, Seek};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use sha2::{Digest, Sha256};

const CHUNK_BYTES: u64 = 256 << 10;

pub(crate) type Body = Either<Full<Bytes>, UnsyncBoxBody<Bytes, io::Error>>;

/// A value to write: anything that converts into [`Bytes`], or a file.
#[derive(Clone)]
pub struct Payload(Source);

#[derive(Clone)]
enum Source {
    Memory(Bytes),
    File { file: Arc<File>, start: u64, size: u64, sha256: [u8; 32], meter: Arc<Meter> },
}

/// A progress callback. It gets the number of newly sent bytes, which excludes retries.
pub(crate) type OnSent = Arc<dyn Fn(u64) + Send + Sync>;

struct Meter {
    furthest_bytes: AtomicU64,
    on_sent: OnSent,
    /// Why the file could not be read.
    failure: OnceLock<String>,
}

impl Meter {
    fn reach(&self, bytes: u64) {
        (self.on_sent)(
            bytes.saturating_sub(self.furthest_bytes.fetch_max(bytes, Ordering::Relaxed)),
        );
    }
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(bytes: T) -> Payload {
        Payload(Source::Memory(bytes.into()))
    }
}

impl Payload {
    /// The whole of a seekable file, which is streamed and never held in memory. This call blocks
    /// while it hashes the file, so that a server can refuse one that changes under the upload.
    pub fn file(mut file: File) -> io::Result<Payload> {
        let size = file.seek(io::SeekFrom::End(0))?;
        Payload::range(Arc::new(file), 0, size, Arc::new(drop))
    }

    pub(crate) fn range(
        file: Arc<File>,
        start: u64,
        size: u64,
        on_sent: OnSent,
    ) -> io::Result<Payload> {
        if size == 0 && file.read_at(&mut [0], start)? > 0 {
            return Err(io::Error::other("it has no size but is not empty, so read it first"));
        }
        let mut hasher = Sha256::new();
        for offset in (0..size).step_by(CHUNK_BYTES as usize) {
            hasher.update(read_chunk(&file, start + offset, start + size)?);
        }
        let meter = Arc::new(Meter {
            furthest_bytes: AtomicU64::new(0),
            on_sent,
            failure: OnceLock::new(),
        });
        Ok(Payload(Source::File { file, start, size, sha256: hasher.finalize().into(), meter }))
    }

    /// Its length in bytes.
    pub fn size(&self) -> u64 {
        match &self.0 {
            Source::Memory(bytes) => bytes.len() as u64,
            Source::File { size, .. } => *size,
        }
    }

    pub(crate) fn sha256(&self) -> [u8; 32] {
        match &self.0 {
            Source::Memory(bytes) => Sha256::digest(bytes).into(),
            Source::File { sha256, .. } => *sha256,
        }
    }

    /// Why its file could not be sent whole, if that was no server's fault.
    pub(crate) fn failure(&self) -> Option<crate::Error> {
        let Source::File { meter, .. } = &self.0 else { return None };
        meter.failure.get().map(crate::error::unreadable)
    }

    /// A fresh body. A file counts in `sent_bytes` how far the connection has taken it.
    pub(crate) fn body(&self, sent_bytes: &Arc<AtomicU64>) -> Body {
        let (file, start, size, meter) = match &self.0 {
            Source::Memory(bytes) => return Either::Left(Full::new(bytes.clone())),
            Source::File { file, start, size, meter, .. } => {
                (file.clone(), *start, *size, meter.clone())
            }
        };
        let sent_bytes = sent_bytes.clone();
        let offsets = stream::iter((0..size).step_by(CHUNK_BYTES as usize).map(Ok));
        let chunks = offsets.and_then(move |offset| {
            sent_bytes.store(offset, Ordering::Relaxed);
            meter.reach(size.min(offset + CHUNK_BYTES));
            let (file, meter) = (file.clone(), meter.clone());
            let note = move |error: &io::Error| _ = meter.failure.set(error.to_string());
            let read = move || read_chunk(&file, start + offset, start + size).inspect_err(note);
            async move { tokio::task::spawn_blocking(read).await? }
        });
        Either::Right(UnsyncBoxBody::new(StreamBody::new(chunks.map_ok(Frame::data))))
    }
}

fn read_chunk(file: &File, offset: u64, end: u64) -> io::Result<Bytes> {
    let mut chunk = vec![0; CHUNK_BYTES.min(end - offset) as usize];
    file.read_exact_at(&mut chunk, offset)?;
    Ok(chunk.into())
}
