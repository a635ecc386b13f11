//! Writing the versions that an [`Archive`] calls for.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardwright_api::{Digest, Key, Version, VersionId};
use shardwright_client::Condition;

use super::archive::{Archive, Stack, Step};
use super::locks::unless_locked;
use super::notes::Report;
use super::values::{Damaged, Guard, Writer, unless_overtaken};
use crate::format::{Piece, Slot};
use crate::sorter::Cursor;
use crate::spool::Spool;

/// Keys are written together until they have this many versions.
const BATCH_VERSIONS: usize = 16_384;

/// A version that both sides have, in this state, and that gets the head's tags.
#[derive(Serialize, Deserialize)]
pub struct Retag {
    pub version: Version,
    pub state: Digest,
    pub tags: String,
}

impl Writer {
    /// Removes the versions that the head's history has removed, oldest first, so that none of them becomes
    /// current on the way. Returns those that a lock has kept, and leaves the steps that cover them.
    async fn remove_versions(&self, archive: &mut Archive) -> Result<Vec<String>> {
        let remove = async |(Key { bucket, key }, stack): (&Key, &mut Stack)| {
            let mut notes = Vec::new();
            for version in std::mem::take(&mut stack.removed) {
                let id = version.kept.unwrap_or_default().id.to_string();
                let client = self.having_seen(Some(stack.states[&version.position]));
                let removed = client.delete_version(bucket, key, &id, false).await;
                if let Some(note) = unless_locked(&version, removed.map(drop))? {
                    let cover = stack.cover.take_if(|(top, _)| version.position > *top);
                    stack.steps.extend(cover.map(|(_, step)| step));
                    stack.removed.push(version);
                    notes.push(note);
                }
            }
            Ok(Some(notes))
        };
        let stacks = archive.iter_mut().filter(|(_, stack)| !stack.removed.is_empty());
        Ok(self.collect(stacks.map(remove)).await?.concat())
    }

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

    /// Takes the steps of these keys, and makes their removals.
    pub async fn write_stacks(
        self: &Arc<Self>,
        mut stacks: Cursor<Option<Piece>, (Key, Stack)>,
        report: &mut Report,
    ) -> Result<()> {
        while stacks.peek().is_some() {
            let (mut archive, mut versions) = (Archive::new(), 0);
            while let Some((_, (key, stack))) =
                stacks.next_if(|_| versions < BATCH_VERSIONS).await?
            {
                versions += stack.head.len() + stack.own.len() + stack.removed.len();
                archive.insert(key, stack);
            }
            report.miss(self.add_versions(&mut archive).await?).await?;
            report.kept.extend(self.remove_versions(&mut archive).await?)?;
            report.miss(self.add_versions(&mut archive).await?).await?;
        }
        Ok(())
    }

    /// Takes every key's first step, then every key's second, and so on.
    async fn add_versions(self: &Arc<Self>, archive: &mut Archive) -> Result<Damaged> {
        let (mut damaged, mut stacks) = (Damaged::new(), Vec::new());
        for (key, stack) in archive.iter_mut().filter(|(_, stack)| !stack.steps.is_empty()) {
            let etag = current_etag(stack.own.last(), &stack.removed);
            stacks.push((key, stack, etag));
        }
        while !stacks.is_empty() {
            let (mut writes, mut deletes, mut copies, mut etags) =
                (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for (key, stack, etag) in &mut stacks {
                let unchanged = etag.clone().map(Condition::Matches);
                etags.push(match stack.steps.pop_front() {
                    Some(Step::Add(at)) if !stack.head[at].version.is_marker() => {
                        writes.push((
                            stack.head[at].clone(),
                            Guard::of_version(
                                unchanged.unwrap_or(Condition::Absent),
                                !stack.steps.is_empty(),
                            ),
                        ));
                        Some(stack.head[at].version.etag.clone())
                    }
                    Some(Step::Copy(position)) => {
                        copies.push(self.copy(
                            key,
                            VersionId::Value(position),
                            unchanged.unwrap_or(Condition::Absent),
                        ));
                        None
                    }
                    _ => {
                        deletes.push((Key::clone(key), unchanged.unwrap_or_default().into()));
                        None
                    }
                });
            }
            self.collect(copies.into_iter()).await?;
            self.delete_all(deletes.into_iter().map(Ok)).await?;
            let keys = Vec::from_iter(
                writes.iter().map(|(it, _)| (Slot::of(&it.version), it.version.key.clone())),
            );
            let failed = self.write_all(writes).await?;
            let slots = BTreeSet::from_iter(failed.iter().map(|(slot, _)| slot));
            let unwritten = BTreeSet::from_iter(
                keys.into_iter().filter(|it| slots.contains(&it.0)).filter_map(|it| it.1),
            );
            for ((key, stack, etag), written) in stacks.iter_mut().zip(etags) {
                if !unwritten.contains(key) {
                    *etag = written;
                } else if stack.steps.is_empty() {
                    // No older version may pass for the damaged one: neither one that has just been added,
                    // nor one that a removal would uncover.
                    if etag.is_some() && *etag != current_etag(stack.latest(), &stack.removed) {
                        stack.steps.push_back(Step::Delete);
                    }
                    let top = stack.latest().map(|it| it.position);
                    stack.removed.pop_if(|it| Some(it.position) > top);
                }
            }
            damaged.extend(failed);
            stacks.retain(|(_, stack, _)| !stack.steps.is_empty());
        }
        Ok(damaged)
    }

    async fn copy(&self, key: &Key, id: VersionId, condition: Condition) -> Result<Option<String>> {
        let copied =
            self.client.make_current(&key.bucket, &key.key, &id.to_string(), condition).await;
        unless_overtaken(copied.map(drop))
            .with_context(|| format!("cannot keep {}", Slot::Version(key.clone(), id)))?;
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

/// The ETag of a key's value, given the newest of its versions that stays, and those that are yet to be removed.
fn current_etag(staying: Option<&Version>, removed: &[Version]) -> Option<String> {
    let latest = staying.into_iter().chain(removed).max_by_key(|it| it.position);
    latest.filter(|it| !it.is_marker()).map(|it| it.etag.clone())
}
