//! Looking again, for as long as they are remembered, at the keys whose writes were never answered.
//!
//! A write to a store that has no leases cannot be called off. The position waits
//! [a while](crate::LATE_WRITE_WINDOW) for it, but no time is long enough. So the mirror cannot keep
//! such a write from spoiling its key, and can only name the key, and put it right afterwards.

use std::collections::VecDeque;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardwright_client::Position;

use crate::Mirror;
use crate::copier::{Copier, is_same};
use crate::schedule::{Approach, Key};

const MAX_KEYS: usize = 1000;
const KEYS_AT_ONCE: usize = 16;

/// The latest such keys, the oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Unanswered {
    entries: VecDeque<Entry>,
    /// How many have been compared in this run. They take turns.
    #[serde(skip)]
    compared: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    key: Key,
    /// The value that was copied again at its last turn. If that has not made the two alike, the store
    /// has ETags or headers of its own, and copying it at every turn would do no good.
    recopied: Option<Position>,
    /// No client's write has given the mirror the right to replace what the copy holds.
    #[serde(default)]
    may_be_newer: bool,
}

impl Unanswered {
    /// Returns whether another key had to be forgotten.
    pub fn remember(&mut self, key: &Key, approach: Approach) -> bool {
        let may_be_newer = approach.keeps_extra()
            && self.entries.iter().all(|entry| entry.may_be_newer || entry.key != *key);
        self.entries.retain(|entry| entry.key != *key);
        self.entries.push_back(Entry { key: key.clone(), recopied: None, may_be_newer });
        self.entries.len() > MAX_KEYS && self.entries.pop_front().is_some()
    }

    /// Notes that the source's state of this key has rightly taken the place of the copy's.
    pub fn note_replaced(&mut self, key: &Key) {
        let entries = self.entries.iter_mut().filter(|it| it.may_be_newer && it.key == *key);
        entries.for_each(|entry| entry.may_be_newer = false);
    }

    /// The same keys, for a source that may have lost their writes.
    pub fn afresh(&self) -> Unanswered {
        let doubt = |entry: &Entry| Entry { may_be_newer: true, ..entry.clone() };
        Unanswered { entries: self.entries.iter().map(doubt).collect(), compared: 0 }
    }

    pub fn names(&self) -> Vec<String> {
        self.entries.iter().map(|Entry { key, .. }| format!("{}/{}", key.bucket, key.key)).collect()
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.entries.iter().any(|entry| entry.key == *key)
    }

    fn next(&mut self, most: usize) -> Vec<Entry> {
        let (first, len) = (self.compared, self.entries.len());
        self.compared += most.min(len);
        (first..self.compared).map(|turn| self.entries[turn % len].clone()).collect()
    }

    fn update(&mut self, key: &Key, recopied: Option<Position>) {
        let entries = self.entries.iter_mut().filter(|entry| entry.key == *key);
        entries.for_each(|entry| entry.recopied = recopied);
    }
}

/// Compares up to `most` of them, and schedules those that differ.
pub async fn recheck(mirror: &Mirror, copier: &Copier, most: usize) -> Result<()> {
    let entries = mirror.state.known.lock().unanswered.next(most);
    let recheck = async |Entry { key, recopied, may_be_newer }| {
        let Some(name) = mirror.options.copy_of(&key.bucket) else { return Ok(()) };
        let (copy, original) =
            (copier.head_copy(&key, name).await?, copier.head_original(&key).await?);
        let (differs, recopied) = match (copy, original) {
            (Some(copy), Some(original)) if is_same(&original, &copy) => (false, None),
            (Some((copy, _)), Some((original, _))) => {
                (copy.size != original.size || recopied != original.position, original.position)
            }
            (copy, original) => (copy.is_some() || original.is_some(), None),
        };
        mirror.state.known.lock().unanswered.update(&key, recopied);
        if differs {
            let approach =
                if may_be_newer { sparing(mirror, &key.bucket) } else { Approach::Replace };
            mirror.look_again(key, approach);
        }
        Ok(())
    };
    stream::iter(entries).map(recheck).buffer_unordered(KEYS_AT_ONCE).try_collect().await
}

/// A late write looks like an object that is newer than the source's, so this keeps what a listing would.
fn sparing(mirror: &Mirror, bucket: &str) -> Approach {
    let known = mirror.state.known.lock().buckets.get(bucket).copied();
    match known {
        _ if mirror.spares(bucket) => Approach::Spare,
        Some(known) if !known.keeps_extra => Approach::Replace,
        _ => Approach::Refresh,
    }
}
