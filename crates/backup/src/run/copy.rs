//! Copying values' bytes: small ones many to an object, and large ones in chunks. Each value is checked
//! against its ETag on the way.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use md5::{Digest as _, Md5};
use shardwright_api::{Digest, Etag, Tags, Version};
use shardwright_client::{Client, Metadata};
use tokio::sync::Semaphore;
use tracing::warn;

use crate::format::{DATA, Entry, Piece, Slot};
use crate::progress::Progress;
use crate::store::{OBJECTS_IN_FLIGHT, Store};
use crate::tasks::{in_turn, spawned};

/// The largest object that is written.
const OBJECT_BYTES: u64 = 8 << 20;
const OBJECT_VALUES: usize = 1000;
/// This many chunks of a large value are being read, and as many written.
const CHUNKS_IN_FLIGHT: usize = 3;

/// A value, and the tags that it has in the snapshot.
pub type Wanted = (Version, Tags);

pub enum Copied {
    Value(Entry, Tags),
    Unreadable(Wanted),
}

/// The cluster has a value, but did not return its bytes however often it was asked.
#[derive(Debug, thiserror::Error)]
#[error("the cluster cannot read {0}: {1}")]
struct Unreadable(Slot, shardwright_client::Error);

pub struct Copier {
    source: Client,
    store: Store,
    number: u64,
    reads: Arc<Semaphore>,
    progress: Progress,
}

impl Copier {
    pub fn new(
        source: &Client,
        store: &Store,
        number: u64,
        parallel: usize,
        progress: &Progress,
    ) -> Arc<Copier> {
        Arc::new(Copier {
            source: source.clone(),
            store: store.clone(),
            number,
            reads: Semaphore::new(parallel).into(),
            progress: progress.clone(),
        })
    }

    /// Copies values, and yields them as soon as their bytes are stored.
    pub fn copy(
        self: Arc<Self>,
        values: impl Iterator<Item = Result<Wanted>>,
    ) -> impl Stream<Item = Result<Vec<Copied>>> {
        let copy = move |batch: Vec<Wanted>| {
            let copier = self.clone();
            spawned(async move {
                match &batch[..] {
                    [value @ (large, tags)] if large.size > OBJECT_BYTES => {
                        let entry = readable(copier.copy_large(large).await)?;
                        copier.progress.advance(1, 0);
                        Ok(vec![match entry {
                            Some(entry) => Copied::Value(entry, tags.clone()),
                            None => Copied::Unreadable(value.clone()),
                        }])
                    }
                    _ => copier.copy_small(batch).await,
                }
            })
        };
        stream::iter(batches(values)).map_ok(copy).try_buffer_unordered(OBJECTS_IN_FLIGHT)
    }

    async fn read(&self, version: &Version, range: Range<u64>) -> Result<(Bytes, Metadata)> {
        match self.source.read_version(version, range).await {
            Err(error) if error.is_transient() => {
                // If the whole cluster is away, the run fails instead of lacking every value.
                self.source.head_version(version).await.context("the cluster does not answer")?;
                Err(Unreadable(Slot::of(version), error).into())
            }
            read => read.with_context(|| format!("cannot read {}", Slot::of(version))),
        }
    }

    async fn copy_small(self: &Arc<Self>, batch: Vec<Wanted>) -> Result<Vec<Copied>> {
        let reads = Vec::from_iter(batch.iter().map(|(version, _)| self.read_small(version)));
        let values = future::try_join_all(reads).await?;
        let bytes = Vec::from_iter(values.iter().flatten().map(|(bytes, _)| &bytes[..])).concat();
        let (count, size) = (batch.len(), bytes.len() as u64);
        let object = match size {
            0 => Arc::default(),
            _ => self.store.add(DATA, self.number, bytes.into()).await?.object,
        };
        self.progress.advance(count, size);
        let mut end = 0;
        let describe = |((version, tags), value): (Wanted, Option<(Bytes, Metadata)>)| {
            let Some((bytes, headers)) = value else { return Copied::Unreadable((version, tags)) };
            let (offset, len) = (end, bytes.len() as u64);
            end += len;
            let piece = Piece { object: object.clone(), offset, len, digest: Digest::of(&bytes) };
            let pieces = Vec::from_iter((len > 0).then_some(piece));
            Copied::Value(Entry { version, headers, pieces }, tags)
        };
        Ok(batch.into_iter().zip(values).map(describe).collect())
    }

    async fn read_small(self: &Arc<Self>, version: &Version) -> Result<Option<(Bytes, Metadata)>> {
        let read = || {
            let (copier, version) = (self.clone(), version.clone());
            async move {
                let value = readable(copier.read(&version, 0..version.size).await)?;
                if let Some((bytes, _)) = &value {
                    let mut tag = Tag::new(&version);
                    tag.update(bytes);
                    tag.check()?;
                }
                Ok(value)
            }
        };
        in_turn(&self.reads, read).await
    }

    async fn copy_large(self: &Arc<Self>, version: &Version) -> Result<Entry> {
        let headers = self.source.head_version(version).await?;
        let shared = Arc::new(version.clone());
        let read = |start: u64| {
            let (copier, version) = (self.clone(), shared.clone());
            let range = start..version.size.min(start + OBJECT_BYTES);
            spawned(async move {
                let _turn = copier.reads.acquire().await?;
                Ok(copier.read(&version, range).await?.0)
            })
        };
        let mut tag = Tag::new(version);
        let write = |bytes: Bytes| {
            tag.update(&bytes);
            let copier = self.clone();
            spawned(async move {
                let piece = copier.store.add(DATA, copier.number, bytes).await?;
                copier.progress.advance(0, piece.len);
                Ok(piece)
            })
        };
        let starts = stream::iter((0..version.size).step_by(OBJECT_BYTES as usize));
        let chunks = starts.map(read).buffered(CHUNKS_IN_FLIGHT);
        let pieces = chunks.map_ok(write).try_buffered(CHUNKS_IN_FLIGHT).try_collect().await?;
        tag.check()?;
        Ok(Entry { version: version.clone(), headers, pieces })
    }
}

fn readable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is::<Unreadable>() => {
            warn!("{error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Divides values among objects. One that is larger than an object is alone in its batch.
fn batches(
    values: impl Iterator<Item = Result<Wanted>>,
) -> impl Iterator<Item = Result<Vec<Wanted>>> {
    let mut values = values.peekable();
    std::iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(value) = values.next_if(|next| {
            bytes += next.as_ref().map_or(0, |(version, _)| version.size);
            batch.is_empty() || bytes <= OBJECT_BYTES && batch.len() < OBJECT_VALUES
        }) {
            batch.push(value);
        }
        (!batch.is_empty()).then(|| batch.into_iter().collect())
    })
}

/// Computes a value's ETag from its bytes, in order.
struct Tag<'a> {
    version: &'a Version,
    /// The MD5s of the parts that have ended. The last part never does.
    ended: Vec<[u8; 16]>,
    part: Md5,
    part_bytes: u64,
}

impl Tag<'_> {
    fn new(version: &Version) -> Tag<'_> {
        Tag { version, ended: Vec::new(), part: Md5::new(), part_bytes: 0 }
    }

    fn update(&mut self, mut bytes: &[u8]) {
        while let [size, _, ..] = self.version.parts[self.ended.len()..]
            && let Some((end, rest)) = bytes.split_at_checked((size - self.part_bytes) as usize)
        {
            self.ended.push(std::mem::take(&mut self.part).chain_update(end).finalize().into());
            self.part_bytes = 0;
            bytes = rest;
        }
        self.part.update(bytes);
        self.part_bytes += bytes.len() as u64;
    }

    fn check(mut self) -> Result<()> {
        self.ended.push(self.part.finalize().into());
        let etag = match self.version.parts.len() {
            0 => Etag::of(self.ended[0]),
            parts => {
                Etag { md5: Md5::digest(self.ended.as_flattened()).into(), parts: parts as u16 }
            }
        };
        let slot = Slot::of(self.version);
        ensure!(etag.to_string() == self.version.etag, "the bytes of {slot} do not match its ETag");
        Ok(())
    }
}
