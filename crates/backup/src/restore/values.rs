//! Writing a head's values into the cluster. No byte is sent before its digest has been checked, and no
//! object is replaced unless it is still the one that the plan saw.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use shardwright_api::{AttemptId, Digest, Fence, Key, Position, Span, TAGS_HEADER, Version};
use shardwright_client::{Client, Condition, Error, Metadata, Part, Payload, Upload, Written};
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use super::history::Relation;
use crate::format::{Entry, Piece, Slot};
use crate::progress::Progress;
use crate::store::{Damage, OBJECTS_IN_FLIGHT, Store, sound};
use crate::tasks::spawned;

/// A larger value or part passes through a temporary file.
const MEMORY_BYTES: u64 = 16 << 20;
/// This many pieces of a value are being read, and as many of its parts written.
const PIECES_IN_FLIGHT: usize = 3;
/// Longer tags may not fit beside the other headers, and follow in a request of their own.
const MOST_TAG_BYTES: usize = 4 << 10;

const OVERTAKEN: &str =
    "somebody else has written it meanwhile: keep the writers out, and restore again";

/// The values that could not be restored, and why.
pub type Damaged = Vec<(Slot, String)>;

/// What a key must hold for a write to it.
#[derive(Default)]
pub struct Guard {
    condition: Condition,
    seen: Option<Digest>,
    is_old: bool,
}

impl Guard {
    /// Just this write, with the tags that it had. Another may have the same ETag.
    pub fn unchanged(held: &Version, relation: &Relation) -> Guard {
        Guard {
            condition: Condition::Matches(held.etag.clone()),
            seen: Some(relation.state(held)),
            is_old: false,
        }
    }

    /// For a version, which `is_old` if another is to follow.
    pub fn of_version(condition: Condition, is_old: bool) -> Guard {
        Guard { condition, seen: None, is_old }
    }
}

impl From<Condition> for Guard {
    fn from(condition: Condition) -> Guard {
        Guard::of_version(condition, false)
    }
}

pub struct Writer {
    pub client: Client,
    pub attempt: AttemptId,
    pub store: Store,
    pub turns: Semaphore,
    pub progress: Progress,
}

/// A value's verified bytes, on their way from the backup.
pub struct Source {
    pieces: BoxStream<'static, Result<Bytes>>,
    rest: Bytes,
}

impl Source {
    pub fn new(store: &Store, pieces: Vec<Piece>) -> Source {
        let store = store.clone();
        let read = move |piece| {
            let store = store.clone();
            spawned(async move { store.read(&piece).await })
        };
        let pieces = stream::iter(pieces).map(read).buffered(PIECES_IN_FLIGHT).boxed();
        Source { pieces, rest: Bytes::new() }
    }

    async fn next(&mut self, most: u64) -> Result<Bytes> {
        if self.rest.is_empty() {
            self.rest = self.pieces.try_next().await?.context("its pieces are too few")?;
        }
        Ok(self.rest.split_to(most.min(self.rest.len() as u64) as usize))
    }

    pub async fn take(&mut self, mut len: u64) -> Result<Payload> {
        let mut chunks = Vec::new();
        let spool = (len > MEMORY_BYTES).then(tempfile::tempfile).transpose();
        let mut spool = spool.context("cannot make a file in TMPDIR")?.map(tokio::fs::File::from);
        while len > 0 {
            let chunk = self.next(len).await?;
            len -= chunk.len() as u64;
            match &mut spool {
                Some(file) => file.write_all(&chunk).await.context("cannot write to TMPDIR")?,
                None => chunks.push(chunk),
            }
        }
        let Some(mut file) = spool else {
            return Ok(if chunks.len() == 1 {
                chunks.remove(0).into()
            } else {
                chunks.concat().into()
            });
        };
        file.flush().await.context("cannot write to TMPDIR")?;
        let file = file.into_std().await;
        Ok(tokio::task::spawn_blocking(|| Payload::file(file)).await??)
    }
}

impl Writer {
    /// Puts objects and places appends, in any order.
    pub async fn write_all(self: &Arc<Self>, writes: Vec<(Entry, Guard)>) -> Result<Damaged> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for write in writes {
            groups
                .entry(write.0.pieces.first().map(|it| it.object.clone()))
                .or_default()
                .push(write);
        }
        let write = |group| spawned(self.clone().write_group(group));
        stream::iter(groups.into_values())
            .map(write)
            .buffer_unordered(OBJECTS_IN_FLIGHT)
            .try_concat()
            .await
    }

    /// Writes the values that begin in one of the backup's objects, which is read once.
    async fn write_group(self: Arc<Self>, group: Vec<(Entry, Guard)>) -> Result<Damaged> {
        let firsts = Vec::from_iter(group.iter().filter_map(|(entry, _)| entry.pieces.first()));
        let start = firsts.iter().map(|piece| piece.offset).min().unwrap_or(0);
        let bytes = match firsts.iter().max_by_key(|piece| piece.end()) {
            Some(last) => {
                let span = Span::From { first: start, last: Some(last.end() - 1) };
                sound(self.store.fetch(&last.object, Some(span)).await)?
            }
            None => Ok(Bytes::new()),
        };
        let writes = Vec::from_iter(group.iter().map(|write| self.write(write, &bytes, start)));
        Ok(future::try_join_all(writes).await?.into_iter().flatten().collect())
    }

    async fn write(
        &self,
        (entry, guard): &(Entry, Guard),
        object: &Result<Bytes, Damage>,
        start: u64,
    ) -> Result<Option<(Slot, String)>> {
        let _turn = self.turns.acquire().await?;
        let written = Box::pin(async {
            let mut source =
                Source::new(&self.store, entry.pieces.get(1..).unwrap_or_default().into());
            if let Some(first) = entry.pieces.first() {
                source.rest = first.cut_from(&object.clone()?, start)?;
            }
            let Entry { version, headers, .. } = entry;
            let Some(key) = &version.key else {
                let value = source.take(version.size).await?;
                return Ok(self.client.place(version.position.0, value, headers).await?);
            };
            let Some(tags) = headers.get(TAGS_HEADER).filter(|it| it.len() > MOST_TAG_BYTES) else {
                return self.put(key, (entry, headers), source, guard).await.map(drop);
            };
            let id =
                self.put(key, (entry, &headers.without_tags()), source, guard).await?.version_id;
            let id = id.as_deref().unwrap_or("null");
            Ok(self.client.set_tags(&key.bucket, &key.key, id, tags).await.map(drop)?)
        });
        self.conclude(entry, written.await)
    }

    /// Puts an object in the parts that it had, so that it gets the same ETag.
    async fn put(
        &self,
        Key { bucket, key }: &Key,
        (Entry { version, .. }, headers): (&Entry, &Metadata),
        mut source: Source,
        &Guard { ref condition, seen, is_old }: &Guard,
    ) -> Result<Written> {
        let fence = Fence { attempt: self.attempt, seen, is_old };
        let (client, condition) = (self.client.within_restore(fence), condition.clone());
        if version.parts.is_empty() {
            let value = (source.take(version.size).await?, version.etag.parse::<Digest>()?.0);
            return unless_overtaken(
                client.put_with_metadata(bucket, key, value, headers, condition).await,
            );
        }
        let upload =
            self.client.begin_upload_with_metadata(bucket, key, &headers.for_upload()).await?;
        let completed = async {
            let parts = self.put_parts(&upload, &version.parts, source).await?;
            let written =
                unless_overtaken(client.complete_upload(&upload, &parts, condition).await)?;
            ensure!(written.etag == version.etag, "it has got another ETag than it had");
            Ok(written)
        };
        let completed = completed.await;
        if completed.is_err() {
            let _ = self.client.abort_upload(&upload).await;
        }
        completed
    }

    async fn put_parts(
        &self,
        upload: &Upload,
        lens: &[u64],
        mut source: Source,
    ) -> Result<Vec<Part>> {
        let (mut sending, mut parts) = (stream::FuturesOrdered::new(), Vec::new());
        for (&len, number) in lens.iter().zip(1..) {
            let (client, upload, part) =
                (self.client.clone(), upload.clone(), source.take(len).await?);
            sending.push_back(spawned(
                async move { Ok(client.put_part(&upload, number, part).await?) },
            ));
            if sending.len() >= PIECES_IN_FLIGHT {
                parts.extend(sending.try_next().await?);
            }
        }
        parts.extend(sending.try_collect::<Vec<_>>().await?);
        Ok(parts)
    }

    /// A client whose write takes effect only on a version in this [state](Relation::state).
    pub fn having_seen(&self, seen: Option<Digest>) -> Client {
        self.client.within_restore(Fence { attempt: self.attempt, seen, is_old: false })
    }

    /// A value that is damaged, or that the cluster will not take, stops no other.
    fn conclude(&self, entry: &Entry, written: Result<()>) -> Result<Option<(Slot, String)>> {
        let slot = Slot::of(&entry.version);
        match sound(written) {
            Ok(Ok(())) => {
                self.progress.advance(1, entry.version.size);
                Ok(None)
            }
            Ok(Err(damage)) => Ok(Some((slot, damage.to_string()))),
            Err(error) if error.downcast_ref().is_some_and(is_unacceptable) => {
                Ok(Some((slot, format!("the cluster refuses it: {error}"))))
            }
            Err(error) => Err(error.context(format!("cannot restore {slot}"))),
        }
    }

    /// Appends values in order, each once however often the restore is run. Unless it `goes_on`, it
    /// stops at a damaged one, which could otherwise never be put before the rest. `note` is told each
    /// one's new position.
    pub async fn append_all(
        &self,
        entries: &[Entry],
        goes_on: bool,
        mut note: impl FnMut(&Entry, Position),
    ) -> Result<Damaged> {
        let read = |entry: &Entry| {
            let (mut source, size) =
                (Source::new(&self.store, entry.pieces.clone()), entry.version.size);
            spawned(async move { source.take(size).await })
        };
        let mut values = stream::iter(entries).map(read).buffered(OBJECTS_IN_FLIGHT);
        let mut damaged = Damaged::new();
        for (at, entry) in entries.iter().enumerate() {
            let appended = async {
                let value = values.next().await.expect("there is one for each")?;
                let once = format!("restore-{}", entry.version.fingerprint);
                let new = self.client.append_with_metadata(&once, value, &entry.headers).await?;
                note(entry, Position(new));
                Ok(())
            };
            damaged.extend(self.conclude(entry, appended.await)?);
            if !damaged.is_empty() && !goes_on {
                let waits = |it: &Entry| (Slot::of(&it.version), "it follows a missing one".into());
                damaged.extend(entries[at + 1..].iter().map(waits));
                break;
            }
        }
        Ok(damaged)
    }

    pub async fn delete_all(&self, deletes: &[(Key, Guard)]) -> Result<()> {
        let delete = async |(key, Guard { condition, seen, .. }): &(Key, Guard)| {
            let deleted = match self
                .having_seen(*seen)
                .delete_if(&key.bucket, &key.key, condition.clone())
                .await
            {
                Err(error) if error.status() == Some(404) => Ok(()),
                deleted => unless_overtaken(deleted.map(drop)),
            };
            self.progress.advance(1, 0);
            deleted.with_context(|| format!("cannot delete {}", Slot::Object(key.clone())))
        };
        let at_once = self.turns.available_permits();
        stream::iter(deletes).map(delete).buffer_unordered(at_once).try_collect().await
    }
}

/// The client settles its own repeats, so a condition fails only for somebody else's write.
pub fn unless_overtaken<T>(written: Result<T, Error>) -> Result<T> {
    match written {
        Err(error) if matches!(error.status(), Some(404 | 412)) => bail!(OVERTAKEN),
        written => Ok(written?),
    }
}

/// Whether the cluster has refused a request for what it holds, so that others may well succeed.
pub fn is_unacceptable(error: &Error) -> bool {
    matches!(error.status(), Some(400 | 413 | 414 | 431 | 501))
}
