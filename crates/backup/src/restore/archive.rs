//! Deciding what a restore does to the keys that have versions.
//!
//! The [plan](super::plan) sees only each key's current value, and decides about that as in any bucket.
//! A version can only be added on top of the others. So a key first gets the versions that it lacks, oldest
//! first, and then whatever makes the planned value current.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;

use serde::{Deserialize, Serialize};
use shardwright_api::{Digest, Key, Position, Snapshot, Version, Versioning};
use shardwright_client::Metadata;

use super::locks::would_be_shortened;
use super::survey::{Reading, Readings};
use super::traces::Relation;
use crate::format::{Entry, Manifest, Slot};
use crate::store::json;

pub type Archive = BTreeMap<Key, Stack>;

/// One key's versions, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Stack {
    pub head: Vec<Entry>,
    pub own: Vec<Version>,
    /// For each of the head's, the position of the cluster's that is the same write or a copy of it.
    pub counterparts: Vec<Option<Position>>,
    /// The head's versions that could not be read when it was made.
    pub lacking: BTreeSet<Position>,
    /// Those that the cluster has under a longer but weaker lock. Only another copy can take the head's.
    pub outlasted: BTreeSet<Position>,
    /// Whether a damaged part of the index may list a version that is newer than these.
    pub may_lack_latest: bool,
    /// Those of the cluster's that an interrupted attempt has written.
    restored: BTreeSet<Position>,
    /// Those of the cluster's that the head's history has removed.
    pub removed: Vec<Version>,
    /// Their [states](Relation::state), by position.
    pub states: BTreeMap<Position, Digest>,
    pub steps: Vec<Step>,
    /// The step to take if a lock keeps a removed version that is newer than this position.
    pub cover: Option<(Position, Step)>,
}

#[derive(Serialize, Deserialize)]
pub enum Step {
    /// Adds the head's version with this index.
    Add(usize),
    Delete,
    /// Makes the cluster's own value current again.
    Copy(Position),
}

/// What the plan has decided for a key.
#[derive(Clone, Copy)]
pub enum Decision {
    Write,
    Delete,
    /// It has the head's value already.
    Same,
    Leave,
}

/// Completes the archive with every key that has versions on either side, and leaves only their current values.
/// What an earlier attempt has done does not count as the cluster's own doing.
pub fn extract(
    mut archive: Archive,
    (head, lacking, hidden_until): (&Manifest, &[Version], Option<Position>),
    (entries, values): (&mut BTreeMap<Slot, Entry>, &mut BTreeMap<Slot, Version>),
    (snapshot, relation): (&Snapshot, &Relation),
) -> Archive {
    let is_version = |slot: &Slot| match slot {
        Slot::Version(..) => true,
        // The bucket keeps its versioning, or is about to get the head's.
        Slot::Object(key) => [&head.buckets, &snapshot.buckets]
            .iter()
            .filter_map(|it| it.get(&key.bucket))
            .any(|it| it.versioning != Versioning::Off),
        Slot::Append(_) => false,
    };
    let key_of = |version: &Version| version.key.clone().expect("a version has a key");
    for (_, entry) in entries.extract_if(.., |slot, _| is_version(slot)) {
        archive.entry(key_of(&entry.version)).or_default().head.push(entry);
    }
    for (_, version) in values.extract_if(.., |slot, _| is_version(slot)) {
        archive.entry(key_of(&version)).or_default().own.push(version);
    }
    for version in lacking.iter().filter(|it| it.key.is_some()) {
        if version.kept.is_some() || archive.contains_key(&key_of(version)) {
            archive.entry(key_of(version)).or_default().lacking.insert(version.position);
        }
    }
    for (key, stack) in &mut archive {
        let slot = Slot::Object(key.clone());
        stack.head.extend(entries.remove(&slot));
        stack.own.extend(values.remove(&slot));
        stack.head.sort_unstable_by_key(|it| it.version.position);
        stack.own.sort_unstable_by_key(|it| it.position);
        // A version that dies during the listing may be listed twice.
        stack.own.dedup_by_key(|it| it.position);
        let positions = stack.own.iter().map(|it| it.position);
        stack.restored = positions.filter(|&at| relation.is_unfinished(at)).collect();
        // An earlier version must not pass for a latest one that is lacking.
        let newest = stack.head.last().map(|it| it.version.position);
        stack.may_lack_latest =
            stack.head.iter().any(|it| it.version.kept.is_some()) && newest <= hidden_until;
        if stack.lacking.last().copied() <= newest && !stack.may_lack_latest {
            let plain = |version: &Version| {
                (!version.is_marker()).then(|| Version { kept: None, ..version.clone() })
            };
            let entry = stack
                .head
                .last()
                .and_then(|it| Some(Entry { version: plain(&it.version)?, ..it.clone() }));
            entries.extend(entry.map(|entry| (slot.clone(), entry)));
            values.extend(stack.latest().and_then(plain).map(|own| (slot, own)));
        }
    }
    archive
}

impl Stack {
    /// Adds one of the head's versions. Neighbours share the name of the object that has their bytes.
    pub fn push_head(&mut self, mut entry: Entry) {
        let last = self.head.last().and_then(|it| it.pieces.last());
        if let Some((last, own)) = last.zip(entry.pieces.first_mut())
            && last.object == own.object
        {
            own.object = last.object.clone();
        }
        self.head.push(entry);
    }

    /// The cluster's latest version before the restore.
    pub fn latest(&self) -> Option<&Version> {
        self.own.iter().rfind(|it| !self.restored.contains(&it.position))
    }

    /// The head's versions that the steps add.
    pub fn additions(&self) -> impl Iterator<Item = &Entry> {
        self.steps
            .iter()
            .filter_map(|step| if let Step::Add(at) = *step { self.head.get(at) } else { None })
    }

    /// Whether the cluster has had one of the head's versions that is newer than its latest, or the head's
    /// latest, and lacks it. It has then removed that, whatever its log says.
    pub fn is_rolled_back(&self, key: &Key, relation: &Relation) -> bool {
        let latest = self.latest().map(|it| relation.origin(it.position).unwrap_or(it.position));
        let latest = latest.max(relation.attempted_removal(key));
        let is_gone =
            |&at: &Position| self.own.iter().all(|it| relation.origin(it.position) != Some(at));
        let positions = self.head.iter().map(|it| it.version.position);
        let last = positions.clone().next_back().filter(is_gone);
        positions.filter(|&at| Some(at) > latest).chain(last).any(|at| relation.has_had(at))
    }

    /// Each of the head's versions, with its counterpart.
    pub fn pairs(&self) -> impl Iterator<Item = (&Entry, Option<&Version>)> {
        let own = |at| Some(&self.own[self.own.binary_search_by_key(&at, |it| it.position).ok()?]);
        self.head.iter().zip(self.counterparts.iter().map(move |at| at.and_then(own)))
    }

    /// Finds the counterparts: first the same writes, then equal copies, and then a restore's copies
    /// whose tags have changed.
    pub fn pair(&mut self, relation: &Relation, lost: &BTreeSet<Position>, readings: &Readings) {
        let mut found = vec![None; self.head.len()];
        // The others, by all that must be equal, and how many there are of each ETag.
        let (mut copies, mut counts) =
            (BTreeMap::<_, VecDeque<_>>::new(), BTreeMap::<_, usize>::new());
        let likeness = |version: &Version, headers: Option<&Metadata>| {
            let headers = headers.filter(|_| !version.is_marker()).map(Metadata::without_tags);
            Digest::of(&json(&(&version.etag, version.is_marker(), headers)))
        };
        for own in self.own.iter().filter(|it| !lost.contains(&it.position)) {
            let origin = relation.origin(own.position);
            let position = origin.unwrap_or(own.position);
            match self.head.binary_search_by_key(&position, |it| it.version.position) {
                Ok(at) if origin.is_some() && would_be_shortened(own, &self.head[at].version) => {
                    self.outlasted.insert(position);
                }
                Ok(at)
                    if origin.is_some() || self.head[at].version.fingerprint == own.fingerprint =>
                {
                    found[at] = Some(own.position)
                }
                _ if origin.is_some() => {}
                _ => {
                    let headers = readings.get(&own.position).map(|it| &it.headers);
                    copies.entry(likeness(own, headers)).or_default().push_back(own.position);
                    *counts.entry((&own.etag, own.is_marker())).or_default() += 1;
                }
            }
        }
        // Of equal versions, a restore adds those first that the cluster has never had.
        let mut unseen = BTreeMap::<_, usize>::new();
        for (_, it) in found.iter().zip(&self.head).filter(|it| it.0.is_none()) {
            *unseen.entry(&it.version.etag).or_default() +=
                usize::from(!relation.has_had(it.version.position));
        }
        for (is_exact, yields) in [(true, true), (true, false), (false, true), (false, false)] {
            for (found, entry) in found.iter_mut().zip(&self.head).filter(|it| it.0.is_none()) {
                let (is_marker, was_had) =
                    (entry.version.is_marker(), relation.has_had(entry.version.position));
                let Some(count) = counts.get_mut(&(&entry.version.etag, is_marker)) else {
                    continue;
                };
                let Some(alike) = copies.get_mut(&likeness(&entry.version, Some(&entry.headers)))
                else {
                    continue;
                };
                let rivals = unseen.entry(&entry.version.etag).or_default();
                if yields && was_had && *count <= *rivals {
                    continue;
                }
                let fits = |at: &Position| {
                    let fits = |it: &Reading| match is_exact {
                        true => it.equals(entry),
                        false => relation.restorer(*at).is_some() && it.resembles(entry),
                    };
                    is_marker || readings.get(at).is_some_and(fits)
                };
                let takes_lock = |at: &Position| {
                    let own = self.own.binary_search_by_key(at, |it| it.position);
                    !own.is_ok_and(|own| would_be_shortened(&self.own[own], &entry.version))
                };
                let first = alike.iter().find(|at| fits(at));
                self.outlasted
                    .extend(first.filter(|at| !takes_lock(at)).map(|_| entry.version.position));
                *found = alike
                    .iter()
                    .position(|at| fits(at) && takes_lock(at))
                    .and_then(|at| alike.remove(at));
                *count -= usize::from(found.is_some());
                *rivals -= usize::from(found.is_some() && !was_had);
            }
        }
        self.counterparts = found;
    }

    /// Takes out the versions that only the head's history has removed, if `removes` agrees. A key that is
    /// left keeps its latest, unless that is a marker without which a resumed restore would still delete it.
    pub fn plan_removals(
        &mut self,
        (decision, is_behind): (Decision, bool),
        relation: &Relation,
        mut removes: impl FnMut(&Version) -> bool,
    ) {
        let is_deleted = is_behind && self.head.last().is_none_or(|it| it.version.is_marker());
        let hides_nothing =
            self.own.iter().chain(self.head.last().map(|it| &it.version)).all(Version::is_marker);
        let left = self.latest().filter(|_| matches!(decision, Decision::Leave) && !hides_nothing);
        let left = left.filter(|it| !(it.is_marker() && is_deleted)).map(|it| it.position);
        let is_removed = |own: &Version| {
            relation.is_shared(own.position)
                && !self.lacking.contains(&own.position)
                && self.head.binary_search_by_key(&own.position, |it| it.version.position).is_err()
                && left != Some(own.position)
                && removes(own)
        };
        (self.removed, self.own) = take(&mut self.own).into_iter().partition(is_removed);
        self.states = self.removed.iter().map(|it| (it.position, relation.state(it))).collect();
    }

    /// Sets the steps. `current` is the cluster's value before any removal, and `adds` says whether a
    /// version that the cluster lacks is to be restored.
    pub fn plan(
        &mut self,
        (decision, current): (Decision, Option<Version>),
        readings: &Readings,
        mut adds: impl FnMut(&Version) -> bool,
    ) {
        let kept = current.as_ref().map(|it| it.position);
        let found = &self.counterparts;
        let missing =
            (0..self.head.len()).filter(|&at| found[at].is_none() && adds(&self.head[at].version));
        let missing = Vec::from_iter(missing);
        let (added, top) = (missing.last().copied(), self.own.last());
        let is_absent =
            added.map(|at| &self.head[at].version).or(top).is_none_or(Version::is_marker);
        let last = match (decision, &current) {
            (Decision::Write | Decision::Same, _) => {
                let newest = self.head.len() - 1;
                let is_it = |top: &Version| {
                    found[newest] == Some(top.position)
                        || kept == Some(top.position) && matches!(decision, Decision::Same)
                        || self.restored.contains(&top.position)
                            && readings
                                .get(&top.position)
                                .is_some_and(|it| it.equals(&self.head[newest]))
                };
                (!added.map_or(top.is_some_and(is_it), |at| at == newest))
                    .then_some(Step::Add(newest))
            }
            (Decision::Leave, Some(kept)) => {
                let is_copy = |top: &Version| {
                    // A copy of a value in parts may have other parts, and so another ETag.
                    let has_parts = !(kept.parts.is_empty() && top.parts.is_empty());
                    let is_no_heads = self.head.iter().all(|it| it.version.etag != top.etag);
                    self.restored.contains(&top.position)
                        && !found.contains(&Some(top.position))
                        && (top.etag == kept.etag || has_parts && is_no_heads)
                };
                let is_on_top = top.is_some_and(|it| it.position == kept.position || is_copy(it));
                (added.is_some() || !is_on_top).then_some(Step::Copy(kept.position))
            }
            (Decision::Delete | Decision::Leave, _) => (!is_absent).then_some(Step::Delete),
        };
        let cover = match decision {
            _ if added.is_some() || last.is_some() => None,
            Decision::Write | Decision::Same => Some(Step::Add(self.head.len() - 1)),
            Decision::Delete => Some(Step::Delete),
            Decision::Leave => kept.is_none().then_some(Step::Delete),
        };
        self.cover = cover.map(|step| (top.map(|it| it.position).unwrap_or_default(), step));
        self.steps = missing.into_iter().map(Step::Add).chain(last).collect();
    }
}
