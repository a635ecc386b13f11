//! Writing the versions that an [`Archive`] calls for, and locking them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Key, Lock, Position, Retention, RetentionMode, Version, VersionId};
use shardwright_client::{Condition, Error};

use super::archive::{Archive, Stack, Step};
use super::values::{Damaged, Writer};
use crate::format::Slot;

/// A signed request is refused if its clock is further than this from the cluster's.
const CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);

impl Writer {
    /// Reads the headers of the cluster's versions that nothing else tells apart.
    pub async fn describe_twins(
        &self,
        archive: &mut Archive,
        lost: &BTreeSet<Position>,
    ) -> Result<()> {
        let describe = async |version: Version| match self.client.head_version(&version).await {
            Ok(headers) => Ok(Some((version, headers))),
            Err(error) if error.status() == Some(410) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", Slot::of(&version))),
        };
        let twins = archive.values().flat_map(Stack::twins);
        let twins = Vec::from_iter(twins.filter(|it| !lost.contains(&it.position)).cloned());
        let mut described =
            stream::iter(twins).map(describe).buffer_unordered(self.turns.available_permits());
        while let Some(found) = described.try_next().await? {
            if let Some((Version { key: Some(key), position, .. }, headers)) = found {
                archive.entry(key).or_default().headers.insert(position, headers);
            }
        }
        Ok(())
    }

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
                        copies.push(self.copy(key, VersionId::Value(position)));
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

    async fn copy(&self, key: &Key, id: VersionId) -> Result<Option<String>> {
        let copied = self
            .client
            .make_current(&key.bucket, &key.key, &id.to_string(), Condition::Always)
            .await;
        copied.with_context(|| format!("cannot keep {}", Slot::Version(key.clone(), id)))?;
        Ok(None)
    }

    /// Gives each of the cluster's versions a lock at least as long as this. Returns those whose own lock refuses.
    pub async fn lock_all(&self, locks: &[(&Version, Lock)]) -> Result<Vec<String>> {
        let lock = async |&(version, lock): &(&Version, Lock)| {
            unless_locked(version, self.lock(version, lock).await)
        };
        self.collect(locks.iter().map(lock)).await
    }

    async fn lock(&self, version: &Version, wanted: Lock) -> Result<(), Error> {
        let (Some(Key { bucket, key }), Some(kept)) = (&version.key, version.kept) else {
            return Ok(());
        };
        let (id, own) = (kept.id.to_string(), kept.lock);
        if let Some(is_on) = wanted.legal_hold.filter(|&it| Some(it) > own.legal_hold) {
            self.client.set_legal_hold(bucket, key, &id, is_on).await?;
        }
        let strength = |it: Retention| (it.until_ms, it.mode == RetentionMode::Compliance);
        let is_stronger = wanted.retention.map(strength) > own.retention.map(strength);
        let Some(retention) = wanted.retention.filter(|_| is_stronger) else {
            return Ok(());
        };
        let until = SystemTime::UNIX_EPOCH + Duration::from_millis(retention.until_ms);
        // Even a stricter mode takes the bypass.
        let bypasses = retention.mode == RetentionMode::Compliance;
        match self.client.set_retention(bucket, key, &id, Some(retention), bypasses).await {
            // The cluster takes no date that has passed.
            Err(error) if error.status() == Some(400) && until < SystemTime::now() + CLOCK_SKEW => {
                Ok(())
            }
            retained => retained,
        }
    }

    async fn collect<T>(
        &self,
        work: impl Iterator<Item = impl Future<Output = Result<Option<T>>>>,
    ) -> Result<Vec<T>> {
        let done = stream::iter(work).buffer_unordered(self.turns.available_permits());
        done.try_filter_map(async |note| Ok(note)).try_collect().await
    }
}

fn unless_locked(version: &Version, changed: Result<(), Error>) -> Result<Option<String>> {
    let slot = Slot::of(version);
    match changed {
        Ok(()) => Ok(None),
        Err(error) if error.has_code("AccessDenied") => {
            Ok(Some(format!("{slot} has another lock in the cluster")))
        }
        Err(error) => Err(error).with_context(|| format!("cannot change {slot}")),
    }
}
