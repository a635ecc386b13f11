//! The rows that say when to scan each run of keys for [expiry](crate::maintenance::expiry).
//!
//! Each run has two rows: one sorted by its first key, and one sorted by the time at which it is
//! due. A run is identified by its first key, without the rule's prefix, and reaches up to the next
//! run. The first run starts at the empty key, and is due at once if it has no rows. So a new rule
//! needs no rows, and nor does a rule whose keys fit in a single run.

use serde::{Deserialize, Serialize};
use shardwright_api::{Key, LifecycleRule, Lifetime, Versioning};

use crate::flaws::Flaw;
use crate::model::catalog::Catalog;
use crate::model::doubts::Birth;
use crate::model::index::{IndexError, Result, Row, View};
use crate::model::rows::{self, Value};
use crate::model::stored;
use crate::model::versions::{self, Rows};

const BY_KEY: u8 = b'e';
const BY_TIME: u8 = b'f';

/// The most runs that one scanned range may replace, so that its record is quick to apply.
pub(crate) const JOINED_RUNS: usize = 32;

/// What one lifecycle rule says about one bucket's objects, or about its unfinished uploads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExpiryRule {
    /// The bucket.
    pub bucket: String,
    /// What the keys start with.
    pub prefix: String,
    /// Whether it applies to objects or to uploads.
    pub target: ExpiryTarget,
    /// How long they last.
    pub lifetime: Lifetime,
}

impl ExpiryRule {
    /// All the rules that are in force.
    pub fn all(catalog: &Catalog) -> impl Iterator<Item = ExpiryRule> {
        catalog.configs.keys().flat_map(|bucket| ExpiryRule::of(bucket, catalog))
    }

    pub(crate) fn of(bucket: &str, catalog: &Catalog) -> impl Iterator<Item = ExpiryRule> {
        let is_paused = catalog.keyring.suspended.pauses_expiry(bucket);
        let config = catalog.configs.get(bucket).filter(|_| !is_paused);
        let rules = config.into_iter().flat_map(|config| &config.lifecycle);
        let has_versions = config.is_some_and(|config| config.versioning != Versioning::Off);
        rules.filter(|rule| rule.is_enabled).flat_map(move |rule| {
            let targets = ExpiryTarget::all_of(rule).into_iter();
            targets.filter(move |target| has_versions || !target.is_version()).filter_map(
                move |target| {
                    let lifetime = target.lifetime(rule)?;
                    Some(ExpiryRule {
                        bucket: bucket.into(),
                        prefix: rule.prefix.clone(),
                        target,
                        lifetime,
                    })
                },
            )
        })
    }

    /// Whether it stands for this lifecycle rule. Those that differ only in their tags share a schedule.
    pub(crate) fn stands_for(&self, rule: &LifecycleRule) -> bool {
        rule.is_enabled
            && rule.prefix == self.prefix
            && self.target.lifetime(rule) == Some(self.lifetime)
            && ExpiryTarget::all_of(rule).contains(&self.target)
    }

    pub(crate) fn is_in_force(&self, catalog: &Catalog) -> bool {
        ExpiryRule::of(&self.bucket, catalog).any(|rule| rule == *self)
    }
}

/// What a rule expires.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ExpiryTarget {
    /// An object. Its deletion takes a position.
    Object,
    /// An unfinished multipart upload.
    Upload,
    /// An object whose key has this suffix.
    ObjectEndingIn(String),
    /// A noncurrent version of a key with this suffix, which has this many newer ones that are
    /// noncurrent too.
    Noncurrent(String, u8),
    /// A delete marker that is the only version of a key with this suffix.
    Marker(String),
}

impl ExpiryTarget {
    /// All that a lifecycle rule could give a lifetime.
    pub(crate) fn all_of(rule: &LifecycleRule) -> [ExpiryTarget; 4] {
        let suffix = LifecycleRule::suffix_in(&rule.id);
        let objects = match suffix {
            "" => ExpiryTarget::Object,
            suffix => ExpiryTarget::ObjectEndingIn(suffix.into()),
        };
        let noncurrent =
            ExpiryTarget::Noncurrent(suffix.into(), rule.noncurrent.map_or(0, |it| it.newer));
        [objects, ExpiryTarget::Upload, noncurrent, ExpiryTarget::Marker(suffix.into())]
    }

    pub(crate) fn is_version(&self) -> bool {
        matches!(self, ExpiryTarget::Noncurrent(..) | ExpiryTarget::Marker(_))
    }

    /// What began the lifetime of a noncurrent value or a marker, and its date, if it is of this kind.
    pub(crate) fn start(&self, key: &Key, version: &Value) -> Option<(Birth, u64)> {
        match (self, version.info.state().successor) {
            (ExpiryTarget::Noncurrent(end, _), Some(it)) if key.key.ends_with(end) => {
                Some((Birth::Write(it.position), it.since_ms))
            }
            (ExpiryTarget::Marker(end), None) if key.key.ends_with(end) => {
                Some((Birth::Write(version.info.position), version.info.modified.latest_ms()))
            }
            _ => None,
        }
    }

    /// Whether such a version must stay for now, although its lifetime is over.
    pub(crate) fn spares<R: Rows + ?Sized>(
        &self,
        index: &R,
        key: &Key,
        version: &Value,
        passed_ms: u64,
    ) -> Result<bool> {
        Ok(match *self {
            ExpiryTarget::Noncurrent(_, newer) => {
                version.is_locked(passed_ms, false) && !Flaw::ExpireLockedVersions.is_planted()
                    || !versions::has_newer(index, key, version, newer)?
            }
            _ => version.info.state().older.is_some(),
        })
    }

    /// The lifetime that a lifecycle rule gives to this kind of thing, if any.
    pub fn lifetime(&self, rule: &LifecycleRule) -> Option<Lifetime> {
        match self {
            ExpiryTarget::Object | ExpiryTarget::ObjectEndingIn(_) => rule.objects,
            ExpiryTarget::Upload => rule.uploads,
            ExpiryTarget::Noncurrent(_, newer) => {
                rule.noncurrent.filter(|it| it.newer == *newer).map(|it| it.lifetime)
            }
            ExpiryTarget::Marker(_) if !rule.tags.is_empty() => None,
            // As in S3, a rule that expires objects also clears away the markers that it leaves.
            // Each search for them reads all old versions, so unless the rule gives them a lifetime
            // there is at most one a day.
            ExpiryTarget::Marker(_) => {
                rule.markers.or(rule.objects.map(|lifetime| match lifetime {
                    Lifetime::Until(_) | Lifetime::Seconds(..86_400) => Lifetime::Days(0),
                    age => age,
                }))
            }
        }
    }
}

/// A range of consecutive keys under one rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Run {
    /// When to scan them next.
    pub(crate) due_ms: u64,
    pub(crate) start: Vec<u8>,
}

/// Builds the keys of one rule's rows.
pub(crate) struct Schedule {
    /// The encoded rule. It is never a prefix of another rule's encoding.
    name: Vec<u8>,
}

impl Schedule {
    pub(crate) fn of(rule: &ExpiryRule) -> Schedule {
        Schedule { name: stored::unmarked(rule) }
    }

    /// The key of the row that holds a run's time.
    pub(crate) fn by_key(&self, start: &[u8]) -> Vec<u8> {
        [&[BY_KEY], &self.name[..], start].concat()
    }

    /// The key of the row that sorts a run by its time. That row's value is empty.
    pub(crate) fn by_time(&self, run: &Run) -> Vec<u8> {
        [&[BY_TIME], &self.name[..], &run.due_ms.to_be_bytes(), &run.start].concat()
    }

    /// The runs that have rows and start at `from` or later, but not after `through`.
    pub(crate) fn in_key_order<'a>(
        &'a self,
        view: &'a dyn View,
        from: &[u8],
        through: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<Run>> + use<'a> {
        let end = match through {
            Some(last) => [self.by_key(last), vec![0]].concat(),
            None => rows::after_all(&self.by_key(&[])),
        };
        view.scan(&self.by_key(from), &end).map(|row| {
            let (key, row) = row?;
            Ok(Run { due_ms: rows::decode(&row)?, start: key[1 + self.name.len()..].into() })
        })
    }

    /// The runs that have rows, by time, from `first` on.
    pub(crate) fn in_time_order<'a>(
        &'a self,
        view: &'a dyn View,
        first: &Run,
    ) -> impl Iterator<Item = Result<Run>> + use<'a> {
        let end = rows::after_all(&[&[BY_TIME], &self.name[..]].concat());
        view.scan(&self.by_time(first), &end).map(|row| {
            let (key, _) = row?;
            let (due, start) =
                key[1 + self.name.len()..].split_first_chunk().ok_or_else(invalid)?;
            Ok(Run { due_ms: u64::from_be_bytes(*due), start: start.into() })
        })
    }
}

/// The rule and the start of the first run, of any rule, whose row is at `from` or later.
pub(crate) fn first_from(view: &dyn View, from: &[u8]) -> Result<Option<(ExpiryRule, Vec<u8>)>> {
    let decode = |(key, _): Row| {
        let (rule, start) = postcard::take_from_bytes(&key[1..]).map_err(|_| invalid())?;
        Ok((rule, start.into()))
    };
    let first = view.scan(from.max(&[BY_KEY]), &[BY_KEY + 1]).next();
    first.map(|row| decode(row?)).transpose()
}

/// Whether a row is one of the schedule's.
pub(crate) fn is_well_formed(key: &[u8], row: &[u8]) -> bool {
    let Some((&table, name)) = key.split_first() else { return false };
    let Ok((_, rest)) = postcard::take_from_bytes::<ExpiryRule>(name) else { return false };
    match table {
        BY_KEY => matches!(postcard::take_from_bytes::<u64>(row), Ok((_, []))),
        _ => table == BY_TIME && rest.len() >= size_of::<u64>() && row.is_empty(),
    }
}

fn invalid() -> IndexError {
    IndexError::Invalid("a row of expiry's schedule has a malformed key".into())
}
