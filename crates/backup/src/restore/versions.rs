//! Adding and removing the versions that a [`Stack`] calls for.
//!
//! A key's moves must be made in turn. So they are sorted by their number within their key: every key's first is
//! made, then every key's second, and so on. All keys advance together, and no key's versions stay in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardwright_api::{Digest, Key, Position, Version, VersionId};
use shardwright_client::Condition;

use super::archive::{Stack, Step};
use super::locks::unless_locked;
use super::notes::Report;
use super::values::{Guard, Writer, unless_overtaken};
use crate::format::{Entry, Piece, Slot};
use crate::sorter::Sorter;
use crate::spool::Spool;

/// How many moves are in memory together.
const BATCH_MOVES: usize = 16_384;

/// A version that both sides have, in this state, and that gets the head's tags.
#[derive(Serialize, Deserialize)]
pub struct Retag {
    pub version: Version,
    pub state: Digest,
    pub tags: String,
}

/// All keys' moves, by their number and then by where their values are in the backup.
pub type Moves = Sorter<(usize, Option<Piece>), (Key, Move)>;

/// The ETag of a key's current value, if it has one.
type Current = Option<String>;

#[derive(Serialize, Deserialize)]
pub enum Move {
    /// Puts something on top of the value that the earlier moves have left. The last one says what was current
    /// before the restore.
    Add { top: Top, on: Current, before: Option<Current> },
    /// Removes a version that the head's history has removed, if it is still in this state. They go oldest first,
    /// so that none becomes current on the way.
    Remove { version: Version, state: Digest, uncovers: bool },
    /// Adds this only if a lock has kept a removed version that is newer than the position.
    Cover(Position, Top),
}

#[derive(Serialize, Deserialize)]
pub enum Top {
    Value(Box<Entry>),
    Marker,
    /// The cluster's own value at this position, once more.
    Copy(Position),
}

/// Where the moves have not gone as planned.
#[derive(Default)]
struct Detours {
    /// What is still current, since the value that was to replace it is damaged.
    current: BTreeMap<Key, Current>,
    /// The keys whose latest version is damaged.
    unfinished: BTreeSet<Key>,
    /// The newest version that a lock has kept.
    locked: BTreeMap<Key, Version>,
}

impl Moves {
    pub async fn add(&mut self, key: &Key, stack: &Stack) -> Result<()> {
        let top = |step: &Step| match *step {
            Step::Add(at) if !stack.head[at].version.is_marker() => {
                Top::Value(stack.head[at].clone().into())
            }
            Step::Copy(position) => Top::Copy(position),
            _ => Top::Marker,
        };
        let newest = |staying: Option<&Version>| {
            current(staying.into_iter().chain(&stack.removed).max_by_key(|it| it.position))
        };
        let mut on = newest(stack.own.last());
        let adds = stack.steps.iter().zip(1..).map(|(step, count)| {
            let top = top(step);
            let next = top.entry().map(|it| it.version.etag.clone());
            let before = (count == stack.steps.len()).then(|| newest(stack.latest()));
            Move::Add { top, on: std::mem::replace(&mut on, next), before }
        });
        let latest = stack.latest().map(|it| it.position);
        let removals = stack.removed.iter().zip(1..).map(|(version, count)| Move::Remove {
            version: version.clone(),
            state: stack.states[&version.position],
            uncovers: count == stack.removed.len() && Some(version.position) > latest,
        });
        let cover = stack.cover.iter().filter(|_| !stack.removed.is_empty());
        let cover = cover.map(|(above, step)| Move::Cover(*above, top(step)));
        for (number, next) in adds.chain(removals).chain(cover).enumerate() {
            let entry = if let Move::Add { top, .. } = &next { top.entry() } else { None };
            let place = entry.and_then(|it| it.pieces.first().cloned());
            self.push((number, place), &(key.clone(), next)).await?;
        }
        Ok(())
    }
}

impl Top {
    fn entry(&self) -> Option<&Entry> {
        if let Top::Value(entry) = self { Some(entry) } else { None }
    }
}

impl Writer {
    /// Gives the head's tags to the versions that both sides have.
    pub async fn retag(&self, all: &Spool<Retag>) -> Result<()> {
        let retag = async |retag: Result<Retag>| {
            let Retag { version, state, tags } = retag?;
            let Key { bucket, key } = version.key.as_ref().expect("it is a version of a key");
            let (id, client) = (version.kept.unwrap_or_default().id, self.having_seen(Some(state)));
            let set = unless_overtaken(client.set_tags(bucket, key, &id.to_string(), &tags).await);
            set.map(|_| None::<()>).with_context(|| format!("cannot tag {}", Slot::of(&version)))
        };
        self.collect(all.iter().map(retag)).await.map(drop)
    }

    pub async fn make_moves(self: &Arc<Self>, moves: Moves, report: &mut Report) -> Result<()> {
        let (mut moves, mut detours) = (moves.read().await?, Detours::default());
        while let Some(&(number, _)) = moves.peek() {
            let mut batch = Vec::new();
            while let Some((_, next)) =
                moves.next_if(|it| it.0 == number && batch.len() < BATCH_MOVES).await?
            {
                batch.push(next);
            }
            self.make_batch(batch, &mut detours, report).await?;
        }
        Ok(())
    }

    /// Makes one move of each of some keys.
    async fn make_batch(
        self: &Arc<Self>,
        batch: Vec<(Key, Move)>,
        detours: &mut Detours,
        report: &mut Report,
    ) -> Result<()> {
        let (mut writes, mut deletes, mut copies, mut removals) =
            <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
        let mut written_on = BTreeMap::new();
        for (key, next) in batch {
            let (top, on, before) = match next {
                Move::Add { top, on, before } => {
                    (top, detours.current.remove(&key).unwrap_or(on), before)
                }
                Move::Remove { uncovers: true, .. } if detours.unfinished.remove(&key) => continue,
                Move::Remove { version, state, .. } => {
                    removals.push(self.remove(key, version, state));
                    continue;
                }
                Move::Cover(above, top) => {
                    let locked = detours.locked.remove(&key).filter(|it| it.position > above);
                    let Some(on) = locked.map(|it| current(Some(&it))) else { continue };
                    (top, on.clone(), Some(on))
                }
            };
            let unchanged = on.clone().map(Condition::Matches);
            match top {
                Top::Value(entry) => {
                    let condition = unchanged.unwrap_or(Condition::Absent);
                    writes.push((*entry, Guard::of_version(condition, before.is_none())));
                    written_on.insert(key, (on, before));
                }
                Top::Copy(at) => {
                    copies.push(self.copy(key, at, unchanged.unwrap_or(Condition::Absent)))
                }
                Top::Marker => deletes.push((key, unchanged.unwrap_or_default().into())),
            }
        }
        let damaged = self.write_all(writes).await?;
        for (key, (on, before)) in
            damaged.iter().filter_map(|it| written_on.remove_entry(it.0.key()?))
        {
            let Some(before) = before else {
                detours.current.insert(key, on);
                continue;
            };
            // No older version may pass for the damaged one: neither one that has just been added,
            // nor one that a removal would uncover.
            if let Some(etag) = on.filter(|it| Some(it) != before.as_ref()) {
                deletes.push((key.clone(), Condition::Matches(etag).into()));
            }
            detours.unfinished.insert(key);
        }
        report.miss(damaged).await?;
        self.collect(copies.into_iter()).await?;
        self.delete_all(deletes.into_iter().map(Ok)).await?;
        for (key, version, note) in self.collect(removals.into_iter()).await? {
            report.kept.push(&note)?;
            detours.locked.insert(key, version);
        }
        Ok(())
    }

    /// If a lock keeps the version, this returns it with a note.
    async fn remove(
        &self,
        key: Key,
        version: Version,
        state: Digest,
    ) -> Result<Option<(Key, Version, String)>> {
        let (id, client) = (version.kept.unwrap_or_default().id, self.having_seen(Some(state)));
        let removed = client.delete_version(&key.bucket, &key.key, &id.to_string(), false).await;
        Ok(unless_locked(&version, removed.map(drop))?.map(|note| (key, version, note)))
    }

    async fn copy(&self, key: Key, at: Position, condition: Condition) -> Result<Option<()>> {
        let id = VersionId::Value(at);
        let copied =
            self.client.make_current(&key.bucket, &key.key, &id.to_string(), condition).await;
        unless_overtaken(copied.map(drop))
            .with_context(|| format!("cannot keep {}", Slot::Version(key, id)))?;
        Ok(None)
    }

    pub async fn collect<T>(
        &self,
        work: impl Iterator<Item = impl Future<Output = Result<Option<T>>>>,
    ) -> Result<Vec<T>> {
        let done = stream::iter(work).buffer_unordered(self.parallel);
        done.try_filter_map(async |note| Ok(note)).try_collect().await
    }
}

fn current(latest: Option<&Version>) -> Current {
    latest.filter(|it| !it.is_marker()).map(|it| it.etag.clone())
}
