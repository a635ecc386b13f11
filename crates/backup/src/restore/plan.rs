//! Deciding what a restore does, before it changes anything.
//!
//! What the cluster has not touched since the fork becomes as it is in the head. What it has touched, and
//! differs from the head, is a *conflict*. The one exception is a cluster that has been recovered, which
//! keeps its own write if the head has none since the fork, or if it was made after the recovery.
//! An expiry is no such write, since old disks have old dates and old rules.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{BucketConfig, Key, Position, Snapshot, TAGS_HEADER, Version, Versioning};
use shardwright_client::Condition;

use super::archive::{Archive, Decision, Stack};
use super::history::Relation;
use super::{Resolution, RestoreOptions};
use crate::format::{Entry, Manifest, Slot};

/// What is known of the cluster.
pub struct Cluster<'a> {
    pub snapshot: &'a Snapshot,
    pub relation: Relation,
    pub values: BTreeMap<Slot, Version>,
    /// The slots in which it has the head's value.
    pub same: BTreeSet<Slot>,
    /// The positions of the values that it cannot read.
    pub lost: BTreeSet<Position>,
}

#[derive(Default)]
pub struct Plan {
    /// If the cluster is to skip to the head's position: its next one.
    pub skip_from: Option<Position>,
    pub new_buckets: BTreeSet<String>,
    /// The buckets that it has, and that get the head's configuration.
    pub configured: Vec<String>,
    /// The objects to put if they are still as they were seen, and the appends to place.
    pub writes: Vec<(Entry, Condition)>,
    /// The appends that get new positions, in order.
    pub appends: Vec<Entry>,
    pub deletes: Vec<(Key, Condition)>,
    pub old_buckets: Vec<String>,
    /// What stays as the cluster has it, although the head differs.
    pub kept: Vec<String>,
    pub conflicts: Vec<String>,
    /// The values that neither the head nor the cluster can give.
    pub lacking: Vec<Slot>,
    /// What is done to the keys that have versions. They are in neither `writes` nor `deletes`.
    pub archive: Archive,
    /// The buckets that have an [`interim`] configuration while that is done.
    pub interim: BTreeSet<String>,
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
    cluster: &'a Cluster<'a>,
    options: &'a RestoreOptions,
    plan: Plan,
}

pub fn plan(
    head: &Manifest,
    (values, archive): (BTreeMap<Slot, Entry>, Archive),
    cluster: &Cluster,
    options: &RestoreOptions,
) -> Plan {
    let mut planner = Planner { head, cluster, options, plan: Plan::default() };
    planner.plan_extra_objects(&values);
    let (appends, objects): (Vec<_>, _) =
        values.into_values().partition(|it| it.version.key.is_none());
    planner.plan_appends(appends);
    objects.into_iter().for_each(|entry| planner.plan_object(entry));
    planner.plan_buckets(&archive);
    planner.plan_versions(archive);
    planner.plan
}

impl Planner<'_> {
    /// Whether the head's version replaces the cluster's. If not, this notes why.
    fn replaces(&mut self, standing: Standing, what: impl FnOnce() -> String) -> bool {
        match (standing, self.options.resolution) {
            (Standing::Behind, _) | (_, Some(Resolution::Overwrite)) => return true,
            (Standing::Ahead, _) | (_, Some(Resolution::Keep)) => self.plan.kept.push(what()),
            (Standing::Unknown, None) => self.plan.conflicts.push(what()),
        }
        false
    }

    /// Whether something that only the cluster has is deleted. If not, this notes why.
    fn deletes(&mut self, is_shared: bool, what: &dyn std::fmt::Display) -> bool {
        if is_shared || self.options.deletes_extra {
            return true;
        }
        let is_kept = self.options.resolution.is_some() || self.own_change() == Standing::Ahead;
        let list = if is_kept { &mut self.plan.kept } else { &mut self.plan.conflicts };
        list.push(format!("{what} is only in the cluster"));
        false
    }

    /// The standing of a change to something that the head has not written since the fork.
    fn own_change(&self) -> Standing {
        self.cluster.relation.recovered_at.map_or(Standing::Unknown, |_| Standing::Ahead)
    }

    fn plan_object(&mut self, entry: Entry) {
        let Cluster { relation, values, same, lost, snapshot } = self.cluster;
        let slot = Slot::of(&entry.version);
        let key = entry.version.key.as_ref().expect("it is an object");
        let held = values.get(&slot);
        let own_write = held.map(|held| held.position).or(relation.deletes.get(key).copied());
        let own_write =
            own_write.max(relation.removals.get(key).copied().filter(|_| !same.contains(&slot)));
        let ends = [&self.head.buckets, &snapshot.buckets]
            .map(|buckets| Some(buckets.get(&key.bucket)?.expiry(&key.key, 0)?.0));
        let [end, own_end] = ends.map(|end| end.unwrap_or(u64::MAX));
        // The head's write has put off an expiry, and the cluster does not know it.
        let is_renewed = ends != [None; 2] && !relation.has_had(entry.version.position);
        let is_stale = |position| is_renewed && relation.is_known(position);
        let is_whole = |position| !lost.contains(&position) && !is_stale(position);
        let may_have_expired = held.is_none() && (is_renewed || own_end < end);
        let standing = match own_write {
            Some(position) if same.contains(&slot) && is_whole(position) => return,
            Some(position) if same.contains(&slot) || relation.is_known(position) => {
                Standing::Behind
            }
            None if relation.knows_deletes && !relation.deleted_buckets.contains(&key.bucket) => {
                Standing::Behind
            }
            _ if may_have_expired => Standing::Unknown,
            _ if relation.is_shared(entry.version.position) => self.own_change(),
            Some(position) if relation.is_newer(position) => Standing::Ahead,
            _ => Standing::Unknown,
        };
        let what = || match (held, own_write) {
            (Some(_), _) => format!("{slot} has another value in the cluster"),
            _ if may_have_expired => format!("{slot} was deleted in the cluster, or expired early"),
            (None, Some(_)) => format!("{slot} was deleted in the cluster"),
            (None, None) => format!("{slot} may have been deleted in the cluster"),
        };
        if self.replaces(standing, what) {
            if !snapshot.buckets.contains_key(&key.bucket) {
                self.plan.new_buckets.insert(key.bucket.clone());
            }
            self.plan.writes.push((entry, held.map_or(Condition::Absent, unchanged)));
        }
    }

    fn plan_extra_objects(&mut self, values: &BTreeMap<Slot, Entry>) {
        let Cluster { relation, values: own, lost, .. } = self.cluster;
        let lacking = BTreeMap::from_iter(self.head.lacking.iter().map(|it| (Slot::of(it), it)));
        for (slot, held) in own {
            if let Slot::Object(key) = slot
                && !values.contains_key(slot)
                && !lacking.contains_key(slot)
                && self.deletes(
                    relation.is_known(held.position)
                        && relation.removals.get(key).is_none_or(|&at| relation.is_known(at)),
                    slot,
                )
            {
                self.plan.deletes.push((key.clone(), unchanged(held)));
            }
        }
        for (slot, version) in lacking {
            let readable = own.get(&slot).filter(|held| !lost.contains(&held.position));
            if readable.is_none_or(|held| held.fingerprint != version.fingerprint) {
                self.plan.lacking.push(slot);
            }
        }
    }

    /// Appends keep their positions if the cluster has not used those, since readers go by them.
    fn plan_appends(&mut self, appends: Vec<Entry>) {
        let Cluster { relation, values, same, lost, snapshot } = self.cluster;
        let replayed = relation.replays.iter().filter_map(|(&at, &was)| {
            let replay = values.get(&Slot::Append(at)).filter(|_| !lost.contains(&at))?;
            Some((was, &replay.etag))
        });
        let replayed = BTreeMap::from_iter(replayed);
        let open = &snapshot.skipped;
        let was_trimmed = |position| {
            position < snapshot.trimmed_before
                && (open.contains(&position)
                    || relation.restored.is_some_and(|head| position <= head.position))
        };
        // What an interrupted attempt has appended may lie where the head has an equal value.
        let is_resumed = snapshot.restoring == Some(self.head.point);
        let is_renumbered = |position| is_resumed && position >= open.end;
        // A finished restore of this head may have renumbered some, and gone without others.
        let mut renumbered = BTreeMap::<_, usize>::new();
        let has_finished = relation.restored == Some(self.head.point);
        for (slot, own) in values.iter().filter(|(_, own)| own.key.is_none()) {
            let is_old =
                relation.is_shared(own.position) || relation.replays.contains_key(&own.position);
            if is_renumbered(own.position) || has_finished && !is_old && !same.contains(slot) {
                *renumbered.entry(&*own.etag).or_default() += 1;
            }
        }
        let (mut missing, mut trimmed) = (Vec::new(), 0);
        for entry in appends {
            let Version { position, ref etag, .. } = entry.version;
            if same.contains(&Slot::Append(position)) && !is_renumbered(position) {
                self.plan
                    .writes
                    .extend(lost.contains(&position).then_some((entry, Condition::Always)));
            } else if replayed.get(&position) != Some(&etag) {
                match renumbered.get_mut(&**etag) {
                    _ if relation.is_shared(position) => trimmed += 1,
                    Some(count @ 1..) => *count -= 1,
                    _ if was_trimmed(position) => trimmed += 1,
                    _ => missing.push(entry),
                }
            }
        }
        if trimmed > 0 {
            let remedy = "only a restore into a new cluster brings them back";
            self.plan.kept.push(format!("{trimmed} appends were trimmed in the cluster: {remedy}"));
        }
        let unused = snapshot.point.position + 1..self.head.point.position + 1;
        let fit = |range: &std::ops::Range<_>| {
            missing.iter().all(|it| range.contains(&it.version.position))
        };
        if !relation.has_written && open.is_empty() && !unused.is_empty() && fit(&unused) {
            self.plan.skip_from = Some(unused.start);
        }
        if self.plan.skip_from.is_some() || fit(open) {
            return self.plan.writes.extend(missing.into_iter().map(|it| (it, Condition::Always)));
        }
        if self.options.resolution.is_none() && self.own_change() == Standing::Unknown {
            let count = missing.len();
            self.plan
                .conflicts
                .push(format!("{count} appends would get other positions than they had"));
        }
        self.plan.appends = missing;
    }

    /// Turns what has been decided for the current values of an archive's keys into steps.
    fn plan_versions(&mut self, mut archive: Archive) {
        let Cluster { relation, same, lost, snapshot, .. } = self.cluster;
        let Plan { writes, deletes, new_buckets, configured, .. } = &mut self.plan;
        let writes = writes.extract_if(.., |(it, _)| {
            it.version.key.as_ref().is_some_and(|key| archive.contains_key(key))
        });
        let writes = BTreeSet::from_iter(writes.filter_map(|(entry, _)| entry.version.key));
        let deletes =
            BTreeMap::from_iter(deletes.extract_if(.., |(key, _)| archive.contains_key(key)));
        let equal = self
            .head
            .buckets
            .keys()
            .filter(|&it| snapshot.buckets.get(it) == self.head.buckets.get(it));
        let as_in_head =
            BTreeSet::from_iter(equal.chain(&*new_buckets).chain(&*configured).cloned());
        for (key, stack) in &mut archive {
            let decision = match () {
                () if writes.contains(key) => Decision::Write,
                () if deletes.contains_key(key) => Decision::Delete,
                () if same.contains(&Slot::Object(key.clone())) => Decision::Same,
                () => Decision::Leave,
            };
            let config = as_in_head.get(&key.bucket).map(|bucket| &self.head.buckets[bucket]);
            let keeps_versions = match config {
                Some(config) => config.versioning != Versioning::Off,
                None => {
                    snapshot.buckets.get(&key.bucket).is_some_and(|it| it.versioning.is_enabled())
                }
            };
            let has_losses = stack.own.iter().any(|it| lost.contains(&it.position));
            stack.plan(decision, (relation, lost), |version| {
                let had_it = relation.has_had(version.position)
                    && !lost.contains(&version.position)
                    || relation.restored == Some(self.head.point) && !has_losses;
                let standing = if had_it { self.own_change() } else { Standing::Behind };
                let what = || format!("{} was removed in the cluster", Slot::of(version));
                keeps_versions && version.kept.is_some() && self.replaces(standing, what)
            });
            self.plan_tags(key, stack);
            let may_add = !(stack.steps.is_empty() && stack.removed.is_empty());
            if may_add && keeps_versions && config.is_some() {
                self.plan.interim.insert(key.bucket.clone());
            }
        }
        self.plan.archive = archive;
    }

    /// Decides on the tags of the versions that both sides have.
    fn plan_tags(&mut self, key: &Key, stack: &mut Stack) {
        let relation = &self.cluster.relation;
        for own in &stack.own {
            let pair = stack.changed.get(&own.position).zip(stack.headers.get(&own.position));
            let Some((&at, headers)) = pair else { continue };
            let tags = stack.head[at].headers.get(TAGS_HEADER);
            let id = own.kept.unwrap_or_default().id.to_string();
            let change = relation.changes.get(&(key.clone(), id));
            let is_behind =
                relation.knows_deletes && change.is_none_or(|&at| relation.is_known(at));
            let standing = if is_behind { Standing::Behind } else { self.own_change() };
            let what = || format!("{} has other tags in the cluster", Slot::of(own));
            if tags != headers.get(TAGS_HEADER) && self.replaces(standing, what) {
                stack.retagged.push((own.clone(), tags.unwrap_or_default().into()));
            }
        }
    }

    fn plan_buckets(&mut self, archive: &Archive) {
        let Cluster { relation, values, snapshot, .. } = self.cluster;
        let is_untouched = snapshot.configured_at <= relation.fork.unwrap_or_default().serial;
        for (bucket, config) in &self.head.buckets {
            match snapshot.buckets.get(bucket) {
                Some(own) if own == config => {}
                Some(own)
                    if snapshot.restoring == Some(self.head.point) && **own == interim(config) =>
                {
                    self.plan.configured.push(bucket.clone())
                }
                Some(own) => {
                    let is_blank = **own == <_>::default();
                    let is_behind = is_untouched && (is_blank || self.is_shared(bucket));
                    let standing = if is_behind { Standing::Behind } else { Standing::Unknown };
                    let what =
                        || format!("the bucket {bucket} is configured otherwise in the cluster");
                    if self.replaces(standing, what) {
                        self.plan.configured.push(bucket.clone());
                    }
                }
                None if self.plan.new_buckets.contains(bucket) => {}
                None => {
                    let is_behind = !relation.deleted_buckets.contains(bucket);
                    let standing = if is_behind { Standing::Behind } else { self.own_change() };
                    if self.replaces(standing, || {
                        format!("the bucket {bucket} was deleted in the cluster")
                    }) {
                        self.plan.new_buckets.insert(bucket.clone());
                    }
                }
            }
        }
        let deleted = BTreeSet::from_iter(self.plan.deletes.iter().map(|(key, _)| key));
        let keys = values.values().filter_map(|version| version.key.as_ref());
        let is_new = |it: &Version| it.kept.is_some() && !relation.is_shared(it.position);
        let versioned = archive.iter().filter(|(_, stack)| stack.own.iter().any(is_new));
        let keys = keys.filter(|key| !deleted.contains(key)).chain(versioned.map(|(key, _)| key));
        let in_use = BTreeSet::from_iter(keys.map(|key| &key.bucket));
        for bucket in snapshot.buckets.keys() {
            // An empty bucket hides no write, so one that the cluster has made is no conflict.
            let is_old = self.is_shared(bucket) || self.options.deletes_extra;
            if is_old && !self.head.buckets.contains_key(bucket) && !in_use.contains(bucket) {
                self.plan.old_buckets.push(bucket.clone());
            }
        }
    }

    /// Whether the cluster has had a bucket ever since the fork.
    fn is_shared(&self, bucket: &str) -> bool {
        let Relation { fork, knows_deletes, created_buckets, .. } = &self.cluster.relation;
        fork.is_some_and(|it| it.serial > 0) && *knows_deletes && !created_buckets.contains(bucket)
    }
}

/// A configuration under which each write adds a version, and none gets a lock unasked.
pub fn interim(config: &BucketConfig) -> BucketConfig {
    let versioning = match config.versioning {
        Versioning::Suspended => Versioning::Enabled,
        Versioning::Locked(_) => Versioning::Locked(None),
        other => other,
    };
    BucketConfig { versioning, ..config.clone() }
}

fn unchanged(held: &Version) -> Condition {
    Condition::Matches(held.etag.clone())
}
