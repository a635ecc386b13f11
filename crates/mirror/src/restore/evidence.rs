//! Which is newer for a key: what the cluster holds, or what the copy does. No clock is used.
//!
//! The copy has each key as it was at the position P up to which it is complete, or later. A
//! recovered cluster has each as it was before the position L from which writes were lost. So a key
//! that did not change between P and L is at least as new in the copy. For one that did, the
//! cluster's log has its values in between, and any other value must be from after L.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use shardwright_client::{
    Client, Error, Info, LogLine, LogQuery, Loss, LostValue, Metadata, Position, Refusal, ValueName,
};

use crate::copier::is_same;
use crate::schedule::Key;
use crate::state::{Known, Progress, generation_of};
use crate::stores::Stores;

const PAGE_LINES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The cluster's state of the key is as new as the copy's.
    Keep,
    /// The copy's value is the newest that is left.
    Restore,
    /// The key was deleted by a write that the cluster has lost.
    Delete,
    Unsure,
}

#[derive(Default)]
pub struct Evidence {
    /// P, or 0 if it is not known of this cluster.
    complete: Position,
    /// The first generation whose writes came after the disaster.
    new_generation: u64,
    /// The copy has no write that the cluster has lost.
    is_copy_older: bool,
    /// How many writes the cluster has lost of those that the mirror is known to have seen.
    pub lost_writes: u64,
    /// The keys that have changed since P.
    changed: HashMap<Key, Changes>,
    /// The cluster's objects whose bytes it cannot read.
    unreadable: HashMap<Key, (Position, Loss)>,
    /// The buckets whose copies may hold objects from before the mirror's time.
    with_extra: BTreeSet<String>,
}

#[derive(Default)]
struct Changes {
    /// The key's ETag after each write between P and L. A delete leaves none.
    etags: Vec<Option<String>>,
    /// Its ETag at P, if the log has that and every line since.
    first: Option<Option<String>>,
    is_written_since_disaster: bool,
}

impl Evidence {
    pub async fn gather(stores: &Stores, known: &Known, progress: &Progress) -> Result<Evidence> {
        let (client, cluster) = (stores.source.client()?, stores.source_cluster());
        let generation = u64::from(cluster.generation);
        let complete = progress.complete.filter(|&complete| match known.source_cluster {
            Some(earlier) => earlier.id == cluster.id && earlier.generation <= cluster.generation,
            // Progress that names no cluster is trusted only after a recovery, which a new one lacks.
            None => generation_of(complete) < generation,
        });
        let is_another = known.source_cluster.is_some_and(|earlier| earlier.id != cluster.id);
        let extra = known.buckets.iter().filter(|(_, bucket)| bucket.keeps_extra);
        let mut evidence = Evidence {
            complete: complete.unwrap_or(0),
            new_generation: match complete {
                Some(complete) => generation_of(complete) + 1,
                None if is_another => 0,
                None => generation,
            },
            with_extra: extra.map(|(name, _)| name.clone()).collect(),
            ..Evidence::default()
        };
        let (lost_from, has_every_line) = evidence.read_changes(&client).await?;
        if let Some(complete) = complete {
            let furthest = known.furthest_line.as_ref().map(|line| line.position);
            let seen = known.reach.max(furthest).unwrap_or(0).max(complete);
            evidence.lost_writes = lost_from.map_or(0, |from| (seen + 1).saturating_sub(from));
            let is_before_loss = known.reach.is_some() && lost_from.is_some_and(|from| seen < from);
            evidence.is_copy_older = is_before_loss || evidence.new_generation > generation;
            if has_every_line && !evidence.is_copy_older && !evidence.changed.is_empty() {
                evidence.read_first_states(&client).await?;
            }
        }
        let note = |LostValue { state, name, .. }| {
            if let ValueName::Object { bucket, key, position } = name {
                evidence.unreadable.insert(Key { bucket, key }, (position, state));
            }
            futures::future::ok(())
        };
        let listed = client.lost_values().try_for_each(note).await;
        listed.context("asking the cluster what it has lost, which needs an admin key")?;
        Ok(evidence)
    }

    /// Reads the log after P. Returns L if it is there, and whether no line was missing.
    async fn read_changes(&mut self, client: &Client) -> Result<(Option<Position>, bool)> {
        let mut lost_from = None;
        let has_every_line = read_log(client, self.complete + 1, Position::MAX, |line| {
            let is_new = generation_of(line.position) >= self.new_generation;
            lost_from = lost_from.or(line.lost_from);
            let Some(key) = key_of(&line) else { return };
            let changes = self.changed.entry(key).or_default();
            match is_new {
                true => changes.is_written_since_disaster = true,
                false => changes.etags.push(line.etag),
            }
        });
        let has_every_line = has_every_line.await?;
        Ok((lost_from, has_every_line))
    }

    async fn read_first_states(&mut self, client: &Client) -> Result<()> {
        let has_every_line = read_log(client, 1, self.complete, |line| {
            if let Some(changes) = key_of(&line).and_then(|key| self.changed.get_mut(&key)) {
                changes.first = Some(line.etag);
            }
        });
        if has_every_line.await? {
            self.changed.values_mut().for_each(|changes| _ = changes.first.get_or_insert(None));
        }
        Ok(())
    }

    /// Whether a key may have to be restored although it has the same ETag in both stores.
    pub fn may_replace(&self, key: &Key) -> bool {
        self.unreadable.contains_key(key) || !self.is_copy_older && self.new_generation > 0
    }

    pub fn judge(
        &self,
        key: &Key,
        held: Option<&(Info, Metadata)>,
        copied: Option<&(Info, Metadata)>,
    ) -> Verdict {
        let is_alike = match (held, copied) {
            (Some(held), Some(copied)) => is_same(held, copied),
            (held, copied) => held.is_none() && copied.is_none(),
        };
        let position = held.and_then(|(info, _)| info.position);
        let loss = self.unreadable.get(key).filter(|(at, _)| Some(*at) == position);
        if copied.is_some() && loss.is_some_and(|&(_, loss)| loss == Loss::Gone || is_alike) {
            return Verdict::Restore;
        }
        if is_alike || position.is_some_and(|at| generation_of(at) >= self.new_generation) {
            return Verdict::Keep;
        }
        let changes = self.changed.get(key);
        // Since it holds nothing new, the key was deleted. That may have been the expiry of an old
        // value that came back, or an operator's removal of a value whose bytes were gone.
        if changes.is_some_and(|changes| changes.is_written_since_disaster) {
            return Verdict::Unsure;
        }
        let is_unchanged = position.map_or(changes.is_none(), |at| at <= self.complete);
        if self.is_copy_older {
            let is_extra = is_unchanged && held.is_none() && self.with_extra.contains(&key.bucket);
            return if is_extra { Verdict::Restore } else { Verdict::Keep };
        }
        let [held, copied] = [held, copied].map(|it| it.map(|(info, _)| info.etag.clone()));
        let is_copy_newer = match changes {
            _ if is_unchanged => Some(true),
            Some(changes) => changes.is_newer(&copied, &held),
            None => None,
        };
        match (is_copy_newer, copied) {
            (Some(true), Some(_)) => Verdict::Restore,
            (Some(true), None) => Verdict::Delete,
            (None, Some(_)) => Verdict::Unsure,
            (Some(false), _) | (None, None) => Verdict::Keep,
        }
    }
}

impl Changes {
    /// Whether the copy's state is from after all of these, if that can be told from its ETag.
    fn is_newer(&self, copied: &Option<String>, held: &Option<String>) -> Option<bool> {
        let superseded = &self.etags[..self.etags.len().saturating_sub(1)];
        match self.first.iter().chain(superseded).any(|etag| etag == copied) {
            // With one ETag the two differ in their headers, which the log does not have.
            true => (copied != held).then_some(false),
            false => self.first.is_some().then_some(true),
        }
    }
}

fn key_of(line: &LogLine) -> Option<Key> {
    Some(Key { bucket: line.bucket.clone()?, key: line.key.clone()? })
}

/// Visits the lines from one position to another, and returns whether none of them was missing.
async fn read_log(
    client: &Client,
    mut from: Position,
    to: Position,
    mut visit: impl FnMut(LogLine),
) -> Result<bool> {
    let mut has_every_line = true;
    while from <= to {
        let query = LogQuery { from, limit: Some(PAGE_LINES), appends_only: false };
        let lines = match client.read_log(query).await {
            Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > from => {
                (from, has_every_line) = (oldest, false);
                continue;
            }
            lines => lines.context("reading the cluster's log")?,
        };
        let next = lines.get(PAGE_LINES - 1).map(|last| last.position + 1);
        lines.into_iter().filter(|line| line.position <= to).for_each(&mut visit);
        let Some(next) = next else { break };
        from = next;
    }
    Ok(has_every_line)
}
