//! Deciding what a restore does to the keys that have versions.
//!
//! The [plan](super::plan) sees only each key's current value, and decides about that as in any bucket.
//! A version can only be added on top of the others. So a key first gets the versions that it lacks, oldest
//! first, and then whatever makes the planned value current.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;

use shardwright_api::{Key, Position, Version};
use shardwright_client::Metadata;

use super::history::Relation;
use crate::format::{Entry, Manifest, Slot};

pub type Archive = BTreeMap<Key, Stack>;

/// One key's versions, oldest first.
#[derive(Default)]
pub struct Stack {
    pub head: Vec<Entry>,
    pub own: Vec<Version>,
    /// The headers of its [twins](Stack::twins).
    pub headers: BTreeMap<Position, Metadata>,
    /// The head's versions that could not be read when it was made.
    pub lacking: BTreeSet<Position>,
    /// Those of the cluster's that an interrupted attempt has written.
    restored: BTreeSet<Position>,
    /// Those of the cluster's that the head's history has removed.
    pub removed: Vec<Version>,
    /// Those that the head has with other tags or another lock, and their indexes there.
    pub changed: BTreeMap<Position, usize>,
    /// Those that get the head's tags.
    pub retagged: Vec<(Version, String)>,
    pub steps: VecDeque<Step>,
    /// The step to take if a lock keeps a removed version that is newer than this position.
    pub cover: Option<(Position, Step)>,
}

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

/// Takes out the versions of every key that has some on either side, and leaves their current values.
/// What an earlier attempt has done does not count as the cluster's own doing.
pub fn extract(
    head: &Manifest,
    (entries, values): (&mut BTreeMap<Slot, Entry>, &mut BTreeMap<Slot, Version>),
    relation: &mut Relation,
) -> Archive {
    let (mut archive, resumed_at) = (Archive::new(), relation.resumed_at);
    let is_version = |slot: &Slot| matches!(slot, Slot::Version(..));
    let key_of = |version: &Version| version.key.clone().expect("a version has a key");
    for (_, entry) in entries.extract_if(.., |slot, _| is_version(slot)) {
        archive.entry(key_of(&entry.version)).or_default().head.push(entry);
    }
    for (_, version) in values.extract_if(.., |slot, _| is_version(slot)) {
        archive.entry(key_of(&version)).or_default().own.push(version);
    }
    for version in head.lacking.iter().filter(|it| it.kept.is_some()) {
        archive.entry(key_of(version)).or_default().lacking.insert(version.position);
    }
    for (key, stack) in &mut archive {
        let slot = Slot::Object(key.clone());
        stack.head.extend(entries.remove(&slot));
        stack.own.extend(values.remove(&slot));
        stack.head.sort_by_key(|it| it.version.position);
        stack.own.sort_by_key(|it| it.position);
        let tags = BTreeSet::from_iter(stack.head.iter().map(|it| &it.version.etag));
        let recent = stack.own.iter().filter(|it| resumed_at.is_some_and(|at| it.position >= at));
        let restored = recent.filter(|it| it.is_marker() || tags.contains(&it.etag));
        stack.restored = restored.map(|it| it.position).collect();

        let changed = stack.own.iter().filter_map(|own| {
            let origin = relation.origin(own.position)?;
            let at = stack.head.binary_search_by_key(&origin, |it| it.version.position).ok()?;
            (stack.head[at].version.fingerprint != own.fingerprint).then_some((own.position, at))
        });
        stack.changed = changed.collect();

        if relation.deletes.get(key).is_some_and(|at| stack.restored.contains(at)) {
            relation.deletes.remove(key);
        }
        // A restore removes no version that the head has.
        let mut shared =
            stack.head.iter().map(|it| it.version.position).filter(|&at| relation.is_shared(at));
        if shared.all(|at| stack.own.binary_search_by_key(&at, |it| it.position).is_ok()) {
            relation.late_removals.remove(key);
        }
        if let Some(marker) =
            stack.latest().filter(|it| it.is_marker() && !relation.is_shared(it.position))
        {
            relation.deletes.insert(key.clone(), marker.position);
        }
        // An earlier version must not pass for a latest one that is lacking.
        if stack.lacking.last() <= stack.head.last().map(|it| &it.version.position) {
            let plain = |version: &Version| {
                (!version.is_marker()).then(|| Version { kept: None, ..version.clone() })
            };
            let entry = stack
                .head
                .last()
                .and_then(|it| Some(Entry { version: plain(&it.version)?, ..it.clone() }));
            entries.extend(entry.map(|entry| (slot.clone(), entry)));
            if let Some(mut own) = stack.latest().and_then(plain) {
                // Other tags do not make it another value. They are decided on apart.
                if let Some(&at) = stack.changed.get(&own.position) {
                    own.fingerprint = stack.head[at].version.fingerprint;
                }
                values.insert(slot, own);
            }
        }
    }
    relation.removals.append(&mut relation.late_removals);
    archive
}

impl Stack {
    /// The cluster's latest version before the restore.
    fn latest(&self) -> Option<&Version> {
        self.own.iter().rfind(|it| !self.restored.contains(&it.position))
    }

    /// The head's versions that the steps add.
    pub fn additions(&self) -> impl Iterator<Item = &Entry> {
        self.steps
            .iter()
            .filter_map(|step| if let Step::Add(at) = *step { self.head.get(at) } else { None })
    }

    /// The ETag of the key's value after the steps, if there are any and they tell.
    pub fn expected(&self) -> Option<Option<String>> {
        match *self.steps.back()? {
            Step::Add(at) if !self.head[at].version.is_marker() => {
                Some(Some(self.head[at].version.etag.clone()))
            }
            Step::Add(_) | Step::Delete => Some(None),
            Step::Copy(_) => None,
        }
    }

    /// The cluster's versions whose ETags the head has with more than one set of headers, or that have
    /// [changed](Stack::changed).
    pub fn twins(&self) -> impl Iterator<Item = &Version> {
        let mut last = BTreeMap::new();
        let differing = self.head.iter().filter(|it| {
            last.insert(&it.version.etag, &it.headers).is_some_and(|other| *other != it.headers)
        });
        let etags = BTreeSet::from_iter(differing.map(|it| &it.version.etag));
        self.own
            .iter()
            .filter(move |it| etags.contains(&it.etag) || self.changed.contains_key(&it.position))
    }

    /// For each of the head's versions, the index of the cluster's that is the same write or a copy of it.
    pub fn counterparts(
        &self,
        relation: &Relation,
        lost: &BTreeSet<Position>,
    ) -> Vec<Option<usize>> {
        let is_same_write = |version: &Version| {
            let at = self.own.binary_search_by_key(&version.position, |it| it.position).ok()?;
            let is_same = relation.is_shared(version.position)
                || self.own[at].fingerprint == version.fingerprint;
            (is_same && !lost.contains(&version.position)).then_some(at)
        };
        let mut found = Vec::from_iter(self.head.iter().map(|it| is_same_write(&it.version)));
        let taken = BTreeSet::from_iter(found.iter().flatten().copied());
        let mut copies = BTreeMap::<_, VecDeque<_>>::new();
        for (at, own) in self.own.iter().enumerate() {
            if !taken.contains(&at)
                && !lost.contains(&own.position)
                && !relation.is_shared(own.position)
            {
                copies.entry((&own.etag, own.size)).or_default().push_back(at);
            }
        }
        for (found, Entry { version, headers, .. }) in found.iter_mut().zip(&self.head) {
            *found = found.or_else(|| {
                let alike = copies.get_mut(&(&version.etag, version.size))?;
                let mut known =
                    alike.iter().map_while(|&at| self.headers.get(&self.own[at].position));
                let twin = known.position(|it| it == headers)?;
                alike.remove(twin)
            });
        }
        for (found, Entry { version, .. }) in found.iter_mut().zip(&self.head) {
            *found = found.or_else(|| copies.get_mut(&(&version.etag, version.size))?.pop_front());
        }
        found
    }

    /// Sets the steps. `adds` says whether a version that the cluster lacks is to be restored.
    pub fn plan(
        &mut self,
        decision: Decision,
        (relation, lost): (&Relation, &BTreeSet<Position>),
        mut adds: impl FnMut(&Version) -> bool,
    ) {
        let kept = self.latest().filter(|it| !it.is_marker()).map(|it| it.position);
        let is_removed = |own: &Version| {
            relation.is_shared(own.position)
                && own.kept.is_some()
                && !self.lacking.contains(&own.position)
                && self.head.binary_search_by_key(&own.position, |it| it.version.position).is_err()
                && !(matches!(decision, Decision::Leave) && kept == Some(own.position))
        };
        (self.removed, self.own) = take(&mut self.own).into_iter().partition(is_removed);

        let found = self.counterparts(relation, lost);
        let missing =
            (0..self.head.len()).filter(|&at| found[at].is_none() && adds(&self.head[at].version));
        let missing = Vec::from_iter(missing);
        let (added, top) = (missing.last().copied(), self.own.last());
        let is_absent =
            added.map(|at| &self.head[at].version).or(top).is_none_or(Version::is_marker);
        let last = match (decision, kept) {
            (Decision::Write | Decision::Same, _) => {
                let newest = self.head.len() - 1;
                let is_it = |top: &Version| match self.restored.contains(&top.position) {
                    true => top.etag == self.head[newest].version.etag,
                    false if kept == Some(top.position) => matches!(decision, Decision::Same),
                    false => found[newest] == Some(self.own.len() - 1),
                };
                (!added.map_or(top.is_some_and(is_it), |at| at == newest))
                    .then_some(Step::Add(newest))
            }
            (Decision::Leave, Some(kept)) => (added.is_some()
                || top.map(|it| it.position) != Some(kept))
            .then_some(Step::Copy(kept)),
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
