//! Writing the versions that an [`Archive`] calls for.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Key, Version, VersionId};
use shardwright_client::Condition;

use super::archive::{Archive, Step};
use super::locks::unless_locked;
use super::values::{Damaged, Writer, unless_overtaken};
use crate::format::Slot;

impl Writer {
    /// Removes the versions that the head's history has removed. Returns those that a lock has kept.
    pub async fn remove_versions(&self, archive: &mut Archive) -> Result<Vec<String>> {
        let remove = async |(key, version): (&Key, &Version)| {
            let id = version.kept.unwrap_or_default().id.to_string();
            let removed = self.client.delete_version(&key.bucket, &key.key, &id, false).await;
            let note = unless_locked(version, removed.map(drop))?;
            Ok(note.map(|note| (key.clone(), version.position, note)))
        };
        let all =
            archive.iter().flat_map(|(key, stack)| stack.removed.iter().map(move |it| (key, it)));
        let mut notes = Vec::new();
        for (key, position, note) in self.collect(all.map(remove)).await? {
            let stack = archive.entry(key).or_default();
            let cover = stack.cover.take_if(|(top, _)| position > *top);
            stack.steps.extend(cover.map(|(_, step)| step));
            notes.push(note);
        }
        Ok(notes)
    }

    /// Gives the head's tags to the versions that both sides have.
    pub async fn retag(&self, archive: &Archive) -> Result<()> {
        let retag = async |(Key { bucket, key }, (version, tags)): (&Key, &(Version, String))| {
            let id = version.kept.unwrap_or_default().id.to_string();
            let set = self.client.set_tags(bucket, key, &id, tags).await;
            set.map(Some).with_context(|| format!("cannot tag {}", Slot::of(version)))
        };
        let all =
            archive.iter().flat_map(|(key, stack)| stack.retagged.iter().map(move |it| (key, it)));
        self.collect(all.map(retag)).await.map(drop)
    }

    /// Takes every key's first step, then every key's second, and so on.
    pub async fn add_versions(self: &Arc<Self>, archive: &mut Archive) -> Result<Damaged> {
        let (mut damaged, mut stacks) = (Damaged::new(), Vec::new());
        for (key, stack) in archive.iter_mut().filter(|(_, stack)| !stack.steps.is_empty()) {
            let etag = match stack.removed.is_empty() {
                true => stack.own.last().filter(|it| !it.is_marker()).map(|it| it.etag.clone()),
                false => {
                    self.client.head_with_metadata(&key.bucket, &key.key).await?.map(|it| it.0.etag)
                }
            };
            stacks.push((key, stack, etag));
        }
        while !stacks.is_empty() {
            let (mut writes, mut deletes, mut copies, mut etags) =
                (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for (key, stack, etag) in &mut stacks {
                let unchanged = etag.clone().map(Condition::Matches);
                etags.push(match stack.steps.pop_front() {
                    Some(Step::Add(at)) if !stack.head[at].version.is_marker() => {
                        writes
                            .push((stack.head[at].clone(), unchanged.unwrap_or(Condition::Absent)));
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
                        deletes.push((Key::clone(key), unchanged.unwrap_or_default()));
                        None
                    }
                });
            }
            self.collect(copies.into_iter()).await?;
            self.delete_all(&deletes).await?;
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
                } else if stack.steps.is_empty()
                    && etag.is_some()
                    && etag.as_ref() != stack.own.last().map(|it| &it.etag)
                {
                    // An older version that has just been added must not pass for the damaged one.
                    stack.steps.push_back(Step::Delete);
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
        let done = stream::iter(work).buffer_unordered(self.turns.available_permits());
        done.try_filter_map(async |note| Ok(note)).try_collect().await
    }
}
