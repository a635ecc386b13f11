//! Writing a head's values into the cluster. No byte is sent before its digest has been checked, and no
//! object is replaced unless it is still the one that the plan saw.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{Stream, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use shardwright_api::{AttemptId, Digest, Fence, Key, Position, Span, TAGS_HEADER, Version};
use shardwright_client::{Client, Condition, Error, Lease, Metadata, Part, Upload, Written};
use tokio::sync::Semaphore;

use super::notes::Report;
use super::source::{PIECES_IN_FLIGHT, Source};
use super::traces::Relation;
use crate::format::{Entry, Piece, Slot};
use crate::progress::Progress;
use crate::sorter::{Cursor, Sorter};
use crate::store::{Damage, OBJECTS_IN_FLIGHT, Store, sound};
use crate::tasks::spawned;

/// Longer tags may not fit beside the other headers, and follow in a request of their own.
const MOST_TAG_BYTES: usize = 4 << 10;

/// The memory for the values that are being written, apart from the later pieces of large ones.
pub const WRITING_BYTES: usize = OBJECTS_IN_FLIGHT * MOST_GROUP_BYTES;
/// The most that a group counts for: one of the backup's objects.
const MOST_GROUP_BYTES: usize = 8 << 20;
/// What each of its values counts for at least.
const LEAST_VALUE_BYTES: usize = 32 << 10;
const GROUP_VALUES: usize = MOST_GROUP_BYTES / LEAST_VALUE_BYTES;
/// Two values in one object are read together unless this much lies between them.
const GAP_BYTES: u64 = 256 << 10;
/// The same if what lies between may be read again for each later version. It is about what a request costs.
const NARROW_GAP_BYTES: u64 = 2 << 10;

const OVERTAKEN: &str =
    "somebody else has written it meanwhile: keep the writers out, and restore again";

/// The values that could not be restored, and why.
pub type Damaged = Vec<(Slot, String)>;

/// What a key must hold for a write to it.
#[derive(Default, Serialize, Deserialize)]
pub struct Guard {
    #[serde(with = "StoredCondition")]
    condition: Condition,
    seen: Option<Digest>,
    is_old: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Condition")]
enum StoredCondition {
    Always,
    Absent,
    Present,
    Matches(String),
    #[serde(skip)]
    Leased(Lease),
}

/// Writes, by where their values begin in the backup, so that each of its objects is read once.
pub type Writes = Sorter<Option<Piece>, (Entry, Guard)>;

impl Writes {
    pub async fn add(&mut self, write: (Entry, Guard)) -> Result<()> {
        self.push(write.0.pieces.first().cloned(), &write).await
    }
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
    /// How many values are written at once.
    pub parallel: usize,
    pub turns: Semaphore,
    /// It has [`WRITING_BYTES`].
    pub memory: Arc<Semaphore>,
    pub progress: Progress,
}

impl Writer {
    /// Puts objects and places appends, in any order.
    pub async fn write_sorted(self: &Arc<Self>, writes: Writes, report: &mut Report) -> Result<()> {
        let mut groups = pin!(self.write_groups(writes.read().await?, GAP_BYTES));
        while let Some(damaged) = groups.try_next().await? {
            report.miss(damaged).await?;
        }
        Ok(())
    }

    /// The same for one version of each of some keys.
    pub async fn write_all(self: &Arc<Self>, writes: Vec<(Entry, Guard)>) -> Result<Damaged> {
        let mut sorted = Writes::default();
        for write in writes {
            sorted.add(write).await?;
        }
        self.write_groups(sorted.read().await?, NARROW_GAP_BYTES).try_concat().await
    }

    fn write_groups(
        self: &Arc<Self>,
        writes: Cursor<Option<Piece>, (Entry, Guard)>,
        gap_bytes: u64,
    ) -> impl Stream<Item = Result<Damaged>> {
        let begin = move |mut writes: Cursor<Option<Piece>, (Entry, Guard)>| async move {
            let Some((mut last, first)) = writes.next().await? else { return Ok(None) };
            let (start, mut group) = (last.as_ref().map_or(0, |it| it.offset), vec![first]);
            while group.len() < GROUP_VALUES
                && let Some((piece, write)) =
                    writes.next_if(|it| is_near(&last, it, gap_bytes)).await?
            {
                last = piece;
                group.push(write);
            }
            let is_large = group.iter().any(|it| it.0.pieces.len() > 1);
            let span = last.map_or(0, |it| it.end() - start) as usize;
            let bytes =
                if is_large { usize::MAX } else { span.max(group.len() * LEAST_VALUE_BYTES) };
            let memory = self.memory.clone().acquire_many_owned(bytes.min(MOST_GROUP_BYTES) as u32);
            let (memory, writer) = (memory.await?, self.clone());
            let written =
                spawned(async move { writer.write_group(group).await.inspect(|_| drop(memory)) });
            anyhow::Ok(Some((written, writes)))
        };
        stream::try_unfold(writes, begin).try_buffer_unordered(self.parallel.max(OBJECTS_IN_FLIGHT))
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
        Ok(self.conclude(entry, written.await)?.err().map(|why| (Slot::of(&entry.version), why)))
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
    fn conclude<T>(&self, entry: &Entry, written: Result<T>) -> Result<Result<T, String>> {
        match sound(written) {
            Ok(Ok(written)) => {
                self.progress.advance(1, entry.version.size);
                Ok(Ok(written))
            }
            Ok(Err(damage)) => Ok(Err(damage.to_string())),
            Err(error) if error.downcast_ref().is_some_and(is_unacceptable) => {
                Ok(Err(format!("the cluster refuses it: {error}")))
            }
            Err(error) => {
                Err(error.context(format!("cannot restore {}", Slot::of(&entry.version))))
            }
        }
    }

    /// Appends values in order, each once however often the restore is run. Unless it `goes_on`, it
    /// stops at a damaged one, which could otherwise never be put before the rest. `note` is told each
    /// one's new position, or why it has none.
    pub async fn append_all(
        &self,
        entries: Cursor<Position, Entry>,
        goes_on: bool,
        mut note: impl AsyncFnMut(Entry, Result<Position, String>) -> Result<()>,
    ) -> Result<()> {
        let is_stopped = AtomicBool::new(false);
        let read = |(_, entry): (_, Entry)| {
            let (mut source, size) =
                (Source::new(&self.store, entry.pieces.clone()), entry.version.size);
            let is_wanted = !is_stopped.load(Ordering::Relaxed);
            let value = is_wanted.then(|| spawned(async move { source.take(size).await }));
            async move { Ok((entry, OptionFuture::from(value).await)) }
        };
        let mut values = pin!(entries.into_stream().map_ok(read).try_buffered(OBJECTS_IN_FLIGHT));
        while let Some((entry, value)) = values.try_next().await? {
            let Some(value) = value.filter(|_| !is_stopped.load(Ordering::Relaxed)) else {
                note(entry, Err("it follows a missing one".into())).await?;
                continue;
            };
            let appended = async {
                let once = format!("restore-{}", entry.version.fingerprint);
                Ok(Position(self.client.append_with_metadata(&once, value?, &entry.headers).await?))
            };
            let outcome = self.conclude(&entry, appended.await)?;
            is_stopped.store(outcome.is_err() && !goes_on, Ordering::Relaxed);
            note(entry, outcome).await?;
        }
        Ok(())
    }

    pub async fn delete_all(
        &self,
        deletes: impl Iterator<Item = Result<(Key, Guard)>>,
    ) -> Result<()> {
        let delete = async |(key, Guard { condition, seen, .. }): (Key, Guard)| {
            let deleted =
                match self.having_seen(seen).delete_if(&key.bucket, &key.key, condition).await {
                    Err(error) if error.status() == Some(404) => Ok(()),
                    deleted => unless_overtaken(deleted.map(drop)),
                };
            self.progress.advance(1, 0);
            deleted.with_context(|| format!("cannot delete {}", Slot::Object(key)))
        };
        stream::iter(deletes).map_ok(delete).try_buffer_unordered(self.parallel).try_collect().await
    }
}

fn is_near(last: &Option<Piece>, next: &Option<Piece>, gap_bytes: u64) -> bool {
    match (last, next) {
        (Some(last), Some(next)) => {
            last.object == next.object && next.offset <= last.end() + gap_bytes
        }
        _ => last == next,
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
