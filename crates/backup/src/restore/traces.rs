//! What a cluster has done to some keys since its history parted from the head's.
//!
//! What it has put shows in its listing. All else is known only from its log, which may have been
//! trimmed, and so only through [`Relation::changed`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{Digest, Key, Position, Tags, Version};

use super::history::{Changed, History};

/// Something that a cluster can do without leaving a trace in its listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Act {
    Delete(Key),
    /// Removing any version of a key.
    Remove(Key),
    /// A client's removing the latest, if both histories may have had that.
    Uncover(Key),
    /// Changing the tags or the lock of the version with this id.
    Retag(Key, String),
    CreateBucket(String),
    DeleteBucket(String),
}

impl Act {
    pub fn bucket(&self) -> &str {
        match self {
            Act::Delete(key) | Act::Remove(key) | Act::Uncover(key) | Act::Retag(key, _) => {
                &key.bucket
            }
            Act::CreateBucket(bucket) | Act::DeleteBucket(bucket) => bucket,
        }
    }

    pub fn retag(key: &Key, version: &Version) -> Act {
        Act::Retag(key.clone(), version.kept.unwrap_or_default().id.to_string())
    }
}

/// What one line of the log, or an earlier head, says of a key.
#[derive(Serialize, Deserialize)]
pub enum Trace {
    /// A put, perhaps by the unfinished restore of this head.
    Put {
        is_attempted: bool,
    },
    Delete {
        at: Position,
        is_expiry: bool,
    },
    Remove {
        at: Position,
        is_expiry: bool,
        uncovers: bool,
    },
    /// That restore has removed the version of this position.
    AttemptedRemoval(Position),
    Retag {
        id: String,
        change: Changed,
    },
    /// The last head that both histories include has a value with this fingerprint.
    Shared(Digest),
}

/// The sum of some keys' traces.
#[derive(Default, Serialize, Deserialize)]
pub struct Traces {
    /// What the cluster has done since the fork, apart from an unfinished restore of this head.
    acts: BTreeMap<Act, Changed>,
    /// If the log lacks some of that, the fingerprints of the values in the last head that both include.
    shared_values: BTreeSet<Digest>,
    /// The tags of its values at these positions. The others have none.
    pub tags: BTreeMap<Position, Tags>,
    /// The newest version of each key that this restore has removed, unless a client has removed one since.
    attempted_removals: BTreeMap<Key, Position>,
    /// The keys that this restore has put last.
    #[serde(skip)]
    attempted_puts: BTreeSet<Key>,
}

impl Traces {
    /// A key's traces must come in the log's order.
    pub fn note(&mut self, key: &Key, trace: &Trace) {
        match *trace {
            Trace::Put { is_attempted: true } => _ = self.attempted_puts.insert(key.clone()),
            Trace::Put { is_attempted: false } => _ = self.attempted_puts.remove(key),
            Trace::Delete { at, is_expiry } => {
                if !(self.attempted_puts.remove(key) && is_expiry) {
                    self.acts.insert(Act::Delete(key.clone()), Changed::Yes { at, is_expiry });
                }
            }
            Trace::Remove { at, is_expiry, uncovers } => {
                self.attempted_removals.remove(key);
                if uncovers {
                    self.acts.insert(Act::Uncover(key.clone()), Changed::Yes { at, is_expiry });
                }
                self.acts.insert(Act::Remove(key.clone()), Changed::Yes { at, is_expiry });
            }
            Trace::AttemptedRemoval(written) => {
                let newest = self.attempted_removals.entry(key.clone()).or_default();
                *newest = written.max(*newest);
            }
            Trace::Retag { ref id, change } => {
                self.acts.insert(Act::Retag(key.clone(), id.clone()), change);
            }
            Trace::Shared(fingerprint) => _ = self.shared_values.insert(fingerprint),
        }
    }
}

/// How a cluster stands to a head, as a whole and in the keys of one part.
#[derive(Default, Serialize, Deserialize)]
pub struct Relation {
    #[serde(skip)]
    pub history: Arc<History>,
    pub traces: Traces,
}

impl Deref for Relation {
    type Target = History;

    fn deref(&self) -> &History {
        &self.history
    }
}

impl Relation {
    /// Whether the cluster has done this since the histories parted.
    pub fn changed(&self, act: Act) -> Changed {
        let own = match &act {
            Act::CreateBucket(bucket) => self.created_buckets.get(bucket),
            Act::DeleteBucket(bucket) => self.deleted_buckets.get(bucket),
            _ => self.traces.acts.get(&act),
        };
        let own = own.filter(|it| it.at().is_none_or(|at| !self.is_known(at)));
        own.copied().unwrap_or(if self.would_show(&act) { Changed::No } else { Changed::Unknown })
    }

    /// Whether it has given one of its versions tags or a lock that would be lost with it.
    pub fn retagged(&self, key: &Key, version: &Version) -> Changed {
        let is_bare = !self.traces.tags.contains_key(&version.position)
            && version.kept.is_none_or(|it| it.lock == <_>::default());
        match self.changed(Act::retag(key, version)) {
            Changed::Unknown
                if is_bare || self.traces.shared_values.contains(&version.fingerprint) =>
            {
                Changed::No
            }
            changed => changed,
        }
    }

    /// Names one of its versions, with the tags and the lock that it has.
    pub fn state(&self, Version { position, kept, .. }: &Version) -> Digest {
        let lock = kept.unwrap_or_default().lock;
        Digest::of_state(*position, self.traces.tags.get(position).unwrap_or(&Tags::new()), lock)
    }

    /// Whether it has removed a version of this key, at a time when it could have had one of the head's
    /// that is newer than the fork.
    pub fn removed_unshared(&self, key: &Key) -> Changed {
        let removal = Act::Remove(key.clone());
        let is_traced = self.would_show(&removal);
        let had_none = |at| {
            let was_restored = self.was_filled(&key.bucket)
                || self.runs.first().is_some_and(|run| run.positions.start < at);
            is_traced && self.fork.is_some() && !was_restored
        };
        match self.changed(removal) {
            Changed::Yes { at, .. } if had_none(at) => Changed::No,
            changed => changed,
        }
    }

    /// The position of the newest version of a key that the unfinished restore has removed.
    pub fn attempted_removal(&self, key: &Key) -> Option<Position> {
        self.traces.attempted_removals.get(key).copied()
    }
}
