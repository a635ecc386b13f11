//! Deciding what a restore does, before it changes anything.
//!
//! What the cluster has not touched since the fork becomes as it is in the head. What it has touched, or
//! may have, and differs from the head, is a *conflict*. The one exception is a cluster that has been recovered, which
//! keeps its own write if the head has none since the fork, or if it was made after the recovery.
//! An expiry is no such write, since old disks have old dates and old rules.

mod appends;
mod buckets;
mod owners;

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{Key, Position, TAGS_HEADER, Version, Versioning};
use shardwright_client::Condition;

use self::buckets::{CLOSED, buckets_of};
use super::archive::{Archive, Decision, Stack};
use super::credentials::Holders;
use super::history::{Act, Changed};
use super::notes::{Notes, Subject};
use super::survey::Cluster;
use super::values::Guard;
use super::{Resolution, RestoreOptions};
use crate::format::{Entry, Manifest, Slot};

#[derive(Default)]
pub struct Plan {
    /// If the cluster is to skip to the head's position: its next one.
    pub skip_from: Option<Position>,
    /// If its log is to be trimmed, as the head's was.
    pub trim_before: Option<Position>,
    pub new_buckets: BTreeSet<String>,
    /// The buckets that it has, and that get the head's configuration.
    pub configured: BTreeSet<String>,
    /// Those that it has, and that stand for the head's from now on, although they are others.
    pub adopted: BTreeSet<String>,
    /// The head's buckets for which none of the cluster's will stand.
    pub foreign: BTreeSet<String>,
    /// Those that are left out only because the cluster may have deleted them.
    pub doubtful: BTreeSet<String>,
    /// The objects to put if they are still as they were seen, and the appends to place.
    pub writes: Vec<(Entry, Guard)>,
    /// The appends that get new positions, in order.
    pub appends: Vec<Entry>,
    /// The appends that the cluster is taken to have at these other positions, going by their ETags. Some may be lost.
    pub presumed: BTreeMap<Position, Entry>,
    pub deletes: Vec<(Key, Guard)>,
    pub old_buckets: Vec<String>,
    /// What stays as the cluster has it, although the head differs.
    pub kept: Notes,
    pub conflicts: Vec<String>,
    /// The values that neither the head nor the cluster can give.
    pub lacking: Vec<Slot>,
    /// What is done to the keys that have versions. They are in neither `writes` nor `deletes`.
    pub archive: Archive,
    /// The buckets that keep their configuration, but get the versioning that the head's versions need.
    pub versioned: Vec<(String, Versioning)>,
}

/// What the history says of something that differs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// The cluster is only behind.
    Behind,
    /// The cluster has a later write.
    Ahead,
    Unknown,
}

struct Planner<'a> {
    head: &'a Manifest,
    cluster: &'a Cluster,
    holders: &'a Holders,
    /// Whether all that the head has is known. If not, nothing is deleted for not being in it.
    is_whole: bool,
    options: &'a RestoreOptions,
    /// The buckets that the head's history is known to have had ever since the fork.
    lasting: BTreeSet<String>,
    /// The buckets that get none of the head's values.
    closed: BTreeSet<String>,
    plan: Plan,
}

pub fn plan(
    (head, is_whole): (&Manifest, bool),
    (values, archive): (BTreeMap<Slot, Entry>, Archive),
    (cluster, holders): (&Cluster, &Holders),
    options: &RestoreOptions,
) -> Plan {
    let entries = values.values().chain(archive.values().flat_map(|it| &it.head));
    let shared = entries.map(|it| &it.version).filter(|it| cluster.relation.has_had(it.position));
    let (lasting, closed) = (buckets_of(shared).into_iter().cloned().collect(), BTreeSet::new());
    let mut planner = Planner {
        head,
        cluster,
        holders,
        is_whole,
        options,
        lasting,
        closed,
        plan: Plan::default(),
    };
    planner.plan_extra_objects(&values, &archive);
    let (appends, objects): (Vec<_>, _) =
        values.into_values().partition(|it| it.version.key.is_none());
    planner.plan_appends(appends);
    objects.into_iter().for_each(|entry| planner.plan_object(entry, &archive));
    planner.plan_buckets(&archive);
    planner.plan_versions(archive);
    planner.plan_versioning();
    planner.plan
}

impl Planner<'_> {
    /// Whether the head's side replaces the cluster's. If not, this notes why.
    fn replaces(&mut self, standing: Standing, subject: impl Into<Subject>, what: &str) -> bool {
        match (standing, self.options.resolution) {
            (Standing::Behind, _) | (_, Some(Resolution::Overwrite)) => return true,
            (Standing::Ahead, _) | (_, Some(Resolution::Keep)) => self.plan.kept.add(subject, what),
            (Standing::Unknown, None) => {
                self.plan.conflicts.push(format!("{} {what}", subject.into()))
            }
        }
        false
    }

    /// Whether an object that only the cluster has is deleted. If not, this notes why.
    fn deletes(&mut self, is_behind: bool, slot: &Slot) -> bool {
        if self.is_whole && (is_behind || self.options.deletes_extra) {
            return true;
        }
        let what = "is only in the cluster";
        let is_ahead = self.own_change() == Standing::Ahead
            && !self.cluster.relation.is_untraced(self.cluster.values[slot].position);
        match self.options.resolution.is_some() || is_ahead {
            _ if !self.is_whole => self.plan.kept.add(slot, "may be in the head's damaged part"),
            true => self.plan.kept.add(slot, what),
            false => self.plan.conflicts.push(format!("{slot} {what}")),
        }
        false
    }

    /// The standing of a change to something that the head has not written since the fork.
    fn own_change(&self) -> Standing {
        self.cluster.relation.recovered_at.map_or(Standing::Unknown, |_| Standing::Ahead)
    }

    /// The standing of something that differs, given whether the cluster has changed it.
    fn standing(&self, changed: Changed) -> Standing {
        match changed {
            _ if self.cluster.relation.includes_head => self.own_change(),
            Changed::No => Standing::Behind,
            Changed::Yes { .. } => self.own_change(),
            Changed::Unknown => Standing::Unknown,
        }
    }

    /// Whether the cluster has changed which value a key has: by a put, a delete or a removal.
    fn changed_value(&self, key: &Key, stack: Option<&Stack>) -> Changed {
        let Cluster { relation, values, snapshot, .. } = self.cluster;
        let latest = stack.map_or(values.get(&Slot::Object(key.clone())), Stack::latest);
        let deleted = relation.changed(Act::Delete(key.clone()));
        let written = match latest.map(|it| it.position) {
            Some(at) if relation.is_known(at) || relation.is_attempted(at) => Changed::No,
            Some(at) if deleted.at() != Some(at) => Changed::Yes { at, is_expiry: false },
            _ => deleted,
        };
        let had_versions =
            snapshot.buckets.get(&key.bucket).is_none_or(|it| it.versioning != Versioning::Off);
        let removed = match stack.filter(|_| had_versions) {
            Some(it) if it.is_rolled_back(key, relation) => {
                match relation.changed(Act::Remove(key.clone())) {
                    Changed::No => Changed::Unknown,
                    changed => changed,
                }
            }
            Some(_) => match relation.changed(Act::Uncover(key.clone())) {
                Changed::No => relation.removed_unshared(key),
                changed => changed,
            },
            None => Changed::No,
        };
        let emptied =
            latest.is_none().then(|| relation.changed(Act::DeleteBucket(key.bucket.clone())));
        match (written, removed) {
            (Changed::No, Changed::No) if emptied.is_some_and(|it| it != Changed::No) => {
                Changed::Unknown
            }
            (Changed::No, _) => removed,
            _ if removed.at() > written.at() => removed,
            _ => written,
        }
    }

    fn plan_object(&mut self, entry: Entry, archive: &Archive) {
        let Cluster { relation, values, same, lost, snapshot, .. } = self.cluster;
        let (slot, position) = (Slot::of(&entry.version), entry.version.position);
        let key = entry.version.key.as_ref().expect("it is an object");
        let (held, stack) = (values.get(&slot), archive.get(key));
        let [end, own_end] = [&self.head.buckets, &snapshot.buckets]
            .map(|buckets| Some(buckets.get(&key.bucket)?.expiry(&key.key, 0)?.0));
        // The head's write has put off an expiry, and the cluster does not know it.
        let is_renewed = end.or(own_end).is_some() && !relation.has_had(position);
        let mut changed = self.changed_value(key, stack);
        let mut has_other_tags = false;
        if let Some(held) = held {
            let is_stale = is_renewed && relation.is_known(held.position);
            if same.contains(&slot) && !is_stale && !lost.contains(&held.position) {
                return;
            }
            // Without versions, the tags go with the value.
            has_other_tags = relation.origin(held.position) == Some(position);
            let retagged = match has_other_tags {
                true => relation.changed(Act::retag(key, held)),
                false => relation.retagged(key, held),
            };
            if changed == Changed::No
                && stack.is_none()
                && retagged.at().is_none_or(|at| at > held.position)
            {
                changed = retagged;
            }
        }
        let may_have_expired = match changed {
            _ if held.is_some() => false,
            Changed::Yes { is_expiry, .. } => {
                is_expiry && (is_renewed || end.is_none() || own_end != end)
            }
            _ => is_renewed || own_end.unwrap_or(u64::MAX) < end.unwrap_or(u64::MAX),
        };
        let standing = match changed {
            _ if same.contains(&slot) => Standing::Behind,
            Changed::No if held.is_some_and(|it| relation.is_attempted(it.position)) => {
                Standing::Behind
            }
            Changed::No => self.standing(changed),
            _ if may_have_expired => Standing::Unknown,
            Changed::Unknown if has_other_tags => self.standing(changed),
            _ if relation.is_shared(position) => self.own_change(),
            Changed::Yes { at, is_expiry: false } if relation.is_newer(at) => Standing::Ahead,
            _ => Standing::Unknown,
        };
        let what = match (held, changed) {
            _ if has_other_tags => "has other tags in the cluster",
            (Some(_), _) => "has another value in the cluster",
            _ if may_have_expired => "was deleted in the cluster, or expired early",
            (None, Changed::Yes { .. }) => "was deleted in the cluster",
            (None, _) => "may have been deleted in the cluster",
        };
        if self.replaces(standing, &slot, what) {
            if !snapshot.buckets.contains_key(&key.bucket) {
                self.plan.new_buckets.insert(key.bucket.clone());
            }
            self.plan.writes.push((
                entry,
                held.map_or(Condition::Absent.into(), |it| Guard::unchanged(it, relation)),
            ));
        }
    }

    fn plan_extra_objects(&mut self, values: &BTreeMap<Slot, Entry>, archive: &Archive) {
        let Cluster { relation, values: own, lost, .. } = self.cluster;
        let lacking = BTreeMap::from_iter(self.head.lacking.iter().map(|it| (Slot::of(it), it)));
        for (slot, held) in own {
            let Slot::Object(key) = slot else { continue };
            if values.contains_key(slot) || lacking.contains_key(slot) {
                continue;
            }
            let changed = match self.changed_value(key, archive.get(key)) {
                Changed::No if !archive.contains_key(key) => relation.retagged(key, held),
                changed => changed,
            };
            if self.deletes(self.standing(changed) == Standing::Behind, slot) {
                self.plan.deletes.push((key.clone(), Guard::unchanged(held, relation)));
            }
        }
        for (slot, version) in lacking {
            let stack = version.key.as_ref().and_then(|key| archive.get(key));
            let held = own.get(&slot).into_iter().chain(stack.into_iter().flat_map(|it| &it.own));
            let is_it = |it: &Version| {
                it.fingerprint == version.fingerprint
                    || relation.origin(it.position) == Some(version.position)
            };
            if !held.filter(|it| !lost.contains(&it.position)).any(is_it) {
                self.plan.lacking.push(slot);
            }
        }
    }

    /// Turns what has been decided for the current values of an archive's keys into steps.
    fn plan_versions(&mut self, mut archive: Archive) {
        let Cluster { relation, same, lost, snapshot, readings, .. } = self.cluster;
        let Plan { writes, deletes, .. } = &mut self.plan;
        let writes = writes.extract_if(.., |(it, _)| {
            it.version.key.as_ref().is_some_and(|key| archive.contains_key(key))
        });
        let writes = BTreeSet::from_iter(writes.filter_map(|(entry, _)| entry.version.key));
        let deletes =
            BTreeMap::from_iter(deletes.extract_if(.., |(key, _)| archive.contains_key(key)));
        for (key, stack) in &mut archive {
            let decision = match () {
                () if writes.contains(key) => Decision::Write,
                () if deletes.contains_key(key) => Decision::Delete,
                () if same.contains(&Slot::Object(key.clone())) => Decision::Same,
                () => Decision::Leave,
            };
            let [config, own_config] =
                [&self.head.buckets, &snapshot.buckets].map(|it| it.get(&key.bucket));
            let has_bucket = own_config.is_some() || self.plan.new_buckets.contains(&key.bucket);
            let has_heads_rules = config.zip(own_config).is_some_and(|(it, own)| {
                it.rules_for(&key.key).next().is_some()
                    && it.rules_for(&key.key).eq(own.rules_for(&key.key))
            });
            let removal = relation.changed(Act::Remove(key.clone()));
            let was_removed = match removal {
                Changed::Yes { is_expiry: true, .. } if !has_heads_rules => Standing::Unknown,
                _ => self.own_change(),
            };
            let is_untouched = relation.removed_unshared(key) == Changed::No
                && relation.changed(Act::DeleteBucket(key.bucket.clone())) == Changed::No;
            let has_losses = stack.own.iter().any(|it| lost.contains(&it.position));
            let current = stack.latest().filter(|it| !it.is_marker()).cloned();
            let is_stuck = matches!(decision, Decision::Leave)
                && current.as_ref().is_some_and(|it| lost.contains(&it.position));
            let is_behind = self.standing(self.changed_value(key, Some(stack))) == Standing::Behind;
            stack.plan_removals((decision, is_behind), relation, |own| {
                let (standing, what) = match relation.retagged(key, own) {
                    Changed::No => (Standing::Behind, ""),
                    Changed::Unknown => (Standing::Unknown, "may have new tags or a new lock"),
                    Changed::Yes { .. } => (self.own_change(), "has new tags or another lock"),
                };
                let what = format!("{what} in the cluster, and the head has removed it");
                let slot = Slot::Version(key.clone(), own.kept.unwrap_or_default().id);
                self.is_whole && self.replaces(standing, &slot, &what)
            });
            let outlasted = std::mem::take(&mut stack.outlasted);
            stack.plan((decision, current), readings, |version| {
                let had_it = relation.has_had(version.position);
                let (standing, what) = match () {
                    () if is_stuck => {
                        let what =
                            "is left out, since it would hide the cluster's value, which is lost";
                        self.plan.kept.add(&Slot::of(version), what);
                        return false;
                    }
                    () if outlasted.contains(&version.position) => {
                        let what = "is locked for longer in the cluster, but only in governance mode, so a copy gets the head's lock";
                        self.plan.kept.lines.push(format!("{} {what}", Slot::of(version)));
                        return true;
                    }
                    () if had_it && lost.contains(&version.position) => {
                        return version.kept.is_some();
                    }
                    () if had_it || relation.restored == Some(self.head.point) && !has_losses => {
                        (was_removed, "was removed in the cluster")
                    }
                    () if self.closed.contains(&key.bucket) => (Standing::Unknown, CLOSED),
                    () if is_untouched => (Standing::Behind, ""),
                    () => (Standing::Unknown, "may have been removed in the cluster"),
                };
                version.kept.is_some()
                    && self.replaces(standing, &Slot::of(version), what)
                    && has_bucket
            });
            self.plan_tags(key, stack);
        }
        self.plan.archive = archive;
    }

    /// Decides on the tags and the locks of the versions that both sides have.
    fn plan_tags(&mut self, key: &Key, stack: &mut Stack) {
        let Cluster { relation, readings, .. } = self.cluster;
        let mut retagged = Vec::new();
        for (entry, own) in stack.pairs() {
            let Some((own, read)) = own.and_then(|it| Some((it, readings.get(&it.position)?)))
            else {
                continue;
            };
            let standing = match relation.changed(Act::retag(key, own)) {
                Changed::No if relation.is_attempted(own.position) => Standing::Behind,
                changed => self.standing(changed),
            };
            let (tags, slot) = (entry.headers.get(TAGS_HEADER), Slot::of(&entry.version));
            if tags != read.headers.get(TAGS_HEADER)
                && self.replaces(standing, &slot, "has other tags in the cluster")
            {
                retagged.push((own.clone(), tags.unwrap_or_default().into()));
            }
        }
        stack.retagged = retagged;
    }
}
