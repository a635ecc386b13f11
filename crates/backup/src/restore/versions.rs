//! Writing the versions that an [`Archive`] calls for, and locking them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Key, Lock, Retention, RetentionMode, Version, VersionId};
use shardwright_client::{Condition, Error};

use super::archive::{Archive, Step};
use super::values::{Damaged, Writer, is_unacceptable};
use crate::format::Slot;

/// A signed request is refused if its clock is further than this from the cluster's.
const CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);
/// The last second of the year 9999. A later date was rounded up from it, and cannot be written.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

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

    /// Gives each version's counterpart a lock at least as strong as its own. Returns those whose own lock
    /// refuses, and those whose lock the cluster will not take.
    pub async fn lock_all(&self, archive: &Archive) -> Result<(Vec<String>, Damaged)> {
        let lock =
            async |(slot, own, lock): (Slot, &Version, Lock)| match self.lock(own, lock).await {
                Err(error) if is_unacceptable(&error) => {
                    Ok(Some(Err((slot, format!("the cluster refuses its lock: {error}")))))
                }
                locked => Ok(unless_locked(own, locked)?.map(Ok)),
            };
        let pairs = archive.values().flat_map(|stack| stack.pairs());
        let locks = pairs
            .filter_map(|(it, own)| Some((Slot::of(&it.version), own?, it.version.kept?.lock)));
        let (mut kept, mut refused) = (Vec::new(), Damaged::new());
        for outcome in self.collect(locks.map(lock)).await? {
            outcome.map_or_else(|it| refused.push(it), |it| kept.push(it));
        }
        Ok((kept, refused))
    }

    async fn lock(&self, version: &Version, wanted: Lock) -> Result<(), Error> {
        let (Some(Key { bucket, key }), Some(kept)) = (&version.key, version.kept) else {
            return Ok(());
        };
        let (id, own) = (kept.id.to_string(), kept.lock);
        if let Some(is_on) = wanted.legal_hold.filter(|&it| Some(it) > own.legal_hold) {
            self.client.set_legal_hold(bucket, key, &id, is_on).await?;
        }
        let Some(retention) = wanted.retention.and_then(|it| raised(own.retention, it)) else {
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

/// The retention that is as long and as strict as both of these, unless that is `own`.
fn raised(own: Option<Retention>, wanted: Retention) -> Option<Retention> {
    let clamped = |it: Retention| Retention { until_ms: it.until_ms.min(LAST_DATE_MS), ..it };
    let (Some(own), wanted) = (own.map(clamped), clamped(wanted)) else {
        return Some(clamped(wanted));
    };
    let [shorter, longer] =
        if wanted.until_ms > own.until_ms { [own, wanted] } else { [wanted, own] };
    let end = SystemTime::UNIX_EPOCH + Duration::from_millis(shorter.until_ms);
    let is_stricter = shorter.mode == RetentionMode::Compliance && end > SystemTime::now();
    let mode = if is_stricter { shorter.mode } else { longer.mode };
    Some(Retention { mode, ..longer }).filter(|both| *both != own)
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
