//! Deciding which buckets are created, configured and deleted. A bucket of the head's name may be another.

use std::collections::BTreeSet;

use shardwright_api::{Acl, BucketConfig, Key, Version, Versioning};

use super::{Act, Changed, Cluster, Guard, Planner, Stack, Standing, Subject};
use crate::format::Slot;
use crate::restore::survey::Survey;

pub const CLOSED: &str =
    "is left out, since the cluster's bucket may be another, and has other readers";

/// The buckets in which the parts have shown something.
#[derive(Default)]
pub(super) struct Seen {
    /// A value that both histories have, so that the head's has had the bucket ever since the fork.
    pub(super) lasting: BTreeSet<String>,
    /// A write of the cluster's own.
    written: BTreeSet<String>,
    /// A value of the head's in the cluster.
    alike: BTreeSet<String>,
    /// A value or a version that stays.
    in_use: BTreeSet<String>,
    /// A key that gets a version.
    growing: BTreeSet<String>,
    /// A version that will have the head's lock.
    locked: BTreeSet<String>,
}

impl Seen {
    pub(super) fn note_part(&mut self, Survey { cluster, entries, archive, .. }: &Survey) {
        let Cluster { relation, values, same, .. } = cluster;
        let heads = entries.values().chain(archive.values().flat_map(|it| &it.head));
        add(
            &mut self.lasting,
            heads.map(|it| &it.version).filter(|it| relation.has_had(it.position)),
        );
        let versions = archive.values().flat_map(|stack| &stack.own);
        let is_own =
            |it: &&Version| !relation.is_known(it.position) && !relation.is_attempted(it.position);
        add(&mut self.written, values.values().chain(versions.clone()).filter(is_own));
        add(&mut self.alike, same.iter().map(|slot| &values[slot]));
        let is_new = |it: &&Version| it.kept.is_some() && !relation.is_shared(it.position);
        add(&mut self.in_use, versions.filter(is_new));
    }

    pub(super) fn note_staying(&mut self, cluster: &Cluster, deletes: &[(Key, Guard)]) {
        let deleted = BTreeSet::from_iter(deletes.iter().map(|(key, _)| key));
        let stays = |it: &&Version| it.key.as_ref().is_some_and(|key| !deleted.contains(key));
        add(&mut self.in_use, cluster.values.values().filter(stays));
    }

    /// Takes in a key whose steps are planned.
    pub(super) fn note_stack(&mut self, key: &Key, stack: &Stack) {
        let held = stack.pairs().filter_map(|(entry, own)| own.and(Some(entry)));
        let mut kept = held.chain(stack.additions()).filter_map(|it| it.version.kept);
        self.locked.extend(kept.any(|it| it.lock != <_>::default()).then(|| key.bucket.clone()));
        self.growing.extend((!stack.steps.is_empty()).then(|| key.bucket.clone()));
    }
}

impl Planner<'_> {
    /// Some buckets that the head lacks are `uploading`: they have unfinished uploads.
    pub(super) fn plan_buckets(&mut self, uploading: &BTreeSet<String>) {
        let Cluster { relation, snapshot, .. } = self.cluster;
        let Seen { written, alike, in_use, .. } = &mut self.plan.seen;
        let [written, alike, in_use] = [written, alike, in_use].map(std::mem::take);
        for (bucket, config) in &self.head.buckets {
            if snapshot.buckets.contains_key(bucket) {
                self.plan_owner(bucket, written.contains(bucket), alike.contains(bucket));
            } else if self.is_left_to_next_owner(bucket) {
                continue;
            }
            match snapshot.buckets.get(bucket) {
                Some(own) if own == config => {}
                Some(own) => self.plan_config(bucket, own, written.contains(bucket)),
                None if self.plan.new_buckets.contains(bucket) => {}
                None => {
                    let deleted = relation.changed(Act::DeleteBucket(bucket.clone()));
                    let what = match deleted {
                        Changed::Yes { .. } => "was deleted in the cluster",
                        _ => "may have been deleted in the cluster",
                    };
                    if self.replaces(self.standing(deleted), Subject::Bucket(bucket.clone()), what)
                    {
                        self.plan.new_buckets.insert(bucket.clone());
                    } else if deleted == Changed::Unknown {
                        let is_new = !relation.has_held(Some(bucket), self.head.point.position);
                        self.steps.left_out += usize::from(is_new && relation.fork.is_none());
                        self.plan.doubtful.insert(bucket.clone());
                    } else {
                        self.plan.foreign.insert(bucket.clone());
                    }
                }
            }
        }

        for (bucket, own) in
            snapshot.buckets.iter().filter(|it| !self.head.buckets.contains_key(it.0))
        {
            let is_behind = self.is_shared(bucket)
                && !uploading.contains(bucket)
                && (self.has_configured_none() || **own == <_>::default());
            if (is_behind || self.options.deletes_extra) && !in_use.contains(bucket) {
                self.plan.old_buckets.push(bucket.clone());
            } else {
                // The bucket itself hides no write, so it is no conflict.
                self.steps.kept.add(Subject::Bucket(bucket.clone()), "is only in the cluster");
            }
        }
    }

    fn plan_config(&mut self, bucket: &String, own: &BucketConfig, has_own_writes: bool) {
        let relation = &self.cluster.relation;
        let is_blank = *own == <_>::default();
        // Somebody has made it for the restore, and has left it at that.
        let is_prepared = is_blank
            && !has_own_writes
            && relation.changed(Act::DeleteBucket(bucket.clone())) == Changed::No;
        let identities = self.cluster.origins.get(bucket).zip(self.head.identities.get(bucket));
        let is_identical = identities.is_some_and(|(own, identity)| own.identity == *identity);
        let is_same =
            self.is_shared(bucket) && (is_identical || self.plan.seen.lasting.contains(bucket));
        let is_behind = is_blank && relation.restored_buckets.contains(bucket)
            || self.cluster.is_half_configured(bucket)
            || self.has_configured_none()
                && !relation.includes_head
                && (is_prepared || is_same || self.is_shared(bucket) && !has_own_writes);
        let standing = if is_behind && !self.plan.foreign.contains(bucket) {
            Standing::Behind
        } else {
            Standing::Unknown
        };
        let what = "is configured otherwise in the cluster";
        if self.replaces(standing, Subject::Bucket(bucket.clone()), what) {
            let wanted = self.head.buckets[bucket].versioning;
            if own.versioning.changed_to(wanted).unwrap_or(own.versioning) != wanted {
                self.steps.kept.add(Subject::Bucket(bucket.clone()), "cannot lose its versioning");
            }
            self.plan.configured.insert(bucket.clone());
            return;
        }
        let config = &self.head.buckets[bucket];
        let shows_more = own.acl != Acl::Private && own.acl != config.acl
            || own.policy.is_some() && own.policy != config.policy;
        if shows_more && !is_same && self.options.resolution.is_some() {
            self.plan.closed.insert(bucket.clone());
        }
    }

    /// Keeps the head's objects out of the closed buckets, but for those that they have, and have lost.
    pub(super) fn leave_out_closed(&mut self) {
        let is_new = |it: &Version| {
            it.key.as_ref().is_some_and(|key| self.plan.closed.contains(&key.bucket))
                && !self.cluster.same.contains(&Slot::of(it))
        };
        let closed = self.steps.writes.extract_if(.., |(it, _)| is_new(&it.version));
        for (entry, _) in Vec::from_iter(closed) {
            self.leave_out(&entry.version);
            self.steps.kept.add(&Slot::of(&entry.version), CLOSED);
        }
    }

    /// A bucket that keeps its settings gets only what the head's versions in it need, since it can lose
    /// neither versioning nor Object Lock again.
    pub(super) fn plan_versioning(&mut self) {
        let Seen { growing, locked, .. } = &self.plan.seen;
        for (bucket, own) in &self.cluster.snapshot.buckets {
            let wanted = self.head.buckets.get(bucket).map_or(Versioning::Off, |it| it.versioning);
            let needed = match (own.versioning, wanted) {
                (Versioning::Locked(_), _) | (_, Versioning::Off) => continue,
                _ if self.plan.configured.contains(bucket) => continue,
                _ if locked.contains(bucket) => Versioning::Locked(None),
                _ if !growing.contains(bucket) => continue,
                (Versioning::Off, Versioning::Locked(_)) => Versioning::Enabled,
                (Versioning::Off, wanted) => wanted,
                _ => continue,
            };
            self.plan.versioned.push((bucket.clone(), needed));
        }
    }

    /// Whether nobody has configured any bucket since the fork.
    fn has_configured_none(&self) -> bool {
        self.cluster.snapshot.configured_at <= self.cluster.relation.fork.unwrap_or_default().serial
    }

    /// Whether the cluster has had a bucket ever since the fork.
    pub(super) fn is_shared(&self, bucket: &str) -> bool {
        let relation = &self.cluster.relation;
        relation.fork.is_some_and(|it| it.serial > 0)
            && relation.changed(Act::CreateBucket(bucket.into())) == Changed::No
    }
}

fn add<'a>(buckets: &mut BTreeSet<String>, versions: impl Iterator<Item = &'a Version>) {
    let found = BTreeSet::from_iter(versions.filter_map(|it| Some(&it.key.as_ref()?.bucket)));
    buckets.extend(found.into_iter().cloned());
}
